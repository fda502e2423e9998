package state

import "math/bits"

// hashSet is an open-addressing set of random 64-bit hashes, which it compares without their lowest bit. Each unique check of a
// new row searches those of five batches, where a map would cost three CPU cache misses each. The zero value is empty.
type hashSet struct {
	slots []uint64
	// summary has a byte per slot, in which each hash sets one bit. It rules out most hashes, and stays in the CPU cache.
	summary []byte
	count   int
}

// findSlot returns the slot that has hash, or else the empty one where it belongs.
func (set *hashSet) findSlot(hash uint64) *uint64 {
	for index := hash >> 1; ; index++ {
		if slot := &set.slots[index&uint64(len(set.slots)-1)]; *slot == 0 || *slot == hash|1 {
			return slot
		}
	}
}

func (set *hashSet) locateBit(hash uint64) (_ *byte, mask byte) {
	return &set.summary[hash>>1&uint64(len(set.summary)-1)], 1 << (hash >> 61)
}

func (set *hashSet) hasHash(hash uint64) bool {
	if set.count == 0 {
		return false
	}
	summary, mask := set.locateBit(hash)
	return *summary&mask != 0 && *set.findSlot(hash) != 0
}

func (set *hashSet) addHash(hash uint64) {
	if old := set.slots; 2*set.count >= len(old) {
		slotCount := computeSlotCount(set.count + 1)
		*set = hashSet{slots: make([]uint64, slotCount), summary: make([]byte, slotCount)}
		for _, stored := range old {
			if stored != 0 {
				set.addHash(stored)
			}
		}
	}
	if slot := set.findSlot(hash); *slot == 0 {
		summary, mask := set.locateBit(hash)
		*slot, *summary, set.count = hash|1, *summary|mask, set.count+1
	}
}

func computeSlotCount(hashCount int) int { return 2 << bits.Len(uint(max(hashCount, 8))) }

// reset keeps the slots unless they were far too many, because the next batch is likely to be of similar size.
func (set *hashSet) reset() {
	const maxExcessFactor = 8
	if len(set.slots) > maxExcessFactor*computeSlotCount(set.count) {
		*set = hashSet{}
	}
	clear(set.slots)
	clear(set.summary)
	set.count = 0
}
