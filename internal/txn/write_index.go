package txn

import (
	"bytes"

	"github.com/tidwall/btree"

	"github.com/vinterhall/vinterdb/proof/table"
)

// writeIndex orders a table's written rows by one index. It is built when a scan first needs it, so a
// transaction that only writes never sorts. Entries are not removed: a scan skips those that do not match
// the version of the row that it sees, which also lets it ignore writes made after it was opened.
type writeIndex struct {
	index   *table.Index
	entries *btree.BTreeG[writeEntry]
	// indexedCount and resolvedCount are the numbers of the table's writes that indexWrites and
	// resolveMembership have processed.
	indexedCount, resolvedCount int
}

type writeEntry struct {
	key []byte
	row *rowState
}

func isEntryLess(left, right writeEntry) bool { return bytes.Compare(left.key, right.key) < 0 }

func (accessed *tableState) getWriteIndex(index *table.Index) *writeIndex {
	for _, written := range accessed.indexes {
		if written.index.ID == index.ID {
			return written
		}
	}
	written := &writeIndex{index: index, entries: btree.NewBTreeGOptions(isEntryLess, btree.Options{NoLocks: true})}
	accessed.indexes = append(accessed.indexes, written)
	return written
}

// indexWrites returns the write index for index with all buffered writes in it.
func (accessed *tableState) indexWrites(index *table.Index) (*writeIndex, error) {
	written := accessed.getWriteIndex(index)
	for ; written.indexedCount < len(accessed.writes); written.indexedCount++ {
		if write := accessed.writes[written.indexedCount]; write.data != nil {
			key, err := write.computeEntryKey(nil, index)
			if err != nil {
				return nil, err
			}
			written.entries.Set(writeEntry{key, write.row})
		}
	}
	return written, nil
}

// computeEntryKey returns the index entry of the written row. It may use buffer.
func (write *bufferedWrite) computeEntryKey(buffer []byte, index *table.Index) ([]byte, error) {
	if index.ID == table.PrimaryIndex {
		return write.Key, nil
	}
	return write.table.schema.AppendIndexEntry(buffer, index, write.Key, write.data)
}

// truncateWrites follows a rollback to writeCount writes. It starts over once most entries are obsolete.
func (written *writeIndex) truncateWrites(writeCount int) {
	written.indexedCount, written.resolvedCount = min(written.indexedCount, writeCount), min(written.resolvedCount, writeCount)
	if written.entries.Len() > 2*writeCount {
		written.entries.Clear()
		written.indexedCount = 0
	}
}

// findEntry returns the first entry after pivot in the given direction, or at pivot if includesPivot.
// For a reverse search, an empty pivot is the end of the index.
func (written *writeIndex) findEntry(pivot []byte, includesPivot, isReverse bool) (found writeEntry) {
	visitEntry := func(entry writeEntry) bool {
		if includesPivot || !bytes.Equal(entry.key, pivot) {
			found = entry
		}
		return found.row == nil
	}
	switch {
	case !isReverse:
		written.entries.Ascend(writeEntry{key: pivot}, visitEntry)
	case len(pivot) == 0:
		written.entries.Reverse(visitEntry)
	default:
		written.entries.Descend(writeEntry{key: pivot}, visitEntry)
	}
	return found
}

// resolveMembership records the reads that fix where updated rows sort in a secondary index. Replay
// checks a range against committed entries only. If this transaction assigned one indexed column, a
// concurrent write to another, or to a deferred operation's input, could move the row into the range
// without any committed entry being in it.
func (transaction *Transaction) resolveMembership(accessed *tableState, written *writeIndex) {
	if written.index.ID == table.PrimaryIndex {
		return
	}
	columns := written.index.ColumnSet()
	for ; written.resolvedCount < len(accessed.writes); written.resolvedCount++ {
		write := accessed.writes[written.resolvedCount]
		if columns.Intersects(write.overwrittenColumns|write.deferredColumns) && write.dependsOnSnapshot(columns) {
			transaction.recordRead(accessed, write.row, write, columns)
		}
	}
}
