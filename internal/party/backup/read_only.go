package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/party/partynode"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
)

// lockFileName is that of node.LockDirectory and of a state's indexes.
const lockFileName = "LOCK"

// lockForReading excludes node.LockDirectory, and needs no write access. A copy of a backup may lack the lock file.
func lockForReading(directory string) (unlock func(), _ error) {
	file, err := os.Open(filepath.Join(directory, lockFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return func() {}, nil
	} else if err != nil {
		return nil, err
	}
	if err := syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_RDLCK}); err != nil {
		return nil, errors.Join(fmt.Errorf("lock the directory %s, which another process may be using: %w", directory, err), file.Close())
	}
	return func() { _ = file.Close() }, nil
}

// openWithoutWriting opens the stores of a backup that may be on a full or read-only disk. Opening a store writes to it,
// so this opens a tree of symbolic links in linkDirectory, which receives those writes.
func (copier Copier) openWithoutWriting(directory, stateName, linkDirectory string) (stores, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return stores{}, err
	}
	for _, name := range []string{partynode.LedgerDirectoryName, payload.DirectoryName, stateName} {
		if err := linkFiles(filepath.Join(directory, name), filepath.Join(linkDirectory, name)); err != nil {
			return stores{}, err
		}
	}
	opened, err := copier.openStores(copyOnWriteFS{vfs.Default}, linkDirectory, stateName)
	if err != nil {
		return stores{}, fmt.Errorf("open the backup in %s through links: %w", directory, err)
	}
	return opened, nil
}

// linkFiles leaves a missing source to the store, which knows whether it needs it.
func linkFiles(source, destination string) error {
	switch info, err := os.Stat(source); {
	case errors.Is(err, fs.ErrNotExist) || filepath.Base(source) == lockFileName:
		return nil
	case err != nil:
		return err
	case !info.IsDir():
		return os.Symlink(source, destination)
	}
	names, err := vfs.Default.List(source)
	if err == nil {
		err = os.MkdirAll(destination, 0o700)
	}
	for ; len(names) > 0 && err == nil; names = names[1:] {
		err = linkFiles(filepath.Join(source, names[0]), filepath.Join(destination, names[0]))
	}
	return err
}

// copyOnWriteFS never writes through a symbolic link. Create, Rename and Remove of vfs.Default already act on the link itself.
type copyOnWriteFS struct{ vfs.FS }

func (fileSystem copyOnWriteFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	target, err := os.Readlink(path)
	if err == nil {
		err = vfs.Copy(fileSystem.FS, target, path)
	} else if errors.Is(err, syscall.EINVAL) || errors.Is(err, fs.ErrNotExist) { // It is not a link.
		err = nil
	}
	if err != nil {
		return nil, err
	}
	return fileSystem.FS.OpenReadWrite(path, category, options...)
}
