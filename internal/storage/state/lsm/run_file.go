package lsm

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/state/appendfile"
	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// runFile is an immutable sequence of runs of different spaces.
type runFile struct {
	vfs.File
	number, length uint64
	// checksum is the CRC-32C of the whole file.
	checksum uint32
	// referenceCount counts the views and merges that use the file, and whoever opened it.
	referenceCount atomic.Int64
	openFiles      *sync.WaitGroup
}

func (file *runFile) newRun(summary sortedrun.Summary, offset uint64) *storedRun {
	return &storedRun{sortedrun.Run{Summary: summary, File: file, Offset: int64(offset), FileID: file.number}, file, 0}
}

// openRunFile gives the caller one reference.
func (db *DB) openRunFile(file *runFile) (err error) {
	path := db.getPath(formatRunFileName(file.number))
	// The kernel would read ahead for lookups too. Merges do so themselves.
	if file.File, err = db.options.FS.Open(path, vfs.RandomReadsOption); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %s is missing", durable.ErrCorrupt, path)
	} else if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil && uint64(info.Size()) != file.length {
		err = fmt.Errorf("%w: %s: expected %d bytes, actual %d", durable.ErrCorrupt, path, file.length, info.Size())
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	db.openFiles.Add(1)
	file.openFiles = &db.openFiles
	file.referenceCount.Store(1)
	return nil
}

func (file *runFile) release() {
	if file.referenceCount.Add(-1) == 0 {
		go func() { // Closing a deleted file frees its blocks, for which no reader should wait.
			defer file.openFiles.Done()
			_ = file.Close() // Nothing was written through it.
		}()
	}
}

// VerifyProgress is a position of VerifyChecksums. The zero value is the start.
type VerifyProgress struct {
	FileNumber, Offset uint64
	// Checksum covers the file up to Offset.
	Checksum uint32
}

// VerifyChecksums reads every file from progress on that exists during the whole call. An error from throttle, which is
// called before each few MiB, ends it.
func (db *DB) VerifyChecksums(progress *VerifyProgress, throttle func() error) error {
	current := db.current.Load()
	if current == nil {
		return ErrClosed
	}
	for _, file := range current.listFiles() {
		if file.number < progress.FileNumber {
			continue
		} else if file.number > progress.FileNumber {
			*progress = VerifyProgress{FileNumber: file.number}
		}
		if err := db.verifyFile(file, progress, throttle); err != nil {
			return err
		}
	}
	return nil
}

// verifyFile holds no reference while it is throttled.
func (db *DB) verifyFile(file *runFile, progress *VerifyProgress, throttle func() error) error {
	const stepBytes = 4 << 20
	path, buffer := db.getPath(formatRunFileName(file.number)), make([]byte, min(stepBytes, file.length))
	for ; progress.Offset < file.length; progress.Offset += stepBytes {
		if err := throttle(); err != nil {
			return err
		}
		current, err := db.acquireView()
		if err != nil {
			return err
		} else if _, isUsed := current.usedBytes[file]; !isUsed {
			current.release()
			return nil
		}
		buffer = buffer[:min(stepBytes, file.length-progress.Offset)]
		err = durable.ReadAt(file, buffer, int64(progress.Offset))
		if current.release(); err != nil {
			return fmt.Errorf("index file %s: %w", path, ClassifyError(err))
		}
		progress.Checksum = crc32.Update(progress.Checksum, castagnoli, buffer)
	}
	if progress.Checksum != file.checksum {
		return fmt.Errorf("index file %s: %w: expected checksum %08x, actual %08x", path, appendfile.ErrCorrupt, file.checksum, progress.Checksum)
	}
	return nil
}
