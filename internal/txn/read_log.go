package txn

import (
	"bytes"
	"slices"
	"sync"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	// maxLoggedReads bounds the reads that can be undone, or traced to their statement.
	maxLoggedReads = 512
	// maxStatementRows bounds the rows of one statement that are reported to the Scheduler.
	maxStatementRows = 64
)

// readLog relates reads to statements. Unlike the workspace it lasts until Close, so that an abort can be explained.
type readLog struct {
	entries []loggedRead
	// statementRows are the first committed rows that the running statement has read.
	statementRows []RowAccess
	// writes is the storage of CommitRequest.Writes.
	writes []RowWrite
}

// loggedRead is a scan, or the Columns that a statement added to the read of a row.
type loggedRead struct {
	RowAccess
	statementNumber int
	scan            *rangeRead
	// isFullScan describes scan before WidenRanges.
	isFullScan bool
	// row is invalid after ReleaseMemory. wasRead is its earlier isRead.
	row     *rowState
	wasRead bool
}

var readLogPool = sync.Pool{New: func() any { return new(readLog) }}

// statementStart is the state of a transaction before its running statement.
type statementStart struct {
	number                           int
	savepoint                        Savepoint
	entryCount, readCount, readBytes int
	// isUndoable says that the log has all of the statement's reads.
	isUndoable, wasPinned bool
}

// BeginStatement separates the following reads and writes from the earlier ones.
func (transaction *Transaction) BeginStatement() {
	if log := transaction.log; log != nil {
		log.clearStatementRows()
		transaction.statement = statementStart{
			number: transaction.statement.number + 1, savepoint: transaction.Savepoint(), isUndoable: true, wasPinned: transaction.isPinned,
			entryCount: len(log.entries), readCount: transaction.readCount, readBytes: transaction.readBytes,
		}
	}
}

func (log *readLog) clearStatementRows() {
	clear(log.statementRows)
	log.statementRows = log.statementRows[:0]
}

func (log *readLog) addStatementRow(schema *table.Schema, key []byte, columns table.ColumnSet) {
	if len(log.statementRows) < maxStatementRows {
		log.statementRows = append(log.statementRows, RowAccess{Schema: schema, Key: key, Columns: columns})
	}
}

func (transaction *Transaction) logRead(entry loggedRead) {
	if len(transaction.log.entries) == maxLoggedReads {
		transaction.statement.isUndoable = false
		return
	}
	entry.statementNumber = transaction.statement.number
	transaction.log.entries = append(transaction.log.entries, entry)
}

func (transaction *Transaction) releaseLog() {
	if log := transaction.log; log != nil {
		log.clearStatementRows()
		clear(log.writes)
		log.entries, transaction.log = slices.Delete(log.entries, 0, len(log.entries)), nil
		readLogPool.Put(log)
	}
}

// undoStatement differs from RollbackTo in that nobody has observed the statement, so its reads go too.
func (transaction *Transaction) undoStatement() {
	start, log := &transaction.statement, transaction.log
	for len(transaction.writes) > start.savepoint.writeCount {
		transaction.removeLastWrite()
	}
	undone := log.entries[start.entryCount:]
	for _, entry := range slices.Backward(undone) {
		if entry.row != nil {
			entry.row.isRead, entry.row.readColumns = entry.wasRead, entry.row.readColumns&^entry.Columns
		}
	}
	for _, accessed := range transaction.tables {
		accessed.ranges = slices.DeleteFunc(accessed.ranges, func(read *rangeRead) bool {
			return slices.ContainsFunc(undone, func(entry loggedRead) bool { return entry.scan == read })
		})
		// An index of written rows remembers which reads it has recorded.
		accessed.indexes = nil
		// The statement may have added unique checks, or turned earlier ones into the ranges that are now gone.
		accessed.uniqueChecks = nil
		for _, write := range accessed.writes {
			accessed.uniqueChecks = append(accessed.uniqueChecks, write.uniqueChecks...)
		}
		accessed.uniqueChecks = slices.DeleteFunc(accessed.uniqueChecks, func(check *rangeRead) bool { return slices.Contains(accessed.ranges, check) })
	}
	log.entries = slices.Delete(log.entries, start.entryCount, len(log.entries))
	log.clearStatementRows()
	transaction.readCount, transaction.readBytes, transaction.isPinned = start.readCount, start.readBytes, start.wasPinned
	transaction.commands, transaction.hasFailedRefresh = transaction.commands[:start.savepoint.commandCount], false
}

// LostRead describes the read that a conflict invalidated.
type LostRead struct {
	// StatementNumber counts the calls of BeginStatement. It is 0 if the read is unknown.
	StatementNumber int
	// IsFullScan says that no index restricted the read.
	IsFullScan bool
}

// FindLostRead returns the first read that explains a proof.OutcomeConflict.
// It may be called until Close.
func (transaction *Transaction) FindLostRead(conflict proof.Outcome) LostRead {
	writtenColumns := table.AllColumns
	if version, found, err := transaction.store.Snapshot().GetVersion(conflict.Table, conflict.Key); err == nil && found && version.Position == conflict.WinningPosition {
		writtenColumns = version.Columns
	}
	for _, entry := range transaction.log.entries {
		switch scan := entry.scan; {
		case entry.Schema.ID != conflict.Table || writtenColumns != table.AllColumns && !entry.Columns.Intersects(writtenColumns):
		case scan == nil && conflict.Detail == "" && bytes.Equal(entry.Key, conflict.Key):
			return LostRead{StatementNumber: entry.statementNumber}
		case scan != nil && entry.Schema.GetIndex(scan.Index).Name == conflict.Detail && (scan.Index != table.PrimaryIndex || scan.containsKey(conflict.Key)):
			return LostRead{StatementNumber: entry.statementNumber, IsFullScan: entry.isFullScan}
		}
	}
	return LostRead{}
}
