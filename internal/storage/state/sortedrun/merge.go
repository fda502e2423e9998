package sortedrun

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// maxOpenRuns bounds the descriptors and buffers of one merge.
const maxOpenRuns = 512

// Merge visits the entries of the runs at paths in ascending order of key. If they are many, it leaves
// intermediate runs beside the first one.
func Merge(fileSystem vfs.FS, paths []string, visit Visitor) error {
	for len(paths) > maxOpenRuns {
		count, mergedPath := min(maxOpenRuns, len(paths)-maxOpenRuns+1), paths[0]+"-merged"
		if err := writeRun(fileSystem, mergedPath, func(add Visitor) error { return Merge(fileSystem, paths[:count], add) }); err != nil {
			return err
		}
		paths = append(paths[count:len(paths):len(paths)], mergedPath)
	}
	var heap runHeap
	for _, path := range paths {
		file, err := fileSystem.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		run := &runReader{file: file}
		if hasEntry, err := run.readEntry(); err != nil {
			return fmt.Errorf("read %s: %w", path, err)
		} else if hasEntry {
			heap = append(heap, run)
		}
	}
	for index := len(heap)/2 - 1; index >= 0; index-- {
		heap.siftDown(index)
	}
	for len(heap) > 0 {
		if err := visit(heap[0].key, heap[0].version); err != nil {
			return err
		}
		if hasEntry, err := heap[0].readEntry(); err != nil {
			return err
		} else if !hasEntry {
			heap[0], heap = heap[len(heap)-1], heap[:len(heap)-1]
		}
		heap.siftDown(0)
	}
	return nil
}

type runReader struct {
	prefix  keyPrefix
	key     []byte
	version uint64

	file   io.Reader
	unread canon.Reader
}

func (run *runReader) readEntry() (hasEntry bool, _ error) {
	const maxRecordBytes = 64 << 20
	for run.unread.Remaining() == 0 {
		payload, err := durable.ReadRecord(run.file, maxRecordBytes)
		if errors.Is(err, io.EOF) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		run.unread = canon.NewReader(payload)
	}
	sharedLength := min(run.unread.ReadUvarint(), uint64(len(run.key)))
	run.key = append(run.key[:sharedLength], run.unread.ReadBytes()...)
	run.version += uint64(run.unread.ReadVarint())
	run.prefix = newKeyPrefix(run.key)
	return true, run.unread.Err()
}

func (run *runReader) isBefore(other *runReader) bool {
	if run.prefix != other.prefix {
		return run.prefix.isBefore(other.prefix)
	}
	return bytes.Compare(run.key, other.key) < 0
}

// runHeap is a binary min-heap. container/heap would make three interface calls per level.
type runHeap []*runReader

func (heap runHeap) siftDown(index int) {
	for child := 2*index + 1; child < len(heap); index, child = child, 2*child+1 {
		if child+1 < len(heap) && heap[child+1].isBefore(heap[child]) {
			child++
		}
		if !heap[child].isBefore(heap[index]) {
			return
		}
		heap[index], heap[child] = heap[child], heap[index]
	}
}
