package state

import (
	"bytes"
	"hash/maphash"
	"math/bits"

	"github.com/vinterhall/vinterdb/proof"
)

// newestVersion is what a writer needs to know of a key's newest version.
type newestVersion struct {
	row         Row
	valueHashes []byte
	ordinal     uint8
	hasVersion  bool
	isLoaded    bool
}

// keySlot caches the newest version of one key during a batch, queued writes included.
type keySlot struct {
	table *tableStore
	key   []byte
	hint  Hint
	// index is the slot's own, in its slotTable.
	hash, index uint32
	newestVersion
}

// slotBucket holds a key's hash and 1 + the index of its slot. The zero value is empty.
type slotBucket struct{ hash, slotNumber uint32 }

// slotTable is an open-addressing hash table of the keys that one batch uses. Unlike a map, it does not
// allocate per key, and one large batch does not slow the later ones down.
type slotTable struct {
	buckets []slotBucket
	slots   []keySlot
	keys    []byte
	// recentIndex is where the batch has arrived, and lastIndex the slot that it last used. Only its own Writer accesses them.
	recentIndex, lastIndex int
}

// hashKey uses a random seed, so a party cannot choose colliding keys.
func (target *tableStore) hashKey(key []byte) uint32 { return uint32(maphash.Bytes(target.seed, key)) }

const maxNearbyDistance = 5

// findNearbySlot returns the slot of key if it is the next or one of the last few. A batch mostly uses its keys in the order in
// which it requested them, and then writes them. The hash table of a large one does not fit the CPU cache.
func (slots *slotTable) findNearbySlot(target *tableStore, key []byte) *keySlot {
	for index := min(slots.recentIndex+1, len(slots.slots)-1); index >= max(0, slots.recentIndex-maxNearbyDistance); index-- {
		if slot := &slots.slots[index]; slot.table == target && bytes.Equal(slot.key, key) {
			return slot
		}
	}
	return nil
}

// advanceTo records the use of a slot. An earlier one, such as that of a hot key, moves recentIndex back only if it
// continues a sequence.
func (slots *slotTable) advanceTo(index int) {
	if index > slots.recentIndex || index < slots.recentIndex-maxNearbyDistance && index == slots.lastIndex+1 {
		slots.recentIndex = index
	}
	slots.lastIndex = index
}

// findSlot returns the slot of key, or nil.
func (slots *slotTable) findSlot(target *tableStore, key []byte, hash uint32) *keySlot {
	for probe := hash; len(slots.buckets) > 0; probe++ {
		bucket := slots.buckets[probe&uint32(len(slots.buckets)-1)]
		if bucket.slotNumber == 0 {
			break
		}
		if slot := &slots.slots[bucket.slotNumber-1]; bucket.hash == hash && slot.table == target && bytes.Equal(slot.key, key) {
			return slot
		}
	}
	return nil
}

// addSlot copies key, which must have no slot. It invalidates all pointers to slots.
func (slots *slotTable) addSlot(target *tableStore, key []byte, hash uint32) *keySlot {
	if 2*len(slots.slots) >= len(slots.buckets) {
		slots.reserveSlots(len(slots.slots) + 1)
	}
	slots.keys = append(slots.keys, key...)
	slots.slots = slots.slots[:len(slots.slots)+1]
	slot := &slots.slots[len(slots.slots)-1]
	slot.table, slot.key, slot.hash = target, slots.keys[len(slots.keys)-len(key):], hash
	slot.index = uint32(len(slots.slots) - 1)
	slots.fillBucket(len(slots.slots) - 1)
	return slot
}

// reserveSlots sizes the table for slotCount slots. It uses no more buckets than those need, even if an
// earlier batch allocated more, so that they stay in the CPU cache.
func (slots *slotTable) reserveSlots(slotCount int) {
	const minSlotCount = 16
	bucketCount := 2 << bits.Len(uint(max(slotCount, minSlotCount)-1))
	if bucketCount > cap(slots.buckets) {
		slots.buckets = make([]slotBucket, bucketCount)
		slots.slots = append(make([]keySlot, 0, bucketCount/2), slots.slots...)
	}
	slots.buckets = slots.buckets[:bucketCount]
	clear(slots.buckets)
	for index := range slots.slots {
		slots.fillBucket(index)
	}
}

func (slots *slotTable) fillBucket(slotIndex int) {
	hash, mask := slots.slots[slotIndex].hash, uint32(len(slots.buckets)-1)
	probe := hash
	for slots.buckets[probe&mask].slotNumber != 0 {
		probe++
	}
	slots.buckets[probe&mask] = slotBucket{hash, uint32(slotIndex + 1)}
}

// reset empties the table, and expects the next batch to be of similar size.
func (slots *slotTable) reset() {
	slotCount := len(slots.slots)
	clear(slots.slots)
	slots.recentIndex, slots.lastIndex = 0, 0
	slots.slots, slots.keys = slots.slots[:0], slots.keys[:0]
	slots.reserveSlots(slotCount)
}

// Hint is an untrusted guess of a key's newest version. The zero value is no guess.
type Hint struct {
	index proof.VersionIndex
	isSet bool
}

// HintVersion returns the hint that index is the newest version. A right hint saves the index lookup.
func HintVersion(index proof.VersionIndex) Hint { return Hint{index: index, isSet: true} }
