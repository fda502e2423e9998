package fault

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/test/fault/history"
)

// tableQueries are formatted with the statement's two table numbers and the transaction's ID.
var tableQueries = map[history.TableAction]string{
	history.InsertIntoTable: "INSERT INTO racing%[1]d VALUES (%[3]d)",
	history.TruncateTable:   "TRUNCATE racing%[1]d",
	history.DropTable:       "DROP TABLE racing%[1]d",
	history.SwapTables:      "RENAME TABLE racing%[1]d TO swapping, racing%[2]d TO racing%[1]d, swapping TO racing%[2]d",
	history.RenameTable:     "RENAME TABLE racing%[1]d TO racing%[2]d",
	history.CopyDefinition:  "CREATE TABLE racing%[2]d LIKE racing%[1]d",
}

var tableBodies = []func(*attempt) error{(*attempt).readRacingTable, (*attempt).changeStableTable, (*attempt).changeTransientTable}

// startTableClients starts clients of the tables' owner whose schema statements race with each other and with inserts.
func (s *Session) startTableClients(ctx context.Context, seed uint64) {
	for index, timeout := range []time.Duration{shortClientTimeout, shortClientTimeout, longClientTimeout} {
		c := s.newClient(seed+uint64(index), timeout)
		s.clients.Go(func() { c.runWorkload(ctx, s.replicas["party1"], tableBodies, meanThinkTime) })
	}
}

// tolerateNameError accepts the errors for an existing and for an absent table.
func tolerateNameError(err error) error {
	const tableExistsNumber, dropUnknownTableNumber, unknownTableNumber = 1050, 1051, 1146
	if slices.Contains([]int{tableExistsNumber, dropUnknownTableNumber, unknownTableNumber}, int(sqlclient.GetErrorNumber(err))) {
		return errRolledBack
	}
	return err
}

func (a *attempt) readRacingTable() error {
	statement := &history.TableStatement{Action: history.ReadTable, Table: a.random.IntN(history.RacingTableCount)}
	label, err := a.queryWithLabel(fmt.Sprint("SELECT id FROM racing", statement.Table), func(row *sqlclient.Row) {
		statement.Result.RowCount++
		statement.Result.Checksum += row.Int(0)
	})
	if err == nil {
		statement.Label, a.record.TableStatement = label, statement
	}
	return tolerateNameError(err)
}

func (a *attempt) recordTableStatement(action history.TableAction, table, other int) (query string) {
	a.record.TableStatement = &history.TableStatement{Action: action, Table: table, Other: other}
	return fmt.Sprintf(tableQueries[action], table, other, a.record.ID)
}

// changeStableTable runs a statement that is valid at any time, and repeats it under its idempotency key.
func (a *attempt) changeStableTable() error {
	tables := a.random.Perm(history.StableTableCount)
	action := DrawElement(a.random, []history.TableAction{history.InsertIntoTable, history.InsertIntoTable, history.SwapTables, history.TruncateTable})
	if err := a.useKeyBeforeEmptyTransaction(); err != nil {
		return err
	}
	a.repeatableWrite = a.recordTableStatement(action, tables[0], tables[1])
	if err := a.commit(a.repeatableWrite); err != nil {
		return err
	}
	if err := a.useKeyBeforeEmptyTransaction(); err != nil {
		return err
	}
	_, content, err := a.conn.Commit(a.repeatableWrite)
	if err != nil {
		return err
	}
	receipt, err := a.verifyReceipt(content)
	if err == nil {
		a.record.TableStatement.RepeatedPosition = receipt.Position
		a.Statistics.AddCount("repetitions of committed statements", 1)
	}
	return err
}

// useKeyBeforeEmptyTransaction sets a key that has to outlast a transaction without writes, which that of a hint does not.
func (a *attempt) useKeyBeforeEmptyTransaction() error {
	a.lookupKey = a.formatIdempotencyKey()
	err := setIdempotencyKey(a.conn, a.lookupKey)
	if err == nil {
		_, err = a.conn.Exec("BEGIN")
	}
	if err == nil {
		_, err = a.conn.Exec("ROLLBACK")
	}
	return err
}

// changeTransientTable sends the key and the write as one request, which a paused node may receive after LEDGER_OUTCOME has answered.
func (a *attempt) changeTransientTable() error {
	tables := a.random.Perm(history.RacingTableCount - history.StableTableCount)
	table, other := history.StableTableCount+tables[0], history.StableTableCount+tables[1]
	action := DrawElement(a.random, []history.TableAction{history.InsertIntoTable, history.RenameTable, history.DropTable, history.CopyDefinition})
	if action == history.CopyDefinition {
		table = DrawElement(a.random, []int{0, table})
	}
	a.lookupKey = a.formatIdempotencyKey()
	err := a.commit("SET idempotency_key = '" + a.lookupKey + "'; " + a.recordTableStatement(action, table, other))
	if err == nil {
		a.Statistics.AddCount("racing schema statements: "+string(action), 1)
	}
	return tolerateNameError(err)
}
