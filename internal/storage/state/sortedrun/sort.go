package sortedrun

import (
	"bytes"
	"math/bits"
	"slices"
)

func (buffer *Buffer) compareKeys(left, right bufferedEntry) int {
	return bytes.Compare(buffer.keys[left.keyStart:left.keyEnd], buffer.keys[right.keyStart:right.keyEnd])
}

func (buffer *Buffer) isBefore(left, right *bufferedEntry) bool {
	if left.prefix != right.prefix {
		return left.prefix.isBefore(right.prefix)
	}
	return buffer.compareKeys(*left, *right) < 0
}

func (buffer *Buffer) sortEntries() {
	entries := buffer.entries
	for index := 1; index < len(entries); index++ {
		if buffer.isBefore(&entries[index], &entries[index-1]) {
			buffer.scratch = slices.Grow(buffer.scratch[:0], len(entries))
			buffer.sortByRadix(entries)
			return
		}
	}
}

// sortByRadix distributes entries by the highest 8 bits in which their prefixes differ, and then sorts each bucket.
func (buffer *Buffer) sortByRadix(entries []bufferedEntry) {
	const maxInsertionCount, digitBits = 24, 8
	if len(entries) <= maxInsertionCount {
		buffer.sortByInsertion(entries)
		return
	}
	var highDifference, lowDifference uint64
	for index := range entries {
		highDifference |= entries[index].prefix.high ^ entries[0].prefix.high
		lowDifference |= entries[index].prefix.low ^ entries[0].prefix.low
	}
	difference, isLow := highDifference, highDifference == 0
	if isLow {
		difference = lowDifference
	}
	if difference == 0 {
		slices.SortFunc(entries, buffer.compareKeys)
		return
	}
	shift := uint(max(bits.Len64(difference)-digitBits, 0))
	getDigit := func(entry *bufferedEntry) uint8 {
		if isLow {
			return uint8(entry.prefix.low >> shift)
		}
		return uint8(entry.prefix.high >> shift)
	}
	var offsets [1 << digitBits]uint32
	for index := range entries {
		offsets[getDigit(&entries[index])]++
	}
	var start uint32
	for digit, count := range &offsets {
		offsets[digit], start = start, start+count
	}
	scratch := append(buffer.scratch[:0], entries...)
	for index := range scratch {
		offset := &offsets[getDigit(&scratch[index])]
		entries[*offset] = scratch[index]
		*offset++
	}
	start = 0
	for _, end := range &offsets {
		if end-start > 1 {
			buffer.sortByRadix(entries[start:end])
		}
		start = end
	}
}

func (buffer *Buffer) sortByInsertion(entries []bufferedEntry) {
	for next := 1; next < len(entries); next++ {
		inserted, index := entries[next], next
		for ; index > 0 && buffer.isBefore(&inserted, &entries[index-1]); index-- {
			entries[index] = entries[index-1]
		}
		entries[index] = inserted
	}
}
