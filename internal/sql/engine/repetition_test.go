package engine_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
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
	for version := uint32(3); version <= proof.FormatVersion; version++ {
		_, client := connectOrderClient(t, version)
		for _, statements := range [][]string{
			{"BEGIN", "INSERT IGNORE INTO orders (name) VALUES ('oak')", "INSERT INTO orders (name) VALUES ('birch')", "INSERT INTO orders () VALUES (), ()", "COMMIT"},
			{"INSERT INTO orders (name) VALUES ('oak'), ('pine') ON DUPLICATE KEY UPDATE name = name"},
			{"INSERT INTO orders (name) VALUES (UUID())"},
			{"INSERT INTO payments VALUES (1)"},
			{"INSERT INTO payments SELECT MAX(id) + 1 FROM payments"},
			{"UPDATE orders SET amount = amount + 1 WHERE id = 1"},
			{"UPDATE orders SET amount = LAST_INSERT_ID(amount + 1) WHERE id = 1"},
			{"DELETE FROM payments ORDER BY id LIMIT 1"},
			{"CREATE USER clerk IDENTIFIED BY 'password of the clerk'"},
			{"CREATE INDEX by_amount ON orders (amount)"},
			{"GRANT SELECT ON orders TO clerk"},
			{"ALTER TABLE orders ADD checked DATETIME(6) DEFAULT NOW(6)"},
			{"CREATE TABLE parts (id INT PRIMARY KEY, code INT UNIQUE)"},
			{"CREATE VIEW names AS SELECT name FROM orders"},
			{"RENAME TABLE parts TO pieces"},
			{"TRUNCATE pieces"},
			{"DROP TABLE pieces"},
		} {
			key := fmt.Sprint(statements)
			expected := client.runRequest(key, statements...)
			height := client.Store().Height()
			require.NotContains(t, expected, "error", key)
			require.Equal(t, expected, client.runRequest(key, statements...), "version=%d: %s", version, key)
			require.Equal(t, height, client.Store().Height())
		}
	}
}

func TestRepetitionSucceedsAfterItsTableIsReplaced(t *testing.T) {
	const swap = "RENAME TABLE orders TO swapping, drafts TO orders, swapping TO drafts"
	for version := uint32(3); version <= proof.FormatVersion; version++ {
		_, client := connectOrderClient(t, version)
		client.requireResult("affected 0", "CREATE TABLE drafts LIKE orders")
		for _, request := range []string{"INSERT INTO orders (amount) VALUES (7)", "TRUNCATE orders", swap} {
			for _, change := range []string{swap, "TRUNCATE orders", "DROP TABLE orders"} {
				expected := client.runRequest(request+change, request)
				client.requireResult("affected 0", change)
				assert.Equal(t, expected, client.runRequest(request+change, request), "version=%d: %s; %s", version, request, change)
				client.requireResult("affected 0", "CREATE TABLE IF NOT EXISTS orders LIKE drafts")
			}
		}
	}
}

func registerFile(t *testing.T, name, content string) {
	mysql.RegisterReaderHandler(name, func() io.Reader { return strings.NewReader(content) })
	t.Cleanup(func() { mysql.DeregisterReaderHandler(name) })
}

func TestRepetitionOfSkippedFailedAndVolatileInserts(t *testing.T) {
	_, client := connectOrderClient(t, proof.FormatVersion)
	registerFile(t, "names", "elm\nfir\n")
	registerFile(t, "amounts", "8\n9\n")
	client.requireResult("affected 1", "INSERT INTO payments VALUES (1)")
	for index, statements := range [][]string{
		{"INSERT IGNORE INTO payments VALUES (1)"},
		{"BEGIN", "INSERT IGNORE INTO payments VALUES (1)", "INSERT INTO orders () VALUES ()", "COMMIT"},
		{"INSERT INTO orders (name) VALUES (UNIX_TIMESTAMP(NOW(6)))"},
		{"BEGIN", "INSERT INTO orders (name) VALUES ('yew')", "INSERT INTO orders (name) VALUES (UUID())", "COMMIT"},
		{"LOAD DATA LOCAL INFILE 'Reader::names' INTO TABLE orders (name)"},
		{"BEGIN", "LOAD DATA LOCAL INFILE 'Reader::amounts' INTO TABLE orders (@amount) SET amount = @amount + 1", "COMMIT"},
		{"INSERT INTO orders (amount) SELECT amount FROM orders"},
		{"BEGIN", "INSERT INTO payments VALUES (1)", "INSERT INTO orders (name) VALUES ('oak')", "INSERT INTO orders (name) VALUES ('lime')", "COMMIT"},
		{"BEGIN", "SAVEPOINT s", "INSERT INTO payments VALUES (3), (4)", "ROLLBACK TO s", "INSERT INTO payments VALUES (2)", "COMMIT"},
	} {
		expected := client.runRequest(fmt.Sprint(index), statements...)
		assert.Equal(t, expected, client.runRequest(fmt.Sprint(index), statements...), statements)
	}
}

func TestCommittedKeyRefusesAnotherDefinitionOrFile(t *testing.T) {
	_, client := connectOrderClient(t, proof.FormatVersion)
	registerFile(t, "first", "1\n2\n")
	registerFile(t, "second", "1\n3\n")
	for _, pair := range [][2]string{
		{"LOAD DATA LOCAL INFILE 'Reader::first' INTO TABLE payments", "LOAD DATA LOCAL INFILE 'Reader::second' INTO TABLE payments"},
		{"INSERT INTO orders (name, amount) VALUES (UNIX_TIMESTAMP(), 1)", "INSERT INTO orders (name, amount) VALUES (UNIX_TIMESTAMP(), 2)"},
		{"TRUNCATE payments", "DROP TABLE orders"},
		{"ALTER TABLE orders ADD fee INT", "ALTER TABLE orders ADD tax INT"},
		{"DROP TABLE payments", "CREATE TABLE invoices (id INT)"},
		{"CREATE USER clerk IDENTIFIED BY 'password of the clerk'", "DROP USER clerk"},
		{"GRANT SELECT ON orders TO clerk", "GRANT INSERT ON orders TO clerk"},
	} {
		client := client.connectClient("")
		require.NotContains(t, client.runRequest(pair[0], pair[0]), "error")
		assert.Equal(t, "error 1440", client.runRequest(pair[0], pair[1]), pair[1])
	}
	require.NotContains(t, client.runRequest("order", "INSERT INTO orders (name) VALUES ('elm')"), "error")
	require.Regexp(t, "error 1440$", client.runRequest("order", "BEGIN", "SAVEPOINT s", "INSERT INTO orders (name) VALUES ('fir')", "COMMIT"))
}

func TestCommittedKeyRefusesAnotherInsertedRow(t *testing.T) {
	for _, test := range []struct{ name, keyType, template string }{
		{"date", "DATE", "INSERT INTO entries VALUES ('2025-03-%d', 5)"},
		{"datetime", "DATETIME", "INSERT INTO entries VALUES ('2025-03-%d 08:30:00', 5)"},
		{"replace", "INT", "REPLACE INTO entries VALUES (%d, 5)"},
		{"ignore", "INT", "INSERT IGNORE INTO entries VALUES (%d, 5)"},
		{"upsert", "INT", "INSERT INTO entries VALUES (%d, 5) ON DUPLICATE KEY UPDATE amount = amount + 5"},
		{"uuid", "CHAR(36)", "INSERT INTO entries VALUES (UUID(), %d)"},
	} {
		t.Run(test.name, func(t *testing.T) {
			for version := uint32(3); version <= proof.FormatVersion; version++ {
				_, client := connectOrderClient(t, version)
				client.requireResult("affected 0", "CREATE TABLE entries (id "+test.keyType+" PRIMARY KEY, amount INT)")
				for range 2 {
					require.Equal(t, "affected 1", client.runRequest("entry", fmt.Sprintf(test.template, 11)), "version=%d", version)
					require.Equal(t, "error 1440", client.runRequest("entry", fmt.Sprintf(test.template, 12)), "version=%d", version)
				}
				client.requireResult("1", "SELECT COUNT(*) FROM entries")
			}
		})
	}
}

func connectStockClient(t *testing.T) *client {
	_, client := connectOrderClient(t, proof.FormatVersion)
	return client.connectClient("",
		"CREATE TABLE notes (id INT AUTO_INCREMENT PRIMARY KEY, content VARCHAR(40), order_id INT, FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE)",
		"CREATE TABLE events (content VARCHAR(40))",
		"CREATE TABLE stock (id INT PRIMARY KEY, quantity INT, changed DATETIME(6) DEFAULT NOW(6) ON UPDATE NOW(6))",
		"INSERT INTO stock SELECT id, 10, NOW() - INTERVAL 1 HOUR FROM orders UNION SELECT 3, 10, '2020-01-01'")
}

func TestCommittedKeyRefusesAnotherChange(t *testing.T) {
	for _, pair := range [][2]string{
		{"INSERT INTO payments VALUES (1)", "DELETE FROM payments WHERE id = 1"},
		{"UPDATE stock SET quantity = 5 WHERE id = 1", "DELETE FROM stock WHERE id = 1"},
		{"UPDATE stock SET quantity = 5 WHERE id = 1", "UPDATE stock SET quantity = 10 WHERE id = 1"},
		{"UPDATE stock SET quantity = quantity - 1 WHERE id = 1", "UPDATE stock SET quantity = quantity - 2 WHERE id = 1"},
		{"UPDATE stock SET quantity = 5 WHERE id IN (1, 2)", "UPDATE stock SET quantity = 5 WHERE id IN (1, 3)"},
		{"UPDATE stock SET quantity = 5 WHERE id = 1 AND changed < NOW()", "UPDATE stock SET quantity = 6 WHERE id = 1 AND changed < NOW()"},
		{"DELETE FROM stock WHERE id = 1", "DELETE FROM stock WHERE changed < NOW()"},
		{"DELETE FROM stock WHERE id = 1 AND changed < NOW()", "DELETE FROM stock WHERE id = 2 AND changed < NOW()"},
		{"INSERT INTO events VALUES ('a')", "INSERT INTO events VALUES ('b')"},
		{"INSERT INTO events VALUES ('a')", "INSERT INTO events VALUES ('a'), ('a')"},
		{"INSERT INTO events VALUES (UUID()), ('a')", "INSERT INTO events VALUES (UUID()), ('b')"},
		{"INSERT INTO notes (content) SELECT name FROM orders WHERE id = 1", "INSERT INTO notes (content) SELECT name FROM orders WHERE id = 2"},
		{"INSERT INTO stock (id) VALUES (1) ON DUPLICATE KEY UPDATE quantity = 1", "INSERT INTO stock (id) VALUES (1) ON DUPLICATE KEY UPDATE quantity = 2"},
	} {
		t.Run(pair[1], func(t *testing.T) {
			client := connectStockClient(t)
			expected := client.runRequest("change", pair[0])
			require.NotContains(t, expected, "error")
			assert.Equal(t, "error 1440", client.runRequest("change", pair[1]))
			assert.Regexp(t, "error 1440$", client.runRequest("change", "BEGIN", pair[1], "COMMIT"))
			assert.Equal(t, expected, client.runRequest("change", pair[0]))
		})
	}
}

func TestRepetitionOfDependentAndVariableWrites(t *testing.T) {
	for name, statements := range map[string][]string{
		"updated source": {"INSERT INTO notes (content) SELECT amount FROM orders WHERE id = 1", "UPDATE orders SET amount = 9 WHERE id = 1"},
		"moved rows":     {"INSERT INTO payments SELECT id FROM stock", "DELETE FROM stock", "UPDATE payments SET id = id + 1 ORDER BY id DESC"},
		"lookup":         {"INSERT INTO stock (id, quantity) SELECT 7, amount FROM orders WHERE id = 1"},
		"connection ID":  {"INSERT INTO notes (content) VALUES (CONNECTION_ID()), (LEDGER_HEIGHT()), (MD5(LAST_RECEIPT()))"},
		"random bits":    {"INSERT INTO events SELECT FLOOR(RAND() * 2) FROM stock"},
		"random row":     {"DELETE FROM stock ORDER BY RAND() LIMIT 1"},
		"expired rows":   {"DELETE FROM stock WHERE changed < NOW()"},
		"explicit ID":    {"INSERT INTO notes (id) VALUES (NULL), (50), (NULL)"},
		"equal row":      {"REPLACE INTO stock VALUES (3, 10, '2020-01-01')"},
		"unique key":     {"REPLACE INTO orders (name) VALUES ('oak')"},
		"generated parent": {
			"INSERT INTO orders (name) VALUES (UUID())", "INSERT INTO notes (order_id, content) SELECT id, name FROM orders WHERE id = LAST_INSERT_ID()",
			"INSERT INTO events SELECT content FROM notes", "DELETE FROM orders",
		},
		"one row": {
			"UPDATE stock SET quantity = quantity + 1 WHERE id = 4", "INSERT INTO stock (id, quantity) VALUES (4, 1)", "INSERT INTO stock (id) VALUES (4)",
			"UPDATE stock SET quantity = quantity + 1 WHERE id = 4", "UPDATE stock SET quantity = 0 WHERE id = 4 AND quantity = 2", "DELETE FROM stock WHERE id = 4",
		},
		"undone parent": {
			"SAVEPOINT s", "INSERT INTO orders (id) VALUES (9)", "UPDATE orders SET amount = 1 WHERE id > 1", "INSERT INTO payments VALUES (1)", "ROLLBACK TO s",
			"INSERT INTO payments VALUES (1)", "UPDATE orders SET amount = 1 WHERE id > 1",
		},
	} {
		requests := [][]string{slices.Concat([]string{"BEGIN"}, statements, []string{"COMMIT"})}
		if len(statements) == 1 {
			requests = append(requests, statements)
		}
		for _, request := range requests {
			t.Run(name, func(t *testing.T) {
				client := connectStockClient(t)
				expected := client.runRequest("request", request...)
				require.NotContains(t, strings.ReplaceAll(expected, "error 1062;", ""), "error")
				assert.Equal(t, expected, client.connectClient("").runRequest("request", request...))
				assert.Equal(t, expected, client.connectClient("", "DELETE FROM orders", "DELETE FROM stock").runRequest("request", request...))
			})
		}
	}
}

func TestRepetitionMayOmitAnInsert(t *testing.T) {
	client := connectStockClient(t)
	const query, update, insert = "SELECT COUNT(*) FROM orders WHERE id = 9", "UPDATE orders SET amount = amount + 1 WHERE id = 9", "INSERT INTO notes (order_id) VALUES (9)"
	require.Equal(t, "affected 0; 0; affected 1, id 9; affected 1, id 1; affected 1; affected 0",
		client.runRequest("order", "BEGIN", query, "INSERT INTO orders (id) VALUES (9)", insert, update, "COMMIT"))
	require.Equal(t, "affected 0; 1; affected 1, id 1; affected 1; affected 0", client.runRequest("order", "BEGIN", query, insert, update, "COMMIT"))
}

func TestSessionValuesArePartOfTheRequest(t *testing.T) {
	_, client := connectOrderClient(t, proof.FormatVersion)
	registerFile(t, "amounts", "1\n2\n")
	for _, test := range []struct{ first, second, statement string }{
		{"SET @fee = 1", "SET @fee = 2", "LOAD DATA LOCAL INFILE 'Reader::amounts' INTO TABLE orders (@amount) SET amount = @amount + @fee"},
		{"SET @app.fee = 1", "SET @app.fee = 2", "INSERT INTO orders (amount) VALUES (@app.fee)"},
		{"DO LAST_INSERT_ID(1)", "DO LAST_INSERT_ID(2)", "INSERT INTO payments VALUES (LAST_INSERT_ID())"},
		{"DO LAST_INSERT_ID(3)", "DO LAST_INSERT_ID(4)", "INSERT INTO payments VALUES (@@session.identity)"},
		{"SET time_zone = '+00:00'", "SET time_zone = '+01:00'", "INSERT INTO orders (created) VALUES (FROM_UNIXTIME(1))"},
		{"SET sql_mode = ''", "SET sql_mode = 'PIPES_AS_CONCAT'", "INSERT INTO orders (amount) VALUES (1 || 2)"},
		{"SET sql_mode = ''", "SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO'", "INSERT INTO orders (id) VALUES (0)"},
	} {
		client := client.connectClient("")
		expected := client.runRequest(test.statement, test.first, test.statement)
		require.NotContains(t, expected, "error", test.statement)
		assert.Equal(t, expected, client.runRequest(test.statement, test.first, test.statement), test.statement)
		assert.Equal(t, "affected 0; error 1440", client.runRequest(test.statement, test.second, test.statement), test.statement)
	}
}

// runPipelined sends statements on a new connection in one write. Each must be answered by one packet.
func (client *client) runPipelined(statements ...string) {
	t := client.t
	config, err := mysql.ParseDSN(client.FormatDSN(sqltest.AdminUser, sqltest.AdminPassword))
	require.NoError(t, err)
	var socket net.Conn
	config.DialFunc = func(ctx context.Context, network, address string) (_ net.Conn, err error) {
		socket, err = new(net.Dialer).DialContext(ctx, network, address)
		return socket, err
	}
	connector, err := mysql.NewConnector(config)
	require.NoError(t, err)
	conn, err := connector.Connect(t.Context())
	require.NoError(t, err)
	defer func() { require.NoError(t, conn.Close()) }()

	const queryCommand = 3
	var packets []byte
	for _, text := range statements {
		packets = append(append(binary.LittleEndian.AppendUint32(packets, uint32(len(text)+1)), queryCommand), text...)
	}
	_, err = socket.Write(packets)
	require.NoError(t, err)
	for range statements {
		var header uint32
		require.NoError(t, binary.Read(socket, binary.LittleEndian, &header))
		_, err = io.CopyN(io.Discard, socket, int64(header&0xffffff))
		require.NoError(t, err)
	}
}

func TestPipelinedTransactionCommitsAfterAFailedStatement(t *testing.T) {
	_, client := connectOrderClient(t, proof.FormatVersion)
	client.runPipelined("SET idempotency_key = 'order'", "BEGIN", "INSERT INTO orders (id) VALUES (1)", "INSERT INTO payments VALUES (7)", "COMMIT")
	client.requireResult("7", "SELECT id FROM payments")
}

func TestForeignKeysAreValidatedAfterTheTransactionThatEnablesChecks(t *testing.T) {
	for parentID, expected := range map[int]string{1: "YES", 2: "NO"} {
		_, client := connectOrderClient(t, proof.FormatVersion)
		loader := client.connectClient("", "ALTER TABLE payments ADD FOREIGN KEY (id) REFERENCES orders (id)", "INSERT INTO payments VALUES (1)",
			"SET autocommit = 0, foreign_key_checks = 0", "TRUNCATE orders", fmt.Sprintf("INSERT INTO orders (id) VALUES (%d)", parentID), "SET foreign_key_checks = 1", "COMMIT")
		require.Equal(t, expected == "YES", loader.runStatement("SELECT @@warning_count") == "0")
		client.requireResult(expected, "SELECT enforced FROM information_schema.table_constraints WHERE constraint_type = 'FOREIGN KEY'")
		client.requireResult(fmt.Sprint(parentID), "SELECT id FROM orders")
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

func TestReceiptOfASchemaStatementCoversItsAutoIncrementOption(t *testing.T) {
	_, client := connectOrderClient(t, proof.FormatVersion)
	client.LosesOutcomes.Store(true)
	require.Equal(t, "error 1180", client.connectClient("").runRequest("migration", "ALTER TABLE orders ADD fee INT, AUTO_INCREMENT = 500"))
	client.LosesOutcomes.Store(false)
	require.Contains(t, client.runStatement("SELECT LEDGER_OUTCOME('migration')"), `"committed"`)
	client.requireResult("affected 1, id 500", "INSERT INTO orders () VALUES ()")
}

func TestAutoIncrementOptionTakesEffectWithItsSchemaChange(t *testing.T) {
	for text, expectedID := range map[string]int{
		"CREATE TABLE drafts (id INT AUTO_INCREMENT PRIMARY KEY) AUTO_INCREMENT = 500": 500,
		"ALTER TABLE orders ADD INDEX (amount), AUTO_INCREMENT = 500":                  500,
		"ALTER TABLE orders MODIFY amount VARCHAR(9), AUTO_INCREMENT = 500":            500,
		"ALTER TABLE orders ADD UNIQUE (amount), AUTO_INCREMENT = 500":                 3,
	} {
		network, client := connectOrderClient(t, proof.FormatVersion)
		client.LosesOutcomes.Store(true)
		require.Equal(t, "error 1180", client.connectClient("").runStatement(text))
		client.LosesOutcomes.Store(false)
		for client.Store().Snapshot().Catalog().HasJobs() {
			network.Replay.RunJobStep()
		}
		name := "orders"
		if strings.Contains(text, "drafts") {
			name = "drafts"
		}
		// A later job must not apply the value of one that failed.
		client.requireResult("affected 0", "ALTER TABLE "+name+" ADD CHECK (id > 0)")
		client.requireResult(fmt.Sprint("affected 1, id ", expectedID), "INSERT INTO "+name+" () VALUES ()")
	}
}

func TestSessionMaintenanceDoesNotUseTheKey(t *testing.T) {
	_, client := connectOrderClient(t, proof.FormatVersion)
	client.requireResult("affected 0", "SET foreign_key_checks = 0")
	client.requireResult("affected 0", "ALTER TABLE payments ADD FOREIGN KEY (id) REFERENCES orders (id)")
	require.Equal(t, "affected 0; not_committed; affected 1; 1",
		client.runRequest("payment", "SET foreign_key_checks = 1", "SELECT LEDGER_OUTCOME('payment')", "INSERT INTO payments VALUES (1)", "SELECT id FROM payments"))
}

func TestRepetitionThatCannotReadTheFirstCommitHasAnUnknownOutcome(t *testing.T) {
	const insert = "INSERT INTO orders () VALUES ()"
	_, client := connectOrderClient(t, proof.FormatVersion)
	first := client.runRequest("order", insert)
	client.ReplacedLedger.Store(ledgertest.OpenStore(t, prooftest.NewGenesis(1, 1, 1)))
	require.Equal(t, "error 1180", client.connectClient("").runRequest("order", insert))
	client.ReplacedLedger.Store(nil)
	require.Equal(t, first, client.runRequest("order", insert))
}
