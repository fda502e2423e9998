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
	trees      []activeTree
	entries    []queuedEntry
	addedBytes int

	entryKeys, oldEntry, newEntry []byte
}

// queuedEntry is an index entry that waits for its group to be complete.
type queuedEntry struct {
	tree  *overlay.Tree
	key   []byte
	entry overlay.Entry
}

// activeTree is a tree of the active index buffer.
type activeTree struct {
	kind  spaceKind
	index table.IndexID
	tree  *overlay.Tree
}

func (writer *entryWriter) putPrimaryEntries(writes []queuedWrite) {
	for group := range slices.Chunk(writes, cpucache.GroupLength) {
		hints := writer.getTree(spaceLive, table.PrimaryIndex).GetHints()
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
		writer.putEntry(spaceAnchor, 0, writer.newEntry, overlay.Entry{Version: index})
	}
	writer.putEntry(spaceLive, table.PrimaryIndex, version.Key, overlay.Entry{Version: index, IsDead: version.IsTombstone, IsNew: write.oldRow == nil})
	writer.addedBytes += writer.getTree(spaceLive, table.PrimaryIndex).GetHints().Put(write.keyHash, index)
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
			if err := writer.updateSecondaryIndex(write, index); err != nil {
				return fmt.Errorf("index=%d key=%x: %w", index.ID, write.version.Key, err)
			}
		}
	}
	return nil
}

func (writer *entryWriter) updateSecondaryIndex(write *queuedWrite, index *table.Index) (err error) {
	version := &write.version
	writer.oldEntry, writer.newEntry = writer.oldEntry[:0], writer.newEntry[:0]
	if write.oldRow != nil {
		writer.oldEntry, err = write.schema.AppendIndexEntry(writer.oldEntry, index, version.Key, write.oldRow)
	}
	if !version.IsTombstone && err == nil {
		writer.newEntry, err = write.schema.AppendIndexEntry(writer.newEntry, index, version.Key, version.Row)
	}
	if err != nil || bytes.Equal(writer.oldEntry, writer.newEntry) {
		return err
	}
	if write.oldRow != nil {
		writer.putSecondaryEntry(index, writer.oldEntry, len(version.Key), overlay.Entry{Version: uint64(version.Index), IsDead: true})
	}
	if !version.IsTombstone {
		writer.putSecondaryEntry(index, writer.newEntry, len(version.Key), overlay.Entry{Version: uint64(version.Index), IsNew: !write.isBackfill()})
	}
	return nil
}

func (writer *entryWriter) putSecondaryEntry(index *table.Index, key []byte, primaryKeyLength int, entry overlay.Entry) {
	hints := writer.getTree(spaceLive, index.ID).GetHints()
	if index.Unique {
		writer.addedBytes += hints.Put(writer.table.hashUniqueKey(index, key[:len(key)-primaryKeyLength]), 0)
	} else {
		hints.MarkIncomplete() // During a schema job, the table's other schema may have this index as a unique one.
	}
	writer.putEntry(spaceLive, index.ID, key, entry)
}

func (writer *entryWriter) getTree(kind spaceKind, index table.IndexID) *overlay.Tree {
	for _, known := range writer.trees {
		if known.kind == kind && known.index == index {
			return known.tree
		}
	}
	layers, space := writer.table.store.layers.Load(), newSpace(kind, writer.table.id, index)
	tree := layers.active.trees.GetOrAdd(space, func(added *overlay.Tree) { added.GetHints().ReserveLike(layers.previous.getTree(space).GetHints()) })
	writer.trees = append(writer.trees, activeTree{kind, index, tree})
	return tree
}

// putEntry appends an index entry or queues it. It copies key. An entry never overtakes a queued one of the
// same key, because a queued key is not above all others.
func (writer *entryWriter) putEntry(kind spaceKind, index table.IndexID, key []byte, entry overlay.Entry) {
	tree := writer.getTree(kind, index)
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
		group.AddKey(queued.tree, queued.key)
	}
	group.FindLeaves()
	for number := range writer.entries {
		writer.addedBytes += group.Put(number, writer.entries[number].entry)
	}
	clear(writer.entries)
	writer.entries, writer.entryKeys = writer.entries[:0], writer.entryKeys[:0]
}

// finishEntries flushes the last group and returns the number of bytes by which the indexes have grown.
func (writer *entryWriter) finishEntries() (addedBytes int) {
	writer.flushEntries()
	clear(writer.trees)
	writer.trees, addedBytes, writer.addedBytes = writer.trees[:0], writer.addedBytes, 0
	return addedBytes
}
