package memdisk

import (
	"io"
	"io/fs"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// file implements vfs.File.
type file struct {
	view       *View
	path       string
	node       *inode
	isWritable bool
	// offset and isClosed are guarded by the disk's mutex.
	offset   int64
	isClosed bool
}

func (f *file) Read(buffer []byte) (int, error) {
	f.view.disk.mutex.Lock()
	defer f.view.disk.mutex.Unlock()
	count, err := f.readAt(buffer, f.offset)
	f.offset += int64(count)
	if count > 0 {
		err = nil
	}
	return count, err
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	f.view.disk.mutex.Lock()
	defer f.view.disk.mutex.Unlock()
	return f.readAt(buffer, offset)
}

func (f *file) readAt(buffer []byte, offset int64) (int, error) {
	if f.isClosed {
		return 0, newPathError("read", f.path, fs.ErrClosed)
	} else if f.node.isDirectory() {
		return 0, newPathError("read", f.path, syscall.EISDIR)
	}
	count := copy(buffer, f.node.content[min(offset, int64(len(f.node.content))):])
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

func (f *file) Write(content []byte) (int, error) { return f.write(content, &f.offset) }

func (f *file) WriteAt(content []byte, offset int64) (int, error) { return f.write(content, &offset) }

// write advances offset.
func (f *file) write(content []byte, offset *int64) (count int, _ error) {
	err := f.view.modify(Operation{"write", f.path}, func() error {
		if f.isClosed || !f.isWritable {
			return syscall.EBADF
		}
		if count = len(content); count > 0 {
			f.node.writeAt(content, int(*offset))
		}
		*offset += int64(count)
		f.view.syncIfSynchronous(f.node)
		return nil
	})
	return count, err
}

func (f *file) Sync() error {
	return f.view.modify(Operation{OperationSync, f.path}, func() error {
		if f.isClosed {
			return fs.ErrClosed
		}
		f.node.sync()
		return nil
	})
}

func (f *file) SyncData() error { return f.Sync() }

func (f *file) Close() error {
	f.view.disk.mutex.Lock()
	defer f.view.disk.mutex.Unlock()
	if f.isClosed {
		return newPathError("close", f.path, fs.ErrClosed)
	}
	f.isClosed = true
	return nil
}

func (f *file) Stat() (vfs.FileInfo, error) {
	f.view.disk.mutex.Lock()
	defer f.view.disk.mutex.Unlock()
	return fileInfo{f.view.PathBase(f.path), int64(len(f.node.content)), f.node.modificationTime, f.node.isDirectory()}, nil
}

func (*file) SyncTo(int64) (isFullSync bool, _ error) { return false, nil }
func (*file) Preallocate(_, _ int64) error            { return nil }
func (*file) Prefetch(_, _ int64) error               { return nil }
func (*file) Fd() uintptr                             { return vfs.InvalidFd }

type fileInfo struct {
	name             string
	size             int64
	modificationTime time.Time
	isDirectory      bool
}

func (info fileInfo) Name() string       { return info.name }
func (info fileInfo) Size() int64        { return info.size }
func (info fileInfo) ModTime() time.Time { return info.modificationTime }
func (info fileInfo) IsDir() bool        { return info.isDirectory }
func (fileInfo) Sys() any                { return nil }
func (fileInfo) DeviceID() vfs.DeviceID  { return vfs.DeviceID{} }

func (info fileInfo) Mode() fs.FileMode {
	if info.isDirectory {
		return fs.ModeDir | 0o700
	}
	return 0o600
}
