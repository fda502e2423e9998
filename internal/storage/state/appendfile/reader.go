package appendfile

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/vinterhall/vinterdb/internal/base/cpucache"
)

const uncachedWindowSize = 16 * BlockSize

// Reader reads a File sequentially. The caller must stay within the appended bytes.
type Reader struct {
	// IsCacheOnly makes a read that needs I/O fail with ErrNotCached.
	IsCacheOnly bool

	file *File
	// startOffset is the first value of offset.
	startOffset, offset uint64
	window              []byte    // Starts at offset.
	stream              io.Reader // Replaces file.
	// buffer holds every window of an uncached or stream reader.
	buffer []byte
}

// NewReader returns a reader at offset.
func (file *File) NewReader(offset uint64) Reader {
	return Reader{file: file, startOffset: offset, offset: offset}
}

// NewUncachedReader returns a reader of flushed bytes that neither consults nor fills the cache.
func (file *File) NewUncachedReader(offset uint64) Reader {
	return Reader{file: file, offset: offset, buffer: make([]byte, uncachedWindowSize)}
}

// NewStreamReader returns a reader of bytes that are not in a file yet.
func NewStreamReader(stream io.Reader) Reader {
	return Reader{stream: stream, buffer: make([]byte, uncachedWindowSize)}
}

// Offset returns the offset of the next byte.
func (reader *Reader) Offset() uint64 { return reader.offset }

// Skip advances by length bytes without reading them.
func (reader *Reader) Skip(length uint64) {
	reader.offset += length
	reader.window = reader.window[min(length, uint64(len(reader.window))):]
}

// fillWindow reads ahead by expectedLength or, if that is more, by as many bytes as the reader has passed.
func (reader *Reader) fillWindow(expectedLength uint64) (err error) {
	switch {
	case len(reader.window) > 0:
	case reader.stream != nil:
		reader.window, err = readStreamWindow(reader.stream, reader.buffer)
	case reader.buffer != nil:
		reader.window, err = reader.file.readUncachedWindow(reader.offset, reader.buffer)
	default:
		reader.window, err = reader.file.readWindow(reader.offset, max(expectedLength, reader.offset-reader.startOffset), reader.IsCacheOnly)
	}
	return err
}

func readStreamWindow(stream io.Reader, window []byte) ([]byte, error) {
	length, err := io.ReadAtLeast(stream, window, 1)
	return window[:length], err
}

// PrefetchBytes starts loading the next length bytes into the CPU cache, as far as they lie in one block. If that
// block must be read from the disk, the same read takes the rest of readLength bytes.
func (reader *Reader) PrefetchBytes(length int, readLength uint64) error {
	err := reader.fillWindow(readLength)
	cpucache.PrefetchBytes(reader.window[:min(length, len(reader.window))])
	return err
}

// ReadBytes returns the next length bytes. The result is immutable and stays valid; it aliases a
// cached block unless it spans several. That of an uncached or stream reader is valid only until the next read.
func (reader *Reader) ReadBytes(length uint64) ([]byte, error) {
	// A damaged length must fail at the end of the file, not in the allocator.
	const maxPreallocation = 8 << 20
	if length == 0 {
		return nil, nil
	}
	if err := reader.fillWindow(length); err != nil {
		return nil, err
	}
	if length > uint64(len(reader.window)) {
		return reader.AppendBytes(make([]byte, 0, min(length, maxPreallocation)), length)
	}
	result := reader.window[:length:length]
	reader.Skip(length)
	return result, nil
}

// AppendBytes appends the next length bytes to buffer.
func (reader *Reader) AppendBytes(buffer []byte, length uint64) ([]byte, error) {
	for length > 0 {
		if err := reader.fillWindow(length); err != nil {
			return nil, err
		}
		chunkLength := min(length, uint64(len(reader.window)))
		buffer, length = append(buffer, reader.window[:chunkLength]...), length-chunkLength
		reader.Skip(chunkLength)
	}
	return buffer, nil
}

// ReadUvarint reads an unsigned LEB128 number.
func (reader *Reader) ReadUvarint() (uint64, error) {
	if value, length := binary.Uvarint(reader.window); length > 0 {
		reader.Skip(uint64(length))
		return value, nil
	}
	var value uint64
	for shift := 0; shift < 64; shift += 7 {
		if err := reader.fillWindow(1); err != nil {
			return 0, err
		}
		next := reader.window[0]
		reader.Skip(1)
		value |= uint64(next&0x7f) << shift
		if next < 0x80 {
			return value, nil
		}
	}
	return 0, fmt.Errorf("%w: uvarint before offset=%d overflows", ErrCorrupt, reader.offset)
}
