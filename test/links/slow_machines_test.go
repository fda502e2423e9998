package links_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/bench"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
)

var replicaNames = []string{"party1-replica1", "party1-replica2", "party1-replica3"}

// startPool runs transactions of four statements as a plain driver's pool does: it uses its connections in rotation, and
// replaces a failed one at the next of nodeNames.
func (network *network) startPool(nodeNames []string, rate int) *load {
	var dialCount atomic.Int64
	dial := func(ctx context.Context) (*sqlclient.Conn, error) {
		dsn := network.GetNode(nodeNames[dialCount.Add(1)%int64(len(nodeNames))]).DSN
		if len(nodeNames) > 1 {
			dsn += "?connectionAttributes=vinterdb_failover:1"
		}
		return sqlclient.Dial(ctx, dsn, sqlclient.Options{Timeout: commitTimeout, UseTextProtocol: true})
	}
	idle := make(chan *sqlclient.Conn, rate/4)
	for range cap(idle) {
		idle <- nil
	}
	return network.startCommits(rate, func(ctx context.Context) (err error) {
		conn, id := <-idle, network.lastID.Add(1)
		defer func() { idle <- conn }()
		for ctx.Err() == nil {
			if conn == nil {
				if conn, err = dial(ctx); err != nil {
					continue
				}
			}
			if err = runTransaction(conn, id); err == nil {
				return nil
			}
			conn.Close()
			conn = nil
		}
		return ctx.Err()
	})
}

func runTransaction(conn *sqlclient.Conn, id int64) error {
	return executeStatements(conn, "BEGIN", fmt.Sprint("SELECT body FROM notes WHERE id = ", id), fmt.Sprintf("REPLACE INTO notes VALUES (%d, 'x')", id), "COMMIT")
}

func executeStatements(conn *sqlclient.Conn, statements ...string) error {
	for _, statement := range statements {
		if _, err := conn.Exec(statement); err != nil {
			return err
		}
	}
	return nil
}

// pausePattern returns the lengths of the next pause and of the time after it.
type pausePattern func() (pause, interval time.Duration)

var pausePatterns = map[string]pausePattern{
	"pauses":     func() (pause, interval time.Duration) { return 300 * time.Millisecond, 700 * time.Millisecond },
	"half-speed": func() (pause, interval time.Duration) { return 5 * time.Millisecond, 5 * time.Millisecond },
	"steal": func() (pause, interval time.Duration) {
		return drawDuration(15 * time.Millisecond), drawDuration(20 * time.Millisecond)
	},
}

func drawDuration(mean time.Duration) time.Duration {
	return time.Duration(rand.ExpFloat64() * float64(mean))
}

func (network *network) pauseRepeatedly(ctx context.Context, name string, pattern pausePattern) {
	for ctx.Err() == nil {
		pause, interval := pattern()
		assert.NoError(network.b, network.SignalNodes(syscall.SIGSTOP, name))
		time.Sleep(pause)
		assert.NoError(network.b, network.SignalNodes(syscall.SIGCONT, name))
		_ = notify.Sleep(ctx, interval) // The loop ends with ctx.
	}
}

// BenchmarkSlowMachine measures 8 s before a fault, and 10 s from 5 s after its start. A pool sends 600 transactions per
// second to three replica nodes. Two more clients know one node each: the party's first fetcher, and a node that stays healthy.
func BenchmarkSlowMachine(b *testing.B) {
	for _, target := range []string{"replica", "two-replicas", "source", "leader"} {
		for _, patternName := range []string{"pauses", "half-speed", "steal"} {
			b.Run(target+"/"+patternName, func(b *testing.B) { measureSlowMachine(b, target, pausePatterns[patternName]) })
		}
	}
}

func measureSlowMachine(b *testing.B, target string, pattern pausePattern) {
	network := startNetwork(b, cluster.Options{Topology: cluster.Topology{PartyCount: 1}, RoundTrip: roundTrip})
	pool := network.startPool(replicaNames, 600)
	time.Sleep(2 * time.Second)
	fetcherName, sourceName := network.findLogSource("party1")
	otherNames := slices.DeleteFunc(slices.Clone(replicaNames), func(name string) bool { return name == fetcherName })
	loads := map[string]*load{"pool": pool, "fetcher": network.startPool([]string{fetcherName}, 100), "healthy": network.startPool(otherNames[1:], 100)}
	controlStart := time.Now().Add(time.Second)
	time.Sleep(9 * time.Second)

	ctx, stopFault := context.WithCancel(b.Context())
	var pausing sync.WaitGroup
	faultStart := time.Now()
	for _, name := range map[string][]string{
		"replica": {fetcherName}, "two-replicas": {fetcherName, otherNames[0]}, "source": {sourceName}, "leader": {network.findLeader()},
	}[target] {
		pausing.Go(func() { network.pauseRepeatedly(ctx, name, pattern) })
	}
	time.Sleep(15 * time.Second)
	for _, running := range loads {
		running.stopSending()
	}
	stopFault()
	pausing.Wait()
	for name, stopped := range loads {
		commits := stopped.stop(controlStart)
		if name == "pool" {
			b.ReportMetric(findQuantile(b, selectCommits(commits, controlStart, 7*time.Second), 0.99), "control-p99-ms")
		}
		b.ReportMetric(findQuantile(b, selectCommits(commits, faultStart.Add(5*time.Second), time.Hour), 0.99), name+"-p99-ms")
	}
	var changeCount int
	for _, name := range replicaNames {
		changeCount += strings.Count(network.GetNode(name).ReadLogTail(1000), "share of this node's work")
	}
	b.ReportMetric(float64(changeCount), "withdrawal-changes")
	b.ReportMetric(0, "ns/op")
}

// BenchmarkBusyParty offers three replica nodes with two cores each 60% of their capacity, on 2,500 TLS connections. After a step of 8 s as the
// control, one node runs at half speed, so its siblings have little room for its clients. It needs 14 cores.
func BenchmarkBusyParty(b *testing.B) {
	certificate, _ := clustertest.WriteCertificate(b)
	network := startNetwork(b, cluster.Options{
		Topology: cluster.Topology{PartyCount: 1}, RoundTrip: roundTrip, CoresPerPartyNode: 2, CacheMiB: 1024,
		EditConfig: func(_ string, config *nodeconfig.Config) { config.TLS = certificate },
	})
	for index := range network.Nodes {
		network.Nodes[index].DSN += "?tls=skip-verify"
	}
	options := bench.NewOptions(bench.Trade)
	options.UseConstraints, options.RowCount, options.ConnectionCount, options.ThreadCount, options.ReceiptSampleSize = true, 20_000, 2500, 4, 1000
	options.Rates, options.StepDuration, options.Warmup = nil, 3*time.Second, 4*time.Second
	capacity := network.runTrade(options, func() {}).Steps[0].Writes.PerSecond

	ctx, stopFault := context.WithCancel(b.Context())
	var pausing sync.WaitGroup
	defer pausing.Wait()
	defer stopFault()
	options.Rates, options.StepDuration = slices.Repeat([]int{int(0.6 * capacity)}, 3), 8*time.Second
	report := network.runTrade(options, func() {
		pausing.Go(func() {
			time.Sleep(options.StepDuration - 2*time.Second)
			network.pauseRepeatedly(ctx, replicaNames[1], pausePatterns["steal"])
		})
	})
	for index, name := range []string{"control", "first", "later"} {
		b.ReportMetric(report.Steps[index].Writes.Latency.P99, name+"-p99-ms")
	}
	b.ReportMetric(float64(report.Steps[1].Writes.Refused+report.Steps[2].Writes.Refused), "refused")
	b.ReportMetric(0.6*capacity, "offered/s")
	b.ReportMetric(0, "ns/op")
}

// progressListener is called for the first progress line of a running workload, 2 s after its warm-up.
type progressListener func()

func (listener progressListener) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("running: 2 of")) {
		listener()
	}
	return len(line), nil
}

func (network *network) runTrade(options bench.Options, onProgress progressListener) *bench.Report {
	benchmark, err := bench.New(bench.NewClusterTarget(&network.Manifest), options, onProgress)
	require.NoError(network.b, err)
	report, err := benchmark.Run(network.b.Context())
	require.NoError(network.b, err)
	require.NoError(network.b, report.Checks.Err())
	return report
}

func selectCommits(commits []commit, start time.Time, duration time.Duration) []commit {
	return slices.DeleteFunc(slices.Clone(commits), func(attempt commit) bool { return attempt.start.Before(start) || attempt.start.Sub(start) > duration })
}
