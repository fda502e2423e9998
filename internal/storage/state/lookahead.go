package state

import (
	"sync"

	"github.com/vinterhall/vinterdb/internal/base/cpucache"
	"github.com/vinterhall/vinterdb/internal/storage/state/overlay"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
)

// firstLookaheadLength is small, because many scans stop after a few rows.
const firstLookaheadLength = 4

// lookahead reads a scan's index entries in groups and prefetches their versions, so that the CPU cache
// misses of rows that are scattered over the version log overlap.
type lookahead struct {
	// items have keys that alias keyBytes.
	items                            [cpucache.GroupLength]overlay.Item
	keyBytes                         []byte
	itemCount, nextIndex, nextLength int
	// nextVersion follows the last entry's version. The CPU prefetches consecutive versions itself.
	nextVersion uint64
	prefetcher  recordlog.Prefetcher
}

var lookaheadPool = sync.Pool{New: func() any { return new(lookahead) }}

func acquireLookahead() *lookahead {
	group := lookaheadPool.Get().(*lookahead)
	group.reset()
	return group
}

func (group *lookahead) reset() {
	group.itemCount, group.nextIndex, group.nextLength = 0, 0, firstLookaheadLength
}

// readEntry returns the next entry, which is valid until the next call, or nil at the end or after an error.
func (group *lookahead) readEntry(entries *entryIterator, log *recordlog.Log, needsVersions bool) *overlay.Item {
	if group.nextIndex == group.itemCount {
		group.readGroup(entries)
		if needsVersions {
			group.prefetchVersions(log)
		}
	}
	if group.itemCount == 0 || entries.err != nil {
		return nil
	}
	group.nextIndex++
	return &group.items[group.nextIndex-1]
}

func (group *lookahead) readGroup(entries *entryIterator) {
	if entries.isLazy {
		group.nextLength = 1
	}
	keyBytes := group.keyBytes[:0]
	for group.itemCount = 0; group.itemCount < group.nextLength && entries.next(); group.itemCount++ {
		item, start := &group.items[group.itemCount], len(keyBytes)
		keyBytes = append(keyBytes, entries.item.Key...)
		item.Key, item.Version, item.IsDead = keyBytes[start:], entries.item.Version, entries.item.IsDead
	}
	group.keyBytes, group.nextIndex, group.nextLength = keyBytes, 0, min(2*group.nextLength, len(group.items))
}

func (group *lookahead) prefetchVersions(log *recordlog.Log) {
	items := group.items[:group.itemCount]
	if len(items) < 2 {
		return
	}
	for index := range items {
		if items[index].Version != group.nextVersion {
			group.prefetcher.AddRecord(log, items[index].Version)
		}
		group.nextVersion = items[index].Version + 1
	}
	group.prefetcher.LoadRecords()
}
