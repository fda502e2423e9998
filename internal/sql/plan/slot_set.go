package plan

import "math/bits"

const slotsPerWord = 64

// SlotSet is a bit set of slots. The zero value is empty.
type SlotSet []uint64

// Add inserts slots.
func (set *SlotSet) Add(slots ...int) {
	for _, slot := range slots {
		if missingCount := slot/slotsPerWord + 1 - len(*set); missingCount > 0 {
			*set = append(*set, make(SlotSet, missingCount)...)
		}
		(*set)[slot/slotsPerWord] |= 1 << (slot % slotsPerWord)
	}
}

func (set SlotSet) getWord(index int) uint64 {
	if index < len(set) {
		return set[index]
	}
	return 0
}

// Contains reports whether slot is in the set.
func (set SlotSet) Contains(slot int) bool {
	return set.getWord(slot/slotsPerWord)&(1<<(slot%slotsPerWord)) != 0
}

// ContainsAll reports whether other is a subset of the set.
func (set SlotSet) ContainsAll(other SlotSet) bool {
	for index, word := range other {
		if word&^set.getWord(index) != 0 {
			return false
		}
	}
	return true
}

// Intersects reports whether the sets have a slot in common.
func (set SlotSet) Intersects(other SlotSet) bool {
	for index, word := range other {
		if word&set.getWord(index) != 0 {
			return true
		}
	}
	return false
}

// ListIntersection returns the slots that are in both sets, in ascending order.
func (set SlotSet) ListIntersection(other SlotSet) (slots []int) {
	for index, word := range set {
		for word &= other.getWord(index); word != 0; word &= word - 1 {
			slots = append(slots, index*slotsPerWord+bits.TrailingZeros64(word))
		}
	}
	return slots
}
