package appendfile

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
)

const (
	maxSealedBytes = 64 << 20
	// resealDelay lets the repair of a chunk finish, which overwrites it in many steps.
	resealDelay = time.Minute
)

// SealBefore moves chunks that end before offset to the directory's archive. It returns after a bounded amount
// of work; isDone is false if more remain.
func (file *File) SealBefore(ctx context.Context, offset uint64) (isDone bool, _ error) {
	if time.Since(file.unsealTime) < resealDelay {
		return true, nil
	}
	for sealedBytes := uint64(0); sealedBytes < maxSealedBytes; {
		chunk := file.chunks.FindChunk(file.sealedEnd)
		if chunk.End > offset/BlockSize*BlockSize { // A read of later bytes takes a whole block.
			return true, nil
		}
		if _, err := file.directory.fileSystem.Stat(file.getPath(chunk.Name)); errors.Is(err, fs.ErrNotExist) {
			file.sealedEnd = chunk.End
			continue
		}
		// A chunk that grew without a limit is sealed in parts, from its end, because a new chunk hides the rest of the old one.
		start := chunk.End - min(chunk.End-chunk.Start, maxSealedBytes)
		if err := file.sealRange(ctx, chunk, start); err != nil {
			return false, fmt.Errorf("seal %s: %w", chunk.Name, err)
		}
		sealedBytes += chunk.End - start
	}
	return false, nil
}

// SealedEnd returns the offset up to which SealBefore has found no local chunk. The caller serializes it with that.
func (file *File) SealedEnd() uint64 { return file.sealedEnd }

// SealAllBefore is SealBefore that first ends the last chunk, so that only the last block before size stays. The owner must have stored size durably.
func (file *File) SealAllBefore(ctx context.Context, size uint64) (err error) {
	start := (size - 1) / BlockSize * BlockSize
	if err := file.splitLastChunk(start); err != nil {
		return err
	}
	for isDone := false; !isDone && err == nil; {
		isDone, err = file.SealBefore(ctx, start)
	}
	return err
}

// splitLastChunk starts a chunk at offset, if that is within the last one.
func (file *File) splitLastChunk(offset uint64) error {
	file.flushMutex.Lock()
	defer file.flushMutex.Unlock()
	size := file.FlushedSize()
	if err := file.chunks.DiscardFrom(size); err != nil {
		return err
	} else if chunk := file.chunks.FindChunk(offset); chunk.Start == offset || chunk.End < size {
		return nil
	}
	err := file.directory.WriteFile(file.chunks.FormatName(offset), func(output io.Writer) error {
		_, err := io.Copy(output, io.NewSectionReader(flushedBytes{file}, int64(offset), int64(size-offset)))
		return err
	})
	if err == nil {
		file.chunks.AddChunk(offset)
	}
	return err
}

func (file *File) getPath(name string) string {
	return file.directory.fileSystem.PathJoin(file.directory.path, name)
}

func (file *File) sealRange(ctx context.Context, chunk durable.Chunk, start uint64) error {
	content := make([]byte, chunk.End-start)
	if err := file.readAt(content, start); err != nil {
		return err
	}
	if err := file.directory.Archive.Seal(ctx, file.getPath(file.chunks.FormatName(start)), content); err != nil {
		return err
	}
	if start > chunk.Start {
		file.chunks.AddChunk(start)
		return nil
	}
	defer file.directory.ReopenFiles()
	return file.directory.fileSystem.Remove(file.getPath(chunk.Name))
}

// Unseal must precede an Overwrite of a range that may be sealed. It includes the bytes that a reader of that range reads ahead.
func (file *File) Unseal(offset, length uint64) error {
	if file.directory.Archive == nil {
		return nil
	}
	defer file.directory.ReopenFiles()
	file.sealedEnd, file.unsealTime = 0, time.Now()
	for _, chunk := range file.listChunksToUnseal(offset, length) {
		if err := file.directory.Archive.Unseal(file.getPath(chunk.Name)); errors.Is(err, durable.ErrCorrupt) {
			return fmt.Errorf("%w: %w", ErrCorrupt, err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// ListLostRanges returns the bytes that Unseal with the same arguments would now replace with zeros.
func (file *File) ListLostRanges(offset, length uint64) (ranges []archive.ByteRange) {
	if file.directory.Archive == nil {
		return nil
	}
	for _, chunk := range file.listChunksToUnseal(offset, length) {
		for _, lost := range file.directory.Archive.ListDamagedRanges(file.getPath(chunk.Name)) {
			ranges = append(ranges, archive.ByteRange{Start: chunk.Start + lost.Start, End: chunk.Start + lost.End})
		}
	}
	return ranges
}

func (file *File) listChunksToUnseal(offset, length uint64) (chunks []durable.Chunk) {
	for next := offset / BlockSize * BlockSize; next < offset+length+2*uncachedWindowSize; {
		chunk := file.chunks.FindChunk(next)
		chunks, next = append(chunks, chunk), chunk.End
	}
	return chunks
}
