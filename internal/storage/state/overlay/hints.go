package overlay

import (
	"fmt"
	"iter"
	"math"
	"math/bits"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/base/cpucache"
)

// HintTable finds keys by their hashes, at one cache miss, where a descent of the tree costs one per level. For a primary
// index it has the newest version of each key under a 32-bit hash, so the caller compares the keys of the candidates.
// For a unique index it has only 64-bit hashes.
//
// One goroutine may call Put while any number of others read. The zero value is empty, and a nil *HintTable
// reads as empty.
type HintTable struct {
	current      atomic.Pointer[hintSlots]
	isIncomplete atomic.Bool
	_            [cpucache.LineBytes]byte // Keeps the writer from invalidating the readers' cache line.
	// These belong to the writer.
	usedCount, expectedCount int
}

// hintSlots uses linear probing. A slot is 0, or has the hash in its upper half and 1 + the distance from
// firstVersion in its lower half. For a unique index it is a result of encodeKeyHash.
type hintSlots struct {
	slots        []atomic.Uint64
	firstVersion uint64
}

// locateHash keeps the slots in about the order of their hashes, so that doubling writes sequentially.
func (table *hintSlots) locateHash(hash uint32) int {
	return int(uint64(hash) * uint64(len(table.slots)) >> 32)
}

// findSlot returns the slot that has content, or else the empty one where it belongs.
func (table *hintSlots) findSlot(content uint64) (slot *atomic.Uint64, isEmpty bool) {
	for index := table.locateHash(uint32(content >> 32)); ; index = (index + 1) & (len(table.slots) - 1) {
		if stored := table.slots[index].Load(); stored == 0 || stored == content {
			return &table.slots[index], stored == 0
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

// ListCandidates yields the newest version of each key with hash.
func (hints *HintTable) ListCandidates(hash uint32) iter.Seq[uint64] {
	return func(yield func(version uint64) bool) {
		table := hints.loadSlots()
		if table == nil {
			return
		}
		for index := table.locateHash(hash); ; index = (index + 1) & (len(table.slots) - 1) {
			if content := table.slots[index].Load(); content == 0 || uint32(content>>32) == hash && !yield(table.decodeVersion(content)) {
				return
			}
		}
	}
}

// Get returns the first of ListCandidates.
func (hints *HintTable) Get(hash uint32) (version uint64, found bool) {
	for version := range hints.ListCandidates(hash) {
		return version, true
	}
	return 0, false
}

// MarkIncomplete records that the index has a key that AddKeyHash did not get.
func (hints *HintTable) MarkIncomplete() {
	if !hints.isIncomplete.Load() {
		hints.isIncomplete.Store(true)
	}
}

// IsIncomplete reports whether MarkIncomplete was called.
func (hints *HintTable) IsIncomplete() bool { return hints != nil && hints.isIncomplete.Load() }

func encodeKeyHash(hash uint64) uint64 { return hash | 1 }

// HasKeyHash is false only if AddKeyHash was not called with hash. Prefetch takes the upper half of hash.
func (hints *HintTable) HasKeyHash(hash uint64) bool {
	table := hints.loadSlots()
	if table == nil {
		return false
	}
	_, isEmpty := table.findSlot(encodeKeyHash(hash))
	return !isEmpty
}

// AddKeyHash returns the number of bytes by which the table grew.
func (hints *HintTable) AddKeyHash(hash uint64) (addedBytes int) {
	table, addedBytes := hints.reserveSlot(0)
	hints.replaceContent(table, encodeKeyHash(hash), encodeKeyHash(hash))
	return addedBytes
}

// ReserveLike makes the first Put allocate room for about as many hashes as previous has, which saves growing the table.
// previous may be nil, and must have no writer.
func (hints *HintTable) ReserveLike(previous *HintTable) {
	if previous != nil {
		hints.expectedCount = previous.usedCount
	}
}

// Put adds the version of a key with hash, in place of previous, which is the key's version before it or else equals version.
// It returns the number of bytes by which the table grew. Versions must ascend, by less than 2^32 in total.
func (hints *HintTable) Put(hash uint32, version, previous uint64) (addedBytes int) {
	table, addedBytes := hints.reserveSlot(version)
	if version-table.firstVersion >= math.MaxUint32 {
		panic(fmt.Sprintf("overlay: version=%d is not within 2^32 above firstVersion=%d", version, table.firstVersion))
	}
	if previous < table.firstVersion {
		previous = version
	}
	hints.replaceContent(table, table.encodeVersion(hash, previous), table.encodeVersion(hash, version))
	return addedBytes
}

func (hints *HintTable) replaceContent(table *hintSlots, old, content uint64) {
	slot, isEmpty := table.findSlot(old)
	if isEmpty {
		hints.usedCount++
	}
	slot.Store(content)
}

// reserveSlot returns a table with room for another slot. The first call sets its firstVersion.
func (hints *HintTable) reserveSlot(firstVersion uint64) (_ *hintSlots, addedBytes int) {
	const minSlotCount, slotBytes = 8, 8
	table := hints.current.Load()
	if table == nil {
		table = &hintSlots{firstVersion: firstVersion}
	}
	if 3*hints.usedCount >= 2*len(table.slots) {
		addedCount := max(minSlotCount, len(table.slots), 1<<bits.Len(uint(hints.expectedCount*3/2)))
		table, addedBytes = table.copySlots(len(table.slots)+addedCount), addedCount*slotBytes
		hints.current.Store(table)
	}
	return table, addedBytes
}

func (table *hintSlots) copySlots(slotCount int) *hintSlots {
	copied := &hintSlots{make([]atomic.Uint64, slotCount), table.firstVersion}
	for index := range table.slots {
		if content := table.slots[index].Load(); content != 0 {
			slot, _ := copied.findSlot(content)
			slot.Store(content)
		}
	}
	return copied
}

// Range visits the hash and version of each key, in about ascending order of hash.
func (hints *HintTable) Range(yield func(hash uint32, version uint64) bool) {
	table := hints.loadSlots()
	for index := 0; table != nil && index < len(table.slots); index++ {
		if content := table.slots[index].Load(); content != 0 && !yield(uint32(content>>32), table.decodeVersion(content)) {
			return
		}
	}
}

func (table *hintSlots) encodeVersion(hash uint32, version uint64) uint64 {
	return uint64(hash)<<32 | (version - table.firstVersion + 1)
}

func (table *hintSlots) decodeVersion(content uint64) uint64 {
	return table.firstVersion + uint64(uint32(content)) - 1
}
