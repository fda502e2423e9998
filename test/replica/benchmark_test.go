package replica_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

// BenchmarkLoneCommit times single-row inserts, each with its receipt, from one connection to an otherwise idle
// network of three log nodes and one party. The first replica node relays the ledger to the second.
func BenchmarkLoneCommit(b *testing.B) {
	for _, setup := range []struct {
		origin           string
		pause, roundTrip time.Duration
	}{
		{origin: replicaNames[0]},
		{origin: replicaNames[1]},
		{origin: replicaNames[1], pause: 20 * time.Millisecond},
		{origin: replicaNames[1], roundTrip: 30 * time.Millisecond},
	} {
		b.Run(fmt.Sprintf("origin=%s,pause=%v,round-trip=%v", setup.origin, setup.pause, setup.roundTrip), func(b *testing.B) {
			network := clustertest.Start(b, cluster.Options{
				Topology: cluster.Topology{PartyCount: 1, ReplicaCount: 3, LogNodeCount: 3}, RoundTrip: setup.roundTrip,
			})
			measureLoneCommits(b, network, setup.origin, setup.pause)
		})
	}
}

func measureLoneCommits(b *testing.B, network *clustertest.Cluster, origin string, pause time.Duration) {
	// Every node follows the log itself until the party's relay has been healthy for a second.
	const warmupDuration = 2 * time.Second
	executeStatements(b, network.OpenDB(origin), "CREATE TABLE items (id BIGINT PRIMARY KEY, quantity INT)")
	conn := network.Dial(origin, sqlclient.Options{RequestReceipts: true})
	var receipts [][]byte
	timeInsert := func() time.Duration {
		start := time.Now()
		_, receipt, err := conn.Commit("INSERT INTO items VALUES (?, 1)", rand.Int64())
		latency := time.Since(start)
		require.NoError(b, err)
		receipts = append(receipts, slices.Clone(receipt))
		return latency
	}
	for start := time.Now(); time.Since(start) < warmupDuration; {
		timeInsert()
	}
	var latencies []time.Duration
	for b.Loop() {
		time.Sleep(pause)
		latencies = append(latencies, timeInsert())
	}

	trust, err := network.LoadTrust()
	require.NoError(b, err)
	for _, receipt := range receipts {
		_, err := trust.VerifyReceipt(receipt)
		require.NoError(b, err)
	}
	require.Equal(b, fmt.Sprint(len(receipts)), queryText(b, network.OpenDB(replicaNames[2]), "SELECT COUNT(*) FROM items"))
	slices.Sort(latencies)
	b.ReportMetric(0, "ns/op") // It would include the pause.
	for _, percentile := range []int{50, 99} {
		b.ReportMetric(latencies[len(latencies)*percentile/100].Seconds()*1000, fmt.Sprintf("p%d-ms", percentile))
	}
}
