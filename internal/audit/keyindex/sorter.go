package keyindex

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/keyrun"
)

// sorter turns the unsorted entries of one interval into a run. Beyond Options.SortBytes it spills
// partial runs and merges them, which gives the same result.
type sorter struct {
	storage                 *storage
	firstHeight, lastHeight proof.Height
	sections                map[keyrun.SectionID]*unsortedSection
	keys                    []byte
	entryCount              int
	spilled                 []*run
}

type unsortedSection struct {
	entries        []unsortedEntry
	completesIndex bool
}

type unsortedEntry struct {
	// keyPrefix holds the first 8 bytes of the key, which decide most comparisons.
	keyPrefix        uint64
	keyBegin, keyEnd uint32 // Offsets in sorter.keys.
	height           proof.Height
}

const unsortedEntryBytes = 24

func (sorter *sorter) getSection(id keyrun.SectionID) *unsortedSection {
	if sorter.sections[id] == nil {
		sorter.sections[id] = new(unsortedSection)
	}
	return sorter.sections[id]
}

func (sorter *sorter) addEntry(section *unsortedSection, key []byte, height proof.Height) error {
	var prefix [8]byte
	copy(prefix[:], key)
	begin := len(sorter.keys)
	sorter.keys = append(sorter.keys, key...)
	section.entries = append(section.entries, unsortedEntry{binary.BigEndian.Uint64(prefix[:]), uint32(begin), uint32(len(sorter.keys)), height})
	sorter.entryCount++
	if len(sorter.keys)+sorter.entryCount*unsortedEntryBytes > sorter.storage.SortBytes {
		return sorter.spill()
	}
	return nil
}

func (sorter *sorter) compareEntries(left, right unsortedEntry) int {
	if left.keyPrefix != right.keyPrefix {
		return cmp.Compare(left.keyPrefix, right.keyPrefix)
	}
	if order := bytes.Compare(sorter.keys[left.keyBegin:left.keyEnd], sorter.keys[right.keyBegin:right.keyEnd]); order != 0 {
		return order
	}
	return cmp.Compare(left.height, right.height)
}

func (sorter *sorter) spill() error {
	writer := sorter.storage.newRunWriter()
	for _, id := range slices.SortedFunc(maps.Keys(sorter.sections), keyrun.SectionID.Compare) {
		section := sorter.sections[id]
		slices.SortFunc(section.entries, sorter.compareEntries)
		var previousKey []byte
		for _, entry := range section.entries {
			if key := sorter.keys[entry.keyBegin:entry.keyEnd]; !bytes.Equal(key, previousKey) {
				writer.addEntry(key, entry.height)
				previousKey = key
			}
		}
		writer.finishSection(id, section.completesIndex)
		section.entries = section.entries[:0]
	}
	sorter.keys, sorter.entryCount = sorter.keys[:0], 0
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
