package sortedrun

import (
	"math/bits"
	"sync"
)

const (
	cacheWayCount = 8
	// maxChunkBytes bounds the allocations of slots.
	maxChunkBytes = 1 << 20
	maxShardCount = 16
)

type cacheKey struct {
	fileID uint64
	offset int64
}

// cacheSet holds the blocks with one hash, and evicts by second chance.
type cacheSet struct {
	keys [cacheWayCount]cacheKey
	// slots has 1 + the slot of each way that has been used.
	slots          [cacheWayCount]uint32
	referencedWays uint8
	nextVictim     uint8
}

type cacheShard struct {
	mutex     sync.Mutex
	setCount  int
	sets      []cacheSet
	chunks    [][]byte
	slotCount uint32
	_         [64]byte // Separates the mutexes.
}

// Cache holds verified blocks of up to BlockBytes. Readers copy them, so it needs no reference counts, allocates nothing
// once it is full, and has no pointers for the garbage collector to follow. A nil *Cache holds nothing.
type Cache struct {
	shards        []cacheShard
	slotsPerChunk uint32
}

// NewCache returns a cache that grows to capacityBytes on demand.
func NewCache(capacityBytes int64) *Cache {
	setCount := int(max(1, capacityBytes/(BlockBytes*cacheWayCount)))
	cache := &Cache{shards: make([]cacheShard, min(setCount, maxShardCount))}
	setsPerShard := setCount / len(cache.shards)
	cache.slotsPerChunk = uint32(min(max(setsPerShard/8, cacheWayCount), maxChunkBytes/BlockBytes))
	for index := range cache.shards {
		cache.shards[index].setCount = setsPerShard
	}
	return cache
}

// lockSet returns the set of key, with its shard locked.
func (cache *Cache) lockSet(key cacheKey) (*cacheShard, *cacheSet) {
	const multiplier = 0x9e3779b97f4a7c15
	hash := (key.fileID*multiplier + uint64(key.offset)) * multiplier
	shardIndex, remainder := bits.Mul64((hash^hash>>32)*multiplier, uint64(len(cache.shards)))
	shard := &cache.shards[shardIndex]
	setIndex, _ := bits.Mul64(remainder, uint64(shard.setCount))
	shard.mutex.Lock()
	if shard.sets == nil {
		shard.sets = make([]cacheSet, shard.setCount)
	}
	return shard, &shard.sets[setIndex]
}

func (cache *Cache) getSlot(shard *cacheShard, set *cacheSet, way uint8) []byte {
	slot := set.slots[way] - 1
	return shard.chunks[slot/cache.slotsPerChunk][slot%cache.slotsPerChunk*BlockBytes:][:BlockBytes]
}

func (cache *Cache) copyBlock(destination []byte, key cacheKey) (found bool) {
	if cache == nil || len(destination) > BlockBytes {
		return false
	}
	shard, set := cache.lockSet(key)
	defer shard.mutex.Unlock()
	for way := range uint8(cacheWayCount) {
		if set.keys[way] == key && set.slots[way] != 0 {
			set.referencedWays |= 1 << way
			copy(destination, cache.getSlot(shard, set, way))
			return true
		}
	}
	return false
}

func (cache *Cache) putBlock(block []byte, key cacheKey) {
	if cache == nil || len(block) > BlockBytes {
		return
	}
	shard, set := cache.lockSet(key)
	defer shard.mutex.Unlock()
	way := set.nextVictim
	for ; set.referencedWays&(1<<way) != 0; way = (way + 1) % cacheWayCount {
		set.referencedWays &^= 1 << way
	}
	if set.slots[way] == 0 {
		if shard.slotCount%cache.slotsPerChunk == 0 {
			shard.chunks = append(shard.chunks, make([]byte, cache.slotsPerChunk*BlockBytes))
		}
		shard.slotCount++
		set.slots[way] = shard.slotCount
	}
	set.keys[way], set.nextVictim = key, (way+1)%cacheWayCount
	copy(cache.getSlot(shard, set, way), block)
}
