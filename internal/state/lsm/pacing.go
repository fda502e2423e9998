package lsm

import (
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A goroutine that writes sstables pauses for pacingPause after each pacingQuantum of work.
	pacingQuantum = 500 * time.Microsecond
	pacingPause   = 2 * time.Millisecond
	// urgentSublevelCount is the number of uncompacted commits from which nothing pauses.
	urgentSublevelCount = 14
)

// pacedFS spreads commits and compactions over time. At full speed they take up to three cores for seconds,
// which leaves a busy node with a backlog of transactions.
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
	return &pacedFile{File: file, db: fileSystem.db, quantumStart: time.Now()}, nil
}

type pacedFile struct {
	vfs.File
	db           *DB
	quantumStart time.Time
}

func (file *pacedFile) Write(data []byte) (int, error) {
	if time.Since(file.quantumStart) >= pacingQuantum {
		if db := file.db; db.options.CanPause != nil && db.options.CanPause() && db.sublevelCount.Load() < urgentSublevelCount {
			time.Sleep(pacingPause)
		}
		file.quantumStart = time.Now()
	}
	return file.File.Write(data)
}
