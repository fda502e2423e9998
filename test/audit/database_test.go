package audit_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/cli"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/party/backup"
	"github.com/vinterhall/vinterdb/proof"
)

func TestDatabaseExportAnswersSQLAtEachHeightWithoutTheNetwork(t *testing.T) {
	network := startNetwork(t)
	replica := network.GetNode("party1-replica1")
	network.executeSQL("party1", "GRANT IMPORT ON offers TO 'party1' UNTIL '2999-01-01'")
	clustertest.RunSuccessfully(t, "vinterdb", "sql", "--dsn", replica.DSN, "-e", "SET ledger_historical_import = 1; INSERT INTO offers VALUES (9, 1, 1.00)")
	const script = "SHOW TABLES; SELECT * FROM offers ORDER BY id; SELECT id FROM offers WHERE ask = 4711 ORDER BY id"
	var heights []proof.Height
	expectedOutputs := map[proof.Height]string{}
	for _, statement := range []string{
		"UPDATE offers SET price = price + 1 WHERE id < 3",
		"ALTER TABLE offers ADD COLUMN currency CHAR(3) NOT NULL DEFAULT 'EUR'",
		"DELETE FROM prices WHERE product = 'rye'",
		"ALTER TABLE offers MODIFY price VARCHAR(20) NOT NULL",
		"UPDATE offers SET ask = 4711, currency = '=1' WHERE id = 3",
		"RENAME TABLE prices TO old_prices",
		"ALTER TABLE offers DROP COLUMN currency",
		"DROP TABLE old_prices",
		"TRUNCATE TABLE offers",
		"INSERT INTO offers VALUES (1, 4711, 'free')",
	} {
		network.executeSQL("party1", statement)
		var height proof.Height // That of a schema job's end is above its receipt's.
		require.NoError(t, network.OpenDB(replica.Name).QueryRow("SELECT LEDGER_HEIGHT()").Scan(&height))
		heights, expectedOutputs[height] = append(heights, height), clustertest.RunSuccessfully(t, "vinterdb", "sql", "--dsn", replica.DSN, "-e", script)
	}
	lastHeight, directory := heights[len(heights)-1], t.TempDir()
	onlinePath, offlinePath, backupPath := filepath.Join(directory, "online"), filepath.Join(directory, "offline"), filepath.Join(directory, "backup")
	arguments := []string{"--database", "trade", "--height", fmt.Sprint(heights[0]), "--changes-to", fmt.Sprint(lastHeight), "--output"}
	online := network.parseReport(network.runOnline("export", append(arguments, onlinePath)...))
	require.EqualValues(t, 6, *online.RowCount)
	require.Len(t, online.ExportedTables, 4)
	rows, err := os.ReadFile(filepath.Join(onlinePath, online.ExportedTables[0].Directory, "rows-000.csv"))
	require.NoError(t, err)
	require.Equal(t, "ledger_version,ledger_imported,id,ask,price\n2,0,3,4712,5.00\n3,1,9,1,1.00\n4,0,1,4711,22.00\n5,0,2,4711,20.50\n", string(rows))

	network.WaitForStatus(replica.Name, func(status httpapi.Status) bool { return status.QuorumHeight >= lastHeight })
	clustertest.WaitUntil(t, func() error {
		var summary backup.Summary
		output := clustertest.RunCommand(t, "vinterdb", "backup", "--json", "--genesis", network.GenesisFile, "--url", replica.HTTPURL, "--token", replica.Token, backupPath)
		if json.Unmarshal([]byte(output.Stdout), &summary) != nil || summary.StateHeight < lastHeight {
			return fmt.Errorf("the backup has state_height=%d, expected %d: %s", summary.StateHeight, lastHeight, output.Stderr)
		}
		return nil
	})
	network.KillNodes(network.ListOtherNames()...)
	runOnBackup := func(command string, arguments ...string) clustertest.CommandResult {
		return network.runOffline(append([]string{command, "--backup", backupPath}, arguments...)...)
	}
	require.Equal(t, online.ExportedTables, network.parseReport(runOnBackup("export", append(arguments, offlinePath)...)).ExportedTables)
	require.Equal(t, online, network.parseReport(network.runOffline("verify", onlinePath)))
	clustertest.RunSuccessfully(t, "vinterdb-verify", "--genesis", network.GenesisFile, offlinePath)
	runSQL := func(height proof.Height) clustertest.CommandResult {
		return clustertest.RunCommand(t, "vinterdb", "sql", "--genesis", network.GenesisFile, "--export", offlinePath, "--height", fmt.Sprint(height), "-e", script)
	}
	for height, expected := range expectedOutputs {
		result := runSQL(height)
		require.Equal(t, expected+"\n", result.Stdout, "height=%d: %s", height, result.Stderr)
	}
	requireFailure(t, runSQL(lastHeight+1), cli.ExitError, "outside the export's heights")

	outputFlag := "--output=" + filepath.Join(directory, "proof.json")
	require.Equal(t, []string{"free"}, listPrices(network.parseReport(runOnBackup("prove", "--table=trade.offers", "--key=1", outputFlag))))
	require.NotEmpty(t, network.parseReport(runOnBackup("changes", "--table=trade.offers", "--from-height=1", outputFlag)).Changes)
	require.NotEmpty(t, network.parseReport(runOnBackup("transactions", "--from-height=1")).Transactions)
	require.NotEmpty(t, network.parseReport(runOnBackup("tables")).Tables)
	network.parseReport(runOnBackup("statement", outputFlag))
	network.parseReport(runOnBackup("replay", fmt.Sprint("--from-height=", heights[0]), fmt.Sprint("--to-height=", lastHeight)))
	requireFailure(t, runOnBackup("prove", "--table=trade.offers", "--key=77", outputFlag), cli.ExitError, "a backup has no key index")
	requireFailure(t, runOnBackup("tables", "--height=999999"), cli.ExitError, "is not countersigned")

	require.NoError(t, os.Remove(filepath.Join(offlinePath, online.ExportedTables[0].Directory, "rows-000.bin")))
	requireFailure(t, network.runOffline("verify", offlinePath), cli.ExitCheckFailed, "is missing")
	requireFailure(t, runSQL(lastHeight), cli.ExitCheckFailed, "is missing")
}
