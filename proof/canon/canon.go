// Package canon implements the primitives of VinterDB's canonical binary encoding.
//
// Each value has exactly one accepted encoding, so equal values always hash equally:
//
//   - uvarint: unsigned LEB128 in its shortest form
//   - varint: zigzag, then uvarint
//   - uint32, uint64: fixed width, big-endian
//   - bool: one byte, 0 or 1
//   - bytes, string: a uvarint length, then the content
package canon

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
)

// ErrMalformed is wrapped by every error that a Reader reports.
var ErrMalformed = errors.New("malformed encoding")

// AppendUvarint appends value as a shortest-form unsigned LEB128 number.
func AppendUvarint[T ~uint8 | ~uint16 | ~uint32 | ~uint64](buffer []byte, value T) []byte {
	return binary.AppendUvarint(buffer, uint64(value))
}

// AppendVarint appends value in zigzag form.
func AppendVarint[T ~int32 | ~int64](buffer []byte, value T) []byte {
	return binary.AppendVarint(buffer, int64(value))
}

// AppendCount appends the element count of a list. Reader.ReadCount is its inverse.
func AppendCount(buffer []byte, count int) []byte {
	return binary.AppendUvarint(buffer, uint64(count))
}

// AppendUint32 appends value as four big-endian bytes.
func AppendUint32[T ~uint32](buffer []byte, value T) []byte {
	return binary.BigEndian.AppendUint32(buffer, uint32(value))
}

// AppendUint64 appends value as eight big-endian bytes.
func AppendUint64[T ~uint64](buffer []byte, value T) []byte {
	return binary.BigEndian.AppendUint64(buffer, uint64(value))
}

// AppendBool appends 1 for true and 0 for false.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// AppendBytes appends the length of value and then its content.
func AppendBytes(buffer, value []byte) []byte {
	return append(AppendCount(buffer, len(value)), value...)
}

// AppendString appends the length of value and then its content.
func AppendString[T ~string](buffer []byte, value T) []byte {
	return append(AppendCount(buffer, len(value)), value...)
}

// Reader decodes untrusted input. After the first error every method returns a zero value, so a
// decoder reads all of its fields and checks Finish or Err once. Returned slices alias the input.
type Reader struct {
	input  []byte
	offset int
	err    error
}

// NewReader returns a Reader by value, so that it can stay on the caller's stack.
func NewReader(input []byte) Reader { return Reader{input: input} }

// Err returns the first error.
func (reader *Reader) Err() error { return reader.err }

// Offset returns the number of bytes consumed.
func (reader *Reader) Offset() int { return reader.offset }

// Remaining returns the number of unread bytes. It is 0 after an error.
func (reader *Reader) Remaining() int { return len(reader.input) - reader.offset }

// Failf records an error, unless one is already recorded. Decoders call it for invalid field values.
func (reader *Reader) Failf(format string, arguments ...any) {
	if reader.err == nil {
		reader.err = fmt.Errorf("%w at offset %d: %s", ErrMalformed, reader.offset, fmt.Sprintf(format, arguments...))
		reader.input = reader.input[:reader.offset]
	}
}

// Finish returns the first error, or an error if unread bytes remain.
func (reader *Reader) Finish() error {
	if reader.Remaining() > 0 {
		reader.Failf("%d trailing bytes", reader.Remaining())
	}
	return reader.err
}

// ReadRaw returns the next length bytes, with the capacity limited to length.
func (reader *Reader) ReadRaw(length int) []byte {
	if length < 0 || length > reader.Remaining() {
		reader.Failf("expected %d bytes, %d remain", length, reader.Remaining())
		return nil
	}
	start := reader.offset
	reader.offset += length
	return reader.input[start:reader.offset:reader.offset]
}

// ReadInto fills destination, typically a fixed-size array such as a hash.
func (reader *Reader) ReadInto(destination []byte) {
	copy(destination, reader.ReadRaw(len(destination)))
}

// ReadUint8 reads one byte.
func (reader *Reader) ReadUint8() uint8 {
	if content := reader.ReadRaw(1); content != nil {
		return content[0]
	}
	return 0
}

// ReadUint32 reads four big-endian bytes.
func (reader *Reader) ReadUint32() uint32 {
	if content := reader.ReadRaw(4); content != nil {
		return binary.BigEndian.Uint32(content)
	}
	return 0
}

// ReadUint64 reads eight big-endian bytes.
func (reader *Reader) ReadUint64() uint64 {
	if content := reader.ReadRaw(8); content != nil {
		return binary.BigEndian.Uint64(content)
	}
	return 0
}

// ReadBool reads one byte and rejects values other than 0 and 1.
func (reader *Reader) ReadBool() bool {
	value := reader.ReadUint8()
	if value > 1 {
		reader.Failf("bool=%d, expected 0 or 1", value)
	}
	return value == 1
}

// ReadUvarint reads an unsigned LEB128 number and rejects all but the shortest form.
func (reader *Reader) ReadUvarint() uint64 {
	unread := reader.input[reader.offset:]
	if len(unread) > 0 && unread[0] < 0x80 {
		reader.offset++
		return uint64(unread[0])
	}
	value, length := binary.Uvarint(unread)
	if length <= 0 || unread[length-1] == 0 {
		reader.Failf("uvarint is truncated, overflows or is not in its shortest form")
		return 0
	}
	reader.offset += length
	return value
}

// ReadUvarint32 reads a uvarint that must fit in 32 bits.
func (reader *Reader) ReadUvarint32() uint32 {
	value := reader.ReadUvarint()
	if value > math.MaxUint32 {
		reader.Failf("uvarint=%d exceeds 32 bits", value)
		return 0
	}
	return uint32(value)
}

// ReadVarint reads a zigzag-encoded number.
func (reader *Reader) ReadVarint() int64 {
	value := reader.ReadUvarint()
	return int64(value>>1) ^ -int64(value&1)
}

// ReadCount reads the element count of a list whose elements take at least minimumElementSize
// bytes. It rejects a count that the remaining input cannot hold, which bounds the caller's allocation.
func (reader *Reader) ReadCount(minimumElementSize int) int {
	count := reader.ReadUvarint()
	remaining := uint64(reader.Remaining())
	if count > remaining || count*uint64(minimumElementSize) > remaining {
		reader.Failf("count=%d does not fit in the remaining %d bytes", count, remaining)
		return 0
	}
	return int(count)
}

// ReadBytes reads a length-prefixed byte string.
func (reader *Reader) ReadBytes() []byte {
	if unread := reader.input[reader.offset:]; len(unread) > 0 && int(unread[0]) < min(len(unread), 0x80) {
		end := 1 + int(unread[0])
		reader.offset += end
		return unread[1:end:end]
	}
	return reader.ReadRaw(reader.ReadCount(1))
}

// ReadString reads a length-prefixed byte string and copies it.
func (reader *Reader) ReadString() string { return string(reader.ReadBytes()) }
