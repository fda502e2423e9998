package limits

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

// The transactions stay below the smallest SQL pool, so the result does not depend on the machine.
func TestNodeStaysWithinItsHeapLimit(t *testing.T) {
	const limitBytes, transactionCount = 96 << 20, 16
	network := clustertest.Start(t, cluster.Options{Topology: cluster.Topology{PartyCount: 1, ReplicaCount: 1, LogNodeCount: 1}})
	network.StopNodes(replicaName)
	t.Setenv("GOMEMLIMIT", fmt.Sprint(limitBytes))
	network.StartNodes(replicaName)
	_, err := network.Dial(replicaName, sqlclient.Options{}).Exec("CREATE TABLE documents (id BIGINT PRIMARY KEY, body MEDIUMTEXT)")
	require.NoError(t, err)
	for range transactionCount {
		conn := network.Dial(replicaName, sqlclient.Options{})
		for _, statement := range []string{"BEGIN", insertLargeDocuments} {
			if _, err := conn.Exec(statement); sqlclient.GetErrorNumber(err) != codeOverloaded {
				require.NoError(t, err)
			}
		}
	}
	metrics, err := network.GetNode(replicaName).GetMetrics(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, limitBytes, metrics["go_gc_gomemlimit_bytes"])
	var violation error
	if heapBytes := metrics["go_memstats_heap_inuse_bytes"]; heapBytes > limitBytes {
		violation = fmt.Errorf("the heap has %.0f bytes, expected at most %d", heapBytes, limitBytes)
	}
	bugtest.ExpectFailure(t, "journal/bugs/memory-limits-are-soft.md", violation)
}
