package state

import (
	"errors"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/state/lsm"
	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
	"github.com/vinterhall/vinterdb/proof/table"
)

// keepsAllVersions is true for the table definitions, because every change feed reads all of them when it starts.
func keepsAllVersions(id table.ID) bool { return id == catalog.TablesID }

// indexSweep is an unfinished pass that deletes the index entries which only pruned heights need.
type indexSweep struct {
	sweptCount uint64
	spaces     []sweptSpace
	// nextKey is where the first of spaces continues.
	nextKey []byte
}

// sweptSpace loses the entries whose versions are below versionCount.
type sweptSpace struct {
	space        lsm.Space
	versionCount uint64
}

// planSweep returns nil until the entries of a third of the versions can go, which bounds the cost per version.
// It deletes the spaces of a dropped table or index at once.
func (target *tableStore) planSweep(base *Snapshot) (*indexSweep, error) {
	prunedCount := target.minLocalCount.Load()
	sweep := &indexSweep{sweptCount: prunedCount, spaces: []sweptSpace{{newSpace(spaceAnchor, target.id, 0), prunedCount}}}
	if prunedCount == target.sweptCount || !target.isDiscarded() && 2*(prunedCount-target.sweptCount) < target.store.Snapshot().VersionCount(target.id)-prunedCount {
		return nil, nil
	}
	schema := base.catalog.GetSchema(target.id)
	var droppedSpaces []lsm.Space
	if target.isDiscarded() {
		droppedSpaces, sweep.spaces = append(droppedSpaces, sweep.spaces[0].space), nil
	}
	for _, kind := range []spaceKind{spaceLive, spaceDead} {
		spaces, err := target.store.lsm.ListSpaces(newSpace(kind, target.id, 0), newSpace(kind, target.id+1, 0))
		if err != nil {
			return nil, err
		}
		for _, space := range spaces {
			indexID := getIndexID(space)
			isDroppedIndex := schema != nil && base.catalog.GetJob(target.id) == nil && indexID <= schema.LastIndexID && schema.GetIndex(indexID) == nil
			switch {
			case target.isDiscarded() || indexID != table.PrimaryIndex && isDroppedIndex:
				droppedSpaces = append(droppedSpaces, space)
			case kind == spaceDead && indexID != table.PrimaryIndex: // A dead primary key is a tombstone, which stays.
				sweep.spaces = append(sweep.spaces, sweptSpace{space, prunedCount})
			}
		}
	}
	// Readers of a dropped index depend on the base height, which this stores.
	if err := target.commitPruning(target.getPruning(), nil); err != nil || len(droppedSpaces) == 0 {
		return sweep, err
	}
	if err := target.store.lsm.DropSpaces(droppedSpaces); err != nil {
		target.store.setFailure(fmt.Errorf("prune state %s: %w", target.store.options.Directory, err))
	}
	return sweep, target.store.Err()
}

// sweepIndexes starts or continues a sweep. It requires Store.pruneMutex.
func (target *tableStore) sweepIndexes(base *Snapshot) (err error) {
	const maxStepCount = 8
	if target.sweep == nil {
		target.sweep, err = target.planSweep(base)
	}
	sweep := target.sweep
	if sweep == nil {
		return err
	}
	for step := 0; step < maxStepCount && len(sweep.spaces) > 0 && err == nil; step++ {
		err = sweep.deleteNextEntries(target.store)
	}
	if err != nil || len(sweep.spaces) > 0 {
		return err
	}
	pruning := target.getPruning()
	pruning.sweptCount, target.sweep = sweep.sweptCount, nil
	return target.commitPruning(pruning, nil)
}

type sweptEntry struct {
	space lsm.Space
	key   []byte
}

// deleteNextEntries excludes sync points, which could renew an entry between the scan and the deletion.
func (sweep *indexSweep) deleteNextEntries(store *Store) (err error) {
	const maxScannedBytes = 2 << 20
	store.syncMutex.Lock()
	defer store.syncMutex.Unlock()
	var deleted []sweptEntry
	for remainingBytes := maxScannedBytes; remainingBytes > 0 && len(sweep.spaces) > 0 && err == nil; {
		deleted, remainingBytes, err = sweep.scanSpace(store, deleted, remainingBytes)
	}
	if len(deleted) == 0 {
		return err
	}
	return errors.Join(err, store.commitBetweenSyncPoints(func(writer *lsm.Writer) {
		for _, entry := range deleted {
			writer.Delete(entry.space, entry.key)
		}
	}))
}

// scanSpace continues in the first of spaces for up to maxBytes, and appends the entries to delete.
func (sweep *indexSweep) scanSpace(store *Store, deleted []sweptEntry, maxBytes int) (_ []sweptEntry, remainingBytes int, _ error) {
	const versionBytes = 4
	swept := sweep.spaces[0]
	entries, err := store.lsm.NewIterator(swept.space)
	if err != nil {
		return deleted, 0, err
	}
	defer entries.Close()
	entries.Select(sortedrun.Selection{Lower: sweep.nextKey})
	for entry := entries.Next(); entry != nil; entry = entries.Next() {
		if maxBytes <= 0 {
			sweep.nextKey = slices.Clone(entry.Key)
			return deleted, 0, nil
		}
		if entry.Version < swept.versionCount {
			deleted = append(deleted, sweptEntry{swept.space, slices.Clone(entry.Key)})
		}
		maxBytes -= len(entry.Key) + versionBytes
	}
	sweep.spaces, sweep.nextKey = sweep.spaces[1:], nil
	return deleted, maxBytes, entries.Err()
}
