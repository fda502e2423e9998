package overlay

import (
	"fmt"
	"math"
	"math/bits"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/base/cpucache"
)

// HintTable maps the hash of a key to the last version that was put with that hash. A lookup costs one cache
// miss, where a descent of the tree costs one per level. The version belongs to another key if two hashes
// are equal, so the caller compares the keys. If it does belong to the key, it is that key's newest.
//
// One goroutine may call Put while any number of others read. The zero value is empty, and a nil *HintTable
// reads as empty.
type HintTable struct {
	current      atomic.Pointer[hintSlots]
	isIncomplete atomic.Bool
	// These belong to the writer.
	usedCount, expectedCount int
}

// hintSlots uses linear probing. A slot is 0, or has the hash in its upper half and 1 + the distance from
// firstVersion in its lower half.
type hintSlots struct {
	slots        []atomic.Uint64
	firstVersion uint64
}

// locateHash keeps the slots in about the order of their hashes, so that doubling writes sequentially.
func (table *hintSlots) locateHash(hash uint32) int {
	return int(uint64(hash) * uint64(len(table.slots)) >> 32)
}

// findSlot returns the slot that has hash, or else the empty one where it belongs, and its content.
func (table *hintSlots) findSlot(hash uint32) (slot *atomic.Uint64, content uint64) {
	for index := table.locateHash(hash); ; index = (index + 1) & (len(table.slots) - 1) {
		if content := table.slots[index].Load(); content == 0 || uint32(content>>32) == hash {
			return &table.slots[index], content
		}
	}
}

func (hints *HintTable) loadSlots() *hintSlots {
	if hints == nil {
		return nil
	}
	return hints.current.Load()
}

// Prefetch starts loading the slot of hash into the CPU cache.
func (hints *HintTable) Prefetch(hash uint32) {
	if table := hints.loadSlots(); table != nil {
		cpucache.PrefetchValue(&table.slots[table.locateHash(hash)])
	}
}

// Get returns the last version that was put with hash.
func (hints *HintTable) Get(hash uint32) (version uint64, found bool) {
	table := hints.loadSlots()
	if table == nil {
		return 0, false
	}
	_, content := table.findSlot(hash)
	return table.decodeVersion(content), content != 0
}

// MarkIncomplete records that the tree has a key whose hash was not put.
func (hints *HintTable) MarkIncomplete() {
	if !hints.isIncomplete.Load() {
		hints.isIncomplete.Store(true)
	}
}

// MayHave is false only if no key of the tree has hash.
func (hints *HintTable) MayHave(hash uint32) bool {
	_, found := hints.Get(hash)
	return found || hints != nil && hints.isIncomplete.Load()
}

// ReserveLike makes the first Put allocate room for about as many hashes as previous has, which saves growing the table.
// previous may be nil, and must have no writer.
func (hints *HintTable) ReserveLike(previous *HintTable) {
	if previous != nil {
		hints.expectedCount = previous.usedCount
	}
}

// Put returns the number of bytes by which the table grew. Versions must ascend, by less than 2^32 in total.
func (hints *HintTable) Put(hash uint32, version uint64) (addedBytes int) {
	const minSlotCount, slotBytes = 8, 8
	table := hints.current.Load()
	if table == nil {
		table = &hintSlots{firstVersion: version}
	}
	if 3*hints.usedCount >= 2*len(table.slots) {
		addedCount := max(minSlotCount, len(table.slots), 1<<bits.Len(uint(hints.expectedCount*3/2)))
		table, addedBytes = table.copySlots(len(table.slots)+addedCount), addedCount*slotBytes
		hints.current.Store(table)
	}
	distance := version - table.firstVersion
	if distance >= math.MaxUint32 {
		panic(fmt.Sprintf("overlay: version=%d is not within 2^32 above firstVersion=%d", version, table.firstVersion))
	}
	slot, content := table.findSlot(hash)
	if content == 0 {
		hints.usedCount++
	}
	slot.Store(uint64(hash)<<32 | (distance + 1))
	return addedBytes
}

func (table *hintSlots) copySlots(slotCount int) *hintSlots {
	copied := &hintSlots{make([]atomic.Uint64, slotCount), table.firstVersion}
	for index := range table.slots {
		if content := table.slots[index].Load(); content != 0 {
			slot, _ := copied.findSlot(uint32(content >> 32))
			slot.Store(content)
		}
	}
	return copied
}

// Range visits each hash with its last version, in about ascending order of hash.
func (hints *HintTable) Range(yield func(hash uint32, version uint64) bool) {
	table := hints.loadSlots()
	for index := 0; table != nil && index < len(table.slots); index++ {
		if content := table.slots[index].Load(); content != 0 && !yield(uint32(content>>32), table.decodeVersion(content)) {
			return
		}
	}
}

func (table *hintSlots) decodeVersion(content uint64) uint64 {
	return table.firstVersion + uint64(uint32(content)) - 1
}
