package lsm

import (
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/pacing"
	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
)

const (
	// A file ends with the run that makes it longer than targetFileBytes.
	targetFileBytes = 64 << 20
	fileBufferBytes = 64 << 10
	// bytesPerSync starts the writeback early. One large write would delay the fsyncs of other files on the same disk.
	bytesPerSync = 512 << 10
)

// output writes the runs of one commit or merge. Its files have temporary names until they are complete.
type output struct {
	db *DB
	// kind starts the temporary names.
	kind  string
	pacer pacing.Pacer
	// isAbandonedByClose makes writes fail once Close has been called.
	isAbandonedByClose bool

	encoder sortedrun.Writer
	// writable, unless nil, is the open file of unfinished. buffer has its last bytes.
	writable   vfs.File
	unfinished *runFile
	buffer     []byte
	files      []*runFile
}

func (db *DB) newOutput(kind string, getUrgency func() float64) *output {
	created := &output{db: db, kind: kind, pacer: pacing.Pacer{CanPause: db.canPause, GetUrgency: getUrgency}}
	created.encoder.Output = created
	return created
}

func (output *output) getTemporaryPath() string {
	return output.db.getPath(fmt.Sprintf("%s-%d%s", output.kind, output.unfinished.number, temporarySuffix))
}

// beginRun prepares the encoder for the entries of space.
func (output *output) beginRun(space Space) {
	hasPointLookups := output.db.options.HasPointLookups
	output.encoder.HasFilters = hasPointLookups != nil && hasPointLookups(space)
}

// pauseOrAbandon is called between steps of work that are much shorter than a millisecond.
func (output *output) pauseOrAbandon() error {
	if output.isAbandonedByClose && output.db.isClosed.Load() {
		return ErrClosed
	}
	output.pacer.PauseIfDue()
	return nil
}

// Write receives the encoder's blocks.
func (output *output) Write(block []byte) (int, error) {
	if output.writable == nil {
		output.unfinished = &runFile{number: output.db.lastFileNumber.Add(1)}
		created, err := output.db.options.FS.Create(output.getTemporaryPath(), vfs.WriteCategoryUnspecified)
		if err != nil {
			return 0, err
		}
		output.writable = vfs.NewSyncingFile(created, vfs.SyncingFileOptions{BytesPerSync: bytesPerSync})
	}
	file := output.unfinished
	file.length, file.checksum = file.length+uint64(len(block)), crc32.Update(file.checksum, castagnoli, block)
	if output.buffer = append(output.buffer, block...); len(output.buffer) >= fileBufferBytes {
		if err := output.flushBuffer(); err != nil {
			return 0, err
		}
	}
	return len(block), output.pauseOrAbandon()
}

func (output *output) flushBuffer() error {
	_, err := output.writable.Write(output.buffer)
	output.buffer = output.buffer[:0]
	return err
}

// finishRun returns nil for a run without entries.
func (output *output) finishRun() (*storedRun, error) {
	summary, err := output.encoder.Finish()
	if err != nil || summary.EntryCount == 0 {
		return nil, err
	}
	file := output.unfinished
	if file.length >= targetFileBytes {
		err = output.finishFile()
	}
	return file.newRun(summary, file.length-summary.Length), err
}

func (output *output) finishFile() error {
	if output.writable == nil {
		return nil
	}
	db, file := output.db, output.unfinished
	err := errors.Join(output.flushBuffer(), output.writable.Sync(), output.writable.Close())
	if output.writable = nil; err == nil {
		err = db.options.FS.Rename(output.getTemporaryPath(), db.getPath(formatRunFileName(file.number)))
	}
	if err == nil {
		err = db.openRunFile(file)
	}
	if err == nil {
		output.files, output.unfinished = append(output.files, file), nil
	}
	return err
}

// publish makes the runs durable and then calls DB.changeView, unless writeErr is set. It ends the output.
func (output *output) publish(writeErr error, change func(*view)) error {
	db, err := output.db, writeErr
	defer func() {
		for _, file := range output.files {
			file.release()
		}
	}()
	if err == nil {
		err = output.finishFile()
	}
	if err == nil && len(output.files) > 0 {
		err = durable.SyncDirectory(db.options.FS, db.options.Directory)
	}
	if err == nil {
		if err = db.changeView(change); err != nil {
			return err // The manifest may list the files, so they stay.
		}
	}
	output.removeUnusedFiles()
	return err
}

// removeUnusedFiles leaves what it cannot delete to the next Open.
func (output *output) removeUnusedFiles() {
	fileSystem := output.db.options.FS
	if output.writable != nil {
		_ = output.writable.Close()
	}
	if output.unfinished != nil {
		_ = fileSystem.Remove(output.getTemporaryPath())
	}
	for _, file := range output.files {
		if file.referenceCount.Load() == 1 { // No view has it.
			_ = fileSystem.Remove(output.db.getPath(formatRunFileName(file.number)))
		}
	}
}
