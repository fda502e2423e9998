package txn

import (
	"context"
	"errors"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// maxScheduledWrites is the most writes that are reported to the Scheduler. A larger transaction reports none.
const maxScheduledWrites = 256

// MaxRowLocks is the most rows of one table that a transaction locks singly. Beyond that, it locks the table.
const MaxRowLocks = 4096

// ErrLocked is returned under LockOrFail for a row that another transaction has locked.
var ErrLocked = errors.New("a row is locked by another transaction and NOWAIT is set")

// RowAccess names columns of one row. Key is immutable.
type RowAccess struct {
	Schema  *table.Schema
	Key     []byte
	Columns table.ColumnSet
}

// RowWrite is an update or a delete. IsRead says that the transaction has read one of the written columns.
type RowWrite struct {
	RowAccess
	IsRead bool
}

// LockMode selects what happens at a row that another transaction has locked.
type LockMode uint8

// The modes of FOR UPDATE, FOR UPDATE NOWAIT and FOR UPDATE SKIP LOCKED.
const (
	LockOrWait LockMode = iota
	LockOrFail
	LockOrSkip
)

// LockRequest asks for the locks of Rows. Under LockOrSkip it asks for the first Count of them that are free.
type LockRequest struct {
	Rows  []RowAccess
	Mode  LockMode
	Count int
	// Selection is nil, or is equal on all nodes for the queries that compete for the first rows of the same range.
	Selection []byte
}

// Progress describes the running statement of a transaction.
type Progress struct {
	// StatementNumber starts at 1.
	StatementNumber int
	Height          proof.Height
}

// Scheduler makes transactions that contend for a row wait for each other. It is advisory: it reduces
// aborts and never affects the outcome of a submitted transaction.
type Scheduler interface{ NewTransactionLocks() TransactionLocks }

// TransactionLocks is a Scheduler's record of one transaction. Its errors are ErrLocked, ErrOverloaded and those of ctx.
type TransactionLocks interface {
	// LockRows returns the rows that it locked, once this node has applied their previous holders' commits.
	LockRows(ctx context.Context, progress Progress, request LockRequest) ([]RowAccess, error)
	// AddPassiveLock locks a row against NOWAIT and SKIP LOCKED on this node. It neither waits nor makes a transaction wait,
	// and does not retain row.Key.
	AddPassiveLock(row RowAccess, isShared bool)
	// LockTable is a shared passive lock of all rows.
	LockTable(id table.ID)
	HasTableLock(id table.ID) bool
	// PlanReads reports whether reads would probably conflict, unless they are repeated after WaitForReads. It does not retain the slice.
	PlanReads(progress Progress, reads []RowAccess) bool
	WaitForReads(ctx context.Context) error
	// Release ends the record and releases its locks.
	Release()
}

// getLocks requires Options.Scheduler.
func (transaction *Transaction) getLocks() TransactionLocks {
	if transaction.txnLocks == nil {
		transaction.txnLocks = transaction.options.Scheduler.NewTransactionLocks()
	}
	return transaction.txnLocks
}

func (transaction *Transaction) getProgress() Progress {
	return Progress{StatementNumber: transaction.statement.number, Height: transaction.Height()}
}

// LockRows takes advisory locks until Close, returns the locked rows, and calls Refresh so that a following read
// sees the previous holders' writes. Call it before anything depends on Height, with no iterator open.
func (transaction *Transaction) LockRows(ctx context.Context, request LockRequest) ([]RowAccess, error) {
	if transaction.options.Scheduler == nil || len(request.Rows) == 0 {
		return request.Rows, nil
	}
	locked, err := transaction.getLocks().LockRows(ctx, transaction.getProgress(), request)
	if err != nil {
		return nil, err
	}
	return locked, transaction.Refresh()
}

// takesPassiveLocks is false for an autocommit statement, whose locks nobody could observe after it.
func (transaction *Transaction) takesPassiveLocks() bool {
	return transaction.options.Scheduler != nil && !transaction.options.IsAutocommit
}

// NeedsPassiveLocks reports whether AddPassiveLock has an effect on further rows of a table.
func (transaction *Transaction) NeedsPassiveLocks(id table.ID) bool {
	return transaction.takesPassiveLocks() && (transaction.txnLocks == nil || !transaction.txnLocks.HasTableLock(id))
}

// AddPassiveLock calls TransactionLocks.AddPassiveLock.
func (transaction *Transaction) AddPassiveLock(row RowAccess, isShared bool) {
	if transaction.takesPassiveLocks() {
		transaction.getLocks().AddPassiveLock(row, isShared)
	}
}

// LockTable calls TransactionLocks.LockTable.
func (transaction *Transaction) LockTable(id table.ID) {
	if transaction.takesPassiveLocks() {
		transaction.getLocks().LockTable(id)
	}
}

// LockWrittenRows adds passive locks of the rows that were updated or deleted since savepoint.
func (transaction *Transaction) LockWrittenRows(savepoint Savepoint) {
	for _, write := range transaction.writes[min(savepoint.writeCount, len(transaction.writes)):] {
		if write.row.base != nil {
			transaction.AddPassiveLock(RowAccess{Schema: write.table.schema, Key: write.row.key}, false)
		}
	}
}

// SetScheduler lets a read-only transaction lock rows.
func (transaction *Transaction) SetScheduler(scheduler Scheduler) {
	transaction.options.Scheduler = scheduler
}

// NeedsRestart reports whether the statement that has just run read contended rows too early.
// If its result has not left the node, the caller discards it, calls RestartStatement and runs the statement again.
func (transaction *Transaction) NeedsRestart() bool {
	// A transaction that cannot leave its snapshot gains nothing from a wait.
	if transaction.options.Scheduler == nil || transaction.IsReadOnly() || transaction.statement.wasPinned {
		return false
	}
	reads := transaction.log.statementRows
	if len(reads) == 0 || !transaction.statement.isUndoable {
		return false
	}
	return transaction.getLocks().PlanReads(transaction.getProgress(), reads)
}

// RestartStatement undoes the statement's reads and writes, waits until they are likely to hold, and calls Refresh.
func (transaction *Transaction) RestartStatement(ctx context.Context) error {
	transaction.undoStatement()
	if err := transaction.txnLocks.WaitForReads(ctx); err != nil {
		return err
	}
	return transaction.Refresh()
}

// NewCommitRequest encodes the transaction. All iterators must be closed.
func (transaction *Transaction) NewCommitRequest() (CommitRequest, error) {
	body, err := transaction.EncodeBody()
	request := CommitRequest{
		Body: body, Attachments: transaction.ListAttachments(), SharesKeys: transaction.sharesKeys, RowBytes: transaction.countRowBytes(), TransactionLocks: transaction.txnLocks,
	}
	if err != nil || len(transaction.writes) > maxScheduledWrites {
		return request, err
	}
	log := transaction.log
	log.writes = log.writes[:0]
	for _, write := range transaction.writes {
		if write.Kind != txbody.Insert {
			access := RowAccess{Schema: write.table.schema, Key: write.Key, Columns: write.getAssignedColumns()}
			log.writes = append(log.writes, RowWrite{RowAccess: access, IsRead: write.row.readColumns.Intersects(access.Columns)})
		}
	}
	request.Writes = log.writes
	return request, nil
}

// getAssignedColumns includes the columns of a deferred operation that has no effect on the snapshot.
func (write *bufferedWrite) getAssignedColumns() table.ColumnSet {
	if write.isReplaced {
		return table.AllColumns
	}
	columns := write.overwrittenColumns
	for _, assignment := range write.Assignments {
		columns = columns.With(assignment.Column)
	}
	return columns
}
