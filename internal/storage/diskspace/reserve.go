package diskspace

import (
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// ReserveFileName is the reserve's name in the data directory. It can be deleted at any time.
	ReserveFileName = "disk-reserve"
	// A disk with more than maxReserveMargins of free space needs no reserve yet, which saves it on development machines.
	// One with fewer than minReserveMargins cannot afford it.
	minReserveMargins, maxReserveMargins = 3, 8
	reserveDivisor, maxReserveBytes      = 2, 128 << 20
)

// reserveFile holds the space with which a node starts after a write has failed for lack of it, as when another process
// has filled the disk. It is only an aid, so its errors are logged.
type reserveFile struct {
	fs     vfs.FS
	path   string
	logger *slog.Logger
	// isSettled says that the file is complete, or that this run has failed to write it.
	isSettled bool
}

func newReserveFile(fileSystem vfs.FS, directory string, logger *slog.Logger) reserveFile {
	return reserveFile{fs: fileSystem, path: fileSystem.PathJoin(directory, ReserveFileName), logger: logger}
}

func (reserve *reserveFile) release() {
	if err := reserve.fs.Remove(reserve.path); err == nil {
		reserve.logger.Warn("released the disk reserve", "path", reserve.path)
	} else if !errors.Is(err, fs.ErrNotExist) {
		reserve.logger.Warn("releasing the disk reserve failed", "error", err)
	}
}

func (reserve *reserveFile) createIfDue(usage vfs.DiskUsage) {
	margin := computeMargin(usage)
	if reserve.isSettled || usage.AvailBytes <= minReserveMargins*margin || usage.AvailBytes > maxReserveMargins*margin {
		return
	}
	reserve.isSettled = true
	size := int64(min(margin/reserveDivisor, maxReserveBytes))
	if info, err := reserve.fs.Stat(reserve.path); err == nil && info.Size() == size {
		return
	}
	if err := reserve.writeFile(size); err != nil {
		reserve.logger.Warn("writing the disk reserve failed", "error", err)
	}
}

// writeFile writes random bytes, because a file system may compress zeros or ignore a preallocation.
func (reserve *reserveFile) writeFile(size int64) error {
	file, err := reserve.fs.Create(reserve.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = io.CopyN(file, rand.NewChaCha8([32]byte{}), size)
	return errors.Join(err, file.Close())
}
