package audit_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/cli"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/offline"
)

func TestSQLQueriesVerifiedExportsOffline(t *testing.T) {
	network := startNetwork(t)
	height := network.executeSQL("party1", "ALTER TABLE prices ADD COLUMN currency CHAR(3) NOT NULL DEFAULT 'EUR'").Height
	laterHeight := network.executeSQL("party1", "DELETE FROM offers").Height
	exportTable := func(name string, height proof.Height) string {
		directory := t.TempDir()
		network.parseReport(network.runOnline("export", "--table", name, "--height", fmt.Sprint(height), "--output", directory))
		return directory
	}
	prices, offers, laterOffers := exportTable("trade.prices", height), exportTable("trade.offers", height), exportTable("trade.offers", laterHeight)
	network.KillNodes(network.ListOtherNames()...)
	runSQL := func(script string, directories ...string) clustertest.CommandResult {
		arguments := []string{"sql", "--genesis", network.GenesisFile, "-e", script}
		for _, directory := range directories {
			arguments = append(arguments, "--export", directory)
		}
		return clustertest.RunCommand(t, "vinterdb", arguments...)
	}

	result := runSQL(`SELECT MIN(price), COUNT(*) FROM offers WHERE ask = 4711;
		SELECT offers.id, currency FROM offers JOIN prices ON offers.price > prices.price WHERE product = 'OATS, rolled';
		SELECT LEDGER_HEIGHT() FROM offers WHERE id = 3;
		SHOW TABLES`, prices, offers)
	require.Equal(t, fmt.Sprintf("19.50\t2\n1\tEUR\n%d\noffers\nprices\n", height), result.Stdout, result.Stderr)
	require.Equal(t, "0\n", runSQL("SELECT COUNT(*) FROM offers", laterOffers).Stdout)
	require.Contains(t, runSQL("SHOW CREATE TABLE offers", offers).Stdout, "by_ask")

	for script, expectedMessage := range map[string]string{
		"DELETE FROM offers":                           "1792",
		"BEGIN; UPDATE offers SET price = 1":           "1792",
		"DROP TABLE offers":                            "1792",
		"SELECT * FROM offers AS OF 1":                 "An export has",
		"SELECT LEDGER_DIGEST(1)":                      "An export has",
		"SELECT * FROM ledger.batches":                 "An export has",
		"SELECT * FROM LEDGER_CHANGES('offers', 1, 2)": "no ledger or history",
	} {
		requireFailure(t, runSQL(script, offers), cli.ExitError, expectedMessage)
	}
	requireFailure(t, runSQL("SELECT 1", prices, laterOffers), cli.ExitError, "different ledger states")
	requireFailure(t, runSQL("SELECT 1", prices, prices), cli.ExitError, "both hold table")

	versionsPath := filepath.Join(prices, offline.VersionsFileName)
	content, err := os.ReadFile(versionsPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(versionsPath, bytes.ReplaceAll(content, []byte("rye"), []byte("soy")), 0o600))
	requireFailure(t, runSQL("SELECT * FROM prices", prices), cli.ExitCheckFailed, "a row is altered")
}
