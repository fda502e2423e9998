package lsm

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"
	"sync"
)

const (
	// probeCost is the number of hits that earn one probe.
	probeCost = 4
	// initialProbeCredit is what a space spends between two changes without any hit.
	initialProbeCredit = 512 * probeCost
	maxGapCount        = 4096
	// maxUnfilteredGapCount is the number of gaps from which finding them again after each commit costs more than a filter.
	maxUnfilteredGapCount = 256
)

// gap is a range [lower, upper) without entries, not even removed ones. A nil upper is the end of the space.
type gap struct {
	lower, upper []byte
	// upperPrefix decides most comparisons without a CPU cache miss.
	upperPrefix uint64
	isUsed      bool
}

// loadPrefix returns the first 8 bytes of key, zero-padded.
func loadPrefix(key []byte) uint64 {
	var prefix [8]byte
	copy(prefix[:], key)
	return binary.BigEndian.Uint64(prefix[:])
}

func (known gap) extendsTo(upper []byte) bool {
	return known.upper == nil || upper != nil && bytes.Compare(upper, known.upper) <= 0
}

// gapCache remembers empty ranges of one space. Applications mostly insert, and then look up, keys
// at the ends of a few ascending ranges, so one seek per range answers all such lookups until the space changes.
//
// Finding a gap takes a seek that cannot use Bloom filters. Each one spends credit and each hit
// earns it, so spaces with random keys stop probing.
type gapCache struct {
	mutex  sync.Mutex
	gaps   []gap // Disjoint and ascending.
	credit int
}

func newGapCache() *gapCache { return &gapCache{credit: initialProbeCredit} }

// findGap returns the index of the first gap that ends after key.
func (cache *gapCache) findGap(key []byte) int {
	prefix := loadPrefix(key)
	return sort.Search(len(cache.gaps), func(index int) bool {
		known := &cache.gaps[index]
		return known.upper == nil || prefix < known.upperPrefix || prefix == known.upperPrefix && bytes.Compare(key, known.upper) < 0
	})
}

// useGap returns the gap that contains key, and credits the hit.
func (cache *gapCache) useGap(key []byte) (known gap, found bool) {
	index := cache.findGap(key)
	if index == len(cache.gaps) || bytes.Compare(key, cache.gaps[index].lower) < 0 {
		return gap{}, false
	}
	cache.credit, cache.gaps[index].isUsed = min(cache.credit+1, initialProbeCredit), true
	return cache.gaps[index], true
}

func (cache *gapCache) getGap(key []byte) (known gap, found bool) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	return cache.useGap(key)
}

func (cache *gapCache) coversRange(lower, upper []byte) bool {
	known, found := cache.getGap(lower)
	return found && known.extendsTo(upper)
}

// lookUpGap returns the gap that contains key. Without one, it says whether to probe for it.
func (cache *gapCache) lookUpGap(key []byte) (known gap, found, shouldProbe bool) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	known, found = cache.useGap(key)
	if found {
		return known, true, false
	}
	if cache.credit < probeCost || len(cache.gaps) >= maxGapCount {
		return gap{}, false, false
	}
	cache.credit -= probeCost
	return gap{}, false, true
}

// appendUsedEnds appends the upper bounds of the gaps that have answered a lookup, except the end of the space.
func (cache *gapCache) appendUsedEnds(ends [][]byte) [][]byte {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	for _, known := range cache.gaps {
		if known.isUsed && known.upper != nil {
			ends = append(ends, known.upper)
		}
	}
	return ends
}

func (cache *gapCache) hasManyGaps() bool {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	return len(cache.gaps) > maxUnfilteredGapCount
}

// addGap records that nextKey, or nothing if it is nil, is the first key at or after key.
func (cache *gapCache) addGap(key, nextKey []byte) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	index := cache.findGap(key)
	if index == len(cache.gaps) || !bytes.Equal(cache.gaps[index].upper, nextKey) {
		cache.gaps = slices.Insert(cache.gaps, index, gap{bytes.Clone(key), bytes.Clone(nextKey), loadPrefix(nextKey), false})
	} else if bytes.Compare(key, cache.gaps[index].lower) < 0 {
		cache.gaps[index].lower = bytes.Clone(key)
	}
}

// refundProbe returns the credit of a probe that cost no additional seek, because a key exists.
func (cache *gapCache) refundProbe() {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.credit += probeCost
}
