package state

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/vinterhall/vinterdb/proof/table"
)

// SampleEntries draws up to sampleSize rows evenly from a table. It returns their entries that lie strictly inside
// bounds, distinct and in ascending order, and an estimate of the number of rows in bounds. The rows are those
// that are current now, so the entries of an old snapshot are only approximate quantiles.
func (snapshot *Snapshot) SampleEntries(schema *table.Schema, bounds Range, sampleSize int) (entries [][]byte, rowCount uint64, _ error) {
	// Multiples of the golden ratio cover the version log evenly, however early the loop ends.
	const goldenRatio, maxProbesPerRow = 0x9e3779b97f4a7c15, 16
	counts := snapshot.getCounts(schema.ID)
	if counts.rowCount == 0 || counts.isPruned() {
		return nil, 0, nil
	}
	reader, drawnCount := counts.table.newVersionReader(), 0
	for probe := uint64(1); drawnCount < sampleSize && probe <= maxProbesPerRow*uint64(sampleSize); probe++ {
		index, _ := bits.Mul64(probe*goldenRatio, counts.versionCount)
		entry, err := reader.readLiveEntry(schema, bounds.Index, index)
		if err != nil {
			return nil, 0, err
		} else if entry == nil {
			continue
		}
		drawnCount++
		if bytes.Compare(entry, bounds.Lower) > 0 && (len(bounds.Upper) == 0 || bytes.Compare(entry, bounds.Upper) < 0) {
			entries = append(entries, entry)
		}
	}
	rowCount = counts.rowCount * uint64(len(entries)) / uint64(max(drawnCount, 1))
	slices.SortFunc(entries, bytes.Compare)
	return slices.CompactFunc(entries, bytes.Equal), rowCount, nil
}

// readLiveEntry returns the index entry of a version, or nil if it is superseded or a tombstone.
func (reader *versionReader) readLiveEntry(schema *table.Schema, indexID table.IndexID, versionIndex uint64) ([]byte, error) {
	if isLive, err := reader.table.bitmap.IsSet(versionIndex); !isLive || err != nil {
		return nil, err
	}
	if err := reader.readVersion(versionIndex); err != nil || reader.version.IsTombstone {
		return nil, err
	}
	if indexID == table.PrimaryIndex {
		return reader.version.Key, nil
	}
	return schema.AppendIndexEntry(nil, schema.GetIndex(indexID), reader.version.Key, reader.version.Row)
}
