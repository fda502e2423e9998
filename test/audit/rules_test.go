package audit_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/cli"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/proof/offline"
)

func TestProofsShowRulesAndImportedRows(t *testing.T) {
	network := startNetwork(t)
	const rule = "NEW.`quantity` <= (SELECT `ask` FROM `offers` WHERE `id` = NEW.`offer`)"
	network.executeSQL("party1", "CREATE TABLE deals (id INT PRIMARY KEY, offer BIGINT, quantity INT) POLICY (INSERT CHECK ("+rule+"), ALTER BY OWNER)")
	network.executeSQL("party2", "INSERT INTO deals VALUES (1, 1, 10)")
	network.executeSQL("party1", "GRANT IMPORT ON deals TO 'party2' UNTIL '2999-01-01'")
	importer := network.OpenDB("party2-replica1")
	importer.SetMaxOpenConns(1)
	for _, statement := range []string{"SET ledger_historical_import = 1", "INSERT INTO deals VALUES (2, 99, 10)"} {
		_, err := importer.Exec(statement)
		require.NoError(t, err)
	}
	ruleHeight := fmt.Sprint(network.executeSQL("party2", "UPDATE deals SET quantity = 11 WHERE id = 2").Height)
	lastHeight := fmt.Sprint(network.executeSQL("party1", "ALTER TABLE deals SET POLICY (ALTER BY OWNER)").Height)

	rows := network.saveProof("prove", "--table", "trade.deals", "--from", "1", "--to", "2", "--height", ruleHeight)
	require.Contains(t, rows.Schema.Policy, "NEW.quantity <= (SELECT ask FROM offers WHERE id = NEW.offer)")
	require.Equal(t, []int{1}, rows.ImportedRows)
	require.Contains(t, strings.Join(rows.Summary, " "), "IMPORTED: row 2.")
	ordinary := network.saveProof("prove", "--table", "trade.deals", "--key", "1", "--height", lastHeight)
	require.NotContains(t, ordinary.Schema.Policy+strings.Join(ordinary.Summary, " "), "IMPORT")
	require.NotContains(t, ordinary.Schema.Policy, "CHECK")

	directory := filepath.Join(t.TempDir(), "export")
	export := network.parseReport(network.runOnline("export", "--table", "trade.deals", "--height", lastHeight, "--output", directory))
	csvPath := filepath.Join(directory, offline.CSVFileName)
	content, err := os.ReadFile(csvPath)
	require.NoError(t, err)
	require.Equal(t, "id,offer,quantity,ledger_imported\n1,1,10,0\n2,99,11,1\n", string(content))
	clustertest.RunSuccessfully(t, "vinterdb-verify", "--genesis", network.GenesisFile, directory)
	for edited, expectedMessage := range map[string]string{
		"id,offer,quantity\n1,1,10\n2,99,11\n": "must have the field ledger_imported", strings.Replace(string(content), "11,1", "11,0", 1): "record 3",
	} {
		require.NoError(t, os.WriteFile(csvPath, []byte(edited), 0o600))
		requireFailure(t, clustertest.RunCommand(t, "vinterdb-verify", "--genesis", network.GenesisFile, directory), cli.ExitCheckFailed, expectedMessage)
	}
	empty := filepath.Join(t.TempDir(), "empty")
	network.parseReport(network.runOnline("export", "--database", "trade", "--height", "1", "--changes-to", lastHeight, "--output", empty))
	require.Equal(t, "trade", clustertest.RunSuccessfully(t, "vinterdb", "sql", "--genesis", network.GenesisFile, "--export", empty, "-e", "SHOW TABLES; SELECT DATABASE()"))
	require.Contains(t, strings.Join(export.Summary, " "), "IMPORTED: 1 of the rows.")
	var labels []string
	for _, change := range network.saveProof("changes", "--table", "trade.deals", "--from-height", "1", "--to-height", lastHeight).Changes {
		labels = append(labels, fmt.Sprint(change.Operation, " ", change.IsImported))
	}
	require.Equal(t, []string{"insert false", "alter_table false", "insert true", "update true", "alter_table false"}, labels)
	replica := network.GetNode("party1-replica1")
	feed := clustertest.RunCommand(t, "vinterdb", "feed", "trade.deals", "--url", replica.HTTPURL, "--token", replica.Token)
	require.Equal(t, 2, strings.Count(feed.Stdout, `"imported":true`), feed.Stdout, feed.Stderr)

	network.KillNodes(network.ListOtherNames()...)
	for path, expected := range network.savedReports {
		require.Equal(t, expected, network.parseReport(network.runOffline("verify", path)))
	}
}
