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
	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// runFile is an immutable sequence of runs of different spaces.
type runFile struct {
	vfs.File
	number, length uint64
	// checksum is the CRC-32C of the whole file.
	checksum uint32
	// referenceCount counts the views that use the file, and whoever opened it.
	referenceCount atomic.Int64
	openFiles      *sync.WaitGroup
}

func (file *runFile) newRun(summary sortedrun.Summary, offset uint64) *storedRun {
	return &storedRun{sortedrun.Run{Summary: summary, File: file, Offset: int64(offset), FileID: file.number}, file}
}

// openRunFile gives the caller one reference.
func (db *DB) openRunFile(file *runFile) (err error) {
	path := db.getPath(formatRunFileName(file.number))
	if file.File, err = db.options.FS.Open(path); errors.Is(err, fs.ErrNotExist) {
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

// VerifyChecksums reads every file. An error from throttle, which is called before each few MiB, ends it.
func (db *DB) VerifyChecksums(throttle func() error) error {
	const stepBytes = 4 << 20
	verified, err := db.acquireView()
	if err != nil {
		return err
	}
	defer verified.release()
	var buffer []byte
	for _, file := range verified.listFiles() {
		var checksum uint32
		for offset := uint64(0); offset < file.length && err == nil; offset += stepBytes {
			if err := throttle(); err != nil {
				return err
			}
			buffer = append(buffer[:0], make([]byte, min(stepBytes, file.length-offset))...)
			err = durable.ReadAt(file, buffer, int64(offset))
			checksum = crc32.Update(checksum, castagnoli, buffer)
		}
		if err == nil && checksum != file.checksum {
			err = fmt.Errorf("%w: expected checksum %08x, actual %08x", durable.ErrCorrupt, file.checksum, checksum)
		}
		if err != nil {
			return fmt.Errorf("index file %s: %w", db.getPath(formatRunFileName(file.number)), classifyError(err))
		}
	}
	return nil
}
