// Package spill keeps the records that exceed a statement's memory in a temporary file.
//
// The file has no name, so it ends with its descriptor, also in a crash. Its pages are encrypted under a random key that only
// the process has, because they can hold confidential values.
package spill

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

const (
	// A page is the unit of encryption and of a random read, and a block that of allocation and of a write.
	pageBytes, tagBytes = 4096, 16
	pageContentBytes    = pageBytes - tagBytes
	pagesPerBlock       = 16
	blockBytes          = pagesPerBlock * pageBytes
	blockContentBytes   = pagesPerBlock * pageContentBytes

	namePattern = "spill-*.tmp"
)

// File has the blocks of one statement's streams. It is created by the first write. It is safe for concurrent use, apart from Close.
type File struct {
	// Disk must be set before the first write.
	Disk *Disk

	mutex      sync.Mutex
	file       *os.File
	aead       cipher.AEAD
	blockCount uint32
	freeBlocks []uint32
	// streamCount numbers the streams, so that no nonce repeats.
	streamCount uint64
}

func newDiskError(cause error) error {
	return sqlerror.NewError(sqlerror.CodeQueryMemoryExceeded, "The statement exceeds its memory and cannot spill to disk: %v", cause)
}

func (file *File) create() error {
	var key [32]byte
	_, _ = rand.Read(key[:]) // It never fails.
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return err
	} else if file.aead, err = cipher.NewGCM(block); err != nil {
		return err
	}
	created, err := os.CreateTemp(file.Disk.Directory, namePattern)
	if err != nil {
		return err
	} else if err := os.Remove(created.Name()); err != nil {
		return errors.Join(err, created.Close())
	}
	file.file = created
	file.Disk.addFile(file)
	return nil
}

// allocateBlock also gives a stream without a number its own.
func (file *File) allocateBlock(streamNumber *uint64) (uint32, error) {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	if file.file == nil {
		if err := file.create(); err != nil {
			return 0, fmt.Errorf("create a temporary file: %w", err)
		}
	}
	if *streamNumber == 0 {
		file.streamCount++
		*streamNumber = file.streamCount
	}
	if last := len(file.freeBlocks) - 1; last >= 0 {
		block := file.freeBlocks[last]
		file.freeBlocks = file.freeBlocks[:last]
		return block, nil
	}
	if err := file.Disk.reserveBlock(file); err != nil {
		return 0, err
	}
	file.blockCount++
	return file.blockCount - 1, nil
}

func (file *File) releaseBlocks(blocks []uint32) {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	file.freeBlocks = append(file.freeBlocks, blocks...)
}

// Close deletes the file and ends all its streams. The File may then be used again.
func (file *File) Close() {
	if file.file == nil {
		return
	}
	_ = file.file.Close() // Nothing in it is needed.
	file.Disk.removeFile(file, uint64(file.blockCount)*blockBytes)
	file.file, file.aead, file.blockCount, file.freeBlocks = nil, nil, 0, nil
}
