// Package keyrun defines and verifies the key index, which proves that a key is absent or that a
// key range is complete.
//
// The index is the set of all primary keys and secondary index entries ever written, each with the
// height of its first write. It consists of immutable runs over consecutive spans of heights. A run
// has one section per table index; a section is a Merkle tree over blocks of sorted entries.
// proof.Statement.KeyIndexRoot commits to the list of runs. From format version 4, base runs replace the older ones.
package keyrun

import (
	"cmp"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	prefixKeyIndexRoot = 0x09
	// A verifier that knows no base runs must not take the remaining runs for the whole index.
	prefixKeyIndexRootWithBases = 0x0d
)

// A block ends with the entry that brings it to either limit. One leaf hash per block instead of
// per entry makes hashing a minor part of a merge.
const (
	maxBlockEntries = 32
	fullBlockBytes  = 1024
)

// Run describes the entries that the intervals from FirstHeight to LastHeight added.
type Run struct {
	FirstHeight  proof.Height `json:"first_height"`
	LastHeight   proof.Height `json:"last_height"`
	SectionCount uint64       `json:"section_count"`
	SectionRoot  proof.Hash   `json:"section_root"`
}

// HashRuns returns the KeyIndexRoot for the base runs in effect and the runs that end above them, each in ascending order of height.
func HashRuns(baseRuns []BaseRun, runs []Run) proof.Hash {
	var buffer []byte
	prefix := byte(prefixKeyIndexRoot)
	if len(baseRuns) > 0 {
		prefix, buffer = prefixKeyIndexRootWithBases, AppendBaseRuns(nil, baseRuns)
	}
	buffer = canon.AppendCount(buffer, len(runs))
	for _, run := range runs {
		buffer = canon.AppendUvarint(buffer, run.FirstHeight)
		buffer = canon.AppendUvarint(buffer, run.LastHeight)
		buffer = canon.AppendUvarint(buffer, run.SectionCount)
		buffer = append(buffer, run.SectionRoot[:]...)
	}
	return merkle.HashWithPrefix(prefix, buffer)
}

// SectionID names one index of one table.
type SectionID struct {
	Table table.ID      `json:"table"`
	Index table.IndexID `json:"index"`
}

// Compare defines the order of a run's sections.
func (id SectionID) Compare(other SectionID) int {
	return cmp.Or(cmp.Compare(id.Table, other.Table), cmp.Compare(id.Index, other.Index))
}

// Section describes a run's entries for one index. Separate trees keep the keys of other tables out
// of a proof.
type Section struct {
	SectionID
	// CompletesIndex is set in exactly one run per secondary index: the one that adds the last entries
	// of versions older than the index. Runs before it do not cover the index.
	CompletesIndex bool       `json:"completes_index"`
	BlockCount     uint64     `json:"block_count"`
	BlockRoot      proof.Hash `json:"block_root"`
}

// Append appends the canonical encoding.
func (section Section) Append(buffer []byte) []byte {
	buffer = canon.AppendUvarint(buffer, section.Table)
	buffer = canon.AppendUvarint(buffer, section.Index)
	buffer = canon.AppendBool(buffer, section.CompletesIndex)
	buffer = canon.AppendUvarint(buffer, section.BlockCount)
	return append(buffer, section.BlockRoot[:]...)
}

// ReadSection is the inverse of Section.Append.
func ReadSection(reader *canon.Reader) Section {
	id := SectionID{table.ID(reader.ReadUvarint()), table.IndexID(reader.ReadUvarint32())}
	return Section{id, reader.ReadBool(), reader.ReadUvarint(), proof.ReadHash(reader)}
}

// Hash returns the section's leaf hash under Run.SectionRoot.
func (section Section) Hash() proof.Hash { return merkle.HashLeaf(section.Append(nil)) }

// BlockWriter encodes one block. The zero value is an empty block.
type BlockWriter struct {
	encoded        []byte
	entryCount     int
	previousKey    []byte
	previousHeight proof.Height
}

// Add appends an entry, whose key must exceed the previous one, and reports whether the block is full.
func (writer *BlockWriter) Add(key []byte, height proof.Height) (isFull bool) {
	sharedLength := 0
	for limit := min(len(key), len(writer.previousKey)); sharedLength < limit && key[sharedLength] == writer.previousKey[sharedLength]; {
		sharedLength++
	}
	encoded := canon.AppendCount(writer.encoded, sharedLength)
	encoded = canon.AppendBytes(encoded, key[sharedLength:])
	writer.encoded = canon.AppendVarint(encoded, int64(height-writer.previousHeight))
	writer.previousKey, writer.previousHeight = append(writer.previousKey[:sharedLength], key[sharedLength:]...), height
	writer.entryCount++
	return writer.entryCount == maxBlockEntries || len(writer.encoded) >= fullBlockBytes
}

// Finish returns the block, which is valid until the next Add, and starts an empty one.
func (writer *BlockWriter) Finish() []byte {
	encoded := writer.encoded
	*writer = BlockWriter{encoded: encoded[:0], previousKey: writer.previousKey[:0]}
	return encoded
}

// BlockReader iterates over the entries of a block.
type BlockReader struct {
	// Key and Height are the current entry. Next overwrites Key.
	Key    []byte
	Height proof.Height
	reader canon.Reader
}

// Reset moves the reader before the first entry of block.
func (entries *BlockReader) Reset(block []byte) {
	*entries = BlockReader{Key: entries.Key[:0], reader: canon.NewReader(block)}
}

// Next advances to the next entry. After it returns false, check Err.
func (entries *BlockReader) Next() bool {
	reader := &entries.reader
	if reader.Remaining() == 0 {
		return false
	}
	sharedLength := reader.ReadUvarint()
	if sharedLength > uint64(len(entries.Key)) {
		reader.Failf("shared length=%d exceeds the previous key of %d bytes", sharedLength, len(entries.Key))
		return false
	}
	entries.Key = append(entries.Key[:sharedLength], reader.ReadBytes()...)
	entries.Height += proof.Height(reader.ReadVarint())
	return reader.Err() == nil
}

// Err returns the decoding error that ended the iteration.
func (entries *BlockReader) Err() error { return entries.reader.Err() }
