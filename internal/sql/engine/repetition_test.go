package engine_test

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func connectOrderClient(t *testing.T, formatVersion uint32) (*sqltest.Network, *client) {
	genesis := prooftest.NewGenesis(3, 1, 3)
	prooftest.SetFormatVersion(genesis, formatVersion)
	network := sqltest.NewNetworkFromGenesis(t, genesis)
	return network, startServer(t, network, true).connectClient("",
		"CREATE TABLE orders (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(40) UNIQUE, amount INT DEFAULT 0, created DATETIME(6) DEFAULT NOW(6))",
		"CREATE TABLE payments (id INT PRIMARY KEY)", "INSERT INTO orders (name) VALUES ('oak'), ('ash')")
}

// runRequest returns the results of statements under an idempotency key.
func (client *client) runRequest(key string, statements ...string) string {
	client.requireResult("affected 0", "SET idempotency_key = ?", key)
	results := make([]string, len(statements))
	for index, text := range statements {
		results[index] = client.runStatement(text)
	}
	return strings.Join(results, "; ")
}

func TestRepetitionHasTheFirstResultsInEveryFormatVersion(t *testing.T) {
	for version := uint32(1); version <= proof.FormatVersion; version++ {
		_, client := connectOrderClient(t, version)
		for _, statements := range [][]string{
			{"BEGIN", "INSERT IGNORE INTO orders (name) VALUES ('oak')", "INSERT INTO orders (name) VALUES ('birch')", "INSERT INTO orders () VALUES (), ()", "COMMIT"},
			{"INSERT INTO orders (name) VALUES ('oak'), ('pine') ON DUPLICATE KEY UPDATE name = name"},
			{"INSERT INTO orders (name) VALUES (UUID())"},
			{"INSERT INTO payments VALUES (1)"},
			{"INSERT INTO payments SELECT MAX(id) + 1 FROM payments"},
			{"UPDATE orders SET amount = amount + 1 WHERE id = 1"},
			{"DELETE FROM payments ORDER BY id LIMIT 1"},
			{"CREATE USER clerk IDENTIFIED BY 'password of the clerk'"},
			{"CREATE INDEX by_amount ON orders (amount)"},
		} {
			key := fmt.Sprint(statements)
			expected := client.runRequest(key, statements...)
			height := client.Store().Height()
			require.NotContains(t, expected, "error")
			require.Equal(t, expected, client.runRequest(key, statements...), "version=%d: %s", version, key)
			require.Equal(t, height, client.Store().Height())
		}
	}
}

func TestCommitWithoutARecordRefusesWhatItsBodyDoesNotShow(t *testing.T) {
	_, client := connectOrderClient(t, 2)
	const nextAmount = "UPDATE orders SET amount = LAST_INSERT_ID(amount + 1) WHERE id = 1"
	for first, second := range map[string]string{
		"INSERT INTO payments VALUES (1)":           "INSERT INTO payments VALUES (2)",
		"INSERT INTO payments VALUES (3)":           "DELETE FROM orders",
		"INSERT INTO orders (name) VALUES ('elm')":  "INSERT INTO orders (name) VALUES ('fir')",
		"UPDATE orders SET amount = 5 WHERE id = 1": "UPDATE orders SET amount = 5 WHERE id = 2",
		"CREATE TABLE invoices (id INT)":            "CREATE TABLE receipts (id INT)",
		nextAmount:                                  nextAmount,
	} {
		require.NotContains(t, client.runRequest(first, first), "error")
		require.Equal(t, "error 1440", client.runRequest(first, second), second)
	}
}

func TestAutocommitAttemptThatLosesToAnotherHasItsResult(t *testing.T) {
	network, client := connectOrderClient(t, proof.FormatVersion)
	sibling := startServer(t, network, true).connectClient("")
	const insert = "INSERT INTO orders () VALUES ()"
	expected := make(chan string, 1)
	client.BeforeCommit.Store(new(func() error {
		expected <- sibling.runRequest("order", insert)
		return nil
	}))
	actual := client.runRequest("order", insert)
	require.Equal(t, <-expected, actual)
}

func TestFailureIsFinalOnlyAfterItsFence(t *testing.T) {
	network, client := connectOrderClient(t, proof.FormatVersion)
	const duplicate = "INSERT INTO orders (id) VALUES (1)"
	client.BeforeCommit.Store(new(func() error { return &txn.UnknownOutcomeError{} }))
	require.Equal(t, "error 1290", client.runRequest("order", duplicate))
	require.Equal(t, "error 1062", client.runRequest(proof.GenerateExpiringKey(network.Replay.Now, [12]byte{}), duplicate))
}

func TestFileIsPartOfTheRequest(t *testing.T) {
	_, client := connectOrderClient(t, proof.FormatVersion)
	client.requireResult("affected 0", "SET ledger_commit_result = 'receipt'") // LOAD DATA must still end with an OK packet.
	defer mysql.DeregisterReaderHandler("payments")
	for _, attempt := range []struct{ content, expected string }{{"1\n2\n", "affected 2"}, {"1\n2\n", "affected 2"}, {"3\n4\n", "error 1440"}} {
		mysql.RegisterReaderHandler("payments", func() io.Reader { return strings.NewReader(attempt.content) })
		require.Equal(t, attempt.expected, client.runRequest("import", "LOAD DATA LOCAL INFILE 'Reader::payments' INTO TABLE payments"))
	}
}

func TestRepetitionAppliesTheAutoIncrementOption(t *testing.T) {
	_, client := connectOrderClient(t, proof.FormatVersion)
	for name, text := range map[string]string{
		"orders":   "ALTER TABLE orders ADD INDEX (amount), AUTO_INCREMENT = 500",
		"invoices": "CREATE TABLE invoices (id INT AUTO_INCREMENT PRIMARY KEY) AUTO_INCREMENT = 500",
	} {
		client.LosesOutcomes.Store(true)
		require.Equal(t, "error 1180", client.connectClient("").runRequest(name, text))
		client.LosesOutcomes.Store(false)
		require.Equal(t, "affected 0", client.runRequest(name, text))
		client.requireResult("affected 1, id 500", "INSERT INTO "+name+" () VALUES ()")
	}
}

func TestReceiptOfASchemaStatementCoversItsAutoIncrementOption(t *testing.T) {
	_, client := connectOrderClient(t, proof.FormatVersion)
	client.LosesOutcomes.Store(true)
	require.Equal(t, "error 1180", client.connectClient("").runRequest("migration", "ALTER TABLE orders ADD fee INT, AUTO_INCREMENT = 500"))
	client.LosesOutcomes.Store(false)
	require.Contains(t, client.runStatement("SELECT LEDGER_OUTCOME('migration')"), `"committed"`)
	var violation error
	if actual := client.runStatement("INSERT INTO orders () VALUES ()"); actual != "affected 1, id 500" {
		violation = fmt.Errorf("the next INSERT gave %q, expected id 500", actual)
	}
	bugtest.ExpectFailure(t, "journal/bugs/repetition-drops-auto-increment-option.md", violation)
}

func TestSessionMaintenanceDoesNotUseTheKey(t *testing.T) {
	_, client := connectOrderClient(t, proof.FormatVersion)
	client.requireResult("affected 0", "SET foreign_key_checks = 0")
	client.requireResult("affected 0", "ALTER TABLE payments ADD FOREIGN KEY (id) REFERENCES orders (id)")
	require.Equal(t, "affected 0; not_committed; affected 1; 1",
		client.runRequest("payment", "SET foreign_key_checks = 1", "SELECT LEDGER_OUTCOME('payment')", "INSERT INTO payments VALUES (1)", "SELECT id FROM payments"))
}
