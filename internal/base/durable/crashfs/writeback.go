package crashfs

import (
	"errors"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WritebackFS models a failed sync on Linux: the dirty bytes stay readable, but are marked clean without being
// written. It tracks WriteAt by path, so it does not cover files that are renamed.
type WritebackFS struct {
	vfs.FS
	mutex         sync.Mutex
	failingSuffix string
	// isLost has, by path and offset, the bytes that are not on the disk. The value is false while they are dirty.
	isLost map[string]map[int64]bool
}

// NewWritebackFS returns an empty file system.
func NewWritebackFS() *WritebackFS {
	return &WritebackFS{FS: vfs.NewMem(), isLost: map[string]map[int64]bool{}}
}

// FailNextSync makes the next sync of a file whose path ends in suffix return EIO.
func (fileSystem *WritebackFS) FailNextSync(suffix string) {
	fileSystem.mutex.Lock()
	defer fileSystem.mutex.Unlock()
	fileSystem.failingSuffix = suffix
}

// EvictPageCache zeroes the bytes that a failed sync discarded and that were not written again.
func (fileSystem *WritebackFS) EvictPageCache() (err error) {
	fileSystem.mutex.Lock()
	defer fileSystem.mutex.Unlock()
	for path, offsets := range fileSystem.isLost {
		if _, err := fileSystem.Stat(path); err != nil {
			continue
		}
		file, openErr := fileSystem.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if openErr != nil {
			return openErr
		}
		for offset, isLost := range offsets {
			if isLost {
				_, writeErr := file.WriteAt([]byte{0}, offset)
				err = errors.Join(err, writeErr)
			}
		}
		err = errors.Join(err, file.Close())
	}
	return err
}

// Create implements vfs.FS.
func (fileSystem *WritebackFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fileSystem.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	fileSystem.mutex.Lock()
	defer fileSystem.mutex.Unlock()
	delete(fileSystem.isLost, path)
	return writebackFile{file, fileSystem, path}, nil
}

// OpenReadWrite implements vfs.FS.
func (fileSystem *WritebackFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fileSystem.FS.OpenReadWrite(path, category, options...)
	if err != nil {
		return nil, err
	}
	return writebackFile{file, fileSystem, path}, nil
}

type writebackFile struct {
	vfs.File
	fileSystem *WritebackFS
	path       string
}

func (file writebackFile) WriteAt(content []byte, offset int64) (int, error) {
	fileSystem := file.fileSystem
	fileSystem.mutex.Lock()
	defer fileSystem.mutex.Unlock()
	if fileSystem.isLost[file.path] == nil {
		fileSystem.isLost[file.path] = map[int64]bool{}
	}
	for index := range int64(len(content)) {
		fileSystem.isLost[file.path][offset+index] = false
	}
	return file.File.WriteAt(content, offset)
}

func (file writebackFile) Sync() error { return file.SyncData() }

func (file writebackFile) SyncData() error {
	fileSystem := file.fileSystem
	fileSystem.mutex.Lock()
	defer fileSystem.mutex.Unlock()
	isFailing := fileSystem.failingSuffix != "" && strings.HasSuffix(file.path, fileSystem.failingSuffix)
	offsets := fileSystem.isLost[file.path]
	for offset, isLost := range offsets {
		if isFailing {
			offsets[offset] = true
		} else if !isLost {
			delete(offsets, offset)
		}
	}
	if isFailing {
		fileSystem.failingSuffix = ""
		return syscall.EIO
	}
	return nil
}
