package isolation_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

var batchRowCount = flag.Int("rows", 10_000_000, "the number of rows that BenchmarkBatchLimit updates and deletes")

// BenchmarkBatchLimit updates and then deletes every row of a table, while another party updates random rows of it.
func BenchmarkBatchLimit(b *testing.B) {
	const probeIncrement = 1000
	rowCount := *batchRowCount
	require.Positive(b, rowCount, "-rows")
	for b.Loop() {
		network := clustertest.Start(b, cluster.Options{Topology: clustertest.SmallTopology, CacheMiB: 1024})
		heavy, light := network.OpenDB("party1-replica1"), network.OpenDB("party2-replica1")
		createTables(b, network)
		maxWrites := network.Genesis.Limits.MaxTransactionWrites
		insert := fmt.Sprint("INSERT INTO imported SELECT n + {first}, n % 1000, 0, CONCAT('note of row ', n + {first}) FROM numbers WHERE n + {first} < ", rowCount)
		require.NoError(b, newSQLJob("load", 4, formatRanges(insert, (rowCount+maxWrites-1)/maxWrites, maxWrites)...).run(heavy))

		// requireTotals checks the other party's row count, rows that the job updated once, and updates by probes.
		requireTotals := func(expected [3]int) {
			var height int
			var isApplied bool
			var actual [3]int
			require.NoError(b, heavy.QueryRow("SELECT LEDGER_HEIGHT()").Scan(&height))
			require.NoError(b, light.QueryRow("SELECT WAIT_FOR_HEIGHT(?, 60)", height).Scan(&isApplied))
			require.True(b, isApplied)
			query := fmt.Sprintf("SELECT COUNT(*), COALESCE(SUM(amount %% %d = 1), 0), COALESCE(SUM(amount DIV %[1]d), 0) FROM imported", probeIncrement)
			require.NoError(b, light.QueryRow(query).Scan(&actual[0], &actual[1], &actual[2]))
			require.Equal(b, expected, actual)
		}
		measureStatement := func(name, statement string) (probeCount int) {
			startTime := time.Now()
			latencies := measureLatencies(b, heavy, newSQLJob(name, 1, statement), func() error {
				_, err := light.Exec(fmt.Sprintf("UPDATE imported SET amount = amount + %d WHERE id = %d", probeIncrement, rand.IntN(rowCount)))
				return err
			})
			b.ReportMetric(time.Since(startTime).Seconds(), name+"-s")
			b.ReportMetric(float64(latencies[len(latencies)*99/100].Milliseconds()), name+"-p99-ms")
			b.ReportMetric(float64(latencies[len(latencies)-1].Milliseconds()), name+"-max-ms")
			return len(latencies)
		}
		requireTotals([3]int{rowCount, 0, 0})
		probeCount := measureStatement("update", "BATCH LIMIT 5000 UPDATE imported SET amount = amount + 1")
		requireTotals([3]int{rowCount, rowCount, probeCount})
		measureStatement("delete", "BATCH LIMIT 5000 DELETE FROM imported")
		requireTotals([3]int{})
	}
}
