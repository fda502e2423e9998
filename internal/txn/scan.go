package txn

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Iterator merges the committed rows of an index range with the writes made before it was opened.
// Several may be open at once, and the transaction may write meanwhile.
type Iterator struct {
	transaction *Transaction
	table       *tableState // nil in a read-only transaction
	read        rangeRead
	isReverse   bool
	isRecorded  bool

	base *state.Iterator // nil once closed
	// needsBase says that the current row of base was consumed, and hasBase that there is one.
	needsBase, hasBase bool
	written            *writeIndex // nil if the table had no writes
	nextWritten        writeEntry
	// writeCount is the number of the transaction's writes that the iterator sees.
	writeCount int

	key, row    []byte
	entryKey    []byte // a copy of the current index entry, if isRecorded
	isExhausted bool
	err         error
}

// Scan returns an iterator over the rows whose entries in an index are in [lower, upper). An empty upper
// is unbounded. The caller must close it. Closing records a read of the range up to the last row
// returned: of which rows are in it, and of their columns. Errors are reported by Iterator.Err.
func (transaction *Transaction) Scan(schema *table.Schema, indexID table.IndexID, lower, upper []byte, isReverse bool, columns table.ColumnSet) *Iterator {
	if transaction.IsReadOnly() {
		return transaction.openIterator(nil, schema, indexID, lower, upper, isReverse)
	}
	accessed, err := transaction.getTable(schema)
	if err != nil {
		return &Iterator{err: err}
	}
	iterator := transaction.openIterator(accessed, schema, indexID, lower, upper, isReverse)
	if iterator.base != nil {
		iterator.read.Columns, iterator.isRecorded, accessed.lastScan = columns, true, iterator
		transaction.openIteratorCount++
		if iterator.written != nil {
			transaction.resolveMembership(accessed, iterator.written)
		}
	}
	return iterator
}

// ScanUnrecorded is Scan without the record of a read. The caller must Get each row that it uses, and may not rely on the absence of others.
func (transaction *Transaction) ScanUnrecorded(schema *table.Schema, bounds state.Range) *Iterator {
	accessed, err := transaction.getTable(schema)
	if err != nil && !transaction.IsReadOnly() {
		return &Iterator{err: err}
	}
	return transaction.openIterator(accessed, schema, bounds.Index, bounds.Lower, bounds.Upper, bounds.IsReverse)
}

// DelegateScan records a read of columns in all of bounds. It returns a read-only transaction on the same snapshot, on
// which any number of goroutines may perform that read, or nil if the transaction has written to the table.
func (transaction *Transaction) DelegateScan(schema *table.Schema, bounds state.Range, columns table.ColumnSet) (*Transaction, error) {
	if !transaction.IsReadOnly() {
		accessed, err := transaction.getTable(schema)
		if err != nil || len(accessed.writes) > 0 {
			return nil, err
		}
	}
	if err := transaction.RecordRange(schema, bounds, columns); err != nil {
		return nil, err
	}
	delegate := BeginReadOnly(transaction.snapshot)
	delegate.keyring = transaction.keyring
	return delegate, nil
}

// RecordRange records a read of which committed rows are in bounds, and of their columns, without visiting them.
func (transaction *Transaction) RecordRange(schema *table.Schema, bounds state.Range, columns table.ColumnSet) error {
	if transaction.IsReadOnly() {
		return nil
	}
	accessed, err := transaction.getTable(schema)
	if err != nil {
		return err
	}
	read := &rangeRead{Range: txbody.Range{Index: bounds.Index, Lower: bytes.Clone(bounds.Lower), Columns: columns}, baseRowCount: maxRefreshCost, isDelegated: true}
	if len(bounds.Upper) > 0 {
		read.Upper = bytes.Clone(bounds.Upper)
	}
	transaction.recordRange(accessed, read)
	return nil
}

// openIterator returns an iterator that records nothing.
func (transaction *Transaction) openIterator(accessed *tableState, schema *table.Schema, indexID table.IndexID, lower, upper []byte, isReverse bool) *Iterator {
	index := schema.GetIndex(indexID)
	if index == nil {
		return &Iterator{err: fmt.Errorf("%w: table %s has no index %d", ErrSchemaChanged, schema.QualifiedName(), indexID)}
	}
	if len(upper) > 0 && bytes.Compare(lower, upper) >= 0 {
		return &Iterator{}
	}
	bounds := slices.Concat(lower, upper)
	lower, upper = slices.Clip(bounds[:len(lower)]), bounds[len(lower):]
	if len(upper) == 0 {
		upper = nil
	}
	iterator := &Iterator{
		transaction: transaction, table: accessed, read: rangeRead{Range: txbody.Range{Index: indexID, Lower: lower, Upper: upper}},
		isReverse: isReverse, needsBase: true, writeCount: len(transaction.writes),
	}
	if accessed != nil && len(accessed.writes) > 0 {
		iterator.written, iterator.err = accessed.indexWrites(index)
		if iterator.err != nil {
			return iterator
		}
		if isReverse {
			iterator.seekWritten(upper, false)
		} else {
			iterator.seekWritten(lower, true)
		}
	}
	iterator.base = transaction.snapshot.Scan(schema.ID, state.Range{Index: indexID, Lower: lower, Upper: upper, IsReverse: isReverse})
	return iterator
}

// Key returns the primary key of the current row.
func (iterator *Iterator) Key() []byte { return iterator.key }

// Row returns the current encoded row.
func (iterator *Iterator) Row() []byte { return iterator.row }

// Err returns the error that ended the iteration, if any.
func (iterator *Iterator) Err() error { return iterator.err }

// Next advances to the next row and reports whether there is one.
func (iterator *Iterator) Next() bool {
	for iterator.base != nil && iterator.err == nil && !iterator.isExhausted {
		if iterator.needsBase {
			iterator.needsBase, iterator.hasBase = false, iterator.base.Next()
			if !iterator.hasBase {
				iterator.err = iterator.base.Err()
				continue
			}
		}
		hasWritten := iterator.nextWritten.row != nil
		switch {
		case iterator.hasBase && (!hasWritten || !iterator.isBefore(iterator.nextWritten.key, iterator.base.Key())):
			if iterator.consumeBase() {
				return true
			}
		case hasWritten:
			if iterator.consumeWritten() {
				return true
			}
		default:
			iterator.isExhausted = true
		}
	}
	return false
}

func (iterator *Iterator) isBefore(left, right []byte) bool {
	if iterator.isReverse {
		return bytes.Compare(left, right) > 0
	}
	return bytes.Compare(left, right) < 0
}

// findVisibleWrite returns the row's last write from before the iterator was opened. row may be nil.
func (iterator *Iterator) findVisibleWrite(row *rowState) *bufferedWrite {
	if row == nil {
		return nil
	}
	write := row.lastWrite
	for write != nil && write.sequence >= iterator.writeCount {
		write = write.previous
	}
	return write
}

// consumeBase makes the next committed row current, unless the transaction has written it.
func (iterator *Iterator) consumeBase() bool {
	iterator.needsBase = true
	iterator.read.baseRowCount++
	row := iterator.base.Row()
	if iterator.written != nil && iterator.findVisibleWrite(iterator.table.findRow(row.Key)) != nil {
		return false
	}
	if iterator.isRecorded && iterator.read.baseRowCount <= maxStatementRows {
		schema := iterator.table.schema
		iterator.transaction.log.addStatementRow(schema, row.Key, iterator.read.getCoveredColumns(schema))
	}
	iterator.setCurrent(iterator.base.Key(), row.Key, row.Data)
	return true
}

// consumeWritten makes the next written row current, unless its entry belongs to another version of it.
func (iterator *Iterator) consumeWritten() bool {
	entry := iterator.nextWritten
	iterator.seekWritten(entry.key, false)
	write := iterator.findVisibleWrite(entry.row)
	if write == nil || write.data == nil {
		return false
	}
	var buffer [128]byte
	visibleKey, err := write.computeEntryKey(buffer[:0], iterator.written.index)
	iterator.err = err
	if !bytes.Equal(visibleKey, entry.key) {
		return false
	}
	if iterator.isRecorded {
		iterator.transaction.recordRead(iterator.table, entry.row, write, iterator.read.Columns)
	}
	iterator.setCurrent(entry.key, write.Key, write.data)
	return true
}

func (iterator *Iterator) seekWritten(pivot []byte, includesPivot bool) {
	entry := iterator.written.findEntry(pivot, includesPivot, iterator.isReverse)
	if !iterator.read.containsKey(entry.key) {
		entry = writeEntry{}
	}
	iterator.nextWritten = entry
}

func (iterator *Iterator) setCurrent(entryKey, key, row []byte) {
	iterator.key, iterator.row = key, row
	if iterator.isRecorded {
		iterator.entryKey = append(iterator.entryKey[:0], entryKey...)
	}
}

// Close records the read and releases the iterator. It is idempotent.
func (iterator *Iterator) Close() {
	if iterator.base == nil {
		return
	}
	iterator.base.Close()
	iterator.base = nil
	if !iterator.isRecorded {
		return
	}
	iterator.transaction.openIteratorCount--
	read := iterator.read
	switch {
	case iterator.isExhausted:
	case iterator.row == nil:
		return
	case iterator.isReverse:
		read.Lower = iterator.entryKey
	default:
		read.Upper, read.endsAtEntry = table.AppendPrefixEnd(iterator.entryKey), true
	}
	iterator.transaction.recordRange(iterator.table, &read)
}
