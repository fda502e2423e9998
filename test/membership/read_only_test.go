package membership_test

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

func TestReadOnlyNodeReadsEveryAnsweredCommitAndRefusesWrites(t *testing.T) {
	t.Parallel()
	const name = "reports-replica"
	c := foundConsortium(t, []string{"farm"}, []string{"log1"})
	c.addNode("third-replica", "--role=replica")
	c.addNode(name, "--role=replica", "--read-only")
	writer, rowCount := c.openDB(firstReplica), 0
	requireCurrentReads := func() {
		reader := c.openDB(name)
		for unlabeledCount := 0; unlabeledCount < 20; {
			rowCount++
			sqltest.ExecuteAll(t, writer, fmt.Sprintf("INSERT INTO events (id) VALUES (%d)", rowCount))
			var actual int
			var isStale bool
			require.NoError(t, reader.QueryRow("SELECT COUNT(*), LEDGER_IS_STALE() FROM events").Scan(&actual, &isStale))
			if !isStale {
				require.Equal(t, rowCount, actual)
				unlabeledCount++
			}
		}
	}
	requireCurrentReads()
	reader := c.openDB(name)
	for _, statement := range []string{
		"INSERT INTO events (id) VALUES (0)", "UPDATE events SET note = 'a'", "CREATE TABLE other (id INT PRIMARY KEY)", "CREATE ROLE clerk",
		"BATCH LIMIT 5 DELETE FROM events", "SELECT GET_LOCK('report', 0)",
	} {
		_, err := reader.Exec(statement)
		require.ErrorContains(t, err, "1290", statement)
	}
	sqltest.ExecuteAll(t, reader, "CREATE TEMPORARY TABLE costs (id INT PRIMARY KEY)", "INSERT INTO costs SELECT id FROM events")
	var isReadOnly bool
	require.NoError(t, reader.QueryRow("SELECT @@read_only").Scan(&isReadOnly))
	require.True(t, isReadOnly)

	config := c.loadConfig(name)
	c.stopNodes(syscall.SIGKILL, name)
	require.NoError(t, os.RemoveAll(config.DataDirectory))
	c.startNodes(name)
	c.waitForStatus(name, func(status httpapi.Status) bool { return status.ReadOnly })
	requireCurrentReads()

	c.stopNodes(syscall.SIGTERM, name)
	config.SQL.IsReadOnly = false
	require.NoError(t, nodeconfig.Write(c.getConfigPath(name), config))
	c.startNodes(name)
	requireCurrentReads()
	c.execute(name, "INSERT INTO events (id) VALUES (0)")
}
