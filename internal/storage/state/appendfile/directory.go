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
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/state/coldlog"
)

// ErrCorrupt is wrapped by every error that reports damaged or missing stored data.
var ErrCorrupt = fmt.Errorf("%w in the state store", durable.ErrCorrupt)

// ErrNotCached is returned by a cache-only read that would need I/O.
var ErrNotCached = coldlog.ErrNotCached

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

	loads blockLoads

	mutex   sync.Mutex         // Guards handles.
	handles map[string]*handle // nil after Close.
}

// NewDirectory uses the existing directory at path. Flushed blocks in memory grow on demand up to cacheBytes.
func NewDirectory(fileSystem vfs.FS, path string, cacheBytes int64) *Directory {
	retainedBytes := cacheBytes / 4
	return &Directory{
		fileSystem: fileSystem, path: path, handles: map[string]*handle{}, loads: blockLoads{running: map[blockKey]*blockLoad{}},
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
