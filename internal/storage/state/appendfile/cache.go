package appendfile

import (
	"math/bits"
	"math/rand/v2"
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
	key  blockKey
	data *block
	// lastUse is a value of blockCache.epoch.
	lastUse atomic.Uint32
}

// cacheSet fills one CPU cache line. The tags only avoid pointer loads; cacheEntry.key decides.
type cacheSet struct {
	tags    [cacheWayCount]atomic.Uint64
	entries [cacheWayCount]atomic.Pointer[cacheEntry]
}

// blockCache is a lock-free set-associative cache that evicts the least recently used block of a set, so a
// prefetched block stays until it is needed. Blocks are immutable and reclaimed by the garbage collector, so readers
// alias them without reference counts. Racing insertions can lose or duplicate an entry, which costs one more read.
type blockCache struct {
	sets []cacheSet
	// epoch advances about epochsPerTurnover times while insertions replace the whole cache.
	epoch *atomic.Uint32
}

const epochsPerTurnover = 64

func newBlockCache(capacityBytes int64) blockCache {
	return blockCache{sets: make([]cacheSet, max(1, capacityBytes/(BlockSize*cacheWayCount))), epoch: new(atomic.Uint32)}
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
			if epoch := cache.epoch.Load(); entry.lastUse.Load() != epoch {
				entry.lastUse.Store(epoch)
			}
			return entry.data
		}
	}
	return nil
}

func (cache blockCache) putBlock(key blockKey, data *block) {
	hash := key.computeHash()
	set := cache.findSet(hash)
	if rand.IntN(len(cache.sets)*cacheWayCount) < epochsPerTurnover {
		cache.epoch.Add(1)
	}
	entry := &cacheEntry{key: key, data: data}
	entry.lastUse.Store(cache.epoch.Load())
	way := set.chooseVictim(entry.lastUse.Load())
	set.entries[way].Store(entry)
	set.tags[way].Store(hash)
}

func (set *cacheSet) chooseVictim(epoch uint32) (victim int) {
	maxAge := int32(-1)
	for way := range cacheWayCount {
		entry := set.entries[way].Load()
		if entry == nil {
			return way
		}
		if age := int32(epoch - entry.lastUse.Load()); age > maxAge {
			victim, maxAge = way, age
		}
	}
	return victim
}
