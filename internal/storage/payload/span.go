package payload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof"
)

// Span is the heights from the start of one segment up to the next, or to the store's Height. The unit of reading and repairing is a span.
type Span struct {
	FirstHeight, LastHeight proof.Height

	finished     *finishedSegment
	open         *openSegment
	hasSuccessor bool
}

// IsFinished reports whether Store.ReplaceRecords repairs the span. Otherwise Store.WriteSlots does.
func (span Span) IsFinished() bool { return span.finished != nil }

// IsArchived reports whether a finished span is known to be only in the archive.
func (span Span) IsArchived() bool {
	content := span.finished.summary.Load()
	return content != nil && content.object != nil
}

// IsLast reports whether no segment follows the span.
func (span Span) IsLast() bool { return !span.hasSuccessor }

func (store *Store) findSpan(height proof.Height) Span {
	span := Span{FirstHeight: 1, LastHeight: store.Height()}
	store.indexMutex.RLock()
	defer store.indexMutex.RUnlock()
	visit := func(start segmentStart, finished *finishedSegment, open *openSegment) {
		if start.firstHeight <= height {
			span.FirstHeight, span.finished, span.open = start.firstHeight, finished, open
		} else if !span.hasSuccessor {
			span.LastHeight, span.hasSuccessor = start.firstHeight-1, true
		}
	}
	for _, segment := range *store.finished.Load() {
		visit(segment.segmentStart, segment, nil)
	}
	for _, segment := range store.open {
		visit(segment.segmentStart, nil, segment)
	}
	return span
}

// ReadSpan returns the span that contains height, and its records with checked contents. It rewrites a damaged header in an open
// segment. For a finished one with other damage than in slots, it returns the span and an error that wraps durable.ErrCorrupt.
func (store *Store) ReadSpan(ctx context.Context, height proof.Height) (Span, []Record, error) {
	for {
		span := store.findSpan(height)
		var records []Record
		var err error
		if span.finished != nil {
			records, err = store.readFinishedRecords(ctx, span)
		} else if span.open != nil {
			records, err = store.readOpenRecords(span)
		}
		if current := store.findSpan(height); current.finished == span.finished && current.open == span.open {
			return span, records, errors.Join(err, store.Err())
		}
	}
}

func (store *Store) readFinishedRecords(ctx context.Context, span Span) (records []Record, _ error) {
	segment := span.finished
	// The files are read again, because the cached summary and descriptor would hide their loss.
	current := &finishedSegment{segmentStart: segment.segmentStart}
	defer store.openFiles.closeFile(current)
	reader, err := store.openReader(current)
	if err != nil {
		return nil, err
	}
	defer reader.release()
	file, err := reader.readFile(ctx)
	if err != nil {
		return nil, err
	}
	var indexed openSegment
	err = visitRecords(bytes.NewReader(file), reader.recordBytes, func(record Record, end int64) error {
		indexed.addRecord(&record, end)
		records = append(records, record)
		return nil
	})
	if index, _ := appendIndex(nil, indexed.slots); err == nil && !bytes.Equal(index, file[reader.recordBytes:]) {
		err = fmt.Errorf("%w: the index does not match the records", durable.ErrCorrupt)
	}
	if err == nil && reader.lastHeight != span.LastHeight && span.hasSuccessor {
		err = fmt.Errorf("%w: the last record has height=%d, expected %d", durable.ErrCorrupt, reader.lastHeight, span.LastHeight)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", segment.formatName(segmentSuffix), err)
	}
	if reader.object != nil {
		err = store.removeSurplusFile(segment)
	}
	return records, err
}

// removeSurplusFile removes the local file that a crash has left of an intact archived segment.
func (store *Store) removeSurplusFile(segment *finishedSegment) error {
	store.maintenanceMutex.Lock()
	defer store.maintenanceMutex.Unlock()
	name := segment.formatName(segmentSuffix)
	if _, err := store.options.FS.Stat(store.getPath(name)); err == nil && slices.Contains(*store.finished.Load(), segment) {
		return store.removeFiles(name)
	}
	return nil
}

func (store *Store) readOpenRecords(span Span) (records []Record, _ error) {
	store.maintenanceMutex.Lock()
	defer store.maintenanceMutex.Unlock()
	store.indexMutex.RLock()
	// Only an append changes the segment while maintenanceMutex is held.
	segment := openSegment{records: span.open.records[:span.open.countRecordsUpTo(span.LastHeight)], slots: span.open.slots}
	store.indexMutex.RUnlock()
	if !span.open.file.tryAcquire() {
		return nil, nil
	}
	defer span.open.file.release()
	file := make([]byte, segment.getSize())
	if err := durable.ReadAt(span.open.file, file, 0); err != nil && !errors.Is(err, durable.ErrCorrupt) {
		return nil, err
	}
	restoreHeader := func(expected []byte, offset int64) error {
		if bytes.HasPrefix(file[offset:], expected) {
			return nil
		}
		store.writeMutex.Lock()
		defer store.writeMutex.Unlock()
		return store.recordFailure(span.open.writeAt(expected, offset))
	}
	err := restoreHeader(segmentHeader, 0)
	for recordIndex := 0; recordIndex < len(segment.records) && err == nil; recordIndex++ {
		record := segment.getRecord(recordIndex)
		for index, entry := range segment.getSlots(recordIndex) {
			slot := &record.Payloads[index]
			if state, content := decodeSlot(&entry.Reference, file[entry.offset:][:1+entry.Length]); state == entry.state {
				slot.Content = content
			} else if entry.state == StatePresent {
				slot.State = StateDamaged
			}
		}
		start, _ := segment.getEnds(recordIndex)
		records, err = append(records, record), restoreHeader(record.appendHeader(nil), start)
	}
	return records, err
}

// ReplaceRecords durably replaces a finished span by a local segment with records, which has one for each of its batches with payloads.
// No slot may be missing or damaged.
func (store *Store) ReplaceRecords(span Span, records []Record) error {
	if len(records) == 0 {
		return fmt.Errorf("no record replaces %s", span.finished.formatName(segmentSuffix))
	}
	store.maintenanceMutex.Lock()
	defer store.maintenanceMutex.Unlock()
	var indexed openSegment
	file := slices.Clone(segmentHeader)
	for index := range records {
		store.maskErased(records[index].Payloads)
		file = records[index].Append(file)
		indexed.addRecord(&records[index], int64(len(file)))
	}
	index, content := indexed.encodeIndex()
	if store.Err() != nil {
		return store.Err()
	}
	// Any slot keeps its offset, so the old summary also describes the new file.
	err := durable.WriteFile(store.options.FS, store.getPath(span.finished.formatName(segmentSuffix)), append(file, index...))
	if err == nil {
		err = store.writeSummary(span.finished.segmentStart, content)
	}
	store.reloadSegment(store.findFinishedSegment(span.finished.firstPosition))
	return err
}
