package txn

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/proof/table"
)

// rangeRead is a recorded scan.
type rangeRead struct {
	txbody.Range
	// baseRowCount is the number of committed rows in the range.
	baseRowCount int
	// isDelegated says that baseRowCount is only an estimate, so counting the rows again cannot show that none was removed.
	isDelegated bool
	// endsAtEntry says that the scan stopped at a row, whose entry gives Upper.
	endsAtEntry bool
}

func (read *rangeRead) containsKey(key []byte) bool {
	return bytes.Compare(key, read.Lower) >= 0 && (read.Upper == nil || bytes.Compare(key, read.Upper) < 0)
}

func (read *rangeRead) isUnbounded() bool {
	return len(read.Lower) == 0 && (read.Upper == nil || bytes.Equal(read.Upper, table.AppendPrefixEnd(nil)))
}

// getCoveredColumns includes the columns that decide which rows are in the range.
func (read *rangeRead) getCoveredColumns(schema *table.Schema) table.ColumnSet {
	return read.Columns | schema.GetIndex(read.Index).ColumnSet()
}

// Get returns the encoded row with the given primary key, or nil, including the transaction's own writes.
// It records a read of the row's existence and of columns. The caller must not use other columns, except
// those of the primary key.
func (transaction *Transaction) Get(schema *table.Schema, key []byte, columns table.ColumnSet) ([]byte, error) {
	if !transaction.IsReadOnly() {
		accessed, err := transaction.getTable(schema)
		if err != nil {
			return nil, err
		}
		if !accessed.isFullyRead || accessed.findRow(key) != nil {
			_, row, err := transaction.loadRow(schema, key)
			if err != nil {
				return nil, err
			}
			transaction.recordRead(accessed, row, row.lastWrite, columns)
			return row.getData(), nil
		}
		accessed.fullyReadColumns |= columns
	}
	row, err := readCommittedRow(transaction.snapshot, schema.ID, key)
	return row.Data, err
}

// recordRead records that the caller observed columns of the row as write left it, or as committed if
// write is nil. What it records are the committed columns that those values depend on. This is how a
// deferred operation becomes an ordinary read and write: once its inputs are reads, its result is fixed.
func (transaction *Transaction) recordRead(accessed *tableState, row *rowState, write *bufferedWrite, columns table.ColumnSet) {
	if write != nil && write.dependsOnLookups(columns) {
		transaction.recordLookups(write.lookups)
	}
	if write == nil {
		transaction.recordBaseRead(accessed, row, columns)
	} else if !write.isReplaced {
		transaction.recordBaseRead(accessed, row, write.resolveColumns(columns))
	}
}

func (transaction *Transaction) recordBaseRead(accessed *tableState, row *rowState, columns table.ColumnSet) {
	if accessed.isFullyRead {
		accessed.fullyReadColumns |= columns
		return
	}
	if added := columns &^ row.readColumns; added != 0 || !row.isRead {
		transaction.log.addStatementRow(accessed.schema, row.key, added)
		transaction.logRead(loggedRead{RowAccess: RowAccess{Schema: accessed.schema, Key: row.key, Columns: added}, row: row, wasRead: row.isRead})
	}
	row.readColumns |= columns
	if !row.isRead {
		row.isRead = true
		transaction.countRead(len(row.key))
		isReserved := false
		if transaction.rowBytes <= MaxRowMemoryBytes/2 {
			isReserved = transaction.memory.GrowTo(transaction.estimateMemory())
		}
		if !isReserved {
			transaction.coalesceReads(accessed)
		}
	}
}

func (transaction *Transaction) recordRange(accessed *tableState, read *rangeRead) {
	if accessed.isFullyRead {
		accessed.absorbRange(read)
		return
	}
	accessed.ranges = append(accessed.ranges, read)
	transaction.logRead(loggedRead{RowAccess: RowAccess{Schema: accessed.schema, Columns: read.getCoveredColumns(accessed.schema)}, scan: read, isFullScan: read.isUnbounded()})
	transaction.countRead(len(read.Lower) + len(read.Upper))
}

// countRead accounts for a new read and keeps the read set within the limits of a body.
func (transaction *Transaction) countRead(keyBytes int) {
	transaction.readCount++
	transaction.readBytes += keyBytes + operationOverhead
	// Half of the count is left for the ranges that replace coalesced reads.
	if limits := transaction.options.Limits; transaction.readCount > limits.MaxTransactionReads/2 || transaction.readBytes > limits.MaxTransactionBytes/2 {
		transaction.coalesceReads(slices.MaxFunc(transaction.tables, func(left, right *tableState) int {
			return cmp.Compare(left.countReads(), right.countReads())
		}))
	}
}

// countReads returns the number of reads that coalesceReads would replace. Replay accepts no range on definitions.
func (accessed *tableState) countReads() int {
	if slices.Contains(catalog.DefinitionTableIDs, accessed.schema.ID) {
		return 0
	}
	count := len(accessed.ranges)
	for _, row := range accessed.rows {
		if row.isRead {
			count++
		}
	}
	return count
}

// coalesceReads replaces a table's reads by one that covers all of its rows. That can add conflicts, but
// bounds the memory and the body of a transaction however much it reads.
func (transaction *Transaction) coalesceReads(accessed *tableState) {
	count := accessed.countReads()
	if count == 0 {
		return
	}
	transaction.readCount -= count
	transaction.statement.isUndoable = false
	for _, read := range accessed.ranges {
		transaction.readBytes -= len(read.Lower) + len(read.Upper) + operationOverhead
		accessed.absorbRange(read)
	}
	accessed.isFullyRead, accessed.ranges = true, nil
	transaction.dropUnwrittenRows(accessed)
}

// dropUnwrittenRows merges the row reads of a fully read table into fullyReadColumns, and keeps only its written rows.
func (transaction *Transaction) dropUnwrittenRows(accessed *tableState) {
	rows := accessed.rows
	accessed.rows, accessed.rowsByKey = nil, nil
	for _, row := range rows {
		if row.isRead {
			transaction.readBytes -= len(row.key) + operationOverhead
			accessed.fullyReadColumns |= row.readColumns
			row.isRead = false
		}
		if row.lastWrite != nil {
			accessed.addRow(row)
		} else {
			transaction.rowBytes -= len(row.key) + len(row.base)
		}
	}
}

func (accessed *tableState) absorbRange(read *rangeRead) {
	accessed.fullyReadColumns |= read.getCoveredColumns(accessed.schema)
}

func (accessed *tableState) appendReads(reads []txbody.Read, ranges []txbody.Range, includesHints bool) ([]txbody.Read, []txbody.Range) {
	if accessed.isFullyRead {
		return reads, append(ranges, txbody.Range{Index: table.PrimaryIndex, Columns: accessed.fullyReadColumns})
	}
	for _, row := range accessed.rows {
		if row.isRead {
			read := txbody.Read{Key: row.key, Columns: row.readColumns}
			if includesHints {
				read.Hint = row.getHint()
			}
			reads = append(reads, read)
		}
	}
	for _, read := range accessed.ranges {
		ranges = append(ranges, read.Range)
	}
	return reads, ranges
}
