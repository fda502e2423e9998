package console_test

import (
	"encoding/hex"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/role/verifier/console"
)

// runAudit returns the result of a vinterdb-audit command, and the concatenation of the files that it wrote.
func (network *network) runAudit(bearerToken string, arguments ...string) (result clustertest.CommandResult, output string) {
	directory := network.t.TempDir()
	result = clustertest.RunCommand(network.t, "vinterdb-audit", append(arguments, "--genesis", network.GenesisFile,
		"--url", network.GetNode(verifierName).HTTPURL, "--token", bearerToken, "--output", filepath.Join(directory, "output"))...)
	require.NoError(network.t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		output += string(content)
		return err
	}))
	return result, output
}

func TestProofsRevealNoValueLostUnderFormerName(t *testing.T) {
	const secret = "confidential"
	network := startNetwork(t)
	const columns = " (id INT PRIMARY KEY, price INT, note VARCHAR(20))"
	for name, statements := range map[string][]string{
		"dropped":     {"ALTER TABLE payroll DROP COLUMN note"},
		"overwritten": {"UPDATE payroll SET note = 'public'"},
		"deleted":     {"DELETE FROM payroll", "INSERT INTO payroll VALUES (1, 5, 'public')"},
		"truncated":   {"TRUNCATE TABLE payroll", "INSERT INTO payroll VALUES (1, 5, 'public')"},
		"rewritten":   {"ALTER TABLE payroll DROP COLUMN note, MODIFY id VARCHAR(10)"},
	} {
		network.executeSQL("party1", "CREATE TABLE payroll"+columns, "INSERT INTO payroll VALUES (1, 5, '"+secret+"')")
		network.executeSQL("party1", append(statements, "RENAME TABLE payroll TO "+name)...)
	}
	// No value of this table is lost before it has a covered name.
	last := network.executeSQL("party1", "CREATE TABLE staging"+columns, "INSERT INTO staging VALUES (1, 5, 'loaded')", "RENAME TABLE staging TO swapped",
		"RENAME TABLE swapped TO staging", "UPDATE staging SET price = 6", "ALTER TABLE staging DROP COLUMN note, MODIFY id VARCHAR(10)", "UPDATE staging SET price = 7",
		"RENAME TABLE staging TO swapped")
	newNames := []string{"trade.dropped", "trade.overwritten", "trade.deleted", "trade.truncated", "trade.rewritten", "trade.swapped"}
	limited := network.issueToken("limited", time.Hour, httpapi.ScopeAudit, newNames...)
	extended := network.issueToken("extended", time.Hour, httpapi.ScopeAudit, append(newNames, "trade.payroll")...)
	network.WaitForStatus(verifierName, func(status httpapi.Status) bool { return status.QuorumHeight > last.Height })

	for _, name := range newNames {
		for _, command := range [][]string{{"prove", "--key=1"}, {"export"}, {"changes", "--from-height=1"}, {"changes", "--from-height=1", "--key=1"}} {
			arguments := append([]string{"--table=" + name}, command...)
			if command[0] == "changes" {
				arguments = append(arguments, "--require-complete=false")
			}
			result, output := network.runAudit(limited, arguments...)
			require.NotContains(t, result.Stdout+output, secret, arguments)
			require.NotContains(t, output, hex.EncodeToString([]byte(secret)), arguments)
			if name == "trade.dropped" || name != "trade.swapped" && command[0] == "changes" {
				require.Contains(t, result.Stderr, "trade.payroll", arguments)
				result, _ = network.runAudit(extended, arguments...)
			}
			require.Zero(t, result.ExitCode, "%q: %s", arguments, result.Stderr)
		}
		path := fmt.Sprintf("bundle?table=%s&from=1&to=1", name)
		if name == "trade.dropped" {
			network.requireStatus(http.StatusForbidden, limited, path)
			continue
		}
		verifier := network.GetNode(verifierName)
		verifier.Token = limited
		bundle, err := verifier.Get(t.Context(), console.Path+"api/"+path)
		require.NoError(t, err, name)
		require.NotContains(t, string(bundle), secret, name)
		require.NotContains(t, string(bundle), hex.EncodeToString([]byte(secret)), name)
	}
}

func TestProofsRevealNoKeyLostUnderFormerName(t *testing.T) {
	const secret = "confidential"
	commands := map[string][]string{
		"row":            {"prove", "--key=a"},
		"key":            {"prove", "--key=" + secret},
		"absence":        {"prove", "--key=b"},
		"range":          {"prove", "--from=0", "--to=zz"},
		"index":          {"prove", "--index=by_note", "--from=0", "--to=zz"},
		"index neighbor": {"prove", "--index=by_note", "--key=public"},
		"export":         {"export"},
		"absent changes": {"changes", "--from-height=1", "--key=b", "--require-complete=false"},
	}
	const insertKey, deleteKey = "INSERT INTO payroll VALUES ('" + secret + "', 'public')", "DELETE FROM payroll WHERE id <> 'a'"
	const setNote, resetNote = "UPDATE payroll SET note = '" + secret + "'", "UPDATE payroll SET note = 'public'"
	cases := map[string]struct{ statements, refusedCommands []string }{
		"deleted": {
			[]string{insertKey, "INSERT INTO payroll VALUES ('d', '" + secret + "')", deleteKey, "RENAME TABLE payroll TO deleted"},
			[]string{"key", "absence", "range", "index", "index neighbor", "export", "absent changes"},
		},
		"overwritten": {[]string{setNote, resetNote, "RENAME TABLE payroll TO overwritten"}, []string{"index", "index neighbor"}},
		"truncated":   {[]string{insertKey, "TRUNCATE TABLE payroll", "RENAME TABLE payroll TO truncated"}, []string{"absent changes"}},
		"restored": {statements: []string{
			insertKey, deleteKey, setNote, resetNote, "RENAME TABLE payroll TO restored",
			"UPDATE restored SET note = '" + secret + "'", "INSERT INTO restored VALUES ('" + secret + "', 'public')", "DELETE FROM restored",
		}},
		"deleted_later":   {statements: []string{insertKey, "RENAME TABLE payroll TO deleted_later", "UPDATE deleted_later SET note = 'other'", "DELETE FROM deleted_later"}},
		"truncated_later": {statements: []string{insertKey, "RENAME TABLE payroll TO truncated_later", "TRUNCATE TABLE truncated_later"}},
	}
	network := startNetwork(t)
	var newNames []string
	for name, testCase := range cases {
		network.executeSQL("party1", "CREATE TABLE payroll (id VARCHAR(20) PRIMARY KEY, note VARCHAR(20), KEY by_note (note)) COLLATE utf8mb4_bin",
			"INSERT INTO payroll VALUES ('a', 'public')")
		network.executeSQL("party1", testCase.statements...)
		newNames = append(newNames, "trade."+name)
	}
	last := network.executeSQL("party1", "CREATE TABLE marker (id INT PRIMARY KEY)")
	limited := network.issueToken("limited", time.Hour, httpapi.ScopeAudit, newNames...)
	extended := network.issueToken("extended", time.Hour, httpapi.ScopeAudit, append(newNames, "trade.payroll")...)
	network.WaitForStatus(verifierName, func(status httpapi.Status) bool { return status.QuorumHeight > last.Height })

	for name, testCase := range cases {
		for commandName, command := range commands {
			arguments := append([]string{"--table=trade." + name}, command...)
			result, output := network.runAudit(limited, arguments...)
			if slices.Contains(testCase.refusedCommands, commandName) {
				require.Contains(t, result.Stderr, "trade.payroll", arguments)
				result, _ = network.runAudit(extended, arguments...)
			}
			require.Zero(t, result.ExitCode, "%q: %s", arguments, result.Stderr)
			if len(testCase.refusedCommands) > 0 && (commandName != "key" || name == "deleted") { // A proof of absence repeats the requested key.
				require.NotContains(t, output, secret, arguments)
				require.NotContains(t, output, hex.EncodeToString([]byte(secret)), arguments)
			}
		}
	}
}

func TestSearchRevealsNoKeyFromAnotherName(t *testing.T) {
	network := startNetwork(t)
	covered := network.executeSQL("party1", "CREATE TABLE payroll (id INT PRIMARY KEY)", "INSERT INTO payroll VALUES (1)", "DELETE FROM payroll", "RENAME TABLE payroll TO shared",
		"CREATE TABLE lent (id INT PRIMARY KEY)")
	network.executeSQL("party1", "RENAME TABLE lent TO hidden", "INSERT INTO hidden VALUES (1)")
	limited := network.issueToken("limited", time.Hour, httpapi.ScopeAudit, "trade.shared", "trade.lent")
	for _, name := range []string{"shared", "lent"} {
		path := fmt.Sprintf("rows?table=trade.%s&height=%d&from=1&to=1", name, covered.Height)
		require.Contains(t, network.requireStatus(http.StatusOK, network.GetNode(verifierName).Token, path), "absent_key", name)
		require.NotContains(t, network.requireStatus(http.StatusOK, limited, path), "absent_key", name)
	}
}
