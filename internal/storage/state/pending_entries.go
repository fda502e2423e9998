package state

import (
	"bytes"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// A Writer's scan needs the uncommitted batches in the indexes, so it has to wait for their commits, which stalls the
// pipeline. Most short ranges have no entry of a row that those batches wrote, and can be read from the last snapshot instead.
// To tell, each batch lists the entries of its rows in the indexes that Writers have recently scanned.

const (
	// trackedHeightCount is the number of batches after a scan that list their entries in its index.
	trackedHeightCount = 1024
	// Replay does not meter the lists, so these bound their cost. A scan beyond them waits.
	maxTrackedIndexCount = 4
	maxPendingEntryCount = 2048
	maxPendingKeyBytes   = 128 << 10
)

// scannedIndex is an index that a Writer last scanned at height.
type scannedIndex struct {
	id     table.IndexID
	height proof.Height
}

// pendingEntries holds the old and new entries of the rows that one batch wrote to one table.
type pendingEntries struct {
	hasWrites bool
	// indexes has those for which all writes are listed.
	indexes  []pendingIndex
	keyBytes []byte
}

type pendingIndex struct {
	id table.IndexID
	// The first sortedCount of keys are in ascending order.
	keys        [][]byte
	sortedCount int
}

func (pending *pendingEntries) reset() {
	pending.hasWrites, pending.indexes, pending.keyBytes = false, pending.indexes[:0], pending.keyBytes[:0]
}

// markUnknown records a write whose entries are not listed.
func (pending *pendingEntries) markUnknown() {
	pending.hasWrites, pending.indexes = true, pending.indexes[:0]
}

// addPendingEntries takes the schema of Put, and rows that are nil if they do not exist.
func (writer *Writer) addPendingEntries(batch *tableBatch, schema *table.Schema, key, oldRow, newRow []byte) {
	pending, target := &batch.pendingEntries, batch.table
	if !pending.hasWrites {
		pending.hasWrites = true
		target.scannedIndexes = slices.DeleteFunc(target.scannedIndexes, func(scanned scannedIndex) bool { return scanned.height+trackedHeightCount < writer.height })
		pending.indexes = slices.Grow(pending.indexes, len(target.scannedIndexes))[:len(target.scannedIndexes)]
		for number, scanned := range target.scannedIndexes {
			pending.indexes[number] = pendingIndex{id: scanned.id, keys: pending.indexes[number].keys[:0]}
		}
	}
	if len(pending.indexes) == 0 {
		return
	}
	committed := writer.base.catalog.GetSchema(target.id)
	isListed := committed != nil && (schema == nil || schema == committed) && writer.catalog.GetSchema(target.id) == committed
	for number := 0; number < len(pending.indexes) && isListed; number++ {
		listed := &pending.indexes[number]
		isListed = pending.addEntry(listed, committed, key, oldRow) && pending.addEntry(listed, committed, key, newRow)
	}
	if !isListed {
		pending.markUnknown()
	}
}

func (pending *pendingEntries) addEntry(listed *pendingIndex, schema *table.Schema, key, row []byte) (isListed bool) {
	start, index := len(pending.keyBytes), schema.GetIndex(listed.id)
	switch {
	case index == nil || len(listed.keys) == maxPendingEntryCount || start > maxPendingKeyBytes:
		return false
	case listed.id == table.PrimaryIndex:
		pending.keyBytes = append(pending.keyBytes, key...)
	case row == nil:
		return true
	default:
		extended, err := schema.AppendIndexEntry(pending.keyBytes, index, key, row)
		if err != nil {
			return false // Commit reports the error.
		}
		pending.keyBytes = extended
	}
	listed.keys = append(listed.keys, pending.keyBytes[start:])
	return true
}

// mayChangeRange is false only if the batch wrote no row that has or had an entry within bounds.
func (pending *pendingEntries) mayChangeRange(bounds *Range) bool {
	number := slices.IndexFunc(pending.indexes, func(listed pendingIndex) bool { return listed.id == bounds.Index })
	if number < 0 {
		return pending.hasWrites
	}
	listed := &pending.indexes[number]
	for keys := listed.keys; listed.sortedCount < len(keys); listed.sortedCount++ {
		added := keys[listed.sortedCount]
		position, _ := slices.BinarySearchFunc(keys[:listed.sortedCount], added, bytes.Compare)
		copy(keys[position+1:], keys[position:listed.sortedCount])
		keys[position] = added
	}
	position, _ := slices.BinarySearchFunc(listed.keys, bounds.Lower, bytes.Compare)
	return position < len(listed.keys) && (bounds.Upper == nil || bytes.Compare(listed.keys[position], bounds.Upper) < 0)
}

// isUnchangedSinceBase reports whether a scan of bounds returns the same rows in writer.base as with the uncommitted batches.
func (writer *Writer) isUnchangedSinceBase(target *tableStore, schema *table.Schema, bounds *Range) bool {
	number := slices.IndexFunc(target.scannedIndexes, func(scanned scannedIndex) bool { return scanned.id == bounds.Index })
	if number >= 0 {
		target.scannedIndexes[number].height = writer.height
	} else if len(target.scannedIndexes) < maxTrackedIndexCount {
		target.scannedIndexes = append(target.scannedIndexes, scannedIndex{bounds.Index, writer.height})
	}
	if bounds.Index != table.PrimaryIndex && schema != writer.base.catalog.GetSchema(target.id) {
		return false
	}
	mayChangeRange := func(buffers *batchBuffers) bool {
		batch := buffers.tables[target]
		return batch != nil && batch.pendingEntries.mayChangeRange(bounds)
	}
	return !mayChangeRange(writer.buffers) && !slices.ContainsFunc(writer.previous, mayChangeRange)
}

// PrepareScan does the waiting that Scan would do for bounds, and for any range within them.
func (writer *Writer) PrepareScan(id table.ID, schema *table.Schema, bounds Range) error {
	if target := writer.findTable(id); target == nil || writer.isUnchangedSinceBase(target, schema, &bounds) {
		return nil
	}
	return writer.WaitForPrevious()
}
