// Package crashfs is an in-memory file system for tests that simulate a power loss while it is in use.
package crashfs

import (
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FS is a crashable vfs.MemFS whose CrashClone may run concurrently with any operation.
//
// In Pebble 2.1.7, Link, Lock and ReuseForWrite of MemFS each take a read lock twice, and deadlock if
// CrashClone asks for the write lock in between. Every ingestion calls Link.
type FS struct {
	*vfs.MemFS
	mutex sync.Mutex
}

// New returns an empty file system.
func New() *FS { return &FS{MemFS: vfs.NewCrashableMem()} }

// CrashClone returns the content that a power loss would leave.
func (fileSystem *FS) CrashClone(config vfs.CrashCloneCfg) *FS {
	fileSystem.mutex.Lock()
	defer fileSystem.mutex.Unlock()
	return &FS{MemFS: fileSystem.MemFS.CrashClone(config)}
}

// Link implements vfs.FS.
func (fileSystem *FS) Link(oldName, newName string) error {
	fileSystem.mutex.Lock()
	defer fileSystem.mutex.Unlock()
	return fileSystem.MemFS.Link(oldName, newName)
}

// Lock implements vfs.FS.
func (fileSystem *FS) Lock(name string) (io.Closer, error) {
	fileSystem.mutex.Lock()
	defer fileSystem.mutex.Unlock()
	return fileSystem.MemFS.Lock(name)
}

// ReuseForWrite implements vfs.FS.
func (fileSystem *FS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fileSystem.mutex.Lock()
	defer fileSystem.mutex.Unlock()
	return fileSystem.MemFS.ReuseForWrite(oldName, newName, category)
}
