package parse

import (
	"testing"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/require"
)

func TestQuerySyntaxThatTheGrammarLacks(t *testing.T) {
	for text, expected := range map[string]string{
		"SELECT a FROM t GROUP BY a WITH ROLLUP":        "select a from t group by a WITH ROLLUP",
		"SELECT a >= ALL (SELECT 1), a=SOME(SELECT 2)":  "select a >= ALL (select 1), a = ANY (select 2)",
		"SELECT '_any() + ', 'a = ANY ('":               "select '_any() + ', 'a = ANY ('",
		"SELECT DATE '2027-01-08', t.date 'd' FROM t":   "select DATE('2027-01-08'), t.`date` as d from t",
		"SELECT 1 FROM t FORCE KEY (PRIMARY)":           "select 1 from t force index (`PRIMARY`)",
		"((SELECT 1))":                                  "select 1",
		"(SELECT a FROM t) ORDER BY b":                  "select a from t order by b asc",
		"(SELECT a FROM t LIMIT 2) ORDER BY a":          "select * from (select a from t limit 2) as _query order by a asc",
		"((SELECT 1)) UNION ((SELECT ABS((SELECT 2))))": "(select 1) union (select ABS((select 2)))",
		"SELECT * FROM ((SELECT 1)) d":                  "select * from (select 1) as d",
		"WITH c AS (SELECT 1) (SELECT * FROM c)":        "with c as (select 1) select * from c",
		"SELECT N'a', n'b', n 'c', t.n'd' FROM t":       "select 'a', 'b', n as c, t.n as d from t",
		"DO 1, 2": "select 1, 2",
	} {
		statement, err := Parse(text, Options{})
		require.NoError(t, err, text)
		require.Equal(t, expected, RestoreQuerySyntax(ast.String(statement.Tree)))
	}
}
