package replay

import (
	"bytes"
	"cmp"
	"sort"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/proof/table"
)

// rowChange is the net effect of the staged writes on one key. A nil row is absent.
type rowChange struct {
	schema *table.Schema
	// table is set if a transaction body wrote the row. Only such changes enter the conflict window.
	table               *catalog.Table
	key, oldRow, newRow []byte
	columns             table.ColumnSet
	// derived, unless nil, belongs to newRow, which is an insertion.
	derived *derivedRow
	// firstEntry and endEntry delimit the change's secondary entries in an entryList.
	firstEntry, endEntry int
}

// getDerived returns nil for the copy of a change that a job has given another schema.
func (change *rowChange) getDerived() *derivedRow {
	if change.derived == nil || change.derived.schema != change.schema {
		return nil
	}
	return change.derived
}

// changeSet holds staged changes, one per key.
type changeSet struct {
	rows []rowChange
	// ordinals indexes the rows. It is empty while they are few, or in ascending order of table and key, as those of a bulk write mostly are.
	ordinals   keyMap
	isUnsorted bool
}

const maxLinearChanges = 16

func (changes *changeSet) reset() {
	clear(changes.rows)
	changes.rows, changes.isUnsorted = changes.rows[:0], false
	changes.ordinals.reset()
}

func compareWithChange(id table.ID, key []byte, change *rowChange) int {
	if id != change.schema.ID {
		return cmp.Compare(id, change.schema.ID)
	}
	return bytes.Compare(key, change.key)
}

// findChange returns the change of a key, or nil. The pointer is valid until the next call of stageChange.
func (changes *changeSet) findChange(id table.ID, key []byte) *rowChange {
	rows := changes.rows
	switch {
	case len(changes.ordinals.items) > 0:
		if ordinal := changes.ordinals.find(keyScope{uint64(id)}, key); ordinal != nil {
			return &rows[*ordinal]
		}
	case len(rows) <= maxLinearChanges:
		for i := range rows {
			if rows[i].schema.ID == id && bytes.Equal(rows[i].key, key) {
				return &rows[i]
			}
		}
	case id >= rows[0].schema.ID && compareWithChange(id, key, &rows[len(rows)-1]) <= 0:
		if i, isFound := sort.Find(len(rows), func(i int) int { return compareWithChange(id, key, &rows[i]) }); isFound {
			return &rows[i]
		}
	}
	return nil
}

// stageChange records a write that replaces currentRow. The slices must stay unchanged until the batch commits.
func (changes *changeSet) stageChange(schema *table.Schema, key, currentRow, newRow []byte, columns table.ColumnSet) *rowChange {
	if change := changes.findChange(schema.ID, key); change != nil {
		change.newRow, change.columns, change.derived = newRow, change.columns|columns, nil
		return change
	}
	count := len(changes.rows)
	changes.isUnsorted = changes.isUnsorted || count > 0 && compareWithChange(schema.ID, key, &changes.rows[count-1]) < 0
	changes.rows = append(changes.rows, rowChange{schema: schema, key: key, oldRow: currentRow, newRow: newRow, columns: columns})
	if changes.isUnsorted && count >= maxLinearChanges {
		for i := len(changes.ordinals.items); i <= count; i++ {
			changes.ordinals.add(keyScope{uint64(changes.rows[i].schema.ID)}, changes.rows[i].key, i)
		}
	}
	return &changes.rows[count]
}
