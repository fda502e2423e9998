package clients

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/examples/trade"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
)

// runMariaDBTool runs mariadb or mariadb-dump on the database.
func (db *database) runMariaDBTool(input, name string, options ...string) string {
	db.t.Helper()
	arguments := []string{
		"--no-defaults", "--protocol=tcp", "--default-character-set=utf8mb4",
		"--host=" + db.host, "--port=" + db.port, "--user=" + db.user, "--password=" + db.password,
	}
	return db.runProgram(input, name, append(append(arguments, options...), db.name)...)
}

func testShell(t *testing.T, db *database) {
	db.runMariaDBTool(trade.Schema, "mariadb")
	db.requireCommittedReceipt(db.runMariaDBTool(`
		BEGIN;
		INSERT INTO prices VALUES (1, 'björk 🌳', 41.50, 100), (2, 'pine', 30, 5);
		SAVEPOINT before_delete;
		DELETE FROM prices;
		ROLLBACK TO before_delete;
		COMMIT;
		SELECT LAST_RECEIPT();`, "mariadb", "--skip-column-names", "--raw"))

	for statement, expected := range map[string]string{
		"SELECT * FROM prices ORDER BY id": `(?s)Database: +.test_shell@\d+.*björk 🌳 +\| +41.50`,
		"status":                           `Server version:.*VinterDB`,
		"SHOW DATABASES":                   `\| test_shell`,
		"SHOW FULL TABLES":                 `\| shipment_events +\| BASE TABLE`,
		"DESCRIBE prices":                  `\| unit_price +\| decimal\(12,2\) +\| NO`,
		"SHOW INDEX FROM offers":           `\| by_ask +\| +2 \| party`,
		`SHOW CREATE TABLE asks\G`:         "KEY `by_product`",
		"SHOW PROCESSLIST":                 `SHOW PROCESSLIST`,
		"use ledger\nSELECT DATABASE()":    `\| ledger`,
	} {
		require.Regexp(t, expected, db.runMariaDBTool(statement, "mariadb", "--table", "--column-type-info"), statement)
	}
}

// dumpDetails matches the parts of a dump that differ between copies of a database.
var dumpDetails = regexp.MustCompile(` /\* ledger height \d+ \*/| AUTO_INCREMENT=\d+|test_dump\w*`)

func testDump(t *testing.T, source *database) {
	content, err := os.ReadFile("testdata/all_types.sql")
	require.NoError(t, err)
	source.runMariaDBTool(string(content), "mariadb")
	readContent := func(db *database) string {
		return dumpDetails.ReplaceAllString(db.runMariaDBTool("", "mariadb-dump", "--skip-comments", "--hex-blob"), "") +
			db.runMariaDBTool("SELECT * FROM supplier_totals ORDER BY name", "mariadb")
	}
	expected := readContent(source)
	require.Contains(t, expected, "12345678901234567.0001")
	require.Contains(t, expected, "FOREIGN KEY")

	for index, options := range [][]string{
		{},
		{"--single-transaction", "--routines", "--events", "--hex-blob"},
		{"--skip-extended-insert", "--complete-insert", "--order-by-primary", "--no-autocommit"},
	} {
		restored := createDatabase(t, source.network, fmt.Sprintf("test_dump_copy%d", index))
		dump := source.runMariaDBTool("", "mariadb-dump", options...)
		for range 2 { // The second load replaces existing tables.
			restored.runMariaDBTool(dump, "mariadb")
			require.Equal(t, expected, readContent(restored), "options %v", options)
		}
		_, err = restored.Exec("INSERT INTO suppliers (name) VALUES ('after the restore')")
		require.NoError(t, err, "AUTO_INCREMENT must continue above the restored rows")
		_, err = restored.Exec("INSERT INTO deliveries (id, supplier_id) VALUES (9, -1)")
		require.EqualValues(t, 1452, sqlclient.GetErrorNumber(err), "the restored foreign key must be enforced")
	}
}

func testTemporaryTable(t *testing.T, db *database) {
	path := filepath.Join(t.TempDir(), "costs.tsv")
	require.NoError(t, os.WriteFile(path, []byte("1\t30\n2\t5\n"), 0o600))
	output := db.runMariaDBTool(`CREATE TABLE prices (id INT PRIMARY KEY, price INT); INSERT INTO prices VALUES (1, 41), (3, 9);
		CREATE TEMPORARY TABLE costs (id INT PRIMARY KEY, cost INT); LOAD DATA LOCAL INFILE '`+path+`' INTO TABLE costs;
		SELECT price - cost FROM prices JOIN costs USING (id)`, "mariadb", "--local-infile", "--skip-column-names")
	require.Equal(t, "11\n", output)
	require.NotContains(t, db.runMariaDBTool("", "mariadb-dump"), "costs")
}

// testPastDump dumps a state again after its tables have changed, by the height that the first dump recorded.
func testPastDump(t *testing.T, db *database) {
	content, err := os.ReadFile("testdata/all_types.sql")
	require.NoError(t, err)
	db.runMariaDBTool(string(content), "mariadb")
	expected := db.runMariaDBTool("", "mariadb-dump", "--skip-comments", "--single-transaction")
	height := regexp.MustCompile(`/\* ledger height (\d+) \*/`).FindStringSubmatch(expected)
	require.NotNil(t, height, expected)
	db.runMariaDBTool("DROP VIEW supplier_totals; DROP TABLE deliveries; ALTER TABLE suppliers ADD rating INT; DELETE FROM suppliers; CREATE TABLE later (id INT)", "mariadb")
	require.Equal(t, expected, db.runMariaDBTool("", "mariadb-dump", "--skip-comments", "--single-transaction", "--user="+db.user+"+as_of="+height[1]))
	require.Equal(t, 1, strings.Count(db.runMariaDBTool("", "mariadb-dump"), "/* ledger height "))
}

// testLongDump loads a default dump of a narrow table, whose INSERT statements exceed max_transaction_writes.
func testLongDump(t *testing.T, source *database) {
	const rowCount, summaryQuery = 150_000, "SELECT COUNT(DISTINCT n), COUNT(*), SUM(n) FROM numbers"
	statements := "CREATE TABLE digits (d INT PRIMARY KEY); INSERT INTO digits VALUES (0), (1), (2), (3), (4), (5), (6), (7), (8), (9); CREATE TABLE numbers (n INT);"
	for first := 0; first < rowCount; first += 10_000 {
		statements += fmt.Sprintf("INSERT INTO numbers SELECT %d + 1000 * a.d + 100 * b.d + 10 * c.d + e.d FROM digits a, digits b, digits c, digits e;", first)
	}
	source.runMariaDBTool(statements, "mariadb")
	dump, maxStatementRowCount := source.runMariaDBTool("", "mariadb-dump"), 0
	for statement := range strings.SplitSeq(dump, ";") {
		maxStatementRowCount = max(maxStatementRowCount, strings.Count(statement, "("))
	}
	require.Greater(t, maxStatementRowCount, 4*source.network.Genesis.Limits.MaxTransactionWrites)

	restored := createDatabase(t, source.network, "test_long_dump_copy")
	expected := fmt.Sprintf("%d\t%[1]d\t%d", rowCount, rowCount*(rowCount-1)/2)
	for _, script := range []string{dump, "TRUNCATE numbers; TRUNCATE digits;\n" + source.runMariaDBTool("", "mariadb-dump", "--no-create-info")} {
		restored.runMariaDBTool(script, "mariadb")
		require.Equal(t, expected, strings.TrimSpace(restored.runMariaDBTool(summaryQuery, "mariadb", "--skip-column-names")))
	}
}
