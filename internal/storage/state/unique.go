package state

import (
	"bytes"
	"slices"

	"github.com/vinterhall/vinterdb/internal/base/cpucache"
	"github.com/vinterhall/vinterdb/internal/storage/state/lsm"
	"github.com/vinterhall/vinterdb/internal/storage/state/overlay"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Almost every lookup in a unique secondary index shows that a new row's key is unused. So each layer keeps hashes
// of the unique keys that it has: an uncommitted batch in pendingKeys, an index buffer in its HintTable, and the LSM in
// a filter. A lookup that all of them rule out needs no scan, and does not wait for a commit.

// pendingKeys holds the hashes of the unique keys of the rows that one batch wrote to one table.
type pendingKeys struct {
	// schema is that of all those writes, or nil if there are none. isIncomplete is set if they had several.
	schema       *table.Schema
	isIncomplete bool
	hashes       map[uint32]struct{}
	keyBuffer    []byte
	// unhashedRows wait for a lookup. A bulk write is mostly committed before there is one.
	unhashedRows [][]byte
}

func (pending *pendingKeys) reset() {
	const maxRetainedCount = 1024
	if len(pending.hashes) > maxRetainedCount {
		pending.hashes = nil
	}
	clear(pending.hashes)
	pending.schema, pending.isIncomplete, pending.unhashedRows = nil, false, nil
}

func (target *tableStore) hashUniqueKey(index *table.Index, key []byte) uint32 {
	return target.hashKey(key) + uint32(index.ID)
}

func (pending *pendingKeys) addRow(target *tableStore, schema *table.Schema, row []byte) {
	const maxEagerHashCount = 4096
	pending.isIncomplete = pending.isIncomplete || pending.schema != nil && pending.schema != schema
	pending.schema = schema
	if len(pending.hashes) < maxEagerHashCount {
		pending.hashRow(target, row)
	} else {
		pending.unhashedRows = append(pending.unhashedRows, row)
	}
}

func (pending *pendingKeys) hashRemainingRows(target *tableStore) {
	if pending.unhashedRows == nil || pending.isIncomplete {
		return
	}
	for _, row := range pending.unhashedRows {
		pending.hashRow(target, row)
	}
	pending.unhashedRows = nil
}

func (pending *pendingKeys) hashRow(target *tableStore, row []byte) {
	schema := pending.schema
	for position := range schema.Indexes {
		index := &schema.Indexes[position]
		if !index.Unique {
			continue
		}
		key, err := schema.AppendIndexEntry(pending.keyBuffer[:0], index, nil, row)
		if err != nil {
			pending.isIncomplete = true // Commit reports the error.
		}
		if pending.hashes == nil {
			pending.hashes = map[uint32]struct{}{}
		}
		pending.keyBuffer, pending.hashes[target.hashUniqueKey(index, key)] = key, struct{}{}
	}
}

func (buffers *batchBuffers) mayHaveUniqueKey(target *tableStore, schema *table.Schema, hash uint32) bool {
	batch := buffers.tables[target]
	if batch == nil {
		return false
	}
	pending := &batch.uniqueKeys
	pending.hashRemainingRows(target)
	_, found := pending.hashes[hash]
	return found || pending.isIncomplete || pending.schema != nil && pending.schema != schema
}

// hasUniqueKey reports whether either index buffer has an entry with key, even a removed one.
func (layers *indexLayers) hasUniqueKey(space lsm.Space, key []byte, hash uint32) bool {
	for _, tree := range [...]*overlay.Tree{layers.active.getTree(space), layers.previous.getTree(space)} {
		if !tree.GetHints().MayHave(hash) {
			continue
		}
		if entries := tree.NewIterator(key, table.AppendPrefixEnd(bytes.Clone(key)), false); entries.Next() != nil {
			return true
		}
	}
	return false
}

// soughtKey is a key of a unique secondary index that a Prefetcher looks up in the LSM.
type soughtKey struct {
	table *tableStore
	index *table.Index
	key   []byte
}

func (sought *soughtKey) getSpace() lsm.Space {
	return newSpace(spaceLive, sought.table.id, sought.index.ID)
}

// absentKeys holds unique keys that the LSM lacked at some time at which layers was current.
type absentKeys struct {
	layers *indexLayers
	keys   map[absentKey]bool
}

type absentKey struct {
	space lsm.Space
	key   string
}

// findAbsentKeys seeks the keys that no filter rules out, which would otherwise make the batch's Writer wait for the disk.
// This is not metered, so it avoids the indexes in which a seek has passed many removed entries. It overwrites keys.
func (store *Store) findAbsentKeys(keys []soughtKey) absentKeys {
	layers, unfiltered := store.layers.Load(), keys[:0]
	unsynced := layers.omitSyncedBuffer(store)
	for group := range slices.Chunk(keys, cpucache.GroupLength) {
		for _, sought := range group {
			unsynced.prefetchKey(store, sought.getSpace(), sought.key, sought.table.hashUniqueKey(sought.index, sought.key))
		}
		for _, sought := range group {
			if !store.lsm.IsPrefixKnownAbsent(sought.getSpace(), sought.key, len(sought.index.Columns)) {
				unfiltered = append(unfiltered, sought)
			}
		}
	}
	if len(unfiltered) == 0 {
		return absentKeys{}
	}
	isAbsent := make([]bool, len(unfiltered))
	_ = runTasks(len(unfiltered), minConcurrentReads, false, func(index int) error {
		if sought := &unfiltered[index]; !store.lsm.HadLongSeek(sought.getSpace()) {
			found, err := store.lsm.HasPrefix(sought.getSpace(), sought.key, len(sought.index.Columns))
			isAbsent[index] = !found && err == nil // The Writer repeats a failed seek.
		}
		return nil
	})
	absent := absentKeys{layers, make(map[absentKey]bool, len(unfiltered))}
	for index, sought := range unfiltered {
		absent.keys[absentKey{sought.getSpace(), string(sought.key)}] = isAbsent[index]
	}
	return absent
}

// KeyLocation says where the entry of a unique key can be.
type KeyLocation int

const (
	// Absent means that no row has the key.
	Absent KeyLocation = iota
	// PossiblyOnDisk means that no row has the key unless SeekUniqueKey finds it.
	PossiblyOnDisk
	// PossiblyAnywhere means that only a scan can tell.
	PossiblyAnywhere
)

// PrepareUniqueLookups makes IsUniqueKeyAbsent safe for concurrent use on a table, until another method is called.
func (writer *Writer) PrepareUniqueLookups(id table.ID) {
	target := writer.store.tables[id]
	for _, buffers := range append(slices.Clip(writer.previous), writer.buffers) {
		if batch := buffers.tables[target]; batch != nil {
			batch.uniqueKeys.hashRemainingRows(target)
		}
	}
}

// LocateUniqueKey consults the hashes for a key of a unique secondary index, with this batch's writes.
func (writer *Writer) LocateUniqueKey(schema *table.Schema, index *table.Index, key []byte) KeyLocation {
	store, target := writer.store, writer.store.tables[schema.ID]
	if target == nil {
		return Absent
	}
	layers, space, hash := store.layers.Load(), newSpace(spaceLive, schema.ID, index.ID), target.hashUniqueKey(index, key)
	unsynced := layers.omitSyncedBuffer(store)
	unsynced.prefetchKey(store, space, key, hash)
	for _, buffers := range writer.previous {
		if buffers.mayHaveUniqueKey(target, schema, hash) {
			return PossiblyAnywhere
		}
	}
	if writer.buffers.mayHaveUniqueKey(target, schema, hash) || unsynced.hasUniqueKey(space, key, hash) {
		return PossiblyAnywhere
	}
	switch {
	case store.lsm.IsPrefixKnownAbsent(space, key, len(index.Columns)):
		return Absent
	case layers.hasUniqueKey(space, key, hash):
		return PossiblyAnywhere
	case writer.absent.layers == layers && writer.absent.keys[absentKey{space, string(key)}]:
		return Absent
	}
	return PossiblyOnDisk
}

// IsUniqueKeyAbsent is true only if no row has key. It avoids scans, and the indexes in which a seek has passed many removed entries.
func (writer *Writer) IsUniqueKeyAbsent(schema *table.Schema, index *table.Index, key []byte) bool {
	location := writer.LocateUniqueKey(schema, index, key)
	if location != PossiblyOnDisk || writer.store.lsm.HadLongSeek(newSpace(spaceLive, schema.ID, index.ID)) {
		return location == Absent
	}
	found, err := writer.SeekUniqueKey(schema.ID, index, key)
	return !found && err == nil
}

// SeekUniqueKey reports whether the last sync point has an entry with key.
func (writer *Writer) SeekUniqueKey(id table.ID, index *table.Index, key []byte) (found bool, _ error) {
	return writer.store.lsm.HasPrefix(newSpace(spaceLive, id, index.ID), key, len(index.Columns))
}

// ExcludesUniqueKey is true only if no row has key in a unique secondary index. It never reads the disk.
func (snapshot *Snapshot) ExcludesUniqueKey(id table.ID, index *table.Index, key []byte) bool {
	target := snapshot.getCounts(id).table
	if target == nil {
		return true
	}
	store, space, hash := target.store, newSpace(spaceLive, id, index.ID), target.hashUniqueKey(index, key)
	layers := store.layers.Load()
	layers.prefetchKey(store, space, key, hash)
	// An entry that was removed after an older snapshot is in neither index buffer.
	return snapshot.height >= layers.previous.baseHeight && !layers.hasUniqueKey(space, key, hash) &&
		store.lsm.IsPrefixKnownAbsent(space, key, len(index.Columns)) && store.layers.Load() == layers
}

// findSoughtUniqueIndex returns the index of bounds if it is unique, and they select exactly one whole key. schema may be nil.
func findSoughtUniqueIndex(schema *table.Schema, bounds Range) *table.Index {
	suffix, hasPrefix := bytes.CutPrefix(bounds.Upper, bounds.Lower)
	if schema == nil || !hasPrefix || !bytes.Equal(suffix, table.AppendPrefixEnd(make([]byte, 0, 1))) {
		return nil
	}
	index := schema.GetIndex(bounds.Index)
	if index == nil || !index.Unique {
		return nil
	}
	if _, primaryKey, err := table.SplitKey(bounds.Lower, len(index.Columns)); err != nil || len(primaryKey) > 0 {
		return nil
	}
	return index
}
