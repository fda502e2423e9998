package lsm

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	targetFileBytes = 4 << 20
	// minFileBytes is the size from which a file ends with its key space. A file that covers one
	// space overlaps fewer others, so ascending keys skip compaction; tiny files would accumulate.
	minFileBytes = 128 << 10
	// Passing minBulkDeleteCount tombstones takes a few milliseconds.
	minBulkDeleteCount = 16 << 10
)

// Writer collects the writes of one commit, which must be in ascending order of (space, key). The
// first error makes later writes no-ops and is returned by Commit.
type Writer struct {
	db        *DB
	directory string
	// level selects the options of the files.
	level     int
	paths     []string
	table     *sstable.Writer
	fileBytes int
	space     Space
	filters   filterUpdate
	key       []byte
	err       error
	// deleteCount counts the deletes in space since its last Set.
	deleteCount int
}

// Commit atomically and durably applies the writes that fill makes. height identifies the resulting content.
func (db *DB) Commit(height uint64, fill func(*Writer)) error {
	db.commitMutex.Lock()
	defer db.commitMutex.Unlock()
	return db.ingestFiles("ingest", 0, func(writer *Writer) error {
		fill(writer)
		writer.filters.flushHashes()
		return db.saveFilters(height)
	})
}

// LoadSpace is Commit for the entries of one space, in a database that has no height and no filters yet. Calls for
// different spaces may overlap. If fill fails, nothing is applied.
func (db *DB) LoadSpace(space Space, fill func(*Writer) error) error {
	name := fmt.Sprintf("ingest-%x", space)
	// The files overlap no others, so Pebble puts them into the last level.
	if err := db.ingestFiles(name, len(db.pebbleOptions.Levels)-1, fill); err != nil {
		return err
	}
	return db.options.FS.RemoveAll(db.options.FS.PathJoin(db.options.Directory, name))
}

func (db *DB) ingestFiles(directoryName string, level int, fill func(*Writer) error) error {
	fileSystem := db.options.FS
	writer := &Writer{db: db, directory: fileSystem.PathJoin(db.options.Directory, directoryName), level: level}
	if err := errors.Join(fileSystem.RemoveAll(writer.directory), fileSystem.MkdirAll(writer.directory, 0o700)); err != nil {
		return err
	}
	err := fill(writer)
	writer.finishFile()
	if err := errors.Join(err, writer.err); err != nil {
		return err
	}
	defer db.ReleaseIterators()
	return classifyError(db.callUnlessHalted(func() error {
		db.waitForCompaction()
		return db.pebble.Ingest(context.Background(), writer.paths)
	}))
}

// Set stores value under key.
func (writer *Writer) Set(space Space, key, value []byte) {
	if writer.prepareKey(space, key) {
		writer.fileBytes += len(value)
		writer.err = writer.table.Set(writer.key, value)
		writer.filters.addKey(key)
		writer.deleteCount = 0
	}
}

// Delete removes key.
func (writer *Writer) Delete(space Space, key []byte) {
	if writer.prepareKey(space, key) {
		writer.err = writer.table.Delete(writer.key)
		writer.deleteCount++
		if writer.deleteCount == minBulkDeleteCount {
			writer.db.getFilterState(space).hadBulkDelete.Store(true)
		}
	}
}

func (writer *Writer) prepareKey(space Space, key []byte) (isReady bool) {
	if writer.fileBytes >= targetFileBytes || writer.fileBytes >= minFileBytes && space != writer.space {
		writer.finishFile()
	}
	if writer.table == nil && writer.err == nil {
		writer.startFile()
	}
	if writer.filters.state == nil || writer.space != space {
		writer.filters.flushHashes()
		writer.space, writer.filters = space, writer.db.getFilterState(space).beginUpdate()
		writer.deleteCount = 0
	}
	writer.key = appendFullKey(writer.key[:0], space, key)
	writer.fileBytes += len(key)
	return writer.err == nil
}

func (writer *Writer) startFile() {
	db := writer.db
	path := db.options.FS.PathJoin(writer.directory, fmt.Sprintf("%d.sst", len(writer.paths)))
	var file vfs.File
	file, writer.err = db.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if writer.err != nil {
		return
	}
	writer.paths = append(writer.paths, path)
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: db.pebbleOptions.BytesPerSync})
	writer.table = sstable.NewWriter(objstorageprovider.NewFileWritable(db.newPacedFile(file, db.getCommitUrgency)), db.pebbleOptions.MakeWriterOptions(writer.level, db.pebble.TableFormat()))
}

func (writer *Writer) finishFile() {
	if writer.table != nil {
		writer.err = errors.Join(writer.err, writer.table.Close()) // Close syncs the file.
	}
	writer.table, writer.fileBytes = nil, 0
}

func appendFullKey(buffer []byte, space Space, key []byte) []byte {
	return append(append(buffer, space[:]...), key...)
}
