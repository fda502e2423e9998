package durable

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

// A record is a big-endian uint32 payload length, a big-endian CRC-32C of that length and the
// payload, and the payload. The checksum covers the length, so a run of zeros is not a record.
const (
	RecordHeaderSize = 8
	ChecksumSize     = 4
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// AppendRecord appends one record whose payload is the concatenation of parts, below 4 GiB.
func AppendRecord(buffer []byte, parts ...[]byte) []byte {
	start := len(buffer)
	buffer = append(buffer, make([]byte, RecordHeaderSize)...)
	for _, part := range parts {
		buffer = append(buffer, part...)
	}
	SealRecord(buffer[start:])
	return buffer
}

// SealRecord fills the first RecordHeaderSize bytes of record, whose remainder is the payload. It
// lets a caller encode a payload in place.
func SealRecord(record []byte) {
	binary.BigEndian.PutUint32(record, uint32(len(record)-RecordHeaderSize))
	binary.BigEndian.PutUint32(record[4:], computeRecordChecksum(record))
}

func computeRecordChecksum(record []byte) uint32 {
	return crc32.Update(crc32.Checksum(record[:4], castagnoliTable), castagnoliTable, record[RecordHeaderSize:])
}

// DecodeRecord returns the payload of the first record of input and the bytes after that record.
// Both alias input. A truncated or damaged record is reported as ErrCorrupt.
func DecodeRecord(input []byte) (payload, remainder []byte, err error) {
	if len(input) < RecordHeaderSize {
		return nil, nil, fmt.Errorf("%w: record header has %d bytes, expected %d", ErrCorrupt, len(input), RecordHeaderSize)
	}
	size := RecordHeaderSize + int64(binary.BigEndian.Uint32(input))
	if size > int64(len(input)) {
		return nil, nil, fmt.Errorf("%w: record has %d bytes, expected %d", ErrCorrupt, len(input), size)
	}
	if expected, actual := binary.BigEndian.Uint32(input[4:]), computeRecordChecksum(input[:size]); expected != actual {
		return nil, nil, fmt.Errorf("%w: record checksum: expected %08x, actual %08x", ErrCorrupt, expected, actual)
	}
	return input[RecordHeaderSize:size:size], input[size:], nil
}

// ReadRecord reads the next record of a stream and returns its payload. It returns io.EOF at the
// end of the stream, and ErrCorrupt for a damaged record or a payload above maxPayloadSize.
func ReadRecord(reader io.Reader, maxPayloadSize int) ([]byte, error) {
	record := make([]byte, RecordHeaderSize)
	count, err := io.ReadFull(reader, record)
	if count == 0 {
		return nil, err
	}
	if err == nil {
		size := int64(binary.BigEndian.Uint32(record))
		if size > int64(maxPayloadSize) {
			return nil, fmt.Errorf("%w: record payload has %d bytes, expected at most %d", ErrCorrupt, size, maxPayloadSize)
		}
		record = append(record, make([]byte, size)...)
		count, err = io.ReadFull(reader, record[RecordHeaderSize:])
		count += RecordHeaderSize
	}
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, err
	}
	payload, _, err := DecodeRecord(record[:count])
	return payload, err
}

// AppendChecksum appends the CRC-32C of buffer[start:]. It suits fixed-size entries, which need no length.
func AppendChecksum(buffer []byte, start int) []byte {
	return binary.BigEndian.AppendUint32(buffer, crc32.Checksum(buffer[start:], castagnoliTable))
}

// VerifyChecksum checks an entry that AppendChecksum completed and returns it without the checksum.
func VerifyChecksum(entry []byte) ([]byte, error) {
	if len(entry) < ChecksumSize {
		return nil, fmt.Errorf("%w: entry has %d bytes, expected at least %d", ErrCorrupt, len(entry), ChecksumSize)
	}
	content := entry[:len(entry)-ChecksumSize]
	if expected, actual := binary.BigEndian.Uint32(entry[len(content):]), crc32.Checksum(content, castagnoliTable); expected != actual {
		return nil, fmt.Errorf("%w: entry checksum: expected %08x, actual %08x", ErrCorrupt, expected, actual)
	}
	return content, nil
}
