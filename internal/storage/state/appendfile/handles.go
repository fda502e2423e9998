package appendfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
)

// maxOpenHandles bounds the idle file descriptors of a Directory, whatever the number of its files.
const maxOpenHandles = 512

// handle is an open file. No lock is held while it is read, so one slow read delays no other.
type handle struct {
	archive.Reader
	// readers counts the reads in progress. It grows only while the handle is in Directory.handles.
	readers sync.WaitGroup
}

// closeHandles takes handles that are no longer in Directory.handles. The last close of a deleted file frees its
// blocks, so a reader must not be the one that makes it.
func closeHandles(handles ...*handle) {
	for _, closed := range handles {
		if _, isSealed := closed.Reader.(*archive.File); !isSealed { // That holds no resources, and its reads can wait for the network.
			closed.readers.Wait()
			_ = closed.Close() // A read-only handle has nothing to lose.
		}
	}
}

// Close releases all file descriptors. It flushes nothing.
func (directory *Directory) Close() {
	directory.mutex.Lock()
	handles := slices.Collect(maps.Values(directory.handles))
	directory.handles = nil
	directory.mutex.Unlock()
	closeHandles(handles...)
}

// ReopenFiles makes later reads open their files again, in case one was replaced.
func (directory *Directory) ReopenFiles() {
	directory.mutex.Lock()
	handles := slices.Collect(maps.Values(directory.handles))
	clear(directory.handles)
	directory.mutex.Unlock()
	closeHandles(handles...)
}

// readAt fills destination from the named file.
func (directory *Directory) readAt(name string, destination []byte, offset uint64) error {
	directory.readCount.Add(1)
	file, err := directory.acquireHandle(name)
	if err == nil {
		var length int
		if length, err = file.ReadAt(destination, int64(offset)); length == len(destination) {
			err = nil
		}
		file.readers.Done()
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

// acquireHandle adds a reader to the result.
func (directory *Directory) acquireHandle(name string) (*handle, error) {
	var evicted []*handle
	defer func() { closeHandles(evicted...) }()
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	if directory.handles == nil {
		return nil, fs.ErrClosed
	}
	if directory.handles[name] == nil {
		reader, err := directory.Archive.OpenEither(directory.fileSystem, directory.fileSystem.PathJoin(directory.path, name))
		if err != nil {
			return nil, err
		}
		for otherName, other := range directory.handles {
			if len(directory.handles) < maxOpenHandles {
				break
			}
			evicted = append(evicted, other)
			delete(directory.handles, otherName)
		}
		directory.handles[name] = &handle{Reader: reader}
	}
	directory.handles[name].readers.Add(1)
	return directory.handles[name], nil
}
