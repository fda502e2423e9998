package state

import (
	"bytes"

	"github.com/vinterhall/vinterdb/internal/storage/state/lsm"
	"github.com/vinterhall/vinterdb/internal/storage/state/overlay"
	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
	"github.com/vinterhall/vinterdb/proof"
)

// The sources of index entries. For equal keys, the first one wins.
const (
	sourceActive = iota
	sourcePrevious
	sourceLive
	sourceDead
	sourceCount
)

// entrySources merges the layers of one index.
type entrySources struct {
	trees     [sourceLive]*overlay.Tree
	overlays  [sourceLive]overlay.Iterator
	stored    [sourceCount]*lsm.Iterator // nil for the overlays and for sources that are not needed.
	heads     [sourceCount]overlay.Item
	hasHead   [sourceCount]bool
	isUsed    [sourceCount]bool // The head was returned or overridden, so the source must advance.
	isReverse bool
	// minDeadVersion is the lowest version that is read from sourceDead.
	minDeadVersion uint64
	// coversIndex is false if a source was omitted because it has no entries in the range.
	coversIndex bool
	err         error
}

// open selects at least every entry that was live at or after height, at which the table had minDeadVersion versions or more.
func (sources *entrySources) open(store *Store, space lsm.Space, bounds Range, height proof.Height, minDeadVersion uint64) {
	sources.isReverse, sources.minDeadVersion = bounds.IsReverse, minDeadVersion
	var retry func(error) bool
	if bounds.waitsForArchive {
		retry = store.baseRuns.waitForArchive
	}
	for {
		layers := store.layers.Load()
		previous, needsLive, needsDead := layers.chooseSources(store, space, bounds, height)
		sources.trees = [sourceLive]*overlay.Tree{layers.active.getChanges(space).BuildTree(), previous}
		selection := sortedrun.Selection{Lower: bounds.Lower, Upper: bounds.Upper, IsReverse: bounds.IsReverse}
		sources.selectEntries(selection)
		if needsLive {
			sources.stored[sourceLive], sources.err = store.lsm.Scan(space, selection, retry)
		}
		sources.coversIndex = sources.stored[sourceLive] != nil
		if sources.err == nil && needsDead {
			selection.MinVersion = minDeadVersion
			sources.stored[sourceDead], sources.err = store.lsm.Scan(toDeadSpace(space), selection, retry)
			sources.coversIndex = sources.coversIndex && sources.stored[sourceDead] != nil
		}
		if sources.err != nil || store.layers.Load() == layers {
			return
		}
		sources.close()
	}
}

// selectEntries restarts the open sources. Without coversIndex, the selection must lie within the range that was opened.
func (sources *entrySources) selectEntries(selection sortedrun.Selection) {
	sources.isUsed = [sourceCount]bool{true, true, true, true}
	for source, tree := range sources.trees {
		sources.overlays[source] = tree.NewIterator(selection)
	}
	if live := sources.stored[sourceLive]; live != nil {
		live.Select(selection)
	}
	if dead := sources.stored[sourceDead]; dead != nil {
		selection.MinVersion = max(selection.MinVersion, sources.minDeadVersion)
		dead.Select(selection)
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

// readItem returns the newest state of the next key, which is valid until the next call, or nil at the end or after an error.
func (sources *entrySources) readItem() (item *overlay.Item) {
	for source := range sourceCount {
		if sources.isUsed[source] && sources.err == nil {
			sources.hasHead[source], sources.err = sources.advanceSource(source)
			sources.isUsed[source] = false
		}
		if !sources.hasHead[source] {
			continue
		}
		order := -1
		if item != nil {
			order = bytes.Compare(sources.heads[source].Key, item.Key)
			if sources.isReverse {
				order = -order
			}
		}
		if order < 0 {
			item = &sources.heads[source]
			clear(sources.isUsed[:source])
		} else if order == 0 && item == &sources.heads[sourceLive] && item.IsDead {
			item = &sources.heads[source] // An entry that came and went between two sync points is only in spaceDead.
		}
		sources.isUsed[source] = order <= 0
	}
	if sources.err != nil {
		return nil
	}
	return item
}

func (sources *entrySources) advanceSource(source int) (hasHead bool, err error) {
	head := &sources.heads[source]
	if source < sourceLive {
		item := sources.overlays[source].Next()
		if item != nil {
			*head = *item
		}
		return item != nil, nil
	}
	stored := sources.stored[source]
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

func (sources *entrySources) close() {
	for source, stored := range sources.stored {
		if stored != nil {
			stored.Close()
		}
		sources.stored[source], sources.hasHead[source], sources.isUsed[source] = nil, false, false
	}
}
