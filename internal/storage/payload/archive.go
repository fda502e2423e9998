package payload

import (
	"context"
	"crypto/sha256"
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
)

// objectReader reads an archived segment through the archive's cache.
type objectReader struct {
	archive *archive.Archive
	object  archive.Object
	size    int64
}

func newObjectReader(store *archive.Archive, content *summary) *objectReader {
	return &objectReader{store, archive.Object{
		Name: archive.NewObjectName(objectKind, content.objectHash), MaxFrameBytes: frameBytes + durable.ChecksumSize,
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
func (store *Store) MoveToArchive(ctx context.Context, maxHeight proof.Height, maxLocalBytes int64) error {
	var excess []*finishedSegment
	for _, segment := range slices.Backward(*store.finished.Load()) {
		if content, err := store.loadSummary(segment); err == nil && content.object == nil {
			if maxLocalBytes -= content.size; maxLocalBytes < 0 || content.lastHeight <= maxHeight {
				excess = append(excess, segment)
			}
		}
	}
	for _, segment := range slices.Backward(excess) {
		if err := store.moveSegment(ctx, segment); err != nil {
			return fmt.Errorf("move %s to the archive: %w", segment.formatName(segmentSuffix), err)
		}
	}
	return nil
}

func (store *Store) moveSegment(ctx context.Context, segment *finishedSegment) error {
	reader, err := store.openReader(segment)
	if err != nil {
		return err
	}
	file, err := reader.readFile(ctx)
	reader.release()
	if err != nil {
		return err
	}
	moved := *reader.summary
	moved.objectHash = sha256.Sum256(file)
	// A sibling's segment has the same bytes, so it may have uploaded the object.
	object := newObjectReader(store.options.Archive, &moved)
	if stored, err := (segmentReader{summary: &moved, content: object}).readFile(ctx); err != nil || !slices.Equal(stored, file) {
		var builder archive.ObjectBuilder
		for chunk := range slices.Chunk(file, frameBytes) {
			builder.AddRawFrame(durable.AppendChecksum(slices.Clone(chunk), 0))
		}
		if err := store.options.Archive.PutObject(ctx, object.object.Name, &builder); err != nil {
			return err
		}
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
