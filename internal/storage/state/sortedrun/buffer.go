package sortedrun

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const prefixBytes = 16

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

// WriteRun sorts the entries, whose keys must be distinct, and writes them durably to path.
func (buffer *Buffer) WriteRun(fileSystem vfs.FS, path string) error {
	buffer.sortEntries()
	return WriteFile(fileSystem, path, func(writer *Writer) error {
		for _, entry := range buffer.entries {
			writer.Add(&Entry{Key: buffer.keys[entry.keyStart:entry.keyEnd], Version: entry.version})
		}
		return nil
	})
}
