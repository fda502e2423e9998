package sortedrun

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"

	"github.com/vinterhall/vinterdb/internal/base/cpucache"
)

const (
	sortItemBytes = 16
	// wordKeyBytes is the number of a key's bytes in a sortItem.
	wordKeyBytes      = 7
	maxInsertionCount = 24
	prefetchDistance  = 16
)

// sortItem refers to a record of a Buffer.
type sortItem struct {
	// word has the next wordKeyBytes of the key, zero-padded, above the number of bytes that the key has from there on,
	// up to wordKeyBytes+1. So words are in the order of their keys.
	word          uint64
	chunk, offset uint32
}

func hasMoreBytes(word uint64) bool { return uint8(word) > wordKeyBytes }

// Sorter is a most-significant-digit radix sort. It keeps its memory between calls. The zero value is ready for use.
type Sorter struct {
	// Pause, if set, is called between steps of work that are much shorter than a millisecond.
	Pause func()

	chunks         [][]byte
	items, scratch []sortItem
}

// Sort yields the keys and versions of buffer in ascending order of key, and those with equal keys in the order of
// their addition. The keys stay valid.
func (sorter *Sorter) Sort(buffer *Buffer) iter.Seq2[[]byte, uint64] {
	return func(yield func([]byte, uint64) bool) {
		sorter.chunks = append(slices.Clip(buffer.fullChunks), buffer.lastChunk)
		defer func() { sorter.chunks = nil }()
		items := slices.Grow(sorter.items[:0], buffer.entryCount)
		for number, chunk := range sorter.chunks {
			for offset := 0; offset < len(chunk); {
				key, _ := decodeRecord(chunk[offset:])
				items = append(items, sortItem{loadWord(key), uint32(number), uint32(offset)})
				offset += recordHeaderBytes + len(key)
			}
			sorter.pause()
		}
		sorter.items, sorter.scratch = items, slices.Grow(sorter.scratch[:0], len(items))
		sorter.sortItems(items, 0)
		for index := range items {
			cpucache.PrefetchBytes(sorter.getRecord(items[min(index+prefetchDistance, len(items)-1)])[:recordHeaderBytes+chunkPaddingBytes])
			if key, version := decodeRecord(sorter.getRecord(items[index])); !yield(slices.Clip(key), version) {
				return
			}
		}
	}
}

func (sorter *Sorter) pause() {
	if sorter.Pause != nil {
		sorter.Pause()
	}
}

func (sorter *Sorter) getRecord(item sortItem) []byte { return sorter.chunks[item.chunk][item.offset:] }

// decodeRecord returns a key whose capacity exceeds its length by at least chunkPaddingBytes.
func decodeRecord(record []byte) (key []byte, version uint64) {
	return record[recordHeaderBytes:][:binary.LittleEndian.Uint32(record[8:])], binary.LittleEndian.Uint64(record)
}

func loadWord(suffix []byte) uint64 {
	paddingMask := ^uint64(0) >> (8 * min(len(suffix), wordKeyBytes))
	return binary.BigEndian.Uint64(suffix[:8])&^paddingMask | uint64(min(len(suffix), wordKeyBytes+1))
}

// sortItems takes items whose keys have the same first depth bytes, and whose words start after those.
func (sorter *Sorter) sortItems(items []sortItem, depth int) {
	const minPausedCount = 1024
	for len(items) > maxInsertionCount {
		if len(items) >= minPausedCount {
			sorter.pause()
		}
		var difference uint64
		for index := range items {
			difference |= items[index].word ^ items[0].word
		}
		if difference != 0 {
			sorter.distributeItems(items, depth, uint(max(bits.Len64(difference)-8, 0)))
			return
		} else if !hasMoreBytes(items[0].word) {
			return
		}
		depth += wordKeyBytes
		sorter.reloadWords(items, depth)
	}
	sorter.sortByInsertion(items, depth)
}

func (sorter *Sorter) reloadWords(items []sortItem, depth int) {
	for group := range slices.Chunk(items, cpucache.GroupLength) {
		for _, item := range group {
			cpucache.PrefetchBytes(sorter.getRecord(item)[:recordHeaderBytes+min(depth, cpucache.LineBytes)+chunkPaddingBytes])
		}
		for index := range group {
			key, _ := decodeRecord(sorter.getRecord(group[index]))
			group[index].word = loadWord(key[depth:])
		}
	}
}

// distributeItems groups items by the 8 bits of their words above shift, keeps the order in each group, and sorts the groups.
func (sorter *Sorter) distributeItems(items []sortItem, depth int, shift uint) {
	var offsets [256]uint32
	for index := range items {
		offsets[uint8(items[index].word>>(shift%64))]++
	}
	var start uint32
	for digit, count := range &offsets {
		offsets[digit], start = start, start+count
	}
	for _, item := range append(sorter.scratch[:0], items...) {
		offset := &offsets[uint8(item.word>>(shift%64))]
		items[*offset] = item
		*offset++
	}
	start = 0
	for _, end := range &offsets {
		if end-start > 1 {
			sorter.sortItems(items[start:end], depth)
		}
		start = end
	}
}

func (sorter *Sorter) sortByInsertion(items []sortItem, depth int) {
	for next := 1; next < len(items); next++ {
		inserted, index := items[next], next
		for ; index > 0 && inserted.word < items[index-1].word; index-- {
			items[index] = items[index-1]
		}
		items[index] = inserted
	}
	for start, end := 0, 1; start < len(items); start, end = end, end+1 {
		for end < len(items) && items[end].word == items[start].word {
			end++
		}
		if end-start > 1 && hasMoreBytes(items[start].word) {
			sorter.reloadWords(items[start:end], depth+wordKeyBytes)
			sorter.sortItems(items[start:end], depth+wordKeyBytes)
		}
	}
}
