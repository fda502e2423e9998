package state

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/table"
)

// A table keeps its live versions in segments while they take at most 1/smallTablesPerLimit of Options.MaxLocalBytes.
const smallTablesPerLimit = 64

// keepsLiveVersions is true for the tables that a node needs to start and to authenticate its clients.
func keepsLiveVersions(id table.ID) bool {
	return id < catalog.FirstUserTableID && id != catalog.IdempotencyKeysID
}

// Evict deletes the local copies of offloaded versions up to maxHeight, also of live ones. Unless isUrgent, it keeps the
// conflict window, and leaves small tables to Prune or Seal.
func (store *Store) Evict(maxHeight proof.Height, isUrgent bool) (err error) {
	store.pruneMutex.Lock()
	defer store.pruneMutex.Unlock()
	height := min(maxHeight, store.SyncedHeight())
	if !isUrgent {
		windowBase, err := store.FindWindowBase(store.SyncedHeight())
		if height = min(height, windowBase); err != nil {
			return err
		}
	}
	snapshot, err := store.readCounts(max(height, store.BaseHeight()))
	if err != nil {
		return err
	}
	manifests, err := store.readManifests()
	for _, manifest := range manifests.tables {
		counts := snapshot.getCounts(manifest.id)
		target := counts.table
		if target == nil || target.cold.End() == 0 || keepsLiveVersions(target.id) || target.isDiscarded() ||
			!isUrgent && !target.isEvicted.Load() && target.isSmall(&manifest) {
			continue
		}
		if tableErr := target.evictVersions(alignToPrefix(counts.versionCount)); tableErr != nil {
			err = errors.Join(err, fmt.Errorf("evict table=%d: %w", target.id, target.reportReadError(tableErr)))
		}
	}
	if isUrgent && store.options.MaxLocalBytes > 0 {
		err = errors.Join(err, store.sealLastVersions(manifests.tables))
	}
	return errors.Join(err, store.removeReplacedSegments())
}

// sealLastVersions is for the versions of each table that fill no object. If they take a large share of the limit, it seals the largest
// files of them. That is the last resort, because no other node shares those objects, and nothing deletes them. It requires pruneMutex.
func (store *Store) sealLastVersions(manifests []tableManifest) error {
	const maxShareDivisor, minTableBytes = 8, 16 << 10
	type candidate struct {
		log       *recordlog.Log
		extent    *recordlog.Extent
		byteCount uint64
	}
	var candidates []candidate
	var totalBytes uint64
	for index := range manifests {
		target, extent := store.Snapshot().getCounts(manifests[index].id).table, &manifests[index].extent
		byteCount, end := target.log.CountLocalBytes(extent), alignToPrefix(extent.RecordCount())
		if byteCount < minTableBytes || keepsLiveVersions(target.id) || target.cold.End() < end && !target.isDiscarded() {
			continue
		}
		// Eviction still has work to do if the offloaded versions fill a chunk.
		if offloadedBytes, err := target.log.CountBytes(target.log.GetPrefix().End(), end); err == nil && offloadedBytes < store.options.ChunkBytes {
			candidates, totalBytes = append(candidates, candidate{target.log, extent, byteCount}), totalBytes+byteCount
		}
	}
	slices.SortFunc(candidates, func(left, right candidate) int { return cmp.Compare(right.byteCount, left.byteCount) })
	for ; totalBytes > store.options.MaxLocalBytes/maxShareDivisor; candidates = candidates[1:] {
		if err := candidates[0].log.SealRecords(context.Background(), candidates[0].extent); err != nil {
			return fmt.Errorf("seal the last versions of a table: %w", err)
		}
		totalBytes -= candidates[0].byteCount
	}
	return nil
}

func (target *tableStore) isSmall(manifest *tableManifest) bool {
	var segmentBytes uint64 // These include tombstones.
	for _, segment := range target.log.GetPrefix().Segments {
		segmentBytes += segment.EntryBytes
	}
	maxBytes := target.store.options.MaxLocalBytes
	return maxBytes == 0 || max(segmentBytes, manifest.rowCount*target.estimateRecordBytes(manifest)) <= maxBytes/smallTablesPerLimit
}

// evictVersions deletes the offloaded records below maxEnd, and the offloaded segments. It requires Store.pruneMutex.
func (target *tableStore) evictVersions(maxEnd uint64) error {
	pruning, coldEnd := target.getPruning(), target.cold.End()
	current := target.log.GetPrefix()
	hasOffloadedRecords := func(segment recordlog.Segment) bool { return segment.RecordCount > 0 && segment.End() <= coldEnd }
	freesFiles := slices.ContainsFunc(current.Segments, hasOffloadedRecords)
	if coldEnd < current.End() {
		pruning.prefix.Segments = slices.Clone(current.Segments)
		for ordinal, segment := range current.Segments {
			if hasOffloadedRecords(segment) {
				pruning.prefix.Segments[ordinal] = recordlog.Segment{Subtree: segment.Subtree}
			}
		}
	} else if end := max(min(maxEnd, coldEnd), current.End()); end > 0 {
		frontier, frontierErr := merkle.LoadFrontier(target.cold, end)
		recordBytes, err := target.log.FindRecordEnd(end - 1)
		if err := errors.Join(frontierErr, err); err != nil {
			return err
		}
		pruning.prefix = recordlog.NewEmptyPrefix(&frontier)
		pruning.prefix.RecordBytes = recordBytes
		freesFiles = freesFiles || current.IsSealed || recordBytes-current.RecordBytes >= target.store.options.ChunkBytes/2
	}
	if pruning.isEvicted = true; freesFiles {
		if err := target.commitPruning(pruning, nil); err != nil {
			return err
		}
	}
	if target.log.GetPrefix().IsSealed {
		return nil
	}
	return target.log.DiscardPrefix()
}

// raiseMinLocalCount lets a pruned store sweep the past index entries of an evicted table.
func (target *tableStore) raiseMinLocalCount(end uint64, isSealed bool) error {
	pruning := target.getPruning()
	if end = min(end, pruning.prefix.End()); isSealed || end <= pruning.minLocalCount {
		return nil
	}
	pruning.minLocalCount = end
	return target.commitPruning(pruning, nil)
}

// Shrinker moves the versions and index entries of a store to the archive. It is for one that is being filled, and that no node maintains yet.
type Shrinker struct {
	Store      *Store
	addedBytes uint64
}

// AddBytes counts imported bytes, and shrinks the store after a step of Options.MaxLocalBytes. It must not be called
// between Begin and Commit.
func (shrinker *Shrinker) AddBytes(ctx context.Context, byteCount int) error {
	const stepsPerLimit = 32
	store := shrinker.Store
	if shrinker.addedBytes += uint64(byteCount); store.options.MaxLocalBytes == 0 || shrinker.addedBytes < store.options.MaxLocalBytes/stepsPerLimit {
		return nil
	}
	shrinker.addedBytes = 0
	defer store.SuspendPacing()()
	err, isUrgent := store.Sync(), store.options.Archive.GetUrgency() > 0
	for isDone := false; !isDone && err == nil; {
		isDone, err = store.Offload(ctx, OffloadOptions{IsUrgent: isUrgent})
	}
	if err == nil {
		err = store.baseRuns.Adopt(ctx)
	}
	if err != nil && !errors.Is(err, ErrRunNotBuilt) {
		return err
	}
	return store.Evict(store.Height(), isUrgent)
}
