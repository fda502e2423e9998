// Package isolation_test measures what one party's heavy jobs cost the other parties.
package isolation_test

import (
	"bytes"
	"database/sql"
	"flag"
	"regexp"
	"slices"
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

var jobPattern = flag.String("jobs", "", "run only the jobs whose names match this regular expression; a job may need the rows of an earlier one")

func selectJobs(jobs ...heavyJob) []heavyJob {
	pattern := regexp.MustCompile(*jobPattern)
	return slices.DeleteFunc(jobs, func(job heavyJob) bool { return !pattern.MatchString(job.name) })
}

// BenchmarkHeavyJobs reports the slowest commit of party 2 during each job of party 1, and fails if one fails.
func BenchmarkHeavyJobs(b *testing.B) {
	for b.Loop() {
		network := clustertest.Start(b, cluster.Options{Topology: clustertest.SmallTopology, CacheMiB: 4096})
		heavy, light := network.OpenDB("party1-replica1"), network.OpenDB("party2-replica1")
		createTables(b, network)
		clustertest.WaitUntil(b, func() error { return light.QueryRow("SELECT id FROM probes").Scan(new(int)) })
		for _, job := range selectJobs(listHeavyJobs(b, network)...) {
			latencies := measureLatencies(b, heavy, job, func() error {
				_, err := light.Exec("UPDATE probes SET counter = counter + 1 WHERE id = 1")
				return err
			})
			b.ReportMetric(float64(slices.Max(latencies).Milliseconds()), job.name+"-ms")
		}
	}
}

// measureLatencies calls commitProbe in a loop, at least once, while job runs on db. It returns the sorted durations.
func measureLatencies(b *testing.B, db *sql.DB, job heavyJob, commitProbe func() error) (latencies []time.Duration) {
	var probes errgroup.Group
	var isJobDone atomic.Bool
	probes.Go(func() error {
		for ; len(latencies) == 0 || !isJobDone.Load(); time.Sleep(time.Millisecond) {
			startTime := time.Now()
			if err := commitProbe(); err != nil {
				return err
			}
			latencies = append(latencies, time.Since(startTime))
		}
		return nil
	})
	startTime := time.Now()
	err := job.run(db)
	isJobDone.Store(true)
	require.NoError(b, probes.Wait(), "probe during job=%s", job.name)
	require.NoError(b, err, "job=%s", job.name)
	slices.Sort(latencies)
	if testing.Verbose() {
		b.Logf("job=%s start=%s duration=%v max_latency=%v", job.name, startTime.Format(time.StampMilli), time.Since(startTime), slices.Max(latencies))
	}
	return latencies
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
		for _, job := range selectJobs(
			newSQLJob("none", 1),
			newSQLJob("batch", 1, "BATCH LIMIT 5000 UPDATE large SET amount = amount + 1 WHERE id < 400000"),
			newSQLJob("largest", 1, formatRanges("UPDATE large SET amount = amount + 1 WHERE id >= {first} AND id < {end}", 800_000/maxWrites, maxWrites)...),
			newImportJob(b, network),
		) {
			measureTrade(b, network, db, job)
		}
	}
}

// measureTrade starts job 2 s into a run of 8 s.
func measureTrade(b *testing.B, network *clustertest.Cluster, db *sql.DB, job heavyJob) {
	options := bench.NewOptions(bench.Trade)
	options.Rates, options.ConnectionCount, options.StepDuration, options.ReceiptSampleSize = []int{50_000}, 3000, 8*time.Second, 1000
	options.RetryRefusals = true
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
	if testing.Verbose() {
		var p99BySecond []float64
		for _, second := range report.Series {
			p99BySecond = append(p99BySecond, second.Latency.P99)
		}
		b.Logf("job=%s start=%s p99_ms_by_second=%.0f", job.name, startTime.Format(time.StampMilli), p99BySecond)
	}
	b.ReportMetric(report.Steps[0].Writes.Latency.P99, job.name+"-p99-ms")
}
