package lsm

import (
	"bytes"
	"encoding/binary"
	"sync"
	"sync/atomic"
)

// Space is the fixed-length prefix that separates independent sets of keys.
type Space [16]byte

// CompareSpaces orders spaces by their bytes.
func CompareSpaces(left, right Space) int { return bytes.Compare(left[:], right[:]) }

func (space *Space) computeHash() int {
	const multiplier = 0x9e3779b97f4a7c15
	hash := binary.BigEndian.Uint64(space[:8])*multiplier + binary.BigEndian.Uint64(space[8:])
	hash = (hash ^ hash>>29) * multiplier
	return int(hash >> 33)
}

// SpaceMap is an insert-only map with lock-free lookups. Every read of a row passes several of these maps, and
// a sync.Map costs twice as many cache misses. The zero value is empty. It is safe for concurrent use.
type SpaceMap[Value any] struct {
	slots atomic.Pointer[spaceSlots[Value]]

	mutex      sync.Mutex // Serializes insertions.
	entryCount int
}

type spaceEntry[Value any] struct {
	space Space
	value Value
}

// spaceSlots uses linear probing. Its length is a power of two.
type spaceSlots[Value any] []atomic.Pointer[spaceEntry[Value]]

// findSlot returns the slot that has space, or else the empty one where it belongs, and its content.
func (slots spaceSlots[Value]) findSlot(space *Space) (*atomic.Pointer[spaceEntry[Value]], *spaceEntry[Value]) {
	for probe := space.computeHash(); ; probe++ {
		slot := &slots[probe&(len(slots)-1)]
		if entry := slot.Load(); entry == nil || entry.space == *space {
			return slot, entry
		}
	}
}

func (slots spaceSlots[Value]) addEntry(entry *spaceEntry[Value]) {
	slot, _ := slots.findSlot(&entry.space)
	slot.Store(entry)
}

func (spaces *SpaceMap[Value]) loadSlots() spaceSlots[Value] {
	if slots := spaces.slots.Load(); slots != nil {
		return *slots
	}
	return nil
}

// Get returns the value of space, or nil.
func (spaces *SpaceMap[Value]) Get(space Space) *Value {
	if slots := spaces.loadSlots(); slots != nil {
		if _, entry := slots.findSlot(&space); entry != nil {
			return &entry.value
		}
	}
	return nil
}

// GetOrAdd returns the value of space. initialize, which may be nil, prepares a new one before it is visible.
func (spaces *SpaceMap[Value]) GetOrAdd(space Space, initialize func(*Value)) *Value {
	const minSlotCount, minSlotsPerEntry = 16, 4
	spaces.mutex.Lock()
	defer spaces.mutex.Unlock()
	if value := spaces.Get(space); value != nil {
		return value
	}
	added, slots := &spaceEntry[Value]{space: space}, spaces.loadSlots()
	if initialize != nil {
		initialize(&added.value)
	}
	spaces.entryCount++
	if spaces.entryCount*minSlotsPerEntry > len(slots) {
		grown := make(spaceSlots[Value], max(minSlotCount, 2*len(slots)))
		for index := range slots {
			if entry := slots[index].Load(); entry != nil {
				grown.addEntry(entry)
			}
		}
		spaces.slots.Store(&grown)
	}
	spaces.loadSlots().addEntry(added)
	return &added.value
}

// Range visits at least the entries that were added before the call, in no particular order.
func (spaces *SpaceMap[Value]) Range(yield func(Space, *Value) bool) {
	slots := spaces.loadSlots()
	for index := range slots {
		if entry := slots[index].Load(); entry != nil && !yield(entry.space, &entry.value) {
			return
		}
	}
}
