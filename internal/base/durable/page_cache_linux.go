package durable

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// EvictFromPageCache advises the kernel that a synced file will not be read soon. A failure only wastes memory.
func EvictFromPageCache(fileSystem vfs.FS, path string) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return
	}
	defer file.Close()
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.Fadvise(int(descriptor), 0, 0, unix.FADV_DONTNEED)
	}
}
