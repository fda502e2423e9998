package state

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/internal/catalog"
	"github.com/vinterhall/vinterdb/internal/state/cpucache"
	"github.com/vinterhall/vinterdb/internal/state/overlay"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// batchBuffers holds the work of one batch. Later batches reuse it.
type batchBuffers struct {
	// height and catalog are set by Seal.
	height  proof.Height
	catalog *catalog.Catalog

	slots      slotTable
	tables     map[*tableStore]*tableBatch
	usedTables []*tableBatch
	record     resultRecord
	payload    []byte
	// oversizedCount is the number of consecutive batches that needed far smaller buffers.
	oversizedCount int
}

// acquireBuffers requires Store.batchMutex, as do the functions that release buffers.
func (store *Store) acquireBuffers() *batchBuffers {
	last := len(store.idleBuffers) - 1
	if last < 0 {
		return &batchBuffers{tables: map[*tableStore]*tableBatch{}}
	}
	buffers := store.idleBuffers[last]
	store.idleBuffers = slices.Delete(store.idleBuffers, last, last+1)
	return buffers
}

// dropIdleBuffers frees the memory of the last batches, which may have been large.
func (store *Store) dropIdleBuffers() {
	if store.batchMutex.TryLock() {
		defer store.batchMutex.Unlock()
		store.releaseCommittedBuffers(store.Height())
		store.idleBuffers = nil
	}
}

func (store *Store) releaseCommittedBuffers(height proof.Height) {
	for len(store.sealedBuffers) > 0 && store.sealedBuffers[0].height <= height {
		store.releaseBuffers(store.sealedBuffers[0])
		store.sealedBuffers = slices.Delete(store.sealedBuffers, 0, 1)
	}
}

func (store *Store) releaseBuffers(buffers *batchBuffers) {
	const maxExcessFactor, maxIdleSlotCount, maxIdleTableCount, maxOversizedCount = 16, 8192, 64, 256
	if slots := buffers.slots.slots; cap(slots) <= maxIdleSlotCount+maxExcessFactor*len(slots) {
		buffers.oversizedCount = 0
	}
	if buffers.oversizedCount++; buffers.oversizedCount > maxOversizedCount || len(buffers.tables) > maxIdleTableCount+2*len(buffers.usedTables) {
		return
	}
	for _, batch := range buffers.usedTables {
		batch.isUsed, batch.addedBytes = false, 0
	}
	buffers.usedTables = buffers.usedTables[:0]
	buffers.slots.reset()
	store.idleBuffers = append(store.idleBuffers, buffers)
}

func (buffers *batchBuffers) useTable(target *tableStore) *tableBatch {
	batch := buffers.tables[target]
	if batch == nil {
		batch = &tableBatch{table: target}
		buffers.tables[target] = batch
	}
	if !batch.isUsed {
		batch.isUsed, buffers.usedTables = true, append(buffers.usedTables, batch)
	}
	return batch
}

// queuedWrite is a version that has its index but is not yet in the log, bitmap and indexes.
type queuedWrite struct {
	version Version
	oldRow  []byte // nil if the row did not exist.
	schema  *table.Schema
	// backfilledIndex is set if version is an existing one, which only gets its entry in that index.
	backfilledIndex *table.Index
}

// queuedEntry is an index entry that waits for its group to be complete.
type queuedEntry struct {
	tree  *overlay.Tree
	key   []byte
	entry overlay.Entry
}

// activeTree is a tree of the active generation.
type activeTree struct {
	kind  spaceKind
	index table.IndexID
	tree  *overlay.Tree
}

// tableBatch is the work of one batch on one table.
type tableBatch struct {
	table      *tableStore
	isUsed     bool
	writes     []queuedWrite
	addedBytes int

	trees                                  []activeTree
	entries                                []queuedEntry
	entryKeys, payload, oldEntry, newEntry []byte
}

// addWrite returns a new, zeroed element of writes.
func (batch *tableBatch) addWrite() *queuedWrite {
	if len(batch.writes) == cap(batch.writes) {
		// Doubling copies less than the built-in growth factor of 1.25.
		batch.writes = append(make([]queuedWrite, 0, 1+2*len(batch.writes)), batch.writes...)
	}
	batch.writes = batch.writes[:len(batch.writes)+1]
	return &batch.writes[len(batch.writes)-1]
}

// applyWrites applies the queued writes, under Store.writeMutex. Different tables may do so concurrently.
func (batch *tableBatch) applyWrites() error {
	if err := batch.updateLargestKey(); err != nil {
		return err
	}
	for index := range batch.writes {
		if err := batch.applyWrite(&batch.writes[index]); err != nil {
			return fmt.Errorf("write table=%d key=%x: %w", batch.table.id, batch.writes[index].version.Key, err)
		}
	}
	batch.flushEntries()
	clear(batch.writes)
	clear(batch.trees)
	batch.writes, batch.trees = batch.writes[:0], batch.trees[:0]
	return nil
}

func (batch *tableBatch) updateLargestKey() error {
	target := batch.table
	if target.largestKey == "" && target.log.RecordCount() > 0 {
		var entries entryIterator
		entries.open(target.store, newSpace(spaceLive, target.id, table.PrimaryIndex), Range{IsReverse: true}, 0)
		defer entries.close()
		if !entries.next() {
			return entries.err
		}
		target.largestKey = string(entries.item.Key)
	}
	var largest []byte
	for index := range batch.writes {
		if version := &batch.writes[index].version; !version.HasPrevious && bytes.Compare(version.Key, largest) > 0 {
			largest = version.Key
		}
	}
	if string(largest) > target.largestKey {
		target.largestKey = string(largest)
	}
	return nil
}

// applyWrite appends the record first, because readers follow the index entries as soon as they exist.
func (batch *tableBatch) applyWrite(write *queuedWrite) error {
	if write.backfilledIndex != nil {
		return batch.updateSecondaryIndex(write, write.backfilledIndex)
	}
	target, version, index := batch.table, &write.version, uint64(write.version.Index)
	batch.payload = version.appendPayload(batch.payload[:0])
	batch.addedBytes += len(batch.payload)
	target.unflushedBytes += len(batch.payload)
	if err := target.log.Append(batch.payload); err != nil {
		return err
	}
	if err := markNewest(target.bitmap, version); err != nil {
		return err
	}
	if version.isAnchor() {
		batch.newEntry = appendAnchorKey(batch.newEntry[:0], version.Key, index)
		batch.putEntry(spaceAnchor, 0, batch.newEntry, overlay.Entry{Version: index})
	}
	batch.putEntry(spaceLive, table.PrimaryIndex, version.Key, overlay.Entry{Version: index, IsDead: version.IsTombstone, IsNew: write.oldRow == nil})
	if write.oldRow != nil {
		target.rowCount--
	}
	if !version.IsTombstone {
		target.rowCount++
	}
	if write.schema != nil {
		for position := range write.schema.Indexes {
			if err := batch.updateSecondaryIndex(write, &write.schema.Indexes[position]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (batch *tableBatch) updateSecondaryIndex(write *queuedWrite, index *table.Index) (err error) {
	version := &write.version
	batch.oldEntry, batch.newEntry = batch.oldEntry[:0], batch.newEntry[:0]
	if write.oldRow != nil {
		batch.oldEntry, err = write.schema.AppendIndexEntry(batch.oldEntry, index, version.Key, write.oldRow)
	}
	if !version.IsTombstone && err == nil {
		batch.newEntry, err = write.schema.AppendIndexEntry(batch.newEntry, index, version.Key, version.Row)
	}
	if err != nil || bytes.Equal(batch.oldEntry, batch.newEntry) {
		return err
	}
	if write.oldRow != nil {
		batch.putEntry(spaceLive, index.ID, batch.oldEntry, overlay.Entry{Version: uint64(version.Index), IsDead: true})
	}
	if !version.IsTombstone {
		batch.putEntry(spaceLive, index.ID, batch.newEntry, overlay.Entry{Version: uint64(version.Index), IsNew: write.backfilledIndex == nil})
	}
	return nil
}

func (batch *tableBatch) getTree(kind spaceKind, index table.IndexID) *overlay.Tree {
	for _, known := range batch.trees {
		if known.kind == kind && known.index == index {
			return known.tree
		}
	}
	tree := batch.table.store.view.Load().active.getOrCreateTree(newSpace(kind, batch.table.id, index))
	batch.trees = append(batch.trees, activeTree{kind, index, tree})
	return tree
}

// putEntry queues an index entry. It copies key.
func (batch *tableBatch) putEntry(kind spaceKind, index table.IndexID, key []byte, entry overlay.Entry) {
	batch.entryKeys = append(batch.entryKeys, key...)
	batch.entries = append(batch.entries, queuedEntry{batch.getTree(kind, index), batch.entryKeys[len(batch.entryKeys)-len(key):], entry})
	if len(batch.entries) == cpucache.GroupLength {
		batch.flushEntries()
	}
}

func (batch *tableBatch) flushEntries() {
	var group overlay.Group
	for _, queued := range batch.entries {
		group.AddKey(queued.tree, queued.key)
	}
	group.FindLeaves()
	for number := range batch.entries {
		batch.addedBytes += group.Put(number, batch.entries[number].entry)
	}
	clear(batch.entries)
	batch.entries, batch.entryKeys = batch.entries[:0], batch.entryKeys[:0]
}

// getCounts returns the table's size with the applied writes.
func (target *tableStore) getCounts() tableCounts {
	return tableCounts{target.id, target, target.log.RecordCount(), target.rowCount, target.largestKey}
}
