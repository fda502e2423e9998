//go:build !linux || race

package memorybudget

// prepareHeapGrowth does nothing without Linux, and with the race detector, which would write shadow
// memory for the whole allocation.
func prepareHeapGrowth(int) error { return nil }
