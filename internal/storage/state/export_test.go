package state

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/storage/state/lsm"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

// CountLogReads returns the number of read system calls on the logs.
func (store *Store) CountLogReads() uint64 { return store.files.ReadCount() }

// SetStoredEntry edits an index entry, with valid checksums.
func (store *Store) SetStoredEntry(id table.ID, index table.IndexID, key []byte, version proof.VersionIndex) error {
	return store.lsm.Commit(uint64(store.SyncedHeight()), func(writer *lsm.Writer) {
		writer.Put(newSpace(spaceLive, id, index), &sortedrun.Entry{Key: key, Version: uint64(version)})
	})
}

// DeleteStoredEntry removes an index entry, with valid checksums.
func (store *Store) DeleteStoredEntry(id table.ID, index table.IndexID, key []byte) error {
	return store.lsm.Commit(uint64(store.SyncedHeight()), func(writer *lsm.Writer) { writer.Delete(newSpace(spaceLive, id, index), key) })
}

// SetStoredManifests makes the next Open find the given format version, and extent in both the
// result log and one table.
func (store *Store) SetStoredManifests(version uint64, id table.ID, extent recordlog.Extent) error {
	return store.lsm.Commit(uint64(store.SyncedHeight()), func(writer *lsm.Writer) {
		space := newSpace(spaceManifest, 0, 0)
		writer.Set(space, nil, recordlog.AppendExtent(canon.AppendUvarint(nil, version), &extent))
		writer.Set(space, canon.AppendUint64(nil, id), (&tableManifest{extent: extent}).encode())
	})
}

// HashKey returns the hash under which the index buffers hold a key of a table that has versions.
func (store *Store) HashKey(id table.ID, key []byte) uint32 {
	return store.Snapshot().getCounts(id).table.hashKey(key)
}

// CountPastEntries returns the number of stored anchors of a table, and of removed entries of one of its indexes.
func (store *Store) CountPastEntries(id table.ID, index table.IndexID) (count int) {
	for _, space := range []lsm.Space{newSpace(spaceAnchor, id, 0), newSpace(spaceDead, id, index)} {
		if err := store.lsm.VisitRange(space, nil, nil, func(_, _ []byte) { count++ }); err != nil {
			panic(err)
		}
	}
	return count
}

// UseInitialFormat makes an empty store write the format of the first release.
func (store *Store) UseInitialFormat() { store.format = storeFormat{version: initialFormatVersion} }

// GetEmptySpans returns the number of an index's empty spans, and a value that changes whenever a scan records one.
func (store *Store) GetEmptySpans(id table.ID, index table.IndexID) (spanCount int, identity any) {
	cache := &store.getScanHistory(newSpace(spaceLive, id, index)).emptySpans
	return len(cache.loadSpans()), cache.spans.Load()
}

// HasTree reports whether the active index buffer has no changes of an index outside a tree.
func (store *Store) HasTree(id table.ID, index table.IndexID) bool {
	return store.layers.Load().active.getChanges(newSpace(spaceLive, id, index)).HasTree()
}

// HoldsWriteMutex reports whether the writer has waited for the previous batch.
func (writer *Writer) HoldsWriteMutex() bool { return writer.holdsWriteMutex }

// GetFS returns the file system of the store.
func (store *Store) GetFS() vfs.FS { return store.disk.FS }

// ExportPatch is the response to a request of that kind.
func (store *Store) ExportPatch(request PatchRequest) ([]byte, error) {
	return store.exportPatch(request)
}
