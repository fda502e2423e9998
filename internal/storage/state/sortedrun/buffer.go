// Package sortedrun is an external merge sort of index entries. A run is a file of durable records, each with
// consecutive entries: the length of the prefix that the key shares with the one before, the rest as bytes, and the
// difference of their version indexes as a varint.
package sortedrun

import (
	"encoding/binary"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof/canon"
)

const (
	recordBytes = 32 << 10
	prefixBytes = 16
)

// keyPrefix is the first prefixBytes of a key. It decides most comparisons without a cache miss.
type keyPrefix struct{ high, low uint64 }

func newKeyPrefix(key []byte) keyPrefix {
	if len(key) >= prefixBytes {
		return keyPrefix{binary.BigEndian.Uint64(key), binary.BigEndian.Uint64(key[8:])}
	}
	var padded [prefixBytes]byte
	copy(padded[:], key)
	return keyPrefix{binary.BigEndian.Uint64(padded[:]), binary.BigEndian.Uint64(padded[8:])}
}

func (prefix keyPrefix) isBefore(other keyPrefix) bool {
	return prefix.high < other.high || prefix.high == other.high && prefix.low < other.low
}

type bufferedEntry struct {
	prefix           keyPrefix
	version          uint64
	keyStart, keyEnd uint32
}

// Buffer collects the entries of one run, with less than 4 GiB of keys. The zero value is empty.
type Buffer struct {
	entries, scratch []bufferedEntry
	keys             []byte
}

// Add copies an entry and returns the memory that it takes.
func (buffer *Buffer) Add(key []byte, version uint64) (addedBytes int) {
	const entryBytes = 2 * 32 // With its copy in scratch.
	start := len(buffer.keys)
	buffer.keys = append(buffer.keys, key...)
	buffer.entries = append(buffer.entries, bufferedEntry{newKeyPrefix(key), version, uint32(start), uint32(len(buffer.keys))})
	return len(key) + entryBytes
}

// Reset empties the buffer and keeps its memory.
func (buffer *Buffer) Reset() { buffer.entries, buffer.keys = buffer.entries[:0], buffer.keys[:0] }

// WriteRun sorts the entries and writes them durably to path.
func (buffer *Buffer) WriteRun(fileSystem vfs.FS, path string) error {
	buffer.sortEntries()
	return writeRun(fileSystem, path, func(add Visitor) error {
		for _, entry := range buffer.entries {
			if err := add(buffer.keys[entry.keyStart:entry.keyEnd], entry.version); err != nil {
				return err
			}
		}
		return nil
	})
}

// Visitor receives an entry whose key is valid during the call.
type Visitor func(key []byte, version uint64) error

func countSharedBytes(left, right []byte) (length int) {
	for length < min(len(left), len(right)) && left[length] == right[length] {
		length++
	}
	return length
}

func writeRun(fileSystem vfs.FS, path string, addEntries func(add Visitor) error) error {
	return durable.StreamFile(fileSystem, path, func(output io.Writer) error {
		record := make([]byte, durable.RecordHeaderSize, 2*recordBytes)
		flushRecord := func() error {
			durable.SealRecord(record)
			_, err := output.Write(record)
			record = record[:durable.RecordHeaderSize]
			return err
		}
		var previousKey []byte
		var previousVersion uint64
		err := addEntries(func(key []byte, version uint64) error {
			sharedLength := countSharedBytes(previousKey, key)
			record = canon.AppendVarint(canon.AppendBytes(canon.AppendCount(record, sharedLength), key[sharedLength:]), int64(version-previousVersion))
			previousKey, previousVersion = append(previousKey[:sharedLength], key[sharedLength:]...), version
			if len(record) < recordBytes {
				return nil
			}
			return flushRecord()
		})
		if err != nil {
			return err
		}
		return flushRecord()
	})
}
