package main

import (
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
