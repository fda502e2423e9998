package state

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

// appendIndexes appends a count and the distance of each index from the one before, starting at first.
func appendIndexes(buffer []byte, indexes []uint64, first uint64) []byte {
	buffer = canon.AppendCount(buffer, len(indexes))
	for _, index := range indexes {
		buffer, first = canon.AppendUvarint(buffer, index-first), index+1
	}
	return buffer
}

// readIndexes is the inverse of appendIndexes, for at most recordlog.MaxSegmentRecords indexes below end.
func readIndexes(reader *canon.Reader, first, end uint64) []uint64 {
	count := reader.ReadCount(1)
	if count > recordlog.MaxSegmentRecords {
		reader.Failf("%d indexes, expected at most %d", count, recordlog.MaxSegmentRecords)
		return nil
	}
	indexes := make([]uint64, count)
	for ordinal := range indexes {
		distance := reader.ReadUvarint()
		if distance >= end-first {
			reader.Failf("an index is not below %d", end)
			return nil
		}
		indexes[ordinal], first = first+distance, first+distance+1
	}
	return indexes
}

// exportSegment writes the versions of a subtree that request selects, with the tree nodes that prove them.
// A request is a table ID, the subtree's first index and level, and the indexes.
func (store *Store) exportSegment(output io.Writer, encodedRequest []byte) error {
	request := canon.NewReader(encodedRequest)
	id, subtree := table.ID(request.ReadUvarint()), recordlog.Subtree{First: request.ReadUvarint(), Level: request.ReadUint8()}
	counts := store.Snapshot().getCounts(id)
	if !subtree.IsValid() || subtree.End() > counts.versionCount {
		return fmt.Errorf("table=%d with %d versions has no segment with first=%d and level=%d: %w", id, counts.versionCount, subtree.First, subtree.Level, ErrHeightNotApplied)
	}
	indexes := readIndexes(&request, subtree.First, subtree.End())
	if err := request.Finish(); err != nil {
		return err
	}
	synced, err := store.readCounts(store.SyncedHeight())
	if err == nil && synced.VersionCount(id) < subtree.End() {
		err = store.Sync()
	}
	selection := recordlog.Selection{Subtree: subtree, Indexes: indexes}
	if err == nil {
		selection.NeedsSealedRecords, err = counts.table.needsSealedRecords(indexes)
	}
	if err != nil {
		return err
	}
	return counts.table.reportReadError(counts.table.log.ExportSegment(output, selection))
}

// fetchSegment writes the segment file for selection.
func (store *Store) fetchSegment(id table.ID, selection recordlog.Selection, peer Peer) (segment recordlog.Segment, err error) {
	if len(selection.Indexes) == 0 {
		return recordlog.Segment{Subtree: selection.Subtree}, nil
	}
	err = requestSegment(id, selection, peer, func(entries io.Reader) (err error) {
		segment, err = recordlog.ImportSegment(store.getVersionLogOptions(id), selection, entries)
		return err
	})
	return segment, err
}

func requestSegment(id table.ID, selection recordlog.Selection, peer Peer, readEntries func(io.Reader) error) error {
	request := append(canon.AppendUvarint(canon.AppendUvarint(nil, id), selection.First), selection.Level)
	err := peer.Fetch(ExportSegment, appendIndexes(request, selection.Indexes, selection.First), readEntries)
	if errors.Is(err, ErrCorrupt) {
		return fmt.Errorf("%w: %s", ErrUnauthentic, err.Error())
	}
	return err
}

// repairSegment replaces the segment that covers index. It requires Store.pruneMutex.
func (target *tableStore) repairSegment(index uint64, peer Peer) error {
	pruning := target.getPruning()
	pruning.prefix.Segments = slices.Clone(pruning.prefix.Segments)
	segment := &pruning.prefix.Segments[pruning.prefix.FindSegment(index)]
	if segment.RecordCount == 0 {
		return nil // Pruning has removed the damaged versions.
	}
	baseBitmap, err := target.loadBaseBitmap()
	if err != nil {
		return err
	}
	indexes, err := listSetBits(baseBitmap, segment.First, segment.End())
	if err != nil {
		return err
	}
	*segment, err = target.store.fetchSegment(target.id, recordlog.Selection{Subtree: segment.Subtree, Indexes: indexes}, peer)
	if err != nil {
		return err
	}
	return target.commitPruning(pruning, nil)
}
