package payload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/proof"
)

// An archived segment is an object whose frames each hold frameBytes of the file, and a checksum. The checksum only tells damage
// early: a reader trusts nothing but a payload's hash.
const (
	frameBytes = 8 << 10
	objectKind = "payloads"
	// readAheadFrames follow the frame of a read that has missed the cache, since a scan mostly reads ascending positions.
	readAheadFrames = 8
	// maxObjectFrames allows for a full segment, one more record with its declarations, and the index.
	maxObjectFrames = (2*DefaultMaxSegmentBytes + 3*maxBatchBytes) / frameBytes
)

// objectReader reads an archived segment through the archive's cache.
type objectReader struct {
	archive *archive.Archive
	object  archive.Object
	size    int64
}

func newObjectReader(store *archive.Archive, content *summary, start segmentStart) *objectReader {
	return &objectReader{store, archive.Object{
		Name: archive.NewObjectName(objectKind, content.getObjectHash(start)), MaxFrameBytes: frameBytes + durable.ChecksumSize,
		VerifyFrame: func(index int, frame []byte) error {
			if expected := min(frameBytes, content.size-int64(index)*frameBytes) + durable.ChecksumSize; int64(len(frame)) != expected {
				return fmt.Errorf("expected %d bytes, actual %d", expected, len(frame))
			}
			_, err := durable.VerifyChecksum(frame)
			return err
		},
	}, content.size}
}

func (reader *objectReader) countFrames() int {
	return int((reader.size + frameBytes - 1) / frameBytes)
}

func (reader *objectReader) ReadAt(destination []byte, offset int64) (length int, _ error) {
	for length < len(destination) {
		if offset >= reader.size {
			return length, io.EOF
		}
		index := int(offset / frameBytes)
		frame, isCached := reader.archive.GetCachedFrame(reader.object.Name, index)
		if !isCached {
			reader.archive.PrefetchFrames(&reader.object, index, min(reader.countFrames()-index, (len(destination)-length)/frameBytes+readAheadFrames))
			var err error
			if frame, err = reader.archive.ReadFrame(&reader.object, index); err != nil {
				return length, err
			}
		}
		copiedCount := copy(destination[length:], frame[offset%frameBytes:len(frame)-durable.ChecksumSize])
		length, offset = length+copiedCount, offset+int64(copiedCount)
	}
	return length, nil
}

// forgetFrames removes the object from the archive's cache.
func (reader *objectReader) forgetFrames() {
	for index := range reader.countFrames() {
		reader.archive.ForgetFrame(reader.object.Name, index)
	}
}

// putFile creates or replaces the object.
func (reader *objectReader) putFile(ctx context.Context, file []byte) error {
	var builder archive.ObjectBuilder
	for chunk := range slices.Chunk(file, frameBytes) {
		builder.AddRawFrame(durable.AppendChecksum(slices.Clone(chunk), 0))
	}
	return reader.archive.PutObject(ctx, reader.object.Name, &builder)
}

// uncachedReader reads what an object holds now, within its size.
type uncachedReader struct {
	ctx    context.Context
	object *objectReader
}

func (reader uncachedReader) ReadAt(destination []byte, offset int64) (length int, _ error) {
	first, last := int(offset/frameBytes), int((offset+int64(len(destination))-1)/frameBytes)
	err := reader.object.archive.ReadFrames(reader.ctx, &reader.object.object, first, last-first+1, func(_ int, frame []byte) error {
		length += copy(destination[length:], frame[(offset+int64(length))%frameBytes:len(frame)-durable.ChecksumSize])
		return nil
	})
	return length, err
}

// readFile returns all bytes of a finished segment, without using the archive's cache.
func (reader segmentReader) readFile(ctx context.Context) ([]byte, error) {
	content := make([]byte, reader.size)
	object, isArchived := reader.content.(*objectReader)
	if !isArchived {
		return content, durable.ReadAt(reader.content, content, 0)
	}
	return content, object.archive.ReadFrames(ctx, &object.object, 0, object.countFrames(), func(index int, frame []byte) error {
		copy(content[index*frameBytes:], frame[:len(frame)-durable.ChecksumSize])
		return nil
	})
}

// MoveToArchive moves finished segments to the archive, the oldest first, until the others end above maxHeight and have at most maxLocalBytes.
// Unless knowsAllErasures, it keeps a segment local if its object has a tombstone in place of a content.
func (store *Store) MoveToArchive(ctx context.Context, maxHeight proof.Height, maxLocalBytes int64, knowsAllErasures func() bool) error {
	var excess []*finishedSegment
	for _, segment := range slices.Backward(*store.finished.Load()) {
		if content, err := store.loadSummary(segment); err == nil && content.object == nil {
			if maxLocalBytes -= content.size; maxLocalBytes < 0 || content.lastHeight <= maxHeight {
				excess = append(excess, segment)
			}
		}
	}
	for _, segment := range slices.Backward(excess) {
		if err := store.moveSegment(ctx, segment, knowsAllErasures); err != nil {
			return fmt.Errorf("move %s to the archive: %w", segment.formatName(segmentSuffix), err)
		}
	}
	return nil
}

// mergeObject checks file, and copies into it the contents that only stored has and that are not erased. stored may be nil.
// So an upload takes nothing from the siblings that read the object.
func (store *Store) mergeObject(file, stored []byte, recordBytes int64) (hasOtherTombstone bool, _ error) {
	var indexed openSegment
	err := visitRecords(bytes.NewReader(file), recordBytes, func(record Record, end int64) error {
		indexed.addRecord(&record, end)
		return nil
	})
	if index, _ := appendIndex(nil, indexed.slots); err == nil && !bytes.Equal(index, file[recordBytes:]) {
		err = fmt.Errorf("%w: the index does not match the records", durable.ErrCorrupt)
	}
	for index := 0; index < len(indexed.slots) && err == nil; index++ {
		entry := &indexed.slots[index]
		slot := slotRange{int64(entry.offset), int64(entry.offset) + 1 + int64(entry.Length)}
		if _, isErased := store.FindErasure(entry.Reference); isErased {
			copy(file[slot.start:], slot.newTombstone())
		} else if stored != nil && entry.state == StatePresent {
			hasOtherTombstone = hasOtherTombstone || State(stored[slot.start]) == StateErased
		} else if stored != nil && entry.Matches(stored[slot.start+1:slot.end]) {
			copy(file[slot.start:], stored[slot.start:slot.end])
		}
	}
	return hasOtherTombstone, err
}

func (store *Store) moveSegment(ctx context.Context, segment *finishedSegment, knowsAllErasures func() bool) error {
	if err := store.objectMutex.LockContext(ctx); err != nil {
		return err
	}
	defer store.objectMutex.Unlock()
	if !slices.Contains(*store.finished.Load(), segment) { // Another call has moved it.
		return store.Err()
	}
	reader, err := store.openReader(segment)
	if err != nil {
		return err
	}
	store.maintenanceMutex.Lock() // An erasure writes in place.
	file, err := reader.readFile(ctx)
	store.maintenanceMutex.Unlock()
	reader.release()
	if err != nil {
		return err
	}
	moved := *reader.summary
	moved.objectHash = moved.getObjectHash(segment.segmentStart)
	// A sibling's segment has the same bytes, so it may have uploaded the object, and erased more in it.
	object := newObjectReader(store.options.Archive, &moved, segment.segmentStart)
	var stored []byte
	exists, err := object.archive.HasObject(ctx, object.object.Name)
	if exists {
		stored, err = segmentReader{summary: &moved, content: object}.readFile(ctx)
	}
	if errors.Is(err, durable.ErrCorrupt) {
		stored = nil
	} else if err != nil {
		return err
	}
	if hasOtherTombstone, err := store.mergeObject(file, stored, moved.recordBytes); err != nil || hasOtherTombstone && !knowsAllErasures() {
		return err
	}
	if !slices.Equal(stored, file) {
		if err := object.putFile(ctx, file); err != nil {
			return err
		}
		object.forgetFrames()
	}

	store.maintenanceMutex.Lock()
	defer store.maintenanceMutex.Unlock()
	if !slices.Contains(*store.finished.Load(), segment) { // A repair has replaced it.
		return store.Err()
	}
	if err := store.writeSummary(segment.segmentStart, &moved); err != nil {
		return err
	}
	store.reloadSegment(segment)
	return store.removeFiles(segment.formatName(segmentSuffix))
}
