package state

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"sync/atomic"
)

const (
	// A scan records a span once passing it has cost as much as minSpanCost removed entries. Skipping one costs spanSkipCost.
	minSpanCost  = 96
	spanSkipCost = 32
	maxSpanCount = 256
)

// emptySpan says that an index had no entry in [lower, upper) when its table had versionCount versions. A nil upper is
// unbounded. That stays true, so a span is never invalidated. An entry that is in the range at another count has changed
// between the two, so a scan needs only those with a version from the lower count on, and both trees and runs skip the others.
type emptySpan struct {
	lower, upper []byte
	versionCount uint64
}

func (span *emptySpan) endsAfter(key []byte) bool {
	return span.upper == nil || bytes.Compare(key, span.upper) < 0
}

// emptySpans is immutable, disjoint and ascending.
type emptySpans []emptySpan

// findFirstAfter returns the index of the first span that ends after key.
func (spans emptySpans) findFirstAfter(key []byte) int {
	return sort.Search(len(spans), func(index int) bool { return spans[index].endsAfter(key) })
}

// findSpan returns the span that contains key, or nil.
func (spans emptySpans) findSpan(key []byte) *emptySpan {
	if index := spans.findFirstAfter(key); index < len(spans) && bytes.Compare(spans[index].lower, key) <= 0 {
		return &spans[index]
	}
	return nil
}

// withSpan returns the spans with added in place of what it overlaps. A span with a higher count stays, because most
// scans are of the newest state.
func (spans emptySpans) withSpan(added emptySpan) emptySpans {
	begin := spans.findFirstAfter(added.lower)
	end := begin
	for ; end < len(spans) && added.endsAfter(spans[end].lower); end++ {
		newer := spans[end]
		if newer.versionCount <= added.versionCount {
			continue
		}
		if bytes.Compare(added.lower, newer.lower) < 0 {
			spans = spans.withSpan(emptySpan{added.lower, newer.lower, added.versionCount})
		}
		if newer.upper != nil && added.endsAfter(newer.upper) {
			spans = spans.withSpan(emptySpan{newer.upper, added.upper, added.versionCount})
		}
		return spans
	}
	replacements := emptySpans{added}
	if begin < end {
		first, last := spans[begin], spans[end-1]
		if bytes.Compare(first.lower, added.lower) < 0 {
			replacements = emptySpans{{first.lower, added.lower, first.versionCount}, added}
		}
		if added.upper != nil && last.endsAfter(added.upper) {
			replacements = append(replacements, emptySpan{added.upper, last.upper, last.versionCount})
		}
	}
	changed := slices.Concat(spans[:begin], replacements, spans[end:])
	for len(changed) > maxSpanCount {
		oldest := slices.MinFunc(changed, func(left, right emptySpan) int { return cmp.Compare(left.versionCount, right.versionCount) })
		index := changed.findFirstAfter(oldest.lower)
		changed = slices.Delete(changed, index, index+1)
	}
	return changed
}

// emptySpanCache holds the spans of one index. It is safe for concurrent use.
type emptySpanCache struct{ spans atomic.Pointer[emptySpans] }

func (cache *emptySpanCache) loadSpans() emptySpans {
	if spans := cache.spans.Load(); spans != nil {
		return *spans
	}
	return nil
}

// addSpan takes ownership of the bounds.
func (cache *emptySpanCache) addSpan(added emptySpan) {
	for {
		old := cache.spans.Load()
		if cache.spans.CompareAndSwap(old, new(cache.loadSpans().withSpan(added))) {
			return
		}
	}
}
