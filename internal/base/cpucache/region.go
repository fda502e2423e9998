package cpucache

import "unsafe"

// Region is the memory of a value, for a caller that does not know the value's type. The zero Region is empty.
type Region struct {
	address unsafe.Pointer
	length  uintptr
}

// NewRegion returns the memory of *value.
func NewRegion[T any](value *T) Region { return Region{unsafe.Pointer(value), unsafe.Sizeof(*value)} }

// Prefetch starts loading the region into the CPU cache.
func (region Region) Prefetch() { prefetchRange(region.address, region.length) }
