package wire

import (
	"bytes"
	"encoding/binary"
)

// First bytes of packets and of length-encoded integers.
const (
	markerOK           = 0x00
	markerAuthMoreData = 0x01
	markerNull         = 0xfb
	markerLocalFile    = 0xfb
	markerUint16       = 0xfc
	markerUint24       = 0xfd
	markerUint64       = 0xfe
	markerEOF          = 0xfe
	markerAuthSwitch   = 0xfe
	markerError        = 0xff
)

func appendLength(buffer []byte, value uint64) []byte {
	switch {
	case value < markerNull:
		return append(buffer, byte(value))
	case value < 1<<16:
		return appendFixed(append(buffer, markerUint16), value, 2)
	case value < 1<<24:
		return appendFixed(append(buffer, markerUint24), value, 3)
	default:
		return appendFixed(append(buffer, markerUint64), value, 8)
	}
}

// appendFixed appends the low size bytes of value in little-endian order.
func appendFixed(buffer []byte, value uint64, size int) []byte {
	return binary.LittleEndian.AppendUint64(buffer, value)[:len(buffer)+size]
}

func appendLengthPrefixed[T string | []byte](buffer []byte, value T) []byte {
	return append(appendLength(buffer, uint64(len(value))), value...)
}

func appendNullTerminated[T string | []byte](buffer []byte, value T) []byte {
	return append(append(buffer, value...), 0)
}

// payloadReader decodes the fields of one packet. After reading past the end it
// sets isMalformed and returns zero values, so callers check once.
type payloadReader struct {
	remaining   []byte
	isMalformed bool
}

func (reader *payloadReader) readBytes(size uint64) []byte {
	if size > uint64(len(reader.remaining)) {
		reader.remaining, reader.isMalformed = nil, true
		return nil
	}
	value := reader.remaining[:size:size]
	reader.remaining = reader.remaining[size:]
	return value
}

// readFixed reads a little-endian integer of at most 8 bytes.
func (reader *payloadReader) readFixed(size int) (value uint64) {
	encoded := reader.readBytes(uint64(size))
	if len(encoded) == 8 {
		return binary.LittleEndian.Uint64(encoded)
	}
	for index, part := range encoded {
		value |= uint64(part) << (8 * index)
	}
	return value
}

func (reader *payloadReader) readLengthPrefixed() []byte {
	size := reader.readFixed(1)
	switch size {
	case markerUint16:
		size = reader.readFixed(2)
	case markerUint24:
		size = reader.readFixed(3)
	case markerUint64:
		size = reader.readFixed(8)
	}
	return reader.readBytes(size)
}

// readNullTerminated also accepts the end of the packet as the terminator,
// because some clients omit the last one.
func (reader *payloadReader) readNullTerminated() string {
	var value []byte
	value, reader.remaining, _ = bytes.Cut(reader.remaining, []byte{0})
	return string(value)
}
