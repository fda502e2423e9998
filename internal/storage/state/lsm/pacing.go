package lsm

import (
	"bufio"
	"errors"
	"math"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/pacing"
)

// Compactions start at compactedOverlapDepth uncompacted commits, and pause less and less up to urgentOverlapDepth.
const (
	compactedOverlapDepth = 8
	urgentOverlapDepth    = 18
)

// fileBufferBytes replaces Pebble's system call for every block.
const fileBufferBytes = 64 << 10

func (db *DB) canPause() bool { return db.options.CanPause != nil && db.options.CanPause() }

// SetCommitUrgency sets the pacing.Pacer.GetUrgency of commits.
func (db *DB) SetCommitUrgency(urgency float64) {
	db.commitUrgencyBits.Store(math.Float64bits(urgency))
}

func (db *DB) getCommitUrgency() float64 { return math.Float64frombits(db.commitUrgencyBits.Load()) }

func (db *DB) getCompactionUrgency() float64 {
	return float64(db.overlapDepth.Load()-compactedOverlapDepth) / (urgentOverlapDepth - compactedOverlapDepth)
}

// pacedFS paces compactions.
type pacedFS struct {
	vfs.FS
	db *DB
}

func (fileSystem pacedFS) Unwrap() vfs.FS { return fileSystem.FS }

func (fileSystem pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fileSystem.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return fileSystem.db.newPacedFile(file, fileSystem.db.getCompactionUrgency), nil
}

// pacedFile is an sstable that is being written sequentially.
type pacedFile struct {
	vfs.File
	buffer *bufio.Writer
	pacer  pacing.Pacer
}

func (db *DB) newPacedFile(file vfs.File, getUrgency func() float64) *pacedFile {
	return &pacedFile{file, bufio.NewWriterSize(file, fileBufferBytes), pacing.Pacer{CanPause: db.canPause, GetUrgency: getUrgency}}
}

func (file *pacedFile) Write(data []byte) (int, error) {
	file.pacer.PauseIfDue()
	return file.buffer.Write(data)
}

func (file *pacedFile) Sync() error { return errors.Join(file.buffer.Flush(), file.File.Sync()) }
func (file *pacedFile) SyncData() error {
	return errors.Join(file.buffer.Flush(), file.File.SyncData())
}
func (file *pacedFile) Close() error { return errors.Join(file.buffer.Flush(), file.File.Close()) }

func (file *pacedFile) SyncTo(length int64) (isFullSync bool, _ error) {
	if err := file.buffer.Flush(); err != nil {
		return false, err
	}
	return file.File.SyncTo(length)
}
