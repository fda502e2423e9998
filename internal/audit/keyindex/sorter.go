package keyindex

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/keyrun"
)

// sorter turns the unsorted entries of one interval into a run. Beyond Options.SortBytes it spills
// partial runs and merges them, which gives the same result.
type sorter struct {
	storage                 *storage
	firstHeight, lastHeight proof.Height
	sections                map[keyrun.SectionID]*unsortedSection
	byteCount               int
	radixSort               sortedrun.Sorter
	spilled                 []*run
}

type unsortedSection struct {
	// entries has heights as its versions.
	entries        sortedrun.Buffer
	completesIndex bool
}

func (sorter *sorter) getSection(id keyrun.SectionID) *unsortedSection {
	if sorter.sections[id] == nil {
		sorter.sections[id] = new(unsortedSection)
	}
	return sorter.sections[id]
}

func (sorter *sorter) addEntry(section *unsortedSection, key []byte, height proof.Height) error {
	if sorter.byteCount += section.entries.Add(key, uint64(height)); sorter.byteCount > sorter.storage.SortBytes {
		return sorter.spill()
	}
	return nil
}

// writeSection keeps the lowest height of each key.
func (sorter *sorter) writeSection(writer *runWriter, entries *sortedrun.Buffer) {
	var previousKey []byte // Keys are never empty.
	var minHeight uint64
	for key, height := range sorter.radixSort.Sort(entries) {
		if bytes.Equal(key, previousKey) {
			minHeight = min(minHeight, height)
			continue
		} else if previousKey != nil {
			writer.addEntry(previousKey, proof.Height(minHeight))
		}
		previousKey, minHeight = key, height
	}
	if previousKey != nil {
		writer.addEntry(previousKey, proof.Height(minHeight))
	}
}

func (sorter *sorter) spill() error {
	writer := sorter.storage.newRunWriter()
	for _, id := range slices.SortedFunc(maps.Keys(sorter.sections), keyrun.SectionID.Compare) {
		section := sorter.sections[id]
		sorter.writeSection(writer, &section.entries)
		writer.finishSection(id, section.completesIndex)
		section.entries = sortedrun.Buffer{}
	}
	sorter.byteCount = 0
	partial, err := writer.finish(sorter.firstHeight, sorter.lastHeight)
	if err == nil {
		sorter.spilled = append(sorter.spilled, partial)
	}
	return err
}

// finish returns the run of all entries, with one reference for the caller.
func (sorter *sorter) finish(ctx context.Context) (*run, error) {
	if err := sorter.spill(); err != nil {
		return nil, err
	}
	if len(sorter.spilled) > 1 {
		return sorter.storage.mergeRuns(ctx, sorter.spilled)
	}
	retainRuns(sorter.spilled[0])
	return sorter.spilled[0], nil
}

func (sorter *sorter) close() { releaseRuns(sorter.spilled...) }
