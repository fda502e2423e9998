package conflict

import (
	"bytes"
	"slices"
	"sort"

	"github.com/vinterhall/vinterdb/internal/base/cpucache"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Block sizes of an entryLog, as powers of two: 64, 512, 4096 and 32768 entries.
const (
	smallestBlockShift = 6
	levelShift         = 3
	levelCount         = 4
)

// entryLog lists the entries of one index that were written, in commit order.
//
// Appending is a copy into pointer-free slices. Ordering is paid for only by range queries, which sort
// complete blocks on first use. The sorted blocks are a cache: no result depends on their boundaries.
type entryLog struct {
	keys    []byte
	entries []logEntry
	blocks  [levelCount][]*sortedBlock
}

type logEntry struct {
	// keyEnd is the end of the key in entryLog.keys; it starts where the previous key ends.
	keyEnd int
	// write is the ordinal of the row write within its TableWrites.
	write uint32
	// presence and columns are a Mask, flattened to avoid padding.
	presence bool
	columns  table.ColumnSet
}

func (entry *logEntry) getMask() Mask { return Mask{Columns: entry.columns, Presence: entry.presence} }

// sortedBlock answers whether any entry of a block lies in a key range and intersects a mask.
type sortedBlock struct {
	// order holds the entry ordinals in key order.
	order []uint32
	// masks is a segment tree of unions; the leaf of order[i] is masks[len(order)+i].
	masks []Mask
}

// ReserveElements doubles a slice that lacks room for count more elements. The built-in growth factor of
// 1.25 would allocate five times the final size.
func ReserveElements[T any](elements []T, count int) []T {
	if count <= cap(elements)-len(elements) {
		return elements
	}
	return append(make([]T, 0, 2*len(elements)+count), elements...)
}

func (log *entryLog) append(key []byte, write int, mask Mask) {
	log.keys = append(ReserveElements(log.keys, len(key)), key...)
	log.entries = append(ReserveElements(log.entries, 1), logEntry{keyEnd: len(log.keys), write: uint32(write), presence: mask.Presence, columns: mask.Columns})
	// A batch appends to more logs in turn than the CPU follows by itself.
	const cacheLineBytes, entriesPerLine = 64, 2
	if next := len(log.keys) + cacheLineBytes; next < cap(log.keys) {
		cpucache.PrefetchValue(&log.keys[:next+1][next])
	}
	if next := len(log.entries) + 2*entriesPerLine; next < cap(log.entries) {
		cpucache.PrefetchValue(&log.entries[:next+1][next])
	}
}

// reserveRepetitions makes room for count times the entries of the last write, unless their keys are unusually long.
func (log *entryLog) reserveRepetitions(lastWrite, count int) {
	const maxReservedKeyLength = 64
	entryCount, byteCount := 0, 0
	for ordinal := len(log.entries) - 1; ordinal >= 0 && int(log.entries[ordinal].write) == lastWrite; ordinal-- {
		entryCount, byteCount = entryCount+1, byteCount+min(maxReservedKeyLength, len(log.getKey(uint32(ordinal))))
	}
	log.entries, log.keys = ReserveElements(log.entries, count*entryCount), ReserveElements(log.keys, count*byteCount)
}

func (log *entryLog) getKey(ordinal uint32) []byte {
	var start int
	if ordinal > 0 {
		start = log.entries[ordinal-1].keyEnd
	}
	return log.keys[start:log.entries[ordinal].keyEnd]
}

// findNewest returns the ordinal of the last entry of a write at or after firstWrite whose key is in
// [lower, upper) and whose mask intersects mask. An empty upper is unbounded.
func (log *entryLog) findNewest(firstWrite int, lower, upper []byte, mask Mask) (uint32, bool) {
	first := sort.Search(len(log.entries), func(i int) bool { return int(log.entries[i].write) >= firstWrite })
	for end := len(log.entries); end > first; {
		if count := log.countSkippable(first, end, lower, upper, mask); count > 0 {
			end -= count
			continue
		}
		end--
		if !log.entries[end].getMask().intersects(mask) {
			continue
		}
		key := log.getKey(uint32(end))
		if bytes.Compare(key, lower) >= 0 && (len(upper) == 0 || bytes.Compare(key, upper) < 0) {
			return uint32(end), true
		}
	}
	return 0, false
}

// countSkippable returns the size of the largest block within [first, end) that ends at end and has
// no match, or 0.
func (log *entryLog) countSkippable(first, end int, lower, upper []byte, mask Mask) int {
	if end&(1<<smallestBlockShift-1) != 0 {
		return 0
	}
	for level := levelCount - 1; level >= 0; level-- {
		size := 1 << (smallestBlockShift + level*levelShift)
		if end%size == 0 && end-size >= first && !log.hasMatch(log.getBlock(level, end-size, size), lower, upper, mask) {
			return size
		}
	}
	return 0
}

func (log *entryLog) getBlock(level, start, size int) *sortedBlock {
	for len(log.blocks[level]) <= start/size {
		log.blocks[level] = append(log.blocks[level], nil)
	}
	if block := log.blocks[level][start/size]; block != nil {
		return block
	}
	block := &sortedBlock{order: make([]uint32, size), masks: make([]Mask, 2*size)}
	for i := range block.order {
		block.order[i] = uint32(start + i)
	}
	slices.SortFunc(block.order, func(left, right uint32) int { return bytes.Compare(log.getKey(left), log.getKey(right)) })
	for i, ordinal := range block.order {
		block.masks[size+i] = log.entries[ordinal].getMask()
	}
	for i := size - 1; i > 0; i-- {
		block.masks[i] = block.masks[2*i].unite(block.masks[2*i+1])
	}
	log.blocks[level][start/size] = block
	return block
}

func (log *entryLog) hasMatch(block *sortedBlock, lower, upper []byte, mask Mask) bool {
	size := len(block.order)
	findBound := func(bound []byte) int {
		return sort.Search(size, func(i int) bool { return bytes.Compare(log.getKey(block.order[i]), bound) >= 0 })
	}
	left, right := size+findBound(lower), 2*size
	if len(upper) > 0 {
		right = size + findBound(upper)
	}
	var union Mask
	for ; left < right; left, right = (left+1)/2, right/2 {
		if left%2 == 1 {
			union = union.unite(block.masks[left])
		}
		if right%2 == 1 {
			union = union.unite(block.masks[right-1])
		}
	}
	return union.intersects(mask)
}
