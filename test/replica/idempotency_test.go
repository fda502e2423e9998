package replica_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

func TestSiblingsGiveConsistentAnswers(t *testing.T) {
	network := clustertest.Start(t, cluster.Options{Topology: cluster.Topology{PartyCount: 1, ReplicaCount: 2, LogNodeCount: 1}})
	sibling := network.Dial("party1-replica2", sqlclient.Options{})
	origin, err := sqlclient.Dial(t.Context(), network.GetNode("party1-replica1").DSN+"?multiStatements=true", sqlclient.Options{Timeout: clustertest.Timeout})
	require.NoError(t, err)
	defer origin.Close()
	queryText := func(t *testing.T, conn *sqlclient.Conn, query string) string {
		text, err := conn.QueryText(query)
		require.NoError(t, err, query)
		return text
	}
	_, err = origin.Exec("CREATE TABLE totals (id INT AUTO_INCREMENT PRIMARY KEY, total INT); INSERT INTO totals (total) VALUES (0), (0)")
	require.NoError(t, err)

	t.Run("SHOW CREATE TABLE", func(t *testing.T) {
		var definitions []string
		for _, conn := range []*sqlclient.Conn{origin, sibling} {
			require.NoError(t, conn.QueryRow("SHOW CREATE TABLE totals", func(row *sqlclient.Row) { definitions = append(definitions, row.Text(1)) }))
		}
		require.Contains(t, definitions[0], "AUTO_INCREMENT=")
		require.Equal(t, definitions[0], definitions[1])
	})

	t.Run("outcome of a failed schema job", func(t *testing.T) {
		for range 2 {
			_, err := origin.Exec("SET idempotency_key = 'index'; ALTER TABLE totals ADD UNIQUE (total)")
			require.EqualValues(t, 1062, sqlclient.GetErrorNumber(err))
			require.Equal(t, "not_committed", queryText(t, sibling, "SELECT LEDGER_OUTCOME('index')"))
		}
	})

	t.Run("not_committed is final for a request that carries its key", func(t *testing.T) {
		const request = "SET idempotency_key = 'payment'; UPDATE totals SET total = total + 1 WHERE id = 1"
		require.NoError(t, network.SignalNodes(syscall.SIGSTOP, "party1-replica1"))
		result := make(chan error)
		go func() {
			_, err := origin.Exec(request)
			result <- err
		}()
		answer := queryText(t, sibling, "SELECT LEDGER_OUTCOME('payment')")
		require.NoError(t, network.SignalNodes(syscall.SIGCONT, "party1-replica1"))
		require.Error(t, <-result)
		require.Equal(t, "not_committed", answer)
		require.Equal(t, "0", queryText(t, sibling, "SELECT SUM(total) FROM totals"))

		clustertest.WaitUntil(t, func() error {
			_, err := origin.Exec(request)
			return err
		})
		require.True(t, strings.HasPrefix(queryText(t, sibling, "SELECT LEDGER_OUTCOME('payment')"), "{"))
		require.Equal(t, "1", queryText(t, sibling, "SELECT SUM(total) FROM totals"))
	})
}
