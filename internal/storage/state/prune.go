package state

import (
	"context"
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/state/lsm"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/table"
)

// basePoint is the height from which a store is complete, and the result root that identifies the history up to it.
type basePoint struct {
	height     proof.Height
	resultRoot proof.Hash
}

// BaseHeight returns the height from which every read is local. It is 0 unless the store is pruned.
func (store *Store) BaseHeight() proof.Height { return store.base.Load().height }

func (store *Store) readBasePoint(height proof.Height) (*basePoint, error) {
	root, err := store.ResultRootAt(height)
	return &basePoint{height, root}, err
}

// FindWindowBase returns the height at which the conflict window of an applied height begins. Replay that continues
// from height reads only the versions that were live at the result or came later.
func (store *Store) FindWindowBase(height proof.Height) (proof.Height, error) {
	snapshot, err := store.readCounts(height)
	if err != nil {
		return 0, err
	}
	layout, err := catalog.ReadWindowLayout(snapshot.GetData)
	if err != nil {
		return 0, err
	}
	return layout.Generations[0].BaseHeight, nil
}

// Prune deletes versions, index entries and results that only reads below maxHeight need, while the store stays in
// use. It keeps the conflict window, and all that Options.History does not hold durably. It returns after a bounded
// amount of work per table; isDone is false if another call has more to do.
func (store *Store) Prune(ctx context.Context, maxHeight proof.Height) (isDone bool, err error) {
	return store.pruneBelow(ctx, maxHeight, store.FetchDurableHeight)
}

// PruneWithoutSource is Prune without asking Options.History. The caller must know that other nodes hold maxHeight durably.
// Reads of pruned heights fail until Options.History has applied the new base height.
func (store *Store) PruneWithoutSource(ctx context.Context, maxHeight proof.Height) (isDone bool, err error) {
	return store.pruneBelow(ctx, maxHeight, func(height proof.Height) (proof.Height, error) { return height, nil })
}

// durableHeightFunc returns the highest height up to maxHeight that another node holds durably.
type durableHeightFunc func(maxHeight proof.Height) (proof.Height, error)

func (store *Store) pruneBelow(ctx context.Context, maxHeight proof.Height, getDurableHeight durableHeightFunc) (isDone bool, err error) {
	if store.options.ChunkBytes == 0 {
		return false, errors.New("prune state: Options.ChunkBytes is 0")
	}
	store.pruneMutex.Lock()
	defer store.pruneMutex.Unlock()
	if err := store.advanceBase(maxHeight, getDurableHeight); err != nil || store.BaseHeight() == 0 {
		return err == nil, err
	}
	base, err := store.SnapshotAt(store.BaseHeight())
	if err != nil {
		return false, err
	}
	isDone = true
	for _, counts := range base.tables {
		// A damaged table does not hold up the others.
		isTableDone, tableErr := counts.table.pruneVersions(ctx, base, false)
		if tableErr == nil {
			tableErr = errors.Join(counts.table.log.DiscardPrefix(), counts.table.sweepIndexes(base))
		}
		if ctx.Err() != nil {
			return false, ctx.Err()
		}
		if tableErr != nil {
			err = errors.Join(err, fmt.Errorf("prune table=%d: %w", counts.id, counts.table.reportReadError(tableErr)))
		}
		isDone = isDone && isTableDone && counts.table.sweep == nil
	}
	return isDone, errors.Join(err, store.pruneResults(), store.removeReplacedSegments())
}

func (store *Store) advanceBase(maxHeight proof.Height, getDurableHeight durableHeightFunc) error {
	// After a crash, replay continues from the synced height.
	windowBase, err := store.FindWindowBase(store.SyncedHeight())
	height := min(maxHeight, windowBase)
	if err != nil || height <= store.BaseHeight() {
		return err
	}
	height, err = getDurableHeight(height)
	if err != nil || height <= store.BaseHeight() {
		return err
	}
	base, err := store.readBasePoint(height)
	if err == nil {
		store.base.Store(base)
	}
	return err
}

func (snapshot *Snapshot) isExpiredKeyBucket(id table.ID) bool {
	return len(snapshot.tables) > 0 && catalog.IsExpiredKeyBucket(id, snapshot.tables[len(snapshot.tables)-1].id)
}

// isDropped reports whether the catalog has a tombstone for a table, or it is an expired key bucket. Its ID is never used again.
func (snapshot *Snapshot) isDropped(id table.ID) (bool, error) {
	if snapshot.isExpiredKeyBucket(id) {
		return true, nil
	}
	if snapshot.catalog.GetIndexingSchema(id, nil, catalog.NewVersion) != nil {
		return false, nil
	}
	definition, found, err := snapshot.GetVersion(catalog.TablesID, catalog.EncodeTableKey(id))
	return found && definition.IsTombstone, err
}

func alignToPrefix(recordCount uint64) uint64 {
	return recordCount / recordlog.PrefixAlignment * recordlog.PrefixAlignment
}

// buildEmptyPrefix returns a prefix that keeps none of the first end records of log.
func buildEmptyPrefix(log *recordlog.Log, end uint64) (prefix recordlog.Prefix, err error) {
	frontier, err := merkle.LoadFrontier(log, end)
	prefix = recordlog.NewEmptyPrefix(&frontier)
	if err == nil && end > 0 {
		prefix.RecordBytes, err = log.FindRecordEnd(end - 1)
	}
	return prefix, err
}

// findResultPrefixEnd returns the index up to which reads from height on need no result, or the end of the current
// prefix if that would not free a chunk.
func (store *Store) findResultPrefixEnd(height proof.Height) (uint64, error) {
	first := store.results.GetPrefix().End()
	// The table counts of a height are spread over the records since the last complete one.
	for ; uint64(height) > first+1; height-- {
		record, err := store.readResultRecord(height, detailTables)
		if err != nil {
			return first, err
		}
		if record.isComplete {
			break
		}
	}
	end := alignToPrefix(uint64(height) - 1)
	if byteCount, err := store.results.CountBytes(first, end); err != nil || byteCount < store.options.ChunkBytes {
		return first, err
	}
	return end, nil
}

func (store *Store) pruneResults() error {
	end, err := store.findResultPrefixEnd(store.BaseHeight())
	if end > store.results.GetPrefix().End() {
		err = store.commitResultPrefix(end, nil)
	}
	if err != nil {
		return err
	}
	return store.results.DiscardPrefix()
}

// commitResultPrefix extends the prefix. It is sealed if groupHashes has the hashes of the added groups.
func (store *Store) commitResultPrefix(end uint64, groupHashes []proof.Hash) error {
	prefix, err := buildEmptyPrefix(store.results, end)
	if err != nil {
		return err
	}
	prefix.IsSealed = len(groupHashes) > 0
	first := store.results.GetPrefix().End()
	store.syncMutex.Lock()
	defer store.syncMutex.Unlock()
	err = store.commitBetweenSyncPoints(func(writer *lsm.Writer) {
		writer.Set(newSpace(spacePruning, 0, 0), nil, encodeBase(store.BaseHeight(), &prefix))
		for ordinal, hash := range groupHashes {
			writer.Set(newSpace(spaceResultHash, 0, 0), canon.AppendUint64(nil, first+uint64(ordinal)*recordlog.GroupLength), hash[:])
		}
	})
	if err == nil {
		store.results.SetPrefix(prefix)
	}
	return err
}
