package mainjob

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/bench"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/proof"
)

func newBenchOptions() bench.Options {
	options := bench.NewOptions(bench.Trade)
	options.Seed, options.RowCount, options.AccountCount, options.ConnectionCount = 1, 2000, 100, 12
	options.Warmup, options.StepDuration, options.Timeout = 0, 2*time.Second, clustertest.Timeout
	options.VerifyAllReceipts, options.ReceiptSampleSize = true, 100
	return options
}

func runBenchmark(t *testing.T, manifest *cluster.Manifest, options bench.Options) *bench.Benchmark {
	t.Helper()
	benchmark, err := bench.New(bench.NewClusterTarget(manifest), options, io.Discard)
	require.NoError(t, err)
	report, err := benchmark.Run(t.Context())
	require.NoError(t, err)
	require.NoError(t, report.Checks.Err())
	return benchmark
}

func runDistributedBenchmark(t *testing.T, manifest *cluster.Manifest, options bench.Options) (coordinator *bench.Benchmark, total *bench.Report, workerReports []*bench.Report) {
	createBenchmark := func(options bench.Options) *bench.Benchmark {
		benchmark, err := bench.New(bench.NewClusterTarget(manifest), options, io.Discard)
		require.NoError(t, err)
		return benchmark
	}
	_, err := createBenchmark(options).RunWorker(t.Context(), "log1")
	require.ErrorContains(t, err, `worker="log1"`)

	replicas := manifest.ListNodes(proof.RoleReplica)
	workerReports = make([]*bench.Report, len(replicas))
	processes, ctx := errgroup.WithContext(t.Context())
	for index, replica := range replicas {
		worker := createBenchmark(bench.NewOptions(bench.HotPrices))
		processes.Go(func() (err error) {
			workerReports[index], err = worker.RunWorker(ctx, replica.Name)
			return err
		})
	}
	coordinator = createBenchmark(options)
	processes.Go(func() (err error) {
		total, err = coordinator.RunCoordinator(ctx)
		return err
	})
	require.NoError(t, processes.Wait())
	require.NoError(t, total.Checks.Err())
	return coordinator, total, workerReports
}

func TestCoordinatorAddsUpTheWorkersResults(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{Topology: cluster.Topology{PartyCount: 2, ReplicaCount: 2, LogNodeCount: 1}})
	options := newBenchOptions()
	options.Rates, options.UseConstraints = []int{300}, true
	_, total, workerReports := runDistributedBenchmark(t, &network.Manifest, options)
	require.Len(t, total.Checks, 13)

	var commitCount int64
	var connectionCount int
	var maximumLatency float64
	for _, report := range workerReports {
		writes := report.Steps[0].Writes
		commitCount, connectionCount = commitCount+writes.Completed, connectionCount+report.ConnectionCount
		maximumLatency = max(maximumLatency, writes.Latency.Maximum)
	}
	require.Equal(t, options.ConnectionCount, connectionCount)
	require.Equal(t, commitCount, total.Steps[0].Writes.Completed)
	require.Equal(t, maximumLatency, total.Steps[0].Writes.Latency.Maximum)
}

func TestBenchChecksFindInjectedViolations(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{Topology: clustertest.SmallTopology})
	options := newBenchOptions()
	options.Rates, options.AvoidHints = []int{300}, true
	runBenchmark(t, &network.Manifest, options)
	options.ReuseData, options.UseTextProtocol, options.AvoidHints = true, true, false
	benchmark := runBenchmark(t, &network.Manifest, options)

	conn := network.Dial("party2-replica1", sqlclient.Options{})
	changeOneRow := func(statement string) {
		affectedRows, err := conn.Exec(statement)
		require.NoError(t, err)
		require.EqualValues(t, 1, affectedRows, statement)
	}
	for _, violation := range []struct{ expectedCheck, inject, undo string }{
		{"money", "UPDATE bench_accounts SET balance = balance + 0.01 WHERE id = 7", "UPDATE bench_accounts SET balance = balance - 0.01 WHERE id = 7"},
		{"prices", "UPDATE bench_prices SET quantity = quantity + 1 WHERE id = 7", "UPDATE bench_prices SET quantity = quantity - 1 WHERE id = 7"},
		{"prices", "UPDATE bench_prices SET unit_price = unit_price + 1 WHERE id = 7", "UPDATE bench_prices SET unit_price = unit_price - 1 WHERE id = 7"},
		{"goods", "UPDATE bench_asks SET status = 'open' WHERE id = 19", "UPDATE bench_asks SET status = 'contracted' WHERE id = 19"},
		{"goods", "UPDATE bench_contracts SET status = 'signed' WHERE id = 19", "UPDATE bench_contracts SET status = 'settled' WHERE id = 19"},
		{"rows", "UPDATE bench_offers SET seller_id = seller_id + 1 WHERE id = 20", "UPDATE bench_offers SET seller_id = seller_id - 1 WHERE id = 20"},
		{"rows", "INSERT INTO bench_offers VALUES (-1, '', 1, 1, 1, '2027-01-01', '')", "DELETE FROM bench_offers WHERE id = -1"},
		{"rows", "DELETE FROM bench_shipment_events LIMIT 1", ""},
	} {
		changeOneRow(violation.inject)
		require.Equal(t, []string{violation.expectedCheck}, listFailedChecks(t, benchmark), violation.inject)
		if violation.undo != "" {
			changeOneRow(violation.undo)
		}
	}
}

func TestBenchResumesALoadAndChecksOnlyItsOwnChanges(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{Topology: cluster.Topology{PartyCount: 1, ReplicaCount: 1, LogNodeCount: 1}})
	options := newBenchOptions()
	loader, err := bench.New(bench.NewClusterTarget(&network.Manifest), options, io.Discard)
	require.NoError(t, err)
	require.NoError(t, loader.LoadData(t.Context()))
	conn := network.Dial("party1-replica1", sqlclient.Options{})
	execute := func(statement string) {
		affectedRows, err := conn.Exec(statement)
		require.NoError(t, err)
		require.Positive(t, affectedRows, statement)
	}
	// The second transaction of the load has the trades 80 to 159.
	for _, rows := range []string{"asks WHERE id", "offers WHERE ask_id", "contracts WHERE id", "shipments WHERE id", "shipment_events WHERE shipment_id"} {
		execute("DELETE FROM bench_" + rows + " BETWEEN 80 AND 159")
	}
	options.Rates, options.ReuseData, options.SkipsOldRows = []int{300}, true, true
	benchmark := runBenchmark(t, &network.Manifest, options)
	askCount, err := conn.QueryInt("SELECT COUNT(*) FROM bench_asks WHERE id BETWEEN 80 AND 159")
	require.NoError(t, err)
	require.EqualValues(t, 80, askCount)

	execute("UPDATE bench_offers SET seller_id = seller_id + 1 WHERE id = 20")
	require.Empty(t, listFailedChecks(t, benchmark))
	execute("UPDATE bench_asks SET status = 'open' WHERE id = 19")
	require.Equal(t, []string{"goods"}, listFailedChecks(t, benchmark))
	execute("UPDATE bench_offers SET seller_id = seller_id + 1 WHERE ask_id = 260")
	require.Equal(t, []string{"rows", "goods"}, listFailedChecks(t, benchmark))
}

func listFailedChecks(t *testing.T, benchmark *bench.Benchmark) (names []string) {
	for _, check := range benchmark.RunChecks(t.Context()) {
		if !check.HasPassed {
			names = append(names, check.Name)
		}
	}
	return names
}

func TestConstraintCheckFindsRemovedConstraints(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{Topology: cluster.Topology{PartyCount: 1, ReplicaCount: 1, LogNodeCount: 1}})
	options := newBenchOptions()
	options.Rates, options.UseConstraints = []int{300}, true
	benchmark := runBenchmark(t, &network.Manifest, options)
	conn := network.Dial("party1-replica1", sqlclient.Options{})
	for _, removal := range []struct{ expected, remove, restore string }{
		{"number 1062", "DROP INDEX by_reference", "ADD UNIQUE KEY (reference)"},
		{"number 1452", "DROP FOREIGN KEY bench_asks_ibfk_1", "ADD FOREIGN KEY (buyer_id) REFERENCES bench_accounts (id)"},
		{"number 1142", "SET POLICY (ALTER BY OWNER)", "SET POLICY (OWNER COLUMN party, ALTER BY OWNER)"},
	} {
		_, err := conn.Exec("ALTER TABLE bench_asks " + removal.remove)
		require.NoError(t, err)
		require.ErrorContains(t, benchmark.RunChecks(t.Context()).Err(), removal.expected)
		_, err = conn.Exec("ALTER TABLE bench_asks " + removal.restore)
		require.NoError(t, err)
	}
	runBenchmark(t, &network.Manifest, options) // The constraints must not prevent dropping the tables.
}

func TestProductionChecksFindARemovedRuleAndAnAddedReader(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{Topology: cluster.Topology{PartyCount: 3, ReplicaCount: 1, LogNodeCount: 1}})
	options := newBenchOptions()
	options.Rates, options.UseProduction = []int{300}, true
	runBenchmark(t, &network.Manifest, options)
	runBenchmark(t, &network.Manifest, options) // The policies must not prevent dropping the tables.
	options.ReuseData, options.Seed = true, options.Seed+1
	benchmark := runBenchmark(t, &network.Manifest, options)
	conn := network.Dial("party1-replica1", sqlclient.Options{})
	_, err := conn.Exec("UPDATE bench_offers SET buyer_party = 'party3' WHERE party = 'party1' AND buyer_party = 'party2' LIMIT 1")
	require.NoError(t, err)
	require.Equal(t, []string{"rows", "confidentiality"}, listFailedChecks(t, benchmark))
	_, err = conn.Exec("ALTER TABLE bench_shipments SET POLICY (APPEND ONLY, ALTER BY OWNER)")
	require.NoError(t, err)
	require.Contains(t, listFailedChecks(t, benchmark), "rules")
}

func TestBenchToleratesAShipmentThatHasNotReachedAnotherParty(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{Topology: cluster.Topology{PartyCount: 2, ReplicaCount: 1, LogNodeCount: 1}, UseProxies: true})
	network.Network.SetRoundTrip(cluster.ListNames(network.ListPartyNodes("party2")), []string{"log1"}, 200*time.Millisecond)
	options := newBenchOptions()
	options.UseConstraints, options.ConnectionCount = true, 200
	runBenchmark(t, &network.Manifest, options)
}
