// Package vectors_test checks that the JavaScript verifier agrees with the Go verifier.
package vectors_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/cli"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

type report map[string]any

func runJavaScriptVerifier(t *testing.T, paths ...string) clustertest.CommandResult {
	t.Helper()
	script := filepath.Join(clustertest.FindModuleRoot(t), "verifiers", "javascript", "cli.mjs")
	command := exec.CommandContext(t.Context(), clustertest.RequireProgram(t, "node"), append([]string{script}, paths...)...)
	var stderr strings.Builder
	command.Stderr = &stderr
	stdout, err := command.Output()
	require.NotNil(t, command.ProcessState, "start node: %v", err)
	return clustertest.CommandResult{Stdout: string(stdout), Stderr: stderr.String(), ExitCode: command.ProcessState.ExitCode()}
}

func getVectorPath(t *testing.T, name string) string {
	return filepath.Join(clustertest.FindModuleRoot(t), "proof", "testdata", name+".json")
}

func isSupportedVector(name string) bool {
	return strings.HasPrefix(name, "receipt-") || strings.HasPrefix(name, "row-") || strings.HasPrefix(name, "range-base-") ||
		slices.Contains([]string{"range-absent", "range-other-block", "range-omitted-run"}, name)
}

func parseReport(t *testing.T, result clustertest.CommandResult) (parsed report) {
	t.Helper()
	require.Equal(t, cli.ExitSuccess, result.ExitCode, result.Stderr)
	require.NoError(t, json.Unmarshal([]byte(result.Stdout), &parsed))
	return parsed
}

// requireEqualReports compares all members except those that only one verifier prints.
func requireEqualReports(t *testing.T, expected, actual report) {
	t.Helper()
	if expected["countersigned_height"] != nil {
		require.Len(t, actual["summary"], 1)
		require.Subset(t, expected["summary"], actual["summary"])
	}
	delete(expected, "summary")
	delete(actual, "summary")
	delete(expected, "schema")
	delete(actual, "encoded_key")
	delete(actual, "encoded_range")
	delete(actual, "requested_time")
	require.Equal(t, expected, actual)
}

func TestVectors(t *testing.T) {
	requireVectors(t, "")
	requireVectors(t, "v2/")
	requireVectors(t, "v3/")
	requireVectors(t, "v4/")
}

func requireVectors(t *testing.T, prefix string) {
	encoded, err := os.ReadFile(getVectorPath(t, prefix+"expected"))
	require.NoError(t, err)
	var expected struct {
		Valid   map[string]report
		Invalid map[string]string
	}
	require.NoError(t, json.Unmarshal(encoded, &expected))
	require.Contains(t, expected.Valid, "receipt-committed")
	require.Contains(t, expected.Invalid, "row-altered")
	genesisPath := getVectorPath(t, prefix+"genesis")

	for name, expectedReport := range expected.Valid {
		if isSupportedVector(name) {
			t.Run(prefix+"valid/"+name, func(t *testing.T) {
				result := runJavaScriptVerifier(t, genesisPath, getVectorPath(t, prefix+"valid/"+name))
				requireEqualReports(t, expectedReport, parseReport(t, result))
			})
		}
	}
	for name := range expected.Invalid {
		if isSupportedVector(name) {
			t.Run(prefix+"invalid/"+name, func(t *testing.T) {
				result := runJavaScriptVerifier(t, genesisPath, getVectorPath(t, prefix+"invalid/"+name))
				require.Equal(t, cli.ExitCheckFailed, result.ExitCode, result.Stderr)
				// Node.js also exits with 1 on an uncaught exception, which does not name the document.
				require.Contains(t, result.Stderr, name+".json: ")
				require.Empty(t, result.Stdout)
			})
		}
	}
}

func TestUsageErrorsAreNotFailedChecks(t *testing.T) {
	genesisPath, receiptPath := getVectorPath(t, "genesis"), getVectorPath(t, "valid/receipt-committed")
	for expectedMessage, paths := range map[string][]string{
		"usage":                        {genesisPath},
		"bundle is not supported":      {genesisPath, filepath.Join(filepath.Dir(genesisPath), "v2", "bundle.html")},
		"expected 'statement'":         {genesisPath, receiptPath, "--trusted-statement", receiptPath},
		"ENOENT":                       {genesisPath, receiptPath, "--trusted-statement", ""},
		"no such file":                 {genesisPath, getVectorPath(t, "absent")},
		"genesis: unknown member":      {receiptPath, genesisPath},
		"secondary index":              {genesisPath, getVectorPath(t, "valid/range-index")},
		"'changes' is not supported":   {getVectorPath(t, "v2/genesis"), getVectorPath(t, "v2/valid/changes-schema")},
		"'statement' is not supported": {genesisPath, getVectorPath(t, "valid/statement")},
	} {
		result := runJavaScriptVerifier(t, paths...)
		require.Equal(t, cli.ExitError, result.ExitCode, result.Stderr)
		require.Contains(t, result.Stderr, expectedMessage)
	}
}

// The statement follows a fork recovery and the replacement of every key.
func TestTrustedStatementRejectsRetiredKeys(t *testing.T) {
	genesisPath, statementPath := getVectorPath(t, "v2/genesis"), getVectorPath(t, "v2/valid/statement")
	for name, expectedExitCode := range map[string]int{
		"row-live": cli.ExitCheckFailed, "receipt-committed": cli.ExitCheckFailed, "receipt-countersigned": cli.ExitCheckFailed,
		"row-key-changes": cli.ExitSuccess, "receipt-key-changes": cli.ExitSuccess,
	} {
		arguments := []string{genesisPath, getVectorPath(t, "v2/valid/"+name), "--trusted-statement", statementPath}
		result := runJavaScriptVerifier(t, arguments...)
		require.Equal(t, expectedExitCode, result.ExitCode, "%s: %s", name, result.Stderr)
		require.Equal(t, expectedExitCode == cli.ExitCheckFailed, strings.Contains(result.Stderr, "membership of the trusted statement"), result.Stderr)
		require.Equal(t, expectedExitCode, clustertest.RunCommand(t, "vinterdb-audit", append([]string{"verify", "--genesis"}, arguments...)...).ExitCode, name)
	}
}

func TestShortDocumentsNeedATrustedStatement(t *testing.T) {
	genesisPath, receiptPath := getVectorPath(t, "v4/genesis"), filepath.Join(t.TempDir(), "receipt.json")
	pin := []string{"--trusted-statement", getVectorPath(t, "v4/valid/statement")}
	clustertest.RunSuccessfully(t, "vinterdb-audit", append(pin, "shorten", getVectorPath(t, "v4/valid/receipt-later-branch"), "--genesis", genesisPath, "--output", receiptPath)...)
	for _, path := range []string{receiptPath, getVectorPath(t, "v4/invalid/row-without-trusted-changes")} {
		for expectedExitCode, flags := range map[int][]string{cli.ExitSuccess: pin, cli.ExitCheckFailed: nil} {
			arguments := append([]string{genesisPath, path}, flags...)
			for _, result := range []clustertest.CommandResult{runJavaScriptVerifier(t, arguments...), clustertest.RunCommand(t, "vinterdb-verify", append([]string{"--genesis"}, arguments...)...)} {
				require.Equal(t, expectedExitCode, result.ExitCode, "%s: %s", path, result.Stderr)
				require.Equal(t, flags == nil, strings.Contains(result.Stderr, "omits the key changes"), result.Stderr)
			}
		}
	}
}

func TestReencodedReceiptIsNoForgery(t *testing.T) {
	content, err := os.ReadFile(getVectorPath(t, "valid/receipt-committed"))
	require.NoError(t, err)
	littleEndian := strings.Join(strings.Split(string(content), ""), "\x00") + "\x00"
	genesisPath, documentPath := getVectorPath(t, "genesis"), filepath.Join(t.TempDir(), "receipt.json")
	for encoded, expectedExitCode := range map[string]int{
		"\ufeff" + string(content): cli.ExitSuccess, "\xff\xfe" + littleEndian: cli.ExitSuccess, littleEndian: cli.ExitError,
	} {
		require.NoError(t, os.WriteFile(documentPath, []byte(encoded), 0o600))
		require.Equal(t, expectedExitCode, runJavaScriptVerifier(t, genesisPath, documentPath).ExitCode)
		require.Equal(t, expectedExitCode, clustertest.RunCommand(t, "vinterdb-audit", "--genesis", genesisPath, "verify", documentPath).ExitCode)
	}
}

// TestDocumentsFromRunningNetwork covers the column types, large values, fill values, rules and imported rows that the vectors lack.
func TestDocumentsFromRunningNetwork(t *testing.T) {
	clustertest.RequireProgram(t, "node")
	network := clustertest.Start(t, cluster.Options{Topology: clustertest.SmallTopology})
	database, verifier := network.OpenDB("party1-replica1"), network.GetNode("party2-verifier")
	database.SetMaxOpenConns(1)
	for _, statement := range []string{
		`CREATE TABLE samples (id BIGINT PRIMARY KEY, quantity BIGINT UNSIGNED, amount DECIMAL(50,4), ratio FLOAT,
			weight DOUBLE, code CHAR(4), note TEXT, digest BINARY(3), due_date DATE, duration TIME(3), created DATETIME(6),
			updated TIMESTAMP(2) NULL, vintage YEAR, grade ENUM('a','b'), tags SET('x','y','z'), flags BIT(9), details JSON)`,
		`INSERT INTO samples VALUES (-300, 18446744073709551615, -123456789012345678901234567890.5, 0.1, 1e21, 'a', 'Åsa "😀"',
			x'01', '0001-01-01', '-838:59:58.12', '1969-12-31 23:59:59.000001', '2030-01-01 00:00:00.25', 2020, 'b', 'x,z', 257,
			'{"a": [1.50]}')`,
		`INSERT INTO samples (id, amount, ratio, weight) VALUES (1, -0.01, 1e15, 1e15), (2, 0, 1048576.25, -1e-7),
			(3, 1, -0e0, 9e-16), (4, 1, 1, 1)`,
		`INSERT INTO samples (id, note, details) VALUES (5, REPEAT('a', 8192), CONCAT('"', REPEAT('b', 9000), '"')), (6, REPEAT('a', 8191), NULL)`,
		`UPDATE samples SET quantity = 1 WHERE id >= 5`,
		`ALTER TABLE samples ADD fee DECIMAL(5,2) DEFAULT 1.5 FIRST, ADD kind ENUM('p','q') DEFAULT 'q', DROP code`,
		`DELETE FROM samples WHERE id = 4`,
		`ALTER TABLE samples SET POLICY (INSERT CHECK (EXISTS (SELECT 1 FROM samples WHERE id = NEW.quantity)), UPDATE COLUMNS (note),
			TRANSACTION CHECK (SUM(NEW.amount) = SUM(OLD.amount) GROUP BY grade), ALTER BY OWNER)`,
		`GRANT IMPORT ON samples TO 'party1' UNTIL '2999-01-01'`,
		`SET ledger_historical_import = 1`,
		`INSERT INTO samples (id, note) VALUES (7, REPEAT('c', 8192))`,
	} {
		_, err := database.Exec(statement)
		require.NoError(t, err, statement)
	}

	documentPath := filepath.Join(t.TempDir(), "document.json")
	compareVerifiers := func(auditArguments ...string) report {
		auditArguments = append(auditArguments, "--genesis", network.GenesisFile, "--json")
		expected := parseReport(t, clustertest.RunCommand(t, "vinterdb-audit", auditArguments...))
		requireEqualReports(t, expected, parseReport(t, runJavaScriptVerifier(t, network.GenesisFile, documentPath)))
		return expected
	}
	compareReceipt := func(query string) report {
		var encoded []byte
		require.NoError(t, database.QueryRow(query).Scan(&encoded))
		require.NoError(t, os.WriteFile(documentPath, encoded, 0o600))
		return compareVerifiers("verify", documentPath)
	}

	receipt := compareReceipt("SELECT LAST_RECEIPT()")
	clustertest.WaitUntil(t, func() error {
		if compareReceipt(fmt.Sprintf("SELECT LEDGER_RECEIPT(%v)", receipt["position"]))["countersigned_height"] == nil {
			return fmt.Errorf("position=%v is not countersigned", receipt["position"])
		}
		return nil
	})
	for key, expectedRowCount := range map[string]int{"-300": 1, "1": 1, "2": 1, "3": 1, "4": 0, "5": 1, "6": 1, "7": 1} {
		actual := compareVerifiers("prove", "--url", verifier.HTTPURL, "--token", verifier.Token, "--table", "trade.samples",
			"--key="+key, "--height", fmt.Sprint(receipt["height"]), "--output", documentPath)
		require.Len(t, actual["rows"], expectedRowCount, "key=%s", key)
		require.Equal(t, key == "7", actual["imported_rows"] != nil, "key=%s", key)
	}
}
