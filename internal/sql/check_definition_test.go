package sql_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

func TestPolicyKeepsAJSONColumnImmutable(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	sqltest.ExecuteAll(t, db, "CREATE TABLE contracts (id INT PRIMARY KEY, terms JSON, note INT) POLICY (UPDATE CHECK (NEW.terms <=> OLD.terms))",
		"INSERT INTO contracts VALUES (1, '[\"a\"]', 0)", "UPDATE contracts SET note = 1")
	for _, terms := range []string{`'["A"]'`, "NULL"} {
		require.Contains(t, formatResult(db.Exec("UPDATE contracts SET terms = "+terms)), "Error 1142")
	}
}

func TestCheckWithADoubleBoundAgreesWithAQuery(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	for _, condition := range []string{
		"amount < 1e12", "amount <> 1e12", "amount < 1e14", "amount <= 1e14", "1e14 < amount", "amount BETWEEN 1e14 AND 1e14", "amount NOT IN (1e12, 1e14)",
		"-amount >= -1e14", "-amount <> -1e12", "amount + 0 < 1e14", "1e14 < amount + 0", "amount + 0 BETWEEN 1e14 AND 1e14",
	} {
		sqltest.ExecuteAll(t, db, "DROP TABLE IF EXISTS prices", "CREATE TABLE prices (amount DECIMAL(19,4), CHECK ("+condition+"))")
		for _, amount := range []string{
			"999999999999.9999", "1000000000000.0000", "99999999999999.9921", "99999999999999.9922", "100000000000000.0078", "100000000000000.0079",
		} {
			expected := sqltest.QueryText(t, db, "SELECT IF("+condition+", 'affected 1', 'Error 3819') FROM (SELECT CAST("+amount+" AS DECIMAL(19,4)) AS amount) price")
			require.Contains(t, formatResult(db.Exec("INSERT INTO prices VALUES ("+amount+")")), expected, "%s for %s", condition, amount)
		}
	}
}

func TestValidChecksAreAccepted(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	db.SetMaxOpenConns(1)
	for _, test := range []struct{ zone, condition, change string }{
		{"+00:00", "created >= '2020-01-01'", "ALTER TABLE events MODIFY created DATETIME"},
		{"+00:00", "created >= '2020-01-01 02:00:00+02:00'", "ALTER TABLE events MODIFY created DATETIME(3)"},
		{"-05:00", "created BETWEEN '2020-01-01' AND '9999-12-31 23:59:59'", "ALTER TABLE events MODIFY created TIMESTAMP(3) NULL"},
		{"+05:00", "(created) >= ('2020-01-01')", "DO 1"},
	} {
		sqltest.ExecuteAll(t, db, "SET time_zone = '"+test.zone+"'", "DROP TABLE IF EXISTS events",
			"CREATE TABLE events (created TIMESTAMP NULL, CHECK ("+test.condition+"))", test.change, "INSERT INTO events VALUES ('2020-01-01 00:00:00')")
		assertStatementError(t, db, "INSERT INTO events VALUES ('2019-12-31 23:59:59')", "Error 3819")
		require.Equal(t, "0", sqltest.QueryText(t, db, "SELECT COUNT(*) FROM ledger.suspect_checks"))
	}
}

func TestUpsertThatUpdatesIgnoresInsertCheck(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	db.SetMaxOpenConns(1)
	// MD5, and IGNORE of several rows with AUTO_INCREMENT, prevent deferral.
	const update = " ON DUPLICATE KEY UPDATE stage = VALUES(stage), digest = MD5(digest)"
	for _, start := range []string{"DO 1", "BEGIN"} {
		sqltest.ExecuteAll(t, db, "DROP TABLE IF EXISTS contracts",
			"CREATE TABLE contracts (id INT PRIMARY KEY AUTO_INCREMENT, code INT UNIQUE, stage INT, digest CHAR(32)) POLICY (INSERT CHECK (stage = 0), UPDATE CHECK (NEW.stage < 9), ALTER BY OWNER)",
			"INSERT INTO contracts VALUES (1, 1, 0, '')", start)
		for _, test := range []struct{ statement, expected string }{
			{"INSERT INTO contracts VALUES (1, 5, 1, '')" + update, "affected 2"},
			{"INSERT INTO contracts VALUES (5, 1, 2, '')" + update, "affected 2"},
			{"INSERT INTO contracts VALUES (5, 1, 3, '') ON DUPLICATE KEY UPDATE stage = 3", "affected 2"},
			{"INSERT IGNORE INTO contracts VALUES (1, 1, 4, ''), (2, 2, 0, '')", "affected 1"},
			{"INSERT INTO contracts VALUES (1, 1, 9, '')" + update, "Error 1142"},
			{"INSERT INTO contracts VALUES (5, 5, 1, '')" + update, "Error 1142"},
			{"INSERT IGNORE INTO contracts VALUES (3, 3, 0, ''), (5, 5, 1, '')", "Error 1142"},
			{"REPLACE INTO contracts VALUES (1, 1, 1, '')", "Error 1142"},
		} {
			require.Contains(t, formatResult(db.Exec(test.statement)), test.expected, "%s after %s", test.statement, start)
		}
		sqltest.ExecuteAll(t, db, "COMMIT")
		require.Equal(t, "1:3,2:0", sqltest.QueryText(t, db, "SELECT GROUP_CONCAT(id, ':', stage ORDER BY id) FROM contracts"))
	}
}

func TestDeniedUpsertConflictsWithAnInsertOfItsKey(t *testing.T) {
	for _, row := range []string{"(1, 2, 0)", "(2, 1, 0)"} {
		connections := connectParties(t)
		connections[1].SetMaxOpenConns(1)
		connections.runStatements(t, []partyStatement{
			{1, "CREATE TABLE contracts (id INT PRIMARY KEY, code INT UNIQUE, stage INT) POLICY (INSERT CHECK (stage = 0))", succeeds},
			{1, "BEGIN", succeeds},
			{1, "INSERT INTO contracts VALUES (1, 1, 1) ON DUPLICATE KEY UPDATE stage = LENGTH(MD5(stage))", isDenied},
			{2, "INSERT INTO contracts VALUES " + row, succeeds},
			{1, "INSERT INTO contracts VALUES (9, 9, 0)", succeeds},
		})
		assertStatementError(t, connections[1], "COMMIT", "Error 1213")
	}
}

func TestBoundOwnerWidensTheOperandsOfAFloatSum(t *testing.T) {
	owner := connectParties(t)[1]
	sqltest.ExecuteAll(t, owner, "CREATE TABLE ranges (low INT, high INT, CHECK (low < high + 1e3)) POLICY (INSERT BY ALL, APPEND ONLY)",
		"ALTER TABLE ranges MODIFY low BIGINT", "ALTER TABLE ranges MODIFY high BIGINT", "INSERT INTO ranges VALUES (5000000999, 5000000000)")
	assertStatementError(t, owner, "INSERT INTO ranges VALUES (5000001000, 5000000000)", "Error 3819")
	assertStatementError(t, owner, "INSERT INTO ranges VALUES (4611686018427388903, 4611686018427387904)", "Error 1690")
	require.Equal(t, "0", sqltest.QueryText(t, owner, "SELECT COUNT(*) FROM ledger.suspect_checks"))
}

func TestUnchangedRowDoesNotFailUpdateCheckAtCommit(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	db.SetMaxOpenConns(1)
	sqltest.ExecuteAll(t, db, "CREATE TABLE bids (id INT PRIMARY KEY, price INT) POLICY (UPDATE CHECK (NEW.price > OLD.price))", "INSERT INTO bids VALUES (1, 5), (2, 0)")
	for _, update := range []string{
		"UPDATE bids SET price = 5 WHERE id = 1", "UPDATE bids SET price = GREATEST(price, 0)", "INSERT INTO bids VALUES (1, 0) ON DUPLICATE KEY UPDATE price = price",
	} {
		sqltest.ExecuteAll(t, db, "BEGIN", update, "UPDATE bids SET price = price + 1 WHERE id = 2", "COMMIT")
	}
	require.Equal(t, "5,3", sqltest.QueryText(t, db, "SELECT GROUP_CONCAT(price ORDER BY id) FROM bids"))
}
