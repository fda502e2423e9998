package appendfile

import (
	"math/bits"
	"sync/atomic"
)

// BlockSize is the unit of reading and caching, in bytes.
const BlockSize = 4096

const cacheWayCount = 4

type block [BlockSize]byte

type blockKey struct {
	fileID uint64
	index  uint64
}

// computeHash is the SplitMix64 finalizer over both fields.
func (key blockKey) computeHash() uint64 {
	hash := key.fileID*0x9e3779b97f4a7c15 + key.index
	hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
	hash = (hash ^ hash>>27) * 0x94d049bb133111eb
	return hash ^ hash>>31
}

type cacheEntry struct {
	key          blockKey
	data         *block
	isReferenced atomic.Bool
}

// cacheSet fills one CPU cache line. The tags only avoid pointer loads; cacheEntry.key decides.
type cacheSet struct {
	tags    [cacheWayCount]atomic.Uint64
	entries [cacheWayCount]atomic.Pointer[cacheEntry]
}

// blockCache is a lock-free set-associative cache with second-chance eviction. Blocks are immutable
// and reclaimed by the garbage collector, so readers alias them without reference counts. Racing
// insertions can lose or duplicate an entry, which costs one more read.
type blockCache struct {
	sets []cacheSet
}

func newBlockCache(capacityBytes int64) blockCache {
	return blockCache{sets: make([]cacheSet, max(1, capacityBytes/(BlockSize*cacheWayCount)))}
}

func (cache blockCache) findSet(hash uint64) *cacheSet {
	index, _ := bits.Mul64(hash, uint64(len(cache.sets)))
	return &cache.sets[index]
}

func (cache blockCache) getBlock(key blockKey) *block {
	hash := key.computeHash()
	set := cache.findSet(hash)
	for way := range cacheWayCount {
		if set.tags[way].Load() != hash {
			continue
		}
		if entry := set.entries[way].Load(); entry != nil && entry.key == key {
			if !entry.isReferenced.Load() {
				entry.isReferenced.Store(true)
			}
			return entry.data
		}
	}
	return nil
}

func (cache blockCache) putBlock(key blockKey, data *block) {
	hash := key.computeHash()
	set := cache.findSet(hash)
	way := set.chooseVictim(hash % cacheWayCount)
	set.entries[way].Store(&cacheEntry{key: key, data: data})
	set.tags[way].Store(hash)
}

func (set *cacheSet) chooseVictim(firstWay uint64) uint64 {
	for way := range uint64(cacheWayCount) {
		if set.entries[way].Load() == nil {
			return way
		}
	}
	for step := range uint64(cacheWayCount) {
		way := (firstWay + step) % cacheWayCount
		if !set.entries[way].Load().isReferenced.Swap(false) {
			return way
		}
	}
	return firstWay
}
