package engine_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

var seedCount = flag.Uint64("seeds", 4, "number of random sessions for each generated workload")

var differentialSchema = []string{
	`CREATE TABLE items (
		id INT AUTO_INCREMENT PRIMARY KEY, n BIGINT, u TINYINT UNSIGNED NOT NULL DEFAULT 3, d DECIMAL(6,2) DEFAULT -1.5,
		s VARCHAR(4) COLLATE utf8mb4_0900_ai_ci, c CHAR(3) COLLATE utf8mb4_bin DEFAULT 'x', b BINARY(2), t DATETIME(2), ts TIMESTAMP NULL,
		dt DATE, tm TIME(1), e ENUM('z','a') NOT NULL DEFAULT 'a', f FLOAT, j JSON,
		KEY (n, d), KEY (s), KEY (t), KEY (d), UNIQUE KEY (b), CHECK (u <> 7))`,
	`CREATE TABLE stock (item INT, s VARCHAR(4) COLLATE utf8mb4_0900_ai_ci, n BIGINT NOT NULL DEFAULT 0, d DECIMAL(6,2), PRIMARY KEY (item, s), KEY (n))`,
	`CREATE TABLE orders (id INT PRIMARY KEY, n BIGINT)`,
	`CREATE TABLE labels (id INT PRIMARY KEY, s VARCHAR(4) UNIQUE, n BIGINT UNIQUE, d DECIMAL(6,2))`,
	`CREATE TABLE notes (parent INT, n BIGINT, FOREIGN KEY (parent) REFERENCES orders (id) ON DELETE CASCADE)`,
}

// usualValues holds values for each column name, and unusualValues the rare ones that are offered to any column.
var (
	usualValues = map[string][]any{
		"id": {1, 2, 3, 4, 5, 6, 7, 8, "3", 2.0}, "item": {1, 2, 3, 4}, "u": {0, 1, 4, 7, 250}, "n": {0, 1, 2, -1, -3, 5, "2"},
		"d": {"1.50", "-1.5", "0.005", 2, 1.25, "1.499"}, "s": {"a", "A", "á", "b", "", "a ", "it's", `\`}, "c": {"x", "X", "x ", "y"},
		"b": {[]byte{0, 1}, []byte{1}, []byte{1, 0}, []byte{0xff, '\''}, "ab"}, "e": {"a", "z", "Z"}, "f": {1.5, 0.1, 2},
		"t": {"2027-01-01", "2027-01-01 00:00:00.005", "1969-12-31 23:59:59.5"}, "ts": {"2027-01-01 10:00:00", "2027-01-01 12:00:00"},
		"dt": {"2027-01-01", "2027-01-02 10:00:00"}, "tm": {"10:00:00", "-01:00:00", "100:00:00.5", "10:00:00.04"}, "j": {`{"b":1,"a":[2.50]}`, "1"},
	}
	unusualValues = []any{nil, nil, 0, -1, 2.5, "2.5", "1x", "toolong", int64(math.MaxInt64), uint64(math.MaxUint64), "a     "}
)

// grammar expands <name> to one of its alternatives. <@> is the column that the last <column> chose, and
// <=name> is an argument for a column.
var grammar = map[string][]string{
	"statement": {"<query>", "<query>", "<query>", "<query>", "<insert>", "<insert>", "<update>", "<update>", "<other>", "<lookup>", "<lookup>", "<merge>"},
	"lookup": {
		"INSERT INTO stock SELECT <=item>, <=s>, <looked_up>, <looked_up> FROM items i WHERE <unique_key>",
		"INSERT INTO labels (id, n, d) SELECT id, i.n, <looked_up> FROM items i WHERE <unique_key> AND <filter><limit>",
		"INSERT INTO labels (id, n, d) VALUES (<=id>, <subquery>, <subquery>), (<=id>, <=n>, <subquery>)",
		"INSERT IGNORE INTO labels SELECT <=id>, i.s, o.n, <looked_up> FROM orders o <join> items i ON i.id = o.n WHERE o.id = <=item>",
		"INSERT INTO orders SELECT <=item>, <looked_up> FROM items i WHERE <unique_key> ON DUPLICATE KEY UPDATE n = orders.n - VALUES(n)",
		"UPDATE stock SET n = n + 1, d = <subquery> WHERE <stock_key>",
		"UPDATE stock k SET n = n + 1, d = (SELECT <looked_up> FROM items i WHERE i.id = k.<join_column>) WHERE <stock_key>",
		"UPDATE stock k <join> items i ON i.id = k.<join_column><join_filter> SET k.d = <looked_up> WHERE k.item = <=item> AND k.s = <=s><join_filter>",
		"UPDATE stock k JOIN items i ON i.id = k.item SET k.n = i.u, k.d = k.n WHERE k.item = <=item> AND k.s = <=s>",
		"DELETE FROM labels WHERE id = <=id> AND NOT EXISTS (SELECT 1 FROM items i WHERE <unique_key> AND <filter>)",
	},
	"looked_up":  {"i.u", "i.n", "i.d * <=n>", "i.d / <=n>", "i.u / i.n", "i.n % i.u", "COALESCE(i.n, 0) + i.u", "<=n>"},
	"unique_key": {"id = <=id>", "id = <=id>", "b = <=b>"},
	"subquery":   {"(SELECT <looked_up> FROM items i WHERE <unique_key>)", "(SELECT <looked_up> FROM items i WHERE <unique_key> AND <filter><limit>)"},
	"merge": {
		"REPLACE INTO labels VALUES <labels>", "INSERT IGNORE INTO labels VALUES <labels>", "SET ledger_publish_conditions = <flag>",
		"INSERT INTO labels VALUES <labels> ON DUPLICATE KEY UPDATE <arithmetic>", "INSERT IGNORE INTO items (b) VALUES (<=b>)",
		"INSERT INTO items (b, n) VALUES (<=b>, <=n>), (<=b>, <=n>) ON DUPLICATE KEY UPDATE n = n + VALUES(n)", "REPLACE INTO items (id, b) VALUES (<=id>, <=b>)",
	},
	"flag":   {"0", "1"},
	"labels": {"(<=id>, <=s>, <=n>, <=d>)", "(<=id>, <=s>, <=n>, <=d>), <labels>"},
	"other": {
		"BEGIN", "begin", "COMMIT", "commit;", "ROLLBACK", "SELECT LAST_INSERT_ID()", "SELECT ROW_COUNT()", "SELECT LEDGER_IS_STALE()",
		"DELETE FROM items WHERE <key>", "DELETE FROM items WHERE id > 8", "DELETE FROM stock WHERE <stock_key>", "DELETE FROM orders WHERE id = <=item>",
		"DELETE FROM items WHERE id = <=id> AND <filter> LIMIT 1", "DELETE FROM notes WHERE n = <=n>", "SET time_zone = '<zone>'",
	},
	"zone": {"+00:00", "+00:00", "+00:00", "+02:00"},
	"query": {
		"SELECT <outputs> FROM items WHERE <key> ORDER BY <order><limit>",
		"SELECT <outputs> FROM items WHERE <key> AND <filter> ORDER BY <order><limit>",
		"SELECT <outputs> /* comment */ FROM trade.items WHERE <filter> ORDER BY <order><limit>;",
		"SELECT <outputs> FROM `items` WHERE id = <=id> FOR UPDATE",
		"SELECT COUNT(*), count( <column> ), SUM(d), SUM(n) total, MIN(t), MAX(c) FROM items WHERE <key><limit>",
		"SELECT <aggregate>, <aggregate> FROM items WHERE <filter>",
		"SELECT n, <aggregate>, <aggregate> AS x FROM items <where> GROUP BY n<having> ORDER BY <group_order>n<direction><limit>",
		"SELECT COUNT(*) AS x, MIN(id) FROM items <where> GROUP BY <column>, <column> ORDER BY x<direction>, MIN(id)<limit>",
		"SELECT DISTINCT COUNT(*) AS x FROM items GROUP BY <column> ORDER BY x", "SELECT e, c, f, AVG(u) FROM items GROUP BY f, e, c<named_having> ORDER BY e<direction>, c, f",
		"SELECT i.id, COUNT(k.s), AVG(k.d) FROM items i <join> stock k ON k.item = i.id WHERE i.id IN (<=id>, <=id>) GROUP BY i.id ORDER BY i.id<direction>",
		"SELECT DISTINCT n, c FROM items WHERE <key> ORDER BY c<direction>, n<limit>",
		"SELECT * FROM stock WHERE <stock_key> ORDER BY item<direction>, s<direction><limit>",
		"SELECT i.id, k.s, k.n AS amount FROM items i <join> stock k ON k.item = i.id<join_filter> WHERE i.id IN (<=id>, <=id>)<join_filter> ORDER BY i.id, k.s<limit>",
		"SELECT k.item, k.s, i.d FROM stock k <join> items i ON i.id = k.<join_column><join_filter> ORDER BY k.item, k.s<limit>",
		"SELECT i.u, COUNT(*), SUM(k.d) FROM items i <join> stock k ON k.item = i.<join_parent><join_filter> GROUP BY i.u ORDER BY i.u",
		"SELECT stock.*, items.d, o.n FROM stock <join> items ON items.id = stock.n <join> orders o ON o.id = items.n WHERE stock.item = <=item> ORDER BY stock.s",
	},
	"aggregate": {
		"COUNT(*)", "COUNT(<column>)", "SUM(d)", "SUM(n)", "SUM(u)", "AVG(d)", "AVG(n)", "MIN(d)", "MAX(b)", "MAX(f)", "MIN(tm)",
		"SUM(d * u)", "AVG(d*d - n)", "SUM( (n + u) * n )",
	},
	"where":        {"", "WHERE <key>", "WHERE <filter>"},
	"having":       {"", "", " HAVING COUNT(*) <operator> <=n>", " HAVING x IS NOT NULL AND n <operator> <=n>", " HAVING SUM(d) <operator> <=d> OR MAX(s) = <=s>", " HAVING AVG(u) * 2 > MIN(id)"},
	"named_having": {"", " HAVING e = <=e>", " HAVING items.c <operator> <=c>", " HAVING MAX(t) <operator> <=t>"},
	"group_order":  {"", "x<direction>, ", "<aggregate><direction>, "},
	"join":         {"JOIN", "LEFT JOIN"},
	"join_column":  {"item", "n", "d"},
	"join_parent":  {"id", "u"},
	"join_filter":  {"", "", " AND k.n > <=n>", " AND k.d IS NULL", " AND i.n <> k.n", " AND i.u = 3"},
	"outputs":      {"*", "id", "items.<column> AS x, <column>", "1 AS one, ID"},
	"order":        {"id<direction>", "<column><direction>, id<direction>", "n, d, id", "d DESC, id DESC"},
	"direction":    {"", " DESC"},
	"limit":        {"", "", " LIMIT 2", " LIMIT 1, 2", " LIMIT 0", " LIMIT 1 OFFSET 0"},
	"column":       {"n", "u", "d", "s", "c", "b", "t", "ts", "dt", "tm", "e", "f"},
	"operator":     {"=", "=", "<", "<=", ">", ">=", "!="},
	"key": {
		"id = <=id>", "id = <=id>", "id IN (<=id>, <=id>, <=id>)", "id BETWEEN <=id> AND <=id>", "<=id> <operator> id", "b = <=b>", "n = <=n>",
		"n = <=n> AND d <operator> <=d>", "n IN (<=n>, <=n>)", "d <operator> <=d>", "s <operator> <=s>", "t <operator> <=t>", "s = <=s> AND id > <=id>",
	},
	"stock_key": {"item = <=item> AND s = <=s>", "s = <=s> AND item = <=item>", "item = <=item>", "item = <=item> AND s <operator> <=s>", "n = <=n>"},
	"filter": {
		"<column> <operator> <=@>", "<column> <operator> <=@>", "<column> IS NULL", "<column> NOT IN (<=@>, <=@>)", "(<filter> OR <filter>)", "NOT (<filter>)",
		"n + <=n> > u", "s LIKE 'A%'", "d >= -1.5",
	},
	"insert": {
		"INSERT INTO items (id, n, d, s, b, t) VALUES (<=id>, <=n>, <=d>, <=s>, <=b>, <=t>)",
		"INSERT INTO items (id, n, c, ts, dt, tm, e, f, j) VALUES (<=id>, <=n>, <=c>, <=ts>, <=dt>, <=tm>, <=e>, <=f>, <=j>)",
		"INSERT INTO items (<column>) VALUES (<=@>), (DEFAULT), (<=@>) , (NULL)", "INSERT INTO items (id, b, f) VALUES (<=id>, 0x0102, -1e2), (NULL, x'', 1.)",
		"INSERT INTO stock VALUES (<=item>, <=s>, <=n>, <=d>)", "INSERT INTO orders SET id = <=item>, n = <=n>", "INSERT INTO notes VALUES (<=item>, <=n>)",
		"INSERT INTO stock (item, s, n) VALUES (<=item>, <=s>, <=n>), (<=item>, <=s>, <=n>) ON DUPLICATE KEY UPDATE n = n + VALUES(n), d = <=d>",
		"INSERT INTO orders VALUES (<=item>, <=n>) AS fresh ON DUPLICATE KEY UPDATE n = fresh.n",
	},
	"update": {
		"UPDATE items SET <column> = <=@> WHERE <key>", "UPDATE items SET <arithmetic>, <arithmetic> WHERE <key> AND <filter>",
		"UPDATE items SET u = u - <=n>, <column> = DEFAULT WHERE id = <=id>", "UPDATE stock SET <arithmetic> WHERE <stock_key> AND n >= <=n>",
		"UPDATE items SET s = CONCAT(s, <=s>) WHERE id = <=id>",
	},
	"arithmetic": {
		"n = n + <=n>", "n = n - <=d>", "n = -n * 2", "d = d + <=d>", "d = n", "d = d - CAST(<=d> AS DECIMAL(4,1))", "n = GREATEST(n - <=n>, 0)",
		"n = IF(n > <=n>, d, <=n>)", "n = COALESCE(n, 0) + -1",
	},
}

var symbolPattern = regexp.MustCompile(`<=?[a-z_@]+>`)

type generator struct {
	random    *rand.Rand
	column    string
	arguments []any
}

func (generator *generator) expandSymbol(symbol string) string {
	name, isArgument := strings.CutPrefix(strings.Trim(symbol, "<>"), "=")
	if isArgument {
		values := usualValues[strings.Replace(name, "@", generator.column, 1)]
		if generator.random.IntN(20) == 0 {
			values = unusualValues
		}
		generator.arguments = append(generator.arguments, values[generator.random.IntN(len(values))])
		return "?"
	}
	alternative := grammar[name][generator.random.IntN(len(grammar[name]))]
	if name == "column" {
		generator.column = alternative
	}
	return symbolPattern.ReplaceAllStringFunc(alternative, generator.expandSymbol)
}

func isEvaluationError(result string) bool {
	return result == "error 1292" || result == "error 1525" || result == "error 1690"
}

func resetRowCounts(clients ...*client) {
	for _, client := range clients {
		client.runStatement("SELECT 1")
	}
}

func TestOptimizedPlansMatchUnoptimizedOnes(t *testing.T) {
	const statementCount = 1000
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			driverParameters := fmt.Sprintf("interpolateParams=%t&clientFoundRows=%t", seed%2 == 0, seed%4 >= 2)
			optimized := startServer(t, sqltest.NewNetwork(t, nil), true).connectClient(driverParameters, differentialSchema...)
			unoptimized := startServer(t, sqltest.NewNetwork(t, nil), false).connectClient(driverParameters, differentialSchema...)
			random := rand.New(rand.NewPCG(seed, 0))
			for index := range statementCount {
				generator := generator{random: random}
				text := generator.expandSymbol("<statement>")
				description := fmt.Sprintf("%s with %#v", text, generator.arguments)
				// Whether a condition fails on a row depends on the order in which a plan evaluates conditions.
				expected := unoptimized.runStatement(text, generator.arguments...)
				if (expected == "error 1292" || expected == "error 1525") && strings.Contains(text, "WHERE") {
					resetRowCounts(optimized, unoptimized)
					continue
				}
				actual := optimized.runStatement(text, generator.arguments...)
				if isEvaluationError(expected) != isEvaluationError(actual) && (strings.HasPrefix(text, "SELECT") || expected == "affected 0" || actual == "affected 0") {
					resetRowCounts(optimized, unoptimized)
					continue
				}
				require.Equal(t, expected, actual, description)
				require.Equal(t, unoptimized.columns, optimized.columns, description)
				for _, name := range []string{"items", "stock", "orders", "labels", "notes"} {
					if query := "SELECT * FROM " + name + " ORDER BY 1, 2"; index%20 == 0 {
						require.Equal(t, unoptimized.runStatement(query), optimized.runStatement(query), "after %s", description)
					}
				}
			}
		})
	}
}
