package main

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// evictFile drops the clean pages of a file from the page cache.
func evictFile(path string, size int64) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return unix.Fadvise(int(file.Fd()), 0, size, unix.FADV_DONTNEED)
}

// countDeviceReads returns the read requests, of all processes, that the block device under path has
// completed. It returns 0 for a file system without one.
func countDeviceReads(path string) (count uint64) {
	var info unix.Stat_t
	if unix.Stat(path, &info) == nil {
		statistics, _ := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(info.Dev), unix.Minor(info.Dev)))
		_, _ = fmt.Sscan(string(statistics), &count)
	}
	return count
}
