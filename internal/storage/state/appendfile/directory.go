// Package appendfile implements append-only files with one writer and lock-free readers.
//
// Appended bytes stay in memory until some time after Flush, and older ones are read through a shared block
// cache, so neither an append nor a read of recently used data makes a system call. A file does not
// know its own size: the caller records it after Flush and passes it to OpenFile, which discards
// whatever a crash left beyond it.
package appendfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
)

// maxOpenHandles bounds the file descriptors of a Directory, whatever the number of its files.
const maxOpenHandles = 512

// ErrCorrupt is wrapped by every error that reports damaged or missing stored data.
var ErrCorrupt = fmt.Errorf("%w in the state store", durable.ErrCorrupt)

// ErrNotCached is returned by a cache-only read that would need I/O.
var ErrNotCached = errors.New("the data is not cached")

// Directory is a set of files that share a block cache. It is safe for concurrent use.
type Directory struct {
	// Archive holds the chunks that File.SealBefore has sealed. It must be set before the first use.
	Archive *archive.Archive

	fileSystem vfs.FS
	path       string
	cache      blockCache
	retained   retention
	lastFileID atomic.Uint64
	readCount  atomic.Uint64
	// chunkStarts describes the files as LoadChunks found them.
	chunkStarts map[string][]uint64

	// mutex guards handles. Readers hold it shared while they use a handle.
	mutex   sync.RWMutex
	handles map[string]archive.Reader // nil after Close.
}

// NewDirectory uses the existing directory at path. Flushed blocks in memory grow on demand up to cacheBytes.
func NewDirectory(fileSystem vfs.FS, path string, cacheBytes int64) *Directory {
	retainedBytes := cacheBytes / 4
	return &Directory{
		fileSystem: fileSystem, path: path, handles: map[string]archive.Reader{},
		cache: newBlockCache(cacheBytes - retainedBytes), retained: retention{maxBlockCount: uint64(retainedBytes / BlockSize)},
	}
}

// LoadChunks finds the chunks of the existing files. It must precede OpenFile.
func (directory *Directory) LoadChunks() error {
	names, err := directory.fileSystem.List(directory.path)
	directory.chunkStarts = durable.GroupChunks(names)
	return err
}

// WriteFile atomically and durably replaces a file that is never appended to.
func (directory *Directory) WriteFile(name string, writeContent func(io.Writer) error) error {
	defer directory.ReopenFiles()
	return durable.StreamFile(directory.fileSystem, directory.fileSystem.PathJoin(directory.path, name), writeContent)
}

// RemoveFiles deletes the files whose names satisfy isObsolete.
func (directory *Directory) RemoveFiles(isObsolete func(name string) bool) error {
	defer directory.ReopenFiles()
	names, err := directory.fileSystem.List(directory.path)
	for _, name := range names {
		if isObsolete(name) {
			err = errors.Join(err, directory.fileSystem.Remove(directory.fileSystem.PathJoin(directory.path, name)))
		}
	}
	return err
}

// ReadCount returns the number of read system calls so far.
func (directory *Directory) ReadCount() uint64 { return directory.readCount.Load() }

// Close releases all file descriptors. It flushes nothing.
func (directory *Directory) Close() {
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	directory.closeHandles(0)
	directory.handles = nil
}

// ReopenFiles makes later reads open their files again, in case one was replaced.
func (directory *Directory) ReopenFiles() {
	directory.mutex.Lock()
	handles := maps.Clone(directory.handles)
	clear(directory.handles)
	directory.mutex.Unlock()
	// The last close of a deleted file frees its blocks, and no read must wait for that.
	for _, handle := range handles {
		_ = handle.Close()
	}
}

func (directory *Directory) closeHandles(remainingCount int) {
	for name, handle := range directory.handles {
		if len(directory.handles) <= remainingCount {
			return
		}
		delete(directory.handles, name)
		_ = handle.Close() // A read-only handle has nothing to lose.
	}
}

// readAt fills destination from the named file.
func (directory *Directory) readAt(name string, destination []byte, offset uint64) error {
	directory.readCount.Add(1)
	var err error
	for isOpen := false; !isOpen && err == nil; {
		if isOpen, err = directory.readIfOpen(name, destination, offset); !isOpen {
			err = directory.openHandle(name)
		}
	}
	if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: the file is truncated or missing", ErrCorrupt)
	} else if errors.Is(err, durable.ErrCorrupt) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if err != nil {
		return fmt.Errorf("read %s: offset=%d length=%d: %w", name, offset, len(destination), err)
	}
	return nil
}

func (directory *Directory) readIfOpen(name string, destination []byte, offset uint64) (isOpen bool, err error) {
	directory.mutex.RLock()
	handle, isOpen := directory.handles[name]
	if _, isSealed := handle.(*archive.File); isSealed {
		directory.mutex.RUnlock()
	} else {
		defer directory.mutex.RUnlock()
	}
	if !isOpen {
		return false, nil
	}
	if length, err := handle.ReadAt(destination, int64(offset)); length < len(destination) {
		return true, err
	}
	return true, nil
}

func (directory *Directory) openHandle(name string) error {
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	if directory.handles == nil {
		return fs.ErrClosed
	}
	if _, isOpen := directory.handles[name]; isOpen {
		return nil
	}
	directory.closeHandles(maxOpenHandles - 1)
	handle, err := directory.Archive.OpenEither(directory.fileSystem, directory.fileSystem.PathJoin(directory.path, name))
	if err == nil {
		directory.handles[name] = handle
	}
	return err
}

// writeAt durably writes the concatenation of parts to the named file. It writes and syncs through
// one descriptor, because Linux may not report a writeback error to a descriptor opened later.
func (directory *Directory) writeAt(name string, parts [][]byte, offset uint64) error {
	handle, err := directory.fileSystem.OpenReadWrite(directory.fileSystem.PathJoin(directory.path, name), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(writeParts(handle, parts, int64(offset)), handle.Close())
	}
	if err != nil {
		return fmt.Errorf("write %s: offset=%d: %w", name, offset, err)
	}
	return nil
}

const partsPerWrite = 64

var writeBufferPool = sync.Pool{New: func() any { return new([partsPerWrite * BlockSize]byte) }}

func writeParts(handle vfs.File, parts [][]byte, offset int64) error {
	pooled := writeBufferPool.Get().(*[partsPerWrite * BlockSize]byte)
	defer writeBufferPool.Put(pooled)
	buffer := pooled[:0]
	for index, part := range parts {
		buffer = append(buffer, part...)
		if (index+1)%partsPerWrite == 0 || index+1 == len(parts) {
			if _, err := handle.WriteAt(buffer, offset); err != nil {
				return err
			}
			offset, buffer = offset+int64(len(buffer)), buffer[:0]
		}
	}
	return handle.SyncData()
}
