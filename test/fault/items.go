package fault

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/test/fault/history"
)

const (
	// Small transactions contend for the IDs up to lastContendedID. Bulk writes meet them only now and then.
	lastContendedID = 4096
	firstBulkID     = 3500
	// minBulkRowCount exceeds the size from which replay indexes a batch's rows on a second goroutine.
	minBulkRowCount = 2100
	bulkThinkTime   = 200 * time.Millisecond
	// Padding rows make the table large enough for a parallel scan. They have negative IDs, and no statement matches them.
	paddingRowCount = 16384
	paddingValue    = 1 << 41
)

var itemColumns = [2]string{"quantity", "price"}

var itemBodies = []func(*attempt) error{
	(*attempt).upsertItem, (*attempt).upsertItem, (*attempt).upsertItem, (*attempt).upsertItem, (*attempt).upsertItem,
	(*attempt).upsertItem, (*attempt).mixItemStatements, (*attempt).sumItems,
}

// startItemClients starts clientCount clients without think time, spread over the replica nodes, one that writes in bulk,
// and one that scans the table.
func (s *Session) startItemClients(ctx context.Context, seed uint64, clientCount int) {
	replicas := s.Network.ListNodes(proof.RoleReplica)
	for index := range clientCount {
		c := s.newClient(seed+uint64(index), longClientTimeout)
		if c.random.IntN(8) == 0 {
			c.timeout = shortClientTimeout
		}
		s.clients.Go(func() { c.runWorkload(ctx, []cluster.Node{replicas[index%len(replicas)]}, itemBodies, 0) })
	}
	c := s.newClient(seed+uint64(clientCount), 2*shortClientTimeout)
	s.clients.Go(func() {
		c.runWorkload(ctx, replicas, []func(*attempt) error{(*attempt).writeItemsInBulk, (*attempt).sumAllItems}, bulkThinkTime/2)
	})
	scanner := s.newClient(seed+uint64(clientCount)+1, 2*shortClientTimeout)
	s.clients.Go(func() {
		scanner.runWorkload(ctx, replicas, []func(*attempt) error{(*attempt).scanItems}, bulkThinkTime/2)
	})
}

func formatPaddingInsert() string {
	rows := make([]string, paddingRowCount)
	for index := range rows {
		rows[index] = fmt.Sprintf("(%d, %d, %[2]d)", -1-index, paddingValue)
	}
	return "INSERT INTO items VALUES " + strings.Join(rows, ", ")
}

// drawItemStatement returns a statement on rowCount IDs between firstID and lastID. Low IDs are far more frequent.
func (a *attempt) drawItemStatement(firstID, lastID, rowCount int64, actions ...history.ItemAction) history.ItemStatement {
	first := firstID + a.random.Int64N(1+a.random.Int64N(lastID-firstID-rowCount+2))
	return history.ItemStatement{
		Action: DrawElement(a.random, actions), First: first, Last: first + rowCount - 1,
		Column: a.random.IntN(len(itemColumns)), Operand: (1 + a.random.Int64N(9)) * DrawElement(a.random, []int64{-1, 1}),
	}
}

func (a *attempt) drawContendedStatement(actions ...history.ItemAction) history.ItemStatement {
	return a.drawItemStatement(1, lastContendedID, DrawElement(a.random, []int64{1, 1, 1, 4, 20, 100}), actions...)
}

func formatItemStatement(statement history.ItemStatement) string {
	column, source := itemColumns[statement.Column], "items"
	if statement.IsHistorical {
		source = fmt.Sprint("items AS OF ", statement.Height)
	}
	condition := fmt.Sprintf("BETWEEN %d AND %d", statement.First, statement.Last)
	if statement.First == statement.Last {
		condition = fmt.Sprint("= ", statement.First)
	}
	switch statement.Action {
	case history.SumByID:
		return fmt.Sprintf("SELECT COUNT(*), SUM(id * %s) FROM %s WHERE id %s", column, source, condition)
	case history.SumByIndex:
		return fmt.Sprintf("SELECT COUNT(*), SUM(id * %s) FROM %s WHERE quantity %s", column, source, condition)
	case history.SumByScan:
		return fmt.Sprintf("SELECT COUNT(*), SUM(id * %s) FROM %s WHERE price < %d", column, source, paddingValue)
	case history.UpdateItems:
		return fmt.Sprintf("UPDATE items SET %[1]s = %[1]s + %d WHERE id %s", column, statement.Operand, condition)
	case history.DeleteItems:
		return "DELETE FROM items WHERE id " + condition
	}
	var rows []string
	for id := statement.First; id <= statement.Last; id++ {
		rows = append(rows, fmt.Sprintf("(%d, %d, %[2]d)", id, id+statement.Operand))
	}
	query := "INSERT INTO items VALUES " + strings.Join(rows, ", ")
	if statement.Action == history.UpsertItems {
		query += fmt.Sprintf(" ON DUPLICATE KEY UPDATE %[1]s = %[1]s + %d", column, statement.Operand)
	}
	return query
}

// runItemStatements runs and records statements, up to the first that fails.
func (a *attempt) runItemStatements(statements ...history.ItemStatement) (err error) {
	for _, statement := range statements {
		query, result := formatItemStatement(statement), new(history.ItemResult)
		var label history.Label
		if statement.IsWrite() {
			result.RowCount, err = a.conn.Exec(query)
		} else {
			label, err = a.queryWithLabel(query, func(row *sqlclient.Row) {
				result.RowCount = row.Int(0)
				if result.RowCount > 0 {
					result.Checksum = row.Int(1)
				}
			})
		}
		if err != nil {
			return err
		}
		statement.Result = result
		if !statement.IsHistorical {
			statement.Label = label
		}
		a.record.ItemStatements = append(a.record.ItemStatements, statement)
	}
	return nil
}

// commitItemStatements runs statements in one transaction. Most deletes are followed by an insert of the same keys.
func (a *attempt) commitItemStatements(statements ...history.ItemStatement) error {
	err := a.beginTransaction(true)
	for index := 0; index < len(statements) && err == nil; index++ {
		statement := statements[index]
		if err = a.runItemStatements(statement); err == nil && statement.Action == history.DeleteItems && a.random.IntN(4) != 0 {
			statement.Action = history.InsertItems
			err = a.runItemStatements(statement)
		}
	}
	if err != nil {
		return err
	}
	return a.commit("COMMIT")
}

func (a *attempt) mixItemStatements() error {
	statements := make([]history.ItemStatement, 2+a.random.IntN(3))
	for index := range statements {
		statements[index] = a.drawContendedStatement(history.SumByID, history.SumByID, history.SumByIndex)
		if a.random.IntN(len(statements)+1) <= index {
			statements[index] = a.drawContendedStatement(history.UpdateItems, history.DeleteItems, history.UpsertItems)
			statements[index].Last = min(statements[index].Last, statements[index].First+19)
		}
	}
	return a.commitItemStatements(statements...)
}

func (a *attempt) writeItemsInBulk() error {
	rowCount := minBulkRowCount + a.random.Int64N(minBulkRowCount)
	statement := a.drawItemStatement(firstBulkID, history.MaxItemID, rowCount, history.UpdateItems, history.DeleteItems, history.UpsertItems)
	if statement.Action == history.UpsertItems {
		return a.writeInAutocommit(statement)
	}
	return a.commitItemStatements(statement)
}

func (a *attempt) upsertItem() error {
	return a.writeInAutocommit(a.drawItemStatement(1, lastContendedID, 1, history.UpsertItems))
}

func (a *attempt) writeInAutocommit(statement history.ItemStatement) error {
	if err := a.useIdempotencyKey(); err != nil {
		return err
	}
	a.record.ItemStatements = []history.ItemStatement{statement}
	query := formatItemStatement(statement)
	if a.random.IntN(2) == 0 {
		a.repeatableWrite = query
	}
	err := a.commit(query)
	if err == nil {
		a.record.ItemStatements[0].Result = &history.ItemResult{RowCount: a.affectedRows}
	}
	return err
}

func (a *attempt) sumItems() error {
	return a.readItems(a.drawItemStatement(1, history.MaxItemID, 1+a.random.Int64N(50), history.SumByID, history.SumByIndex))
}

// scanItems scans in autocommit, or before a write, whose commit must then conflict with any change that the scan missed.
func (a *attempt) scanItems() error {
	scan := a.drawItemStatement(1, history.MaxItemID, history.MaxItemID, history.SumByScan)
	if a.random.IntN(3) == 0 {
		return a.commitItemStatements(scan, a.drawItemStatement(1, lastContendedID, 1, history.UpsertItems))
	}
	return a.readItems(scan)
}

// readItems reads the current rows, or those at any earlier height.
func (a *attempt) readItems(statement history.ItemStatement) error {
	if a.random.IntN(8) == 0 {
		height, err := a.conn.QueryInt("SELECT LEDGER_HEIGHT()")
		if err != nil {
			return err
		}
		statement.Label = history.Label{Height: uint64(max(a.schemaHeight, height-a.random.Int64N(1+a.random.Int64N(height)))), IsHistorical: true}
	}
	return a.runItemStatements(statement)
}

// sumAllItems reads one column through the primary index and the other through the secondary index.
func (a *attempt) sumAllItems() error {
	column := a.random.IntN(len(itemColumns))
	return a.commitItemStatements(
		history.ItemStatement{Action: history.SumByID, First: 1, Last: history.MaxItemID, Column: column},
		history.ItemStatement{Action: history.SumByIndex, First: -1 << 40, Last: 1 << 40, Column: 1 - column})
}
