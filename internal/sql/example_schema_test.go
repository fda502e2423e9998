package sql_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/examples/trade"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/proof"
)

// startExampleNetwork returns connections that take a transaction as one text.
func startExampleNetwork(t *testing.T) (*sqltest.Network, partyConnections) {
	network, connections := sqltest.NewNetwork(t, nil), partyConnections{}
	for party := proof.PartyID(1); party <= 3; party++ {
		connections[party] = network.StartNode(party, nil).OpenDB("multiStatements=true")
	}
	sqltest.ExecuteAll(t, connections[1], sqlclient.SplitScript(trade.Schema)...)
	return network, connections
}

func formatTransaction(statements ...string) string {
	return "BEGIN; " + strings.Join(statements, "; ") + "; COMMIT"
}

func TestExampleSchemaRefusesCheats(t *testing.T) {
	const rival, supplier, buyer = 1, 2, 3
	network, connections := startExampleNetwork(t)
	// run replaces NOW() with the ledger's time, and ends the transaction that a failed statement leaves open.
	run := func(statements ...partyStatement) {
		t.Helper()
		now := "'" + network.Replay.Now.Time().Format(time.DateTime) + "'"
		for _, statement := range statements {
			statement.text = strings.ReplaceAll(statement.text, "NOW()", now)
			connections.runStatements(t, []partyStatement{statement, {statement.party, "ROLLBACK", succeeds}})
		}
	}
	const closeAsk = "UPDATE asks SET status = 'contracted' WHERE id = 1"
	const debit, credit = "UPDATE accounts SET balance = balance - 400 WHERE id = 3", "UPDATE accounts SET balance = balance + 400 WHERE id = 2"
	const payment = "UPDATE accounts SET balance = balance + 400, paid_contract_id = 1, paid_amount = 400 WHERE id = 2"
	const settle = "UPDATE contracts SET status = 'settled' WHERE id = 1"
	run([]partyStatement{
		{rival, "INSERT INTO accounts (id, party, name) VALUES (1, CURRENT_PARTY(), '')", succeeds},
		{supplier, "INSERT INTO accounts (id, party, name) VALUES (2, CURRENT_PARTY(), '')", succeeds},
		{buyer, "INSERT INTO accounts (id, party, name, balance) VALUES (3, CURRENT_PARTY(), '', 2000000)", isDenied},
		{buyer, "INSERT INTO accounts (id, party, name) VALUES (3, CURRENT_PARTY(), '')", succeeds},

		// Money is conserved.
		{supplier, "UPDATE accounts SET balance = balance + 5000000 WHERE id = 2", isDenied},
		{buyer, credit, isDenied},
		{supplier, formatTransaction(debit, credit), isDenied},
		{buyer, "UPDATE accounts SET balance = IF(id = 3, -2000000, 2000000) WHERE id > 1", sqlerror.CodeCheckViolated},
		{buyer, "INSERT INTO accounts (id, party, name) VALUES (4, CURRENT_PARTY(), '')", sqlerror.CodeDuplicateEntry},
		{supplier, "UPDATE accounts SET party = 'party2x' WHERE id = 3", isDenied},
		{supplier, "REPLACE INTO accounts (id, party, name) VALUES (2, 'party2', '')", isDenied},
		{rival, "DROP TABLE prices", isVote},
		{rival, "ALTER TABLE offers ADD CHECK (party <> 'party2')", isVote},

		// Offers arrive in time, and say when.
		{buyer, "INSERT INTO asks VALUES (1, CURRENT_PARTY(), 3, 7, 10, 45, 'open', NOW(), '', NOW() + INTERVAL 1 HOUR)", succeeds},
		{buyer, "INSERT INTO asks VALUES (2, CURRENT_PARTY(), 2, 7, 10, 45, 'open', NOW(), '', NOW() + INTERVAL 1 HOUR)", isDenied},
		{buyer, "INSERT INTO asks VALUES (2, CURRENT_PARTY(), 3, 7, 10, 45, 'open', NOW(), '', NOW() + INTERVAL 1 HOUR)", succeeds},
		{supplier, "INSERT INTO offers VALUES (1, CURRENT_PARTY(), 1, 2, 41, NOW(), '', 'party3')", succeeds},
		{supplier, "UPDATE offers SET unit_price = 40 WHERE id = 1", succeeds},
		{rival, "UPDATE offers SET unit_price = 44 WHERE id = 1", isDenied},
		{rival, "SELECT unit_price FROM offers WHERE id = 1", sqlerror.CodeUnreadableValue},
		{supplier, "SELECT price_limit FROM asks WHERE id = 1", sqlerror.CodeUnreadableValue},
		{rival, "INSERT INTO offers VALUES (2, CURRENT_PARTY(), 1, 1, 43, NOW(), '', 'party2')", isDenied},
		{supplier, "DELETE FROM offers WHERE id = 1", isDenied},
		{rival, "INSERT INTO offers VALUES (2, CURRENT_PARTY(), 1, 1, 43, '2020-01-01', '', 'party3')", isDenied},
		{rival, "INSERT INTO offers VALUES (2, CURRENT_PARTY(), 77, 1, 43, NOW(), '', 'party3')", isDenied},
		{rival, "INSERT INTO offers VALUES (2, CURRENT_PARTY(), 1, 1, 43, NOW(), '', 'party3')", succeeds},
		{rival, "INSERT INTO offers VALUES (3, CURRENT_PARTY(), 1, 1, 44, NOW(), '', 'party3')", sqlerror.CodeDuplicateEntry},
	}...)
	network.Replay.Now = network.Replay.Now.Add(time.Hour)
	run([]partyStatement{
		{rival, "INSERT INTO offers VALUES (3, CURRENT_PARTY(), 2, 1, 43, NOW(), '', 'party3')", isDenied},
		{rival, "UPDATE offers SET unit_price = 39 WHERE id = 2", isDenied},
		{buyer, "UPDATE asks SET closes_at = NOW() + INTERVAL 1 DAY", isDenied},

		// A contract has the parties and the quantity of an offer and its ask.
		{buyer, formatTransaction(closeAsk, "INSERT INTO contracts VALUES (1, 1, 1, 3, 1, 10, 400, 'proposed', NOW(), '', 'party3', 'party1')"), isDenied},
		{buyer, formatTransaction(closeAsk, "INSERT INTO contracts VALUES (1, 1, 1, 3, 2, 16, 640, 'proposed', NOW(), '', 'party3', 'party2')"), isDenied},
		{buyer, formatTransaction(closeAsk, "INSERT INTO contracts VALUES (1, 1, 1, 3, 2, 10, 400, 'signed', NOW(), '', 'party3', 'party2')"), isDenied},
		{buyer, "INSERT INTO contracts VALUES (1, 1, 1, 3, 2, 10, 400, 'proposed', NOW(), '', 'party3', 'party2')", isDenied},
		{buyer, formatTransaction("INSERT INTO contracts VALUES (1, 1, 1, 3, 2, 10, 400, 'proposed', NOW(), '', 'party3', 'party2')", closeAsk), succeeds},

		// Each side signs for itself, and the terms never change, also those of a later column.
		{rival, "ALTER TABLE contracts ADD penalty DECIMAL(12,2) NOT NULL DEFAULT 500", isVote},
		{buyer, "ALTER TABLE contracts ADD penalty DECIMAL(12,2) NOT NULL DEFAULT 500", succeeds},
		{supplier, "UPDATE contracts SET status = 'signed', penalty = 0 WHERE id = 1", isDenied},
		{supplier, "UPDATE contracts SET status = 'signed', amount = 40000 WHERE id = 1", isDenied},
		{supplier, "INSERT INTO shipments VALUES (1, 1, 6, NOW(), '')", isDenied},
		{buyer, "UPDATE contracts SET status = 'signed' WHERE id = 1", isDenied},
		{rival, "UPDATE contracts SET status = 'signed' WHERE id = 1", isDenied},
		{supplier, "UPDATE contracts SET status = 'signed' WHERE id = 1", succeeds},
		{buyer, "UPDATE contracts SET status = 'withdrawn' WHERE id = 1", isDenied},

		// Shipments stay within their contract.
		{supplier, "INSERT INTO shipments VALUES (1, 77, 100, NOW(), '')", isDenied},
		{rival, "INSERT INTO shipments VALUES (1, 1, 6, NOW(), '')", isDenied},
		{supplier, "INSERT INTO shipments VALUES (1, 1, 6, NOW(), '')", succeeds},
		{supplier, "INSERT INTO shipments VALUES (2, 1, 5, NOW(), '')", isDenied},
		{supplier, "INSERT INTO shipments VALUES (2, 1, 5, NOW(), ''), (3, 1, -1, NOW(), '')", sqlerror.CodeCheckViolated},
		{supplier, formatTransaction("INSERT INTO shipments VALUES (2, 1, 4, NOW(), '')", "UPDATE contracts SET status = 'shipped' WHERE id = 1"), succeeds},
		{rival, "INSERT INTO shipment_events VALUES (UNHEX(MD5('a')), 77, 'lost', NOW(), '')", isDenied},
		{rival, "INSERT INTO shipment_events VALUES (UNHEX(MD5('a')), 2, 'arrived', NOW(), '')", succeeds},

		// The seller settles, once it has a payment for the contract.
		{supplier, settle, isDenied},
		{buyer, "UPDATE accounts SET paid_contract_id = 1, paid_amount = 400 WHERE id = 2", isDenied},
		{buyer, payment, isDenied},
		{buyer, formatTransaction(debit, payment, "UPDATE accounts SET balance = 0 WHERE id > 1"), isDenied},
		{buyer, formatTransaction(debit, payment, settle), isDenied},
		{buyer, formatTransaction(debit, payment), succeeds},
		{rival, "SELECT amount FROM contracts", sqlerror.CodeUnreadableValue},
		{supplier, settle + " AND amount = (SELECT paid_amount FROM accounts WHERE id = 2)", succeeds},
	}...)
	require.Equal(t, "0.00,400.00,-400.00", sqltest.QueryText(t, connections[rival], "SELECT balance FROM accounts ORDER BY id"))
	require.Equal(t, "settled", sqltest.QueryText(t, connections[rival], "SELECT status FROM contracts"))
}

// A dump lists tables by name, so most of their rules read a table that does not exist yet.
func TestExampleSchemaSurvivesADump(t *testing.T) {
	network, connections := startExampleNetwork(t)
	db := connections[2]
	db.SetMaxOpenConns(1)
	names := strings.Split(sqltest.QueryText(t, db, "SHOW TABLES"), ",")
	require.True(t, slices.IsSorted(names))
	sqltest.ExecuteAll(t, db, "CREATE DATABASE copy POLICY (SELECT BY ALL, INSERT BY ALL, UPDATE BY ALL, DELETE BY ALL)",
		"USE copy", "SET foreign_key_checks = 0, unique_checks = 0, time_zone = '+02:00'")
	for _, name := range names {
		var definition string
		require.NoError(t, db.QueryRow("SHOW CREATE TABLE trade."+name).Scan(new(string), &definition))
		sqltest.ExecuteAll(t, db, definition)
	}
	objects := network.Replay.Store.Snapshot().Catalog()
	for _, name := range names {
		expected, actual := objects.FindSchema("trade", name).Policy, objects.FindSchema("copy", name).Clone().Policy
		for index := range actual.Sources {
			actual.Sources[index].Database = strings.Replace(actual.Sources[index].Database, "copy", "trade", 1)
		}
		for index := range actual.ConfidentialRules {
			actual.ConfidentialRules[index].ID = expected.ConfidentialRules[index].ID
		}
		require.Equal(t, expected, actual, name)
	}
	require.Empty(t, sqltest.QueryText(t, db, "SELECT problem FROM ledger.suspect_checks"))
}
