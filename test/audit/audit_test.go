// Package audit_test settles a dispute with vinterdb-audit against real node processes.
package audit_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/cli"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/offline"
)

const verifierName = "party2-verifier"

type network struct {
	*clustertest.Cluster
	t *testing.T
	// savedReports holds, by output path, the report of each proof at the time it was requested.
	savedReports map[string]offline.Report
}

func startNetwork(t *testing.T) *network {
	started := &network{clustertest.Start(t, cluster.Options{Topology: clustertest.SmallTopology}), t, map[string]offline.Report{}}
	started.executeSQL("party1", "CREATE TABLE prices (product VARCHAR(20), grade INT, price DECIMAL(12,2) NOT NULL, PRIMARY KEY (product, grade))")
	started.executeSQL("party1", "CREATE TABLE offers (id BIGINT PRIMARY KEY, ask BIGINT NOT NULL, price DECIMAL(12,2) NOT NULL, KEY by_ask (ask, price))")
	started.executeSQL("party1", "INSERT INTO prices VALUES ('oats, rolled', 1, 20.00), ('rye', 1, 31.00)")
	started.executeSQL("party2", "INSERT INTO offers VALUES (1, 4711, 21.00), (2, 4711, 19.50), (3, 4712, 5.00)")
	return started
}

// executeSQL commits statement at party, waits until both replicas have applied it, and returns its receipt.
func (network *network) executeSQL(party, statement string) *proof.Receipt {
	t, database := network.t, network.OpenDB(party+"-replica1")
	database.SetMaxOpenConns(1)
	_, err := database.Exec(statement)
	require.NoError(t, err)
	var encoded []byte
	require.NoError(t, database.QueryRow("SELECT LAST_RECEIPT()").Scan(&encoded))
	receipt, err := proof.ParseDocument[proof.Receipt](encoded)
	require.NoError(t, err)
	for _, replica := range network.ListNodes(proof.RoleReplica) {
		network.WaitForStatus(replica.Name, func(status httpapi.Status) bool { return status.Height >= receipt.Height })
	}
	return receipt
}

func (network *network) runOffline(arguments ...string) clustertest.CommandResult {
	return clustertest.RunCommand(network.t, "vinterdb-audit", append([]string{"--genesis", network.GenesisFile, "--json"}, arguments...)...)
}

func (network *network) runOnline(command string, arguments ...string) clustertest.CommandResult {
	verifier := network.GetNode(verifierName)
	return network.runOffline(append([]string{command, "--url", verifier.HTTPURL, "--token", verifier.Token}, arguments...)...)
}

func (network *network) parseReport(result clustertest.CommandResult) (report offline.Report) {
	network.t.Helper()
	require.Equal(network.t, cli.ExitSuccess, result.ExitCode, result.Stderr)
	require.NoError(network.t, json.Unmarshal([]byte(result.Stdout), &report))
	return report
}

func (network *network) saveProof(command string, arguments ...string) offline.Report {
	network.t.Helper()
	path := filepath.Join(network.t.TempDir(), command)
	network.savedReports[path] = network.parseReport(network.runOnline(command, append(arguments, "--output", path)...))
	return network.savedReports[path]
}

func listPrices(report offline.Report) (prices []string) {
	for _, row := range report.Rows {
		prices = append(prices, *row["price"])
	}
	return prices
}

func requireFailure(t *testing.T, result clustertest.CommandResult, expectedExitCode int, expectedMessage string) {
	t.Helper()
	require.Equal(t, expectedExitCode, result.ExitCode, result.Stderr)
	require.Contains(t, result.Stderr, expectedMessage)
	require.Empty(t, result.Stdout)
}

func TestDisputeVerifiesAfterNetworkIsGone(t *testing.T) {
	network := startNetwork(t)
	lastBefore := network.executeSQL("party1", "DELETE FROM offers WHERE id = 3")
	disputedTime := lastBefore.Header.Timestamp.Time().In(time.FixedZone("", 3600)).Format(time.RFC3339Nano)
	increase := network.executeSQL("party2", "UPDATE prices SET price = price + 4 WHERE product = 'oats, rolled' AND grade = 1")
	network.executeSQL("party1", "INSERT INTO offers VALUES (4, 4711, 10.00)")
	network.executeSQL("party1", "ALTER TABLE prices ADD COLUMN currency CHAR(3) NOT NULL DEFAULT 'EUR'")
	network.executeSQL("party1", "CREATE INDEX by_price ON prices (currency, price)")
	network.executeSQL("party1", "DROP TABLE offers")

	price := network.saveProof("prove", "--table", "trade.prices", "--key", "oats, rolled", "--key", "1", "--time", disputedTime)
	require.Equal(t, []string{"20.00"}, listPrices(price))
	require.Equal(t, []string{"product", "grade", "price"}, price.Columns)
	require.Equal(t, lastBefore.Height, price.Height)

	changes := network.saveProof("changes", "--table", "trade.prices", "--from-height", fmt.Sprint(price.Height+1)).Changes
	require.Len(t, changes, 3)
	require.NotContains(t, changes[0].Values, "currency")
	require.Equal(t, []string{"added index by_price (currency, price)"}, changes[2].Details)
	require.Equal(t, "party2", changes[0].Party)
	require.True(t, strings.HasPrefix(network.GetNode("party2-replica1").DSN, changes[0].User+":"))
	require.Equal(t, increase.TransactionHash, changes[0].TransactionHash)
	require.Equal(t, "24.00", *changes[0].Values["price"])

	allOffers := network.saveProof("prove", "--table", "trade.offers", "--index", "by_ask", "--key", "4711", "--time", disputedTime)
	require.Equal(t, []string{"19.50", "21.00"}, listPrices(allOffers))
	require.Zero(t, *network.saveProof("prove", "--table", "trade.offers", "--key", "4", "--height", fmt.Sprint(price.Height)).RowCount)

	// The ledger is idle, so the verifier has to obtain a batch that is later than this time.
	current := network.saveProof("prove", "--table", "trade.prices", "--index", "by_price",
		"--from", "EUR", "--from", "21", "--to", "EUR", "--time", time.Now().Format(time.RFC3339Nano))
	require.Equal(t, []string{"24.00", "31.00"}, listPrices(current))
	require.EqualValues(t, 2, *network.saveProof("export", "--table", "trade.offers", "--time", disputedTime).RowCount)
	dropped := network.saveProof("changes", "--table", "trade.offers", "--from-time", increase.Header.Timestamp.String()).Changes
	require.Equal(t, []any{2, "party1", history.OperationDropTable}, []any{len(dropped), dropped[1].Party, dropped[1].Operation})
	tables := network.saveProof("tables").Tables
	require.Equal(t, []any{"trade.offers", dropped[1].Height, "trade.prices"}, []any{tables[0].Table, tables[0].EndHeight, tables[1].Table})
	transactions := network.saveProof("transactions", "--party", "party2", "--from-height", fmt.Sprint(increase.Height), "--to-height", fmt.Sprint(increase.Height)).Transactions
	require.True(t, slices.ContainsFunc(transactions, func(listed offline.Transaction) bool { return listed.TransactionHash == increase.TransactionHash }))
	replayed := network.parseReport(network.runOnline("replay", "--from-height", fmt.Sprint(price.Height), "--to-height", fmt.Sprint(increase.Height)))
	require.Equal(t, increase.StateDigest, replayed.StateDigest)

	network.KillNodes(network.ListOtherNames()...)
	for path, expected := range network.savedReports {
		require.Equal(t, expected, network.parseReport(network.runOffline("verify", path)))
	}
}

func TestVerifierProvesRangesAfterCrashAndDiskLoss(t *testing.T) {
	network := startNetwork(t)
	dataDirectory, expected := network.GetNode(verifierName).DataDirectory, []string{"19.50", "21.00"}
	for round, lostDirectories := range [][]string{nil, {filepath.Join(dataDirectory, "keyindex")}, {dataDirectory}} {
		network.KillNodes(verifierName)
		for _, directory := range lostDirectories {
			require.DirExists(t, directory)
			require.NoError(t, os.RemoveAll(directory))
		}
		expected = append(expected, fmt.Sprintf("%d.00", 30+round))
		receipt := network.executeSQL("party1", fmt.Sprintf("INSERT INTO offers VALUES (%d, 4711, %[1]d)", 30+round))
		network.StartNodes(verifierName)
		network.WaitForStatus(verifierName, func(status httpapi.Status) bool { return status.QuorumHeight >= receipt.Height })
		require.Equal(t, expected, listPrices(network.saveProof("prove", "--table", "trade.offers", "--index", "by_ask", "--key", "4711")))
	}
}

func TestExitCodesSeparateFailedChecksFromUsageErrors(t *testing.T) {
	network := startNetwork(t)
	statementPath, receiptPath := filepath.Join(t.TempDir(), "statement.json"), filepath.Join(t.TempDir(), "receipt.json")
	receipt := network.executeSQL("party1", "DELETE FROM offers")
	verifyReceipt := func(arguments ...string) clustertest.CommandResult {
		encoded, err := json.MarshalIndent(receipt, "", "  ")
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(receiptPath, encoded, 0o600))
		return network.runOffline(append([]string{"verify", receiptPath}, arguments...)...)
	}
	network.parseReport(network.runOnline("statement", "--output", statementPath))
	require.Equal(t, receipt.Position, network.parseReport(verifyReceipt("--expect", "committed", "--allow-attested", "--trusted-statement", statementPath)).Position)
	requireFailure(t, verifyReceipt("--expect", "aborted"), cli.ExitCheckFailed, "actual committed")
	requireFailure(t, verifyReceipt("--expect", "saved"), cli.ExitError, "committed or aborted")
	requireFailure(t, verifyReceipt("--trusted-statement", receiptPath), cli.ExitError, "trusted statement")
	receipt.AffectedRows++
	requireFailure(t, verifyReceipt(), cli.ExitCheckFailed, "outcome")
	requireFailure(t, network.runOffline("verify", statementPath, "--expect", "committed"), cli.ExitCheckFailed, "expected a receipt")
	requireFailure(t, network.runOffline("verify", receiptPath+".missing"), cli.ExitError, "no such file")

	outputPath, replica := filepath.Join(t.TempDir(), "proof.json"), network.GetNode("party2-replica1")
	createToken := func(name string) clustertest.CommandResult {
		return clustertest.RunCommand(t, "vinterdb", "token", "create", "auditor", "--table", name, "--url", replica.HTTPURL, "--token", replica.Token)
	}
	requireFailure(t, createToken(""), cli.ExitError, "--table is empty")
	requireFailure(t, verifyReceipt("--trusted-statement", ""), cli.ExitError, "expected the path of a file")
	requireFailure(t, clustertest.RunCommand(t, "vinterdb", "sql", "--genesis", network.GenesisFile, "--export", t.TempDir(), "--trusted-statement", ""),
		cli.ExitError, "expected the path of a file")
	for expectedMessage, arguments := range map[string][]string{
		"status 401":            {"--token", "wrong"},
		"does not exist":        {"--table", "trade.unknown"},
		"with an offset":        {"--time", "2027-03-03 14:05"},
		"an integer from 1":     {"--height", "0"},
		"does not serve proofs": {"--url", network.GetNode("party1-replica1").HTTPURL},
	} {
		result := network.runOnline("prove", append([]string{"--table", "trade.offers", "--key", "1", "--output", outputPath}, arguments...)...)
		requireFailure(t, result, cli.ExitError, expectedMessage)
		require.NoFileExists(t, outputPath)
	}
}

// A receipt that kept its first statement could never satisfy a trusted statement after a key rotation.
func TestRequestedReceiptHasNewestStatement(t *testing.T) {
	network := startNetwork(t)
	database, first := network.OpenDB("party1-replica1"), network.executeSQL("party1", "DELETE FROM offers")
	waitForStatement := func(height proof.Height) {
		clustertest.WaitUntil(t, func() error {
			var actual proof.Height
			err := database.QueryRow("SELECT JSON_EXTRACT(LEDGER_RECEIPT(?), '$.countersigned.statement.last_height')", first.Position).Scan(&actual)
			if err == nil && actual < height {
				return fmt.Errorf("expected a statement from height=%d on, actual %d", height, actual)
			}
			return err
		})
	}
	waitForStatement(first.Height)
	waitForStatement(network.executeSQL("party1", "DELETE FROM prices").Height)
}

func TestIncompleteListNeedsExplicitFlag(t *testing.T) {
	network := startNetwork(t)
	network.executeSQL("party1", "ALTER TABLE offers DROP PRIMARY KEY, ADD PRIMARY KEY (id, ask)")
	path, height := filepath.Join(t.TempDir(), "changes.json"), network.executeSQL("party1", "UPDATE offers SET price = 1").Height
	arguments := []string{"--table", "trade.offers", "--key", "1", "--from-height", "1", "--to-height", fmt.Sprint(height), "--output", path}
	requireFailure(t, network.runOnline("changes", arguments...), cli.ExitCheckFailed, "does not follow a row to another key")
	require.NoFileExists(t, path)
	require.True(t, network.parseReport(network.runOnline("changes", append(arguments, "--require-complete=false")...)).IsIncomplete)
	requireFailure(t, network.runOffline("verify", path), cli.ExitCheckFailed, "is incomplete")
}

func TestPartFlagAcceptsNoOtherGap(t *testing.T) {
	network := startNetwork(t)
	const creation = "CREATE TABLE lots (id INT PRIMARY KEY)"
	for _, statement := range []string{creation, "INSERT INTO lots VALUES (1), (2)", "DROP TABLE lots"} {
		network.executeSQL("party1", statement)
	}
	firstHeight := network.executeSQL("party1", creation).Height
	lastHeight := network.executeSQL("party1", "INSERT INTO lots VALUES (3), (4)").Height
	path := filepath.Join(t.TempDir(), "part.json")
	report := network.parseReport(network.runOnline("changes", "--table", "trade.lots", "--from-height", fmt.Sprint(firstHeight),
		"--to-height", fmt.Sprint(lastHeight), "--part", "1/2", "--output", path))
	require.Equal(t, "1/2", report.Part.String())
	require.Zero(t, network.runOffline("verify", path, "--part", "1/2").ExitCode)
	requireFailure(t, network.runOffline("verify", path), cli.ExitCheckFailed, "--part 1/2 accepts")
	requireFailure(t, network.runOffline("verify", path, "--part", "2/2", "--require-complete=false"), cli.ExitCheckFailed, "not part 2/2")

	// The edited document claims the heights of the dropped table, but omits that table.
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	var document claim.ChangesDocument
	require.NoError(t, json.Unmarshal(content, &document))
	document.FromHeight, document.Definitions, document.Vacancies = 1, document.Definitions[len(document.Definitions)-1:], nil
	content, err = json.Marshal(document)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	requireFailure(t, network.runOffline("verify", path, "--part", "1/2"), cli.ExitCheckFailed, "whether another table had that name")
}

func TestRequireCountersignedRejectsAttestedReceipt(t *testing.T) {
	vectors := filepath.Join(clustertest.FindModuleRoot(t), "proof", "testdata")
	verifyVector := func(name string) clustertest.CommandResult {
		return clustertest.RunCommand(t, "vinterdb-audit", "--genesis", filepath.Join(vectors, "genesis.json"),
			"verify", filepath.Join(vectors, "valid", name), "--require-countersigned")
	}
	require.Contains(t, verifyVector("receipt-countersigned.json").Stdout, "A quorum of parties countersigned that outcome")
	requireFailure(t, verifyVector("receipt-committed.json"), cli.ExitCheckFailed, "not countersigned")
}

func TestRequireCompleteRejectsVersion1ProofAcrossSchemaChange(t *testing.T) {
	directory := filepath.Join(clustertest.FindModuleRoot(t), "proof")
	verifyFile := func(path string) clustertest.CommandResult {
		return clustertest.RunCommand(t, "vinterdb-audit", "--genesis", filepath.Join(directory, "testdata/genesis.json"),
			"verify", filepath.Join(directory, path), "--require-complete")
	}
	require.Contains(t, verifyFile("testdata/valid/changes-row.json").Stdout, "exactly 1 change")
	requireFailure(t, verifyFile("offline/testdata/v1-changes-moved-name.json"), cli.ExitCheckFailed, "is incomplete")
}
