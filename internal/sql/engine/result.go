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

// replyWriter sends a session's results, with their status flags, labels and receipts.
type replyWriter struct {
	client       *clientContext
	transactions *transactionControl
	// batchHeight is the height at which the running BATCH LIMIT statement selects its keys, and otherwise 0.
	// All of that statement's transactions use it for LEDGER_HEIGHT() and as the newest height of AS OF.
	batchHeight proof.Height
}

func (replies *replyWriter) updateStatus() {
	conn := replies.client.conn
	conn.Status &= wire.StatusMoreResults
	if replies.client.IsAutocommit {
		conn.Status |= wire.StatusAutocommit
	}
	if replies.transactions.isInTransaction() {
		conn.Status |= wire.StatusInTransaction
	}
	conn.WarningCount = uint16(len(replies.client.warnings))
}

// getHeight returns the height that the statement reads. A row lock can raise it
// during the statement.
func (replies *replyWriter) getHeight() proof.Height {
	if replies.client.isExport() {
		return replies.client.engine.exportHeight
	}
	if replies.batchHeight != 0 {
		return replies.batchHeight
	}
	if replies.transactions.transaction != nil {
		return replies.transactions.transaction.Height()
	}
	return max(replies.client.statement.height, replies.client.statement.commit.Height)
}

// beginResultSet starts a result set that is labeled with the statement's height, and
// raises a warning if it is stale. Write the rows to the connection.
func (replies *replyWriter) beginResultSet(columns *wire.ColumnSet) {
	if statement := &replies.client.statement; !statement.hasSnapshot && statement.commit.Position == 0 {
		statement.isStale = replies.client.engine.node.BeginRead(replies.client.Context())
		statement.height = replies.client.getSnapshot().Height()
	}
	suffix := strconv.AppendUint(append(make([]byte, 0, 32), '@'), uint64(replies.getHeight()), 10)
	if replies.client.statement.isStale {
		suffix = append(suffix, ":stale"...)
	}
	replies.warnIfStale()
	replies.updateStatus()
	replies.client.conn.BeginResultSet(columns, wire.Label{Field: replies.client.LabelField, Suffix: suffix})
}

// warnIfStale raises one warning, also for a statement that fails after its result set has begun.
func (replies *replyWriter) warnIfStale() {
	if replies.client.statement.isStale && !slices.ContainsFunc(replies.client.warnings, func(raised warning) bool { return raised.cause.Code == sqlerror.CodeStaleRead }) {
		replies.client.addWarning("Warning", sqlerror.NewError(sqlerror.CodeStaleRead, "Stale read at ledger height %d: this node may lack newer transactions", replies.getHeight()))
	}
}

// endResultSet completes a result set. foundRowCount becomes FOUND_ROWS().
func (replies *replyWriter) endResultSet(foundRowCount uint64) {
	replies.client.affectedRowCount, replies.client.foundRowCount = -1, foundRowCount
	replies.updateStatus()
	replies.client.conn.EndResultSet()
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
func (replies *replyWriter) writeResult(result dml.Result) error {
	commit := replies.client.statement.commit
	if result.GeneratedID != 0 {
		replies.client.lastInsertID = result.GeneratedID
	}
	replies.client.affectedRowCount = int64(result.AffectedRows)
	if !replies.client.statement.hasCommit || !replies.client.ReturnsReceipts {
		replies.warnIfStale()
		replies.updateStatus()
		replies.client.conn.WriteOK(result.OK)
		return nil
	}
	buffer := receiptBufferPool.Get().(*[]byte)
	defer receiptBufferPool.Put(buffer)
	receipt, err := replies.client.engine.buildReceipt(buffer, commit.Position)
	if err != nil {
		return err
	}
	conn := replies.client.conn
	replies.beginResultSet(receiptColumns)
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
func (replies *replyWriter) writeTextRows(names []string, rows ...[]string) error {
	columns := make([]wire.Column, len(names))
	for index, name := range names {
		columns[index] = newTextColumn(name)
	}
	return replies.writeRows(columns, rows)
}

func (replies *replyWriter) writeRows(columns []wire.Column, rows [][]string) error {
	replies.beginResultSet(&wire.ColumnSet{Columns: columns})
	for _, row := range rows {
		replies.client.conn.BeginRow()
		for _, text := range row {
			replies.client.conn.AppendText([]byte(text))
		}
		if err := replies.client.conn.EndRow(); err != nil {
			return err
		}
	}
	replies.endResultSet(uint64(len(rows)))
	return nil
}
