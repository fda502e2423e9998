// Package sortedrun implements runs: immutable sets of index entries in ascending order of key. It writes, searches
// and merges them, and sorts entries into them. docs/internals/indexes.md specifies the format.
//
// A run is a B+ tree that is written bottom-up in one pass, so its root is its last block. Its bytes depend only on its
// entries and on whether it has filters. Every block has a checksum and is read with one ReadAt.
package sortedrun

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/bits"
)

const (
	// BlockBytes bounds a block, unless its first minBlockEntryCount entries exceed that.
	BlockBytes         = 4096
	minBlockEntryCount = 4
	// maxBlockEntryCount keeps the filters of minBlockEntryCount leaves within one branch of BlockBytes.
	maxBlockEntryCount = 512
	// A restart point is an entry that is encoded without reference to the one before.
	leafRestartInterval   = 16
	branchRestartInterval = 4

	restartBytes, checksumBytes = 2, 4
	maxEntryOverhead            = 4*binary.MaxVarintLen32 + restartBytes

	removedFlag  = 1
	hasValueFlag = 2
	flagCount    = 2
)

var (
	castagnoli        = crc32.MakeTable(crc32.Castagnoli)
	errMalformedBlock = errors.New("the block is malformed")
)

// Entry is the state of one key.
type Entry struct {
	Key []byte
	// Version is the index of the row version since which this state has held.
	Version uint64
	// IsRemoved marks a key that overrides the entries of older runs, but does not exist.
	IsRemoved bool
	// IsNew means that the key did not exist before the run's changes, so that its removal overrides nothing.
	IsNew bool
	Value []byte
}

// computeChecksum covers the block's offset in its run, so that a block at another offset is invalid.
func computeChecksum(content []byte, offset uint64) uint32 {
	return crc32.Update(uint32(offset), castagnoli, content)
}

// CountSharedBytes returns the length of the longest common prefix.
func CountSharedBytes(left, right []byte) (length int) {
	limit := min(len(left), len(right))
	for ; length+8 <= limit; length += 8 {
		if difference := binary.LittleEndian.Uint64(left[length:]) ^ binary.LittleEndian.Uint64(right[length:]); difference != 0 {
			return length + bits.TrailingZeros64(difference)/8
		}
	}
	for length < limit && left[length] == right[length] {
		length++
	}
	return length
}

// blockBuilder encodes one block after another.
type blockBuilder struct {
	entries, restarts []byte
	entryCount        int
	restartInterval   int // A power of two.
	maxVersion        uint64
	// lastKey outlasts the block.
	lastKey     []byte
	lastVersion uint64
}

func (block *blockBuilder) hasRoomFor(entry *Entry) bool {
	const trailerBytes = restartBytes + checksumBytes
	length := len(block.entries) + len(block.restarts) + len(entry.Key) + len(entry.Value) + maxEntryOverhead + trailerBytes
	return length <= BlockBytes && block.entryCount < maxBlockEntryCount || block.entryCount < minBlockEntryCount
}

// addEntry takes the length of the prefix that entry.Key shares with lastKey.
func (block *blockBuilder) addEntry(entry *Entry, sharedLength int) {
	block.lastKey = append(block.lastKey[:sharedLength], entry.Key[sharedLength:]...)
	if block.entryCount&(block.restartInterval-1) == 0 {
		block.restarts = binary.LittleEndian.AppendUint16(block.restarts, uint16(len(block.entries)))
		sharedLength, block.lastVersion = 0, 0
	}
	suffix := entry.Key[sharedLength:]
	header := uint64(len(suffix)) << flagCount
	if entry.IsRemoved {
		header |= removedFlag
	}
	if len(entry.Value) > 0 {
		header |= hasValueFlag
	}
	prefixHeader := uint64(sharedLength) << 1
	if entry.IsNew {
		prefixHeader++
	}
	encoded := binary.AppendUvarint(binary.AppendUvarint(block.entries, prefixHeader), header)
	encoded = binary.AppendVarint(append(encoded, suffix...), int64(entry.Version-block.lastVersion))
	if len(entry.Value) > 0 {
		encoded = append(binary.AppendUvarint(encoded, uint64(len(entry.Value))), entry.Value...)
	}
	block.entries, block.lastVersion, block.maxVersion = encoded, entry.Version, max(block.maxVersion, entry.Version)
	block.entryCount++
}

// finishBlock returns the encoded block, which is valid until the next addEntry.
func (block *blockBuilder) finishBlock(offset uint64) []byte {
	encoded := binary.LittleEndian.AppendUint16(append(block.entries, block.restarts...), uint16(len(block.restarts)/restartBytes))
	encoded = binary.LittleEndian.AppendUint32(encoded, computeChecksum(encoded, offset))
	block.entries, block.restarts, block.entryCount, block.maxVersion = encoded[:0], block.restarts[:0], 0, 0
	return encoded
}

// blockCursor is a position in one block. Its methods return false at either end and if they set isMalformed.
type blockCursor struct {
	// Entry.Key is a buffer of the cursor, and Entry.Value aliases buffer.
	Entry
	// entries and restarts alias buffer, which holds the block at location.
	buffer, entries, restarts []byte
	location                  blockLocation
	// start and end delimit Entry in entries. nextRestart is the number of restart points before end.
	start, end, nextRestart int
	nextRestartOffset       int
	isMalformed             bool
}

func (block *blockCursor) parseTrailer() bool {
	countOffset := len(block.buffer) - checksumBytes - restartBytes
	restartsOffset := countOffset - restartBytes*int(binary.LittleEndian.Uint16(block.buffer[countOffset:]))
	if restartsOffset <= 0 || restartsOffset == countOffset {
		return false
	}
	block.entries, block.restarts = block.buffer[:restartsOffset], block.buffer[restartsOffset:countOffset]
	return block.getRestartOffset(0) == 0
}

func (block *blockCursor) countRestarts() int { return len(block.restarts) / restartBytes }

// getRestartOffset returns the end of the entries for the restart point after the last.
func (block *blockCursor) getRestartOffset(restart int) int {
	if restart >= block.countRestarts() {
		return len(block.entries)
	}
	return int(binary.LittleEndian.Uint16(block.restarts[restartBytes*restart:]))
}

// readUvarint returns an offset beyond data if there is no valid number.
func readUvarint(data []byte, offset int) (number uint64, nextOffset int) {
	for shift := uint(0); uint(offset) < uint(len(data)) && shift < 64; shift += 7 {
		digit := data[offset]
		number, offset = number|uint64(digit&0x7f)<<shift, offset+1
		if digit < 0x80 {
			return number, offset
		}
	}
	return 0, len(data) + 1
}

func (block *blockCursor) markMalformed() bool {
	block.isMalformed = true
	return false
}

func (block *blockCursor) moveToNext() bool {
	entries, offset := block.entries, block.end
	if offset == len(entries) {
		return false
	}
	if offset == block.nextRestartOffset {
		block.nextRestart++
		block.Key, block.Version, block.nextRestartOffset = block.Key[:0], 0, block.getRestartOffset(block.nextRestart)
	}
	prefixHeader, offset := readUvarint(entries, offset)
	header, offset := readUvarint(entries, offset)
	sharedLength, suffixLength := prefixHeader>>1, header>>flagCount
	if offset > len(entries) || sharedLength > uint64(len(block.Key)) || suffixLength > uint64(len(entries)-offset) {
		return block.markMalformed()
	}
	block.Key = append(block.Key[:sharedLength], entries[offset:offset+int(suffixLength)]...)
	difference, offset := readUvarint(entries, offset+int(suffixLength))
	block.Version += difference>>1 ^ -(difference & 1)
	block.IsRemoved, block.IsNew, block.Value = header&removedFlag != 0, prefixHeader&1 != 0, nil
	if header&hasValueFlag != 0 {
		var valueLength uint64
		if valueLength, offset = readUvarint(entries, offset); offset > len(entries) || valueLength > uint64(len(entries)-offset) {
			return block.markMalformed()
		}
		block.Value, offset = entries[offset:offset+int(valueLength)], offset+int(valueLength)
	}
	block.start, block.end = block.end, offset
	return offset <= len(entries) || block.markMalformed()
}

func (block *blockCursor) moveToRestart(restart int) bool {
	offset := block.getRestartOffset(restart)
	block.end, block.nextRestart, block.nextRestartOffset = offset, restart, offset
	return offset < len(block.entries) && block.moveToNext() || block.markMalformed()
}

// moveBefore moves to the entry that ends at offset, which is not before the given restart point.
func (block *blockCursor) moveBefore(offset, restart int) bool {
	isValid := block.moveToRestart(restart)
	for isValid && block.end < offset {
		isValid = block.moveToNext()
	}
	return isValid && block.end == offset || block.markMalformed()
}

func (block *blockCursor) moveToLast() bool {
	return block.moveBefore(len(block.entries), block.countRestarts()-1)
}

func (block *blockCursor) moveToPrevious() bool {
	restart := block.nextRestart - 1
	if block.start == block.getRestartOffset(restart) {
		restart--
	}
	return restart >= 0 && block.moveBefore(block.start, restart)
}

func (block *blockCursor) getRestartKey(restart int) []byte {
	header, offset := readUvarint(block.entries, block.getRestartOffset(restart)+1) // The first header is one byte.
	if offset > len(block.entries) || header>>flagCount > uint64(len(block.entries)-offset) {
		block.markMalformed()
		return nil
	}
	return block.entries[offset : offset+int(header>>flagCount)]
}

// seekKey moves to the first entry at or after key. Without one, it stops on the last entry.
func (block *blockCursor) seekKey(key []byte) bool {
	restart := 0
	for end := block.countRestarts(); restart+1 < end; {
		if middle := (restart + end) / 2; bytes.Compare(block.getRestartKey(middle), key) <= 0 {
			restart = middle
		} else {
			end = middle
		}
	}
	isValid := block.moveToRestart(restart)
	for isValid && bytes.Compare(block.Key, key) < 0 {
		isValid = block.moveToNext()
	}
	return isValid
}
