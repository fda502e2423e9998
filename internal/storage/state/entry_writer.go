package state

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/internal/base/cpucache"
	"github.com/vinterhall/vinterdb/internal/storage/state/overlay"
	"github.com/vinterhall/vinterdb/proof/table"
)

// entryWriter puts entries into the active index buffer of one table's indexes, a group at a time.
type entryWriter struct {
	table      *tableStore
	indexes    []activeIndex
	entries    []queuedEntry
	addedBytes int

	// keyHashes wait for their group like entries.
	keyHashes []queuedKeyHash

	entryKeys, oldEntry, newEntry []byte
}

// queuedEntry is an index entry that waits for its group to be complete.
type queuedEntry struct {
	tree  *overlay.Tree
	key   []byte
	entry overlay.Entry
}

// queuedKeyHash is the hash of a unique key, whose slot is being prefetched.
type queuedKeyHash struct {
	hints *overlay.HintTable
	hash  uint64
}

// activeIndex is a space of the active index buffer, between BeginWrites and finishEntries.
type activeIndex struct {
	kind    spaceKind
	id      table.IndexID
	changes *overlay.Changes
	tree    *overlay.Tree // The result of BeginWrites.
}

func (writer *entryWriter) putPrimaryEntries(writes []queuedWrite) {
	for group := range slices.Chunk(writes, cpucache.GroupLength) {
		hints := writer.getIndex(spaceLive, table.PrimaryIndex).changes.GetHints()
		for index := range group {
			hints.Prefetch(group[index].keyHash)
		}
		for index := range group {
			if !group[index].isBackfill() {
				writer.putPrimaryEntry(&group[index])
			}
		}
	}
}

// putPrimaryEntry makes a write's version the newest of its key.
func (writer *entryWriter) putPrimaryEntry(write *queuedWrite) {
	version, index := &write.version, uint64(write.version.Index)
	if version.isAnchor() {
		writer.newEntry = appendAnchorKey(writer.newEntry[:0], version.Key, index)
		writer.putEntry(writer.getIndex(spaceAnchor, 0), writer.newEntry, overlay.Entry{Version: index})
	}
	primary, previous := writer.getIndex(spaceLive, table.PrimaryIndex), index
	if version.HasPrevious {
		previous = uint64(version.Previous)
	}
	writer.putEntry(primary, version.Key, overlay.Entry{Version: index, IsDead: version.IsTombstone, IsNew: write.oldRow == nil})
	writer.addedBytes += primary.changes.GetHints().Put(write.keyHash, index, previous)
}

// putSecondaryEntries updates the indexes whose ID modulo shardCount is shard, so that each has one writer.
func (writer *entryWriter) putSecondaryEntries(writes []queuedWrite, shard, shardCount int) error {
	for number := range writes {
		write := &writes[number]
		if write.schema == nil {
			continue
		}
		for position := range write.schema.Indexes {
			index := &write.schema.Indexes[position]
			if shardCount > 1 && int(index.ID)%shardCount != shard || write.isBackfill() && index.ID != write.backfilledIndex {
				continue
			}
			if write.newEntries != nil && write.oldRow == nil {
				writer.putSecondaryEntry(index, write.newEntries.GetEntry(position), len(write.version.Key), overlay.Entry{Version: uint64(write.version.Index), IsNew: true})
			} else if err := writer.updateSecondaryIndex(write, index); err != nil {
				return fmt.Errorf("index=%d key=%x: %w", index.ID, write.version.Key, err)
			}
		}
	}
	return nil
}

func (writer *entryWriter) updateSecondaryIndex(write *queuedWrite, index *table.Index) (err error) {
	version := &write.version
	writer.oldEntry, writer.newEntry = writer.oldEntry[:0], writer.newEntry[:0]
	hasOldEntry := write.oldRow != nil && (write.oldSchema == nil || write.oldSchema.GetIndex(index.ID) != nil)
	if hasOldEntry {
		writer.oldEntry, err = write.schema.AppendIndexEntry(writer.oldEntry, index, version.Key, write.oldRow)
	}
	if !version.IsTombstone && err == nil {
		writer.newEntry, err = write.schema.AppendIndexEntry(writer.newEntry, index, version.Key, version.Row)
	}
	if err != nil || bytes.Equal(writer.oldEntry, writer.newEntry) {
		return err
	}
	if hasOldEntry {
		writer.putSecondaryEntry(index, writer.oldEntry, len(version.Key), overlay.Entry{Version: uint64(version.Index), IsDead: true})
	}
	if !version.IsTombstone {
		writer.putSecondaryEntry(index, writer.newEntry, len(version.Key), overlay.Entry{Version: uint64(version.Index), IsNew: !write.isBackfill()})
	}
	return nil
}

func (writer *entryWriter) putSecondaryEntry(index *table.Index, key []byte, primaryKeyLength int, entry overlay.Entry) {
	active := writer.getIndex(spaceLive, index.ID)
	if hints := active.changes.GetHints(); index.Unique {
		writer.addKeyHash(hints, writer.table.hashUniqueKey(index, key[:len(key)-primaryKeyLength]))
	} else {
		hints.MarkIncomplete() // During a schema job, the table's other schema may have this index as a unique one.
	}
	writer.putEntry(active, key, entry)
}

func (writer *entryWriter) addKeyHash(hints *overlay.HintTable, hash uint64) {
	if len(writer.keyHashes) == cpucache.GroupLength {
		writer.flushKeyHashes()
	}
	hints.Prefetch(uint32(hash >> 32))
	writer.keyHashes = append(writer.keyHashes, queuedKeyHash{hints, hash})
}

func (writer *entryWriter) flushKeyHashes() {
	for _, queued := range writer.keyHashes {
		writer.addedBytes += queued.hints.AddKeyHash(queued.hash)
	}
	clear(writer.keyHashes)
	writer.keyHashes = writer.keyHashes[:0]
}

// getIndex returns a pointer that is valid until the next call.
func (writer *entryWriter) getIndex(kind spaceKind, id table.IndexID) *activeIndex {
	for number := range writer.indexes {
		if known := &writer.indexes[number]; known.kind == kind && known.id == id {
			return known
		}
	}
	store := writer.table.store
	layers, space := store.layers.Load(), newSpace(kind, writer.table.id, id)
	changes := layers.active.getChanges(space)
	if changes == nil {
		changes = layers.active.spaces.GetOrAdd(space, func(added *overlay.Changes) {
			added.GetHints().ReserveLike(layers.previous.getChanges(space).GetHints())
			if store.scans.Get(space).expectsScans(layers.active) {
				added.BuildTree()
			}
		})
	}
	writer.indexes = append(writer.indexes, activeIndex{kind, id, changes, changes.BeginWrites()})
	return &writer.indexes[len(writer.indexes)-1]
}

// putEntry appends an index entry or queues it. It copies key. An entry never overtakes a queued one of the
// same key, because a queued key is not above all others.
func (writer *entryWriter) putEntry(active *activeIndex, key []byte, entry overlay.Entry) {
	tree := active.tree
	if tree == nil {
		writer.addedBytes += active.changes.Append(key, entry)
		return
	}
	if addedBytes, isAppended := tree.Append(key, entry); isAppended {
		writer.addedBytes += addedBytes
		return
	}
	writer.entryKeys = append(writer.entryKeys, key...)
	writer.entries = append(writer.entries, queuedEntry{tree, writer.entryKeys[len(writer.entryKeys)-len(key):], entry})
	if len(writer.entries) == cpucache.GroupLength {
		writer.flushEntries()
	}
}

func (writer *entryWriter) flushEntries() {
	if len(writer.entries) == 0 {
		return
	}
	var group overlay.Group
	for _, queued := range writer.entries {
		group.AddKey(queued.tree, queued.key, queued.entry)
	}
	group.FindLeaves()
	for number := range writer.entries {
		writer.addedBytes += group.Put(number)
	}
	clear(writer.entries)
	writer.entries, writer.entryKeys = writer.entries[:0], writer.entryKeys[:0]
}

// finishEntries must end every use of the writer. It flushes the last group and returns the number of bytes by which the indexes have grown.
func (writer *entryWriter) finishEntries() (addedBytes int) {
	writer.flushEntries()
	writer.flushKeyHashes()
	for _, active := range writer.indexes {
		if active.tree == nil {
			active.changes.EndAppends()
		}
	}
	clear(writer.indexes)
	writer.indexes, addedBytes, writer.addedBytes = writer.indexes[:0], writer.addedBytes, 0
	return addedBytes
}
