package state

import (
	"bytes"
	"errors"
	"fmt"
	"hash/maphash"

	"github.com/vinterhall/vinterdb/internal/state/overlay"
	"github.com/vinterhall/vinterdb/internal/state/recordlog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// keySlot caches the newest version of one key during a batch, queued writes included.
type keySlot struct {
	key        []byte
	hint       Hint
	isLoaded   bool
	hasVersion bool
	version    Version
}

// queuedWrite is a version that has its index but is not yet in the log, bitmap and indexes.
type queuedWrite struct {
	version Version
	oldRow  []byte // nil if the row did not exist.
	schema  *table.Schema
}

// tableBatch is the writer's work on one table in the current batch. Its buffers are reused.
type tableBatch struct {
	isUsed      bool
	seed        maphash.Seed
	slotIndexes map[uint64]int // By key hash, with linear probing. A string key would allocate.
	slots       []keySlot
	keys        []byte
	writes      []queuedWrite
	addedBytes  int

	payload, oldEntry, newEntry []byte
}

// findSlot returns the index of the slot of key, which it creates if necessary.
func (batch *tableBatch) findSlot(key []byte) (index int, isNew bool) {
	if batch.slotIndexes == nil {
		batch.slotIndexes, batch.seed = map[uint64]int{}, maphash.MakeSeed()
	}
	for hash := maphash.Bytes(batch.seed, key); ; hash++ {
		index, exists := batch.slotIndexes[hash]
		if !exists {
			batch.slotIndexes[hash] = len(batch.slots)
			batch.keys = append(batch.keys, key...)
			batch.slots = append(batch.slots, keySlot{key: batch.keys[len(batch.keys)-len(key):]})
			return len(batch.slots) - 1, true
		}
		if bytes.Equal(batch.slots[index].key, key) {
			return index, false
		}
	}
}

func (batch *tableBatch) reset() {
	// Clearing a map costs its capacity, so the buffers of an unusually large batch are dropped.
	if cap(batch.slots) > 1024+16*len(batch.slots) {
		*batch = tableBatch{}
		return
	}
	clear(batch.slotIndexes)
	clear(batch.slots)
	clear(batch.writes)
	batch.slots, batch.keys, batch.writes = batch.slots[:0], batch.keys[:0], batch.writes[:0]
	batch.isUsed, batch.addedBytes = false, 0
}

// maxSpeculativeLength is the longest record that is read for a hint or a prefetch. Replay does not
// meter those reads, so a small transaction must not be able to make them expensive.
const maxSpeculativeLength = 16 << 10

// loadSlot reads the newest applied version of a slot's key. With a maxLength other than 0, it leaves
// the slot of a longer record unloaded. Different slots may load concurrently.
func (target *tableStore) loadSlot(slot *keySlot, maxLength uint64) (err error) {
	reader, versionCount := target.newVersionReader(), target.log.RecordCount()
	if slot.hint.isSet && uint64(slot.hint.index) < versionCount {
		slot.hasVersion, err = reader.followHint(slot.key, uint64(slot.hint.index))
	}
	if !slot.hasVersion && err == nil {
		reader.cursor.MaxLength = maxLength
		slot.hasVersion, err = reader.findVersion(slot.key, versionCount, 0)
	}
	if slot.hasVersion {
		slot.version = reader.version
	}
	if slot.isLoaded = err == nil; errors.Is(err, recordlog.ErrRecordTooLong) {
		return nil
	}
	return err
}

// followHint reads the version at index if it is the newest of key.
func (reader *versionReader) followHint(key []byte, index uint64) (found bool, err error) {
	if isLive, err := reader.table.bitmap.IsSet(index); !isLive {
		return false, err
	}
	reader.cursor.MaxLength = maxSpeculativeLength
	if err = reader.readVersion(index); errors.Is(err, recordlog.ErrRecordTooLong) {
		return false, nil
	}
	return err == nil && bytes.Equal(reader.version.Key, key), err
}

// getSlot returns the loaded slot of key. It is valid until the next slot is created.
func (target *tableStore) getSlot(key []byte) (*keySlot, error) {
	index, _ := target.batch.findSlot(key)
	slot := &target.batch.slots[index]
	if slot.isLoaded {
		return slot, nil
	}
	return slot, target.loadSlot(slot, 0)
}

func (target *tableStore) queueWrite(schema *table.Schema, height proof.Height, write *Write) (proof.VersionIndex, error) {
	slot, err := target.getSlot(write.Key)
	if err != nil {
		return 0, err
	}
	batch := &target.batch
	index := proof.VersionIndex(target.log.RecordCount()) + proof.VersionIndex(len(batch.writes))
	batch.writes = append(batch.writes, queuedWrite{schema: schema, oldRow: slot.version.Row})
	version := &batch.writes[len(batch.writes)-1].version
	version.Index, version.Height, version.Position = index, height, write.Position
	version.Key, version.Row, version.Columns, version.IsTombstone = write.Key, write.Data, write.Columns, write.Data == nil
	if slot.hasVersion {
		version.Previous, version.HasPrevious = slot.version.Index, true
		version.ordinal = (slot.version.ordinal + 1) % anchorInterval
	}
	slot.version, slot.hasVersion = *version, true
	return index, nil
}

// applyWrites applies the queued writes. Different tables may do so concurrently.
func (target *tableStore) applyWrites() error {
	batch := &target.batch
	for index := range batch.writes {
		if err := target.applyWrite(&batch.writes[index]); err != nil {
			return fmt.Errorf("write table=%d key=%x: %w", target.id, batch.writes[index].version.Key, err)
		}
	}
	clear(batch.writes)
	batch.writes = batch.writes[:0]
	return nil
}

// applyWrite appends the record first, because readers follow the index entries as soon as they exist.
func (target *tableStore) applyWrite(write *queuedWrite) error {
	batch, version, index := &target.batch, &write.version, uint64(write.version.Index)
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
		target.putEntry(spaceAnchor, 0, batch.newEntry, overlay.Entry{Version: index})
	}
	target.putEntry(spaceLive, table.PrimaryIndex, version.Key, overlay.Entry{Version: index, IsDead: version.IsTombstone, IsNew: write.oldRow == nil})
	if write.oldRow != nil {
		target.rowCount--
	}
	if !version.IsTombstone {
		target.rowCount++
	}
	if write.schema != nil {
		for position := range write.schema.Indexes {
			if err := target.updateSecondaryIndex(write, &write.schema.Indexes[position]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (target *tableStore) updateSecondaryIndex(write *queuedWrite, index *table.Index) (err error) {
	batch, version := &target.batch, &write.version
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
		target.putEntry(spaceLive, index.ID, batch.oldEntry, overlay.Entry{Version: uint64(version.Index), IsDead: true})
	}
	if !version.IsTombstone {
		target.putEntry(spaceLive, index.ID, batch.newEntry, overlay.Entry{Version: uint64(version.Index), IsNew: true})
	}
	return nil
}

func (target *tableStore) putEntry(kind spaceKind, index table.IndexID, key []byte, entry overlay.Entry) {
	tree := target.store.view.Load().active.getOrCreateTree(newSpace(kind, target.id, index))
	target.batch.addedBytes += tree.Put(key, entry)
}

// getCounts returns the table's size with the applied writes.
func (target *tableStore) getCounts() tableCounts {
	return tableCounts{target.id, target, target.log.RecordCount(), target.rowCount}
}
