package replica_test

import (
	"fmt"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

// beginLargeTransaction leaves conn in a transaction that has inserted 3 MB.
func beginLargeTransaction(t *testing.T, conn *sqlclient.Conn, transactionID int) {
	_, err := conn.Exec("BEGIN")
	require.NoError(t, err)
	for rowIndex := range 6 {
		_, err := conn.Exec(fmt.Sprintf("INSERT INTO documents VALUES (%d, %d, REPEAT('x', 500000))", transactionID, rowIndex))
		require.NoError(t, err)
	}
}

// commitWhileLogIsPaused commits on all connections concurrently and resumes the log after the first
// response. It returns each connection's error.
func commitWhileLogIsPaused(t *testing.T, network *clustertest.Cluster, connections []*sqlclient.Conn) []error {
	commitErrors, responses := make([]error, len(connections)), make(chan struct{}, len(connections))
	require.NoError(t, network.SignalNodes(syscall.SIGSTOP, "log1"))
	var clients sync.WaitGroup
	for index, conn := range connections {
		clients.Go(func() {
			_, commitErrors[index] = conn.Exec("COMMIT")
			responses <- struct{}{}
		})
	}
	<-responses
	require.NoError(t, network.SignalNodes(syscall.SIGCONT, "log1"))
	clients.Wait()
	return commitErrors
}

func TestOverloadIsRetryableAndSubmitsNothing(t *testing.T) {
	// 23 transactions reach the limit of 64 MiB of pending transactions.
	const connectionCount, maxPendingCount = 28, 23
	network := clustertest.Start(t, cluster.Options{Topology: cluster.Topology{PartyCount: 1, ReplicaCount: 1, LogNodeCount: 1}})
	db := network.OpenDB(replicaNames[0])
	executeStatements(t, db, "CREATE TABLE documents (transaction_id INT, row_index INT, content LONGTEXT, PRIMARY KEY (transaction_id, row_index))")
	getLogPosition := func() int {
		metrics, err := network.GetNode("log1").GetMetrics(t.Context())
		require.NoError(t, err)
		require.Contains(t, metrics, "vinterdb_log_position")
		return int(metrics["vinterdb_log_position"])
	}
	connections := make([]*sqlclient.Conn, connectionCount)
	for index := range connections {
		connections[index] = network.Dial(replicaNames[0], sqlclient.Options{})
		beginLargeTransaction(t, connections[index], index)
	}
	// After idle time a commit first waits for the log to advance ledger time, and is not queued.
	executeStatements(t, db, "INSERT INTO documents VALUES (-1, 0, '')")
	initialPosition := getLogPosition()

	var refusedIndexes []int
	for index, err := range commitWhileLogIsPaused(t, network, connections) {
		if err != nil {
			require.EqualValues(t, 1637, sqlclient.GetErrorNumber(err), err)
			refusedIndexes = append(refusedIndexes, index)
		}
	}
	committedCount := connectionCount - len(refusedIndexes)
	require.NotEmpty(t, refusedIndexes)
	require.GreaterOrEqual(t, committedCount, maxPendingCount)
	const countQuery = "SELECT COUNT(*) FROM documents WHERE transaction_id >= 0 AND row_index = 0"
	require.Equal(t, fmt.Sprint(committedCount), queryText(t, db, countQuery))

	for _, index := range refusedIndexes {
		beginLargeTransaction(t, connections[index], index)
		_, err := connections[index].Exec("COMMIT")
		require.NoError(t, err)
	}
	require.Equal(t, fmt.Sprint(connectionCount), queryText(t, db, countQuery))
	require.Equal(t, initialPosition+connectionCount, getLogPosition(), "a refused transaction must have no position in the log")
}
