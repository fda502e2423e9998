package ledger

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/vinterhall/vinterdb/internal/durable"
	"github.com/vinterhall/vinterdb/proof"
)

// ErrArchiveUnavailable means that a read needs the archive directory, which is not accessible.
var ErrArchiveUnavailable = errors.New("the archive directory is unavailable")

// The ledger directory and its archive each hold a file with the same random ID. Segments differ
// between nodes, so the ID keeps one node from overwriting another's, and it tells an empty mount point
// from an archive that has lost its segments.
const archiveIDFileName = "archive-id"

var archiveIDFormat = durable.Format{Name: "vinterdb ledger archive ID", Version: 1}

func readArchiveID(options Options, directory string) ([]byte, error) {
	if directory == "" {
		return nil, errors.New("no archive directory is configured")
	}
	return archiveIDFormat.ReadFile(options.FS, options.FS.PathJoin(directory, archiveIDFileName))
}

// checkArchive returns the ledger's archive ID, which is nil if it has never claimed an archive, and
// ErrArchiveUnavailable if the configured directory does not have that ID.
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
		return expected, fmt.Errorf("%w: %w", ErrArchiveUnavailable, err)
	}
	return expected, nil
}

// claimArchive makes an empty directory this ledger's archive, unless segments have gone to another.
func (store *Store) claimArchive() error {
	fileSystem, directory := store.options.FS, store.options.ArchiveDirectory
	if id, err := checkArchive(store.options); id != nil || err != nil {
		if _, firstSegmentErr := fileSystem.Stat(store.getPath(formatSegmentName(1))); err == nil || firstSegmentErr != nil {
			return err
		}
	}
	if err := durable.MakeDirectory(fileSystem, directory); err != nil {
		return err
	}
	names, err := fileSystem.List(directory)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(names, func(name string) bool { return name == archiveIDFileName || strings.HasSuffix(name, segmentSuffix) }) {
		return fmt.Errorf("archive directory %s holds files of another ledger; give each node an empty one", directory)
	}
	id := []byte(rand.Text())
	if err := archiveIDFormat.WriteFile(fileSystem, store.getPath(archiveIDFileName), id); err != nil {
		return err
	}
	return archiveIDFormat.WriteFile(fileSystem, fileSystem.PathJoin(directory, archiveIDFileName), id)
}

// ArchiveBefore moves the segments whose batches are all older than cutoff to the archive directory,
// and returns how many it moved. Their batches stay readable and provable. Each segment is durable in
// the archive before it is removed, so an error or a crash loses nothing. Calls must not overlap.
func (store *Store) ArchiveBefore(ctx context.Context, cutoff proof.Timestamp) (movedCount int, err error) {
	fileSystem, archiveDirectory := store.options.FS, store.options.ArchiveDirectory
	if archiveDirectory == "" {
		return 0, errors.New("no archive directory is configured")
	}
	if err := store.claimArchive(); err != nil {
		return 0, err
	}
	firstRetained, err := store.findFirstRetainedSegment(cutoff)
	if err != nil {
		return 0, err
	}
	numbers, err := listSegmentsBefore(fileSystem, store.options.Directory, firstRetained)
	if err != nil {
		return 0, err
	}
	for _, number := range numbers {
		name := formatSegmentName(number)
		if err = ctx.Err(); err == nil {
			err = durable.CopyFile(fileSystem, store.getPath(name), fileSystem.PathJoin(archiveDirectory, name))
		}
		if err == nil {
			err = store.segments.removeLocalSegment(number)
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
	height, err := store.FindHeightByTime(cutoff - 1)
	if err != nil {
		return 0, err
	}
	return store.findSegmentOf(height)
}

// findSegmentOf returns the segment of the batch at height, or an earlier one that Open needs.
func (store *Store) findSegmentOf(height proof.Height) (uint32, error) {
	point, err := store.readSyncPoint()
	if err != nil {
		return 0, err
	}
	// A repaired batch lies in a later segment than its neighbors, so it cannot serve as the bound.
	for height = min(height, point.height); height > store.PrunedHeight(); height-- {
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
