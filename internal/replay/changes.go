package replay

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/vinterhall/vinterdb/internal/catalog"
	"github.com/vinterhall/vinterdb/internal/replay/conflict"
	"github.com/vinterhall/vinterdb/proof/table"
)

// rowChange is the net effect of the staged writes on one key. A nil row is absent.
type rowChange struct {
	schema *table.Schema
	// table is set if a transaction body wrote the row. Only such changes enter the conflict window.
	table               *catalog.Table
	key, oldRow, newRow []byte
	columns             table.ColumnSet
	// firstEntry and endEntry delimit the change's secondary entries in an entryList.
	firstEntry, endEntry int
}

// changeSet holds staged changes, one per key.
type changeSet struct {
	rows []rowChange
	// sortedCount rows are in ascending order of table and key, as those of a bulk write mostly are.
	sortedCount int
	// ordinals indexes the rows after those once they are more than maxLinearChanges.
	ordinals map[changeKey]int
}

const maxLinearChanges = 16

type changeKey struct {
	table table.ID
	key   string
}

func (changes *changeSet) reset() {
	clear(changes.rows)
	changes.rows, changes.ordinals, changes.sortedCount = changes.rows[:0], nil, 0
}

func compareWithChange(id table.ID, key []byte, change *rowChange) int {
	if id != change.schema.ID {
		return cmp.Compare(id, change.schema.ID)
	}
	return bytes.Compare(key, change.key)
}

// find returns the change of a key, or nil. The pointer is valid until the next call of stage.
func (changes *changeSet) find(id table.ID, key []byte) *rowChange {
	if count := changes.sortedCount; count > 0 && compareWithChange(id, key, &changes.rows[count-1]) <= 0 {
		if i, isFound := sort.Find(count, func(i int) int { return compareWithChange(id, key, &changes.rows[i]) }); isFound {
			return &changes.rows[i]
		}
	}
	if changes.ordinals != nil {
		if ordinal, isFound := changes.ordinals[changeKey{id, string(key)}]; isFound {
			return &changes.rows[ordinal]
		}
		return nil
	}
	for i := changes.sortedCount; i < len(changes.rows); i++ {
		if change := &changes.rows[i]; change.schema.ID == id && bytes.Equal(change.key, key) {
			return change
		}
	}
	return nil
}

// stage records a write that replaces currentRow. The slices must stay unchanged until the batch commits.
func (changes *changeSet) stage(schema *table.Schema, key, currentRow, newRow []byte, columns table.ColumnSet) *rowChange {
	if change := changes.find(schema.ID, key); change != nil {
		change.newRow, change.columns = newRow, change.columns|columns
		return change
	}
	if count := len(changes.rows); count == changes.sortedCount && (count == 0 || compareWithChange(schema.ID, key, &changes.rows[count-1]) > 0) {
		changes.sortedCount++
	}
	changes.rows = append(changes.rows, rowChange{schema: schema, key: key, oldRow: currentRow, newRow: newRow, columns: columns})
	if len(changes.rows)-changes.sortedCount > maxLinearChanges {
		if changes.ordinals == nil {
			changes.ordinals = make(map[changeKey]int, 4*maxLinearChanges)
		}
		for i := changes.sortedCount + len(changes.ordinals); i < len(changes.rows); i++ {
			changes.ordinals[changeKey{changes.rows[i].schema.ID, string(changes.rows[i].key)}] = i
		}
	}
	return &changes.rows[len(changes.rows)-1]
}

// entryList holds the secondary index entries of row changes.
type entryList struct {
	buffer  []byte
	entries []indexEntry
}

// indexEntry is the entry buffer[start:end] of an entryList.
type indexEntry struct {
	index      table.IndexID
	start, end int
	// isMoved is true if the change adds or removes the entry, and false if the row keeps it.
	isMoved bool
}

func (list *entryList) reset() {
	list.buffer, list.entries = truncateScratch(list.buffer), truncateScratch(list.entries)
}

// addChange derives the entries that a row has before and after change, and returns their total length.
// It aborts if an index key is too long.
func (list *entryList) addChange(change *rowChange) (int, error) {
	change.firstEntry = len(list.entries)
	initialLength := len(list.buffer)
	const typicalEntryBytes = 64
	entryCount := 2 * len(change.schema.Indexes)
	list.entries, list.buffer = conflict.ReserveElements(list.entries, entryCount), conflict.ReserveElements(list.buffer, typicalEntryBytes*entryCount)
	for i := range change.schema.Indexes {
		index := &change.schema.Indexes[i]
		first := len(list.entries)
		isKept := change.oldRow != nil && change.newRow != nil && !index.ColumnSet().Intersects(change.columns)
		if err := list.addEntry(change, index, change.newRow); err != nil {
			return 0, err
		}
		if !isKept {
			if err := list.addEntry(change, index, change.oldRow); err != nil {
				return 0, err
			}
		}
		if pair := list.entries[first:]; len(pair) == 2 && bytes.Equal(list.getKey(pair[0]), list.getKey(pair[1])) {
			list.buffer, list.entries, isKept = list.buffer[:pair[0].end], list.entries[:first+1], true
		}
		if isKept {
			list.entries[first].isMoved = false
		}
	}
	change.endEntry = len(list.entries)
	return len(list.buffer) - initialLength, nil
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
	list.entries = append(list.entries, indexEntry{index: index.ID, start: start, end: len(buffer), isMoved: true})
	return nil
}

func (list *entryList) hasMovedEntry(change *rowChange) bool {
	return slices.ContainsFunc(list.entries[change.firstEntry:change.endEntry], func(entry indexEntry) bool { return entry.isMoved })
}

// countMovedBytes returns the length of the entries that were added or removed.
func (list *entryList) countMovedBytes() (byteCount uint64) {
	for _, entry := range list.entries {
		if entry.isMoved {
			byteCount += uint64(entry.end - entry.start)
		}
	}
	return byteCount
}

func (list *entryList) getKey(entry indexEntry) []byte { return list.buffer[entry.start:entry.end] }

func newKeyLengthAbort() *abortError { return newLimitAbort("key length") }
