// Package cpucache issues CPU prefetch instructions, so that the cache misses of independent lookups
// overlap. A prefetch never faults and has no effect on the program's results.
package cpucache

import "unsafe"

// GroupLength is the number of lookups to prefetch together. Their data fits the L2 cache many times
// over, and their misses exceed what a core can have outstanding.
const GroupLength = 32

// LineBytes is the size of a cache line.
const LineBytes = 64

// PrefetchValue starts loading *value into the CPU cache.
func PrefetchValue[T any](value *T) { prefetchRange(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

// PrefetchSlice starts loading elements into the CPU cache.
func PrefetchSlice[T any](elements []T) {
	if len(elements) > 0 {
		prefetchRange(unsafe.Pointer(&elements[0]), uintptr(len(elements))*unsafe.Sizeof(elements[0]))
	}
}

// PrefetchBytes is PrefetchSlice for bytes.
func PrefetchBytes(data []byte) {
	prefetchRange(unsafe.Pointer(unsafe.SliceData(data)), uintptr(len(data)))
}
