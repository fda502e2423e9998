package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"math"
	"slices"
	"sync"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/pacing"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// Seal durably stores content as the sealed form of the file at path, which the caller then removes.
func (archive *Archive) Seal(ctx context.Context, path string, content []byte) error {
	frames, err := archive.compressFrames(ctx, content)
	if err != nil {
		return err
	}
	stub := canon.AppendCount(nil, len(content))
	for _, frame := range frames {
		hash := sha256.Sum256(frame)
		stub = append(canon.AppendCount(stub, len(frame)), hash[:]...)
	}
	object := slices.Concat(frames...)
	archive.sealMutex.RLock()
	defer archive.sealMutex.RUnlock()
	if err := archive.local.putObject(ctx, formatObjectName(stub), io.NewSectionReader(bytes.NewReader(object), 0, int64(len(object)))); err != nil {
		return err
	}
	return stubFormat.WriteFile(archive.options.FS, path+durable.SealedSuffix, stub)
}

// compressFrames trades about 4% of the size for speed, and uses more goroutines, while the local disk fills.
func (archive *Archive) compressFrames(ctx context.Context, content []byte) ([][]byte, error) {
	const maxWorkerCount = 4
	urgency, compression := archive.GetUrgency(), archive.ChooseCompression(len(content))
	if urgency == 0 && compression == Fast {
		compression = dense
	}
	frames, workerCount := slices.Collect(slices.Chunk(content, frameBytes)), max(1, int(math.Ceil(urgency*maxWorkerCount)))
	var workers sync.WaitGroup
	for first := range workerCount {
		workers.Go(func() {
			pacer := pacing.Pacer{GetUrgency: archive.GetUrgency}
			var buffer []byte
			for index := first; index < len(frames) && ctx.Err() == nil; index += workerCount {
				buffer = compression.appendFrame(buffer[:0], frames[index])
				frames[index] = bytes.Clone(buffer)
				pacer.PauseIfDue()
			}
		})
	}
	workers.Wait()
	return frames, ctx.Err()
}

// Unseal restores the file at path, so that it can be repaired. Damaged frames become zeros. It does nothing
// unless the file is sealed.
func (archive *Archive) Unseal(path string) error {
	fileSystem := archive.options.FS
	file, err := archive.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	err = durable.StreamFile(fileSystem, path, func(output io.Writer) error {
		for offset := int64(0); offset < file.size; offset += frameBytes {
			frame := make([]byte, min(frameBytes, file.size-offset))
			if _, err := file.ReadAt(frame, offset); err != nil && !errors.Is(err, durable.ErrCorrupt) {
				return err
			}
			if _, err := output.Write(frame); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return fileSystem.Remove(path + durable.SealedSuffix)
}
