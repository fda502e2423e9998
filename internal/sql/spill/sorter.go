package spill

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
)

const (
	maxMergedRunCount = 256
	entryBytes        = 24
	// stepsPerCheck is the number of comparisons or merged records between two checks for cancellation.
	stepsPerCheck = 1 << 12
)

// Sorter is a stable external merge sort of records by their keys.
type Sorter struct {
	maxBytes      int
	checkCanceled func() error

	// records and entries are in memory.
	records []byte
	entries []sortEntry
	// written has the sorted runs, which end at runEnds.
	written        stream
	runEnds        []int64
	maxRecordBytes int
}

// sortEntry has the first bytes of a key, which decide most comparisons, and the offset of its record.
type sortEntry struct {
	high, low uint64
	offset    int
}

// NewSorter returns a Sorter that holds about maxBytes in memory, and at least two records and blocks. checkCanceled can end a long step.
func NewSorter(file *File, maxBytes int, checkCanceled func() error) *Sorter {
	return &Sorter{maxBytes: maxBytes, checkCanceled: checkCanceled, written: stream{file: file}}
}

// AddRecord copies key and value.
func (sorter *Sorter) AddRecord(key, value []byte) error {
	var prefix [16]byte
	copy(prefix[:], key)
	sorter.entries = append(sorter.entries, sortEntry{binary.BigEndian.Uint64(prefix[:]), binary.BigEndian.Uint64(prefix[8:]), len(sorter.records)})
	sorter.records, sorter.maxRecordBytes = appendRecord(sorter.records, key, value), max(sorter.maxRecordBytes, len(key)+len(value))
	if (len(sorter.records)+entryBytes*len(sorter.entries))/4*5 < sorter.maxBytes { // A slice can have a quarter of spare capacity.
		return nil
	}
	return sorter.writeRun()
}

func (sorter *Sorter) writeRun() error {
	err := sorter.visitBuffered(sorter.written.writeRecord)
	sorter.runEnds, sorter.records, sorter.entries = append(sorter.runEnds, sorter.written.length), sorter.records[:0], sorter.entries[:0]
	return err
}

func (sorter *Sorter) visitBuffered(visit func(key, value []byte) error) (err error) {
	stepCount := 0
	slices.SortFunc(sorter.entries, func(left, right sortEntry) int {
		if stepCount++; stepCount%stepsPerCheck == 0 && err == nil {
			err = sorter.checkCanceled()
		}
		switch {
		case err != nil: // All entries are then equal, which ends the sort in linear time.
			return 0
		case left.high != right.high:
			return cmp.Compare(left.high, right.high)
		case left.low != right.low:
			return cmp.Compare(left.low, right.low)
		}
		leftKey, _, _ := parseRecord(sorter.records[left.offset:])
		rightKey, _, _ := parseRecord(sorter.records[right.offset:])
		return cmp.Or(bytes.Compare(leftKey, rightKey), left.offset-right.offset)
	})
	for index := 0; index < len(sorter.entries) && err == nil; index++ {
		key, value, _ := parseRecord(sorter.records[sorter.entries[index].offset:])
		err = visit(key, value)
	}
	return err
}

// VisitSorted passes all records to visit, in which they are valid, and returns its first error. It then releases the Sorter.
func (sorter *Sorter) VisitSorted(visit func(key, value []byte) error) error {
	defer sorter.Release()
	if len(sorter.runEnds) == 0 {
		return sorter.visitBuffered(visit)
	} else if err := sorter.writeRun(); err != nil {
		return err
	}
	sorter.records, sorter.entries = nil, nil
	runCount := min(max(sorter.maxBytes/(2*blockBytes+sorter.maxRecordBytes), 2), maxMergedRunCount)
	for {
		if err := sorter.written.finish(); err != nil {
			return err
		} else if len(sorter.runEnds) <= runCount {
			return sorter.mergeRuns(&sorter.written, 0, sorter.runEnds, visit)
		} else if err := sorter.reduceRuns(runCount); err != nil {
			return err
		}
	}
}

// reduceRuns replaces each runCount adjacent runs with one.
func (sorter *Sorter) reduceRuns(runCount int) error {
	source, sourceEnds, start := sorter.written, sorter.runEnds, int64(0)
	defer source.release()
	sorter.written, sorter.runEnds = stream{file: source.file}, nil
	for ends := range slices.Chunk(sourceEnds, runCount) {
		if err := sorter.mergeRuns(&source, start, ends, sorter.written.writeRecord); err != nil {
			return err
		}
		start, sorter.runEnds = ends[len(ends)-1], append(sorter.runEnds, sorter.written.length)
	}
	return nil
}

// mergeRuns merges the adjacent runs of source from start on.
func (sorter *Sorter) mergeRuns(source *stream, start int64, ends []int64, visit func(key, value []byte) error) error {
	var readers readerHeap
	for _, end := range ends {
		reader := new(streamReader)
		reader.seek(source, start, end)
		if found, err := reader.readRecord(); err != nil {
			return err
		} else if start = end; found {
			readers = append(readers, reader)
		}
	}
	for index := len(readers)/2 - 1; index >= 0; index-- {
		readers.siftDown(index)
	}
	for stepCount := 1; len(readers) > 0; stepCount++ {
		err := visit(readers[0].key, readers[0].value)
		if err == nil && stepCount%stepsPerCheck == 0 {
			err = sorter.checkCanceled()
		}
		if err != nil {
			return err
		}
		if found, err := readers[0].readRecord(); err != nil {
			return err
		} else if !found {
			readers[0], readers = readers[len(readers)-1], readers[:len(readers)-1]
		}
		readers.siftDown(0)
	}
	return nil
}

// Release drops all records. It accepts a nil Sorter.
func (sorter *Sorter) Release() {
	if sorter != nil {
		sorter.written.release()
		sorter.records, sorter.entries, sorter.runEnds = nil, nil, nil
	}
}

// readerHeap is a binary heap by the current key, and then by the run's position.
type readerHeap []*streamReader

func (readers readerHeap) isLess(left, right int) bool {
	order := bytes.Compare(readers[left].key, readers[right].key)
	return order < 0 || order == 0 && readers[left].end < readers[right].end
}

func (readers readerHeap) siftDown(parent int) {
	for child := 2*parent + 1; child < len(readers); parent, child = child, 2*child+1 {
		if child+1 < len(readers) && readers.isLess(child+1, child) {
			child++
		}
		if !readers.isLess(child, parent) {
			return
		}
		readers[parent], readers[child] = readers[child], readers[parent]
	}
}
