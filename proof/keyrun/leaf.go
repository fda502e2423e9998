package keyrun

import (
	"encoding/binary"
	"fmt"

	"github.com/vinterhall/vinterdb/proof/canon"
)

// A leaf ends with the entry that brings it to either limit.
const (
	MaxLeafEntries = 16
	fullLeafBytes  = 1024
)

const (
	removedFlag = 1
	newFlag     = 2
	flagCount   = 2
)

// LeafEntry is the state of one key in a BaseSection.
type LeafEntry struct {
	Key []byte
	// Version is the index of the row version that last changed the entry.
	Version uint64
	// IsRemoved marks a key that overrides older runs, but does not exist.
	IsRemoved bool
	// IsNew means that the key did not exist before the run's span.
	IsNew bool
}

// LeafWriter encodes one leaf after another. The zero value is an empty leaf.
type LeafWriter struct {
	encoded         []byte
	entryCount      int
	previousVersion uint64
}

// Add appends an entry and reports whether the leaf is full. sharedLength is the length of the longest prefix that its
// key shares with the previous one, even if that is in the previous leaf.
func (writer *LeafWriter) Add(entry LeafEntry, sharedLength int) (isFull bool) {
	if writer.entryCount == 0 {
		sharedLength = 0
	}
	header := uint64(sharedLength) << flagCount
	if entry.IsRemoved {
		header |= removedFlag
	}
	if entry.IsNew {
		header |= newFlag
	}
	encoded := binary.AppendUvarint(binary.AppendUvarint(writer.encoded, header), uint64(len(entry.Key)-sharedLength))
	writer.encoded = binary.AppendVarint(append(encoded, entry.Key[sharedLength:]...), int64(entry.Version-writer.previousVersion))
	writer.previousVersion = entry.Version
	writer.entryCount++
	return writer.entryCount == MaxLeafEntries || len(writer.encoded) >= fullLeafBytes
}

// Finish returns the leaf, which is valid until the next Add, and starts an empty one.
func (writer *LeafWriter) Finish() []byte {
	encoded := writer.encoded
	*writer = LeafWriter{encoded: encoded[:0]}
	return encoded
}

// LeafReader iterates over the entries of a leaf.
type LeafReader struct {
	// LeafEntry is the current entry. Next overwrites its Key.
	LeafEntry
	remaining   []byte
	isMalformed bool
}

// Reset moves the reader before the first entry of leaf.
func (reader *LeafReader) Reset(leaf []byte) {
	reader.Key, reader.Version, reader.remaining, reader.isMalformed = reader.Key[:0], 0, leaf, false
}

// cutUvarint returns a nil remainder if data does not start with a number.
func cutUvarint(data []byte) (number uint64, remainder []byte) {
	if len(data) > 0 && data[0] < 0x80 {
		return uint64(data[0]), data[1:]
	}
	number, length := binary.Uvarint(data)
	if length <= 0 {
		return 0, nil
	}
	return number, data[length:]
}

// Next advances to the next entry. After it returns false, check Err.
func (reader *LeafReader) Next() bool {
	if len(reader.remaining) == 0 {
		return false
	}
	header, data := cutUvarint(reader.remaining)
	suffixLength, data := cutUvarint(data)
	if header>>flagCount > uint64(len(reader.Key)) || suffixLength > uint64(len(data)) {
		reader.remaining, reader.isMalformed = nil, true
		return false
	}
	reader.Key = append(reader.Key[:header>>flagCount], data[:suffixLength]...)
	difference, data := cutUvarint(data[suffixLength:])
	reader.Version += difference>>1 ^ -(difference & 1)
	reader.IsRemoved, reader.IsNew = header&removedFlag != 0, header&newFlag != 0
	reader.remaining, reader.isMalformed = data, data == nil
	return data != nil
}

// Err returns the decoding error that ended the iteration.
func (reader *LeafReader) Err() error {
	if reader.isMalformed {
		return fmt.Errorf("%w: the leaf's entry after key=%x", canon.ErrMalformed, reader.Key)
	}
	return nil
}

// GetFirstKey returns the key of a leaf's first entry without copying it, or nil if that is malformed.
func GetFirstKey(leaf []byte) []byte {
	_, data := cutUvarint(leaf)
	length, data := cutUvarint(data)
	if length > uint64(len(data)) {
		return nil
	}
	return data[:length]
}
