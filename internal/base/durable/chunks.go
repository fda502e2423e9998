package durable

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ChunkList divides an append-only file into chunk files, so that its beginning can be deleted. The chunk at
// offset 0 has the file's name, and any other has NAME.OFFSET, so an ordinary file is a list of one chunk.
// It is safe for concurrent use.
type ChunkList struct {
	fileSystem      vfs.FS
	directory, name string
	mutex           sync.Mutex               // Serializes replacements of starts.
	starts          atomic.Pointer[[]uint64] // Ascending. The first is 0, even if that chunk is deleted.
}

// SealedSuffix ends the name of the stub that replaces a file or chunk which has moved to an archive.
const SealedSuffix = ".sealed"

// GroupChunks returns the offsets of the later chunks among the names of a directory, by the name of their file.
func GroupChunks(names []string) map[string][]uint64 {
	starts := map[string][]uint64{}
	for _, name := range names {
		name = strings.TrimSuffix(name, SealedSuffix)
		separator := strings.LastIndexByte(name, '.')
		if start, err := strconv.ParseUint(name[separator+1:], 10, 64); err == nil && separator > 0 && start > 0 {
			starts[name[:separator]] = append(starts[name[:separator]], start)
		}
	}
	return starts
}

// NewChunkList returns the list of the named file. laterStarts is its entry in the result of GroupChunks.
func NewChunkList(fileSystem vfs.FS, directory, name string, laterStarts []uint64) *ChunkList {
	list := &ChunkList{fileSystem: fileSystem, directory: directory, name: name}
	starts := append([]uint64{0}, laterStarts...)
	slices.Sort(starts)
	list.starts.Store(new(slices.Compact(starts)))
	return list
}

// Chunk holds the offsets [Start, End) of its file. The last one's End is math.MaxUint64.
type Chunk struct {
	Name       string
	Start, End uint64
}

// FindChunk returns the chunk that holds offset.
func (list *ChunkList) FindChunk(offset uint64) Chunk {
	starts := *list.starts.Load()
	next, isStart := slices.BinarySearch(starts, offset)
	if isStart {
		next++
	}
	chunk := Chunk{Name: list.FormatName(starts[next-1]), Start: starts[next-1], End: math.MaxUint64}
	if next < len(starts) {
		chunk.End = starts[next]
	}
	return chunk
}

// VisitChunks splits data, which lies at offset of the file, at the ends of chunks.
func (list *ChunkList) VisitChunks(data []byte, offset uint64, visit func(name string, part []byte, chunkOffset uint64) error) error {
	for len(data) > 0 {
		chunk := list.FindChunk(offset)
		length := min(uint64(len(data)), chunk.End-offset)
		if length == 0 {
			return fmt.Errorf("%w: offset=%d is beyond the end of %s", ErrCorrupt, offset, list.name)
		}
		if err := visit(chunk.Name, data[:length], offset-chunk.Start); err == nil {
			data, offset = data[length:], offset+length
		} else if list.FindChunk(offset).Start == chunk.Start { // Otherwise DiscardBefore has just replaced the chunk.
			return err
		}
	}
	return nil
}

// FormatName returns the name of a chunk that starts at offset start.
func (list *ChunkList) FormatName(start uint64) string {
	if start == 0 {
		return list.name
	}
	return list.name + "." + strconv.FormatUint(start, 10)
}

func (list *ChunkList) getPath(start uint64) string {
	return list.fileSystem.PathJoin(list.directory, list.FormatName(start))
}

// AddChunk starts a chunk at offset start. The caller creates its file.
func (list *ChunkList) AddChunk(start uint64) {
	list.mutex.Lock()
	defer list.mutex.Unlock()
	starts := *list.starts.Load()
	if index, found := slices.BinarySearch(starts, start); !found {
		list.starts.Store(new(slices.Insert(slices.Clone(starts), index, start)))
	}
}

// removeChunks deletes the chunks that start in [first, end).
func (list *ChunkList) removeChunks(first, end uint64) error {
	list.mutex.Lock()
	starts := *list.starts.Load()
	lower, _ := slices.BinarySearch(starts, first)
	upper, _ := slices.BinarySearch(starts, end)
	list.starts.Store(new(slices.Concat(starts[:max(lower, 1)], starts[max(upper, 1):])))
	list.mutex.Unlock()
	for _, start := range starts[lower:upper] {
		for _, suffix := range [...]string{"", SealedSuffix} {
			if err := list.fileSystem.Remove(list.getPath(start) + suffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return nil
}

// DiscardFrom durably deletes the later chunks that start at or after size. They must be gone before an earlier
// chunk grows over their offsets.
func (list *ChunkList) DiscardFrom(size uint64) error {
	if list.FindChunk(math.MaxUint64).Start < max(size, 1) {
		return nil
	}
	if err := list.removeChunks(max(size, 1), math.MaxUint64); err != nil {
		return err
	}
	return SyncDirectory(list.fileSystem, list.directory)
}

// DiscardBefore deletes the chunks that end at or before offset, in a file of the given size.
// If that leaves over maxWastedBytes before offset, as in a file that grew without chunks, it moves the rest of
// that chunk to a new one, provided that the rest is small. The caller must no longer append to a chunk of that size.
func (list *ChunkList) DiscardBefore(offset, size, maxWastedBytes uint64) error {
	const minWastePerCopiedByte = 4
	chunk := list.FindChunk(offset)
	wastedBytes, restBytes := offset-chunk.Start, max(min(chunk.End, size), offset)-offset
	if restBytes > 0 && wastedBytes > max(maxWastedBytes, minWastePerCopiedByte*restBytes) {
		source, err := list.fileSystem.Open(list.getPath(chunk.Start))
		if errors.Is(err, fs.ErrNotExist) { // It is sealed, or the first one, which is also listed in a file that starts after offset.
			return list.removeChunks(0, chunk.Start)
		} else if err != nil {
			return err
		}
		err = StreamFile(list.fileSystem, list.getPath(offset), func(writer io.Writer) error {
			_, err := io.CopyN(writer, io.NewSectionReader(source, int64(wastedBytes), int64(restBytes)), int64(restBytes))
			return err
		})
		if err := errors.Join(err, source.Close()); err != nil {
			return err
		}
		list.AddChunk(offset)
		chunk.Start = offset
	}
	return list.removeChunks(0, chunk.Start)
}
