package links_test

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
)

var queueDuration = flag.Duration("queue-duration", 10*time.Minute, "length of BenchmarkQueue")

// BenchmarkFailover kills or freezes a node under a pool of 600 transactions per second, alone or together with a second fault. It reports
// the longest time without a commit, and the p99 of the 5 s from 5 s after the fault. The fault "site" silently cuts off two of
// the five log nodes: the leader and the party's source.
func BenchmarkFailover(b *testing.B) {
	for _, name := range []string{"leader", "fetcher", "leader+fetcher", "leader+slow-fetcher", "leader+slow-source", "frozen-leader", "frozen-leader+burst", "site"} {
		b.Run(name, func(b *testing.B) { measureFailover(b, strings.Split(name, "+")) })
	}
}

func measureFailover(b *testing.B, faults []string) {
	network := startNetwork(b, cluster.Options{Topology: cluster.Topology{PartyCount: 1, LogNodeCount: 5}, RoundTrip: roundTrip, UseProxies: slices.Contains(faults, "site")})
	pool, controlStart := network.startPool(replicaNames, 600), time.Now().Add(2*time.Second)
	time.Sleep(7 * time.Second)
	fetcherName, sourceName := network.findLogSource("party1")
	names := map[string]string{"leader": network.findLeader(), "fetcher": fetcherName, "source": sourceName}

	ctx, stopFaults := context.WithCancel(b.Context())
	var running sync.WaitGroup
	faultStart := time.Now()
	for _, fault := range faults {
		running.Go(func() {
			if slowName, isSlow := strings.CutPrefix(fault, "slow-"); isSlow {
				network.pauseRepeatedly(ctx, names[slowName], pausePatterns["pauses"])
			} else if frozenName, isFrozen := strings.CutPrefix(fault, "frozen-"); isFrozen {
				assert.NoError(b, network.SignalNodes(syscall.SIGSTOP, names[frozenName]))
				<-ctx.Done()
				network.KillNodes(names[frozenName])
			} else if fault == "site" {
				network.IsolateNodes(names["leader"], names["source"])
			} else if fault == "burst" {
				burst := network.startPool(replicaNames, 6000)
				time.Sleep(3 * time.Second)
				b.ReportMetric(findQuantile(b, burst.stop(faultStart), 0.99), "burst-p99-ms")
			} else {
				network.KillNodes(names[fault])
			}
		})
	}
	time.Sleep(10 * time.Second)
	commits := pool.stop(controlStart)
	stopFaults()
	running.Wait()
	b.ReportMetric(countFailures(commits), "failed")
	b.ReportMetric(findQuantile(b, selectCommits(commits, controlStart, 4*time.Second), 0.99), "control-p99-ms")
	b.ReportMetric(findQuantile(b, selectCommits(commits, faultStart.Add(5*time.Second), time.Hour), 0.99), "later-p99-ms")
	b.ReportMetric(findLongestGap(commits).Seconds()*1000, "gap-ms")
	b.ReportMetric(0, "ns/op")
}

func findLongestGap(commits []commit) (longest time.Duration) {
	var endTimes []time.Time
	for _, attempt := range commits {
		if !attempt.isFailed {
			endTimes = append(endTimes, attempt.start.Add(attempt.latency))
		}
	}
	slices.SortFunc(endTimes, time.Time.Compare)
	for index := 1; index < len(endTimes); index++ {
		longest = max(longest, endTimes[index].Sub(endTimes[index-1]))
	}
	return longest
}

// BenchmarkQueue lets 32 workers each take the oldest of 10,000 jobs, delete it and add a new one. It reports the jobs per second
// and the replica node's CPU time per job in each tenth of the run.
func BenchmarkQueue(b *testing.B) {
	const workerCount, jobCount, stepCount = 32, 10_000, 10
	network := startNetwork(b, cluster.Options{Topology: cluster.Topology{PartyCount: 1, ReplicaCount: 1, LogNodeCount: 1}})
	db, rows := network.OpenDB(replicaNames[0]), make([]string, jobCount)
	for index := range rows {
		rows[index] = fmt.Sprintf("(%d, 'ready')", network.lastID.Add(1))
	}
	for _, statement := range []string{
		"CREATE TABLE jobs (id BIGINT PRIMARY KEY, state VARCHAR(8), INDEX (state, id))", "INSERT INTO jobs VALUES " + strings.Join(rows, ", "),
	} {
		_, err := db.Exec(statement)
		require.NoError(b, err)
	}
	var finishedCount atomic.Int64
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, stop := context.WithCancel(b.Context())
	defer stop()
	for range workerCount {
		conn := network.Dial(replicaNames[0], sqlclient.Options{})
		workers.Go(func() {
			for ctx.Err() == nil {
				if err := replaceJob(conn, network.lastID.Add(1)); err == nil {
					finishedCount.Add(1)
				} else if !assert.Equal(b, sqlclient.Conflict, sqlclient.ClassifyError(err), err) {
					return
				}
			}
		})
	}
	var rates, costs []int
	var previousSeconds float64
	for range stepCount {
		time.Sleep(*queueDuration / stepCount)
		metrics, err := network.GetNode(replicaNames[0]).GetMetrics(ctx)
		require.NoError(b, err)
		count, seconds := float64(finishedCount.Swap(0)), metrics["process_cpu_seconds_total"]
		rates, costs = append(rates, int(count*stepCount/queueDuration.Seconds())), append(costs, int(1e6*(seconds-previousSeconds)/count))
		previousSeconds = seconds
	}
	b.Logf("jobs/s: %v; CPU µs per job: %v", rates, costs)
	b.ReportMetric(0, "ns/op")
}

func replaceJob(conn *sqlclient.Conn, newID int64) error {
	if _, err := conn.Exec("BEGIN"); err != nil {
		return err
	}
	id, err := conn.QueryInt("SELECT id FROM jobs WHERE state = 'ready' ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED")
	if err != nil {
		return err
	}
	return executeStatements(conn, fmt.Sprint("DELETE FROM jobs WHERE id = ", id), fmt.Sprintf("INSERT INTO jobs VALUES (%d, 'ready')", newID), "COMMIT")
}
