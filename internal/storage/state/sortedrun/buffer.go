package sortedrun

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A record of a Buffer is a version of 8 bytes, a key length of 4 bytes and the key.
	recordHeaderBytes = 12
	// The chunks of a Buffer double from minBufferChunkBytes to maxBufferChunkBytes, except for one longer record.
	minBufferChunkBytes = 128
	maxBufferChunkBytes = 64 << 10
	// chunkPaddingBytes allows a load of 8 bytes from any offset of a key.
	chunkPaddingBytes = 8
)

// Buffer collects entries in any order. Its memory has no pointers and never moves. The zero value is empty.
type Buffer struct {
	fullChunks [][]byte
	lastChunk  []byte
	entryCount int
}

// Add copies an entry and returns the memory that it takes, which includes that for sorting it.
func (buffer *Buffer) Add(key []byte, version uint64) (addedBytes int) {
	length := recordHeaderBytes + len(key)
	if chunk := buffer.lastChunk; length+chunkPaddingBytes > cap(chunk)-len(chunk) {
		if len(chunk) > 0 {
			buffer.fullChunks = append(buffer.fullChunks, chunk)
		}
		buffer.lastChunk = make([]byte, 0, max(length+chunkPaddingBytes, minBufferChunkBytes, min(2*cap(chunk), maxBufferChunkBytes)))
	}
	start := len(buffer.lastChunk)
	buffer.lastChunk = buffer.lastChunk[:start+length]
	record := buffer.lastChunk[start:]
	binary.LittleEndian.PutUint64(record, version)
	binary.LittleEndian.PutUint32(record[8:], uint32(len(key)))
	copy(record[recordHeaderBytes:], key)
	buffer.entryCount++
	return length + 2*sortItemBytes
}

// Len returns the number of entries.
func (buffer *Buffer) Len() int { return buffer.entryCount }

// WriteRun sorts the entries, whose keys must be distinct, and writes them durably to path.
func (buffer *Buffer) WriteRun(fileSystem vfs.FS, path string, sorter *Sorter) error {
	return WriteFile(fileSystem, path, func(writer *Writer) error {
		for key, version := range sorter.Sort(buffer) {
			writer.Add(&Entry{Key: key, Version: version})
		}
		return nil
	})
}
