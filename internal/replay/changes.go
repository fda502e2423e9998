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

// findChange returns the change of a key, or nil. The pointer is valid until the next call of stageChange.
func (changes *changeSet) findChange(id table.ID, key []byte) *rowChange {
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

// stageChange records a write that replaces currentRow. The slices must stay unchanged until the batch commits.
func (changes *changeSet) stageChange(schema *table.Schema, key, currentRow, newRow []byte, columns table.ColumnSet) *rowChange {
	if change := changes.findChange(schema.ID, key); change != nil {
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
