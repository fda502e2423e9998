//go:build !linux

package main

// evictFile does nothing, so reads may be served from the page cache.
func evictFile(string, int64) error { return nil }

func countDeviceReads(string) uint64 { return 0 }
