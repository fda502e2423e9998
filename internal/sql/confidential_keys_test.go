package sql_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// countWritingTransactions includes the aborted ones.
func countWritingTransactions(t *testing.T, node *sqltest.Node, tableName string) (count int) {
	id := node.Store().Snapshot().Catalog().FindSchema("trade", tableName).ID
	for height := proof.Height(1); height <= node.Ledger().Height(); height++ {
		batch, err := node.Ledger().ReadBatch(height)
		require.NoError(t, err)
		for _, submission := range batch.Submissions {
			body, err := txbody.Decode(submission.Transactions[0].Body)
			require.NoError(t, err)
			for _, access := range body.Tables {
				if access.ID == id && len(access.Writes) > 0 {
					count++
				}
			}
		}
	}
	return count
}

func TestViolationOfARuleGivesNoKeyToTheNewReader(t *testing.T) {
	network := sqltest.NewNetwork(t, nil)
	connections, observer := connectNetwork(network), network.StartNode(3, nil)
	connections[2].SetMaxOpenConns(1)
	connections.runStatements(t, []partyStatement{
		{1, "CREATE TABLE tenders (id INT PRIMARY KEY, closes_at DATETIME)", succeeds},
		{1, "INSERT INTO tenders VALUES (7, '2100-01-01')", succeeds},
		{1, `CREATE TABLE bids (id INT PRIMARY KEY, bidder VARCHAR(64), buyer VARCHAR(64), price INT) POLICY (INSERT BY ALL, UPDATE BY ALL,
			SELECT (price) BY (bidder, buyer), INSERT CHECK (EXISTS (SELECT 1 FROM tenders WHERE id = NEW.id)),
			UPDATE CHECK (LEDGER_TIME() >= (SELECT closes_at FROM tenders WHERE id = NEW.id)))`, succeeds},
		{2, "INSERT INTO bids VALUES (7, 'party2', NULL, 4150)", succeeds},
		{2, "UPDATE bids SET buyer = 'party1'", isDenied},
		{2, "INSERT INTO bids VALUES (8, 'party2', 'party1', 4150)", isDenied},
		{2, "SET idempotency_key = 'early'", succeeds},
		{2, "BEGIN", succeeds},
		{2, "UPDATE bids SET buyer = 'party1'", succeeds},
		{2, "COMMIT", isDenied},
		{1, "SELECT price FROM bids", sqlerror.CodeUnreadableValue},
	})
	require.Equal(t, 1, countWritingTransactions(t, observer, "bids"))
	connections.runStatements(t, []partyStatement{
		{1, "UPDATE tenders SET closes_at = '2020-01-01'", succeeds},
		{2, "UPDATE bids SET buyer = 'party1'", succeeds},
	})
	require.Equal(t, "4150", sqltest.QueryText(t, connections[1], "SELECT price FROM bids"))
}

// The new reader could pass the opened bid to a rival, which can still bid by the ledger's time.
func TestFastClockDoesNotOpenABidBeforeTheDeadline(t *testing.T) {
	network := sqltest.NewNetwork(t, nil)
	bidder := network.StartNode(2, nil)
	bidder.KeyOrigin.ClockOffset = 2 * time.Hour
	db, deadline := bidder.OpenDB(""), network.Replay.GetNow().Add(time.Hour)
	db.SetMaxOpenConns(1)
	sqltest.ExecuteAll(t, db, fmt.Sprintf(`CREATE TABLE bids (id INT PRIMARY KEY, bidder VARCHAR(64), buyer VARCHAR(64), price INT)
		POLICY (SELECT (price) BY (bidder, buyer), UPDATE CHECK (LEDGER_TIME() >= '%s'))`, deadline.Time().UTC().Format(time.DateTime)),
		"INSERT INTO bids VALUES (7, 'party2', NULL, 4150)")
	_, err := db.Exec("UPDATE bids SET buyer = 'party1'")
	require.ErrorContains(t, err, "Error 1142")
	require.Equal(t, "1", sqltest.QueryText(t, db, "SELECT LAST_RECEIPT() IS NULL"))
	require.Equal(t, 1, countWritingTransactions(t, bidder, "bids"))

	network.Replay.Now = deadline
	sqltest.ExecuteAll(t, db, "UPDATE bids SET buyer = 'party1'")
	require.Equal(t, 2, countWritingTransactions(t, bidder, "bids"))
}

func TestKnownConflictGivesNoKeyToTheNewReader(t *testing.T) {
	for _, idempotencyKey := range []string{"", "add-bank"} {
		network := sqltest.NewNetwork(t, nil)
		connections, observer := connectNetwork(network), network.StartNode(3, nil)
		connections[2].SetMaxOpenConns(1)
		connections.runStatements(t, []partyStatement{
			{1, `CREATE TABLE deals (id INT PRIMARY KEY, seller VARCHAR(64), bank VARCHAR(64), price INT, status VARCHAR(9))
				POLICY (SELECT (price) BY (seller, bank))`, succeeds},
			{2, "INSERT INTO deals VALUES (1, 'party2', NULL, 4150, 'signed')", succeeds},
			{2, "SET idempotency_key = '" + idempotencyKey + "'", succeeds},
			{2, "BEGIN", succeeds},
			{2, "SELECT status FROM deals WHERE id = 1", succeeds},
			{2, "UPDATE deals SET bank = 'party3' WHERE id = 1", succeeds},
			{1, "UPDATE deals SET status = 'canceled' WHERE id = 1", succeeds},
			{2, "COMMIT", sqlerror.CodeConflict},
		})
		require.Equal(t, "1", sqltest.QueryText(t, connections[2], "SELECT LAST_RECEIPT() IS NULL"))
		require.Equal(t, 2, countWritingTransactions(t, observer, "deals"), "idempotency_key=%q", idempotencyKey)
	}
}

// An ORM saves a row by assigning its present values to all columns.
func TestAssigningUnchangedValuesKeepsAFixedPayload(t *testing.T) {
	const publicColumnCount = 130 // Columns share the bits of a table.ColumnSet.
	var definitions, assignments string
	for index := range publicColumnCount {
		definitions, assignments = definitions+fmt.Sprintf(", c%d INT DEFAULT 0", index), assignments+fmt.Sprintf(", c%d = c%d + 1", index, index)
	}
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	sqltest.ExecuteAll(t, db, `CREATE TABLE deals (id INT PRIMARY KEY, seller VARCHAR(64), price INT, note INT`+definitions+`)
		POLICY (INSERT BY OWNER, UPDATE BY OWNER, SELECT (price, note) BY (seller), UPDATE CHECK (NEW.price <=> OLD.price))`,
		"INSERT INTO deals (id, seller, price, note) VALUES (1, 'party1', 4150, 7)",
		"UPDATE deals SET seller = 'party1', price = 4150, note = 7"+assignments,
		"ALTER TABLE deals DROP note",
		"UPDATE deals SET seller = 'party1', price = 4150, c0 = 8",
		"UPDATE deals SET seller = 'party1', price = 1, price = 4150"+assignments)
	require.Equal(t, "4150 9 2", sqltest.QueryText(t, db, "SELECT price, c0, c129 FROM deals"))
}

func TestAssigningAReaderColumnRepairsABadWrap(t *testing.T) {
	network := sqltest.NewNetwork(t, nil)
	connections := connectNetwork(network)
	sqltest.ExecuteAll(t, connections[1], `CREATE TABLE deals (id INT PRIMARY KEY, seller VARCHAR(64), buyer VARCHAR(64), price INT)
		POLICY (INSERT BY ALL, UPDATE BY ALL, SELECT (price) BY (seller, buyer), UPDATE CHECK (NEW.price <=> OLD.price))`,
		"INSERT INTO deals VALUES (1, 'party1', 'party2', 4150)")
	snapshot := network.Replay.Store.Snapshot()
	schema := snapshot.Catalog().FindSchema("trade", "deals")
	key, rule := replaytest.EncodeKey(schema, table.PrimaryIndex, table.NewInt(1)), &schema.Policy.ConfidentialRules[0]
	row, err := snapshot.GetData(schema.ID, key)
	require.NoError(t, err)
	cell, err := schema.DecodeCellValue(row, rule)
	require.NoError(t, err)
	spoiled := []byte(cell.Text())
	spoiled[len(spoiled)-1] ^= 1
	network.Replay.CommitWrites(1, schema, txbody.Write{Kind: txbody.Update, Key: key, Row: table.AppendField(nil, rule.CellColumn, table.NewBytes(spoiled))})
	connections.runStatements(t, []partyStatement{
		{2, "SELECT price FROM deals", sqlerror.CodeUnreadableValue},
		{2, "SELECT price FROM deals WHERE IS_READABLE(price)", sqlerror.CodeUnreadableValue},
		{2, "SELECT price FROM deals WHERE price > 0 AND seller <> 'party1'", succeeds},
		{2, "UPDATE deals SET buyer = buyer WHERE id = 1", succeeds},
	})
	require.Equal(t, "4150", sqltest.QueryText(t, connections[2], "SELECT price FROM deals"))
}

func TestReaderCanExcludeEveryInvalidValueAndIsToldHow(t *testing.T) {
	network := sqltest.NewNetwork(t, nil)
	readerNode, writerNode := network.StartNode(1, nil), network.StartNode(2, nil)
	reader, hiding, writer := readerNode.OpenDB(""), readerNode.OpenDB("ledger_hide_invalid_values=1"), writerNode.OpenDB("")
	for name, rules := range map[string]string{"shown": "", "hidden": ", HIDE UNREADABLE ROWS"} {
		sqltest.ExecuteAll(t, reader, "CREATE TABLE "+name+" (id INT PRIMARY KEY, price INT) POLICY (SELECT (price) BY ('party1', 'party2')"+rules+")",
			"INSERT INTO "+name+" VALUES (1, 10), (3, 30)")
	}
	writerNode.InvalidatesPayloads.Store(true)
	sqltest.ExecuteAll(t, writer, "INSERT INTO shown VALUES (2, 20)", "INSERT INTO hidden VALUES (2, 20)")
	for _, query := range []string{
		"SELECT SUM(price) FROM shown WHERE price > 0 AND IS_READABLE(price)", "SELECT SUM(price) FROM hidden",
		"SELECT SUM(price) FROM (SELECT price FROM shown ORDER BY id LIMIT 5) AS first WHERE IS_READABLE(price)",
		"SELECT SUM(price) FROM LEDGER_CHANGES('hidden', 1, LEDGER_HEIGHT())",
	} {
		_, err := reader.Exec(query)
		require.ErrorContains(t, err, "its writer made it invalid; after SET ledger_hide_invalid_values = 1", query)
		require.Equal(t, "40", sqltest.QueryText(t, hiding, query), query)
	}
	_, err := hiding.Exec("SELECT SUM(price) FROM shown")
	require.ErrorContains(t, err, "Error 1143")
	require.Equal(t, "2", sqltest.QueryText(t, hiding, "SELECT id FROM shown WHERE NOT IS_READABLE(price)"))
	sqltest.ExecuteAll(t, hiding, "UPDATE hidden SET price = price + 1")
	sqltest.ExecuteAll(t, reader, "UPDATE hidden SET price = 100 WHERE id = 2")
	require.Equal(t, "142", sqltest.QueryText(t, hiding, "SELECT SUM(price) FROM hidden"))
}
