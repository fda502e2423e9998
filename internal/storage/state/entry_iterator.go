package state

import (
	"bytes"
	"math"

	"github.com/vinterhall/vinterdb/internal/storage/state/lsm"
	"github.com/vinterhall/vinterdb/internal/storage/state/overlay"
	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
	"github.com/vinterhall/vinterdb/proof"
)

const maxHeight proof.Height = math.MaxUint64

// The sources of index entries. For equal keys, the first one wins.
const (
	sourceActive = iota
	sourcePrevious
	sourceLive
	sourceDead
	sourceCount
)

// entryIterator merges the sources of one index.
type entryIterator struct {
	trees     [sourceLive]*overlay.Tree
	overlays  [sourceLive]overlay.Iterator
	stored    [sourceCount]*lsm.Iterator // nil for the overlays and for sources that are not needed.
	heads     [sourceCount]overlay.Item
	hasHead   [sourceCount]bool
	isUsed    [sourceCount]bool // The head was returned or overridden, so the source must advance.
	isReverse bool
	// isLazy is as in Range.
	isLazy bool
	// coversIndex is false if a source was omitted because it has no entries in the range.
	coversIndex bool

	item *overlay.Item // Valid until the next call of next.
	err  error
}

// open starts a scan that includes at least every entry that was live at or after height.
func (entries *entryIterator) open(store *Store, space lsm.Space, bounds Range, height proof.Height) {
	entries.isReverse, entries.isLazy = bounds.IsReverse, bounds.isLazy
	for {
		layers := store.layers.Load()
		if !bounds.isOccasional {
			store.getScanHistory(space).recordScan(layers.active)
		}
		previous, needsLSM, needsDead := layers.chooseSources(store, space, bounds, height)
		entries.trees = [sourceLive]*overlay.Tree{layers.active.getChanges(space).BuildTree(), previous}
		entries.seekOverlays(bounds.Lower, bounds.Upper)
		selection := sortedrun.Selection{Lower: bounds.Lower, Upper: bounds.Upper, IsReverse: bounds.IsReverse}
		if needsLSM {
			entries.stored[sourceLive], entries.err = store.lsm.Scan(space, selection)
		}
		entries.coversIndex = entries.stored[sourceLive] != nil
		if entries.err == nil && needsDead {
			entries.stored[sourceDead], entries.err = store.lsm.Scan(toDeadSpace(space), selection)
			entries.coversIndex = entries.coversIndex && entries.stored[sourceDead] != nil
		}
		if entries.err != nil || store.layers.Load() == layers {
			return
		}
		entries.close()
	}
}

func (entries *entryIterator) seekOverlays(lower, upper []byte) {
	entries.isUsed = [sourceCount]bool{true, true, true, true}
	for source, tree := range entries.trees {
		entries.overlays[source] = tree.NewIterator(sortedrun.Selection{Lower: lower, Upper: upper, IsReverse: entries.isReverse})
	}
}

// setRange restarts the scan on the open sources, which requires coversIndex.
func (entries *entryIterator) setRange(lower, upper []byte) {
	entries.seekOverlays(lower, upper)
	for _, stored := range entries.stored[sourceLive:] {
		if stored != nil {
			stored.Select(sortedrun.Selection{Lower: lower, Upper: upper, IsReverse: entries.isReverse})
		}
	}
}

// chooseSources returns the previous index buffer's tree unless a scan can do without it, and whether the scan needs
// the LSM's live and dead space. Once the LSM includes that index buffer, one of the two is often enough.
func (layers *indexLayers) chooseSources(store *Store, space lsm.Space, bounds Range, height proof.Height) (previous *overlay.Tree, needsLive, needsDead bool) {
	changes := layers.previous.getChanges(space)
	needsDead = height < layers.previous.baseHeight
	if changes == nil || store.SyncedHeight() != layers.active.baseHeight {
		return changes.BuildTree(), true, needsDead
	} else if !changes.HasTree() {
		return nil, true, height < layers.active.baseHeight
	}
	previous, needsLive = changes.BuildTree(), !store.lsm.IsKnownEmpty(space, bounds.Lower, bounds.Upper)
	if needsLive && store.lsm.WasKnownEmpty(space, bounds.Lower, bounds.Upper) {
		// A range that is still empty goes to the LSM, which then learns its gap.
		if items := previous.NewIterator(sortedrun.Selection{Lower: bounds.Lower, Upper: bounds.Upper}); items.Next() != nil {
			return previous, false, needsDead
		}
	}
	if height >= layers.active.baseHeight { // Only an older scan needs the dead entries.
		previous = nil
	}
	return previous, needsLive, needsDead
}

func (entries *entryIterator) next() bool {
	entries.item = nil
	for source := range sourceCount {
		if entries.isUsed[source] && entries.err == nil {
			entries.hasHead[source], entries.err = entries.advanceSource(source)
			entries.isUsed[source] = false
		}
		if !entries.hasHead[source] {
			continue
		}
		order := -1
		if entries.item != nil {
			order = bytes.Compare(entries.heads[source].Key, entries.item.Key)
			if entries.isReverse {
				order = -order
			}
		}
		if order < 0 {
			entries.item = &entries.heads[source]
			clear(entries.isUsed[:source])
		} else if order == 0 && entries.item == &entries.heads[sourceLive] && entries.item.IsDead {
			entries.item = &entries.heads[source] // An entry that came and went between two sync points is only in spaceDead.
		}
		entries.isUsed[source] = order <= 0
	}
	return entries.item != nil && entries.err == nil
}

func (entries *entryIterator) advanceSource(source int) (hasHead bool, err error) {
	head := &entries.heads[source]
	if source < sourceLive {
		item := entries.overlays[source].Next()
		if item != nil {
			*head = *item
		}
		return item != nil, nil
	}
	stored := entries.stored[source]
	if stored == nil {
		return false, nil
	}
	var entry *sortedrun.Entry
	if source == sourceLive {
		entry = stored.NextChange() // Next could pass many removed entries beyond the heads of the other sources.
	} else {
		entry = stored.Next()
	}
	if entry == nil {
		return false, stored.Err()
	}
	head.Key, head.Version, head.IsDead = entry.Key, entry.Version, entry.IsRemoved || source == sourceDead
	return true, nil
}

func (entries *entryIterator) close() {
	for source, stored := range entries.stored {
		if stored != nil {
			stored.Close()
		}
		entries.stored[source], entries.hasHead[source], entries.isUsed[source] = nil, false, false
	}
}
