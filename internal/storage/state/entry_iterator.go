package state

import (
	"bytes"
	"math"
	"slices"

	"github.com/vinterhall/vinterdb/internal/storage/state/lsm"
	"github.com/vinterhall/vinterdb/internal/storage/state/overlay"
	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
	"github.com/vinterhall/vinterdb/proof"
)

const maxHeight proof.Height = math.MaxUint64

// entryIterator visits the entries of one index that may have been live when its table had a given number of versions.
// It omits those that were removed before, and remembers long stretches of them as empty spans.
type entryIterator struct {
	entrySources
	bounds       Range
	versionCount uint64
	item         *overlay.Item // Valid until the next call of next.

	// spanCache is nil for a scan that neither uses nor records spans. spans is its content from before the sources were
	// opened, which therefore have every change up to each span's count.
	spanCache *emptySpanCache
	spans     emptySpans
	// skipped is the span of which the sources have selected only the changes, or nil.
	skipped *emptySpan
	// firstRemovedKey starts the removed entries since the last item, and removedCost is the work that they have taken.
	firstRemovedKey       []byte
	removedCost           int
	hasPassedRemovedEntry bool
}

// open starts a scan at height, at which the table has versionCount versions. With both 0, it includes all removed entries.
func (entries *entryIterator) open(store *Store, space lsm.Space, bounds Range, height proof.Height, versionCount uint64) {
	history := store.getScanHistory(space)
	if !bounds.isOccasional {
		history.recordScan(store.layers.Load().active)
	}
	entries.bounds, entries.versionCount = bounds, versionCount
	if !bounds.ignoresSpans {
		entries.spanCache, entries.spans = &history.emptySpans, history.emptySpans.loadSpans()
	}
	entries.entrySources.open(store, space, bounds, height, versionCount)
}

// setRange restarts the scan on the open sources, which requires coversIndex.
func (entries *entryIterator) setRange(lower, upper []byte) {
	entries.bounds.Lower, entries.bounds.Upper, entries.skipped, entries.removedCost = lower, upper, nil, 0
	entries.selectWithinBounds(nil, nil, 0)
}

// selectWithinBounds takes bounds of which nil means that of the scan.
func (entries *entryIterator) selectWithinBounds(lower, upper []byte, minVersion uint64) {
	bounds := &entries.bounds
	if bytes.Compare(lower, bounds.Lower) < 0 {
		lower = bounds.Lower
	}
	if upper == nil || bounds.Upper != nil && bytes.Compare(bounds.Upper, upper) < 0 {
		upper = bounds.Upper
	}
	entries.selectEntries(sortedrun.Selection{Lower: lower, Upper: upper, MinVersion: minVersion, IsReverse: bounds.IsReverse})
}

func (entries *entryIterator) next() bool {
	for {
		entries.item = entries.readItem()
		switch item := entries.item; {
		case entries.err != nil:
			return false
		case item == nil && entries.leaveSpan():
		case item == nil || !item.IsDead || item.Version >= entries.versionCount:
			if entries.removedCost >= minSpanCost {
				entries.recordSpan()
			}
			entries.removedCost = 0
			return item != nil
		default:
			if entries.hasPassedRemovedEntry = true; entries.spanCache != nil {
				entries.passRemovedEntry(item.Key)
			}
		}
	}
}

func computeSuccessor(key []byte) []byte { return slices.Concat(key, []byte{0}) }

// passRemovedEntry skips the rest of the span that contains key, if there is one.
func (entries *entryIterator) passRemovedEntry(key []byte) {
	if entries.removedCost == 0 {
		entries.firstRemovedKey = append(entries.firstRemovedKey[:0], key...)
	}
	entries.removedCost++
	if entries.skipped != nil {
		return
	}
	span := entries.spans.findSpan(key)
	if span == nil {
		return
	}
	entries.skipped, entries.removedCost = span, entries.removedCost+spanSkipCost
	if minVersion := min(span.versionCount, entries.versionCount); entries.isReverse {
		entries.selectWithinBounds(span.lower, append([]byte{}, key...), minVersion)
	} else {
		entries.selectWithinBounds(computeSuccessor(key), span.upper, minVersion)
	}
}

// leaveSpan continues after the skipped span. It returns false if there is none, or if the scan ends with it.
func (entries *entryIterator) leaveSpan() bool {
	span, bounds := entries.skipped, &entries.bounds
	entries.skipped = nil
	switch {
	case span == nil:
		return false
	case entries.isReverse && bytes.Compare(bounds.Lower, span.lower) < 0:
		entries.selectWithinBounds(nil, span.lower, 0)
	case !entries.isReverse && span.upper != nil && (bounds.Upper == nil || bytes.Compare(span.upper, bounds.Upper) < 0):
		entries.selectWithinBounds(span.upper, nil, 0)
	default:
		return false
	}
	return true
}

// recordSpan records the keys from firstRemovedKey to item, or to the end of the scan.
func (entries *entryIterator) recordSpan() {
	span := emptySpan{versionCount: entries.versionCount}
	switch item := entries.item; {
	case entries.isReverse && item != nil:
		span.lower, span.upper = computeSuccessor(item.Key), computeSuccessor(entries.firstRemovedKey)
	case entries.isReverse:
		span.lower, span.upper = bytes.Clone(entries.bounds.Lower), computeSuccessor(entries.firstRemovedKey)
	case item != nil:
		span.lower, span.upper = bytes.Clone(entries.firstRemovedKey), bytes.Clone(item.Key)
	default:
		span.lower, span.upper = bytes.Clone(entries.firstRemovedKey), bytes.Clone(entries.bounds.Upper)
	}
	entries.spanCache.addSpan(span)
}
