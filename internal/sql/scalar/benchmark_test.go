package scalar

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof/table"
)

func BenchmarkEvaluation(b *testing.B) {
	amount, day := NewLiteral(table.NewDecimal(123456, 2)), NewConstant(table.NewDatetime(1719792000e6), dateType)
	comment := NewLiteral(table.NewString("Carefully final deposits detect slyly against the regular"))
	document := NewConstant(table.NewString(`{"port": "Oslo", "lines": [1, 2, {"note": "carefully final deposits"}], "rating": 4}`), JSONType)
	for _, test := range []struct {
		name, text string
		column     *Expr
	}{
		{"integer", "c + 1 > 5 AND c % 2 = 1", NewLiteral(table.NewInt(7))},
		{"product", "c * (1 - c) * (1 + c)", amount},
		{"range", "c BETWEEN 0.05 AND 2000 AND c < 2400", amount},
		{"date", "c >= '2024-01-01' AND c < DATE '2024-01-01' + INTERVAL 1 YEAR", day},
		{"year", "YEAR(c)", day},
		{"like", "c LIKE '%special%requests%'", comment},
		{"in", "c IN ('MAIL', 'SHIP')", comment},
		{"substring", "SUBSTRING(c, 1, 2)", comment},
		{"json", "c ->> '$.port'", document},
	} {
		b.Run(test.name, func(b *testing.B) {
			node, err := bindText(newColumnBinder(test.column.Type), test.text)
			require.NoError(b, err)
			ctx := newTestContext()
			ctx.Row = []table.Value{test.column.Value}
			for b.Loop() {
				node.Evaluate(ctx)
			}
			require.NoError(b, ctx.Err())
		})
	}
	b.Run("sum", func(b *testing.B) {
		aggregate, ctx, state := bindAggregateText(b, amount.Type, "SUM(c)"), newTestContext(), new(Accumulator)
		ctx.Row = []table.Value{amount.Value}
		for b.Loop() {
			aggregate.Add(ctx, state)
		}
	})
}
