package engine_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

// startRace returns a client that has run setup, and before whose next commit another node runs concurrentStatement.
func startRace(t *testing.T, driverParameters string, setup []string, concurrentStatement string) *client {
	network := sqltest.NewNetwork(t, nil)
	client, concurrent := startServer(t, network, true).connectClient(driverParameters, setup...), startServer(t, network, true).connectClient("")
	client.BeforeCommit.Store(new(func() error {
		client.BeforeCommit.Store(nil)
		_, err := concurrent.conn.ExecContext(t.Context(), concurrentStatement)
		return err
	}))
	return client
}

func TestGeneratedIDNeverMatchesAConcurrentRow(t *testing.T) {
	for _, keys := range []string{"PRIMARY KEY (id)", "PRIMARY KEY (id), UNIQUE (sku)", "PRIMARY KEY (sku), UNIQUE (id)", "PRIMARY KEY (id, region)"} {
		for _, statement := range []string{
			"INSERT INTO products (sku, price) VALUES ('pine', 10)",
			"INSERT INTO products (sku, price) VALUES ('pine', 10) ON DUPLICATE KEY UPDATE price = VALUES(price)",
			"INSERT INTO products (sku, price) SELECT 'pine', amount FROM rates WHERE code = 1 ON DUPLICATE KEY UPDATE price = VALUES(price)",
			"INSERT IGNORE INTO products (sku, price) VALUES ('pine', 10)",
			"REPLACE INTO products (sku, price) VALUES ('pine', 10)",
		} {
			client := startRace(t, "", []string{
				"CREATE TABLE products (id INT AUTO_INCREMENT, sku VARCHAR(9), price INT, region INT DEFAULT 1, " + keys + ")",
				"CREATE TABLE rates (code INT PRIMARY KEY, amount INT)", "INSERT INTO rates VALUES (1, 10)", "INSERT INTO products (sku, price) VALUES ('ash', 40)",
			}, "INSERT INTO products (id, sku, price) VALUES (2, 'oak', 900)")
			assert.Equal(t, "affected 1, id 3", client.runStatement(statement), "%s: %s", keys, statement)
			assert.Equal(t, "ash,40 | oak,900 | pine,10", client.runStatement("SELECT sku, price FROM products ORDER BY id"), "%s: %s", keys, statement)
		}
	}
}

var productSchema = []string{
	"CREATE TABLE products (id INT AUTO_INCREMENT PRIMARY KEY, sku VARCHAR(9) UNIQUE, price INT)", "INSERT INTO products (sku, price) VALUES ('ash', 40)",
}

func TestStatementThatChangesNothingOnItsSnapshotTakesEffect(t *testing.T) {
	const reprice, remove = "UPDATE products SET price = 50", "DELETE FROM products"
	for _, example := range []struct{ concurrent, statement, expectedResult string }{
		{reprice, "UPDATE products SET id = 1, price = 40 WHERE id = 1", "affected 1"},
		{reprice, "UPDATE products SET price = 40 | (price & 0) WHERE id = 1", "affected 1"},
		{reprice, "INSERT INTO products (sku, price) VALUES ('ash', 40) ON DUPLICATE KEY UPDATE price = VALUES(price)", "affected 2, id 1"},
		{reprice, "INSERT INTO products (sku) VALUES ('ash') ON DUPLICATE KEY UPDATE price = 40 | (price & 0)", "affected 2, id 1"},
		{remove, "INSERT IGNORE INTO products (sku, price) VALUES ('ash', 40)", "affected 1, id 2"},
		{remove, "INSERT IGNORE INTO products (sku, price) VALUES ('ash', 40), ('ash', 41)", "affected 1, id 2"},
	} {
		client := startRace(t, "", productSchema, example.concurrent)
		assert.Equal(t, example.expectedResult, client.runStatement(example.statement), example.statement)
		assert.Equal(t, "40", client.runStatement("SELECT price FROM products"), example.statement)
	}
}

func TestOnlyAStatementThatMatchesARowEntersTheLedger(t *testing.T) {
	client := startServer(t, sqltest.NewNetwork(t, nil), true).connectClient("", productSchema...)
	const query, unchanged = "SELECT COUNT(*) FROM ledger.transactions", "UPDATE products SET id = 1"
	initialCount := client.runStatement(query)
	for _, statement := range []string{unchanged + " WHERE price < 33", "BEGIN", "SAVEPOINT start", unchanged, "ROLLBACK TO start", "COMMIT"} {
		client.requireResult("affected 0", statement)
	}
	client.requireResult(initialCount, query)
	client.requireResult("affected 0", unchanged)
	client.requireResult(initialCount, "SELECT COUNT(*) - 1 FROM ledger.transactions WHERE outcome = 'committed'")
}

func TestUpsertThatChangesNothingAtItsPositionReportsNoID(t *testing.T) {
	client := startRace(t, "clientFoundRows=true", productSchema, "UPDATE products SET price = 50")
	client.requireResult("affected 1", "INSERT INTO products (sku, price) VALUES ('ash', 50) ON DUPLICATE KEY UPDATE price = VALUES(price)")
}

func TestStatementThatHandlesDuplicatesNeverFailsItsCommitWithOne(t *testing.T) {
	for _, form := range []string{"INSERT IGNORE INTO products VALUES %s", "REPLACE INTO products VALUES %s", "INSERT INTO products VALUES %s ON DUPLICATE KEY UPDATE price = 2"} {
		for _, row := range []string{"(7, 'elm', 2)", "(8, 'oak', 2)"} {
			client := startRace(t, "", append(productSchema[:2:2], "BEGIN", fmt.Sprintf(form, row)), "INSERT INTO products VALUES (7, 'oak', 1)")
			assert.Equal(t, "error 1213", client.runStatement("COMMIT"), form, row)
		}
	}
}

func TestSkippedRowPassesItsGeneratedIDToTheNext(t *testing.T) {
	for _, form := range []string{"INSERT IGNORE INTO products (sku) VALUES %s", "INSERT INTO products (sku) VALUES %s ON DUPLICATE KEY UPDATE price = 0"} {
		client := startServer(t, sqltest.NewNetwork(t, nil), true).connectClient("", append(productSchema[:2:2], fmt.Sprintf(form, "('elm'), ('ash'), ('oak')"))...)
		assert.Equal(t, "1,ash | 2,elm | 3,oak", client.runStatement("SELECT id, sku FROM products ORDER BY id"), form)
	}
}

func TestGeneratedIDExceedsAnUpdatedOne(t *testing.T) {
	for _, statement := range []string{"UPDATE products SET id = 2000", "INSERT INTO products (id) VALUES (1) ON DUPLICATE KEY UPDATE id = 2000"} {
		client := startServer(t, sqltest.NewNetwork(t, nil), true).connectClient("", append(productSchema[:2:2], statement)...)
		assert.Equal(t, "affected 1, id 2001", client.runStatement("INSERT INTO products (sku) VALUES ('oak')"), statement)
	}
}

func TestGeneratedIDThatAnUpdateStoredIsNotPassedOn(t *testing.T) {
	client := startServer(t, sqltest.NewNetwork(t, nil), true).connectClient("", productSchema...)
	client.runStatement("INSERT INTO products (sku) VALUES ('ash'), ('elm'), ('oak') ON DUPLICATE KEY UPDATE id = VALUES(id), sku = VALUES(sku)")
	client.requireResult("2,ash | 3,elm | 4,oak", "SELECT id, sku FROM products ORDER BY id")
}
