package main

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// slowDisk delays reads of the state's files, as a network disk or an object store would.
type slowDisk struct {
	// isSlow, unless nil, selects the reads that take latency.
	isSlow    atomic.Pointer[func(path string, offset int64) bool]
	latency   time.Duration
	readCount atomic.Uint64
}

func (disk *slowDisk) getFileSystem() vfs.FS {
	if disk.latency == 0 {
		return vfs.Default
	}
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isSlow := disk.isSlow.Load(); operation.Kind == errorfs.OpFileReadAt && isSlow != nil && (*isSlow)(operation.Path, operation.Offset) {
			disk.readCount.Add(1)
			time.Sleep(disk.latency)
		}
		return nil
	}))
}

func (disk *slowDisk) delayAllReads() {
	disk.isSlow.Store(new(func(string, int64) bool { return true }))
}

// delayStoredRows delays only the reads of the row versions that are now in directory. Indexes and later versions stay fast.
func (disk *slowDisk) delayStoredRows(directory string) error {
	sizes := map[string]int64{}
	err := visitFiles(directory, func(path string, size int64) error {
		if strings.Contains(path, ".records") {
			sizes[path] = size
		}
		return nil
	})
	disk.isSlow.Store(new(func(path string, offset int64) bool { return offset < sizes[path] }))
	return err
}
