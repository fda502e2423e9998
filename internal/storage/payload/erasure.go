package payload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof"
)

// DeleteErased durably replaces the contents of the recorded erasures by tombstones. It writes only their slots, and rewrites only the
// objects that have one, whichever node has written them. If the archive fails, or the store lags too far to know their objects, it still completes the
// local files, and a later call does the rest. Calls must not overlap.
func (store *Store) DeleteErased(ctx context.Context) error {
	erasures := store.ListUndeleted()
	references, lastHeight := make([]Reference, len(erasures)), proof.Height(0)
	for index, erased := range erasures {
		references[index], lastHeight = erased.Reference, max(lastHeight, erased.Height)
	}
	isFinal := store.knowsObjectsUpTo(lastHeight)
	if !isFinal {
		references = references[store.journal.attemptedCount:]
	}
	if len(references) == 0 {
		return nil
	}
	store.options.Ledger.EvictCachedBatches(lastHeight)
	if err := store.writeTombstones(ctx, references, 0); err != nil {
		return err
	} else if store.journal.attemptedCount = len(erasures); !isFinal {
		return nil
	}
	store.journal.fileMutex.Lock()
	defer store.journal.fileMutex.Unlock()
	if len(store.ListUndeleted()) > len(erasures) { // The next call repeats these with the newer ones.
		return nil
	}
	store.journal.attemptedCount = 0
	return store.appendJournalRecord(journalRecord{cursor: store.GetErasureCursor(), isDeleted: true})
}

// knowsObjectsUpTo reports whether the segments that have ended at or below height are finished, so that their objects have names.
func (store *Store) knowsObjectsUpTo(height proof.Height) bool {
	store.indexMutex.RLock()
	defer store.indexMutex.RUnlock()
	isShared := store.options.Archive != nil && store.options.Archive.IsRemote()
	return !isShared || store.Height() >= min(height, store.options.Ledger.Height()) && (len(store.open) < 2 || store.open[1].records[0].height > height)
}

// WriteTombstones is the part of DeleteErased that changes segments. It reorders references, and ignores those that have no slot.
// The scrub calls it for each span, so it lists the archive at most every 10 minutes.
func (store *Store) WriteTombstones(ctx context.Context, references []Reference) error {
	const maxListingAge = 10 * time.Minute
	return store.writeTombstones(ctx, references, maxListingAge)
}

func (store *Store) writeTombstones(ctx context.Context, references []Reference, maxListingAge time.Duration) error {
	slices.SortFunc(references, func(left, right Reference) int { return left.getID().compare(right.getID()) })
	tombstones := make([]Payload, len(references))
	for index, reference := range references {
		tombstones[index] = Payload{Reference: reference, State: StateErased}
	}
	// A segment that is finished after this write has the tombstones, and one that was finished before it is listed below.
	if err := errors.Join(store.WriteSlots(tombstones), store.Sync()); err != nil {
		return err
	}
	var groups [][]Reference
	for remaining := references; len(remaining) > 0; {
		segment, count := store.findFinishedSegment(remaining[0].Position), 1
		for count < len(remaining) && store.findFinishedSegment(remaining[count].Position) == segment {
			count++
		}
		if segment != nil {
			groups = append(groups, remaining[:count])
		}
		remaining = remaining[count:]
	}
	var failures []error
	for _, group := range groups {
		failures = append(failures, store.eraseInFile(group))
	}
	if store.options.Archive == nil || store.options.IsLogNode {
		return errors.Join(failures...)
	}
	if err := store.objectMutex.LockContext(ctx); err != nil {
		return err
	}
	defer store.objectMutex.Unlock()
	for _, group := range groups {
		failures = append(failures, store.eraseInObject(ctx, group))
	}
	return errors.Join(append(failures, store.eraseInOtherObjects(ctx, references, maxListingAge, store.isSlotErased))...)
}

// isSlotErased is the slotSelector of all recorded erasures.
func (store *Store) isSlotErased(_ *Record, reference Reference) (bool, error) {
	_, isErased := store.FindErasure(reference)
	return isErased, nil
}

// slotRange is the offsets of a slot in its segment.
type slotRange struct{ start, end int64 }

func (slot slotRange) newTombstone() []byte {
	return append([]byte{byte(StateErased)}, make([]byte, slot.end-slot.start-1)...)
}

// listFilledSlots returns the slots of references, in a finished segment, that have no tombstone. It omits a slot with the intact content
// of another payload, which has the same identity on another branch. The cached index pages may be used, because offsets never change.
func (store *Store) listFilledSlots(reader segmentReader, content io.ReaderAt, references []Reference) (slots []slotRange, _ error) {
	for index := range references {
		reference := &references[index]
		id, offset, err := store.seekIndex(reader, reference.getID())
		slot := slotRange{int64(offset), int64(offset) + 1 + int64(reference.Length)}
		if err != nil {
			return nil, err
		} else if id != reference.getID() || slot.end > reader.recordBytes {
			continue
		}
		stored := make([]byte, slot.end-slot.start)
		if err := durable.ReadAt(content, stored, slot.start); err != nil {
			return nil, err
		}
		switch state, _ := decodeSlot(reference, stored); state {
		case StatePresent:
			slots = append(slots, slot)
		case StateDamaged:
			if isDeclared, err := reader.declares(reference); err != nil {
				return nil, err
			} else if isDeclared {
				slots = append(slots, slot)
			}
		}
	}
	return slots, nil
}

// declares reads the whole segment.
func (reader segmentReader) declares(reference *Reference) (isDeclared bool, _ error) {
	err := visitRecords(reader.content, reader.recordBytes, func(record Record, _ int64) error {
		isDeclared = isDeclared || slices.ContainsFunc(record.Payloads, func(slot Payload) bool { return slot.Reference == *reference })
		return nil
	})
	return isDeclared, err
}

// eraseInFile takes references of one finished segment.
func (store *Store) eraseInFile(references []Reference) error {
	store.maintenanceMutex.Lock()
	defer store.maintenanceMutex.Unlock()
	segment := store.findFinishedSegment(references[0].Position)
	if segment == nil {
		return store.Err()
	}
	reader, err := store.openReader(segment)
	if err != nil {
		return err
	}
	defer reader.release()
	name := segment.formatName(segmentSuffix)
	if reader.object != nil { // A crash can have left the file.
		return store.removeFiles(name)
	}
	slots, err := store.listFilledSlots(reader, reader.content, references)
	if err != nil || len(slots) == 0 {
		return err
	}
	return store.recordFailure(writeDurably(store.options.FS, store.getPath(name), func(file io.WriterAt) (err error) {
		for index := 0; index < len(slots) && err == nil; index++ {
			_, err = file.WriteAt(slots[index].newTombstone(), slots[index].start)
		}
		return err
	}))
}

// eraseInObject takes references of one finished segment, and requires objectMutex. It also changes the object of a segment that is
// local here, because the sibling that has written it may be gone.
func (store *Store) eraseInObject(ctx context.Context, references []Reference) error {
	segment := store.findFinishedSegment(references[0].Position)
	reader, err := store.openReader(segment)
	if err != nil {
		return err
	}
	defer reader.release()
	object := newObjectReader(store.options.Archive, reader.summary, segment.segmentStart)
	if reader.object == nil {
		if exists, err := object.archive.HasObject(ctx, object.object.Name); !exists {
			return err
		}
	}
	defer object.forgetFrames()
	slots, err := store.listFilledSlots(reader, uncachedReader{ctx, object}, references)
	if err == nil && len(slots) == 0 { // Usually a sibling was first.
		return nil
	}
	var file []byte
	if err == nil {
		file, err = segmentReader{summary: reader.summary, content: object}.readFile(ctx)
	}
	if errors.Is(err, durable.ErrCorrupt) && reader.object == nil {
		file, err = reader.readFile(ctx)
	}
	if err != nil {
		return fmt.Errorf("erase in the object of %s: %w", segment.formatName(segmentSuffix), err)
	}
	for _, slot := range slots {
		copy(file[slot.start:], slot.newTombstone())
	}
	// A lagging sibling may have put back an earlier payload, and this write can overwrite its repair. The scrub handles damaged records.
	_, _ = eraseInCopy(file, reader.recordBytes, store.isSlotErased)
	return object.putFile(ctx, file)
}
