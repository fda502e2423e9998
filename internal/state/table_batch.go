package state

import (
	"bytes"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/state/cpucache"
	"github.com/vinterhall/vinterdb/internal/state/overlay"
	"github.com/vinterhall/vinterdb/proof/table"
)

// batchBuffers holds the work of one batch. Later batches reuse it.
type batchBuffers struct {
	slots      slotTable
	tables     map[*tableStore]*tableBatch
	usedTables []*tableBatch
	record     resultRecord
	payload    []byte
}

func (store *Store) acquireBuffers() *batchBuffers {
	if buffers, isPooled := store.bufferPool.Get().(*batchBuffers); isPooled {
		return buffers
	}
	return &batchBuffers{tables: map[*tableStore]*tableBatch{}}
}

// releaseBuffers drops buffers that are far larger than their last batch needed, and pools the others.
func (store *Store) releaseBuffers(buffers *batchBuffers) {
	const maxExcessFactor, maxIdleSlotCount, maxIdleTableCount = 16, 8192, 64
	if slots := buffers.slots.slots; cap(slots) > maxIdleSlotCount+maxExcessFactor*len(slots) ||
		len(buffers.tables) > maxIdleTableCount+2*len(buffers.usedTables) {
		return
	}
	for _, batch := range buffers.usedTables {
		batch.isUsed, batch.addedBytes = false, 0
	}
	buffers.usedTables = buffers.usedTables[:0]
	buffers.slots.reset()
	store.bufferPool.Put(buffers)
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

// tableBatch is the work of one batch on one table.
type tableBatch struct {
	table      *tableStore
	isUsed     bool
	writes     []queuedWrite
	addedBytes int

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
	for index := range batch.writes {
		if err := batch.applyWrite(&batch.writes[index]); err != nil {
			return fmt.Errorf("write table=%d key=%x: %w", batch.table.id, batch.writes[index].version.Key, err)
		}
	}
	batch.flushEntries()
	clear(batch.writes)
	batch.writes = batch.writes[:0]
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

// putEntry queues an index entry. It copies key.
func (batch *tableBatch) putEntry(kind spaceKind, index table.IndexID, key []byte, entry overlay.Entry) {
	tree := batch.table.store.view.Load().active.getOrCreateTree(newSpace(kind, batch.table.id, index))
	batch.entryKeys = append(batch.entryKeys, key...)
	batch.entries = append(batch.entries, queuedEntry{tree, batch.entryKeys[len(batch.entryKeys)-len(key):], entry})
	if len(batch.entries) == cpucache.GroupLength {
		batch.flushEntries()
	}
}

func (batch *tableBatch) flushEntries() {
	var paths overlay.Prefetcher
	for index := range batch.entries {
		paths.AddKey(batch.entries[index].tree, batch.entries[index].key)
	}
	paths.LoadPaths()
	for index := range batch.entries {
		queued := &batch.entries[index]
		batch.addedBytes += queued.tree.Put(queued.key, queued.entry)
	}
	clear(batch.entries)
	batch.entries, batch.entryKeys = batch.entries[:0], batch.entryKeys[:0]
}

// getCounts returns the table's size with the applied writes.
func (target *tableStore) getCounts() tableCounts {
	return tableCounts{target.id, target, target.log.RecordCount(), target.rowCount}
}
