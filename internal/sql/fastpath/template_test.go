package fastpath

import (
	"fmt"
	"strings"
	"testing"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/proof/table"
)

// templateTests maps a statement to its template, arguments and row shapes, or to "" if it has no template.
var templateTests = map[string]string{
	"/* c */ SELECT 1, `b` FROM t WHERE a = 12 AND b > -1.50 ; ":                       "SELECT 1,`b` FROM t WHERE a = ? AND b > -?  [12 1.50] []",
	`UPDATE t SET b = 'it''s\n?', b = CAST(2 AS DECIMAL(5, 1)) WHERE a IN (1e3, 0x41)`: `UPDATE t SET b = ?,b = CAST(? AS DECIMAL(5,1)) WHERE a IN (?,_binary ?) ["it's\n?" 2 1000 "A"] []`,
	"INSERT INTO t VALUES (1, NULL), (-2, DEFAULT), (3, 'x') ON DUPLICATE KEY UPDATE b = VALUES(b) + 4": `INSERT INTO t VALUES (?,?),(?,DEFAULT) ` +
		`ON DUPLICATE KEY UPDATE b = VALUES(b) + ? [1 NULL -2 3 "x" 4] [0 1 0]`,
	"SELECT a FROM t; DELETE FROM t":      "",
	"SELECT a FROM t /*! WHERE a = 1 */":  "",
	"SELECT a FROM t WHERE a = 1 -- 2":    "",
	"SELECT a FROM t WHERE a = ?":         "",
	"SELECT a FROM t WHERE a = @variable": "",
	"SELECT a FROM t WHERE 1st = 'x":      "",
	"CREATE USER u IDENTIFIED BY 'x'":     "",
}

func TestScanStatement(t *testing.T) {
	for text, expected := range templateTests {
		var scanned template
		actual := ""
		if scanned.scanStatement(text) {
			actual = fmt.Sprintf("%s %v %v", scanned.text, scanned.arguments, scanned.rowShapes)
		}
		require.Equal(t, expected, actual, text)
	}
}

// A template with a plan must come from a valid statement with the same number of rows.
func FuzzScanStatement(f *testing.F) {
	for text := range templateTests {
		f.Add(text)
	}
	ledger, schema := replaytest.New(f, replaytest.Options{}), &table.Schema{Database: "trade", Name: "t", PrimaryKey: []table.ColumnID{1}}
	schema.AddColumn(table.Column{Name: "a", Type: table.Type{Kind: table.TypeInt}})
	schema.AddColumn(table.Column{Name: "b", Type: table.Type{Kind: table.TypeInt}})
	ledger.CreateTable(1, schema)
	var cache statementCache
	f.Fuzz(func(t *testing.T, text string) {
		var scanned template
		if !scanned.scanStatement(text) || cache.loadStatement("trade", scanned.text).getPlan(ledger.Store.Snapshot().Catalog()) == nil {
			return
		}
		original, err := parse.Parse(text, parse.Options{})
		require.NoError(t, err)
		if len(scanned.rowShapes) > 0 {
			require.Len(t, original.Tree.(*ast.Insert).Rows.(*ast.AliasedValues).Values, len(scanned.rowShapes))
		}
	})
}

func TestCacheIsBounded(t *testing.T) {
	var cache statementCache
	for index := range 100 {
		text := fmt.Appendf(nil, "SELECT c%d FROM t%s", index, strings.Repeat(" ", maxStatementLength/2))
		require.Same(t, cache.loadStatement("trade", text), cache.loadStatement("trade", text))
	}
	require.Len(t, cache.statements, 31)
}
