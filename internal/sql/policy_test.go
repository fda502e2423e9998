package sql_test

import (
	"database/sql"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	succeeds sqlerror.Code = 0
	isDenied               = sqlerror.CodeTableAccessDenied
)

// partyStatement expects only an error number, because either the origin or replay can refuse a write.
type partyStatement struct {
	party    proof.PartyID
	text     string
	expected sqlerror.Code
}

// partyConnections has a connection pool for each of three parties.
type partyConnections map[proof.PartyID]*sql.DB

func connectParties(t *testing.T) partyConnections {
	return connectNetwork(sqltest.NewNetwork(t, nil))
}

func connectNetwork(network *sqltest.Network) partyConnections {
	connections := partyConnections{}
	for party := proof.PartyID(1); party <= 3; party++ {
		connections[party] = network.StartNode(party, nil).OpenDB("")
	}
	return connections
}

func (connections partyConnections) runStatements(t *testing.T, statements []partyStatement) {
	t.Helper()
	for _, statement := range statements {
		_, err := connections[statement.party].Exec(statement.text)
		if statement.expected == succeeds {
			require.NoError(t, err, statement.text)
		}
		require.EqualValues(t, statement.expected, sqlclient.GetErrorNumber(err), "%s: %v", statement.text, err)
	}
}

func TestPolicyChecksRestrictEveryKindOfWrite(t *testing.T) {
	connections := connectParties(t)
	connections.runStatements(t, []partyStatement{
		{1, `CREATE TABLE deals (id INT PRIMARY KEY, buyer VARCHAR(20), seller VARCHAR(20), amount DECIMAL(8,2), state ENUM('open', 'signed'), note TEXT) POLICY (
			INSERT CHECK (CURRENT_PARTY() IN (buyer, NEW.seller) AND state = 'open'),
			UPDATE CHECK (CURRENT_PARTY() IN (OLD.buyer, OLD.seller) AND NEW.buyer = OLD.buyer AND NEW.amount = OLD.amount),
			DELETE CHECK (OLD.state = 'open'), ALTER BY OWNER)`, succeeds},
		{2, "INSERT INTO deals VALUES (1, 'party2', 'party3', 400, 'open', ''), (2, 'party2', 'party3', 5, 'open', '')", succeeds},
		{1, "INSERT INTO deals VALUES (3, 'party2', 'party3', 400, 'open', '')", isDenied},
		{1, "INSERT INTO deals VALUES (1, 'party1', '', 1, 'open', '') ON DUPLICATE KEY UPDATE note = 'x'", isDenied},
		{1, "UPDATE deals SET note = 'x' WHERE id = 1", isDenied},
		{1, "UPDATE deals SET note = MD5(note)", isDenied},
		{3, "UPDATE deals SET amount = amount + 1 WHERE id = 1", isDenied},
		{3, "UPDATE deals SET state = 'signed', note = MD5(note) WHERE id = 1", succeeds},
		{2, "DELETE FROM deals", isDenied},
		{2, "DELETE FROM deals WHERE id = 2", succeeds},

		// NULL is a violation, and text compares exactly.
		{1, "INSERT INTO deals VALUES (3, NULL, NULL, 1, 'open', '')", isDenied},
		{1, "INSERT IGNORE INTO deals VALUES (3, 'PARTY1', 'party2', 1, 'open', '')", isDenied},
		{3, "UPDATE deals SET buyer = 'Party2'", isDenied},

		// These delete the row and insert another.
		{2, "UPDATE deals SET id = 9", isDenied},
		{2, "REPLACE INTO deals VALUES (1, 'party2', 'party3', 1, 'open', '')", isDenied},

		// Checks follow the table's columns.
		{1, "ALTER TABLE deals DROP COLUMN amount", sqlerror.CodeColumnInUse},
		{1, "ALTER TABLE deals DROP COLUMN note, RENAME COLUMN amount TO total, ADD COLUMN reference INT FIRST", succeeds},
		{1, "ALTER TABLE deals MODIFY state VARCHAR(10)", succeeds},
		{3, "UPDATE deals SET total = 1", isDenied},
		{3, "DELETE FROM deals", isDenied},
		{3, "UPDATE deals SET state = 'open', reference = 7", isDenied},
		{3, "UPDATE deals SET state = 'open'", succeeds},
		{3, "DELETE FROM deals", succeeds},

		{1, "ALTER TABLE deals SET POLICY (UPDATE CHECK (total > 0))", sqlerror.CodeUnknownColumn},
		{1, "ALTER TABLE deals SET POLICY (INSERT CHECK (OLD.total > 0))", sqlerror.CodeUnknownColumn},
		{1, "ALTER TABLE deals SET POLICY (INSERT CHECK (RAND() < 0.5))", sqlerror.CodeNotSupported},
		{1, "ALTER TABLE deals SET POLICY (INSERT CHECK (TRUE), INSERT CHECK (FALSE))", sqlerror.CodeSyntax},
		{1, "ALTER TABLE deals SET POLICY (INSERT CHECK (total > 0", sqlerror.CodeSyntax},
	})
	require.Contains(t, sqltest.QueryText(t, connections[2], "SELECT policy FROM ledger.policies"), "NEW.total = OLD.total")
}

func newVersion3Network(t *testing.T) *sqltest.Network {
	genesis := prooftest.NewGenesis(3, 1, 3)
	prooftest.SetFormatVersion(genesis, 3)
	return sqltest.NewNetworkFromGenesis(t, genesis)
}

func TestCheckOfVersion3SurvivesTheActivation(t *testing.T) {
	const check = "UPDATE CHECK (NEW.amount >= OLD.amount)"
	network := newVersion3Network(t)
	connections := connectNetwork(network)
	connections.runStatements(t, []partyStatement{
		{1, "CREATE TABLE deals (id INT PRIMARY KEY, amount INT) POLICY (" + check + ")", succeeds},
		{1, "CREATE TABLE t (id INT PRIMARY KEY) POLICY (INSERT CHECK (EXISTS (SELECT 1 FROM deals WHERE id = NEW.id)))", sqlerror.CodeNotSupported},
		{1, "CREATE TABLE t (id INT PRIMARY KEY) POLICY (UPDATE COLUMNS ())", sqlerror.CodeNotSupported},
		{1, "CREATE TABLE t (id INT PRIMARY KEY) POLICY (TRANSACTION CHECK (SUM(NEW.id) = 0))", sqlerror.CodeNotSupported},
		{2, "INSERT INTO deals VALUES (1, 5)", succeeds},
	})
	network.Replay.ActivateFormat(4)
	connections.runStatements(t, []partyStatement{
		{1, "ALTER TABLE deals MODIFY amount BIGINT, ADD penalty INT", succeeds},
		{2, "UPDATE deals SET amount = 4", isDenied},
		{2, "UPDATE deals SET penalty = 0", isDenied},
		{1, "ALTER TABLE deals SET POLICY (" + check + ")", isVote},
		{2, "ALTER TABLE deals SET POLICY (" + check + ")", succeeds},
		{2, "UPDATE deals SET penalty = 0", succeeds},
		{1, "ALTER TABLE deals RENAME COLUMN amount TO total", isVote},
		{2, "ALTER TABLE deals RENAME COLUMN amount TO total", succeeds},
		{2, "UPDATE deals SET total = 4", isDenied},
	})
	require.True(t, network.Replay.Store.Snapshot().Catalog().FindSchema("trade", "deals").Policy.Checks[table.WriteUpdate].IsPrinted)
}

func TestPolicyCheckWithMisleadingTextIsListed(t *testing.T) {
	node := newVersion3Network(t).StartNode(1, nil)
	db := node.OpenDB("")
	const query = "SELECT constraint_name, check_clause FROM ledger.suspect_checks"
	sqltest.ExecuteAll(t, db, "CREATE TABLE deals (id INT PRIMARY KEY, amount INT) POLICY (UPDATE CHECK (NEW.amount > 0), ALTER BY OWNER)")
	require.Empty(t, sqltest.QueryText(t, db, query))

	snapshot := node.Store().Snapshot()
	schema := snapshot.Catalog().FindSchema("trade", "deals").Clone()
	schema.Policy.Checks[table.WriteUpdate].SQL = "NEW.amount = OLD.amount"
	body := txbody.Body{SnapshotHeight: snapshot.Height(), Commands: []txbody.Command{txbody.AlterTable{Schema: schema}}}
	_, err := node.Commit(t.Context(), txn.CommitRequest{Body: body.AppendEncoding(nil)})
	require.NoError(t, err)
	require.Equal(t, "UPDATE CHECK NEW.amount = OLD.amount", sqltest.QueryText(t, db, query))
}

func TestBoundOwnerNeedsAQuorumForReferentialActions(t *testing.T) {
	const foreignKey = " FOREIGN KEY (contract_id) REFERENCES contracts (id) "
	connectParties(t).runStatements(t, []partyStatement{
		{1, "CREATE TABLE contracts (id INT PRIMARY KEY)", succeeds},
		{1, "CREATE TABLE claims (id INT PRIMARY KEY, party VARCHAR(20) NOT NULL, contract_id INT, CONSTRAINT restricting" + foreignKey +
			", CONSTRAINT cascading" + foreignKey + "ON DELETE CASCADE) POLICY (OWNER COLUMN party)", succeeds},
		{1, "INSERT INTO contracts VALUES (1)", succeeds},
		{2, "INSERT INTO claims VALUES (1, 'party2', 1)", succeeds},
		{1, "ALTER TABLE claims DROP FOREIGN KEY restricting, ADD CONSTRAINT restricting" + foreignKey, isVote},
		{1, "ALTER TABLE claims ADD" + foreignKey + "ON UPDATE SET NULL", isVote},
		{1, "ALTER TABLE claims ADD FOREIGN KEY (id) REFERENCES contracts (id) ON DELETE CASCADE", isVote},
		{1, "ALTER TABLE claims ADD FOREIGN KEY (id) REFERENCES contracts (id)", isVote},
		{2, "DELETE FROM contracts", sqlerror.CodeRowIsReferenced},
	})
}

func TestDumpedTableKeepsInheritedRestrictionsInAnotherDatabase(t *testing.T) {
	connections := connectParties(t)
	sqltest.ExecuteAll(t, connections[1], "CREATE DATABASE bank POLICY (SELECT BY ALL, INSERT BY ('party2'))", "CREATE TABLE bank.balances (id INT PRIMARY KEY, amount INT)")
	var definition string
	require.NoError(t, connections[1].QueryRow("SHOW CREATE TABLE bank.balances").Scan(new(string), &definition))
	connections.runStatements(t, []partyStatement{
		{3, definition, succeeds},
		{1, "INSERT INTO balances VALUES (1, 10)", isDenied},
		{2, "INSERT INTO balances VALUES (1, 10)", succeeds},
		{2, "UPDATE balances SET amount = 999", isDenied},
		{3, "UPDATE balances SET amount = 11", succeeds},
	})
}

func TestPrintedPolicyStillBindsTheOwner(t *testing.T) {
	const narrowing = "ALTER TABLE events SET POLICY (INSERT BY OWNER, APPEND ONLY)"
	connections := connectParties(t)
	connections.runStatements(t, []partyStatement{
		{1, "CREATE TABLE events (id INT PRIMARY KEY) POLICY (INSERT BY ALL, APPEND ONLY)", succeeds}, {1, narrowing, isVote}, {2, narrowing, succeeds},
	})
	db := connections[1]
	var name, definition string
	require.NoError(t, db.QueryRow("SHOW CREATE TABLE events").Scan(&name, &definition))
	sqltest.ExecuteAll(t, db, strings.Replace(definition, "`events`", "`reloaded`", 1), "INSERT INTO reloaded VALUES (1)")
	assertStatementError(t, db, "DROP TABLE events", "Error 1644")
	assertStatementError(t, db, "DROP TABLE reloaded", "Error 1644")
	assertStatementError(t, db, "CREATE TABLE unrestricted (id INT) POLICY (BINDS OWNER)", "Error 1235")
	assertStatementError(t, db, "CREATE TABLE contradictory (id INT) POLICY (APPEND ONLY, BINDS OWNER, ALTER BY OWNER)", "Error 1064")
}
