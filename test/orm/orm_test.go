// Package orm captures what Django, SQLAlchemy and ActiveRecord send for the requests of a small shop, and replays it on
// two servers. The frameworks themselves would take more CPU time than either server. docs/reference/benchmark.md describes the flags.
package orm

import (
	"cmp"
	"database/sql"
	"database/sql/driver"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"regexp"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

var (
	targetDSNs       = flag.String("dsn", "", "a party's replica nodes, separated by commas (default: a temporary network)")
	referenceDSN     = flag.String("reference", "", "the server to compare with")
	trafficFile      = flag.String("traffic", "", "a file that keeps the captured traffic for later runs with the same -products")
	productCount     = flag.Int("products", 200, "number of products and of customers, a multiple of 100")
	requestCount     = flag.Int("requests", 20, "requests to capture from each framework")
	connectionCounts = flag.String("connections", "3", "connection counts of the closed-loop runs, separated by commas")
	runDuration      = flag.Duration("duration", 300*time.Millisecond, "duration of each closed-loop run")
)

type server struct {
	name             string
	dsns             []string
	db               *sql.DB
	placedOrderCount atomic.Int64
	// durationsByForm are those of statements on an otherwise idle server.
	durationsByForm map[string][]time.Duration
}

func loadServer(t *testing.T, name, dsns string) *server {
	loaded := &server{name: name, dsns: strings.Split(dsns, ","), durationsByForm: map[string][]time.Duration{}}
	db, err := sql.Open("mysql", loaded.dsns[0])
	require.NoError(t, err)
	t.Cleanup(func() { db.Close() })
	loaded.db = db
	loadShop(t, db)
	return loaded
}

func TestReplayedTraffic(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(1000)) // Collections would appear as the servers' latency.
	dsns := *targetDSNs
	if dsns == "" {
		dsns = clustertest.Start(t, cluster.Options{Topology: clustertest.SmallTopology}).GetNode("party1-replica1").DSN
	}
	servers := []*server{loadServer(t, "target", dsns)}
	if *referenceDSN != "" {
		servers = append(servers, loadServer(t, "reference", *referenceDSN))
	}
	applications := loadTraffic(t, servers[0])
	for _, captured := range applications {
		replaySerially(t, servers, &captured, false)
	}
	for _, captured := range applications {
		replaySerially(t, servers, &captured, true)
	}
	logStatementTimes(t, servers[0], servers[len(servers)-1])
	for text := range strings.SplitSeq(*connectionCounts, ",") {
		connectionCount, err := strconv.Atoi(text)
		require.NoError(t, err)
		for _, tested := range servers {
			tested.runClosedLoop(t, applications, connectionCount)
		}
	}
	for _, tested := range servers {
		checkShop(t, tested.db, int(tested.placedOrderCount.Load()))
	}
}

// loadTraffic leaves source with newly loaded data.
func loadTraffic(t *testing.T, source *server) (applications []application) {
	if content, err := os.ReadFile(*trafficFile); err == nil {
		require.NoError(t, json.Unmarshal(content, &applications))
		return applications
	}
	applications = captureApplications(t, source.dsns[0])
	loadShop(t, source.db)
	if *trafficFile != "" {
		content, err := json.Marshal(applications)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(*trafficFile, content, 0o600))
	}
	return applications
}

// replaySerially times the first requests with or without writes. Those without must give the same rows on all servers.
func replaySerially(t *testing.T, servers []*server, captured *application, hasWrites bool) {
	const maxRequestCount = 300
	rowsByServer := make([][]string, len(servers))
	for index, tested := range servers {
		var statementRows []string
		client := replayer{dsn: tested.dsns[0]}
		// The first pass collects rows and fills the caches, and the second is timed.
		client.observeRow = func(row []driver.Value) { statementRows = append(statementRows, fmt.Sprintf("%s", row)) }
		client.observeStatement = func(statement string, _ time.Duration) {
			if !strings.Contains(statement, "ORDER BY") {
				slices.Sort(statementRows)
			}
			rowsByServer[index], statementRows = append(rowsByServer[index], fmt.Sprint(statement, statementRows)), nil
		}
		for range 2 {
			require.NoError(t, client.runRequest(&captured.Setup))
			for _, next := range captured.Requests[:min(len(captured.Requests), maxRequestCount)] {
				if next.hasWrites() == hasWrites {
					require.NoError(t, tested.runRequest(&client, &next))
				}
			}
			client.observeRow, client.observeStatement = nil, func(statement string, duration time.Duration) {
				form := captured.Name + ": " + abbreviateStatement(statement)
				tested.durationsByForm[form] = append(tested.durationsByForm[form], duration)
			}
		}
		client.closeConnection()
	}
	for index, expected := range rowsByServer[len(servers)-1] {
		if !hasWrites {
			require.Equal(t, expected, rowsByServer[0][index])
		}
	}
}

func (s *server) runRequest(client *replayer, captured *request) error {
	if captured.OrderID != "" {
		s.placedOrderCount.Add(1)
	}
	return client.runRequest(captured)
}

var (
	literalList = regexp.MustCompile(`('[^']*'|\b\d[\d.]*)(, ?('[^']*'|\d[\d.]*))*`)
	selectList  = regexp.MustCompile(`SELECT \w+\.[^()]*? FROM`)
)

func abbreviateStatement(statement string) string {
	statement = strings.Join(strings.Fields(strings.ReplaceAll(statement, "`", "")), " ")
	return selectList.ReplaceAllString(literalList.ReplaceAllString(statement, "?"), "SELECT ... FROM")
}

func computePercentile(durations []time.Duration, percentage int) time.Duration {
	return slices.Sorted(slices.Values(durations))[(len(durations)-1)*percentage/100]
}

// logStatementTimes starts with the form on which target loses the most time in total.
func logStatementTimes(t *testing.T, target, reference *server) {
	computeGap := func(form string) time.Duration {
		durations := target.durationsByForm[form]
		return time.Duration(len(durations)) * (computePercentile(durations, 50) - computePercentile(reference.durationsByForm[form], 50))
	}
	fmt.Fprintf(t.Output(), "count, median µs of %s and %s, statement\n", target.name, reference.name)
	for _, form := range slices.SortedFunc(maps.Keys(target.durationsByForm), func(left, right string) int { return cmp.Compare(computeGap(right), computeGap(left)) }) {
		fmt.Fprintf(t.Output(), "%4d %5d %5d %.160s\n", len(target.durationsByForm[form]),
			computePercentile(target.durationsByForm[form], 50).Microseconds(), computePercentile(reference.durationsByForm[form], 50).Microseconds(), form)
	}
}

// runClosedLoop gives each framework and each node the same share of connections.
func (s *server) runClosedLoop(t *testing.T, applications []application, connectionCount int) {
	var clients errgroup.Group
	durationsByClient, start := make([][]time.Duration, connectionCount), time.Now()
	for index := range connectionCount {
		clients.Go(func() error {
			captured, random := &applications[index%len(applications)], rand.New(rand.NewPCG(uint64(index), uint64(connectionCount)))
			client := replayer{dsn: s.dsns[index/len(applications)%len(s.dsns)]}
			defer client.closeConnection()
			err := client.runRequest(&captured.Setup)
			for isRunning := true; isRunning && err == nil; isRunning = time.Since(start) < *runDuration {
				requestStart := time.Now()
				err = s.runRequest(&client, &captured.Requests[random.IntN(len(captured.Requests))])
				durationsByClient[index] = append(durationsByClient[index], time.Since(requestStart))
			}
			return err
		})
	}
	require.NoError(t, clients.Wait())
	durations := slices.Concat(durationsByClient...)
	fmt.Fprintf(t.Output(), "%s, %d connections: %.0f requests/s, p50 %.1f ms, p99 %.1f ms\n", s.name, connectionCount, float64(len(durations))/time.Since(start).Seconds(),
		1000*computePercentile(durations, 50).Seconds(), 1000*computePercentile(durations, 99).Seconds())
}
