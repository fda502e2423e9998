package relay

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

const (
	// A smaller batch means little traffic, and compressing it would only add latency.
	minCompressedBatchBytes = 16 << 10
	// maxCompressedBatchBytes bounds what a frameCompressedBatch can make a subscriber allocate.
	maxCompressedBatchBytes = 8 << 20
	compressedBatchCount    = 16
)

// The constructors fail only for invalid options.
var (
	getEncoder = sync.OnceValues(newEncoder)
	// Streams that lag have their own encoder, so that they never delay those that commits wait for.
	getCatchUpEncoder = sync.OnceValues(newEncoder)
	getDecoder        = sync.OnceValues(func() (*zstd.Decoder, error) {
		return zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxCompressedBatchBytes), zstd.WithDecoderConcurrency(1))
	})
)

// newEncoder omits the checksum, which the batch's hashes make redundant.
func newEncoder() (*zstd.Encoder, error) {
	return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(2), zstd.WithWindowSize(1<<20))
}

// batchCompressor compresses each of the newest batches once for all streams. The zero value is ready for use.
type batchCompressor struct {
	mutex sync.Mutex
	// recent is indexed by height, modulo its length.
	recent [compressedBatchCount]compressedBatch
}

type compressedBatch struct {
	height   proof.Height
	encoded  []byte
	getFrame func() (kind byte, payload []byte)
}

// encodeFrame returns the frame for encoded, the batch at height. An early batch can be replaced.
func (compressor *batchCompressor) encodeFrame(height proof.Height, encoded []byte) (kind byte, payload []byte) {
	if len(encoded) < minCompressedBatchBytes || len(encoded) > maxCompressedBatchBytes {
		return frameBatch, encoded
	}
	compressor.mutex.Lock()
	slot := &compressor.recent[height%compressedBatchCount]
	if slot.height < height || slot.height == height && !bytes.Equal(slot.encoded, encoded) {
		*slot = compressedBatch{height, encoded, sync.OnceValues(func() (byte, []byte) { return compressBatch(getEncoder, encoded) })}
	}
	cached := *slot
	compressor.mutex.Unlock()
	if cached.height != height {
		return compressBatch(getCatchUpEncoder, encoded)
	}
	return cached.getFrame()
}

func compressBatch(getEncoder func() (*zstd.Encoder, error), encoded []byte) (kind byte, payload []byte) {
	encoder, err := getEncoder()
	if err != nil {
		return frameBatch, encoded
	}
	return frameCompressedBatch, encoder.EncodeAll(encoded, nil)
}

// decompressFrame is the inverse of encodeFrame.
func decompressFrame(kind byte, payload []byte) ([]byte, error) {
	if kind == frameCompressedBatch {
		decoder, err := getDecoder()
		if err != nil {
			return nil, err
		}
		if payload, err = decoder.DecodeAll(payload, nil); err != nil {
			return nil, fmt.Errorf("%w: compressed batch: %w", canon.ErrMalformed, err)
		}
	}
	return payload, nil
}
