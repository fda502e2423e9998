package lower

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

func newSampleRow(t *testing.T) (*table.Schema, []table.Value) {
	schema := &table.Schema{Database: "trade", Name: "offers", PrimaryKey: []table.ColumnID{1}}
	var row []table.Value
	for _, column := range []struct {
		name, text string
		columnType table.Type
	}{
		{"id", "7", table.Type{Kind: table.TypeInt}},
		{"price", "12.50", table.Type{Kind: table.TypeDecimal, Precision: 10, Scale: 2}},
		{"weight", "0.1", table.Type{Kind: table.TypeFloat}},
		{"name", "Åsa ", table.Type{Kind: table.TypeVarChar, Length: 9, Collation: table.Collation0900AICI}},
		{"code", "å", table.Type{Kind: table.TypeVarBinary, Length: 9}},
		{"state", "open", table.Type{Kind: table.TypeEnum, Members: []string{"open", "closed"}, Collation: table.CollationGeneralCI}},
		{"due", "2027-03-03", table.Type{Kind: table.TypeDate}},
		{"built", "2020", table.Type{Kind: table.TypeYear}},
	} {
		schema.AddColumn(table.Column{Name: column.name, Type: column.columnType})
		value, err := column.columnType.Parse(column.text)
		require.NoError(t, err)
		row = append(row, value)
	}
	schema.AddColumn(table.Column{Name: "missing", Type: table.Type{Kind: table.TypeInt}, Nullable: true})
	require.NoError(t, schema.Finalize())
	return schema, append(row, table.Value{})
}

func compileCheck(t *testing.T, schema *table.Schema, text string) ([]byte, error) {
	condition, err := parse.ParseExpression(text)
	require.NoError(t, err, text)
	return Check(t.Context(), schema, condition)
}

func TestCheckEvaluatesLikeMySQL(t *testing.T) {
	schema, row := newSampleRow(t)
	for expected, conditions := range map[string][]string{
		"1": {
			"price * id - 0.5 = 87", "price / 3 = 4.166666666", "built = 20", "id = 0x07", "id % 2 = 1 AND id DIV 2 = 3", "-price < -12.4", "ABS(-id) = '7'",
			"ROUND(price) = 13", "ROUND(id / 3 * 100, 4) = 233.3333", "CAST(price AS DECIMAL(3,1)) = 12.5", "GREATEST(id, price, 3) = 12.5", "offers.id BETWEEN 7 AND 8",
			"weight > 0.1", "weight > -1e3", "name = 'ASA '", "TRIM(name) LIKE 'a_A'", "CHAR_LENGTH(name) = 4 AND LENGTH(name) = 5",
			"CHAR_LENGTH(code) = 2", "code = x'c3a5'", "state IN ('OPEN', 'other')", "state > 'closed'", "due < '2027-03-03 00:00:01'",
			"built >= 2000", "missing IS NULL", "missing IS NOT TRUE", "id IS TRUE", "COALESCE(missing, id) = 7", "id XOR 0",
			"CASE state WHEN 'closed' THEN 0 WHEN 'open' THEN price END > 1", "IF(missing, 0, 1)", "NOT JSON_VALID(name)",
			strings.Repeat("id = 0 OR ", 200) + "CONCAT(name, '!') = _utf8mb4'asa !'",
		},
		"0":    {"name = code", "name = 'Åsa'", "code = 'Å'", "id NOT BETWEEN 1 AND 7", "missing <=> 1", "missing IS FALSE", "missing > 0 AND id < 0"},
		"NULL": {"missing > 0", "id NOT IN (1, NULL)", "id / 0 > 1", "CASE WHEN id = 0 THEN 1 END"},
	} {
		for _, text := range conditions {
			encoded, err := compileCheck(t, schema, text)
			require.NoError(t, err, text)
			actual, err := (&expr.Evaluator{Row: row}).EvaluateEncoded(encoded, schema)
			require.NoError(t, err, text)
			require.Equal(t, expected, actual.String(), text)
		}
	}
}

func TestCheckRefusesInexactExpressions(t *testing.T) {
	schema, _ := newSampleRow(t)
	for _, text := range []string{
		"weight * 2 > 1", "weight > id", "name = 1", "name", "due < NOW()", "name = CURRENT_PARTY()", "id = ?", "RAND() < 1",
		"id IN (SELECT 1)", "name REGEXP 'a'", "id = '7 boxes'", "due > 'tomorrow'", "state = 1",
		"id" + strings.Repeat(" + 1", 70), strings.Repeat("CASE ", 9) + "id" + strings.Repeat(strings.Repeat(" WHEN 1 THEN 1", 20)+" END", 9),
	} {
		_, err := compileCheck(t, schema, text)
		require.ErrorIs(t, err, ErrUnsupported, text)
	}
	_, err := compileCheck(t, schema, "asks.id > 0")
	require.ErrorIs(t, err, ErrUnknownColumn)
}

func TestCheckBoundsTheEvaluationOfItsConstants(t *testing.T) {
	schema, _ := newSampleRow(t)
	_, err := compileCheck(t, schema, "name = REPEAT('x', 1000000) OR id = 1 / 0")
	require.ErrorContains(t, err, "constants exceed the limit")
	condition, err := parse.ParseExpression("id > 0")
	require.NoError(t, err)
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = Check(canceled, schema, condition)
	require.ErrorIs(t, err, context.Canceled)
}
