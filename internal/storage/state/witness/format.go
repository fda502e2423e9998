// Package witness encodes and caches the cold data that an origin attaches to a transaction, so that no node's replay reads
// an archive for it. docs/internals/witnesses.md describes the protocol.
package witness

import (
	"fmt"

	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	// MaxBytes bounds a witness. Nodes ignore a longer one.
	MaxBytes = 1 << 20
	// MaxEntryCount bounds the entries, because a short one can cost a read of the local disk.
	MaxEntryCount = 8192
	maxPathLength = 10
)

// Kind is the first byte of an entry.
type Kind uint8

const (
	// KindVersion is a record of a table's version log.
	KindVersion Kind = iota + 1
	// KindLeaf is a leaf of a base run.
	KindLeaf
)

// ID names the content of an entry.
type ID struct {
	Kind Kind
	// Section has only its Table for a version, and Span is then zero.
	Section keyrun.BaseSectionID
	Span    keyrun.Span
	// Index is that of the version in its table, or of the leaf in its section.
	Index uint64
}

// NewVersionID names the version at index of a table.
func NewVersionID(id table.ID, index uint64) ID {
	return ID{Kind: KindVersion, Section: keyrun.BaseSectionID{SectionID: keyrun.SectionID{Table: id}}, Index: index}
}

// Entry is one element of a witness. A version without Content is a reference: nodes have the record, but perhaps not its index entry.
type Entry struct {
	ID
	Content []byte
	// Path leads from Content to a hash that every node keeps.
	Path []merkle.Hash
}

// Append appends the entry's encoding. A witness is a concatenation of those.
func (entry *Entry) Append(buffer []byte) []byte {
	buffer = canon.AppendUvarint(canon.AppendUvarint(append(buffer, byte(entry.Kind)), entry.Section.Table), entry.Index)
	if entry.Kind == KindLeaf {
		buffer = append(canon.AppendUvarint(buffer, entry.Section.Index), byte(entry.Section.Kind))
		buffer = canon.AppendUvarint(canon.AppendUvarint(buffer, entry.Span.FirstBase), entry.Span.LastBase)
	}
	buffer = canon.AppendCount(canon.AppendBytes(buffer, entry.Content), len(entry.Path))
	for index := range entry.Path {
		buffer = append(buffer, entry.Path[index][:]...)
	}
	return buffer
}

// Decode returns the unverified entries of a witness. Their contents alias encoded.
func Decode(encoded []byte) (entries []Entry, _ error) {
	if len(encoded) > MaxBytes {
		return nil, fmt.Errorf("%w: a witness has %d bytes, the limit is %d", canon.ErrMalformed, len(encoded), MaxBytes)
	}
	reader := canon.NewReader(encoded)
	for reader.Remaining() > 0 && reader.Err() == nil {
		if entries = append(entries, readEntry(&reader)); len(entries) > MaxEntryCount {
			reader.Failf("a witness has more than %d entries", MaxEntryCount)
		}
	}
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	return entries, nil
}

func readEntry(reader *canon.Reader) (entry Entry) {
	entry.Kind, entry.Section.Table, entry.Index = Kind(reader.ReadUint8()), table.ID(reader.ReadUvarint()), reader.ReadUvarint()
	if entry.Kind == KindLeaf {
		entry.Section.Index, entry.Section.Kind = table.IndexID(reader.ReadUvarint32()), keyrun.SectionKind(reader.ReadUint8())
		entry.Span = keyrun.Span{FirstBase: reader.ReadUvarint(), LastBase: reader.ReadUvarint()}
	} else if entry.Kind != KindVersion {
		reader.Failf("a witness has an entry of kind=%d", entry.Kind)
	}
	entry.Content = reader.ReadBytes()
	pathLength := reader.ReadCount(merkle.HashSize)
	if pathLength > maxPathLength {
		reader.Failf("a path has %d hashes, the limit is %d", pathLength, maxPathLength)
		return Entry{}
	}
	entry.Path = make([]merkle.Hash, pathLength)
	for index := range entry.Path {
		reader.ReadInto(entry.Path[index][:])
	}
	return entry
}
