package durable

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// EvictCachedPages advises the kernel to drop its clean cached pages of the first length bytes of a file.
func EvictCachedPages(fileSystem vfs.FS, path string, length int64) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		err = unix.Fadvise(int(descriptor), 0, length, unix.FADV_DONTNEED)
	}
	return errors.Join(err, file.Close())
}
