package clients

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/cli"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/tool/importer"
)

func writeTemporaryFile(t *testing.T, content []byte) string {
	path := filepath.Join(t.TempDir(), "rows (copy).csv")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

func testImportCommand(t *testing.T, db *database) {
	const rowCount = 60_000
	_, err := db.Exec("CREATE TABLE readings (n INT, weight DECIMAL(8,2))")
	require.NoError(t, err)
	content := []byte("Readings\r\n\r\nN;Weight (kg)\r\n")
	for n := range rowCount {
		content = fmt.Appendf(content, "%d;0,5\r\n", n)
	}
	listArguments := func(content []byte) []string {
		return []string{"import", writeTemporaryFile(t, content), "--dsn", db.formatDSN(), "--table=readings", "--map=Weight (kg)=weight", "--json"}
	}

	rejected := clustertest.RunCommand(t, "vinterdb", listArguments(fmt.Appendf(nil, "%s1;heavy", content))...)
	require.Equal(t, cli.ExitCheckFailed, rejected.ExitCode)
	require.Contains(t, rejected.Stderr, `line 60004, column 2 ("Weight (kg)"): "heavy" is not a number`)

	killed := clustertest.NewCommand(t, "vinterdb", listArguments(content)...)
	require.NoError(t, killed.Start())
	clustertest.WaitUntil(t, func() error { return db.QueryRow("SELECT n FROM readings LIMIT 1").Scan(new(int)) })
	require.NoError(t, killed.Process.Kill())
	t.Log("first run:", killed.Wait())

	resumed := clustertest.RunCommand(t, "vinterdb", listArguments(content)...)
	var report importer.Report
	require.NoError(t, json.Unmarshal([]byte(resumed.Stdout), &report), resumed.Stderr)
	require.Positive(t, report.ResumedRowCount)

	otherParty := db.network.OpenDB("party2-replica1")
	var actual string
	require.NoError(t, otherParty.QueryRow("SELECT WAIT_FOR_HEIGHT(?, 60)", report.Height).Scan(&actual))
	require.NoError(t, otherParty.QueryRow("SELECT CONCAT_WS(' ', COUNT(*), COUNT(DISTINCT n), SUM(weight)) FROM test_import.readings").Scan(&actual))
	require.Equal(t, "60000 60000 30000.00", actual)
}

func testLoadData(t *testing.T, db *database) {
	path := writeTemporaryFile(t, []byte("\ufeffid,name\r\n1,\"björk, dry\"\r\n2,pine\r\n"))
	db.requireCommittedReceipt(db.runMariaDBTool(`
		CREATE TABLE products (id INT PRIMARY KEY, name TEXT);
		LOAD DATA LOCAL INFILE `+parse.QuoteString(path)+` INTO TABLE products FIELDS TERMINATED BY ',' ENCLOSED BY '"' IGNORE 1 ROWS;
		SELECT LAST_RECEIPT();`, "mariadb", "--local-infile", "--skip-column-names", "--raw"))
	require.Equal(t, "björk, dry|pine", db.queryText("SELECT GROUP_CONCAT(name ORDER BY id SEPARATOR '|') FROM products"))
}
