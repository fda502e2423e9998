package sortedrun

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
)

// Writer encodes one run after another. The first error makes later calls no-ops and is returned by Finish.
type Writer struct {
	// Output may modify the slices that it receives.
	Output io.Writer
	// HasFilters gives each leaf a filter, by which Cursor.Find seldom reads a leaf that lacks its key.
	HasFilters bool

	leaf blockBuilder
	// branches starts with the parent of leaf.
	branches   []*blockBuilder
	leafHashes []uint64
	summary    Summary
	err        error
}

// Add appends an entry, whose key must be above the previous one.
func (writer *Writer) Add(entry *Entry) {
	leaf, key := &writer.leaf, entry.Key
	sharedLength := CountSharedBytes(leaf.lastKey, key)
	if writer.summary.EntryCount == 0 {
		leaf.restartInterval, writer.summary.firstPrefix = leafRestartInterval, bytes.Clone(cutBound(key))
	} else if sharedLength == len(key) || sharedLength < len(leaf.lastKey) && key[sharedLength] < leaf.lastKey[sharedLength] {
		writer.err = fmt.Errorf("write run: key=%x is not above the previous key=%x", string(key), leaf.lastKey)
		return
	}
	if !leaf.hasRoomFor(entry) {
		writer.flushBlock(leaf, 0)
	}
	leaf.addEntry(entry, sharedLength)
	if writer.HasFilters {
		writer.leafHashes = append(writer.leafHashes, HashKey(key))
	}
	writer.summary.EntryCount++
	if entry.IsRemoved {
		writer.summary.RemovedCount++
	}
}

// Err returns the first error.
func (writer *Writer) Err() error { return writer.err }

func (writer *Writer) writeBlock(block *blockBuilder) blockLocation {
	offset := writer.summary.Length
	encoded := block.finishBlock(offset)
	if writer.err == nil {
		_, writer.err = writer.Output.Write(encoded)
	}
	writer.summary.Length += uint64(len(encoded))
	return blockLocation{offset, uint64(len(encoded))}
}

// flushBlock writes a block and adds its entry to the branch at parentIndex.
func (writer *Writer) flushBlock(block *blockBuilder, parentIndex int) {
	reference := Entry{Key: block.lastKey, Version: block.maxVersion}
	location := writer.writeBlock(block)
	// The block's buffer is free until its next entry.
	reference.Value = appendFilter(binary.AppendUvarint(binary.AppendUvarint(block.entries, location.offset), location.length), writer.leafHashes)
	writer.leafHashes = writer.leafHashes[:0]
	if parentIndex == len(writer.branches) {
		writer.branches = append(writer.branches, &blockBuilder{restartInterval: branchRestartInterval})
	}
	parent := writer.branches[parentIndex]
	if !parent.hasRoomFor(&reference) {
		writer.flushBlock(parent, parentIndex+1)
	}
	parent.addEntry(&reference, CountSharedBytes(parent.lastKey, reference.Key))
}

// Finish completes the run and starts the next. A run without entries has no bytes.
func (writer *Writer) Finish() (Summary, error) {
	if writer.summary.EntryCount == 0 {
		return Summary{}, writer.err
	}
	root := &writer.leaf
	for index := 0; index < len(writer.branches); index++ {
		writer.flushBlock(root, index)
		root = writer.branches[index]
	}
	maxVersion := root.maxVersion
	rootLength := writer.writeBlock(root).length
	summary := writer.summary
	summary.MaxVersion, summary.rootLength, summary.levelCount = maxVersion, rootLength, 1+len(writer.branches)
	summary.lastPrefix = bytes.Clone(cutBound(writer.leaf.lastKey))
	writer.summary, writer.branches, writer.leafHashes, writer.leaf.lastKey = Summary{}, nil, writer.leafHashes[:0], writer.leaf.lastKey[:0]
	return summary, writer.err
}
