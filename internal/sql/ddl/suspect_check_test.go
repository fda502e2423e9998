package ddl

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// The expressions are built as release 0.1.0 compiled them, or as a dishonest owner could store them.
func TestInexactStoredChecksAreDiagnosed(t *testing.T) {
	schema, err := ParseColumnsAndKeys("CREATE TABLE t (a INT PRIMARY KEY, b INT, u BIGINT UNSIGNED, y YEAR) COLLATE utf8mb4_bin")
	require.NoError(t, err)
	a, b, u, y := expr.NewColumn(schema, 0), expr.NewColumn(schema, 1), expr.NewColumn(schema, 2), expr.NewColumn(schema, 3)
	newInteger := func(number int64) expr.Node { return expr.NewConstant(table.NewInt(number)) }
	for text, test := range map[string]struct {
		left     expr.Node
		right    int64
		expected string
	}{
		"a / b < 1":              {expr.NewOperation(expr.OpDivide, a, b), 1, "not what"},
		"COALESCE(u, a) - 5 < 0": {expr.NewOperation(expr.OpSubtract, expr.NewOperation(expr.OpCoalesce, u, a), newInteger(5)), 0, "not what"},
		"COALESCE(b, a) - 5 < 0": {expr.NewOperation(expr.OpSubtract, expr.NewOperation(expr.OpCoalesce, b, a), newInteger(5)), 0, "^$"},
		"y < 24":                 {y, 24, "not what"},
		"a < 100":                {a, 1000, "not what"},
		"b < 100":                {a, 100, "not what"},
		"old_name.a < 100":       {a, 100, "^$"},
		"missing < 100":          {a, 100, "refuses the text"},
		"a <":                    {a, 100, "refuses the text"},
		"y < 2024":               {y, 2024, "^$"},
	} {
		stored := expr.NewOperation(expr.OpLess, test.left, newInteger(test.right))
		require.Regexp(t, test.expected, DiagnoseStoredCheck(t.Context(), schema, &table.Check{SQL: text, Expression: stored.AppendEncoding(nil, nil)}), text)
	}
}

func TestStoredComparisonOfGreatestIsNotSuspect(t *testing.T) {
	schema, err := ParseColumnsAndKeys("CREATE TABLE t (a VARCHAR(9) PRIMARY KEY, b VARCHAR(9)) COLLATE utf8mb4_bin")
	require.NoError(t, err)
	greatest := expr.NewOperation(expr.OpGreatest, expr.NewColumn(schema, 0), expr.NewColumn(schema, 1))
	greatest.Collation = schema.Columns[0].Type.Collation
	stored := expr.NewOperation(expr.OpNotEqual, greatest, expr.NewConstant(table.NewString("")))
	stored.Collation = greatest.Collation
	require.Empty(t, DiagnoseStoredCheck(t.Context(), schema, &table.Check{SQL: "GREATEST(a, b) <> ''", Expression: stored.AppendEncoding(nil, nil)}))
}

func TestUnenforcedCheckIsDiagnosed(t *testing.T) {
	schema, err := ParseColumnsAndKeys("CREATE TABLE t (a INT PRIMARY KEY) COLLATE utf8mb4_bin")
	require.NoError(t, err)
	stored := expr.NewOperation(expr.OpLess, expr.NewColumn(schema, 0), expr.NewConstant(table.NewInt(1)))
	require.Contains(t, DiagnoseStoredCheck(t.Context(), schema, &table.Check{SQL: "a < 1", Expression: stored.AppendEncoding(nil, nil), NotEnforced: true}), "not enforced")
}

func TestStoredBoundIsComparedByValue(t *testing.T) {
	schema, err := ParseColumnsAndKeys("CREATE TABLE t (a DECIMAL(19,4) PRIMARY KEY) COLLATE utf8mb4_bin")
	require.NoError(t, err)
	for _, test := range []struct{ text, bound, expected string }{
		{"-a < 100", "100.00", "^$"},
		{"-a < 100", "100.01", "not what"},
		{"-a < 1e14", "100000000000000", "not what"}, // A query rounds 99999999999999.9999 to the bound.
		{"CAST(-a AS DECIMAL(15,2)) < 100", "100", "not what"},
	} {
		bound, err := table.ParseDecimal(test.bound)
		require.NoError(t, err)
		stored := expr.NewOperation(expr.OpLess, expr.NewOperation(expr.OpNegate, expr.NewColumn(schema, 0)), expr.NewConstant(bound))
		require.Regexp(t, test.expected, DiagnoseStoredCheck(t.Context(), schema, &table.Check{SQL: test.text, Expression: stored.AppendEncoding(nil, nil)}), test)
	}
}
