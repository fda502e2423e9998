package fault

import (
	"context"
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/test/fault/history"
)

var constrainedTableNames = [history.ConstrainedTableCount]string{"contracts", "shipments", "notes"}

var constrainedTableDefinitions = []string{
	"CREATE TABLE contracts (id BIGINT PRIMARY KEY, value BIGINT NOT NULL UNIQUE)",
	"CREATE TABLE shipments (id BIGINT PRIMARY KEY, value BIGINT NOT NULL, FOREIGN KEY (value) REFERENCES contracts (id))",
	"CREATE TABLE notes (id BIGINT PRIMARY KEY, value BIGINT NOT NULL, FOREIGN KEY (value) REFERENCES contracts (id) ON DELETE CASCADE)",
}

// rowQueries are formatted with the statement's table name, ID and value.
var rowQueries = map[history.RowAction]string{
	history.InsertRow: "INSERT INTO %[1]s VALUES (%[2]d, %[3]d)",
	history.UpdateRow: "UPDATE %[1]s SET value = %[3]d WHERE id = %[2]d",
	history.DeleteRow: "DELETE FROM %[1]s WHERE id = %[2]d",
}

// startConstraintClients starts two clients per party, which compete for a few unique values and parent rows.
func (s *Session) startConstraintClients(ctx context.Context, seed uint64) {
	bodies := []func(*attempt) error{(*attempt).readConstrainedRows, (*attempt).changeConstrainedRow, (*attempt).changeConstrainedRow}
	for _, party := range s.Network.ListParties() {
		for _, timeout := range []time.Duration{shortClientTimeout, longClientTimeout} {
			seed++
			c := s.newClient(seed, timeout)
			s.clients.Go(func() { c.runWorkload(ctx, s.replicas[party], bodies, meanThinkTime/2) })
		}
	}
}

// readConstrainedRows reads through the indexes of the constraints.
func (a *attempt) readConstrainedRows() (err error) {
	const query = "SELECT source, id, value FROM (SELECT 0 AS source, id, value FROM contracts WHERE value > 0 UNION ALL " +
		"SELECT 1, id, value FROM shipments WHERE value > 0 UNION ALL SELECT 2, id, value FROM notes WHERE value > 0) AS constrained"
	statement := &history.ConstrainedStatement{Action: history.ReadRows}
	statement.Label, err = a.queryWithLabel(query, func(row *sqlclient.Row) {
		statement.Result[row.Int(0)][row.Int(1)] += row.Int(2) // A repeated row becomes a visible error.
	})
	if err == nil {
		a.record.ConstrainedStatement = statement
	}
	return err
}

func (a *attempt) changeConstrainedRow() error {
	const referencedParentNumber, missingParentNumber = 1451, 1452
	if err := a.useIdempotencyKey(); err != nil {
		return err
	}
	statement := &history.ConstrainedStatement{
		Action: DrawElement(a.random, []history.RowAction{history.InsertRow, history.UpdateRow, history.DeleteRow}),
		Table:  history.ConstrainedTable(a.random.IntN(int(history.ConstrainedTableCount))),
		ID:     1 + a.random.Int64N(history.ConstrainedKeyCount), Value: 1 + a.random.Int64N(history.ConstrainedKeyCount),
	}
	a.record.ConstrainedStatement = statement
	err := a.commit(fmt.Sprintf(rowQueries[statement.Action], constrainedTableNames[statement.Table], statement.ID, statement.Value))
	switch number := sqlclient.GetErrorNumber(err); {
	case number == duplicateKeyNumber || number == referencedParentNumber || number == missingParentNumber:
		a.Statistics.AddCount(fmt.Sprint("constraint violations refused with error ", number), 1)
		return errRolledBack
	case err == nil && a.affectedRows == 0 && a.record.Receipt == nil:
		a.record.ConstrainedStatement = nil
	case err == nil:
		a.Statistics.AddCount("commits on constrained tables", 1)
	}
	return err
}

// readFinalConstrainedRows follows readFinalState, so every node has applied the last commit.
func (s *Session) readFinalConstrainedRows() {
	c := s.newClient(0, clustertest.Timeout)
	defer c.closeConnections()
	for _, replica := range s.Network.ListNodes(proof.RoleReplica) {
		_, err := c.runTransaction(replica, (*attempt).readConstrainedRows)
		require.NoError(s.t, err, replica.Name)
	}
}
