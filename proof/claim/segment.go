package claim

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// A range of versions is divided into at most maxSegmentCount segments, whose length is a power of two.
const (
	minSegmentLength = 1 << 17
	maxSegmentCount  = 512
)

// SegmentKind says what a Segment holds.
type SegmentKind string

// The kinds of segments.
const (
	// SegmentRows has the live versions of a table that was in the database at the export's first height.
	SegmentRows SegmentKind = "rows"
	// SegmentCopies has those with which a table entered the database later, by a rewrite or a rename.
	SegmentCopies SegmentKind = "copies"
	// SegmentChanges has every version of its range.
	SegmentChanges SegmentKind = "changes"
)

// Segment is the part of a database export with the versions [Begin, End) of one table. Its version stream leads to the table's
// version root by itself, so segments are transferred and verified in any order.
type Segment struct {
	Table *ExportedTable
	Kind  SegmentKind
	// Number counts the segments of the same table and kind, from 0.
	Number     int
	Begin, End proof.VersionIndex
}

// GetSummary returns the summary that the segment's stream leads to.
func (segment Segment) GetSummary() proof.TableSummary {
	if segment.Kind == SegmentChanges {
		return segment.Table.End
	}
	return segment.Table.Start
}

func listSegments(tables []*ExportedTable, firstHeight proof.Height) (segments []Segment) {
	appendSegments := func(exported *ExportedTable, kind SegmentKind, begin, end uint64) {
		length := uint64(minSegmentLength)
		for (end-begin)/length >= maxSegmentCount {
			length *= 2
		}
		// An empty table has one segment of rows, so that it has a CSV file.
		for number := 0; begin < end || number == 0 && kind == SegmentRows; number++ {
			next := begin + min(length, end-begin)
			segments, begin = append(segments, Segment{exported, kind, number, proof.VersionIndex(begin), proof.VersionIndex(next)}), next
		}
	}
	for _, exported := range tables {
		kind := SegmentRows
		if exported.FindSchema(firstHeight) == nil {
			kind = SegmentCopies
		}
		appendSegments(exported, kind, 0, exported.Start.VersionCount)
	}
	for _, exported := range tables {
		appendSegments(exported, SegmentChanges, exported.Start.VersionCount, exported.End.VersionCount)
	}
	return segments
}

// ExportedRow is a row or a change. It is valid only during the call that receives it.
type ExportedRow struct {
	proof.Version
	Index proof.VersionIndex
	// Schema describes Values, which is empty for a tombstone.
	Schema *table.Schema
	Values []table.Value
	// IsCopy is a result of ExportedTable.FindWriteSchema.
	IsCopy bool
}

// RowVisitor receives each row or change of a segment in order, before the segment is authenticated.
type RowVisitor func(*ExportedRow) error

// RowCounts describes verified segments.
type RowCounts struct {
	// RowCount is for SegmentRows and SegmentCopies. ImportedRowCount includes changes.
	RowCount, ChangeCount, ImportedRowCount uint64
	Payloads                                PayloadCounts
}

// Add adds other to counts.
func (counts *RowCounts) Add(other RowCounts) {
	counts.RowCount += other.RowCount
	counts.ChangeCount += other.ChangeCount
	counts.ImportedRowCount += other.ImportedRowCount
	for status, count := range other.Payloads {
		counts.Payloads[status] += count
	}
}

// VerifiedSegment is the result of VerifySegment.
type VerifiedSegment struct {
	counts RowCounts
	// live has the versions of a segment of rows. superseded has the predecessors of changes, which a set could not hold compactly.
	live       *VersionSet
	superseded []proof.VersionIndex
}

// VerifySegment checks that each version of stream is authentic, and that no change is missing. Only VerifySegments detects a missing row.
func (export *VerifiedDatabaseExport) VerifySegment(segment Segment, stream io.Reader, visit RowVisitor) (*VerifiedSegment, error) {
	input, summary, isChanges := bufferStream(stream), segment.GetSummary(), segment.Kind == SegmentChanges
	verified := &VerifiedSegment{live: NewVersionSet(uint64(segment.End))}
	opener := streamOpener{input: input, networkID: export.networkID, hasDisclosures: export.HasDisclosures, counts: &verified.counts.Payloads}
	var row ExportedRow
	err := verifyStreamRange(input, summary, segment.Begin, segment.End, isChanges, func(index proof.VersionIndex, encoded []byte) error {
		if err := row.Decode(encoded); err != nil {
			return err
		}
		row.Index, row.Values = index, row.Values[:0]
		row.Schema, row.IsCopy = segment.Table.FindWriteSchema(&row.Version)
		switch {
		case row.HasPrevious && row.Previous >= index:
			return proof.NewInvalidError("version index=%d has previous=%d", index, row.Previous)
		case isChanges:
			if verified.counts.ChangeCount++; row.HasPrevious {
				verified.superseded = append(verified.superseded, row.Previous)
			}
		case row.IsTombstone:
			verified.live.Add(index)
			return nil
		default:
			verified.live.Add(index)
			verified.counts.RowCount++
		}
		if row.IsTombstone {
			return visit(&row)
		}
		if table.IsImportedRow(row.Row) {
			verified.counts.ImportedRowCount++
		}
		row.Values = slices.Grow(row.Values, len(row.Schema.Columns))[:len(row.Schema.Columns)]
		if err := row.Schema.DecodeRow(row.Values, row.Row); err != nil {
			return wrapDecodingError(index, err)
		}
		if err := opener.openRow(row.Schema, row.Values); err != nil {
			return err
		}
		return visit(&row)
	})
	if err != nil {
		return nil, err
	}
	return verified, nil
}

// StateMismatchError says that the authentic segments of Table do not add up to its state. It does not tell which one lacks a row.
type StateMismatchError struct {
	Table *ExportedTable
	error
}

func (err *StateMismatchError) Unwrap() error { return err.error }

// SegmentReader passes the stream of VerifiedDatabaseExport.Segments[index] to VerifySegment, and returns that result.
type SegmentReader func(ctx context.Context, index int) (*VerifiedSegment, error)

// VerifySegments calls read for each segment, from workerCount goroutines and in the order of Segments. It checks that each table's rows
// are exactly those at its StartHeight, and that its changes turn them into those at its EndHeight. It needs one bit per version.
func (export *VerifiedDatabaseExport) VerifySegments(ctx context.Context, workerCount int, read SegmentReader) (map[table.ID]*RowCounts, error) {
	counts, liveSets := map[table.ID]*RowCounts{}, map[table.ID]*VersionSet{}
	for _, exported := range export.Tables {
		counts[exported.ID], liveSets[exported.ID] = new(RowCounts), NewVersionSet(exported.End.VersionCount)
	}
	var countsMutex sync.Mutex
	addSegment := func(ctx context.Context, index int) error {
		verified, err := read(ctx, index)
		if err != nil {
			return err
		}
		segment := export.Segments[index]
		live := liveSets[segment.Table.ID]
		live.addAll(verified.live)
		for _, previous := range verified.superseded {
			live.Remove(previous)
		}
		countsMutex.Lock()
		defer countsMutex.Unlock()
		counts[segment.Table.ID].Add(verified.counts)
		return nil
	}
	checkBitmap := func(exported *ExportedTable, summary proof.TableSummary, problem string, height proof.Height) error {
		if actual := liveSets[exported.ID].computeBitmapRoot(summary.VersionCount); actual != summary.BitmapRoot {
			return &StateMismatchError{exported, fmt.Errorf("table %s: %w", exported.Name.Quote(),
				proof.NewInvalidError("%s at height=%d: expected bitmap root %s, actual %s", problem, height, summary.BitmapRoot, actual))}
		}
		return nil
	}

	firstChanges := len(export.Segments)
	for firstChanges > 0 && export.Segments[firstChanges-1].Kind == SegmentChanges {
		firstChanges--
	}
	if err := runParallel(ctx, workerCount, 0, firstChanges, addSegment); err != nil {
		return nil, err
	}
	for _, exported := range export.Tables {
		if err := checkBitmap(exported, exported.Start, "a row is missing or superseded", exported.StartHeight); err != nil {
			return nil, err
		}
		liveSets[exported.ID].AddRange(proof.VersionIndex(exported.Start.VersionCount), proof.VersionIndex(exported.End.VersionCount))
	}
	if err := runParallel(ctx, workerCount, firstChanges, len(export.Segments), addSegment); err != nil {
		return nil, err
	}
	for _, exported := range export.Tables {
		if exported.End == exported.Start {
			continue
		}
		if err := checkBitmap(exported, exported.End, "the changes do not lead to the state", exported.EndHeight); err != nil {
			return nil, err
		}
	}
	return counts, nil
}

// runParallel calls run for the indexes [begin, end), and stops at the first error.
func runParallel(ctx context.Context, workerCount, begin, end int, run func(context.Context, int) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var startedCount atomic.Int64
	var workers sync.WaitGroup
	for range max(1, workerCount) {
		workers.Go(func() {
			for ctx.Err() == nil {
				index := begin + int(startedCount.Add(1)) - 1
				if index >= end {
					return
				}
				if err := run(ctx, index); err != nil {
					cancel(err)
				}
			}
		})
	}
	workers.Wait()
	return context.Cause(ctx)
}
