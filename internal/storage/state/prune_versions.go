package state

import (
	"context"
	"math/bits"
	"slices"

	"github.com/vinterhall/vinterdb/internal/base/pacing"
	"github.com/vinterhall/vinterdb/internal/storage/state/bitmap"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/proof"
)

// A table's prefix keeps the versions that were live when the log ended where the prefix does. The base bitmap marks
// them. It trails the live bitmap, and advances over each version once, when that version enters the prefix.

const (
	maxSegmentBytes = 32 << 20
	// maxStepBytes bounds the bytes that one call of Prune moves into a table's prefix, and those that it compacts.
	maxStepBytes = 4 * maxSegmentBytes
	// A segment is compacted once more than 1/obsoleteShareDivisor of its payload is obsolete.
	obsoleteShareDivisor = 3
	baseBitmapCacheBytes = 16 << 20
)

// versionPruner does the work of one call of Prune on one version log.
type versionPruner struct {
	ctx         context.Context
	target      *tableStore
	baseBitmap  *bitmap.Tree // nil until it is needed.
	pacer       pacing.Pacer
	stepCount   int
	hasMoreWork bool
}

func (target *tableStore) pruneVersions(ctx context.Context, base *Snapshot, isSealed bool) (isDone bool, err error) {
	end := alignToPrefix(base.VersionCount(target.id))
	if end == 0 || keepsAllVersions(target.id) || target.isDiscarded() {
		return true, nil
	}
	isDropped, err := base.isDropped(target.id)
	if err != nil {
		return false, err
	}
	switch usesObjects := target.store.UsesObjects(); {
	case isDropped && isSealed && usesObjects:
		return true, target.evictVersions(end)
	case isDropped:
		return true, target.pruneDroppedTable(end, isSealed)
	case target.isEvicted.Load():
		return true, target.raiseMinLocalCount(end, isSealed)
	case usesObjects: // The objects take the place of sealed chunks, and a later eviction needs them.
		end = min(end, target.cold.End())
	}
	pruner := &versionPruner{ctx: ctx, target: target}
	pruner.pacer.CanPause = func() bool { return !pruner.hasMoreWork && target.store.syncWaiterCount.Load() == 0 }
	if err := pruner.extendPrefix(end, isSealed); err != nil {
		return false, err
	}
	err = pruner.compactSegments()
	return !pruner.hasMoreWork, err
}

func (target *tableStore) pruneDroppedTable(end uint64, isSealed bool) error {
	current := target.log.GetPrefix()
	if isSealed && current.End() == end && !current.HasRecords() {
		return nil
	}
	prefix, err := buildEmptyPrefix(target.log, end)
	if err != nil {
		return err
	}
	prefix.IsSealed = isSealed
	pruning := tablePruning{prefix: prefix}
	if !isSealed {
		pruning.minLocalCount = discardedTable
	}
	return target.commitPruning(pruning, nil)
}

func (pruner *versionPruner) throttle(uint64, []byte) error {
	const stepsPerCheck = 64
	pruner.stepCount++
	if pruner.stepCount%stepsPerCheck != 0 {
		return nil
	}
	pruner.pacer.PauseIfDue()
	return pruner.ctx.Err()
}

func (target *tableStore) loadBaseBitmap() (*bitmap.Tree, error) {
	return bitmap.Load(target.store.newBitmapSource(spaceBaseBitmap, target.id), bitmap.NewPool(baseBitmapCacheBytes))
}

// extendPrefix moves versions below maxEnd into the prefix, if they fill a chunk.
func (pruner *versionPruner) extendPrefix(maxEnd uint64, isSealed bool) error {
	target := pruner.target
	pruning := target.getPruning()
	prefix, first := &pruning.prefix, pruning.prefix.End()
	if byteCount, err := target.log.CountBytes(first, maxEnd); err != nil || byteCount < target.store.options.ChunkBytes {
		return err
	}
	subtrees, err := target.log.SplitRange(first, maxEnd, maxSegmentBytes, maxStepBytes)
	if err != nil {
		return err
	}
	end := subtrees[len(subtrees)-1].End()
	prefix.Segments, pruner.hasMoreWork = slices.Clone(prefix.Segments), end < maxEnd
	pruner.baseBitmap, err = target.loadBaseBitmap()
	if err != nil {
		return err
	}
	if err := pruner.advanceBaseBitmap(prefix, end); err != nil {
		return err
	}
	for _, subtree := range subtrees {
		segment, err := pruner.writeSegment(subtree)
		if err != nil {
			return err
		}
		prefix.Segments = append(prefix.Segments, segment)
	}
	prefix.RecordBytes, err = target.log.FindRecordEnd(end - 1)
	if err != nil {
		return err
	}
	prefix.IsSealed = isSealed && end > target.cold.End()
	if !isSealed {
		pruning.minLocalCount = max(pruning.minLocalCount, end)
	}
	return target.commitPruning(pruning, pruner.baseBitmap.CollectChanges())
}

// advanceBaseBitmap applies the versions from the end of prefix to end, and counts what they make obsolete in it.
func (pruner *versionPruner) advanceBaseBitmap(prefix *recordlog.Prefix, end uint64) error {
	reader, first := pruner.target.newVersionReader(), prefix.End()
	var superseded []uint64
	for index := first; index < end; index++ {
		if err := reader.readVersion(index); err != nil {
			return err
		}
		if previous := uint64(reader.version.Previous); reader.version.HasPrevious && previous < first {
			// A store that joined above this version never had its predecessor.
			if isKept, err := pruner.baseBitmap.IsSet(previous); err != nil {
				return err
			} else if isKept {
				superseded = append(superseded, previous)
			}
		}
		if err := markNewest(pruner.baseBitmap, &reader.version); err != nil {
			return err
		}
		if err := pruner.throttle(index, nil); err != nil {
			return err
		}
	}
	slices.Sort(superseded)
	for _, index := range superseded {
		payload, err := reader.cursor.ReadRecord(index)
		if err == nil {
			err = pruner.throttle(index, nil)
		}
		if err != nil {
			return err
		}
		prefix.Segments[prefix.FindSegment(index)].ObsoleteBytes += uint64(len(payload))
	}
	return nil
}

// listSetBits returns the indexes of the set bits in [first, end). first must be the start of a leaf.
func listSetBits(tree *bitmap.Tree, first, end uint64) (indexes []uint64, _ error) {
	for leafStart := first; leafStart < end; leafStart += proof.BitmapLeafBits {
		leaf, err := tree.ReadLeaf(leafStart / proof.BitmapLeafBits)
		if err != nil {
			return nil, err
		}
		if leaf == (proof.BitmapLeaf{}) {
			continue
		}
		for offset, setBits := range leaf {
			for ; setBits != 0; setBits &= setBits - 1 {
				indexes = append(indexes, leafStart+uint64(8*offset+bits.TrailingZeros8(setBits)))
			}
		}
	}
	return indexes, nil
}

func (pruner *versionPruner) writeSegment(subtree recordlog.Subtree) (_ recordlog.Segment, err error) {
	if pruner.baseBitmap == nil {
		pruner.baseBitmap, err = pruner.target.loadBaseBitmap()
		if err != nil {
			return recordlog.Segment{}, err
		}
	}
	indexes, err := listSetBits(pruner.baseBitmap, subtree.First, subtree.End())
	if err != nil {
		return recordlog.Segment{}, err
	}
	return pruner.target.log.WriteSegment(recordlog.Selection{Subtree: subtree, Indexes: indexes, OnRecord: pruner.throttle})
}

// compaction is a subtree that is to be one segment.
type compaction struct {
	recordlog.Subtree
	recordCount, liveBytes uint64
	needsRewrite           bool
}

// planCompactions merges sibling subtrees that are small together, so that the number of segments follows the live
// bytes and not the history.
func planCompactions(segments []recordlog.Segment) (planned []compaction) {
	for _, segment := range segments {
		next := compaction{segment.Subtree, segment.RecordCount, segment.EntryBytes - segment.ObsoleteBytes, segment.ObsoleteBytes*obsoleteShareDivisor > segment.PayloadBytes}
		for len(planned) > 0 {
			left := planned[len(planned)-1]
			recordCount, liveBytes := left.recordCount+next.recordCount, left.liveBytes+next.liveBytes
			if !left.IsLeftSiblingOf(&next.Subtree) || liveBytes > maxSegmentBytes || recordCount > recordlog.MaxSegmentRecords {
				break
			}
			next, planned = compaction{left.JoinWith(&next.Subtree), recordCount, liveBytes, true}, planned[:len(planned)-1]
		}
		planned = append(planned, next)
	}
	return slices.DeleteFunc(planned, func(candidate compaction) bool { return !candidate.needsRewrite })
}

func (pruner *versionPruner) compactSegments() error {
	pruning := pruner.target.getPruning()
	prefix := &pruning.prefix
	planned := planCompactions(prefix.Segments)
	if len(planned) == 0 {
		return nil
	}
	prefix.Segments = slices.Clone(prefix.Segments)
	for writtenBytes := uint64(0); len(planned) > 0 && writtenBytes < maxStepBytes; planned = planned[1:] {
		segment, err := pruner.writeSegment(planned[0].Subtree)
		if err != nil {
			return err
		}
		prefix.Segments = slices.Replace(prefix.Segments, prefix.FindSegment(segment.First), prefix.FindSegment(segment.End()), segment)
		writtenBytes += segment.EntryBytes
	}
	pruner.hasMoreWork = pruner.hasMoreWork || len(planned) > 0
	return pruner.target.commitPruning(pruning, nil)
}
