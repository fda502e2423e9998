package replay

import (
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/proof/table"
)

// deriveAllEntries derives and charges the secondary entries of every staged change.
func (executor *executor) deriveAllEntries() error {
	changes := executor.changes.rows
	if executor.rules.ChargesEntriesInAdvance() {
		for i := range changes {
			if err := executor.chargeWork(computeMinEntryWork(&changes[i])); err != nil {
				return err
			}
		}
	}
	isDerived := false
	if len(changes) >= 2*minRowsPerWorker && changes[len(changes)/2].derived == nil && executor.canDeriveUnmetered(changes) {
		isDerived = executor.entries.addChangesInParallel(changes, executor.workerCount)
	}
	for i := range changes {
		chargedWork := 0
		if executor.rules.ChargesEntriesInAdvance() {
			chargedWork = computeMinEntryWork(&changes[i])
		}
		if err := executor.deriveEntries(&changes[i], isDerived, chargedWork); err != nil {
			return err
		}
	}
	return nil
}

// computeWorkPerEntry excludes the entry's length. Finding an indexed column takes a pass over the row's fields.
func computeWorkPerEntry(schema *table.Schema) int {
	return workPerIndexEntry + workPerColumn*len(schema.Columns)
}

func computeMinEntryWork(change *rowChange) int {
	if change.oldRow == nil && change.newRow == nil {
		return 0
	}
	return len(change.schema.Indexes) * computeWorkPerEntry(change.schema)
}

// canDeriveUnmetered reports whether the entries cost no more than a multiple of the work that is already charged.
func (executor *executor) canDeriveUnmetered(changes []rowChange) bool {
	const maxBytesPerChargedUnit = 4
	var schema *table.Schema
	var columnCount, fillBytes, totalBytes int
	for i := range changes {
		change := &changes[i]
		if change.schema != schema {
			schema, columnCount, fillBytes = change.schema, 0, 0
			for _, index := range schema.Indexes {
				for _, ordinal := range index.Ordinals() {
					columnCount, fillBytes = columnCount+1, fillBytes+len(schema.Columns[ordinal].Fill.Text())
				}
			}
		}
		totalBytes += columnCount*(len(change.key)+len(change.oldRow)+len(change.newRow)) + 2*fillBytes
		if uint64(totalBytes) > maxBytesPerChargedUnit*executor.meter.used {
			return false
		}
	}
	return totalBytes > 0
}

// addChangesInParallel is addChange for each change, on an empty list, except that it may leave zero entries that
// belong to no change. If one fails, it adds none and returns false.
func (list *entryList) addChangesInParallel(changes []rowChange, workerCount int) bool {
	chunks := slices.Collect(slices.Chunk(changes, max(minRowsPerWorker/max(1, len(changes[0].schema.Indexes)), 1+len(changes)/workerCount)))
	if len(chunks) == 1 {
		return false
	}
	entryOffsets, byteOffsets := make([]int, len(chunks)+1), make([]int, len(chunks)+1)
	for i, chunk := range chunks {
		entryOffsets[i+1] = entryOffsets[i]
		for j := range chunk {
			entryOffsets[i+1] += chunk[j].countMaxEntries()
		}
	}
	entries, parts := slices.Grow(list.entries, entryOffsets[len(chunks)]), make([]entryList, len(chunks))
	var derivations errgroup.Group
	for i, chunk := range chunks {
		derivations.Go(func() (err error) {
			parts[i], err = derivePart(chunk, entries[entryOffsets[i]:entryOffsets[i]:entryOffsets[i+1]])
			return err
		})
	}
	if derivations.Wait() != nil {
		return false
	}
	for i, part := range parts {
		byteOffsets[i+1] = byteOffsets[i] + len(part.buffer)
	}
	byteCount := byteOffsets[len(parts)]
	list.entries, list.buffer = entries[:entryOffsets[len(parts)]], slices.Grow(list.buffer, byteCount)[:byteCount]
	var copies sync.WaitGroup
	for i := range parts {
		copies.Go(func() { list.copyPartBuffer(&parts[i], chunks[i], entryOffsets[i], byteOffsets[i]) })
	}
	copies.Wait()
	return true
}

// derivePart fills the capacity of entries, which must suffice for changes. The first change predicts the size of the buffer.
func derivePart(changes []rowChange, entries []indexEntry) (entryList, error) {
	part := entryList{entries: entries}
	for i := range changes {
		if err := part.addChange(&changes[i]); err != nil {
			return part, err
		}
		if i == 0 {
			part.buffer = slices.Grow(part.buffer, min(len(changes)*len(part.buffer)*9/8, cap(entries)*typicalEntryBytes))
		}
	}
	clear(part.entries[len(part.entries):cap(part.entries)])
	return part, nil
}

// copyPartBuffer copies the buffer of a part whose entries are already in the list.
func (list *entryList) copyPartBuffer(part *entryList, changes []rowChange, entryOffset, byteOffset int) {
	copy(list.buffer[byteOffset:], part.buffer)
	for i := range part.entries {
		part.entries[i].start += byteOffset
	}
	for i := range changes {
		changes[i].firstEntry, changes[i].endEntry = changes[i].firstEntry+entryOffset, changes[i].endEntry+entryOffset
	}
}

// deriveEntries charges the secondary entries of change beyond chargedWork, and adds them to the list unless isDerived.
func (executor *executor) deriveEntries(change *rowChange, isDerived bool, chargedWork int) error {
	if len(change.schema.Indexes) == 0 {
		return nil
	}
	for _, row := range [...][]byte{change.oldRow, change.newRow} {
		if err := executor.chargeCollatedText(change.schema, row, change.getDerived()); err != nil {
			return err
		}
	}
	if !isDerived {
		if err := executor.entries.addChange(change); err != nil {
			return err
		}
	}
	byteCount := 0
	if entries := executor.entries.entries[change.firstEntry:change.endEntry]; len(entries) > 0 {
		byteCount = entries[len(entries)-1].getEnd() - entries[0].start
	}
	return executor.chargeWork(byteCount + (change.endEntry-change.firstEntry)*computeWorkPerEntry(change.schema) - chargedWork)
}

// chargeCollatedText charges for the text of row that the secondary indexes scan. A collation with
// expansions ignores some characters, so the length of the entries does not bound it. derived is nil or belongs to row.
func (executor *executor) chargeCollatedText(schema *table.Schema, row []byte, derived *derivedRow) error {
	if row == nil || !executor.rules.MetersIndirectCosts() {
		return nil
	}
	var values []table.Value
	byteCount := 0
	for i := range schema.Indexes {
		if derived != nil && len(row) > workPerIndexEntry {
			byteCount += int(derived.collatedBytes[i])
			continue
		}
		for _, ordinal := range schema.Indexes[i].Ordinals() {
			// workPerIndexEntry covers a short row.
			if column := &schema.Columns[ordinal]; !column.Type.Collation.HasExpansions() || len(row)+len(column.Fill.Text()) <= workPerIndexEntry {
				continue
			}
			if values == nil {
				values = resizeValues(&executor.current, schema)
				if err := schema.DecodeColumns(values, row, computeIndexedColumns(schema)); err != nil {
					return err
				}
			}
			byteCount += len(values[ordinal].Text())
		}
	}
	return executor.chargeWork(workPerCollatedByte * byteCount)
}

func computeIndexedColumns(schema *table.Schema) (columns table.ColumnSet) {
	for i := range schema.Indexes {
		columns |= schema.Indexes[i].ColumnSet()
	}
	return columns
}
