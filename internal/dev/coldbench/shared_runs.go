package main

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
	"github.com/vinterhall/vinterdb/proof/table"
)

const maxRunCount = 10

// runObject is a run whose branches are local and whose leaves are in the store.
type runObject struct {
	counters *storeCounters
	content  []byte
	isLeaf   map[int64]bool
	// hasFlushedLeaf is true while the writer flushes the branches above a leaf.
	hasFlushedLeaf bool
	branchBytes    int
	// bounds has the first and last key of each index.
	bounds map[[2]byte]*[2][]byte
}

func (object *runObject) Write(block []byte) (int, error) {
	if object.hasFlushedLeaf {
		object.branchBytes += len(block)
	}
	object.isLeaf[int64(len(object.content))], object.hasFlushedLeaf = !object.hasFlushedLeaf, true
	object.content = append(object.content, block...)
	object.counters.writtenBytes.Add(int64(len(block)))
	return len(block), nil
}

func (object *runObject) ReadAt(destination []byte, offset int64) (int, error) {
	if object.isLeaf[offset] {
		object.counters.readCount.Add(1)
		object.counters.readBytes.Add(int64(len(destination)))
	}
	return copy(destination, object.content[offset:]), nil
}

type sharedRuns struct {
	counters *storeCounters
	// chooseMerge returns the first run of the suffix to merge, or -1.
	chooseMerge func(generations []int) int
	runs        []*sortedrun.Run
	// generations has the number of merges behind each run.
	generations  []int
	mostRunCount int
	// hasBounds lets a scan skip each run in which its index has only lower or only higher keys.
	hasBounds bool
}

func findSuffix(generations []int) (first int) {
	for first = len(generations) - 1; first > 0 && generations[first-1] == generations[len(generations)-1]; {
		first--
	}
	return first
}

// chooseBinomialMerge merges only when there are too many runs: the new one with all of the generation before it.
func chooseBinomialMerge(generations []int) int {
	if len(generations) <= maxRunCount {
		return -1
	}
	return findSuffix(generations[:maxRunCount])
}

func chooseTieredMerge(generations []int) int {
	if first := findSuffix(generations); len(generations)-first == 4 {
		return first
	}
	return -1
}

func (index *sharedRuns) writeRun(generation int, readEntry func() *sortedrun.Entry) error {
	object := &runObject{counters: index.counters, isLeaf: map[int64]bool{}, bounds: map[[2]byte]*[2][]byte{}}
	writer := sortedrun.Writer{Output: object, HasFilters: true}
	for entry := readEntry(); entry != nil; entry = readEntry() {
		writer.Add(entry)
		if index.hasBounds {
			bounds := object.bounds[[2]byte(entry.Key)]
			if bounds == nil {
				bounds = &[2][]byte{bytes.Clone(entry.Key)}
				object.bounds[[2]byte(entry.Key)] = bounds
			}
			bounds[1] = append(bounds[1][:0], entry.Key...)
		}
		object.hasFlushedLeaf = false
	}
	summary, err := writer.Finish()
	index.runs, index.generations = append(index.runs, &sortedrun.Run{Summary: summary, File: object}), append(index.generations, generation)
	return err
}

func (index *sharedRuns) addBase(sorted []indexEntry) error {
	var entry sortedrun.Entry
	err := index.writeRun(0, func() *sortedrun.Entry {
		if len(sorted) == 0 {
			return nil
		}
		entry.Key, entry.Version, sorted = sorted[0].key, sorted[0].version, sorted[1:]
		return &entry
	})
	for first := index.chooseMerge(index.generations); first >= 0 && err == nil; first = index.chooseMerge(index.generations) {
		merger, generation := sortedrun.NewMerger(index.runs[first:], nil), index.generations[first]+1
		index.runs, index.generations = index.runs[:first:first], index.generations[:first]
		err = index.writeRun(generation, merger.Next)
	}
	index.mostRunCount = max(index.mostRunCount, len(index.runs))
	return err
}

func (index *sharedRuns) finish() (string, error) {
	storedBytes, branchBytes := 0, 0
	for _, run := range index.runs {
		if object, isObject := run.File.(*runObject); isObject {
			storedBytes, branchBytes = storedBytes+len(object.content), branchBytes+object.branchBytes
		}
	}
	return fmt.Sprintf("generations=%v mostRuns=%d stored=%d B local=%d B", index.generations, index.mostRunCount, storedBytes, branchBytes), nil
}

func (index *sharedRuns) findKey(key []byte) (bool, error) {
	merger := sortedrun.NewMerger(index.runs, nil)
	return merger.Find(key) != nil, merger.Err()
}

func (index *sharedRuns) findPrefix(prefix []byte) (bool, error) {
	upper := table.AppendPrefixEnd(bytes.Clone(prefix))
	merger := sortedrun.NewMerger(slices.DeleteFunc(slices.Clone(index.runs), func(run *sortedrun.Run) bool {
		bounds := run.File.(*runObject).bounds[[2]byte(prefix)]
		return bounds != nil && (bytes.Compare(bounds[1], prefix) < 0 || bytes.Compare(bounds[0], upper) >= 0)
	}), nil)
	merger.Select(sortedrun.Selection{Lower: prefix, Upper: upper})
	return merger.Next() != nil, merger.Err()
}
