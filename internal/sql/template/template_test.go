package template

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
)

var examples = []struct{ text, expectedText, expectedValues string }{
	{"/* app */ SELECT a FROM t WHERE  b = 'it''s' AND c > -1.5e-3 LIMIT 5;", "SELECT a FROM t WHERE b = ? AND c > -? LIMIT ?", `"it's" 0.0015 5`},
	{"SELECT a  + 1, 2 AS two, (SELECT 3 AS c) FROM t ORDER BY 1, a % 2 LIMIT 4", "SELECT a  + 1,? AS two, (SELECT 3 AS c) FROM t ORDER BY 1,a % 2 LIMIT ?", "2 4"},
	{"SELECT a + 1 AS b FROM t WHERE c = 2 GROUP BY a + 1 HAVING b > 3", "SELECT a + 1 AS b FROM t WHERE c = ? GROUP BY a + 1 HAVING b > ?", "2 3"},
	{"UPDATE t SET a = CAST(7 AS DECIMAL(5, 2)) WHERE d = DATE '2027-01-01' AND j->>'$.k' = \"v\"", "UPDATE t SET a = CAST(? AS DECIMAL(5,2)) WHERE d = DATE '2027-01-01' AND j->>'$.k' = ?", `7 "v"`},
	{"INSERT INTO t VALUES (1, NULL, NOW()), (-2, _binary 'b', NOW()) ON DUPLICATE KEY UPDATE a = 9", "INSERT INTO t VALUES (?,?,NOW()) ON DUPLICATE KEY UPDATE a = ?", `1 NULL 9 -2 "b"`},
	{"INSERT INTO t VALUES (1 + 2), (3 + 4)", "INSERT INTO t VALUES (? + ?),(? + ?)", "1 2 3 4"},
	{"INSERT INTO t VALUES (1), (2), (DEFAULT)", "INSERT INTO t VALUES (?),(?),(DEFAULT)", "1 2"},
	{"INSERT INTO t SELECT 1, b * 2 FROM u WHERE id = 3", "INSERT INTO t SELECT ?,b * ? FROM u WHERE id = ?", "1 2 3"},
	{"SET idempotency_key = 'k', @1 = 2; BEGIN", "SET idempotency_key = ?,@1 = ?", `"k" 2`},
	{"RELEASE SAVEPOINT point_7", "RELEASE SAVEPOINT s", ""},
	{text: "SELECT ?"}, {text: "SELECT /*! 1 */"}, {text: "SELECT 'open"}, {text: "SELECT (1"}, {text: "CREATE TABLE t (a INT DEFAULT 1)"},
}

func TestScan(t *testing.T) {
	var scanned Template
	for _, example := range examples {
		require.Equal(t, example.expectedText != "", scanned.Scan(example.text, parse.Options{}), example.text)
		if example.expectedText == "" {
			continue
		}
		var values []string
		for _, parameter := range slices.Concat(scanned.Parameters, scanned.RepeatedParameters) {
			values = append(values, parameter.Value.String())
		}
		require.Equal(t, example.expectedText, string(scanned.Text))
		require.Equal(t, example.expectedValues, strings.Join(values, " "), example.text)
	}
}

func FuzzScan(f *testing.F) {
	for _, example := range examples {
		f.Add(example.text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var scanned Template
		if scanned.Scan(text, parse.Options{}) {
			require.GreaterOrEqual(t, bytes.Count(scanned.Text, []byte("?")), len(scanned.Parameters))
			require.True(t, strings.HasSuffix(text, scanned.Remainder))
		}
	})
}
