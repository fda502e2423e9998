package sortedrun

import (
	"encoding/binary"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// A filter is a Bloom filter in which the FilterProbeCount bits of a key lie in one 64-bit word.
const (
	FilterProbeCount = 4
	// leafFilterBitsPerKey gives about 2% false positives.
	leafFilterBitsPerKey = 10
	wordBytes            = 8
)

// HashKey returns the hash by which filters hold key.
func HashKey(key []byte) uint64 { return xxhash.Sum64(key) }

// LocateHash returns the bits of hash in a filter of wordCount words. A crafted collision costs one read, as an existing key does.
func LocateHash(hash uint64, wordCount int) (wordIndex, mask uint64) {
	wordIndex, _ = bits.Mul64(hash, uint64(wordCount))
	return wordIndex, 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64) | 1<<(hash>>18%64)
}

func appendFilter(buffer []byte, hashes []uint64) []byte {
	start, wordCount := len(buffer), (len(hashes)*leafFilterBitsPerKey+63)/64
	buffer = append(buffer, make([]byte, wordBytes*wordCount)...)
	for _, hash := range hashes {
		wordIndex, mask := LocateHash(hash, wordCount)
		word := buffer[start+wordBytes*int(wordIndex):]
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|mask)
	}
	return buffer
}

// excludesHash is false for an empty filter.
func excludesHash(filter []byte, hash uint64) bool {
	wordIndex, mask := LocateHash(hash, len(filter)/wordBytes)
	return len(filter) >= wordBytes && binary.LittleEndian.Uint64(filter[wordBytes*wordIndex:])&mask != mask
}
