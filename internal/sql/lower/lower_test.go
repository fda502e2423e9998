package lower

import (
	"math/rand/v2"
	"regexp"
	"testing"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/expr"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
)

var (
	leaves = []string{
		"id", "id", "price", "price", "built", "missing", "weight", "name", "code", "state", "due",
		"0", "3", "-7", "2.5", "0.125", "2e0", "'3'", "'open'", "'2027-03-03'", "NULL", "18446744073709551615",
	}
	templates = []string{
		"(# + #)", "(# - #)", "(# * #)", "(# / #)", "(# DIV #)", "(# % #)", "-(#)", "ABS(#)", "ROUND(#, 1)", "CAST(# AS DECIMAL(40,12))",
		"(# = #)", "(# < #)", "(# <=> #)", "(# IN (#, #))", "(# BETWEEN # AND #)", "((#, #) < (#, #))", "(# LIKE #)", "(# AND #)", "(# IS TRUE)",
		"COALESCE(#, #)", "IF(#, #, #)", "NULLIF(#, #)", "GREATEST(#, #)", "CASE # WHEN # THEN # END", "CONCAT(#, #)", "CHAR_LENGTH(#)",
	}
	operandMarker = regexp.MustCompile("#")
)

func generateExpression(random *rand.Rand, depth int) string {
	if depth == 0 || random.IntN(4) == 0 {
		return leaves[random.IntN(len(leaves))]
	}
	return operandMarker.ReplaceAllStringFunc(templates[random.IntN(len(templates))], func(string) string { return generateExpression(random, depth-1) })
}

func TestReplayAssignsWhatTheOriginWould(t *testing.T) {
	schema, row := newSampleRow(t)
	binder := scalar.Binder{Resolver: scalar.ResolverFunc(func(source ast.Expr) (*scalar.Expr, error) { return resolveColumn(schema, source) })}
	random, comparedCount := rand.New(rand.NewPCG(1, 1)), 0
	for range 20_000 {
		text, column := generateExpression(random, 1+random.IntN(3)), &schema.Columns[random.IntN(2+random.IntN(len(schema.Columns)-1))]
		source, err := parse.ParseExpression(text)
		require.NoError(t, err, text)
		value, err := binder.Bind(source)
		if err != nil {
			continue
		}
		lowering := Lowering{ResolveColumn: func(ordinal int) (expr.Node, bool) { return expr.NewColumn(schema, ordinal), true }}
		node, loweringErr := lowering.LowerAssignment(column, value)
		ctx := &scalar.Context{Statement: &scalar.Statement{IsStrict: true}, Row: row}
		inputs, inputErr := lowering.Inputs.AppendValues(ctx, nil)
		if loweringErr != nil || inputErr != nil || value.IsRowIndependent() {
			continue
		}
		expected, expectedErr := scalar.EvaluateAssignment(ctx, column, value)
		actual, actualErr := (&expr.Evaluator{Row: row}).EvaluateEncoded(node.AppendEncoding(nil, inputs), schema)
		if actualErr == nil {
			actual, actualErr = column.Convert(actual)
		}
		if (expectedErr == nil) != (actualErr == nil) || expectedErr == nil && expected != actual {
			t.Errorf("%s = %s: expected %v %v, actual %v %v", column.Name, text, expected, expectedErr, actual, actualErr)
		}
		comparedCount++
	}
	require.Greater(t, comparedCount, 1000)
}
