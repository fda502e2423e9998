package baserun

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"runtime"

	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
)

// keyFragment has fragmentBytes bytes of a key, padded with zeros, and in its lowest byte their offset. If two keys are
// equal before that offset, unequal fragments have the order of the keys.
type keyFragment uint64

const fragmentBytes = 7

func loadFragment(key []byte, offset int) keyFragment {
	if offset+8 <= len(key) {
		return keyFragment(binary.BigEndian.Uint64(key[offset:]))&^math.MaxUint8 | keyFragment(offset)
	}
	var padded [8]byte
	copy(padded[:], key[min(offset, len(key)):])
	return keyFragment(binary.BigEndian.Uint64(padded[:])) | keyFragment(offset)
}

func (fragment keyFragment) getOffset() int { return int(fragment & math.MaxUint8) }

// fillFragments visits the pages in (first, end), whose keys are in [lowerKey, upperKey], in the order of findPage. That
// search reaches each page with fixed bounds, so the page's fragment starts after the bytes that those bounds share.
func (section *Section) fillFragments(first, end int, lowerKey, upperKey []byte) {
	if first+1 >= end {
		return
	}
	middle := int(uint(first+end) / 2)
	key := section.getFirstKey(middle)
	section.fragments[middle] = loadFragment(key, min(sortedrun.CountSharedBytes(lowerKey, upperKey), math.MaxUint8))
	section.fillFragments(first, middle, lowerKey, key)
	section.fillFragments(middle, end, key, upperKey)
}

// pageSearch is a binary search for the last page whose first key is at most a given one. That page is in [page, end).
type pageSearch struct {
	section   *Section
	page, end int
}

// narrow halves the range without a branch on the result, so that the CPU cache misses of several searches overlap.
func (search *pageSearch) narrow(key []byte) {
	middle := int(uint(search.page+search.end) / 2)
	stored := search.section.fragments[middle]
	sought := loadFragment(key, stored.getOffset())
	_, isBelow := bits.Sub64(uint64(stored), uint64(sought), 0)
	if stored == sought && bytes.Compare(search.section.getFirstKey(middle), key) <= 0 {
		isBelow = 1
	}
	mask := -int(isBelow)
	search.page += (middle - search.page) & mask
	search.end += (middle - search.end) &^ mask
}

func (search *pageSearch) isDone() bool { return search.page+1 >= search.end }

// findPage returns the last page whose first key is at most key, or the first page.
func (section *Section) findPage(key []byte) int {
	if bytes.Compare(key, section.firstKey) <= 0 {
		return 0
	} else if bytes.Compare(key, section.lastKey) >= 0 {
		return len(section.pages) - 1
	}
	search := pageSearch{section, 0, len(section.pages)}
	for !search.isDone() {
		search.narrow(key)
	}
	runtime.KeepAlive(section)
	return search.page
}

// startsWithPrefix reports whether the first key of a page other than the first has prefix.
func (section *Section) startsWithPrefix(page int, prefix []byte) bool {
	stored := section.fragments[page]
	mayHavePrefix := len(prefix) < stored.getOffset()+fragmentBytes || stored == loadFragment(prefix, stored.getOffset())
	hasPrefix := mayHavePrefix && bytes.HasPrefix(section.getFirstKey(page), prefix)
	runtime.KeepAlive(section)
	return hasPrefix
}
