package engine_test

import (
	"bytes"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/proof/table"
)

var orderSchema = []string{
	`CREATE TABLE prices (id INT PRIMARY KEY, sku VARCHAR(9) UNIQUE, unit_price DECIMAL(9,2), quantity INT, currency CHAR(3), KEY (unit_price))`,
	"CREATE TABLE rates (currency CHAR(3) PRIMARY KEY, rate DECIMAL(9,4), status ENUM('draft', 'final'))",
	`CREATE TABLE orders (id INT AUTO_INCREMENT PRIMARY KEY, product INT, total DECIMAL(12,4) NOT NULL, price_limit DECIMAL(9,2),
		FOREIGN KEY (product) REFERENCES prices (id))`,
	"CREATE TABLE counters (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(9) UNIQUE, total INT)",
	"INSERT INTO prices VALUES (1, 'oak', 10, 50, 'EUR'), (2, 'ash', 90, 50, 'SEK')", "INSERT INTO rates VALUES ('EUR', 2, 'final')",
	"INSERT INTO orders VALUES (1, 1, 0, 40)", "INSERT INTO counters VALUES (7, 'visits', 1)",
}

// startOrderServer returns a client before whose next commit another node runs concurrentStatement.
func startOrderServer(t *testing.T, concurrentStatement string) *client {
	network := sqltest.NewNetwork(t, nil)
	client, concurrent := startServer(t, network, true).connectClient("", orderSchema...), startServer(t, network, true).connectClient("")
	client.BeforeCommit.Store(new(sync.OnceValue(func() error {
		_, err := concurrent.conn.ExecContext(t.Context(), concurrentStatement)
		return err
	})))
	return client
}

const countAborts = "SELECT COUNT(*) FROM ledger.transactions WHERE outcome = 'aborted'"

func TestDeferredWritesUseTheRowsAtTheirLedgerPosition(t *testing.T) {
	const reprice, totals = "UPDATE prices SET unit_price = 30 WHERE id = 1", "SELECT total FROM orders WHERE total > 0"
	const addElm, elm = "INSERT INTO prices VALUES (3, 'elm', 1, 5, 'EUR')", "SELECT id, quantity FROM prices WHERE sku = 'elm'"
	for _, example := range []struct{ concurrent, statement, expectedResult, query, expectedRows string }{
		{reprice, "INSERT INTO orders (product, total) SELECT id, unit_price * 3 FROM prices WHERE id = 1 AND quantity >= 3", "affected 1, id 2", totals, "90.0000"},
		{reprice, "INSERT INTO orders (total) SELECT unit_price / 7 FROM prices WHERE sku = 'oak' AND currency = 'EUR' LIMIT 1", "affected 1, id 2", totals, "4.2857"},
		{reprice, "INSERT INTO orders (total) SELECT unit_price * rate FROM rates JOIN prices USING (currency) WHERE id = 1", "affected 1, id 2", totals, "60.0000"},
		{reprice, "INSERT INTO orders (total, price_limit) SELECT unit_price, 20 FROM prices WHERE id = 1 AND unit_price <= 20", "affected 0", totals, ""},
		{reprice, "INSERT INTO orders (total) VALUES ((SELECT 2 * unit_price FROM prices WHERE id = 1)), (5)", "affected 2, id 2", totals, "60.0000 | 5.0000"},
		{reprice, "INSERT INTO orders (id, total) SELECT 1, unit_price FROM prices WHERE id = 1 ON DUPLICATE KEY UPDATE total = total + VALUES(total)", "affected 2, id 1", totals, "30.0000"},
		{reprice, "UPDATE orders o SET total = (SELECT unit_price FROM prices WHERE id = o.product) WHERE id = 1", "affected 1", totals, "30.0000"},
		{reprice, "UPDATE orders o JOIN prices p ON p.id = o.product SET total = unit_price WHERE o.id = 1 AND unit_price <= price_limit", "affected 1", totals, "30.0000"},
		{reprice, "UPDATE orders o LEFT JOIN prices p ON p.id = o.product SET total = COALESCE(unit_price, 0) WHERE o.id = 1", "affected 1", totals, "30.0000"},
		{reprice, "DELETE FROM orders WHERE id = 1 AND EXISTS (SELECT 1 FROM prices p WHERE p.id = product AND unit_price + unit_price < price_limit)", "affected 0", "SELECT id FROM orders", "1"},
		{reprice, "UPDATE prices SET unit_price = unit_price / 4 WHERE id = 1", "affected 1", "SELECT MIN(unit_price) FROM prices", "7.50"},
		{"UPDATE rates SET rate = 3", "INSERT INTO orders (total) SELECT 10 / rate FROM rates WHERE currency = 'EUR' AND status = 'final'", "affected 1, id 2", totals, "3.3333"},
		{addElm, "INSERT IGNORE INTO prices VALUES (4, 'elm', 1, 2, 'EUR')", "affected 0", elm, "3,5"},
		{addElm, "INSERT INTO prices VALUES (4, 'elm', 1, 2, 'EUR') ON DUPLICATE KEY UPDATE quantity = quantity + VALUES(quantity)", "affected 2", elm, "3,7"},
		{"UPDATE rates SET rate = 3", "REPLACE INTO rates VALUES ('EUR', 4, NULL)", "affected 2", "SELECT rate FROM rates", "4.0000"},
		{"UPDATE counters SET total = 5", "INSERT INTO counters (name, total) VALUES ('visits', 1) ON DUPLICATE KEY UPDATE total = total + 1", "affected 2, id 7", "SELECT total FROM counters", "6"},
	} {
		client := startOrderServer(t, example.concurrent)
		client.requireResult(example.expectedResult, example.statement)
		require.Equal(t, example.expectedRows, client.runStatement(example.query), example.statement)
		require.Equal(t, "0", client.runStatement(countAborts), example.statement)
	}
}

func TestDivisorThatBecomesZeroFailsTheWrite(t *testing.T) {
	const statement = "UPDATE prices SET unit_price = unit_price / quantity WHERE id = 1"
	client := startOrderServer(t, "UPDATE prices SET quantity = 0")
	client.requireResult("error 1264", statement)
	client.requireResult("error 1365", statement)
	client.requireResult("10.00", "SELECT unit_price FROM prices WHERE id = 1")
}

func TestLookupBecomesAReadOnceTheClientSeesItsValue(t *testing.T) {
	for query, expected := range map[string]string{"SELECT id FROM orders WHERE id = 2": "affected 0", "SELECT total FROM orders WHERE id = 2": "error 1213"} {
		client := startOrderServer(t, "UPDATE prices SET unit_price = 30 WHERE id = 1")
		client.runStatement("BEGIN")
		client.requireResult("affected 1, id 2", "INSERT INTO orders (total) SELECT unit_price FROM prices WHERE id = 1")
		client.runStatement(query)
		client.requireResult(expected, "COMMIT")
	}
}

// isPublished reports whether the last batch holds the number 33.17, as a value or as a key.
func isPublished(t *testing.T, client *client) bool {
	batch, err := client.Ledger().ReadBatch(client.Store().Height())
	require.NoError(t, err)
	number, body := table.NewDecimal(3317, 2), batch.Submissions[0].Transactions[0].Body
	key := (&table.Type{Kind: table.TypeDecimal, Precision: 9, Scale: 2}).AppendKeyValue(nil, number)
	return bytes.Contains(body, number.AppendEncoding(nil)) || bytes.Contains(body, key)
}

func TestThresholdsArePublishedOnlyOnRequest(t *testing.T) {
	for _, statement := range []string{
		"UPDATE prices SET quantity = quantity - 5 WHERE id = 1 AND quantity >= 5 AND unit_price <= 33.17",
		"UPDATE prices SET unit_price = LEAST(unit_price + 1, 33.17) WHERE id = 1",
		"UPDATE prices SET quantity = IF(unit_price <> 33.17, 0, quantity) WHERE id = 1",
		"UPDATE prices SET quantity = 0 WHERE id = 1 AND unit_price IN (10, 33.17)",
		"UPDATE prices SET quantity = 0 WHERE unit_price < 33.17",
		"DELETE FROM prices WHERE unit_price >= 33.17",
		"DELETE FROM orders WHERE id = 1 AND price_limit > 33.17",
		"INSERT INTO prices (id) VALUES (1) ON DUPLICATE KEY UPDATE quantity = unit_price < 33.17",
		"INSERT INTO orders (total) SELECT unit_price FROM prices WHERE id = 1 AND unit_price <= 33.17",
		"UPDATE orders o JOIN prices p ON p.id = o.product SET total = unit_price WHERE o.id = 1 AND unit_price BETWEEN 0 AND 33.17",
	} {
		for _, publishesConditions := range []bool{false, true} {
			client := startOrderServer(t, "DO 0")
			client.requireResult("affected 0", "SET ledger_publish_conditions = ?", publishesConditions)
			require.Regexp(t, "^affected [12]", client.runStatement(statement), statement)
			require.Equal(t, publishesConditions, isPublished(t, client), statement)
		}
	}
}

func TestWidenedRangeEndsAtTheNextStoredEntry(t *testing.T) {
	for price, expected := range map[int]string{20: "error 1213", 95: "affected 0"} {
		client := startOrderServer(t, fmt.Sprintf("INSERT INTO prices (id, unit_price) VALUES (3, %d)", price))
		client.runStatement("BEGIN")
		client.requireResult("1", "SELECT id FROM prices WHERE unit_price < 33.17")
		client.requireResult("affected 1", "DELETE FROM orders WHERE id = 1")
		client.requireResult(expected, "COMMIT")
		require.Equal(t, price == 95, client.runStatement(countAborts) == "0")
	}
}
