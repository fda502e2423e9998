package state

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/vinterhall/vinterdb/proof/table"
)

// SampleEntries draws up to sampleSize live versions evenly from a table. It returns their entries that lie strictly inside
// bounds, distinct and in ascending order, and an estimate of the number of rows in bounds. The rows are those
// that are current now, so the entries of an old snapshot are only approximate quantiles.
func (snapshot *Snapshot) SampleEntries(schema *table.Schema, bounds Range, sampleSize int) (entries [][]byte, rowCount uint64, _ error) {
	// Multiples of the golden ratio cover the version log evenly, however early the loop ends.
	const goldenRatio, maxProbesPerRow = 0x9e3779b97f4a7c15, 16
	counts := snapshot.getCounts(schema.ID)
	if counts.rowCount == 0 || counts.isPruned() {
		return nil, 0, nil
	}
	var indexes []uint64
	for probe := uint64(1); len(indexes) < sampleSize && probe <= maxProbesPerRow*uint64(sampleSize); probe++ {
		index, _ := bits.Mul64(probe*goldenRatio, counts.versionCount)
		if isLive, err := counts.table.bitmap.IsSet(index); err != nil {
			return nil, 0, err
		} else if isLive {
			indexes = append(indexes, index)
		}
	}
	entries = make([][]byte, len(indexes))
	err := runTasks(len(indexes), maxConcurrentReads, false, func(ordinal int) (err error) {
		reader := counts.table.newVersionReader()
		entries[ordinal], err = reader.readEntry(schema, bounds.Index, indexes[ordinal])
		return err
	})
	if err != nil {
		return nil, 0, err
	}
	entries = slices.DeleteFunc(entries, func(entry []byte) bool { return entry == nil })
	drawnCount := len(entries)
	entries = slices.DeleteFunc(entries, func(entry []byte) bool {
		return bytes.Compare(entry, bounds.Lower) <= 0 || len(bounds.Upper) > 0 && bytes.Compare(entry, bounds.Upper) >= 0
	})
	rowCount = counts.rowCount * uint64(len(entries)) / uint64(max(drawnCount, 1))
	slices.SortFunc(entries, bytes.Compare)
	return slices.CompactFunc(entries, bytes.Equal), rowCount, nil
}

// readEntry returns the index entry of a version, or nil for a tombstone.
func (reader *versionReader) readEntry(schema *table.Schema, indexID table.IndexID, versionIndex uint64) ([]byte, error) {
	if err := reader.readVersion(versionIndex); err != nil || reader.version.IsTombstone {
		return nil, err
	}
	if indexID == table.PrimaryIndex {
		return reader.version.Key, nil
	}
	return schema.AppendIndexEntry(nil, schema.GetIndex(indexID), reader.version.Key, reader.version.Row)
}
