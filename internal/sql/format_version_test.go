package sql_test

import (
	"testing"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func TestVersion2RefusesForeignKeyChangesThatItCannotStoreOrProtect(t *testing.T) {
	genesis := prooftest.NewGenesis(3, 1, 3)
	prooftest.SetFormatVersion(genesis, 2)
	network := sqltest.NewNetworkFromGenesis(t, genesis)
	connections := partyConnections{1: network.StartNode(1, nil).OpenDB("foreign_key_checks=0")}
	const addCascade = "ALTER TABLE berths ADD FOREIGN KEY (id) REFERENCES ports (id) ON DELETE CASCADE"
	const createChild = "CREATE TABLE cranes (yard INT, FOREIGN KEY (yard) REFERENCES yards (id))"
	connections.runStatements(t, []partyStatement{
		{1, "CREATE TABLE ports (id INT PRIMARY KEY)", succeeds},
		{1, "CREATE TABLE berths (id INT PRIMARY KEY, port INT, FOREIGN KEY (port) REFERENCES ports (id)) POLICY (APPEND ONLY)", succeeds},
		{1, "INSERT INTO berths VALUES (1, 1)", sqlerror.CodeNoReferencedRow},
		{1, "DROP TABLE ports", sqlerror.CodeNotSupported},
		{1, "TRUNCATE ports", sqlerror.CodeNotSupported},
		{1, createChild, sqlerror.CodeNotSupported},
		{1, addCascade, sqlerror.CodeNotSupported},
	})
	network.Replay.ActivateFormat(3)
	connections.runStatements(t, []partyStatement{{1, createChild, succeeds}, {1, addCascade, isVote}})
}
