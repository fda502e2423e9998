package cpucache

import "unsafe"

// Region is the memory of a value, for a caller that does not know the value's type. The zero Region is empty.
type Region struct {
	address unsafe.Pointer
	length  uintptr
}

// NewRegion returns the memory of *value.
func NewRegion[T any](value *T) Region { return Region{unsafe.Pointer(value), unsafe.Sizeof(*value)} }

// NewRegionAt returns length bytes at address.
func NewRegionAt(address unsafe.Pointer, length uintptr) Region { return Region{address, length} }

// Prefetch starts loading the region into the CPU cache.
func (region Region) Prefetch() {
	if region.length > 0 {
		prefetchRange(region.address, region.length)
	}
}

// PrefetchStack starts loading the frames of the caller's callers, to which a goroutine returns after a long wait.
func PrefetchStack() {
	const typicalStackBytes = 3 << 10
	var top byte
	prefetchRange(unsafe.Pointer(&top), typicalStackBytes)
}
