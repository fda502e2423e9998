//go:build !linux

package state

func readFromPageCache(uintptr, []byte, int64) bool { return false }
