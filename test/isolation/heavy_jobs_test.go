// Package isolation_test measures what one party's heavy jobs cost the other parties.
package isolation_test

import (
	"bytes"
	"database/sql"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/dev/bench"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

// BenchmarkHeavyJobs reports the slowest commit of party 2 during each job of party 1, and fails if one fails.
func BenchmarkHeavyJobs(b *testing.B) {
	for b.Loop() {
		network := clustertest.Start(b, cluster.Options{Topology: clustertest.SmallTopology, CacheMiB: 4096})
		heavy, light := network.OpenDB("party1-replica1"), network.OpenDB("party2-replica1")
		createTables(b, network)
		clustertest.WaitUntil(b, func() error { return light.QueryRow("SELECT id FROM probes").Scan(new(int)) })
		for _, job := range listHeavyJobs(b, network) {
			b.ReportMetric(float64(measureMaxLatency(b, light, heavy, job).Milliseconds()), job.name+"-ms")
		}
	}
}

func measureMaxLatency(b *testing.B, light, heavy *sql.DB, job heavyJob) (maxLatency time.Duration) {
	var probes errgroup.Group
	var isJobDone atomic.Bool
	probes.Go(func() error {
		for ; !isJobDone.Load(); time.Sleep(time.Millisecond) {
			startTime := time.Now()
			if _, err := light.Exec("UPDATE probes SET counter = counter + 1 WHERE id = 1"); err != nil {
				return err
			}
			maxLatency = max(maxLatency, time.Since(startTime))
		}
		return nil
	})
	err := job.run(heavy)
	isJobDone.Store(true)
	require.NoError(b, probes.Wait(), "probe during job=%s", job.name)
	require.NoError(b, err, "job=%s", job.name)
	return maxLatency
}

// progressListener is called for each progress line of a running workload.
type progressListener func()

func (listener progressListener) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("running:")) {
		listener()
	}
	return len(line), nil
}

// BenchmarkBulkJobBesideTrade reports the latency of the trade workload at its peak rate. It needs about 32 cores.
func BenchmarkBulkJobBesideTrade(b *testing.B) {
	for b.Loop() {
		network := clustertest.Start(b, cluster.Options{Topology: cluster.Topology{PartyCount: 1, ReplicaCount: 3, LogNodeCount: 3}, CacheMiB: 4096})
		db, maxWrites := network.OpenDB("party1-replica1"), network.Genesis.Limits.MaxTransactionWrites
		createTables(b, network)
		require.NoError(b, newLoadJob(maxWrites).run(db))
		for _, job := range []heavyJob{
			newSQLJob("none", 1),
			newSQLJob("batch", 1, "BATCH LIMIT 5000 UPDATE large SET amount = amount + 1 WHERE id < 400000"),
			newSQLJob("largest", 1, formatRanges("UPDATE large SET amount = amount + 1 WHERE id >= {first} AND id < {end}", 800_000/maxWrites, maxWrites)...),
			newImportJob(b, network),
		} {
			measureTrade(b, network, db, job)
		}
	}
}

// measureTrade starts job 2 s into a run of 8 s.
func measureTrade(b *testing.B, network *clustertest.Cluster, db *sql.DB, job heavyJob) {
	options := bench.NewOptions(bench.Trade)
	options.Rates, options.ConnectionCount, options.StepDuration, options.ReceiptSampleSize = []int{50_000}, 3000, 8*time.Second, 1000
	started := make(chan struct{})
	signalStart := sync.OnceFunc(func() { close(started) })
	benchmark, err := bench.New(bench.NewClusterTarget(&network.Manifest), options, progressListener(signalStart))
	require.NoError(b, err)
	var workload errgroup.Group
	var report *bench.Report
	workload.Go(func() (err error) {
		defer signalStart()
		report, err = benchmark.Run(b.Context())
		return err
	})
	<-started
	startTime := time.Now()
	require.NoError(b, job.run(db), "job=%s", job.name)
	b.ReportMetric(time.Since(startTime).Seconds(), job.name+"-job-s")
	require.NoError(b, workload.Wait())
	require.NoError(b, report.Checks.Err())
	b.ReportMetric(report.Steps[0].Writes.Latency.P99, job.name+"-p99-ms")
}
