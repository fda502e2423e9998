package execute_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

// readSetCases has for each operator a query, a write that changes its result, and a nearby write that cannot.
var readSetCases = []struct{ operator, query, conflicting, independent string }{
	{"lookup", "SELECT v FROM a WHERE id = 2", "UPDATE a SET v = 0 WHERE id = 2", "UPDATE a SET note = 1 WHERE id = 2"},
	{"lookup of an absent key", "SELECT v FROM a WHERE id = 3", "INSERT INTO a VALUES (3, 0, 0, 0)", "INSERT INTO a VALUES (5, 0, 0, 0)"},
	{"filter", "SELECT id FROM a WHERE id = 2 AND v = 0", "UPDATE a SET v = 0 WHERE id = 2", "UPDATE a SET v = 0 WHERE id = 4"},
	{"list of keys", "SELECT v FROM a WHERE id IN (2, 5, 8)", "INSERT INTO a VALUES (5, 0, 0, 0)", "DELETE FROM a WHERE id = 4"},
	{"range", "SELECT id FROM a WHERE k > 1 AND k < 4", "UPDATE a SET k = 3 WHERE id = 8", "INSERT INTO a VALUES (9, 4, 0, 0)"},
	{"narrowest lower bound", "SELECT id FROM a WHERE id > 0 AND id > 4.5 AND id >= 2", "INSERT INTO a VALUES (5, 0, 0, 0)", "INSERT INTO a VALUES (3, 0, 0, 0)"},
	{"narrowest upper bound", "SELECT id FROM a WHERE id < 5 AND id BETWEEN 1 AND 9 AND id <= 8", "DELETE FROM a WHERE id = 4", "INSERT INTO a VALUES (7, 0, 0, 0)"},
	{"union of indexes", "SELECT v FROM a WHERE id = 2 OR k = 7", "UPDATE a SET k = 7 WHERE id = 8", "DELETE FROM a WHERE id = 8"},
	{"limit", "SELECT id FROM a ORDER BY id DESC LIMIT 1 OFFSET 1", "INSERT INTO a VALUES (9, 0, 0, 0)", "INSERT INTO a VALUES (5, 0, 0, 0)"},
	{"sort", "SELECT id FROM a ORDER BY v LIMIT 1", "UPDATE a SET v = 0 WHERE id = 8", "UPDATE a SET note = 1"},
	{"aggregate", "SELECT k, SUM(v) FROM a GROUP BY k WITH ROLLUP", "UPDATE a SET v = 0 WHERE id = 8", "UPDATE a SET note = 1"},
	{"having", "SELECT k FROM a GROUP BY k HAVING SUM(v) < 9", "UPDATE a SET v = 0 WHERE id = 8", "UPDATE a SET note = 1"},
	{"row count", "SELECT COUNT(*) FROM a", "DELETE FROM a WHERE id = 4", "UPDATE a SET v = 0"},
	{"listed row count", "SELECT TABLE_ROWS FROM information_schema.TABLES WHERE TABLE_NAME = 'a'", "DELETE FROM a WHERE id = 4", "DELETE FROM b WHERE id = 4"},
	{"condition on a listed row count", "SELECT COUNT(*) FROM information_schema.TABLES WHERE TABLE_NAME = 'a' AND TABLE_ROWS = 4", "INSERT INTO a VALUES (3, 0, 0, 0)", "UPDATE a SET v = 0"},
	{"listed names", "SELECT TABLE_NAME, (SELECT v FROM b WHERE id = 2) FROM information_schema.TABLES WHERE TABLE_NAME = 'a'", "UPDATE b SET v = 0", "DELETE FROM a WHERE id = 4"},
	{"extreme", "SELECT MIN(k), MAX(k) FROM a", "INSERT INTO a VALUES (3, 5, 0, 0)", "DELETE FROM a WHERE id = 4"},
	{"distinct", "SELECT COUNT(*) FROM (SELECT DISTINCT v FROM a) d", "UPDATE a SET v = 20 WHERE id = 8", "UPDATE a SET note = 1"},
	{"window", "SELECT r FROM (SELECT id, RANK() OVER (ORDER BY v) r FROM a) d WHERE id = 2", "UPDATE a SET v = 0 WHERE id = 8", "UPDATE a SET note = 1"},
	{"window partition", "SELECT s FROM (SELECT k, SUM(v) OVER (PARTITION BY k) s FROM a) d WHERE k = 1", "INSERT INTO a VALUES (3, 1, 1, 0)", "DELETE FROM a WHERE id = 8"},
	{"lookup join", "SELECT b.v FROM a JOIN b ON b.k = a.k WHERE a.id = 2", "INSERT INTO b VALUES (3, 1, 0, 0)", "INSERT INTO b VALUES (3, 3, 0, 0)"},
	{"hash join", "SELECT b.id FROM a JOIN b ON b.v = a.v", "UPDATE b SET v = 0 WHERE id = 8", "UPDATE b SET note = 1"},
	{"nested loop", "SELECT COUNT(*) FROM a JOIN b ON b.v < a.v", "UPDATE b SET v = 0 WHERE id = 8", "UPDATE b SET note = 1"},
	{"outer join", "SELECT b.id FROM a LEFT JOIN b ON b.id = a.k WHERE a.id = 2", "INSERT INTO b VALUES (1, 0, 0, 0)", "INSERT INTO b VALUES (3, 0, 0, 0)"},
	{"lateral join", "SELECT d.id FROM a, LATERAL (SELECT id FROM b WHERE b.k = a.k ORDER BY id LIMIT 1) d WHERE a.id = 2", "INSERT INTO b VALUES (1, 1, 0, 0)", "INSERT INTO b VALUES (3, 1, 0, 0)"},
	{"scalar subquery", "SELECT (SELECT SUM(v) FROM b WHERE b.k = a.k) FROM a WHERE id = 2", "INSERT INTO b VALUES (3, 1, 1, 0)", "DELETE FROM b WHERE id = 8"},
	{"exists", "SELECT id FROM a WHERE id = 2 AND EXISTS (SELECT * FROM b WHERE b.k = a.k)", "DELETE FROM b WHERE id = 2", "UPDATE b SET v = 0"},
	{"exists as keys", "SELECT v FROM a WHERE EXISTS (SELECT * FROM b WHERE b.k = a.k AND b.id = 2)", "UPDATE b SET k = 2 WHERE id = 2", "DELETE FROM a WHERE id = 8"},
	{"not exists", "SELECT id FROM a WHERE NOT EXISTS (SELECT * FROM b WHERE b.id = a.k)", "INSERT INTO b VALUES (1, 0, 0, 0)", "INSERT INTO b VALUES (5, 0, 0, 0)"},
	{"subquery as keys", "SELECT v FROM a WHERE id IN (SELECT id FROM b WHERE k = 1)", "UPDATE b SET k = 1 WHERE id = 8", "DELETE FROM a WHERE id = 8"},
	{"hashed subquery", "SELECT id FROM a WHERE k NOT IN (SELECT v FROM b)", "UPDATE b SET v = NULL WHERE id = 8", "UPDATE b SET note = 1"},
	{"quantified comparison", "SELECT id FROM a WHERE v >= ALL (SELECT v FROM b)", "UPDATE b SET v = 99 WHERE id = 2", "UPDATE b SET note = 1"},
	{"union", "SELECT v FROM a WHERE id = 2 UNION SELECT v FROM b WHERE id = 2", "UPDATE b SET v = 0 WHERE id = 2", "UPDATE b SET v = 0 WHERE id = 4"},
	{"intersect", "SELECT COUNT(*) FROM (SELECT v FROM a INTERSECT SELECT v FROM b) d", "UPDATE b SET v = 0 WHERE id = 2", "UPDATE b SET note = 1"},
	{"except", "SELECT v FROM a EXCEPT SELECT v FROM b", "DELETE FROM b WHERE id = 2", "UPDATE b SET note = 1"},
	{"common table", "WITH c AS (SELECT * FROM a WHERE k < 3) SELECT x.id, y.v FROM c x, c y", "UPDATE a SET v = 0 WHERE id = 2", "UPDATE a SET note = 1"},
	{"recursion", "WITH RECURSIVE c (n) AS (SELECT 4 UNION SELECT k FROM a, c WHERE id = n) SELECT * FROM c", "INSERT INTO a VALUES (1, 0, 0, 0)", "DELETE FROM a WHERE id = 8"},
	{"JSON_TABLE", "SELECT n FROM a, JSON_TABLE(JSON_ARRAY(v), '$[*]' COLUMNS (n INT PATH '$')) j WHERE id = 2", "UPDATE a SET v = 0 WHERE id = 2", "UPDATE a SET note = 1"},
	{"view", "SELECT total FROM totals WHERE k = 1", "INSERT INTO a VALUES (3, 1, 1, 0)", "INSERT INTO a VALUES (3, 3, 1, 0)"},
	{"view definition", "SELECT total FROM totals WHERE k = 1", "CREATE OR REPLACE VIEW totals AS SELECT k, 0 AS total FROM a", "CREATE OR REPLACE VIEW other AS SELECT 1"},
}

// TestOperatorsRecordTheirReads commits a write between a transaction's query and its commit. If the transaction
// committed although the write changes the query's result, two such transactions would be a write skew.
func TestOperatorsRecordTheirReads(t *testing.T) {
	node := sqltest.NewNetwork(t, nil).StartNode(1, nil)
	reader, writer := node.OpenDB(""), node.OpenDB("")
	reader.SetMaxOpenConns(1)
	sqltest.ExecuteAll(t, writer, "CREATE TABLE a (id INT PRIMARY KEY, k INT, v INT, note INT, KEY (k))", "CREATE TABLE b LIKE a", "CREATE TABLE decisions (id INT)")
	for _, tested := range readSetCases {
		for _, write := range []string{tested.conflicting, tested.independent} {
			t.Run(fmt.Sprint(tested.operator, "/", write), func(t *testing.T) {
				sqltest.ExecuteAll(t, writer, "DELETE FROM a", "DELETE FROM b", "INSERT INTO a VALUES (2, 1, 20, 0), (4, 2, 40, 0), (6, 3, 60, 0), (8, 4, 80, 0)",
					"INSERT INTO b SELECT * FROM a", "CREATE OR REPLACE VIEW totals AS SELECT k, SUM(v) AS total FROM a GROUP BY k")
				// The height differs in a rerun, so the server cannot hide a conflict by retrying.
				sqltest.ExecuteAll(t, reader, "BEGIN", "INSERT INTO decisions VALUES (1)", "SELECT LEDGER_HEIGHT()")
				result := sqltest.QueryText(t, reader, tested.query)
				sqltest.ExecuteAll(t, writer, write)
				_, err := reader.Exec("COMMIT")
				if write == tested.independent {
					require.NoError(t, err)
					require.Equal(t, result, sqltest.QueryText(t, reader, tested.query))
				} else {
					require.ErrorContains(t, err, "Error 1213")
					require.NotEqual(t, result, sqltest.QueryText(t, reader, tested.query))
				}
			})
		}
	}
}
