package limits

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

func startWithHeapLimit(t *testing.T, limitBytes int) *clustertest.Cluster {
	network := clustertest.Start(t, cluster.Options{Topology: cluster.Topology{PartyCount: 1, ReplicaCount: 1, LogNodeCount: 1}})
	network.StopNodes(replicaName)
	t.Setenv("GOMEMLIMIT", fmt.Sprint(limitBytes))
	network.StartNodes(replicaName)
	_, err := network.Dial(replicaName, sqlclient.Options{}).Exec("CREATE TABLE documents (id BIGINT PRIMARY KEY, body MEDIUMTEXT)")
	require.NoError(t, err)
	return network
}

func openTransactions(t *testing.T, network *clustertest.Cluster, transactionCount int, write string) {
	for range transactionCount {
		conn := network.Dial(replicaName, sqlclient.Options{})
		for _, statement := range []string{"BEGIN", write} {
			if _, err := conn.Exec(statement); sqlclient.GetErrorNumber(err) != codeOverloaded {
				require.NoError(t, err)
			}
		}
	}
}

func getMetric(t *testing.T, network *clustertest.Cluster, name string) float64 {
	metrics, err := network.GetNode(replicaName).GetMetrics(t.Context())
	require.NoError(t, err)
	require.Contains(t, metrics, name)
	return metrics[name]
}

func TestNodeStaysWithinItsHeapLimit(t *testing.T) {
	const limitBytes, transactionCount = 96 << 20, 16
	network := startWithHeapLimit(t, limitBytes)
	openTransactions(t, network, transactionCount, insertLargeDocuments)
	require.EqualValues(t, limitBytes, getMetric(t, network, "go_gc_gomemlimit_bytes"))
	require.LessOrEqual(t, getMetric(t, network, "go_memstats_heap_inuse_bytes"), float64(limitBytes))
}

// Each transaction's only row, or the row of its refused statement, must not stay in memory without a reservation.
func TestManyTransactionsStayWithinTheHeapLimit(t *testing.T) {
	const limitBytes, transactionCount = 192 << 20, 300
	network := startWithHeapLimit(t, limitBytes)
	openTransactions(t, network, transactionCount, "INSERT INTO documents VALUES (CONNECTION_ID(), REPEAT('a', 1000000))")
	require.LessOrEqual(t, getMetric(t, network, "go_memstats_heap_inuse_bytes"), float64(limitBytes))
}

func TestPeakOfConcurrentStatementsStaysWithinTheHeapLimit(t *testing.T) {
	const limitBytes, connectionCount = 96 << 20, 32
	network := startWithHeapLimit(t, limitBytes)
	var running sync.WaitGroup
	for range connectionCount {
		conn := network.Dial(replicaName, sqlclient.Options{})
		running.Go(func() {
			for range 10 {
				if _, err := conn.Exec("SELECT LENGTH(JSON_ARRAY(REPEAT('a', 8000000 + CONNECTION_ID() % 2)))"); err != nil {
					assert.EqualValues(t, codeMemoryExceeded, sqlclient.GetErrorNumber(err), err)
				}
			}
		})
	}
	running.Wait()
	var violation error
	if peakBytes := getMetric(t, network, "vinterdb_peak_memory_bytes"); peakBytes > limitBytes {
		violation = fmt.Errorf("the peak resident size is %.0f bytes, expected at most %d", peakBytes, limitBytes)
	}
	bugtest.ExpectFailure(t, "journal/bugs/memory-limits-are-soft.md", violation)
}

// The insertions approach max_transaction_bytes, and the update the 48 MiB of existing rows that a transaction may change.
func TestLargestTransactionsCommitOnOneGiB(t *testing.T) {
	network := startWithHeapLimit(t, 768<<20)
	for _, statement := range slices.Concat(
		[]string{"ALTER TABLE documents ADD revision INT NOT NULL DEFAULT 0"},
		slices.Repeat([]string{strings.Replace(insertLargeDocuments, "VALUES", "(id, body) VALUES", 1)}, 6),
		[]string{"UPDATE documents SET revision = CRC32(body) % 1000 + 1"},
	) {
		conn := network.Dial(replicaName, sqlclient.Options{})
		for _, text := range []string{"BEGIN", statement, "COMMIT"} {
			_, err := conn.Exec(text)
			require.NoError(t, err, "%.30s", statement)
		}
	}
}
