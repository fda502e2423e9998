package relay

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

const (
	// A smaller batch means little traffic, and compressing it would only add latency.
	minCompressedBatchBytes = 4 << 10
	// maxCompressedBatchBytes bounds what a frameCompressedBatch can make a subscriber allocate.
	maxCompressedBatchBytes = 8 << 20
	// The cache covers seconds of traffic. Streams behind it each compress for themselves, and many of them
	// would then never catch up.
	compressedBatchCount = 2048
	maxCachedInputBytes  = 64 << 20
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
	// recent ascends in height. inputBytes is the sum of its sizes.
	recent     []compressedBatch
	inputBytes int
}

type compressedBatch struct {
	header   proof.Header
	size     int
	getFrame func() (kind byte, payload []byte)
}

// encodeFrame returns the frame for an encoded batch.
func (compressor *batchCompressor) encodeFrame(encoded []byte) (kind byte, payload []byte) {
	if len(encoded) < minCompressedBatchBytes || len(encoded) > maxCompressedBatchBytes {
		return frameBatch, encoded
	}
	if getFrame := compressor.findOrAddBatch(encoded); getFrame != nil {
		return getFrame()
	}
	return compressBatch(getCatchUpEncoder, encoded)
}

// findOrAddBatch returns nil for a batch below the cached ones.
func (compressor *batchCompressor) findOrAddBatch(encoded []byte) (getFrame func() (byte, []byte)) {
	header := peekHeader(encoded)
	compressor.mutex.Lock()
	defer compressor.mutex.Unlock()
	index, found := slices.BinarySearchFunc(compressor.recent, header.Height, func(cached compressedBatch, height proof.Height) int {
		return cmp.Compare(cached.header.Height, height)
	})
	switch {
	case found && compressor.recent[index].header == header && compressor.recent[index].size <= len(encoded):
		return compressor.recent[index].getFrame
	case found && compressor.recent[index].header == header: // A payload may have been erased since.
		compressor.inputBytes -= compressor.recent[index].size
		compressor.recent = slices.Delete(compressor.recent, index, index+1)
	case !found && index == 0 && len(compressor.recent) > 0:
		return nil
	}
	// A batch that replaces an early one precedes it, so the search finds the replacement.
	getFrame = sync.OnceValues(func() (byte, []byte) { return compressBatch(getEncoder, encoded) })
	compressor.recent = slices.Insert(compressor.recent, index, compressedBatch{header, len(encoded), getFrame})
	compressor.inputBytes += len(encoded)
	for len(compressor.recent) > compressedBatchCount || compressor.inputBytes > maxCachedInputBytes {
		compressor.inputBytes -= compressor.recent[0].size
		compressor.recent[0] = compressedBatch{}
		compressor.recent = compressor.recent[1:]
	}
	return getFrame
}

func compressBatch(getEncoder func() (*zstd.Encoder, error), encoded []byte) (kind byte, payload []byte) {
	encoder, err := getEncoder()
	if err != nil {
		return frameBatch, encoded
	}
	return frameCompressedBatch, encoder.EncodeAll(encoded, nil)
}

// decompressFrame is the inverse of encodeFrame. Its result may use the memory of payload or of buffers.
func (buffers *frameBuffers) decompressFrame(kind byte, payload []byte) ([]byte, error) {
	if kind == frameCompressedBatch {
		decoder, err := getDecoder()
		if err != nil {
			return nil, err
		}
		if payload, err = decoder.DecodeAll(payload, buffers.decompressed[:0]); err != nil {
			return nil, fmt.Errorf("%w: compressed batch: %w", canon.ErrMalformed, err)
		}
		keepBuffer(&buffers.decompressed, payload)
	}
	return payload, nil
}
