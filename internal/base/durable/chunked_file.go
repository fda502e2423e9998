package durable

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// chunkedFile reads and writes the chunks of a ChunkList as one file. SyncData, discardBefore and Close must not overlap.
type chunkedFile struct {
	chunks      *ChunkList
	hasNewChunk atomic.Bool
	// closeMutex is read-locked while a handle is in use.
	closeMutex sync.RWMutex
	mutex      sync.Mutex
	handles    map[string]*chunkHandle // nil once closed
}

type chunkHandle struct {
	vfs.File
	isUnsynced atomic.Bool
}

func openChunkedFile(fileSystem vfs.FS, path string, format Format) (_ *chunkedFile, size uint64, _ error) {
	directory, name := fileSystem.PathDir(path), fileSystem.PathBase(path)
	first, err := format.OpenFile(fileSystem, path)
	if err != nil {
		return nil, 0, err
	}
	names, err := fileSystem.List(directory)
	file := &chunkedFile{chunks: NewChunkList(fileSystem, directory, name, GroupChunks(names)[name]), handles: map[string]*chunkHandle{name: {File: first}}}
	last := file.chunks.FindChunk(math.MaxUint64)
	info, statErr := fileSystem.Stat(file.chunks.getPath(last.Start))
	if err := errors.Join(err, statErr); err != nil {
		return nil, 0, errors.Join(err, first.Close())
	}
	return file, last.Start + uint64(info.Size()), nil
}

// getHandle returns io.EOF for a missing chunk, unless mayCreate is set.
func (file *chunkedFile) getHandle(name string, mayCreate bool) (*chunkHandle, error) {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	if file.handles == nil {
		return nil, fs.ErrClosed
	}
	if handle := file.handles[name]; handle != nil {
		return handle, nil
	}
	fileSystem := file.chunks.fileSystem
	path := fileSystem.PathJoin(file.chunks.directory, name)
	if _, err := fileSystem.Stat(path); errors.Is(err, fs.ErrNotExist) && !mayCreate {
		return nil, io.EOF
	}
	opened, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	file.hasNewChunk.Store(true) // An earlier process may have created it without a sync.
	file.handles[name] = &chunkHandle{File: opened}
	return file.handles[name], nil
}

func (file *chunkedFile) transferBytes(data []byte, offset int64, isWrite bool) (totalLength int, err error) {
	file.closeMutex.RLock()
	defer file.closeMutex.RUnlock()
	err = file.chunks.VisitChunks(data, uint64(offset), func(name string, part []byte, chunkOffset uint64) error {
		handle, err := file.getHandle(name, isWrite)
		if err != nil {
			return err
		}
		var length int
		if isWrite {
			length, err = handle.WriteAt(part, int64(chunkOffset))
			handle.isUnsynced.Store(true)
		} else if length, err = handle.ReadAt(part, int64(chunkOffset)); length == len(part) {
			err = nil
		}
		totalLength += length
		return err
	})
	return totalLength, err
}

func (file *chunkedFile) ReadAt(destination []byte, offset int64) (int, error) {
	return file.transferBytes(destination, offset, false)
}

func (file *chunkedFile) WriteAt(data []byte, offset int64) (int, error) {
	return file.transferBytes(data, offset, true)
}

func (file *chunkedFile) SyncData() (err error) {
	hasNewChunk := file.hasNewChunk.Swap(false)
	file.mutex.Lock()
	handles := slices.Collect(maps.Values(file.handles))
	file.mutex.Unlock()
	for _, handle := range handles {
		if handle.isUnsynced.Swap(false) {
			err = errors.Join(err, handle.SyncData())
		}
	}
	if err != nil || !hasNewChunk {
		return err
	}
	return SyncDirectory(file.chunks.fileSystem, file.chunks.directory)
}

func (file *chunkedFile) discardBefore(offset, size, maxWastedBytes uint64) error {
	err := file.chunks.DiscardBefore(offset, size, maxWastedBytes)
	fileSystem := file.chunks.fileSystem
	names, listErr := fileSystem.List(file.chunks.directory)
	if listErr != nil {
		return errors.Join(err, listErr)
	}
	file.closeMutex.Lock()
	defer file.closeMutex.Unlock()
	for name, handle := range file.handles {
		if slices.Contains(names, name) {
			continue
		}
		if _, statErr := fileSystem.Stat(fileSystem.PathJoin(file.chunks.directory, name)); errors.Is(statErr, fs.ErrNotExist) {
			delete(file.handles, name)
			err = errors.Join(err, handle.Close())
		}
	}
	return err
}

func (file *chunkedFile) Close() (err error) {
	file.closeMutex.Lock()
	defer file.closeMutex.Unlock()
	for _, handle := range file.handles {
		err = errors.Join(err, handle.Close())
	}
	file.handles = nil
	return err
}
