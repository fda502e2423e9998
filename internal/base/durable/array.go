package durable

import (
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// arrayFlushBytes is the amount of appended data that triggers a write. As much again stays in
// memory after the write, so reads of recent entries need no system call.
const arrayFlushBytes = 32 << 10

// Array is a file of fixed-size entries with buffered appends. It is safe for concurrent use.
//
// The file does not record the entry count. The owner stores the count after Sync and passes it to
// Truncate after OpenArray, which discards whatever a crash left beyond it.
type Array struct {
	file      *chunkedFile
	path      string
	entrySize uint64

	syncMutex sync.Mutex
	syncErr   error

	mutex        sync.RWMutex
	chunkBytes   uint64
	count        uint64
	flushedCount uint64
	tailStart    uint64 // at most flushedCount
	tail         []byte // entries [tailStart, count)
}

// OpenArray opens or creates the file at path. The initial count is the number of entries that fit
// in the file.
func OpenArray(fileSystem vfs.FS, path string, format Format, entrySize int) (*Array, error) {
	file, size, err := openChunkedFile(fileSystem, path, format)
	if err != nil {
		return nil, err
	}
	count := (size - FileHeaderSize) / uint64(entrySize)
	return &Array{file: file, path: path, entrySize: uint64(entrySize), count: count, flushedCount: count, tailStart: count}, nil
}

// SetChunkBytes divides later entries into chunks of that size, unless it is 0, so that DiscardBefore can delete the old ones.
func (array *Array) SetChunkBytes(chunkBytes uint64) {
	array.mutex.Lock()
	defer array.mutex.Unlock()
	array.chunkBytes = chunkBytes
}

// Count returns the number of entries.
func (array *Array) Count() uint64 {
	array.mutex.RLock()
	defer array.mutex.RUnlock()
	return array.count
}

// Append adds one or more whole entries. They are durable after the next Sync.
func (array *Array) Append(entries []byte) error {
	array.mutex.Lock()
	defer array.mutex.Unlock()
	array.tail = append(array.tail, entries...)
	array.count += uint64(len(entries)) / array.entrySize
	if (array.count-array.flushedCount)*array.entrySize < arrayFlushBytes {
		return nil
	}
	return array.flushTail()
}

func (array *Array) getFileOffset(index uint64) int64 {
	return FileHeaderSize + int64(index*array.entrySize)
}

func (array *Array) getTailFrom(index uint64) []byte {
	return array.tail[(index-array.tailStart)*array.entrySize:]
}

func (array *Array) flushTail() error {
	if array.flushedCount == array.count {
		return nil
	}
	if offset := uint64(array.getFileOffset(array.flushedCount)); array.chunkBytes > 0 && offset-array.file.chunks.FindChunk(offset).Start >= array.chunkBytes {
		array.file.chunks.AddChunk(offset)
	}
	if _, err := array.file.WriteAt(array.getTailFrom(array.flushedCount), array.getFileOffset(array.flushedCount)); err != nil {
		return fmt.Errorf("write %s: %w", array.path, err)
	}
	array.flushedCount = array.count
	newStart := array.count - min(array.count-array.tailStart, arrayFlushBytes/array.entrySize)
	array.tail = append(array.tail[:0], array.getTailFrom(newStart)...)
	array.tailStart = newStart
	return nil
}

// Read fills destination with whole entries, starting at index.
func (array *Array) Read(index uint64, destination []byte) error {
	entryCount := uint64(len(destination)) / array.entrySize
	array.mutex.RLock()
	if count := array.count; index > count || entryCount > count-index {
		array.mutex.RUnlock()
		return fmt.Errorf("read %s: %d entries at index=%d exceed count=%d", array.path, entryCount, index, count)
	}
	if firstInTail := max(index, array.tailStart); firstInTail < index+entryCount {
		fileBytes := (firstInTail - index) * array.entrySize
		copy(destination[fileBytes:], array.getTailFrom(firstInTail))
		destination = destination[:fileBytes]
	}
	array.mutex.RUnlock()
	if len(destination) == 0 {
		return nil
	}
	// A separate buffer keeps destination from escaping to the heap on the path above.
	buffer := make([]byte, len(destination))
	if err := ReadAt(array.file, buffer, array.getFileOffset(index)); err != nil {
		return fmt.Errorf("read %s: %w", array.path, err)
	}
	copy(destination, buffer)
	return nil
}

// Overwrite replaces the existing entry at index. It is durable after the next Sync.
func (array *Array) Overwrite(index uint64, entry []byte) error {
	array.mutex.Lock()
	defer array.mutex.Unlock()
	if index >= array.count || uint64(len(entry)) != array.entrySize {
		return fmt.Errorf("overwrite %s: index=%d with %d bytes, expected an index below %d and %d bytes",
			array.path, index, len(entry), array.count, array.entrySize)
	}
	if index >= array.tailStart {
		copy(array.getTailFrom(index), entry)
	}
	if _, err := array.file.WriteAt(entry, array.getFileOffset(index)); err != nil {
		return fmt.Errorf("write %s: %w", array.path, err)
	}
	return nil
}

// Truncate discards the entries from count onward. The file keeps its size, and later appends
// overwrite it. Fewer than count entries are reported as ErrCorrupt.
func (array *Array) Truncate(count uint64) error {
	array.mutex.Lock()
	defer array.mutex.Unlock()
	if count > array.count {
		return fmt.Errorf("%w: %s has %d entries, expected at least %d", ErrCorrupt, array.path, array.count, count)
	}
	array.count = count
	array.flushedCount = min(array.flushedCount, count)
	array.tailStart = min(array.tailStart, count)
	array.tail = array.tail[:(count-array.tailStart)*array.entrySize]
	return nil
}

// SkipTo raises the count to at least count. The added entries are discarded ones.
func (array *Array) SkipTo(count uint64) {
	array.mutex.Lock()
	defer array.mutex.Unlock()
	if count > array.count {
		array.count, array.flushedCount, array.tailStart, array.tail = count, count, count, nil
	}
}

// DiscardBefore frees most of the disk space of the entries before index. Reading them then fails. It requires
// SetChunkBytes, and must not overlap Overwrite, or a Truncate to index or less.
func (array *Array) DiscardBefore(index uint64) error {
	array.syncMutex.Lock()
	defer array.syncMutex.Unlock()
	array.mutex.RLock()
	flushedCount, chunkBytes := array.flushedCount, array.chunkBytes
	array.mutex.RUnlock()
	return array.file.discardBefore(uint64(array.getFileOffset(min(index, flushedCount))), uint64(array.getFileOffset(flushedCount)), 2*chunkBytes)
}

// Restore writes entries again that DiscardBefore may have deleted, so that Truncate can end among them. They are
// durable after the next Sync.
func (array *Array) Restore(index uint64, entries []byte) error {
	offset := array.getFileOffset(index)
	if err := ReadAt(array.file, make([]byte, 1), offset); errors.Is(err, ErrCorrupt) {
		array.file.chunks.AddChunk(uint64(offset))
	}
	if _, err := array.file.WriteAt(entries, offset); err != nil {
		return fmt.Errorf("write %s: %w", array.path, err)
	}
	return nil
}

// Sync makes all earlier writes durable. It does not block other methods while the disk works. After a
// failed sync every later one fails, because the kernel has discarded the writes.
func (array *Array) Sync() error {
	array.syncMutex.Lock()
	defer array.syncMutex.Unlock()
	array.mutex.Lock()
	err := array.flushTail()
	array.mutex.Unlock()
	if err != nil {
		return err
	}
	if err := array.file.SyncData(); err != nil {
		array.syncErr = fmt.Errorf("sync %s: %w", array.path, err)
	}
	return array.syncErr
}

// RewriteFrom is RewriteRange for the entries from index onward. It is for an owner that keeps entries
// beyond a stored count, and must precede the first Append.
func (array *Array) RewriteFrom(index uint64) error {
	return RewriteRange(array.file, array.getFileOffset(index), array.getFileOffset(array.Count()))
}

// Close releases the file without syncing it. It may overlap Read, but no write.
func (array *Array) Close() error { return array.file.Close() }
