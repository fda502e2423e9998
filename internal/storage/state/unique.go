package state

import (
	"bytes"
	"hash/maphash"
	"slices"

	"github.com/vinterhall/vinterdb/internal/storage/state/lsm"
	"github.com/vinterhall/vinterdb/internal/storage/state/overlay"
	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Almost every lookup in a unique secondary index shows that a new row's key is unused. So each layer keeps hashes
// of the unique keys that it has: an uncommitted batch in pendingKeys, an index buffer in its HintTable, and the LSM in
// a filter. A lookup that all of them rule out needs no scan, and does not wait for a commit.

func (target *tableStore) hashUniqueKey(index *table.Index, key []byte) uint64 {
	return maphash.Bytes(target.seed, key) + uint64(index.ID)<<32
}

// hasUniqueKey is false only if neither index buffer has an entry with key, not even a removed one.
func (layers *indexLayers) hasUniqueKey(space lsm.Space, key []byte, hash uint64) bool {
	for _, changes := range [...]*overlay.Changes{layers.active.getChanges(space), layers.previous.getChanges(space)} {
		if hints := changes.GetHints(); hints.HasKeyHash(hash) {
			return true
		} else if !hints.IsIncomplete() {
			continue
		}
		if entries := changes.BuildTree().NewIterator(sortedrun.Selection{Lower: key, Upper: table.AppendPrefixEnd(bytes.Clone(key))}); entries.Next() != nil {
			return true
		}
	}
	return false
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

// FindUniqueKeyAbsence returns the height of the last sync point if a row can have key, of a unique secondary index, only
// through a write above that height. Otherwise, or if only a read of the disk can tell, it returns 0. It is safe for concurrent use.
func (store *Store) FindUniqueKeyAbsence(id table.ID, index *table.Index, key []byte) proof.Height {
	if height := store.SyncedHeight(); store.lsm.IsPrefixKnownAbsent(newSpace(spaceLive, id, index.ID), key, len(index.Columns)) {
		return height
	}
	return 0
}

// LocateUniqueKey consults the hashes for a key of a unique secondary index, with this batch's writes. absenceHeight is 0, or an
// earlier result of FindUniqueKeyAbsence, which replaces the filters until the next sync point.
func (writer *Writer) LocateUniqueKey(schema *table.Schema, index *table.Index, key []byte, absenceHeight proof.Height) KeyLocation {
	store, target := writer.store, writer.store.tables[schema.ID]
	if target == nil {
		return Absent
	}
	layers, space, hash := store.layers.Load(), newSpace(spaceLive, schema.ID, index.ID), target.hashUniqueKey(index, key)
	unsynced := layers.omitSyncedBuffer(store)
	// The synced height only grows, so reading it second shows that unsynced has all committed writes above absenceHeight.
	isAbsentOnDisk := absenceHeight != 0 && absenceHeight == store.SyncedHeight()
	if isAbsentOnDisk {
		unsynced.prefetchHints(space, uint32(hash>>32))
	} else {
		unsynced.prefetchKey(store, space, key, uint32(hash>>32))
	}
	for _, buffers := range writer.previous {
		if buffers.mayHaveUniqueKey(target, schema, index.ID, hash) {
			return PossiblyAnywhere
		}
	}
	if writer.buffers.mayHaveUniqueKey(target, schema, index.ID, hash) || unsynced.hasUniqueKey(space, key, hash) {
		return PossiblyAnywhere
	}
	switch {
	case isAbsentOnDisk || store.lsm.IsPrefixKnownAbsent(space, key, len(index.Columns)):
		return Absent
	case layers.hasUniqueKey(space, key, hash):
		return PossiblyAnywhere
	}
	return PossiblyOnDisk
}

// IsUniqueKeyAbsent is true only if no row has key. It avoids scans, and the indexes in which a seek has passed many removed entries.
func (writer *Writer) IsUniqueKeyAbsent(schema *table.Schema, index *table.Index, key []byte) bool {
	location := writer.LocateUniqueKey(schema, index, key, 0)
	if location != PossiblyOnDisk || writer.store.lsm.HadLongSeek(newSpace(spaceLive, schema.ID, index.ID)) {
		return location == Absent
	}
	found, err := writer.SeekUniqueKey(schema.ID, index, key)
	return !found && err == nil
}

// SeekUniqueKey reports whether the last sync point has an entry with key.
func (writer *Writer) SeekUniqueKey(id table.ID, index *table.Index, key []byte) (found bool, _ error) {
	return writer.store.lsm.HasPrefix(newSpace(spaceLive, id, index.ID), key, len(index.Columns), writer.store.baseRuns.waitForArchive)
}

// ExcludesUniqueKey is true only if no row has key in a unique secondary index. It never reads the disk.
func (snapshot *Snapshot) ExcludesUniqueKey(id table.ID, index *table.Index, key []byte) bool {
	counts := snapshot.getCounts(id)
	target := counts.table
	if target == nil {
		return true
	}
	store, space, hash := target.store, newSpace(spaceLive, id, index.ID), target.hashUniqueKey(index, key)
	layers := store.layers.Load()
	layers.prefetchKey(store, space, key, uint32(hash>>32))
	// An entry that was removed after an older snapshot is in neither index buffer. Pruning publishes its limit before it deletes entries.
	return snapshot.height >= layers.previous.baseHeight && !layers.hasUniqueKey(space, key, hash) &&
		store.lsm.IsPrefixKnownAbsent(space, key, len(index.Columns)) && store.layers.Load() == layers &&
		!counts.isPruned() && !counts.isIndexPruned(index.ID, snapshot.height)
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
