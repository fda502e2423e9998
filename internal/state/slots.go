package state

import (
	"bytes"
	"hash/maphash"

	"github.com/vinterhall/vinterdb/proof"
)

// newestVersion is what a writer needs to know of a key's newest version.
type newestVersion struct {
	row        Row
	ordinal    uint8
	hasVersion bool
	isLoaded   bool
}

// keySlot caches the newest version of one key during a batch, queued writes included.
type keySlot struct {
	table *tableStore
	key   []byte
	hint  Hint
	hash  uint32
	// bucketIndex is the slot's index in slotTable.buckets.
	bucketIndex uint32
	newestVersion
}

// slotBucket holds a key's hash and 1 + the index of its slot. The zero value is empty.
type slotBucket struct{ hash, slotNumber uint32 }

// slotTable is an open-addressing hash table of the keys that one batch uses. Unlike a map, it does not
// allocate per key, and emptying it costs time per key, not per bucket.
type slotTable struct {
	buckets []slotBucket
	slots   []keySlot
	keys    []byte
}

// hashKey uses a random seed, so a party cannot choose colliding keys.
func (target *tableStore) hashKey(key []byte) uint32 { return uint32(maphash.Bytes(target.seed, key)) }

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
	const minBucketCount = 64
	if 2*len(slots.slots) >= len(slots.buckets) {
		slots.buckets = make([]slotBucket, max(minBucketCount, 2*len(slots.buckets)))
		slots.slots = append(make([]keySlot, 0, len(slots.buckets)/2), slots.slots...)
		for index := range slots.slots {
			slots.fillBucket(index)
		}
	}
	slots.keys = append(slots.keys, key...)
	slots.slots = slots.slots[:len(slots.slots)+1]
	slot := &slots.slots[len(slots.slots)-1]
	slot.table, slot.key, slot.hash = target, slots.keys[len(slots.keys)-len(key):], hash
	slots.fillBucket(len(slots.slots) - 1)
	return slot
}

func (slots *slotTable) fillBucket(slotIndex int) {
	slot, mask := &slots.slots[slotIndex], uint32(len(slots.buckets)-1)
	for slot.bucketIndex = slot.hash & mask; slots.buckets[slot.bucketIndex].slotNumber != 0; {
		slot.bucketIndex = (slot.bucketIndex + 1) & mask
	}
	slots.buckets[slot.bucketIndex] = slotBucket{slot.hash, uint32(slotIndex + 1)}
}

func (slots *slotTable) reset() {
	for index := range slots.slots {
		slots.buckets[slots.slots[index].bucketIndex] = slotBucket{}
	}
	clear(slots.slots)
	slots.slots, slots.keys = slots.slots[:0], slots.keys[:0]
}

// Hint is an untrusted guess of a key's newest version. The zero value is no guess.
type Hint struct {
	index proof.VersionIndex
	isSet bool
}

// HintVersion returns the hint that index is the newest version. A right hint saves the index lookup.
func HintVersion(index proof.VersionIndex) Hint { return Hint{index: index, isSet: true} }
