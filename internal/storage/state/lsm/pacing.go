package lsm

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/pacing"
)

// urgentOverlapDepth is the number of uncompacted commits from which nothing pauses.
const urgentOverlapDepth = 14

func (db *DB) canPause() bool {
	return db.options.CanPause != nil && db.options.CanPause() && db.overlapDepth.Load() < urgentOverlapDepth
}

// pacedFS paces the goroutines that write sstables, which are those of commits and compactions.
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
	return &pacedFile{File: file, pacer: pacing.Pacer{CanPause: fileSystem.db.canPause}}, nil
}

type pacedFile struct {
	vfs.File
	pacer pacing.Pacer
}

func (file *pacedFile) Write(data []byte) (int, error) {
	file.pacer.PauseIfDue()
	return file.File.Write(data)
}
