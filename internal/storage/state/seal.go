package state

import (
	"context"
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/proof"
)

// Seal is Prune for a store that must keep everything. It copies the same versions into segments, so that replay
// reads only local files, and moves the old chunks of all logs to Options.Archive instead of deleting them.
func (store *Store) Seal(ctx context.Context, maxHeight proof.Height) (isDone bool, err error) {
	if store.options.ChunkBytes == 0 || store.options.Archive == nil || store.BaseHeight() > 0 {
		return false, errors.New("seal state: expected Options.ChunkBytes, Options.Archive and a store that is not pruned")
	}
	store.pruneMutex.Lock()
	defer store.pruneMutex.Unlock()
	windowBase, err := store.FindWindowBase(store.SyncedHeight())
	if err != nil || min(maxHeight, windowBase) == 0 {
		return err == nil, err
	}
	base, err := store.SnapshotAt(min(maxHeight, windowBase))
	if err != nil {
		return false, err
	}
	isDone = true
	for _, counts := range base.tables {
		isCopied, copyErr := counts.table.pruneVersions(ctx, base, true)
		isSealed, sealErr := counts.table.sealPrefix(ctx)
		if ctx.Err() != nil {
			return false, ctx.Err()
		}
		if copyErr != nil || sealErr != nil {
			err = errors.Join(err, fmt.Errorf("seal table=%d: %w", counts.id, errors.Join(counts.table.reportReadError(copyErr), sealErr)))
		}
		isDone = isDone && isCopied && isSealed
	}
	areResultsSealed, resultErr := store.sealResults(ctx, base.height)
	return isDone && areResultsSealed, errors.Join(err, resultErr, store.removeReplacedSegments())
}

func (target *tableStore) sealPrefix(ctx context.Context) (isDone bool, _ error) {
	if !target.log.GetPrefix().IsSealed {
		return true, target.log.DiscardPrefix()
	}
	return target.log.SealPrefix(ctx)
}

// needsSealedRecords reports whether any of indexes, which are ascending, is only in the archive.
func (target *tableStore) needsSealedRecords(indexes []uint64) (bool, error) {
	prefix := target.log.GetPrefix()
	if !prefix.IsSealed && target.cold.End() == 0 {
		return false, nil
	}
	if !prefix.HasRecords() || target.isEvicted.Load() { // The base bitmap is outdated.
		return len(indexes) > 0 && indexes[0] < prefix.End(), nil
	}
	baseBitmap, err := target.loadBaseBitmap()
	isKept := true
	for ; len(indexes) > 0 && indexes[0] < prefix.End() && isKept && err == nil; indexes = indexes[1:] {
		isKept, err = baseBitmap.IsSet(indexes[0])
	}
	return !isKept, err
}
