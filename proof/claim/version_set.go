package claim

import (
	"encoding/binary"
	"math/bits"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/proof"
)

const (
	wordsPerLeaf = proof.BitmapLeafBits / 64
	wordsPerPage = 8 * wordsPerLeaf
	bitsPerPage  = 64 * wordsPerPage
)

type versionPage [wordsPerPage]atomic.Uint64

// VersionSet is a set of version indexes of one table. It takes one bit per version of each page that has had a member,
// and is safe for concurrent use.
type VersionSet struct{ pages []atomic.Pointer[versionPage] }

// NewVersionSet returns an empty set for indexes below versionCount.
func NewVersionSet(versionCount uint64) *VersionSet {
	return &VersionSet{make([]atomic.Pointer[versionPage], versionCount/bitsPerPage+1)}
}

func (set *VersionSet) allocateWord(wordIndex uint64) *atomic.Uint64 {
	page := &set.pages[wordIndex/wordsPerPage]
	if page.Load() == nil {
		page.CompareAndSwap(nil, new(versionPage))
	}
	return &page.Load()[wordIndex%wordsPerPage]
}

// Add inserts index.
func (set *VersionSet) Add(index proof.VersionIndex) {
	set.allocateWord(uint64(index / 64)).Or(1 << (index % 64))
}

// Remove deletes index.
func (set *VersionSet) Remove(index proof.VersionIndex) {
	set.allocateWord(uint64(index / 64)).And(^uint64(1 << (index % 64)))
}

// AddRange inserts the indexes [begin, end).
func (set *VersionSet) AddRange(begin, end proof.VersionIndex) {
	for begin < end {
		count := min(end-begin, 64-begin%64)
		set.allocateWord(uint64(begin / 64)).Or((uint64(1)<<count - 1) << (begin % 64))
		begin += count
	}
}

// AddLeaf inserts the set bits of a leaf of a live bitmap.
func (set *VersionSet) AddLeaf(leafIndex uint64, leaf *proof.BitmapLeaf) {
	for offset := range uint64(wordsPerLeaf) {
		if word := binary.LittleEndian.Uint64(leaf[8*offset:]); word != 0 {
			set.allocateWord(leafIndex*wordsPerLeaf + offset).Or(word)
		}
	}
}

// Contains reports whether index is a member.
func (set *VersionSet) Contains(index proof.VersionIndex) bool {
	page := set.pages[index/bitsPerPage].Load()
	return page != nil && page[index%bitsPerPage/64].Load()>>(index%64)&1 == 1
}

// FindNext returns the first member in [begin, end), or end.
func (set *VersionSet) FindNext(begin, end proof.VersionIndex) proof.VersionIndex {
	for begin < end {
		if page := set.pages[begin/bitsPerPage].Load(); page == nil {
			begin += bitsPerPage - begin%bitsPerPage
		} else if word := page[begin%bitsPerPage/64].Load() >> (begin % 64); word == 0 {
			begin += 64 - begin%64
		} else {
			return min(end, begin+proof.VersionIndex(bits.TrailingZeros64(word)))
		}
	}
	return end
}

func (set *VersionSet) addAll(other *VersionSet) {
	for pageIndex := range other.pages {
		page := other.pages[pageIndex].Load()
		for offset := 0; page != nil && offset < wordsPerPage; offset++ {
			set.allocateWord(uint64(pageIndex*wordsPerPage + offset)).Or(page[offset].Load())
		}
	}
}

// computeBitmapRoot takes the set as the live bitmap of a table with versionCount versions.
func (set *VersionSet) computeBitmapRoot(versionCount uint64) proof.Hash {
	var hasher bitmapHasher
	end := proof.VersionIndex(versionCount)
	for index := set.FindNext(0, end); index < end; index = set.FindNext(index-index%proof.BitmapLeafBits+proof.BitmapLeafBits, end) {
		leafIndex, page := uint64(index/proof.BitmapLeafBits), set.pages[index/bitsPerPage].Load()
		hasher.extendBitmap(leafIndex)
		for offset := range uint64(wordsPerLeaf) {
			binary.LittleEndian.PutUint64(hasher.leaf[8*offset:], page[leafIndex*wordsPerLeaf%wordsPerPage+offset].Load())
		}
	}
	return hasher.computeRoot(versionCount)
}
