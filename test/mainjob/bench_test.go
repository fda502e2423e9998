package mainjob

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/bench"
	"github.com/vinterhall/vinterdb/internal/cluster"
	"github.com/vinterhall/vinterdb/internal/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/sqlclient"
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

func TestBenchChecksFindPlantedViolations(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{Topology: clustertest.SmallTopology})
	options := newBenchOptions()
	options.Rates = []int{300}
	runBenchmark(t, &network.Manifest, options)
	options.ReuseData, options.UseTextProtocol = true, true
	benchmark := runBenchmark(t, &network.Manifest, options)

	conn := network.Dial("party2-replica1", sqlclient.Options{})
	changeOneRow := func(statement string) {
		affectedRows, err := conn.Exec(statement)
		require.NoError(t, err)
		require.EqualValues(t, 1, affectedRows, statement)
	}
	for _, violation := range []struct{ expectedCheck, plant, undo string }{
		{"money", "UPDATE bench_accounts SET balance = balance + 0.01 WHERE id = 7", "UPDATE bench_accounts SET balance = balance - 0.01 WHERE id = 7"},
		{"prices", "UPDATE bench_prices SET quantity = quantity + 1 WHERE id = 7", "UPDATE bench_prices SET quantity = quantity - 1 WHERE id = 7"},
		{"prices", "UPDATE bench_prices SET unit_price = unit_price + 1 WHERE id = 7", "UPDATE bench_prices SET unit_price = unit_price - 1 WHERE id = 7"},
		{"goods", "UPDATE bench_asks SET status = 'open' WHERE id = 19", "UPDATE bench_asks SET status = 'contracted' WHERE id = 19"},
		{"goods", "UPDATE bench_contracts SET status = 'signed' WHERE id = 19", "UPDATE bench_contracts SET status = 'settled' WHERE id = 19"},
		{"rows", "UPDATE bench_offers SET seller_id = seller_id + 1 WHERE id = 20", "UPDATE bench_offers SET seller_id = seller_id - 1 WHERE id = 20"},
		{"rows", "INSERT INTO bench_offers VALUES (-1, '', 1, 1, 1, '2027-01-01', '')", "DELETE FROM bench_offers WHERE id = -1"},
		{"rows", "DELETE FROM bench_shipment_events LIMIT 1", ""},
	} {
		changeOneRow(violation.plant)
		var actual []string
		for _, check := range benchmark.RunChecks(t.Context()) {
			if !check.HasPassed {
				actual = append(actual, check.Name)
			}
		}
		require.Equal(t, []string{violation.expectedCheck}, actual, violation.plant)
		if violation.undo != "" {
			changeOneRow(violation.undo)
		}
	}
}
