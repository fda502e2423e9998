package replay

import (
	"bytes"
	"hash/maphash"
	"math/bits"
)

// maxLinearKeys is the size up to which a keyMap compares keys instead of hashing them.
const maxLinearKeys = 8

// keyMap maps a scope and a key to a number. Unlike a map it does not copy keys or allocate for each, and a large
// transaction does not slow the later ones down. The zero value is empty. Concurrent calls of find are safe.
type keyMap struct {
	items []keyMapItem
	// buckets is an open-addressing hash table, or empty while items is short.
	buckets []keyMapBucket
	// seed is random, so a party cannot choose colliding keys.
	seed maphash.Seed
}

type keyMapItem struct {
	scope keyScope
	key   []byte
	value int
	hash  uint32 // Set once there are buckets.
}

// keyScope is up to two numbers, such as the IDs of a table and an index.
type keyScope [2]uint64

// keyMapBucket holds a hash and 1 + the index of its item. The zero value is empty.
type keyMapBucket struct{ hash, itemNumber uint32 }

func (keys *keyMap) reset() {
	clear(keys.items)
	keys.items, keys.buckets = truncateScratch(keys.items), truncateScratch(keys.buckets)
}

func (keys *keyMap) hashKey(scope keyScope, key []byte) uint32 {
	const multiplier = 0x9e3779b97f4a7c15
	return uint32((maphash.Bytes(keys.seed, key) ^ scope[0] ^ scope[1]<<32) * multiplier >> 32)
}

// find returns the value of a key, or nil. The pointer is valid until the next call of add.
func (keys *keyMap) find(scope keyScope, key []byte) *int {
	if len(keys.buckets) == 0 {
		for i := range keys.items {
			if item := &keys.items[i]; item.scope == scope && bytes.Equal(item.key, key) {
				return &item.value
			}
		}
		return nil
	}
	hash := keys.hashKey(scope, key)
	for probe := hash; ; probe++ {
		bucket := keys.buckets[probe&uint32(len(keys.buckets)-1)]
		if bucket.itemNumber == 0 {
			return nil
		} else if bucket.hash != hash {
			continue
		}
		if item := &keys.items[bucket.itemNumber-1]; item.scope == scope && bytes.Equal(item.key, key) {
			return &item.value
		}
	}
}

// add takes a key that is absent, and that stays unchanged until reset.
func (keys *keyMap) add(scope keyScope, key []byte, value int) {
	keys.growBuckets()
	keys.items = append(keys.items, keyMapItem{scope: scope, key: key, value: value})
	if len(keys.buckets) > 0 {
		keys.items[len(keys.items)-1].hash = keys.hashKey(scope, key)
		keys.fillBucket(len(keys.items) - 1)
	}
}

// growBuckets makes room for one more key. It grows by a factor of four.
func (keys *keyMap) growBuckets() {
	count := len(keys.items) + 1
	if count <= maxLinearKeys || 2*count <= len(keys.buckets) {
		return
	}
	if keys.seed == (maphash.Seed{}) {
		keys.seed = maphash.MakeSeed()
	}
	isHashed := len(keys.buckets) > 0
	keys.buckets = append(keys.buckets[:0], make([]keyMapBucket, 4<<bits.Len(uint(count)))...)
	for index := range keys.items {
		if item := &keys.items[index]; !isHashed {
			item.hash = keys.hashKey(item.scope, item.key)
		}
		keys.fillBucket(index)
	}
}

func (keys *keyMap) fillBucket(index int) {
	hash, mask := keys.items[index].hash, uint32(len(keys.buckets)-1)
	probe := hash
	for keys.buckets[probe&mask].itemNumber != 0 {
		probe++
	}
	keys.buckets[probe&mask] = keyMapBucket{hash, uint32(index + 1)}
}
