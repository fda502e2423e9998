package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/vinterhall/vinterdb/internal/durable"
	"github.com/vinterhall/vinterdb/proof"
)

// ErrArchiveUnavailable means that a read needs the archive directory, which is not accessible.
var ErrArchiveUnavailable = errors.New("the archive directory is unavailable")

// ArchiveBefore moves the segments whose batches are all older than cutoff to the archive directory,
// and returns how many it moved. Their batches stay readable and provable. Each segment is durable in
// the archive before it is removed, so an error or a crash loses nothing. Calls must not overlap.
func (store *Store) ArchiveBefore(ctx context.Context, cutoff proof.Timestamp) (movedCount int, err error) {
	fileSystem, archiveDirectory := store.options.FS, store.options.ArchiveDirectory
	if archiveDirectory == "" {
		return 0, errors.New("no archive directory is configured")
	}
	if _, err := fileSystem.Stat(fileSystem.PathJoin(archiveDirectory, syncMarkFileName)); err == nil {
		return 0, fmt.Errorf("archive directory %s is the directory of a ledger", archiveDirectory)
	}
	if err := durable.MakeDirectory(fileSystem, archiveDirectory); err != nil {
		return 0, err
	}
	firstRetained, err := store.findFirstRetainedSegment(cutoff)
	if err != nil {
		return 0, err
	}
	names, err := fileSystem.List(store.options.Directory)
	if err != nil {
		return 0, err
	}
	slices.Sort(names)
	for _, name := range names {
		prefix, _, _ := strings.Cut(name, ".")
		number, err := strconv.ParseUint(prefix, 10, 32)
		if err != nil || name != formatSegmentName(uint32(number)) || uint32(number) >= firstRetained {
			continue
		}
		if err = ctx.Err(); err == nil {
			err = durable.CopyFile(fileSystem, store.getPath(name), fileSystem.PathJoin(archiveDirectory, name))
		}
		if err == nil {
			err = store.segments.removeLocalSegment(uint32(number))
		}
		if err != nil {
			return movedCount, fmt.Errorf("archive %s: %w", name, err)
		}
		movedCount++
	}
	return movedCount, nil
}

// findFirstRetainedSegment returns the segment of the last batch before cutoff, or an earlier one
// that Open needs.
func (store *Store) findFirstRetainedSegment(cutoff proof.Timestamp) (uint32, error) {
	point, err := store.readSyncPoint()
	if err != nil {
		return 0, err
	}
	height, err := store.FindHeightByTime(cutoff - 1)
	if err != nil {
		return 0, err
	}
	// A repaired batch lies in a later segment than its neighbors, so it cannot serve as the bound.
	for height = min(height, point.height); height > 0; height-- {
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
