//go:build !linux || race

package memorybudget

// adviseHugePages does nothing without Linux, and with the race detector, which would write shadow
// memory for the whole allocation.
func adviseHugePages(int) error { return nil }
