package engine_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	saleCount = 50_000
	// With serialProcessorCount processors no scan gets workers, and with parallelProcessorCount one gets workerCount.
	serialProcessorCount, parallelProcessorCount, workerCount = 2, 6, 5
)

func setProcessorCount(t *testing.T, count int) {
	previous := runtime.GOMAXPROCS(count)
	t.Cleanup(func() { runtime.GOMAXPROCS(previous) })
}

func startSalesServer(t *testing.T) (*sqltest.Network, *client) {
	random := rand.New(rand.NewPCG(1, 0))
	sales, sellers := make([]string, saleCount), make([]string, 90)
	for id := range sales {
		// Names that are equal under the collation show which row represents a group or wins a tie.
		name := []string{"'a'", "'A'", "'ä'", "'b'", "'B'", "NULL"}[random.IntN(6)]
		sales[id] = fmt.Sprintf("(%d, %d, %d.25, %s, %d, %d)", id, random.IntN(50+id/1000), random.IntN(1000), name, random.IntN(365), max(id-30_000, 0))
	}
	for id := range sellers {
		sellers[id] = fmt.Sprintf("(%d, 'region %d')", id, id%7)
	}
	network := sqltest.NewNetwork(t, func(limits *proof.Limits) { limits.MaxTransactionWrites = 2 * saleCount })
	return network, startServer(t, network, true).connectClient("",
		"CREATE TABLE sales (id INT PRIMARY KEY, seller INT, price DECIMAL(6,2), name VARCHAR(9), day INT, batch BIGINT, KEY (day))",
		"CREATE TABLE sellers (id INT PRIMARY KEY, region VARCHAR(20))",
		"INSERT INTO sales VALUES "+strings.Join(sales, ","), "INSERT INTO sellers VALUES "+strings.Join(sellers, ","))
}

func countCreatedGoroutines() uint64 {
	samples := []metrics.Sample{{Name: "/sched/goroutines-created:goroutines"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

// requireSerialResult requires that query starts workers and returns what it does without them, which it returns too.
func (client *client) requireSerialResult(t *testing.T, query string) string {
	setProcessorCount(t, serialProcessorCount)
	expected := client.runStatement(query)
	require.NotEmpty(t, expected, query)
	require.NotContains(t, expected, "error", query)
	setProcessorCount(t, parallelProcessorCount)
	previousCount := countCreatedGoroutines()
	client.requireResult(expected, query)
	require.GreaterOrEqual(t, countCreatedGoroutines()-previousCount, uint64(workerCount), "%s started no workers", query)
	return expected
}

func TestParallelScans(t *testing.T) {
	network, client := startSalesServer(t)
	height := network.Replay.Store.Height()
	require.NoError(t, network.Replay.Store.Sync())
	client.runStatement("DELETE FROM sales WHERE price = 7.25")
	client.runStatement("UPDATE sales SET day = 400, price = NULL WHERE price < 30")
	unoptimized := startServer(t, network, false).connectClient("")

	t.Run("results equal those of a serial scan", func(t *testing.T) {
		for query, isFullySpecified := range map[string]bool{
			"SELECT COUNT(*), COUNT(name), SUM(price), AVG(price * seller), MAX(day) FROM sales WHERE seller > 3":        true,
			"SELECT COUNT(*), SUM(price), MIN(price) FROM sales WHERE seller < 0":                                        true,
			"SELECT COUNT(*), SUM(id) FROM sales WHERE day > 2.5 AND day < 364":                                          true,
			"SELECT COUNT(*), SUM(id) FROM sales WHERE id BETWEEN 100 AND 49900":                                         true,
			"SELECT region, SUM(price) FROM sales LEFT JOIN sellers s ON s.id = seller GROUP BY region ORDER BY region":  true,
			"SELECT a.id, region FROM sales a JOIN sellers s ON s.id = seller WHERE s.region = 'region 1' ORDER BY a.id": true,
			fmt.Sprint("SELECT COUNT(*), SUM(price), MAX(day) FROM sales AS OF ", height):                                true,
			"SELECT seller, name, COUNT(*), MIN(name), MAX(name) FROM sales GROUP BY seller, name":                       false,
			"SELECT id, name FROM sales ORDER BY price DESC, name LIMIT 5, 100":                                          false,
			"SELECT id, COUNT(*) FROM sales GROUP BY id HAVING SUM(price) > 998 ORDER BY id":                             true,
			"SELECT SUM(price) FROM sellers s JOIN sales a ON a.day BETWEEN s.id AND s.id + 9":                           false,
			"SELECT SUM(price) FROM sellers s JOIN sales a ON a.day > s.id WHERE s.id = 7":                               true,
			"SELECT COUNT(*) FROM sales WHERE seller NOT IN (SELECT id + 1 FROM sellers WHERE id < 9)":                   false,
			"SELECT SUM(price * 1e-1), MAX(r) FROM (SELECT price, RANK() OVER (ORDER BY day) r FROM sales) d":            false,
			"SELECT DISTINCT seller, name FROM sales":                                                                    false,
			"SELECT DISTINCT seller, name FROM sales ORDER BY seller DESC LIMIT 20":                                      false,
			"SELECT id FROM sales WHERE seller >= 0 ORDER BY id DESC":                                                    true,
			"SELECT day, id FROM sales WHERE day > 2 ORDER BY day DESC, id DESC":                                         true,
			"SELECT day, COUNT(*), MAX(id) FROM sales WHERE day > 2 GROUP BY day ORDER BY day":                           true,
			fmt.Sprint("SELECT SUM(day), SUM(id) FROM sales AS OF ", height, " WHERE day > 2"):                           true,
			"SELECT s.id, a.id FROM sellers s LEFT JOIN sales a ON a.day - s.id = 0 ORDER BY s.id DESC":                  false,
			"SELECT * FROM sales WHERE price = 500.25":                                                                   false,
			"SELECT id FROM sales WHERE price = 500.25 LIMIT 20, 5":                                                      false,
		} {
			if actual := client.requireSerialResult(t, query); isFullySpecified {
				require.Equal(t, unoptimized.runStatement(query), actual, query)
			}
		}
	})

	t.Run("limits and errors are those of a serial scan", func(t *testing.T) {
		limited := &server{t: t}
		limited.Node = network.StartNode(1, func(config *sql.Config) {
			config.Engine.QueryMemoryLimit, config.Engine.PlannedStatements = 1<<20, &limited.plannedStatements
		})
		const query = "SELECT id FROM sales WHERE batch > 0"
		limited.connectClient("").requireResult(client.runStatement(query), query)
		limited.connectClient("").requireResult("error 3170", "SELECT COUNT(*) FROM sales GROUP BY batch")
		const overflowing = "SELECT id FROM sales WHERE batch * 1000000000000000 > 0"
		require.Equal(t, "30001", client.requireSerialResult(t, overflowing+" LIMIT 1"))
		require.Equal(t, "error 1690", client.runStatement(overflowing))
	})

	t.Run("a transaction records the range and sees its writes", func(t *testing.T) {
		const query = "SELECT COUNT(*), MAX(batch) FROM sales WHERE batch >= 19999"
		for write, expected := range map[string]string{"batch = batch - 1": "error 1213", "seller = seller + 1": "affected 0"} {
			client.runStatement("BEGIN")
			client.runStatement("SAVEPOINT prevents_retry")
			setProcessorCount(t, parallelProcessorCount)
			client.requireResult("1,19999", query)
			require.Equal(t, "affected 1", unoptimized.runStatement("UPDATE sales SET "+write+" WHERE id = 45000"))
			client.requireResult("affected 1", "UPDATE sellers SET region = CONCAT(region, 'x') WHERE id = 1")
			client.requireResult(expected, "COMMIT")
		}
		client.runStatement("BEGIN")
		client.requireResult("affected 1", "UPDATE sales SET batch = 70000 WHERE id = 45000")
		client.requireResult("2,70000", query)
	})
}
