package payload

import (
	"context"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// DescribeArchivedSpan returns the argument of AdoptSpan for the span that contains height, or nil unless that is
// archived and ends at or below maxHeight.
func (store *Store) DescribeArchivedSpan(height, maxHeight proof.Height) []byte {
	span := store.findSpan(height)
	if !span.IsFinished() {
		return nil
	}
	content, err := store.loadSummary(span.finished)
	if err != nil || content.object == nil || content.lastHeight < height || content.lastHeight > maxHeight {
		return nil
	}
	return append(canon.AppendUvarint(canon.AppendUvarint(nil, span.FirstHeight), span.finished.firstPosition), content.encode()...)
}

// CanAdoptSpan reports whether the store has an archive and no open segment.
func (store *Store) CanAdoptSpan() bool {
	store.indexMutex.RLock()
	defer store.indexMutex.RUnlock()
	return len(store.open) == 0 && store.options.Archive != nil
}

// AdoptSpan durably appends a sibling's archived segment, if this node's archive has its object too, without reading all of it.
// The segment must follow the last record, and end at or below maxHeight. Nothing may append meanwhile.
func (store *Store) AdoptSpan(ctx context.Context, description []byte, maxHeight proof.Height) error {
	reader := canon.NewReader(description)
	start := segmentStart{proof.Height(reader.ReadUvarint()), proof.Position(reader.ReadUvarint())}
	content, err := decodeSummary(reader.ReadRaw(reader.Remaining()))
	if err != nil {
		return err
	}
	store.indexMutex.RLock()
	firstHeight := store.finishedHeight + 1
	store.indexMutex.RUnlock()
	if !store.CanAdoptSpan() || start.firstHeight != firstHeight || content.lastHeight <= store.Height() || content.lastHeight > maxHeight {
		return fmt.Errorf("a segment of heights %d to %d does not follow height=%d", start.firstHeight, content.lastHeight, store.Height())
	}
	object := newObjectReader(store.options.Archive, content, start)
	if err := object.archive.ReadFrames(ctx, &object.object, object.countFrames()-1, 1, func(int, []byte) error { return nil }); err != nil {
		return err
	}

	store.maintenanceMutex.Lock()
	defer store.maintenanceMutex.Unlock()
	if err := store.recordFailure(store.writeSummary(start, content)); err != nil {
		return err
	}
	store.writeMutex.Lock()
	defer store.writeMutex.Unlock()
	store.indexMutex.Lock()
	defer store.indexMutex.Unlock()
	store.finished.Store(new(append(slices.Clip(*store.finished.Load()), &finishedSegment{segmentStart: start})))
	store.finishedHeight = content.lastHeight
	store.height.Store(uint64(content.lastHeight))
	store.changes.Broadcast()
	return nil
}
