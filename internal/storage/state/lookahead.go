package state

import (
	"slices"
	"sync"

	"github.com/vinterhall/vinterdb/internal/base/cpucache"
	"github.com/vinterhall/vinterdb/internal/storage/state/overlay"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
)

const (
	// firstLookaheadLength is small, because many scans stop after a few rows.
	firstLookaheadLength = 4
	// maxColdLookaheadLength applies to a scan that waits for the disk.
	maxColdLookaheadLength = 128
	// minStallCount is the number of rows for which a scan waits before it reads others in advance.
	minStallCount = 2
	// maxScanReads bounds the additional threads that all scans together block.
	maxScanReads = 256
)

// lookahead reads a scan's index entries in groups and prefetches their versions, so that the CPU cache misses
// and the disk reads of rows that are scattered over the version log overlap.
type lookahead struct {
	// items have keys that alias keyBytes.
	items                            [maxColdLookaheadLength]overlay.Item
	keyBytes                         []byte
	itemCount, nextIndex, nextLength int
	// nextVersion follows the last entry's version. The CPU prefetches consecutive versions itself.
	nextVersion uint64
	prefetcher  recordlog.Prefetcher

	// timer has run since the group was read or the last stall, if hasTimer is set.
	timer      StallTimer
	hasTimer   bool
	stallCount int
}

var lookaheadPool = sync.Pool{New: func() any { return new(lookahead) }}

func acquireLookahead() *lookahead {
	group := lookaheadPool.Get().(*lookahead)
	group.reset()
	return group
}

func (group *lookahead) reset() {
	group.itemCount, group.nextIndex, group.nextLength, group.stallCount, group.hasTimer = 0, 0, firstLookaheadLength, 0, false
}

// readEntry returns the iterator's next entry, which is valid until the next call, or nil at the end or after an error.
func (group *lookahead) readEntry(iterator *Iterator, needsVersions bool) *overlay.Item {
	hasStalled := group.hasTimer && group.timer.GetStallTime() > 0
	if hasStalled {
		group.stallCount++
	}
	isCold, isNewGroup := hasStalled && group.stallCount >= minStallCount, group.nextIndex == group.itemCount
	if isNewGroup {
		group.readGroup(&iterator.entries, group.stallCount >= minStallCount)
		if needsVersions {
			group.prefetchVersions(iterator.reader.table.log)
		}
	}
	if group.itemCount == 0 || iterator.entries.err != nil {
		return nil
	}
	if isCold && !iterator.skipsColdRows {
		iterator.preloadEntries(group.items[group.nextIndex:group.itemCount])
	}
	if store := iterator.reader.table.store; hasStalled || isNewGroup {
		// Scans in memory do not read the clock. After a pause, the first slow read is not timed either.
		if group.hasTimer = needsVersions && store.IsDiskSlow(); group.hasTimer {
			group.timer = store.StartStallTimer()
		}
	}
	group.nextIndex++
	return &group.items[group.nextIndex-1]
}

func (group *lookahead) readGroup(entries *entryIterator, isCold bool) {
	maxLength := cpucache.GroupLength
	switch {
	case isCold:
		maxLength, group.nextLength = maxColdLookaheadLength, max(group.nextLength, cpucache.GroupLength)
	case entries.bounds.isLazy:
		group.nextLength = 1
	}
	keyBytes := group.keyBytes[:0]
	for group.itemCount = 0; group.itemCount < group.nextLength && entries.next(); group.itemCount++ {
		item, start := &group.items[group.itemCount], len(keyBytes)
		keyBytes = append(keyBytes, entries.item.Key...)
		item.Key, item.Version, item.IsDead = keyBytes[start:], entries.item.Version, entries.item.IsDead
	}
	group.keyBytes, group.nextIndex, group.nextLength = keyBytes, 0, min(2*group.nextLength, maxLength)
}

func (group *lookahead) prefetchVersions(log *recordlog.Log) {
	if group.itemCount < 2 {
		return
	}
	for items := range slices.Chunk(group.items[:group.itemCount], cpucache.GroupLength) {
		for index := range items {
			if items[index].Version != group.nextVersion {
				group.prefetcher.AddRecord(log, items[index].Version)
			}
			group.nextVersion = items[index].Version + 1
		}
		group.prefetcher.LoadRecords()
	}
}

// preloadEntries reads the rows of items into the caches, in parallel. It leaves errors for the iterator to find.
func (iterator *Iterator) preloadEntries(items []overlay.Item) {
	var scattered []*overlay.Item
	for index := range items {
		// A cursor reads consecutive versions ahead by itself.
		if item := &items[index]; index == 0 || item.Version != items[index-1].Version+1 {
			scattered = append(scattered, item)
		}
	}
	target := iterator.reader.table
	// The scan's own goroutine needs no slot, so it never waits for another scan.
	slotCount := acquireFreeSlots(target.store.scanSlots, min(len(scattered), maxConcurrentReads)-1)
	defer func() {
		for range slotCount {
			<-target.store.scanSlots
		}
	}()
	if slotCount == 0 {
		return
	}
	_ = runTasks(len(scattered), 1+slotCount, true, func(index int) error {
		loader := Iterator{
			entry: scattered[index], reader: target.newVersionReader(), schema: iterator.schema, index: iterator.index,
			height: iterator.height, versionCount: iterator.versionCount, includesTombstones: iterator.includesTombstones, pastKeys: iterator.pastKeys,
		}
		loader.reader.ctx, loader.reader.cursor.MaxLength = iterator.reader.ctx, maxSpeculativeLength
		_, _ = loader.resolveEntry()
		return nil
	})
}

// acquireFreeSlots adds up to maxCount elements to slots without waiting, and returns their number.
func acquireFreeSlots(slots chan<- struct{}, maxCount int) (count int) {
	for ; count < maxCount; count++ {
		select {
		case slots <- struct{}{}:
		default:
			return count
		}
	}
	return count
}
