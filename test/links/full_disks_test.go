package links_test

import (
	"cmp"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/storage/archive/archivetest"
)

// startLimitedNetwork gives only party1's nodes a limit and an archive.
func startLimitedNetwork(b *testing.B) (*network, *archivetest.S3Server) {
	server := archivetest.StartSeaweedFS(b)
	server.WaitForVolumes(b)
	return startNetwork(b, cluster.Options{
		Topology: cluster.Topology{PartyCount: 2, ReplicaCount: 2, LogNodeCount: 1}, ArchiveURL: server.URL, MaxLocalMiB: limitMiB,
		EditConfig: func(name string, config *nodeconfig.Config) {
			if !strings.HasPrefix(name, "party1") {
				config.Storage = nodeconfig.StorageConfig{CacheMiB: config.Storage.CacheMiB}
			}
		},
	}), server
}

// BenchmarkFullDisk lets party2 write 4 MB/s while party1's archive is down, until party1's node refuses writes for its limit. That node is then killed and
// started again, and the archive returns. It reports the time until the node commits, and party2's p99 before and while party1 is full.
func BenchmarkFullDisk(b *testing.B) {
	network, server := startLimitedNetwork(b)
	server.IsDown.Store(true)
	db, controlStart := network.OpenDB(flooderName), time.Now().Add(time.Second)
	writer := network.startBulkLoad(observerName, 200, 20, 1000)
	clustertest.WaitUntil(b, func() error {
		if _, err := db.Exec(network.formatInsert("notes", "(%[1]d, 'x')", 1)); err == nil || !strings.Contains(err.Error(), "the disk is almost full") {
			return cmp.Or(err, errors.New("the node accepts writes"))
		}
		return nil
	})
	fullStart := time.Now()
	time.Sleep(3 * time.Second)
	network.KillNodes(flooderName)
	require.NoError(b, network.StartNode(flooderName))
	time.Sleep(2 * time.Second)
	server.IsDown.Store(false)
	returnTime := time.Now()
	network.executeWhenAccepted(flooderName, network.formatInsert("notes", "(%[1]d, 'x')", 1))
	b.ReportMetric(time.Since(returnTime).Seconds(), "recovery-s")
	commits := writer.stop(controlStart)
	b.ReportMetric(countFailures(commits), "refused")
	b.ReportMetric(findQuantile(b, selectCommits(commits, controlStart, fullStart.Sub(controlStart)), 0.99), "control-p99-ms")
	reportLatencies(b, "", selectCommits(commits, fullStart, time.Hour))
}

// BenchmarkConfidentialBurst inserts confidential values as fast as party1's node accepts them, for 8 s. It reports the longest
// time without a commit of a small insert on that node, and when the last one failed after the burst.
func BenchmarkConfidentialBurst(b *testing.B) {
	for name, rowFormat := range map[string]string{"short": "(%[1]d, 'party1', 'x')", "long": "(%[1]d, 'party1', RANDOM_BYTES(1000))"} {
		b.Run(name, func(b *testing.B) {
			network, _ := startLimitedNetwork(b)
			network.executeWhenAccepted(flooderName, "CREATE TABLE offers (id BIGINT PRIMARY KEY, seller VARCHAR(64), terms VARBINARY(1000)) POLICY (SELECT (terms) BY (seller))")
			observer, start := network.startLoad(flooderName, 50, 1), time.Now()
			stopFlood := network.startFlood(flooderName, 8, func() string { return network.formatInsert("offers", rowFormat, 200) })
			time.Sleep(8 * time.Second)
			b.ReportMetric(200*stopFlood(), "rows/s")
			burstEnd := time.Now()
			time.Sleep(15 * time.Second)
			commits := observer.stop(start)
			b.ReportMetric(findLongestGap(commits).Seconds(), "gap-s")
			b.ReportMetric(measureRecovery(commits, burstEnd, time.Second).Seconds(), "recovery-s")
			b.ReportMetric(0, "ns/op")
		})
	}
}
