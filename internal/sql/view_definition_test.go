package sql_test

import (
	"database/sql"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

var purchaseSchema = []string{
	"CREATE TABLE purchases (id INT PRIMARY KEY, reference VARCHAR(8), day INT, date DATE)", "CREATE TABLE fills (purchase_id INT, reference VARCHAR(8), quantity INT)",
	"INSERT INTO purchases VALUES (1, 'a', 3, '2026-01-01'), (2, 'b', 4, '2026-02-01'), (3, 'c', 5, NULL)", "INSERT INTO fills VALUES (1, 'a', 4), (1, 'a', 5), (2, 'b', 7)",
}

// describeResult returns the column names and the rows of query.
func describeResult(t *testing.T, db *sql.DB, query string) string {
	t.Helper()
	rows, err := db.Query(query)
	if err != nil {
		return err.Error()
	}
	names, err := rows.Columns()
	require.NoError(t, err)
	return fmt.Sprintf("%q\n%s", names, formatRows(rows, rows.Err()))
}

// reloadView recreates a view of the database trade in database, with the statements of a dump. It returns the printed definition.
func reloadView(t *testing.T, db *sql.DB, name, database string) string {
	t.Helper()
	shown := sqltest.QueryRows(t, db, "SHOW CREATE VIEW trade."+name)[0]
	sqltest.ExecuteAll(t, db, "USE "+database, "SET sql_mode = '', collation_connection = "+shown[3].String, "DROP VIEW IF EXISTS "+name,
		"/*!50001 "+shown[1].String+" */", "USE trade")
	return shown[1].String
}

func TestAddedColumnsDoNotChangeAView(t *testing.T) {
	fixture := newViewFixture(t, purchaseSchema...)
	queries := []string{
		"SELECT id, (SELECT SUM(quantity) FROM fills WHERE purchase_id = id) FROM purchases",
		"SELECT * FROM purchases NATURAL JOIN fills ORDER BY quantity",
		"SELECT*FROM fills f NATURAL RIGHT OUTER JOIN purchases AS p NATURAL JOIN (SELECT 1 AS one) constant ORDER BY quantity",
		"SELECT id+1, quantity FROM purchases JOIN fills ON purchase_id = id ORDER BY quantity",
		"SELECT quantity DIV 5 AS size, COUNT(*) FROM fills GROUP BY size ORDER BY size",
		"SELECT CAST(date + INTERVAL day DAY AS date) date, EXTRACT(day FROM date), 2*day FROM purchases, fills WHERE quantity = 7 AND id = 1",
		"SELECT id FROM purchases WHERE id = ANY (SELECT purchase_id FROM fills WHERE quantity > id * 4) AND EXISTS (SELECT * FROM fills WHERE purchase_id = id)",
		"(SELECT id, SUM(quantity) FROM purchases JOIN fills USING (reference) GROUP BY id WITH ROLLUP)",
		"TABLE fills",
		"TABLE fills ORDER BY quantity DESC LIMIT 2",
		"TABLE fills UNION ALL TABLE fills",
		"SELECT * FROM (TABLE fills) derived",
		"SELECT id FROM purchases WHERE (id, reference, 7) IN (TABLE fills) AND EXISTS (TABLE fills)",
		"SELECT id FROM purchases WHERE EXISTS (SELECT * FROM fills JOIN purchases p USING (reference) WHERE p.id = purchases.id ORDER BY reference)",
		"SELECT id FROM purchases WHERE EXISTS (SELECT * FROM fills NATURAL JOIN purchases p ORDER BY reference LIMIT 1)",
		"SELECT quantity AS size FROM fills ORDER BY -size LIMIT 1",
		"SELECT id + 3 AS size, (SELECT COUNT(*) FROM fills WHERE quantity > size) FROM purchases",
		"SELECT id, (SELECT SUM(quantity) FROM fills purchases WHERE purchases.purchase_id = id) FROM purchases",
		"SELECT id FROM purchases fills WHERE EXISTS (SELECT fills.* FROM fills WHERE purchase_id = fills.id)",
		"SELECT (SELECT p.quantity FROM fills p WHERE purchase_id = p.id GROUP BY p.quantity HAVING p.quantity > 4 ORDER BY p.quantity LIMIT 1) FROM purchases p",
	}
	var expected []string
	for index, query := range queries {
		expected = append(expected, describeResult(t, fixture.db, query))
		sqltest.ExecuteAll(t, fixture.db, fmt.Sprintf("CREATE VIEW created%d AS %s", index, query))
		fixture.storeOwnedView(1, fmt.Sprint("unresolved", index), query, "")
	}
	sqltest.ExecuteAll(t, fixture.db, "ALTER TABLE fills ADD id INT, ADD size INT, ADD day INT, ADD date DATE, ADD one INT")
	for index, query := range queries {
		for _, name := range []string{fmt.Sprint("created", index), fmt.Sprint("unresolved", index)} {
			require.Equal(t, expected[index], describeResult(t, fixture.db, "SELECT * FROM "+name), "%s: %s", name, query)
			for range 2 {
				printed := reloadView(t, fixture.db, name, "trade")
				require.Equal(t, expected[index], describeResult(t, fixture.db, "SELECT * FROM "+name), printed)
			}
		}
	}
}

func TestViewOfAnEarlierReleaseSeesTheColumnNamesOfItsCreation(t *testing.T) {
	fixture := newViewFixture(t, purchaseSchema...)
	sqltest.ExecuteAll(t, fixture.db, "ALTER TABLE fills ADD fee INT DEFAULT 2")
	fixture.storeView("joined", "SELECT SUM(fee) FROM purchases NATURAL JOIN fills", "")
	fixture.storeView("versions", "SELECT COUNT(*) FROM LEDGER_HISTORY('purchases', 1) h NATURAL JOIN fills", "")
	for _, statements := range [][]string{
		{"ALTER TABLE fills ADD id INT", "ALTER TABLE purchases ADD fee INT"},
		{"ALTER TABLE fills RENAME COLUMN quantity TO day"},
		{"ALTER TABLE fills MODIFY fee DECIMAL(5,0)"},
		{
			"DROP TABLE fills", "CREATE TABLE fills (id INT)", "ALTER TABLE fills ADD reference VARCHAR(8), ADD fee INT",
			"INSERT INTO fills VALUES (8, 'a', 1), (9, 'a', 5)",
		},
	} {
		sqltest.ExecuteAll(t, fixture.db, statements...)
		require.Equal(t, "6 2", sqltest.QueryText(t, fixture.db, "SELECT * FROM joined, versions"), statements)
	}
}

func TestCopiedViewDistinguishesTablesOfOneName(t *testing.T) {
	fixture := newViewFixture(t, purchaseSchema...)
	sqltest.ExecuteAll(t, fixture.db, "CREATE DATABASE copied POLICY (SELECT BY ALL)", "CREATE TABLE copied.fills LIKE fills", "INSERT INTO copied.fills VALUES (1, 'a', 20)",
		"CREATE DATABASE other POLICY (SELECT BY ALL)", "CREATE TABLE other.fills LIKE fills", "INSERT INTO other.fills VALUES (1, 'a', 1)")
	for _, query := range []string{
		"WITH fills AS (SELECT 1) SELECT quantity + 1 FROM trade.fills",
		"WITH fills (one) AS (SELECT 1), table_1 AS (SELECT 0 AS zero) SELECT quantity + fills.one + zero FROM trade.fills, fills, table_1",
		"WITH RECURSIVE fills AS (SELECT quantity FROM trade.fills UNION SELECT 21 FROM fills f) SELECT MIN(fills.quantity) + 1 FROM fills",
		"WITH fills AS (SELECT 2 AS two) SELECT (WITH fills AS (SELECT two - 1 AS one FROM fills) SELECT MAX(quantity + one) FROM fills, trade.fills t) AS total",
		"SELECT trade.fills.quantity + other.fills.quantity FROM fills JOIN other.fills USING (reference) ORDER BY trade.fills.quantity",
		"SELECT (SELECT MAX(quantity + other.fills.quantity) FROM fills) FROM other.fills",
		"SELECT (SELECT quantity + trade.fills.quantity FROM other.fills) FROM fills",
	} {
		sqltest.ExecuteAll(t, fixture.db, "CREATE OR REPLACE VIEW created AS "+query)
		fixture.storeView("unresolved", query, "")
		for _, name := range []string{"created", "unresolved"} {
			printed := reloadView(t, fixture.db, name, "copied")
			require.Equal(t, "21", sqltest.QueryText(t, fixture.db, "SELECT * FROM copied."+name), printed)
		}
	}
}

func TestPrintedViewKeepsItsMeaningInAnotherDatabase(t *testing.T) {
	fixture := newViewFixture(t, purchaseSchema...)
	sqltest.ExecuteAll(t, fixture.db, "CREATE DATABASE copied POLICY (SELECT BY ALL)", "USE copied")
	sqltest.ExecuteAll(t, fixture.db, purchaseSchema...)
	for index, test := range []struct{ sqlMode, query string }{
		{"", "SELECT id /* first */ + 1, 5--3 FROM purchases WHERE id > 0 /* second */\n AND id < 3 -- third\n AND id <> 1 # fourth\n AND TRUE"},
		{"", "SELECT 1 AS id /* note */, '\r\n*/ */; DROP TABLE fills; /*!50001 DO 1 -- \x00' AS note\n, \"it's\", 'a_b' LIKE 'a\\_b', 'axb' LIKE 'a\\_b'"},
		{"", `SELECT * FROM (SELECT GROUP_CONCAT(reference ORDER BY id SEPARATOR ' \\ '' ') AS joined FROM purchases) p`},
		{"", "SELECT trade.purchases.id + 1 AS next_id, `trade`.purchases.day FROM trade.purchases WHERE id = 1 || id = 2"},
		{"", "WITH fills AS (SELECT quantity FROM trade.fills WHERE quantity > 5) SELECT quantity FROM fills"},
		{"", "SELECT reference FROM LEDGER_HISTORY('trade.purchases', 1)"},
		{"ANSI", `SELECT id, reference || '-' || id AS "label", "day" + 1 FROM "trade"."purchases" WHERE "reference" <> 'b'`},
		{"PIPES_AS_CONCAT", `SELECT 2 * id || -day + 1, (id) || UPPER(p.reference || 'x') COLLATE utf8mb4_bin || 1.5e-1 || .5, id - 1 || 2 ^ 1, - id || x'41',
			CASE WHEN id || '' IN ('1' || '') THEN (id) || 'a' ELSE - id || 'b' END || COUNT(*) OVER (ORDER BY id) || _utf8mb4'c' || (SELECT 'd' || 'e')
			FROM purchases p WHERE NOT (id) || '' = '2'`},
	} {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			sqltest.ExecuteAll(t, fixture.db, "USE trade", fmt.Sprintf("SET sql_mode = '%s'", test.sqlMode), "CREATE OR REPLACE VIEW created AS "+test.query)
			fixture.storeView("foreign_view", test.query, test.sqlMode)
			expected := describeResult(t, fixture.db, test.query)
			for _, name := range []string{"created", "foreign_view"} {
				require.Equal(t, expected, describeResult(t, fixture.db, "SELECT * FROM "+name))
				printed := reloadView(t, fixture.db, name, "copied")
				t.Log(printed)
				require.Equal(t, expected, describeResult(t, fixture.db, "SELECT * FROM copied."+name))
				// A client splits the text at line breaks and comment delimiters.
				require.NotRegexp(t, "[\r\n\x00]|\\*/|trade", printed)
			}
		})
	}
}

func TestPrintedDefinitionsKeepLiteralsInQuotes(t *testing.T) {
	const columnDefault = "GROUP_CONCAT(1 SEPARATOR '''); DROP TABLE fills; -- ')"
	assert.Equal(t, parse.QuoteString(columnDefault), ddl.FormatExpression(columnDefault))

	fixture := newViewFixture(t)
	fixture.storeView("foreign_view", "SELECT NOW() + INTERVAL '_offset() 1; DROP TABLE fills; DO 1' SECOND AS a", "")
	require.Contains(t, sqltest.QueryText(t, fixture.db, "SHOW CREATE VIEW foreign_view"), "'_offset() 1; DROP TABLE fills; DO 1'")
}

func TestViewKeepsTheDatabaseOfATableFunction(t *testing.T) {
	fixture := newViewFixture(t, purchaseSchema...)
	sqltest.ExecuteAll(t, fixture.db, "CREATE DATABASE reports POLICY (SELECT BY ALL)", "CREATE TABLE reports.purchases LIKE purchases",
		"CREATE VIEW reports.versions AS SELECT * FROM LEDGER_HISTORY('purchases', 1)",
		"CREATE VIEW reports.both_tables AS SELECT trade.purchases.* FROM purchases LEFT JOIN reports.purchases USING (id)")
	require.Equal(t, "a 3", sqltest.QueryText(t, fixture.db, "SELECT reference, (SELECT COUNT(day) FROM reports.both_tables) FROM reports.versions"))

	sqltest.ExecuteAll(t, fixture.db, "CREATE DATABASE `acme.com` POLICY (SELECT BY ALL)", "USE `acme.com`")
	sqltest.ExecuteAll(t, fixture.db, purchaseSchema...)
	sqltest.ExecuteAll(t, fixture.db, "CREATE OR REPLACE VIEW reports.versions AS SELECT reference FROM LEDGER_HISTORY('purchases', 2)")
	require.Equal(t, "b", sqltest.QueryText(t, fixture.db, "SELECT * FROM reports.versions"))
}

func TestViewKeepsTheCollationOfItsCreator(t *testing.T) {
	fixture := newViewFixture(t, "SET NAMES utf8mb4 COLLATE utf8mb4_bin", "CREATE VIEW sensitive_view AS SELECT 'a' = 'A' AS is_equal",
		"SET NAMES utf8mb4 COLLATE utf8mb4_0900_ai_ci", "CREATE VIEW insensitive_view AS SELECT 'a' = 'A' AS is_equal")
	const query = "SELECT *, 'a' = 'A' FROM sensitive_view, insensitive_view"
	require.Equal(t, "0 1 1", sqltest.QueryText(t, fixture.db, query))
	reloadView(t, fixture.db, "sensitive_view", "trade")
	require.Equal(t, "0 1 0", sqltest.QueryText(t, fixture.db, query))
	require.Equal(t, "utf8mb4_bin", sqltest.QueryText(t, fixture.db, "SELECT collation_connection FROM information_schema.views WHERE table_name = 'sensitive_view'"))

	sqltest.ExecuteAll(t, fixture.db, "SET NAMES utf8mb4 COLLATE utf8mb4_unicode_ci", "CREATE VIEW upper_label AS SELECT 'Large' AS label",
		"SET NAMES utf8mb4 COLLATE utf8mb4_general_ci", "CREATE VIEW lower_label AS SELECT 'large' AS label")
	require.Equal(t, "Large", sqltest.QueryText(t, fixture.db, "SELECT label FROM upper_label JOIN lower_label USING (label) WHERE label = 'LARGE'"))
}

func TestAsOfReadsTheTableThatAViewReplaced(t *testing.T) {
	fixture := newViewFixture(t, "CREATE TABLE quotes (price INT)", "INSERT INTO quotes VALUES (11)", "CREATE TABLE successor (price INT)", "INSERT INTO successor VALUES (10)")
	tableHeight := sqltest.QueryText(t, fixture.db, "SELECT LEDGER_HEIGHT()")
	sqltest.ExecuteAll(t, fixture.db, "DROP TABLE quotes", "CREATE VIEW quotes AS SELECT price FROM successor")
	viewHeight := sqltest.QueryText(t, fixture.db, "SELECT LEDGER_HEIGHT()")
	for range 2 {
		require.Equal(t, "10", sqltest.QueryText(t, fixture.db, "SELECT price FROM quotes AS OF "+viewHeight))
		require.Equal(t, "11", sqltest.QueryText(t, fixture.db, "SELECT price FROM quotes AS OF "+tableHeight))
	}
}

func TestViewOfAnEarlierReleaseKeepsItsRelaxedRules(t *testing.T) {
	fixture := newViewFixture(t,
		"CREATE TABLE products (id INT PRIMARY KEY, sku VARCHAR(20)) COLLATE utf8mb4_general_ci", "INSERT INTO products VALUES (1, 'birch'), (2, 's')",
		"CREATE TABLE stock (id INT PRIMARY KEY, code VARCHAR(20) UNIQUE, quantity INT) COLLATE utf8mb4_unicode_ci", "INSERT INTO stock VALUES (1, 'BIRCH', 40), (2, 'ß', 2)")
	// The expected results are those of release 0.2.0. Only utf8mb4_general_ci makes s equal to ß.
	for _, test := range []struct{ query, expected, creationError string }{
		{"SELECT quantity FROM products JOIN stock ON sku = code", "42", "Error 1267"},
		{"SELECT quantity FROM products JOIN stock ON code = sku", "40", "Error 1267"},
		{"SELECT quantity FROM products JOIN stock ON LOWER(sku) LIKE code", "42", "Error 1267"},
		{"SELECT quantity FROM stock WHERE code IN (SELECT sku FROM products)", "40", "Error 1267"},
		{"SELECT * FROM products JOIN stock ON products.id = stock.id", "42", "Error 1060"},
		{"SELECT quantity FROM (SELECT products.id, stock.id, quantity FROM products JOIN stock ON products.id = stock.id) joined", "42", "Error 1060"},
		{"WITH RECURSIVE steps (quantity, path) AS (SELECT 39, 'a' UNION ALL SELECT quantity + 1, CONCAT(path, '/b') FROM steps WHERE quantity < 40) " +
			"SELECT quantity FROM steps WHERE path = 'a/b'", "40", ""},
	} {
		fixture.storeView("earlier", test.query, "")
		require.Equal(t, test.expected, sqltest.QueryText(t, fixture.db, "SELECT SUM(quantity) FROM earlier"), test.query)
		if test.creationError != "" {
			assertStatementError(t, fixture.db, "CREATE VIEW later AS "+test.query, test.creationError)
		}
	}
	fixture.storeView("earlier", "SELECT * FROM products JOIN stock ON sku = code", "")
	assertStatementError(t, fixture.db, "SELECT id FROM earlier", "Error 1052")
	assertStatementError(t, fixture.db, "SELECT 1 FROM earlier WHERE sku = code", "Error 1267")
}

func TestComparingFunctionsAndUsingRefuseTwoCollations(t *testing.T) {
	fixture := newViewFixture(t,
		"CREATE TABLE products (id INT PRIMARY KEY, sku VARCHAR(20)) COLLATE utf8mb4_general_ci", "INSERT INTO products VALUES (1, 'a')",
		"CREATE TABLE stock (quantity INT PRIMARY KEY, sku VARCHAR(20)) COLLATE utf8mb4_unicode_ci", "INSERT INTO stock VALUES (40, 'A')")
	for _, condition := range []string{"STRCMP(products.sku, stock.sku) = 0", "FIND_IN_SET(products.sku, stock.sku)", "products.sku REGEXP stock.sku"} {
		query := "SELECT quantity FROM products JOIN stock ON " + condition
		assertStatementError(t, fixture.db, query, "Error 1267")
		fixture.storeView("earlier", query, "")
		assertStatementError(t, fixture.db, "SELECT quantity FROM earlier", "Error 1267")
	}
	assertStatementError(t, fixture.db, "SELECT quantity FROM products JOIN stock USING (sku)", "Error 1267")
}

func TestViewOfAnEarlierReleaseAggregatesAndJoinsTwoCollations(t *testing.T) {
	fixture := newViewFixture(t, "CREATE TABLE products (sku VARCHAR(20) PRIMARY KEY) COLLATE utf8mb4_general_ci", "INSERT INTO products VALUES ('s')",
		"CREATE TABLE stock (sku VARCHAR(20) PRIMARY KEY) COLLATE utf8mb4_unicode_ci", "INSERT INTO stock VALUES ('ß')")
	// Only utf8mb4_general_ci makes s equal to ß.
	for clauses, expected := range map[string]string{
		"COUNT(*) AS total FROM products JOIN stock USING (sku)":                    "1",
		"COUNT(*) AS total FROM stock JOIN products USING (sku)":                    "0",
		"COUNT(stock.sku) AS total FROM stock RIGHT JOIN products USING (sku)":      "1",
		"MAX(products.sku) = MAX(stock.sku) AS total FROM products, stock":          "1",
		"MAX(stock.sku) = MAX(products.sku) AS total FROM products, stock":          "0",
		"MAX(products.sku) OVER () = stock.sku AS total FROM products, stock":       "1",
		"(SELECT MIN(LOWER(sku)) FROM products) = sku AS total FROM stock":          "0",
		"(SELECT MAX(sku) FROM stock) = sku AS total FROM products":                 "1",
		"GROUP_CONCAT(products.sku) = MAX(stock.sku) AS total FROM products, stock": "1",
	} {
		fixture.storeView("earlier", "SELECT "+clauses, "")
		require.Equal(t, expected, sqltest.QueryText(t, fixture.db, "SELECT total FROM earlier"), clauses)
		assertStatementError(t, fixture.db, "SELECT "+clauses, "Error 1267")
	}
	fixture.storeView("earlier", "SELECT (sku, 1) = (SELECT sku, 1 FROM stock) AS total FROM products", "")
	require.Equal(t, "0", sqltest.QueryText(t, fixture.db, "SELECT total FROM earlier"), "a row subquery compares bytes")
	fixture.storeView("earlier", "SELECT (SELECT MIN(LOWER(sku)) FROM products) = (SELECT MAX(sku) FROM stock) AS total", "")
	assertStatementError(t, fixture.db, "SELECT total FROM earlier", "Error 1267")
}

func TestViewWithoutResolvedNamesRefusesWhatItsReleasesEvaluatedDifferently(t *testing.T) {
	fixture := newViewFixture(t, "CREATE TABLE products (sku VARCHAR(20) PRIMARY KEY) COLLATE utf8mb4_general_ci", "INSERT INTO products VALUES ('a')",
		"CREATE TABLE stock (code VARCHAR(20) PRIMARY KEY) COLLATE utf8mb4_unicode_ci", "INSERT INTO stock VALUES ('A')")
	for _, query := range []string{
		"SELECT sku FROM products UNION SELECT %s FROM stock",
		"SELECT sku FROM products EXCEPT SELECT %s FROM stock",
		"SELECT DISTINCT CONCAT(sku, %s) FROM products, stock",
		"SELECT COALESCE(sku, %s) AS mixed FROM products, stock GROUP BY mixed",
		"SELECT sku FROM products, stock ORDER BY CONCAT(sku, %s)",
		"SELECT MAX(CONCAT(sku, %s)) FROM products, stock",
		"SELECT COUNT(DISTINCT CONCAT(sku, %s)) FROM products, stock",
		"SELECT GROUP_CONCAT(sku ORDER BY CONCAT(sku, %s)) FROM products, stock",
		"SELECT RANK() OVER (ORDER BY CONCAT(sku, %s)) FROM products, stock",
		"SELECT MIN(CONCAT(sku, %s)) OVER () FROM products, stock",
		"SELECT GREATEST(sku, %s) FROM products, stock",
		"SELECT sku FROM products WHERE EXISTS (SELECT 1 FROM stock WHERE INSTR(sku, %s))",
		"SELECT sku FROM products WHERE sku LIKE (SELECT %s FROM stock)",
		"SELECT sku FROM products, stock WHERE COALESCE(sku, '') = %s",
	} {
		fixture.storeView("earlier", fmt.Sprintf(query, "code"), "")
		sqltest.ExecuteAll(t, fixture.db, "SHOW FIELDS FROM earlier", "SHOW CREATE VIEW earlier") // A dump runs both.
		assertStatementError(t, fixture.db, "SELECT * FROM earlier", "Define the view again with COLLATE")
		fixture.storeView("earlier", fmt.Sprintf(query, "code COLLATE utf8mb4_general_ci"), "")
		sqltest.ExecuteAll(t, fixture.db, "SELECT * FROM earlier")
	}
	for query, expected := range map[string]string{
		"SELECT sku FROM products UNION ALL SELECT code FROM stock":             "| a |\n| A |\n",
		"SELECT CONCAT(sku, code) FROM products, stock":                         "| aA |\n",
		"SELECT sku FROM products JOIN stock ON UPPER(TRIM(sku)) = LOWER(code)": "| a |\n",
	} {
		fixture.storeView("earlier", query, "")
		require.Equal(t, expected, formatRows(fixture.db.Query("SELECT * FROM earlier")), query)
	}
}

func TestViewWithoutResolvedNamesComparesBytesWithARowSubquery(t *testing.T) {
	fixture := newViewFixture(t, "CREATE TABLE codes (id INT PRIMARY KEY, a VARCHAR(9) COLLATE utf8mb4_0900_ai_ci, b VARCHAR(9) COLLATE utf8mb4_general_ci)",
		"INSERT INTO codes VALUES (1, 'a', 'A'), (2, 'a', 'a')")
	fixture.storeView("earlier", "SELECT id FROM codes WHERE (a, id) = (SELECT b, id FROM codes other WHERE other.id = codes.id)", "")
	require.Equal(t, "| 2 |\n", formatRows(fixture.db.Query("SELECT id FROM earlier")))
	const subquery = "(SELECT b, id FROM codes other WHERE other.id = codes.id)"
	for _, condition := range []string{"(a, id) <= " + subquery, subquery + " IN ((a, id), ('x', 1))"} {
		fixture.storeView("earlier", "SELECT id FROM codes WHERE "+condition, "")
		require.Equal(t, "| 2 |\n", formatRows(fixture.db.Query("SELECT id FROM earlier")), condition)
	}
}
