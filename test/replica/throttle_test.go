package replica_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/admission"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
)

// The test reports for party2, which is more than a third of two parties.
func TestThrottledPartyGetsTheReasonAndRecovers(t *testing.T) {
	const origin, verifier = "party1-replica1", "party1-verifier"
	network := clustertest.Open(t, cluster.Options{Topology: clustertest.SmallTopology})
	network.StartNodes("log1", origin, verifier)
	network.WaitForStatus(origin, isReady)
	db := network.OpenDB(origin)
	executeStatements(t, db, "CREATE TABLE items (id BINARY(16) PRIMARY KEY)")
	reporter, _ := connectToLog(t, network.GetNode("party2-replica1").ConfigFile)

	var workers sync.WaitGroup
	defer workers.Wait()
	loadContext, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	reportContext, stopReports := context.WithCancel(loadContext)
	defer stopReports()
	workers.Go(func() {
		for notify.Sleep(reportContext, admission.SampleInterval) == nil {
			reporter.ReportReplay(admission.Report{Delay: time.Second, Costs: []admission.PartyCost{{Party: 1, Cost: time.Second}}})
		}
	})
	var refusal atomic.Pointer[error]
	for range 32 {
		workers.Go(func() {
			for notify.Sleep(loadContext, 10*time.Millisecond) == nil {
				if _, err := db.Exec("INSERT INTO items VALUES (RANDOM_BYTES(16))"); err != nil && strings.Contains(err.Error(), "the log limits this party") {
					refusal.Store(&err)
				}
			}
		})
	}
	clustertest.WaitUntil(t, func() error {
		if refusal.Load() == nil {
			return errors.New("no commit has been refused")
		}
		return nil
	})
	require.EqualValues(t, 1637, sqlclient.GetErrorNumber(*refusal.Load()))
	for _, name := range []string{"log1", origin, verifier} {
		throttle := network.WaitForStatus(name, func(status httpapi.Status) bool { return len(status.Throttles) == 1 }).Throttles[0]
		require.Equal(t, "party1", throttle.Party)
		require.Contains(t, throttle.Reason, "replica nodes of over a third of the parties")
	}
	clustertest.WaitUntil(t, func() error {
		metrics, err := network.GetNode(verifier).GetMetrics(t.Context())
		require.NoError(t, err)
		if metrics[`vinterdb_party_throttle_transactions_per_second{party="party1"}`] == 0 || metrics[`vinterdb_party_replay_seconds_total{party="party1"}`] == 0 {
			return errors.New("the verifier's metrics lack party1's limit or replay time")
		}
		return nil
	})

	stopReports()
	network.WaitForStatus(origin, func(status httpapi.Status) bool { return len(status.Throttles) == 0 })
}
