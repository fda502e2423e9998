package replay

import (
	"bytes"
	"slices"

	"github.com/vinterhall/vinterdb/internal/replay/conflict"
	"github.com/vinterhall/vinterdb/proof/table"
)

// entryList holds the secondary index entries of row changes.
type entryList struct {
	buffer  []byte
	entries []indexEntry
}

// indexEntry locates an entry in the buffer of an entryList.
type indexEntry struct {
	start int
	index table.IndexID
	// length is at most twice table.MaxKeyLength.
	length uint16
	// isMoved is true if the change adds or removes the entry, and false if the row keeps it.
	isMoved bool
}

const typicalEntryBytes = 64

func (entry indexEntry) getEnd() int { return entry.start + int(entry.length) }

// countMaxEntries returns the number of entries that change has if it moves all of them.
func (change *rowChange) countMaxEntries() int {
	if change.oldRow == nil || change.newRow == nil {
		return len(change.schema.Indexes)
	}
	return 2 * len(change.schema.Indexes)
}

func (list *entryList) reset() {
	list.buffer, list.entries = truncateScratch(list.buffer), truncateScratch(list.entries)
}

// addChange derives the entries that a row has before and after change. It aborts if an index key is too long.
func (list *entryList) addChange(change *rowChange) error {
	change.firstEntry = len(list.entries)
	entryCount := change.countMaxEntries()
	list.entries, list.buffer = conflict.ReserveElements(list.entries, entryCount), conflict.ReserveElements(list.buffer, typicalEntryBytes*entryCount)
	for i := range change.schema.Indexes {
		index := &change.schema.Indexes[i]
		first := len(list.entries)
		if derived := change.getDerived(); derived != nil {
			entry := derived.entries.GetEntry(i)
			list.entries = append(list.entries, indexEntry{index: index.ID, start: len(list.buffer), length: uint16(len(entry)), isMoved: true})
			list.buffer = append(list.buffer, entry...)
			continue
		}
		isKept := change.oldRow != nil && change.newRow != nil && !index.ColumnSet().Intersects(change.columns)
		if err := list.addEntry(change, index, change.newRow); err != nil {
			return err
		}
		if !isKept {
			if err := list.addEntry(change, index, change.oldRow); err != nil {
				return err
			}
		}
		if pair := list.entries[first:]; len(pair) == 2 && bytes.Equal(list.getKey(pair[0]), list.getKey(pair[1])) {
			list.buffer, list.entries, isKept = list.buffer[:pair[0].getEnd()], list.entries[:first+1], true
		}
		if isKept {
			list.entries[first].isMoved = false
		}
	}
	change.endEntry = len(list.entries)
	return nil
}

func (list *entryList) addEntry(change *rowChange, index *table.Index, row []byte) error {
	if row == nil {
		return nil
	}
	start := len(list.buffer)
	buffer, err := change.schema.AppendIndexEntry(list.buffer, index, change.key, row)
	if err != nil {
		return err
	}
	if len(buffer)-start-len(change.key) > table.MaxKeyLength {
		return newKeyLengthAbort().withRow(change.schema.ID, change.key)
	}
	list.buffer = buffer
	list.entries = append(list.entries, indexEntry{index: index.ID, start: start, length: uint16(len(buffer) - start), isMoved: true})
	return nil
}

func (list *entryList) hasMovedEntry(change *rowChange) bool {
	return slices.ContainsFunc(list.entries[change.firstEntry:change.endEntry], func(entry indexEntry) bool { return entry.isMoved })
}

// countMovedBytes returns the length of the entries that were added or removed.
func (list *entryList) countMovedBytes() (byteCount uint64) {
	for _, entry := range list.entries {
		if entry.isMoved {
			byteCount += uint64(entry.length)
		}
	}
	return byteCount
}

func (list *entryList) getKey(entry indexEntry) []byte {
	return list.buffer[entry.start:entry.getEnd()]
}

func newKeyLengthAbort() *abortError { return newLimitAbort("key length") }
