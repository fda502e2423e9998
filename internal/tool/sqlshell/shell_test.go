package sqlshell

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

// runScriptOnPrices runs script on a new server whose table prices has the IDs 1 to 3.
func runScriptOnPrices(t *testing.T, script string) (output, messages string) {
	node := sqltest.NewNetwork(t, nil).StartNode(1, nil)
	sqltest.ExecuteAll(t, node.OpenDB(""), "CREATE TABLE prices (id INT PRIMARY KEY)", "INSERT INTO prices VALUES (1), (2), (3)")
	var outputBuffer, messageBuffer strings.Builder
	shell, err := Open(t.Context(), node.FormatDSN(sqltest.AdminUser, sqltest.AdminPassword), FormatTSV, &outputBuffer, &messageBuffer)
	require.NoError(t, err)
	defer shell.Close()
	require.NoError(t, shell.RunScript(t.Context(), strings.NewReader(script)))
	return outputBuffer.String(), messageBuffer.String()
}

func TestShellPreservesFoundRowsAndRowCount(t *testing.T) {
	output, _ := runScriptOnPrices(t, "SELECT SQL_CALC_FOUND_ROWS id FROM prices ORDER BY id LIMIT 1; SELECT FOUND_ROWS(); DELETE FROM prices WHERE id > 1; SELECT ROW_COUNT()")
	require.Equal(t, "1\n3\n2\n", output)
}

func TestShellPrintsWarningOfWrite(t *testing.T) {
	output, messages := runScriptOnPrices(t, "INSERT IGNORE INTO prices VALUES (1), (4), (5); SELECT ROW_COUNT(); DROP TABLE IF EXISTS absent; BEGIN; DELETE FROM prices; COMMIT")
	require.Equal(t, "2\n", output)
	require.Regexp(t, `^Warning 1062: .*\nNote 1051: .*\n$`, messages)
}

func TestShellRefusesLocalFileAndKeepsItsConnection(t *testing.T) {
	node, path := sqltest.NewNetwork(t, nil).StartNode(1, nil), filepath.Join(t.TempDir(), "prices.csv")
	sqltest.ExecuteAll(t, node.OpenDB(""), "CREATE TABLE prices (id INT PRIMARY KEY)")
	require.NoError(t, os.WriteFile(path, []byte("1\n2\n"), 0o600))
	config, err := mysql.ParseDSN(node.FormatDSN(sqltest.AdminUser, sqltest.AdminPassword))
	require.NoError(t, err)
	var output, messages strings.Builder
	for _, config.AllowAllFiles = range []bool{false, true} {
		shell, err := Open(t.Context(), config.FormatDSN(), FormatTSV, &output, &messages)
		require.NoError(t, err)
		defer shell.Close()
		err = shell.RunScript(t.Context(), strings.NewReader("/* prices */ load data\nLOCAL INFILE '"+path+"' INTO TABLE prices"))
		if config.AllowAllFiles {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "line 2: this shell sends no local file")
		}
		require.NoError(t, shell.RunScript(t.Context(), strings.NewReader("SELECT COUNT(*) FROM prices")))
	}
	require.Equal(t, "0\n2\n", output.String())
}

func TestShellLabelsFailureOnStaleNode(t *testing.T) {
	node := sqltest.NewNetwork(t, nil).StartNode(1, nil)
	var output, messages strings.Builder
	shell, err := Open(t.Context(), node.FormatDSN(sqltest.AdminUser, sqltest.AdminPassword), FormatTSV, &output, &messages)
	require.NoError(t, err)
	defer shell.Close()
	for _, statement := range []string{"SELECT * FROM missing", "SHOW GRANTS FOR missing", "PREPARE p FROM 'SELECT * FROM missing'", "USE missing"} {
		for isStale, expected := range map[bool]string{false: `^$`, true: `^Warning 1642: Stale read at ledger height [1-9].*\n$`} {
			node.IsStale.Store(isStale)
			messages.Reset()
			require.Error(t, shell.RunScript(t.Context(), strings.NewReader(statement)))
			require.Regexp(t, expected, messages.String(), statement)
		}
	}
}
