// Package links_test measures how a party's commits fare on a bad link, and beside slow or failed nodes.
package links_test

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

var controlBinary = flag.String("binary", "", "executable of the previous release, which then runs all nodes at format version 3")

const (
	warmUpDuration = 5 * time.Second
	commitTimeout  = 10 * time.Second
)

// network is a running network with the table notes.
type network struct {
	*clustertest.Cluster
	b      *testing.B
	lastID atomic.Int64
}

func startNetwork(b *testing.B, options cluster.Options) *network {
	if options.Binary = *controlBinary; options.Binary != "" {
		options.EditGenesis = func(genesis *proof.Genesis) { prooftest.SetFormatVersion(genesis, 3) }
	}
	started := &network{Cluster: clustertest.Start(b, options), b: b}
	_, err := started.OpenDB("party1-replica1").Exec("CREATE TABLE notes (id BIGINT PRIMARY KEY, body VARBINARY(1000))")
	require.NoError(b, err)
	return started
}

// commit is one attempt. Its latency counts from its intended start.
type commit struct {
	start    time.Time
	latency  time.Duration
	isFailed bool
}

// load inserts rows at a fixed rate.
type load struct {
	stopSending context.CancelFunc
	running     sync.WaitGroup
	mutex       sync.Mutex
	commits     []commit
}

func (network *network) startLoad(nodeName string, rate, rowBytes int) *load {
	return network.startBulkLoad(nodeName, rate, 1, rowBytes)
}

// startBulkLoad commits rate transactions per second, each of rowCount rows.
func (network *network) startBulkLoad(nodeName string, rate, rowCount, rowBytes int) *load {
	buildStatement := func() string {
		rows := make([]string, rowCount)
		for index := range rows {
			rows[index] = fmt.Sprintf("(%d, RANDOM_BYTES(%d))", network.lastID.Add(1), rowBytes)
		}
		return "INSERT INTO notes VALUES " + strings.Join(rows, ", ")
	}
	db := network.OpenDB(nodeName)
	db.SetMaxOpenConns(max(20, rate/4))
	db.SetMaxIdleConns(max(20, rate/4))
	return network.startCommits(rate, func(ctx context.Context) error {
		_, err := db.ExecContext(ctx, buildStatement())
		return err
	})
}

// startCommits calls runTransaction rate times per second, however long it takes.
func (network *network) startCommits(rate int, runTransaction func(context.Context) error) *load {
	ctx, stop := context.WithCancel(network.b.Context())
	started := &load{stopSending: stop}
	network.b.Cleanup(started.running.Wait)
	started.running.Go(func() {
		for next := time.Now(); ctx.Err() == nil; next = next.Add(time.Second / time.Duration(rate)) {
			time.Sleep(time.Until(next))
			start := next
			started.running.Go(func() {
				commitContext, cancel := context.WithTimeout(network.b.Context(), commitTimeout)
				defer cancel()
				err := runTransaction(commitContext)
				started.mutex.Lock()
				defer started.mutex.Unlock()
				started.commits = append(started.commits, commit{start, time.Since(start), err != nil})
			})
		}
	})
	return started
}

// stop returns the attempts that were due from start on.
func (load *load) stop(start time.Time) []commit {
	load.stopSending()
	load.running.Wait()
	return slices.DeleteFunc(slices.Clone(load.commits), func(attempt commit) bool { return attempt.start.Before(start) })
}

// findQuantile returns milliseconds. It counts a failed attempt as commitTimeout.
func findQuantile(b *testing.B, commits []commit, fraction float64) float64 {
	var latencies []time.Duration
	for _, attempt := range commits {
		if latencies = append(latencies, attempt.latency); attempt.isFailed {
			latencies[len(latencies)-1] = commitTimeout
		}
	}
	require.NotEmpty(b, latencies)
	slices.Sort(latencies)
	return latencies[min(len(latencies)-1, int(fraction*float64(len(latencies))))].Seconds() * 1000
}

func reportLatencies(b *testing.B, prefix string, commits []commit) {
	for name, fraction := range map[string]float64{"p50": 0.5, "p99": 0.99, "max": 1} {
		b.ReportMetric(findQuantile(b, commits, fraction), prefix+name+"-ms")
	}
	b.ReportMetric(0, "ns/op")
}

// measureRecovery returns the time from faultEnd to the start of the last attempt that failed or exceeded maxLatency.
func measureRecovery(commits []commit, faultEnd time.Time, maxLatency time.Duration) (duration time.Duration) {
	for _, attempt := range commits {
		if attempt.isFailed || attempt.latency > maxLatency {
			duration = max(duration, attempt.start.Sub(faultEnd))
		}
	}
	return duration
}
