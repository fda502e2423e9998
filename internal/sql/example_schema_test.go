package sql_test

import (
	"testing"

	"github.com/vinterhall/vinterdb/examples/trade"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

func TestExampleSchemaResistsARival(t *testing.T) {
	const maker, supplier, bank = 1, 2, 3
	const forgedContract = "INSERT INTO contracts VALUES (2, 2, 99, 1, 2, 1, 9999999, "
	connections := connectParties(t)
	sqltest.ExecuteAll(t, connections[maker], sqlclient.SplitScript(trade.Schema)...)
	connections.runStatements(t, []partyStatement{
		{bank, "INSERT INTO accounts VALUES (1, CURRENT_PARTY(), 'bank', 2000000)", succeeds},
		{supplier, "INSERT INTO accounts VALUES (2, CURRENT_PARTY(), 'supplier', 0)", succeeds},
		{bank, "INSERT INTO asks VALUES (1, CURRENT_PARTY(), 1, 7, 10, 45, 'open', NOW(), '')", succeeds},
		{bank, "INSERT INTO contracts VALUES (1, 1, 1, 1, 2, 10, 400, 'proposed', NULL, NOW(), '', 'party3', 'party2')", succeeds},

		{supplier, "UPDATE accounts SET balance = balance - 1000000 WHERE id = 1", isDenied},
		{supplier, "UPDATE accounts SET balance = balance + 1000000 WHERE id = 2", isDenied},
		{supplier, "UPDATE accounts SET party = 'party2' WHERE id = 1", isDenied},
		{supplier, "REPLACE INTO accounts VALUES (1, 'party2', '', 0)", isDenied},
		{supplier, "INSERT INTO accounts VALUES (3, 'party3', '', -1000000)", isDenied},
		{supplier, "DELETE FROM asks WHERE party = 'party3'", isDenied},
		{maker, "DROP TABLE prices", isVote},

		// Each side signs for itself, and the terms never change.
		{supplier, forgedContract + "'signed', NULL, '2020-01-01', '', 'party2', 'party3')", isDenied},
		{supplier, forgedContract + "'proposed', NULL, '2020-01-01', '', 'party3', 'party2')", isDenied},
		{supplier, forgedContract + "'proposed', NULL, '2020-01-01', '', 'party2', 'party2')", isDenied},
		{supplier, forgedContract + "'proposed', NULL, '2020-01-01', '', 'party2', NULL)", isDenied},
		{supplier, "UPDATE contracts SET amount = 40000 WHERE id = 1", isDenied},
		{supplier, "UPDATE contracts SET status = 'signed', amount = 40000 WHERE id = 1", isDenied},
		{bank, "UPDATE contracts SET status = 'signed' WHERE id = 1", isDenied},
		{maker, "UPDATE contracts SET status = 'signed' WHERE id = 1", isDenied},
		{supplier, "UPDATE contracts SET status = 'signed' WHERE id = 1", succeeds},
		{bank, "UPDATE contracts SET status = 'withdrawn' WHERE id = 1", isDenied},
		{supplier, "UPDATE contracts SET status = 'shipped' WHERE id = 1", succeeds},
		{bank, "UPDATE accounts SET balance = balance - 400 WHERE id = 1", succeeds},
		{bank, "UPDATE accounts SET balance = balance + 400 WHERE id = 2", succeeds},
		{bank, "UPDATE contracts SET status = 'settled', payment_id = 1 WHERE id = 1", succeeds},
	})
}
