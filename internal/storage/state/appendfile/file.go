package appendfile

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/notify"
)

// tail lists the last blocks of a file: all that are not yet completely on disk, and the retained ones before
// them. A tail is immutable, except that the writer fills its last block beyond the bytes that readers may access.
type tail struct {
	fileID     uint64 // Identifies the file's earlier blocks in the cache.
	firstIndex uint64
	blocks     []*block
}

// File is one append-only file. One goroutine at a time may call Append, Size and Overwrite. Any
// goroutine may read or flush bytes whose Append happened before.
type File struct {
	// ChunkBytes, unless 0, is the size from which a flush starts a new chunk, so that DiscardBefore can delete
	// the old ones. It must be set before the first use.
	ChunkBytes uint64

	directory *Directory
	chunks    *durable.ChunkList
	name      string
	size      uint64
	// spareBlocks is the unused rest of the last allocation, and allocatedCount the number of blocks so far.
	spareBlocks    []block
	allocatedCount int

	// tailLoadMutex is taken before tailMutex by those who may wait for the disk.
	tailLoadMutex notify.Mutex
	tailMutex     sync.Mutex           // Serializes replacements of tail.
	tail          atomic.Pointer[tail] // nil until the first use.

	// The caller serializes SealBefore and Unseal, which use these.
	sealedEnd  uint64
	unsealTime time.Time

	flushMutex  sync.Mutex // Serializes disk writes.
	flushedSize atomic.Uint64
}

// OpenFile returns the named file, of which size bytes are valid. It performs no I/O. The first
// Flush creates a missing file; the caller then syncs the directory.
func (directory *Directory) OpenFile(name string, size uint64) *File {
	file := &File{directory: directory, name: name, size: size}
	file.chunks = durable.NewChunkList(directory.fileSystem, directory.path, name, directory.chunkStarts[name])
	file.flushedSize.Store(size)
	return file
}

// CreateFileAt returns a new file of the given size whose bytes are all discarded.
func (directory *Directory) CreateFileAt(name string, size uint64) *File {
	file := directory.OpenFile(name, size-size%BlockSize)
	_ = file.Append(make([]byte, size%BlockSize)) // An append at the start of a block reads nothing, so it cannot fail.
	return file
}

// Size returns the number of appended bytes.
func (file *File) Size() uint64 { return file.size }

// FlushedSize returns the number of durable bytes.
func (file *File) FlushedSize() uint64 { return file.flushedSize.Load() }

func (file *File) readAt(destination []byte, offset uint64) error {
	return file.chunks.VisitChunks(destination, offset, file.directory.readAt)
}

// DiscardBefore frees most of the disk space before offset, which must be flushed. Reads of those bytes then fail.
func (file *File) DiscardBefore(offset uint64) error {
	if offset == 0 {
		return nil
	}
	maxWastedBytes := uint64(math.MaxUint64)
	if file.ChunkBytes > 0 {
		maxWastedBytes = 2 * file.ChunkBytes
	}
	// Reads take whole blocks, and the last chunk must not become empty.
	return file.chunks.DiscardBefore((offset-1)/BlockSize*BlockSize, file.FlushedSize(), maxWastedBytes)
}

func (file *File) getTail() (*tail, error) {
	if current := file.tail.Load(); current != nil {
		return current, nil
	}
	return file.loadTail()
}

func (file *File) loadTail() (*tail, error) {
	file.tailLoadMutex.Lock()
	defer file.tailLoadMutex.Unlock()
	file.tailMutex.Lock()
	defer file.tailMutex.Unlock()
	if current := file.tail.Load(); current != nil {
		return current, nil
	}
	size := file.FlushedSize()
	loaded := &tail{fileID: file.directory.lastFileID.Add(1), firstIndex: size / BlockSize}
	if length := size % BlockSize; length > 0 {
		loaded.blocks = []*block{new(block)}
		if err := file.readAt(loaded.blocks[0][:length], size-length); err != nil {
			return nil, err
		}
	}
	file.tail.Store(loaded)
	return loaded, nil
}

// HasTail reports whether UnloadTail would free memory.
func (file *File) HasTail() bool { return file.tail.Load() != nil }

// UnloadTail frees the last blocks of a file that is flushed and never grows again. It may overlap reads.
func (file *File) UnloadTail() {
	file.tailMutex.Lock()
	defer file.tailMutex.Unlock()
	file.tail.Store(nil)
	file.spareBlocks = nil
}

// Append copies data to the end of the file, in memory.
func (file *File) Append(data []byte) error {
	current, err := file.getTail()
	if err != nil {
		return err
	}
	for len(data) > 0 {
		if file.size%BlockSize == 0 {
			current = file.extendTail()
		}
		length := copy(current.blocks[len(current.blocks)-1][file.size%BlockSize:], data)
		file.size += uint64(length)
		data = data[length:]
	}
	return nil
}

// allocateBlock allocates several blocks at a time once the spare ones are a small share of the file.
func (file *File) allocateBlock() *block {
	const maxBlocksPerAllocation, blocksPerSpareBlock = 16, 16
	if len(file.spareBlocks) == 0 {
		file.spareBlocks = make([]block, min(1+file.allocatedCount/blocksPerSpareBlock, maxBlocksPerAllocation))
	}
	allocated := &file.spareBlocks[0]
	file.spareBlocks, file.allocatedCount = file.spareBlocks[1:], file.allocatedCount+1
	return allocated
}

func (file *File) extendTail() *tail {
	file.tailMutex.Lock()
	defer file.tailMutex.Unlock()
	extended := *file.tail.Load()
	extended.blocks = append(extended.blocks, file.allocateBlock())
	file.tail.Store(&extended)
	return &extended
}

// Flush makes the first size bytes durable.
func (file *File) Flush(size uint64) error {
	file.flushMutex.Lock()
	defer file.flushMutex.Unlock()
	start := file.FlushedSize()
	if size <= start {
		return nil
	}
	current := file.tail.Load()
	var parts [][]byte
	for offset := start; offset < size; {
		part := current.blocks[offset/BlockSize-current.firstIndex][offset%BlockSize:]
		part = part[:min(uint64(len(part)), size-offset)]
		parts = append(parts, part)
		offset += uint64(len(part))
	}
	if err := file.chunks.DiscardFrom(start); err != nil {
		return err
	}
	if file.ChunkBytes > 0 && start-file.chunks.FindChunk(start).Start >= file.ChunkBytes {
		file.chunks.AddChunk(start)
	}
	chunk := file.chunks.FindChunk(start)
	if err := file.directory.writeAt(chunk.Name, parts, start-chunk.Start); err != nil {
		return err
	}
	file.flushedSize.Store(size)
	if completedCount := size/BlockSize - start/BlockSize; completedCount > 0 {
		file.directory.retained.addFlush(retainedFlush{file, size / BlockSize, completedCount})
	}
	return nil
}

// dropBlocksBelow removes flushed blocks from the tail.
func (file *File) dropBlocksBelow(endIndex uint64) {
	file.tailMutex.Lock()
	defer file.tailMutex.Unlock()
	if current := file.tail.Load(); current != nil && endIndex > current.firstIndex {
		remaining := slices.Clone(current.blocks[endIndex-current.firstIndex:])
		file.tail.Store(&tail{fileID: current.fileID, firstIndex: endIndex, blocks: remaining})
	}
}

// Overwrite durably replaces flushed bytes, to repair them. It ignores the rest of data.
func (file *File) Overwrite(offset uint64, data []byte) error {
	file.flushMutex.Lock()
	defer file.flushMutex.Unlock()
	end := min(offset+uint64(len(data)), file.FlushedSize())
	if end <= offset {
		return nil
	}
	data = data[:end-offset]
	file.directory.ReopenFiles()
	err := file.chunks.VisitChunks(data, offset, func(name string, part []byte, chunkOffset uint64) error {
		return file.directory.writeAt(name, [][]byte{part}, chunkOffset)
	})
	if err != nil {
		return err
	}
	file.dropBlocksBelow(file.FlushedSize() / BlockSize)
	file.tailMutex.Lock()
	defer file.tailMutex.Unlock()
	current := file.tail.Load()
	if current == nil {
		return nil
	}
	// A new file ID also invalidates damaged blocks that concurrent readers are about to cache.
	repaired := &tail{fileID: file.directory.lastFileID.Add(1), firstIndex: current.firstIndex, blocks: slices.Clone(current.blocks)}
	if tailOffset := current.firstIndex * BlockSize; end > tailOffset {
		first, start := *current.blocks[0], max(offset, tailOffset)
		copy(first[start-tailOffset:], data[start-offset:])
		repaired.blocks[0] = &first
	}
	file.tail.Store(repaired)
	return nil
}

// readWindow returns the bytes from offset to the end of its block. A cache miss also loads the rest of expectedLength bytes.
func (file *File) readWindow(offset, expectedLength uint64, isCacheOnly bool) ([]byte, error) {
	if isCacheOnly && file.tail.Load() == nil {
		return nil, ErrNotCached
	}
	current, err := file.getTail()
	if err != nil {
		return nil, err
	}
	index := offset / BlockSize
	if index >= current.firstIndex {
		if tailIndex := index - current.firstIndex; tailIndex < uint64(len(current.blocks)) {
			// The compiler's own nil check would load the block's first byte, which is usually a CPU cache miss.
			if data := current.blocks[tailIndex]; data != nil {
				return data[offset%BlockSize:], nil
			}
		}
		return nil, file.newRangeError(offset)
	}
	key := blockKey{current.fileID, index}
	if data := file.directory.cache.getBlock(key); data != nil {
		return data[offset%BlockSize:], nil
	}
	if isCacheOnly {
		return nil, ErrNotCached
	}
	data, err := file.loadBlocks(key, min(current.firstIndex, (offset+expectedLength+BlockSize-1)/BlockSize))
	if err != nil {
		return nil, err
	}
	return data[offset%BlockSize:], nil
}

// readUncachedWindow returns flushed bytes from offset on, as the file system holds them.
func (file *File) readUncachedWindow(offset uint64, buffer []byte) ([]byte, error) {
	size := file.FlushedSize()
	if offset >= size {
		return nil, file.newRangeError(offset)
	}
	window := buffer[:min(uint64(len(buffer)), size-offset)]
	return window, file.readAt(window, offset)
}

func (file *File) newRangeError(offset uint64) error {
	return fmt.Errorf("%w: offset=%d is beyond the end of %s", ErrCorrupt, offset, file.name)
}
