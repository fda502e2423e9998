package txbody

// Slab allocates slices from arrays that double in length up to maxSlabLength.
type Slab[T any] struct {
	// used is the allocated part of the newest array.
	used []T
}

const maxSlabLength = 4096

// Allocate returns count zeroed elements.
func (slab *Slab[T]) Allocate(count int) []T {
	if count == 0 {
		return nil
	}
	if count > cap(slab.used)-len(slab.used) {
		slab.used = make([]T, 0, max(count, min(2*cap(slab.used), maxSlabLength)))
	}
	start, end := len(slab.used), len(slab.used)+count
	slab.used = slab.used[:end]
	return slab.used[start:end:end]
}

// Reset invalidates all allocated slices.
func (slab *Slab[T]) Reset() {
	clear(slab.used)
	slab.used = slab.used[:0]
}
