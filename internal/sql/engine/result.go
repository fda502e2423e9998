package engine

import (
	"math"
	"slices"
	"strconv"
	"sync"

	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof"
)

func (session *Session) updateStatus() {
	conn := session.conn
	conn.Status &= wire.StatusMoreResults
	if session.IsAutocommit {
		conn.Status |= wire.StatusAutocommit
	}
	if session.isInTransaction() {
		conn.Status |= wire.StatusInTransaction
	}
	conn.WarningCount = uint16(len(session.warnings))
}

// getHeight returns the height that the statement reads. A row lock can raise it
// during the statement.
func (session *Session) getHeight() proof.Height {
	if session.isExport() {
		return session.engine.exportHeight
	}
	if session.batchHeight != 0 {
		return session.batchHeight
	}
	if session.transaction != nil {
		return session.transaction.Height()
	}
	return max(session.statement.height, session.statement.commit.Height)
}

// beginResultSet starts a result set that is labeled with the statement's height, and
// raises a warning if it is stale. Write the rows to the connection.
func (session *Session) beginResultSet(columns *wire.ColumnSet) {
	if statement := &session.statement; !statement.hasSnapshot && statement.commit.Position == 0 {
		statement.isStale = session.engine.node.BeginRead(session.Context())
		statement.height = session.engine.node.Store().Height()
	}
	suffix := strconv.AppendUint(append(make([]byte, 0, 32), '@'), uint64(session.getHeight()), 10)
	if session.statement.isStale {
		suffix = append(suffix, ":stale"...)
	}
	session.warnIfStale()
	session.updateStatus()
	session.conn.BeginResultSet(columns, wire.Label{Field: session.LabelField, Suffix: suffix})
}

// warnIfStale raises one warning, also for a statement that fails after its result set has begun.
func (session *Session) warnIfStale() {
	if session.statement.isStale && !slices.ContainsFunc(session.warnings, func(raised warning) bool { return raised.cause.Code == sqlerror.CodeStaleRead }) {
		session.addWarning("Warning", sqlerror.NewError(sqlerror.CodeStaleRead, "Stale read at ledger height %d: this node may lack newer transactions", session.getHeight()))
	}
}

// endResultSet completes a result set. foundRowCount becomes FOUND_ROWS().
func (session *Session) endResultSet(foundRowCount uint64) {
	session.affectedRowCount, session.foundRowCount = -1, foundRowCount
	session.updateStatus()
	session.conn.EndResultSet()
}

func newTextColumn(name string) wire.Column {
	return wire.Column{Name: name, Type: wire.TypeVarString, CollationID: wire.CollationUTF8, MaxLength: math.MaxUint16}
}

func newCountColumn(name string) wire.Column {
	return wire.Column{Name: name, Type: wire.TypeBigInt, CollationID: wire.CollationBinary, Flags: wire.FlagUnsigned, MaxLength: 20}
}

var receiptColumns = &wire.ColumnSet{Columns: []wire.Column{newCountColumn("affected_rows"), newCountColumn("last_insert_id"), newTextColumn("receipt")}}

var receiptBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// writeResult reports a successful statement that is not a query. If the statement
// committed and the session asked for receipts, the report is a row.
func (session *Session) writeResult(result dml.Result) error {
	commit := session.statement.commit
	if result.GeneratedID != 0 {
		session.lastInsertID = result.GeneratedID
	}
	session.affectedRowCount = int64(result.AffectedRows)
	if !session.statement.hasCommit || !session.ReturnsReceipts {
		session.warnIfStale()
		session.updateStatus()
		session.conn.WriteOK(result.OK)
		return nil
	}
	buffer := receiptBufferPool.Get().(*[]byte)
	defer receiptBufferPool.Put(buffer)
	receipt, err := session.engine.buildReceipt(buffer, commit.Position)
	if err != nil {
		return err
	}
	conn := session.conn
	session.beginResultSet(receiptColumns)
	conn.BeginRow()
	conn.AppendUint(result.AffectedRows)
	conn.AppendUint(result.LastInsertID)
	if receipt == nil {
		conn.AppendNull()
	} else {
		conn.AppendText(receipt)
	}
	if err := conn.EndRow(); err != nil {
		return err
	}
	conn.EndResultSet()
	return nil
}

// buildReceipt returns nil only for position 0, which means that there was nothing to write.
func (engine *Engine) buildReceipt(buffer *[]byte, position proof.Position) ([]byte, error) {
	if position == 0 {
		return nil, nil
	}
	receipt, err := engine.node.AppendReceipt((*buffer)[:0], position)
	if err != nil {
		return nil, newMissingReceiptError(position, err)
	}
	*buffer = receipt
	return receipt, nil
}

// newMissingReceiptError has the code of an unknown outcome, the only one that does not say that the transaction failed.
func newMissingReceiptError(position proof.Position, cause error) error {
	return sqlerror.NewError(sqlerror.CodeUnknownOutcome, "The transaction was ordered at position %d, but its receipt is unavailable: %v", position, cause)
}

// writeTextRows sends a small result set that the engine computed itself.
func (session *Session) writeTextRows(names []string, rows ...[]string) error {
	columns := make([]wire.Column, len(names))
	for index, name := range names {
		columns[index] = newTextColumn(name)
	}
	return session.writeRows(columns, rows)
}

func (session *Session) writeRows(columns []wire.Column, rows [][]string) error {
	session.beginResultSet(&wire.ColumnSet{Columns: columns})
	for _, row := range rows {
		session.conn.BeginRow()
		for _, text := range row {
			session.conn.AppendText([]byte(text))
		}
		if err := session.conn.EndRow(); err != nil {
			return err
		}
	}
	session.endResultSet(uint64(len(rows)))
	return nil
}
