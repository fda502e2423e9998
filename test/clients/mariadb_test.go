package clients

import (
	"fmt"
	"os"
	"regexp"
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
		"SHOW INDEX FROM offers":           `\| by_ask +\| +2 \| unit_price`,
		`SHOW CREATE TABLE asks\G`:         "KEY `by_product`",
		"SHOW PROCESSLIST":                 `SHOW PROCESSLIST`,
		"use ledger\nSELECT DATABASE()":    `\| ledger`,
	} {
		require.Regexp(t, expected, db.runMariaDBTool(statement, "mariadb", "--table", "--column-type-info"), statement)
	}
}

// dumpDetails matches the parts of a dump that differ between copies of a database.
var dumpDetails = regexp.MustCompile(` AUTO_INCREMENT=\d+|test_dump\w*`)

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
