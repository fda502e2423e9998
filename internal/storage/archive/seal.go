package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/pacing"
	"github.com/vinterhall/vinterdb/proof/canon"
)

var getEncoder = sync.OnceValues(func() (*zstd.Encoder, error) {
	return zstd.NewWriter(nil, zstd.WithEncoderConcurrency(2), zstd.WithEncoderCRC(false), zstd.WithWindowSize(frameBytes))
})

// Seal durably stores content as the sealed form of the file at path, which the caller then removes.
func (archive *Archive) Seal(ctx context.Context, path string, content []byte) error {
	encoder, err := getEncoder()
	if err != nil {
		return err
	}
	var object []byte
	pacer := pacing.Pacer{GetUrgency: archive.GetUrgency}
	stub := canon.AppendCount(nil, len(content))
	for frame := range slices.Chunk(content, frameBytes) {
		if err := ctx.Err(); err != nil {
			return err
		}
		start := len(object)
		object = encoder.EncodeAll(frame, object)
		hash := sha256.Sum256(object[start:])
		stub = append(canon.AppendCount(stub, len(object)-start), hash[:]...)
		pacer.PauseIfDue()
	}
	archive.sealMutex.RLock()
	defer archive.sealMutex.RUnlock()
	if err := archive.local.putObject(ctx, formatObjectName(stub), io.NewSectionReader(bytes.NewReader(object), 0, int64(len(object)))); err != nil {
		return err
	}
	return stubFormat.WriteFile(archive.options.FS, path+durable.SealedSuffix, stub)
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
