package scalar

import (
	"strings"
	"testing"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// newColumnBinder binds every name to the only column of the row.
func newColumnBinder(columnType Type) *Binder {
	return &Binder{Resolver: ResolverFunc(func(source ast.Expr) (*Expr, error) {
		if _, isName := source.(*ast.ColName); isName {
			return NewColumn(0, columnType.WithNullable(true)), nil
		}
		return nil, nil
	})}
}

func bindAggregateText(t testing.TB, columnType Type, text string) *Aggregate {
	source, err := parseExpression(text)
	require.NoError(t, err)
	aggregate, err := newColumnBinder(columnType).BindAggregate(source)
	require.NoError(t, err)
	return aggregate
}

func TestMergedAggregatesEqualSerialOnes(t *testing.T) {
	values := []table.Value{table.NewInt(4), null, table.NewInt(1), table.NewInt(4), table.NewInt(7)}
	for text, expected := range map[string]string{
		"COUNT(*)": "5", "COUNT(n)": "4", "COUNT(DISTINCT n, 1)": "3", "SUM(n / 3)": "5.3333", "SUM(DISTINCT n)": "12", "AVG(n)": "4.0000",
		"MIN(n)": "1", "MAX(CONCAT(n))": "7", "BIT_XOR(n)": "6", "VAR_POP(n)": "4.5", "JSON_ARRAYAGG(n)": "[4, null, 1, 4, 7]",
		"GROUP_CONCAT(n)": "4,1,4,7", "GROUP_CONCAT(DISTINCT n ORDER BY -n SEPARATOR '')": "741", "JSON_OBJECTAGG('k', n)": `{"k": 7}`,
	} {
		aggregate := bindAggregateText(t, IntegerType, text)
		for splitIndex := range len(values) + 1 {
			ctx := newTestContext()
			var states [2]Accumulator
			for index := range values {
				ctx.Row = values[index:]
				aggregate.Add(ctx, &states[min(max(index+1-splitIndex, 0), 1)])
			}
			aggregate.Merge(ctx, &states[0], &states[1])
			ctx.Row = []table.Value{aggregate.GetResult(ctx, &states[0])}
			require.Equal(t, expected, describeResult(ctx, aggregate.NewResultColumn(0), nil), "%s split at %d", text, splitIndex)
		}
	}
}

func TestAggregatesStopAtTheMemoryLimit(t *testing.T) {
	const limit, textSize = 1 << 20, 1000
	for _, text := range []string{"JSON_ARRAYAGG(s)", "JSON_OBJECTAGG(1, s)", "GROUP_CONCAT(1 ORDER BY s)", "COUNT(DISTINCT CONCAT(s, UUID()))"} {
		aggregate, ctx, reservedSize := bindAggregateText(t, TextType, text), newTestContext(), 0
		ctx.Row = []table.Value{table.NewString(strings.Repeat("a", textSize))}
		ctx.Reserve = func(size int) error {
			reservedSize += size
			if reservedSize > limit {
				return sqlerror.NewError(sqlerror.CodeQueryMemoryExceeded, "over the limit")
			}
			return nil
		}
		var state Accumulator
		for range limit/textSize + 1 {
			aggregate.Add(ctx, &state)
		}
		require.True(t, sqlerror.HasCode(ctx.Err(), sqlerror.CodeQueryMemoryExceeded), text)
	}
}
