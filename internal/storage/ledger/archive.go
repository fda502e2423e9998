package ledger

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/proof"
)

// A ledger directory and its Options.ArchiveDirectory each hold a file with the same random ID. It tells an empty mount
// point from a directory that has lost its segments.
const archiveIDFileName = "archive-id"

var archiveIDFormat = durable.Format{Name: "vinterdb ledger archive ID", Version: 1}

func readArchiveID(options Options, directory string) ([]byte, error) {
	if directory == "" {
		return nil, errors.New("no archive directory is configured")
	}
	return archiveIDFormat.ReadFile(options.FS, options.FS.PathJoin(directory, archiveIDFileName))
}

// checkArchive returns the ledger's archive ID, which is nil if it has never claimed an archive, and
// archive.ErrUnavailable if the configured directory does not have that ID.
func checkArchive(options Options) ([]byte, error) {
	expected, err := readArchiveID(options, options.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	actual, archiveErr := readArchiveID(options, options.ArchiveDirectory)
	if err = errors.Join(err, archiveErr); err == nil && !bytes.Equal(expected, actual) {
		err = fmt.Errorf("%s belongs to another ledger", options.ArchiveDirectory)
	}
	if err != nil {
		return expected, fmt.Errorf("%w: %s", archive.ErrUnavailable, err.Error())
	}
	return expected, nil
}

// SealBefore moves the segments whose batches are all older than cutoff and below maxHeight to Options.Archive, and
// packs their index entries and tree nodes. Their batches stay readable and provable.
// An error or a crash loses nothing. Calls must not overlap.
func (store *Store) SealBefore(ctx context.Context, cutoff proof.Timestamp, maxHeight proof.Height) error {
	height, err := store.FindHeightByTime(cutoff - 1)
	if err != nil {
		return err
	}
	point, err := store.readSyncPoint()
	if err != nil {
		return err
	}
	height = min(height, maxHeight, point.height)
	firstRetained, err := store.findSegmentOf(height, point)
	if err != nil {
		return err
	}
	numbers, err := listSegmentsBefore(store.options.FS, store.options.Directory, segmentSuffix, firstRetained)
	if len(numbers) == 0 || err != nil {
		return err
	}
	if wasRequested := store.needsNewReader.Swap(true); !wasRequested {
		err = store.writeSyncPoint()
	}
	for ; len(numbers) > 0 && err == nil; numbers = numbers[1:] {
		err = store.sealSegment(ctx, numbers[0])
	}
	if err != nil {
		return err
	}
	return store.packBelow(ctx, height)
}

// FindHeightBeforeTail returns the last height in the segments before those that hold about the last tailBytes, or PackedHeight if that is higher.
// A repaired batch can lower the result.
func (store *Store) FindHeightBeforeTail(tailBytes int64) (proof.Height, error) {
	point, err := store.readSyncPoint()
	firstSegment := int64(point.scanStart.segment()) - tailBytes/store.options.SegmentBytes
	lower, upper := max(store.PrunedHeight(), store.PackedHeight()), point.height
	for lower < upper && err == nil {
		var entry indexEntry
		middle := upper - (upper-lower)/2
		if entry, err = store.readIndexEntry(middle); int64(entry.start.segment()) < firstSegment {
			lower = middle
		} else {
			upper = middle - 1
		}
	}
	return lower, err
}

// IsSealed reports whether reading the batch at height can wait for the archive.
func (ledger *batchReader) IsSealed(height proof.Height) bool {
	if entry, _ := ledger.cache.findEntry(height); entry.batch != nil || checkHeight(height, ledger.Height()) != nil {
		return false
	}
	if height <= ledger.PackedHeight() { // Its leaf hash depends on its whole group.
		return true
	}
	entry, err := ledger.readIndexEntry(height)
	return err == nil && ledger.segments.isSealed(entry.start.segment())
}

func (store *Store) sealSegment(ctx context.Context, number uint32) error {
	path := store.getPath(formatSegmentName(number))
	content, err := durable.ReadFile(store.options.FS, path)
	if err == nil {
		eraseRedundantBytes(content)
		err = store.options.Archive.Seal(ctx, path, content)
	}
	if err != nil {
		return fmt.Errorf("seal %s: %w", path, err)
	}
	return store.segments.removeLocalSegment(number)
}

// findSegmentOf returns the segment of the batch at height, or an earlier one that Open needs. height is at most point.height.
func (store *Store) findSegmentOf(height proof.Height, point syncPoint) (uint32, error) {
	// A repaired batch lies in a later segment than its neighbors, so it cannot serve as the bound.
	for ; height > max(store.PrunedHeight(), store.PackedHeight()); height-- {
		record, err := store.readRecordPrefix(height, 0)
		if err != nil {
			return 0, err
		}
		if recordKind(record[durable.RecordHeaderSize]) == recordBatch {
			entry, err := store.readIndexEntry(height)
			return min(entry.start.segment(), point.scanStart.segment()), err
		}
	}
	return 0, nil
}
