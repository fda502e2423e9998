package links_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/storage/archive/archivetest"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	flooderName, observerName = "party1-replica1", "party2-replica1"
	limitMiB                  = 64
)

var slowThreadCount = flag.Int("slow-threads", 1, "threads of each other party's nodes in BenchmarkFlood; the flooding node has four times as many")

// startFlood sends statements back to back on each of connectionCount connections. It retries a refusal after 10 ms. stop returns the successes per second.
func (network *network) startFlood(name string, connectionCount int, buildStatement func() string) (stop func() float64) {
	ctx, cancel := context.WithCancel(network.b.Context())
	var successCount atomic.Int64
	var running sync.WaitGroup
	conns := make([]*sqlclient.Conn, connectionCount)
	for index := range conns {
		conns[index] = network.Dial(name, sqlclient.Options{UseTextProtocol: true})
	}
	start := time.Now()
	for _, conn := range conns {
		running.Go(func() {
			for ctx.Err() == nil {
				if _, err := conn.Exec(buildStatement()); err == nil {
					successCount.Add(1)
				} else if !assert.NotEqual(network.b, sqlclient.Permanent, sqlclient.ClassifyError(err), err) {
					return
				} else {
					time.Sleep(10 * time.Millisecond)
				}
			}
		})
	}
	return func() float64 {
		rate := float64(successCount.Load()) / time.Since(start).Seconds()
		cancel()
		running.Wait()
		return rate
	}
}

// formatInsert returns an INSERT of rowCount rows. In rowFormat, %[1]d is the row's new ID.
func (network *network) formatInsert(tableName, rowFormat string, rowCount int) string {
	rows, lastID := make([]string, rowCount), network.lastID.Add(int64(rowCount))
	for index := range rows {
		rows[index] = fmt.Sprintf(rowFormat, lastID-int64(index))
	}
	return "INSERT INTO " + tableName + " VALUES " + strings.Join(rows, ", ")
}

// executeWhenAccepted retries each statement until it succeeds.
func (network *network) executeWhenAccepted(name string, statements ...string) {
	db := network.OpenDB(name)
	for _, statement := range statements {
		clustertest.WaitUntil(network.b, func() error {
			_, err := db.Exec(statement)
			return err
		})
	}
}

func (network *network) loadRows(tableName, rowFormat string, rowCount, rowsPerInsert int) {
	statements := make([]string, rowCount/rowsPerInsert)
	for index := range statements {
		statements[index] = network.formatInsert(tableName, rowFormat, rowsPerInsert)
	}
	network.executeWhenAccepted(flooderName, statements...)
}

func (network *network) getHeight(name string) proof.Height {
	return network.WaitForStatus(name, func(httpapi.Status) bool { return true }).Height
}

// measureLag returns the longest time, within duration, in which party2's verifier countersigns what its replica node has applied.
func (network *network) measureLag(duration time.Duration) (maxLag time.Duration) {
	for end := time.Now().Add(duration); time.Now().Before(end); {
		start, height := time.Now(), network.getHeight(observerName)
		network.WaitForStatus("party2-verifier", func(status httpapi.Status) bool { return status.CountersignedHeight >= height })
		maxLag = max(maxLag, time.Since(start))
	}
	return maxLag
}

func countFailures(commits []commit) (failedCount float64) {
	for _, attempt := range commits {
		if attempt.isFailed {
			failedCount++
		}
	}
	return failedCount
}

const (
	createStock = "CREATE TABLE stock (id BIGINT PRIMARY KEY, a INT, b INT, c INT, d INT)"
	indexStock  = "ALTER TABLE stock ADD KEY (a), ADD KEY (b), ADD KEY (c), ADD KEY (d)"
	stockRow    = "(%[1]d, %[1]d, %[1]d, %[1]d, %[1]d)"
)

// floods prepare the tables of a flood, and return its number of connections and its statements.
var floods = map[string]func(*network) (connectionCount int, buildStatement func() string){
	"small": func(network *network) (int, func() string) {
		return 2000, func() string { return network.formatInsert("notes", "(%[1]d, 'x')", 1) }
	},
	"expensive": func(network *network) (int, func() string) {
		network.executeWhenAccepted(flooderName, createStock, indexStock)
		network.loadRows("stock", stockRow, 400_000, 5000)
		var updateCount atomic.Int64
		return 1000, func() string {
			firstID := updateCount.Add(20) % 400_000
			return fmt.Sprintf("UPDATE stock SET a = a + 1, b = b + 3, c = c + 5, d = d + 7 WHERE id BETWEEN %d AND %d", firstID, firstID+19)
		}
	},
	"cold": func(network *network) (int, func() string) {
		network.loadRows("notes", "(%[1]d, RANDOM_BYTES(1000))", 150_000, 500)
		return 500, func() string {
			return fmt.Sprintf("INSERT INTO notes SELECT %d, LEFT(body, 8) FROM notes WHERE id = %d", network.lastID.Add(1), 1+rand.IntN(100_000))
		}
	},
	"reports": func(network *network) (int, func() string) {
		network.executeWhenAccepted(flooderName, createStock)
		network.loadRows("stock", stockRow, 1_000_000, 5000)
		return 16, func() string { return "DO (SELECT SUM(a * b % 7) FROM stock WHERE c + d > 0)" }
	},
	"load": func(network *network) (int, func() string) {
		network.executeWhenAccepted(flooderName, createStock, indexStock)
		return 16, func() string { return network.formatInsert("stock", stockRow, 1500) }
	},
}

// BenchmarkFlood lets party1 flood for 10 s, while party2 commits 200 inserts per second. The other two parties' nodes have few threads, so
// party1's node can outrun them. Cold rows are in an archive with 10 ms of latency. The control is the 4 s before the flood, and the later figures start 2 s into it.
func BenchmarkFlood(b *testing.B) {
	for _, name := range []string{"small", "expensive", "cold", "reports", "load"} {
		b.Run(name, func(b *testing.B) { measureFlood(b, name) })
	}
}

func measureFlood(b *testing.B, floodName string) {
	options, server := cluster.Options{Topology: cluster.Topology{PartyCount: 3, ReplicaCount: 1, LogNodeCount: 1}, RoundTrip: roundTrip}, new(archivetest.S3Server)
	if floodName == "cold" {
		server = archivetest.StartSeaweedFS(b)
		server.WaitForVolumes(b)
		options.ArchiveURL, options.MaxLocalMiB, options.CacheMiB = server.URL, 2*limitMiB, 32
		options.EditGenesis = func(genesis *proof.Genesis) { genesis.Limits.ConflictWindowWrites = 20_000 }
	}
	network := startNetwork(b, options)
	connectionCount, buildStatement := floods[floodName](network)
	network.restartWithThreads(*slowThreadCount, "party2-replica1", "party2-verifier", "party3-replica1", "party3-verifier")
	network.restartWithThreads(*slowThreadCount*4, flooderName)
	server.Delay.Store(int64(10 * time.Millisecond))
	network.measureLag(time.Second)

	observer, controlStart := network.startObserver(200), time.Now().Add(time.Second)
	b.ReportMetric(network.measureLag(5*time.Second).Seconds(), "control-lag-s")
	stopFlood, floodStart := network.startFlood(flooderName, connectionCount, buildStatement), time.Now()
	time.Sleep(2 * time.Second)
	b.ReportMetric(network.measureLag(8*time.Second).Seconds(), "lag-s")
	commits := observer.stop(controlStart)
	b.ReportMetric(stopFlood(), "flood/s")
	b.ReportMetric(countFailures(commits), "refused")
	b.ReportMetric(findQuantile(b, selectCommits(commits, controlStart, 4*time.Second), 0.99), "control-p99-ms")
	reportLatencies(b, "", selectCommits(commits, floodStart.Add(2*time.Second), time.Hour))
}

// startObserver has a connection for each insert of one second, so that its own pool adds no latency.
func (network *network) startObserver(rate int) *load {
	idle := make(chan *sqlclient.Conn, rate)
	for range rate {
		idle <- network.Dial(observerName, sqlclient.Options{UseTextProtocol: true})
	}
	return network.startCommits(rate, func(context.Context) error {
		conn := <-idle
		defer func() { idle <- conn }()
		return executeStatements(conn, network.formatInsert("notes", "(%[1]d, 'x')", 1))
	})
}

func (network *network) restartWithThreads(threadCount int, names ...string) {
	network.StopNodes(names...)
	for _, name := range names {
		require.NoError(network.b, network.StartNode(name, append([]string{"env", fmt.Sprint("GOMAXPROCS=", threadCount)}, network.GetNode(name).Command...)...))
	}
	require.NoError(network.b, network.WaitUntilReady(network.b.Context(), names...))
}

// BenchmarkSchemaJob saturates a node that has two threads, for 5 s without a job and 5 s beside a CREATE INDEX on 2 million rows.
func BenchmarkSchemaJob(b *testing.B) {
	network := startNetwork(b, cluster.Options{Topology: cluster.Topology{PartyCount: 1, ReplicaCount: 1, LogNodeCount: 1}, CacheMiB: 1024})
	network.executeWhenAccepted(flooderName, createStock)
	network.loadRows("stock", stockRow, 2_000_000, 5000)
	network.restartWithThreads(2, flooderName)
	measureRate := func() float64 {
		stopFlood := network.startFlood(flooderName, 500, func() string { return network.formatInsert("notes", "(%[1]d, 'x')", 1) })
		time.Sleep(5 * time.Second)
		return stopFlood()
	}
	b.ReportMetric(measureRate(), "control-tx/s")
	var creating sync.WaitGroup
	creating.Go(func() {
		start := time.Now()
		_, err := network.OpenDB(flooderName).Exec("CREATE INDEX by_a ON stock (a, b)")
		assert.NoError(b, err)
		b.ReportMetric(time.Since(start).Seconds(), "job-s")
	})
	rate := measureRate()
	creating.Wait()
	b.ReportMetric(rate, "tx/s")
	b.ReportMetric(0, "ns/op")
}

// BenchmarkLoneLoad reports the latency of five commits per second at party2, for 3 s before and 8 s while party1 loads rows.
func BenchmarkLoneLoad(b *testing.B) {
	network := startNetwork(b, cluster.Options{Topology: clustertest.SmallTopology, CacheMiB: 1024})
	connectionCount, buildStatement := floods["load"](network)
	observer, controlStart := network.startLoad(observerName, 5, 1), time.Now()
	time.Sleep(3 * time.Second)
	stopFlood, loadStart := network.startFlood(flooderName, connectionCount, buildStatement), time.Now()
	time.Sleep(8 * time.Second)
	commits := observer.stop(controlStart)
	b.ReportMetric(1500*stopFlood(), "rows/s")
	b.ReportMetric(findQuantile(b, selectCommits(commits, controlStart, 3*time.Second), 0.5), "control-p50-ms")
	reportLatencies(b, "", selectCommits(commits, loadStart, time.Hour))
}
