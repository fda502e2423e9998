package sql_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	sqlserver "github.com/vinterhall/vinterdb/internal/sql"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/internal/txn"
)

// leakingStatements write and read the secrets $N and $T in every statement form. Each must succeed, or be refused if it starts with "!".
var leakingStatements = []string{
	"INSERT INTO deals VALUES (1, 'party1', 'party2', $N, '$T', 0), (2, 'party1', NULL, $N + 1, CONCAT('$T', 2), 0)",
	"INSERT INTO deals SET id = 3, seller = 'party1', price = $N, terms = '$T'",
	"INSERT IGNORE INTO deals VALUES (3, 'party1', NULL, $N, '$T', 0), (4, 'party1', NULL, $N, '$T', 0)",
	"REPLACE INTO deals VALUES (4, 'party1', NULL, $N + 4, '$T', 0)",
	"INSERT INTO deals VALUES (4, 'party1', NULL, $N, '$T', 0) ON DUPLICATE KEY UPDATE price = VALUES(price) + $N, status = status + 1",
	"INSERT INTO deals SELECT 5, seller, buyer, price + $N, '$T', 0 FROM deals WHERE id = 1",
	"INSERT INTO deals VALUES (6, 'party1', NULL, $N + (SELECT total FROM lookups WHERE id = 1), '$T', 0)",
	"LOAD DATA LOCAL INFILE 'Reader::$T' INTO TABLE deals (id, seller, @price, terms) SET price = @price",
	"UPDATE deals SET price = $N + 9 WHERE id = 2",
	"UPDATE deals SET price = price + $N, status = status + 1 WHERE id = 2",
	"UPDATE deals SET terms = CONCAT('$T', (SELECT total FROM lookups WHERE id = 1)) WHERE id = 2",
	"UPDATE deals SET status = status + 1 WHERE id = 1 AND price = $N AND terms = '$T'",
	"UPDATE deals SET buyer = 'party2' WHERE id = 3",
	"UPDATE deals SET id = 30 WHERE id = 3",
	"BATCH LIMIT 2 UPDATE deals SET price = price + 1 WHERE price > $N",
	"DELETE FROM deals WHERE id = 30 AND terms = '$T'",

	// The secret selects rows, which must not make it a key or a bound.
	"UPDATE lookups SET total = total + 1 WHERE id = 1 AND EXISTS (SELECT 1 FROM deals WHERE id = 1 AND price = $N)",
	"INSERT INTO lookups SELECT 2, 0, '' FROM deals WHERE id = 1 AND price = $N",
	"UPDATE lookups l JOIN deals d ON d.id = l.id SET l.total = l.total + 1 WHERE d.id = 1 AND d.terms = '$T'",
	"SELECT l.id FROM deals d JOIN lookups l ON l.id = d.price WHERE d.id = 1",
	"SELECT l.id FROM deals d LEFT JOIN lookups l ON l.id > d.price WHERE d.id = 1",
	"SELECT l.id FROM (SELECT price + 0 AS derived FROM deals WHERE id = 1 LIMIT 1) d JOIN lookups l ON l.id = derived",
	"SELECT l.id FROM own_view d JOIN lookups l ON l.name LIKE CONCAT(d.terms, '%') WHERE d.id = 1",
	"SELECT id FROM lookups WHERE id = (SELECT price FROM deals WHERE id = 1)",
	"SELECT id FROM lookups WHERE id IN (SELECT MAX(price) FROM deals WHERE id = 1)",
	"SELECT id FROM lookups l WHERE EXISTS (SELECT 1 FROM (SELECT SUM(price) AS s FROM deals WHERE id = 1) d WHERE d.s = l.id)",
	"SELECT id FROM deals WHERE id = 1 AND price IN (SELECT id FROM lookups)",
	"SELECT (SELECT total FROM lookups WHERE name = d.terms) FROM deals d WHERE id = 1",
	"WITH d AS (SELECT price FROM deals WHERE id = 1) SELECT l.id FROM d, d AS e, lookups l WHERE l.id BETWEEN d.price AND e.price",
	"WITH RECURSIVE r (n) AS (SELECT price FROM deals WHERE id = 1 UNION SELECT l.id FROM r JOIN lookups l ON l.id = r.n) SELECT * FROM r",
	"SELECT l.id FROM (SELECT 1 AS n UNION ALL SELECT price FROM deals WHERE id = 1) u JOIN lookups l ON l.id = u.n",
	"SELECT l.id FROM (SELECT FIRST_VALUE(price) OVER () AS n FROM deals WHERE id = 1) w JOIN lookups l ON l.id = w.n",
	"SELECT l.id FROM deals d, JSON_TABLE(JSON_ARRAY(d.price), '$[*]' COLUMNS (n BIGINT PATH '$')) j, lookups l WHERE d.id = 1 AND l.id = j.n",
	"SELECT l.id FROM LEDGER_HISTORY('deals', 1) h JOIN lookups l ON l.id = h.price",
	"SELECT l.id FROM LEDGER_HISTORY('deals', 1) h JOIN lookups l ON l.name = h.ledger_new_row->>'$.terms'",
	"SELECT id FROM deals WHERE id < 3 AND price >= $N LIMIT 1 FOR UPDATE",
	"SELECT price, terms INTO @number, @text FROM deals WHERE id = 1",
	"SELECT id FROM lookups WHERE id = @number OR name = @text",
	"DELETE FROM lookups WHERE id = @number",
	"UPDATE lookups SET total = total + 1 WHERE id = 1 AND total < @number",
	"UPDATE deals SET price = @number + 7 WHERE id = 2",

	"!UPDATE lookups SET total = total + @number WHERE id = 1",
	"!INSERT INTO lookups VALUES (3, 0, @text)",
	"!INSERT INTO lookups SELECT price, 0, '' FROM deals WHERE id = 1",
	"!INSERT INTO lookups VALUES (1, 0, '') ON DUPLICATE KEY UPDATE total = (SELECT price FROM deals WHERE id = 1)",
	"!INSERT INTO lookups (id) WITH d AS (SELECT price FROM deals WHERE id = 1) SELECT price FROM d",
	"!INSERT INTO lookups (id) WITH RECURSIVE r (a, b) AS (SELECT 3, price FROM deals WHERE id = 1 UNION SELECT b, b FROM r) SELECT a FROM r",
	"!INSERT INTO lookups (id) SELECT n FROM JSON_TABLE(JSON_ARRAY(@number), '$[*]' COLUMNS (n BIGINT PATH '$')) j",
	"!INSERT INTO lookups (id, name) SELECT 3, ledger_new_row->>'$.terms' FROM LEDGER_HISTORY('deals', 1)",
	"!UPDATE deals SET status = price WHERE id = 1",
	"!LOAD DATA LOCAL INFILE 'Reader::$T' INTO TABLE lookups (id, @a, @b, @c) SET name = @text",
	"!SELECT * FROM LEDGER_HISTORY('lookups', @number)",
	"!SELECT GET_LOCK(@text, 0)",
	"!SET idempotency_key = @text",
}

// observedNode records what a node shows to other parties, without the bytes that are random.
type observedNode struct {
	*sqltest.Node
	t            *testing.T
	secretText   string
	observations []string
}

func (node *observedNode) Commit(ctx context.Context, request txn.CommitRequest) (txn.CommitResult, error) {
	body, err := txbody.Decode(bytes.Clone(request.Body))
	assert.NoError(node.t, err)
	assert.NotContains(node.t, string(request.Body), node.secretText)
	masked, randomParts := bytes.Clone(request.Body), [][]byte{body.RequestRecord}
	for _, access := range body.Tables {
		schema := node.Store().Snapshot().Catalog().GetSchema(access.ID)
		for _, write := range access.Writes {
			if cell, err := schema.DecodeValue(write.Row, max(schema.FindOrdinal("price"), 0)); err == nil && cell.IsSealed() {
				randomParts = append(randomParts, cell.Bytes())
			}
		}
	}
	for _, part := range randomParts {
		masked = bytes.Replace(masked, part, make([]byte, len(part)), 1)
	}
	observation := fmt.Sprintf("key %q, body %x, attachments", request.IdempotencyKey, masked)
	for _, attachment := range request.Attachments {
		assert.NotContains(node.t, string(attachment.Content), node.secretText)
		observation += fmt.Sprint(" ", len(attachment.Content))
	}
	result, err := node.Node.Commit(ctx, request)
	if len(body.Commands) == 0 {
		node.observations = append(node.observations, fmt.Sprintf("%s: %+v", observation, result.Outcome))
	}
	return result, err
}

func (node *observedNode) Scheduler() txn.Scheduler { return node }

func (node *observedNode) NewTransactionLocks() txn.TransactionLocks {
	return observedLocks{node.Node.NewTransactionLocks(), node}
}

type observedLocks struct {
	txn.TransactionLocks
	node *observedNode
}

func (txnLocks observedLocks) LockRows(ctx context.Context, progress txn.Progress, request txn.LockRequest) ([]txn.RowAccess, error) {
	for _, row := range request.Rows {
		txnLocks.node.observations = append(txnLocks.node.observations, fmt.Sprintf("lock %x, selection %x", row.Key, request.Selection))
	}
	return txnLocks.TransactionLocks.LockRows(ctx, progress, request)
}

// observeStatements returns for each statement what other parties see of it. A query runs in a transaction that writes, which publishes its reads.
func observeStatements(t *testing.T, statements []string, secretNumber, secretText string) (observations [][]string) {
	node := &observedNode{t: t, secretText: secretText}
	db := sqltest.NewNetwork(t, nil).StartNode(1, func(config *sqlserver.Config) {
		node.Node = config.Engine.Node.(*sqltest.Node)
		config.Engine.Node = node
	}).OpenDB("multiStatements=true")
	db.SetMaxOpenConns(1)
	mysql.RegisterReaderHandler(secretText, func() io.Reader { return strings.NewReader("7\tparty1\t" + secretNumber + "\t" + secretText + "\n") })
	defer mysql.DeregisterReaderHandler(secretText)
	sqltest.ExecuteAll(t, db,
		"CREATE TABLE deals (id INT PRIMARY KEY, seller VARCHAR(64), buyer VARCHAR(64), price BIGINT, terms VARCHAR(99), status BIGINT) POLICY (SELECT (price, terms) BY (seller, buyer))",
		"CREATE TABLE lookups (id BIGINT PRIMARY KEY, total BIGINT, name VARCHAR(99), KEY (name))",
		"CREATE VIEW own_view AS SELECT * FROM deals",
		"INSERT INTO lookups VALUES (0, 0, ''), (1, 0, '')",
		"SET ledger_publish_conditions = 1")
	for _, statement := range statements {
		text, isRefused := strings.CutPrefix(strings.NewReplacer("$N", secretNumber, "$T", secretText).Replace(statement), "!")
		if !isRefused && (strings.HasPrefix(text, "SELECT") || strings.HasPrefix(text, "WITH")) {
			text = formatTransaction(text, "UPDATE lookups SET total = total + 1 WHERE id = 0")
		}
		node.observations = nil
		if _, err := db.Exec(text); isRefused {
			assert.ErrorContains(t, err, "Error 1142", statement)
		} else {
			require.NoError(t, err, statement)
		}
		observations = append(observations, node.observations)
	}
	return observations
}

// Equal observations for different secrets also exclude hashes and other encodings, which a search for the secret would miss.
func TestOtherPartiesObserveTheSameForAnySecret(t *testing.T) {
	disclosures := []string{"UPDATE lookups SET total = DISCLOSE(@number) WHERE id = 1", "SELECT id FROM lookups WHERE id = DISCLOSE(@number)"}
	statements := append(leakingStatements[:len(leakingStatements):len(leakingStatements)], disclosures...)
	first := observeStatements(t, statements, "81726354", "first secret")
	second := observeStatements(t, statements, "90817263", "other secret")
	for index, statement := range statements {
		if index < len(leakingStatements) {
			assert.Equal(t, first[index], second[index], statement)
		} else {
			assert.NotEqual(t, first[index], second[index], statement)
		}
	}
}
