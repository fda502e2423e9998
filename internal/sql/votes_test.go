package sql_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/proof"
)

const isVote = sqlerror.CodeVotePending

func TestListedStatementCompletesTheVote(t *testing.T) {
	connections := connectParties(t)
	sqltest.ExecuteAll(t, connections[1], "CREATE TABLE ports (id INT PRIMARY KEY) POLICY (ALTER BY QUORUM)", "CREATE VIEW summary AS SELECT 1",
		"CREATE TABLE shipments (id INT PRIMARY KEY, port_id INT, weight INT, note TEXT, KEY by_weight (weight)) POLICY (ALTER BY QUORUM)")
	for _, statement := range []string{
		"alter table shipments add carrier varchar(20) not null default 'a */ b' after id, add key (carrier(5))",
		"ALTER TABLE shipments RENAME COLUMN weight TO mass, DROP COLUMN note",
		"ALTER TABLE shipments MODIFY mass DECIMAL(8,2) FIRST",
		"ALTER TABLE shipments ADD CHECK (mass > 0), ADD FOREIGN KEY (port_id) REFERENCES ports (id)",
		"ALTER TABLE shipments DROP CHECK shipments_chk_1, DROP FOREIGN KEY shipments_ibfk_1, DROP KEY by_weight",
		"ALTER TABLE shipments DROP PRIMARY KEY, ADD PRIMARY KEY (carrier, id)",
		"ALTER TABLE shipments RENAME INDEX carrier TO by_carrier",
		"ALTER TABLE shipments COMMENT = 'it''s shared'",
		"ALTER TABLE shipments SET POLICY (DELETE BY OWNER, UPDATE CHECK (NEW.mass = OLD.mass), REFERENCES BY ALL, ALTER BY QUORUM)",
		"TRUNCATE shipments",
		"RENAME TABLE shipments TO swapping, ports TO shipments, swapping TO ports",
		"DROP VIEW summary",
		"DROP TABLE ports, shipments",
		"ALTER DATABASE trade COLLATE utf8mb4_bin",
		"ALTER DATABASE trade SET POLICY (CREATE BY ('party1'))",
	} {
		connections.runStatements(t, []partyStatement{{2, statement, isVote}})
		require.Equal(t, "party2 1", sqltest.QueryText(t, connections[3], "SELECT party, missing_votes FROM ledger.votes"), statement)
		sqltest.ExecuteAll(t, connections[3], sqltest.QueryText(t, connections[3], "SELECT statement FROM ledger.votes"))
		require.Empty(t, sqltest.QueryText(t, connections[3], "SELECT * FROM ledger.votes"), statement)
	}
}

func TestVoidVotesAreNotListed(t *testing.T) {
	connections := connectParties(t)
	connections.runStatements(t, []partyStatement{{1, "CREATE TABLE ports (id INT PRIMARY KEY)", succeeds}, {1, "CREATE VIEW summary AS SELECT 1", succeeds}})
	for _, test := range []struct{ vote, change string }{
		{"DROP TABLE `trade`.`ports`", "ALTER TABLE ports ADD name TEXT"},
		{"DROP VIEW `trade`.`summary`", "CREATE OR REPLACE VIEW summary AS SELECT 2"},
		{"DROP DATABASE `trade`", "DROP TABLE ports"},
	} {
		connections.runStatements(t, []partyStatement{{2, test.vote, isVote}})
		require.Equal(t, test.vote, sqltest.QueryText(t, connections[1], "SELECT statement FROM ledger.votes"))
		sqltest.ExecuteAll(t, connections[1], test.change)
		require.Empty(t, sqltest.QueryText(t, connections[1], "SELECT statement FROM ledger.votes"))
	}
}

func TestVotersAgreeOnTheTimeForExistingRows(t *testing.T) {
	network := sqltest.NewNetwork(t, nil)
	connections := connectNetwork(network)
	sqltest.ExecuteAll(t, connections[1], "CREATE TABLE ports (id INT PRIMARY KEY) POLICY (ALTER BY QUORUM)", "INSERT INTO ports VALUES (1)")
	const addition = "ALTER TABLE ports ADD created_at TIMESTAMP(6) NOT NULL DEFAULT CURRENT_TIMESTAMP(6), ADD opened_on DATE DEFAULT (CURRENT_DATE)"
	network.Replay.Now = proof.NewTimestamp(time.Now())
	connections.runStatements(t, []partyStatement{{1, addition, isVote}})
	proposal := sqltest.QueryText(t, connections[2], "SELECT statement FROM ledger.votes")
	network.Replay.Now = network.Replay.Now.Add(time.Hour)
	connections.runStatements(t, []partyStatement{{1, addition, isVote}, {2, addition, succeeds}})
	require.Contains(t, proposal, sqltest.QueryText(t, connections[3], "SELECT created_at FROM ports"))

	// No voter adopts a value that its own statement could not have yielded at the vote's ledger time.
	const backdated = "ALTER TABLE ports ADD closed_at TIMESTAMP(6) DEFAULT CURRENT_TIMESTAMP(6)"
	connections.runStatements(t, []partyStatement{{1, backdated, isVote}, {2, backdated, isVote}})
}
