package engine_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

var priceSchema = []string{
	`CREATE TABLE prices (id INT PRIMARY KEY, sku VARCHAR(9) UNIQUE, price DECIMAL(21,4), quantity BIGINT NOT NULL, note LONGTEXT,
		changed_at TIMESTAMP(6) NULL ON UPDATE CURRENT_TIMESTAMP(6))`,
	"CREATE TABLE totals (id INT PRIMARY KEY, total BIGINT NOT NULL)",
	"INSERT INTO prices (id, sku, price, quantity) VALUES (1, 'a', 12345678901234567.0001, 100), (2, 'b', 5, 1)",
}

func startPriceServer(t *testing.T) (*sqltest.Network, *client) {
	network := sqltest.NewNetwork(t, nil)
	return network, startServer(t, network, true).connectClient("", priceSchema...)
}

func TestConcurrentWritesToOneRowNeverAbort(t *testing.T) {
	const clientCount, roundCount = 8, 25
	network, reader := startPriceServer(t)
	firstPosition := network.Replay.LastPosition()
	statements := []string{
		"UPDATE prices SET quantity = quantity - 1 WHERE id = ? AND quantity >= 1",
		"UPDATE prices SET price = price + '0.0001' WHERE sku = 'a' AND price > ? - 1",
		"INSERT INTO totals VALUES (?, 1) ON DUPLICATE KEY UPDATE total = total + VALUES(total)",
	}
	var soldCount counter
	var clients sync.WaitGroup
	for index := range clientCount {
		client := reader.connectClient(fmt.Sprint("interpolateParams=", index%2 == 0), "SET time_zone = '+02:00'")
		clients.Go(func() {
			for range roundCount {
				if client.runStatement(statements[0], 1) == "affected 1" {
					soldCount.Inc()
				}
				client.runStatement("BEGIN")
				client.runStatement(statements[1], 1)
				client.runStatement("COMMIT")
				client.runStatement(statements[2], 1)
			}
		})
	}
	clients.Wait()
	require.EqualValues(t, len(statements)*clientCount*roundCount, network.Replay.LastPosition()-firstPosition, "a retry adds a position")
	require.EqualValues(t, 100, soldCount.Load())
	reader.requireResult("12345678901234567.0201,0,200", "SELECT price, quantity, total FROM prices p JOIN totals t ON t.id = p.id WHERE p.id = 1")
	require.Equal(t, "1", reader.runStatement("SELECT changed_at BETWEEN NOW(6) - INTERVAL 1 HOUR AND NOW(6) FROM prices WHERE id = 1"))
}

func TestAutocommitReportsTheCountAtTheLedgerPosition(t *testing.T) {
	network, client := startPriceServer(t)
	const sell = "UPDATE prices SET quantity = quantity - 1 WHERE id = 2 AND quantity >= 1"
	competitor := startServer(t, network, true).connectClient("")
	sellFirst := func() error { competitor.runStatement(sell); return nil }
	client.BeforeCommit.Store(&sellFirst)
	client.requireResult("affected 0", sell)
	client.requireResult("0", "SELECT quantity FROM prices WHERE id = 2")
}

func TestFallbackKeepsTheTransactionAndItsIdempotencyKey(t *testing.T) {
	_, client := startPriceServer(t)
	longNote := strings.Repeat("x", 600_000) // too long for a deferred operation, and for sorting two of them
	for range 2 {
		client.runStatement("SET idempotency_key = 'once'")
		require.Equal(t, "affected 2", client.runStatement("UPDATE prices SET quantity = quantity + 1, note = ? WHERE id IN (1, 2)", longNote))
	}
	require.Equal(t, "2,"+longNote+" | 101,"+longNote, client.runStatement("SELECT quantity, note FROM prices ORDER BY quantity"))
	client.requireResult("affected 0", "BEGIN")
	client.requireResult("affected 1", "INSERT INTO totals VALUES (1, 1)")
	require.Equal(t, "error 1048", client.runStatement("UPDATE prices SET quantity = IF(id = 1, 0, NULL) WHERE id IN (1, 2)"))
	client.requireResult("affected 0", "COMMIT")
	client.requireResult("101,1", "SELECT quantity, total FROM prices, totals WHERE prices.id = 1 AND totals.id = prices.id")
}

func TestCachedPlansFollowSchemaDatabaseAndPrivileges(t *testing.T) {
	_, client := startPriceServer(t)
	const query = "SELECT * FROM totals WHERE id = ?"
	client.requireResult("affected 1", "INSERT INTO totals VALUES (1, 5)")
	client.requireResult("1,5", query, 1)
	client.runStatement("ALTER TABLE totals ADD COLUMN unit INT DEFAULT 7 FIRST")
	client.requireResult("7,1,5", query, 1)
	other := client.connectClient("", "CREATE DATABASE other POLICY (SELECT BY ALL)", "USE other", "CREATE TABLE totals (id INT PRIMARY KEY)", "INSERT INTO totals VALUES (1)",
		"CREATE USER clerk IDENTIFIED BY 'clerk password'", "GRANT SELECT ON trade.totals TO clerk")
	other.requireResult("1", query, 1)

	clerk, err := sqlclient.Dial(t.Context(), client.FormatDSN("clerk", "clerk password"), sqlclient.Options{})
	require.NoError(t, err)
	defer clerk.Close()
	_, err = clerk.QueryInt(query, int64(1))
	require.NoError(t, err)
	_, err = clerk.Exec("INSERT INTO totals VALUES (1, 2, 3)")
	require.EqualValues(t, 1142, sqlclient.GetErrorNumber(err))
	client.runStatement("REVOKE SELECT ON trade.totals FROM clerk")
	_, err = clerk.QueryInt(query, int64(1))
	require.EqualValues(t, 1044, sqlclient.GetErrorNumber(err))
}

func TestLedgerFunctionsAndRowLocks(t *testing.T) {
	network, client := startPriceServer(t)
	client.TakeLockedKeys()
	client.requireResult("affected 0", "BEGIN")
	client.requireResult("100 | 1", "SELECT quantity FROM prices WHERE id IN (2, 1) FOR UPDATE")
	require.Equal(t, [][]byte{{0x81, 1}, {0x81, 2}}, client.TakeLockedKeys())
	client.requireResult("affected 0", "ROLLBACK")
	client.IsStale.Store(true)
	client.requireResult(fmt.Sprintf("%d,1", network.Replay.Store.Height()), "SELECT LEDGER_HEIGHT(), LEDGER_IS_STALE() FROM prices WHERE id = 1")
	client.requireResult(fmt.Sprintf(`{"position":%d,"outcome":"committed"}`, network.Replay.LastPosition()), "SELECT LAST_RECEIPT()")
	client.requireResult("error 1290", "DELETE FROM prices WHERE id = 1")
}

func TestGroupingAndSortingOfManyRows(t *testing.T) {
	const rowCount = 20_000
	rows := make([]string, rowCount)
	for id := range rows {
		rows[id] = fmt.Sprintf("(%d, %d, 0.25, '%s long shared prefix of all names %05d')", id, id%3, []string{"ä", "A"}[id%2], rowCount-id)
	}
	client := startServer(t, sqltest.NewNetwork(t, nil), true).connectClient("",
		"CREATE TABLE sales (id INT PRIMARY KEY, region INT, price DECIMAL(5,2), name VARCHAR(50))", "INSERT INTO sales VALUES "+strings.Join(rows, ","))
	client.requireResult("2,3333.00,0.250000 | 1,1666.75,0.250000",
		"SELECT region, SUM(price * region) AS total, AVG(price) FROM sales GROUP BY region ORDER BY total DESC LIMIT 2")
	client.requireResult("19998 | 19997", "SELECT id FROM sales ORDER BY name LIMIT 1, 2")
	client.requireResult("2 | 5 | 8", "SELECT id FROM sales ORDER BY region DESC LIMIT 3")
	client.requireResult("", "SELECT region, COUNT(*) FROM sales WHERE price > 1 GROUP BY region")
	client.requireResult("0,NULL", "SELECT COUNT(*), AVG(price) FROM sales WHERE price > 1")
	client.requireResult("19999", "SELECT MAX(id) FROM sales GROUP BY name ORDER BY name LIMIT 1")
	client.requireResult("affected 19990", "UPDATE sales SET region = region + 1 WHERE id > 9.5")
	client.requireResult("0,4 | 1,6666 | 2,6667 | 3,6663", "SELECT region, COUNT(*) FROM sales GROUP BY region")
}

func TestQueriesAsOfUseTheirOwnRowsAndSchema(t *testing.T) {
	network, client := startPriceServer(t)
	client.requireResult("affected 1", "INSERT INTO totals VALUES (1, 5)")
	height := uint64(network.Replay.Store.Height())
	client.runStatement("ALTER TABLE totals ADD COLUMN unit INT DEFAULT 7")
	client.requireResult("affected 0", "BEGIN")
	client.requireResult("affected 1", "UPDATE totals SET total = 6 WHERE id = 1")
	client.requireResult(fmt.Sprint("1,5,", network.Replay.Store.Height()), fmt.Sprint("SELECT *, LEDGER_HEIGHT() FROM totals AS OF ", height))
	const join = "SELECT sku, total FROM prices AS OF ? p JOIN totals AS OF ? t ON t.id = p.id"
	client.requireResult("a,5", join, height, height)
	require.Empty(t, client.runStatement(join, height, height-1))
	require.Equal(t, "5,6", client.runStatement("SELECT a.total, b.total FROM totals AS OF ? a JOIN totals b ON b.id = a.id", height))
	require.Equal(t, "6,5", client.runStatement("SELECT a.total, b.total FROM totals a JOIN totals AS OF ? b ON b.id = a.id", height))
	require.Equal(t, "error 1210", client.runStatement("SELECT * FROM totals AS OF ?", height+100))
	require.Equal(t, "error 1146", client.runStatement("SELECT * FROM totals AS OF '2001-01-01'"))
}

func TestRepeatedStatementsArePlannedOnce(t *testing.T) {
	_, first := startPriceServer(t)
	statements := []string{
		"INSERT INTO totals VALUES (?, ? + 1) ON DUPLICATE KEY UPDATE total = 0",
		"REPLACE INTO totals SELECT ?, quantity FROM prices WHERE id <= ?",
		"SELECT UPPER(sku), ? AS tag FROM prices p WHERE EXISTS (SELECT 1 FROM totals t WHERE t.id = p.id AND total > ?) ORDER BY 1",
		"UPDATE totals t JOIN prices p USING (id) SET total = quantity / ? WHERE p.id < ?",
		"DELETE FROM totals WHERE id > ? ORDER BY id LIMIT ?",
		"SET @limit = ? + ?",
	}
	for _, driverParameters := range []string{"interpolateParams=true", "interpolateParams=false"} {
		var plannedCounts []int64
		for number := 1; number <= 3; number++ {
			client := first.connectClient(driverParameters)
			for _, text := range statements {
				require.NotContains(t, client.runStatement(text, number, number), "error", text)
			}
			plannedCounts = append(plannedCounts, first.plannedStatements.Swap(0))
		}
		require.GreaterOrEqual(t, plannedCounts[0], int64(len(statements)-2), driverParameters)
		require.Equal(t, []int64{0, 0}, plannedCounts[1:], driverParameters)
	}
}

func TestPreparingNeedsNoParameterValues(t *testing.T) {
	_, client := startPriceServer(t)
	client.requireResult("1,NULL,100 | 1,1,101", `SELECT NTILE(?) OVER w, LAG(id, ?) OVER w, SUM(quantity) OVER (ORDER BY id ROWS 1 PRECEDING)
		FROM prices WINDOW w AS (ORDER BY id) ORDER BY id`, 1, 1)
	client.requireResult("5.00,7,2027-01-03", "SELECT ROUND(price, ?), JSON_EXTRACT(?, ?), DATE(?) + INTERVAL ? DAY FROM prices WHERE sku LIKE ? ESCAPE ? AND (id, sku) = (?, ?) LIMIT ?",
		2, "[7]", "$[0]", "2027-01-01", 2, "b%", "!", 2, "b", 1)
	client.requireResult("1", "SELECT id FROM prices WHERE sku = ? COLLATE utf8mb4_bin", "a")
}
