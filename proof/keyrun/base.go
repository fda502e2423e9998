package keyrun

import (
	"cmp"
	"fmt"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/table"
)

const prefixBaseRun = 0x0c

// Span is the bases from FirstBase to LastBase.
type Span struct {
	FirstBase uint64 `json:"first_base"`
	LastBase  uint64 `json:"last_base"`
}

// String returns the span as FIRST-LAST.
func (span Span) String() string { return fmt.Sprintf("%d-%d", span.FirstBase, span.LastBase) }

// Contains reports whether span has every base of other.
func (span Span) Contains(other Span) bool {
	return span.FirstBase <= other.FirstBase && other.LastBase <= span.LastBase
}

// BaseRun describes the index entries that a span of bases changed, for all tables.
type BaseRun struct {
	Span
	// LastHeight is the boundary of LastBase.
	LastHeight   proof.Height `json:"last_height"`
	SectionCount uint64       `json:"section_count"`
	SectionRoot  proof.Hash   `json:"section_root"`
}

// Append appends the canonical encoding.
func (run BaseRun) Append(buffer []byte) []byte {
	for _, number := range [...]uint64{run.FirstBase, run.LastBase, uint64(run.LastHeight), run.SectionCount} {
		buffer = canon.AppendUvarint(buffer, number)
	}
	return append(buffer, run.SectionRoot[:]...)
}

// ReadBaseRun is the inverse of BaseRun.Append.
func ReadBaseRun(reader *canon.Reader) BaseRun {
	return BaseRun{Span{reader.ReadUvarint(), reader.ReadUvarint()}, proof.Height(reader.ReadUvarint()), reader.ReadUvarint(), proof.ReadHash(reader)}
}

// Root returns the hash that identifies the run.
func (run BaseRun) Root() proof.Hash { return merkle.HashWithPrefix(prefixBaseRun, run.Append(nil)) }

// AppendBaseRuns appends a count and then each run.
func AppendBaseRuns(buffer []byte, runs []BaseRun) []byte {
	buffer = canon.AppendCount(buffer, len(runs))
	for _, run := range runs {
		buffer = run.Append(buffer)
	}
	return buffer
}

// ReadBaseRuns is the inverse of AppendBaseRuns. It returns nil for an empty list.
func ReadBaseRuns(reader *canon.Reader) (runs []BaseRun) {
	for range reader.ReadCount(len(proof.Hash{})) {
		runs = append(runs, ReadBaseRun(reader))
	}
	return runs
}

// SectionKind says which entries of an index a BaseSection holds.
type SectionKind uint8

const (
	// KindCurrent is the entries that exist at the end of the span, and a marker for each that existed only before it.
	KindCurrent SectionKind = iota
	// KindRemoved is the entries that a base of the span removed and did not add again.
	KindRemoved
	// KindAnchor is one in 16 versions of each primary key.
	KindAnchor
)

// BaseSectionID names one section of a BaseRun.
type BaseSectionID struct {
	SectionID
	Kind SectionKind `json:"kind"`
}

// Compare defines the order of a run's sections.
func (id BaseSectionID) Compare(other BaseSectionID) int {
	return cmp.Or(id.SectionID.Compare(other.SectionID), cmp.Compare(id.Kind, other.Kind))
}

// BaseSection describes a Merkle tree over the leaves of sorted entries. It is never empty.
type BaseSection struct {
	BaseSectionID
	LeafCount uint64     `json:"leaf_count"`
	LeafRoot  proof.Hash `json:"leaf_root"`
	// The directory lets a node find and verify one page of leaves or its filter. No proof needs its content.
	DirectoryLength uint64     `json:"directory_length"`
	DirectoryHash   proof.Hash `json:"directory_hash"`
}

// Append appends the canonical encoding.
func (section BaseSection) Append(buffer []byte) []byte {
	buffer = append(canon.AppendUvarint(canon.AppendUvarint(buffer, section.Table), section.Index), byte(section.Kind))
	buffer = append(canon.AppendUvarint(buffer, section.LeafCount), section.LeafRoot[:]...)
	return append(canon.AppendUvarint(buffer, section.DirectoryLength), section.DirectoryHash[:]...)
}

// ReadBaseSection is the inverse of BaseSection.Append.
func ReadBaseSection(reader *canon.Reader) BaseSection {
	id := BaseSectionID{SectionID{table.ID(reader.ReadUvarint()), table.IndexID(reader.ReadUvarint32())}, SectionKind(reader.ReadUint8())}
	return BaseSection{id, reader.ReadUvarint(), proof.ReadHash(reader), reader.ReadUvarint(), proof.ReadHash(reader)}
}

// Hash returns the section's leaf hash under BaseRun.SectionRoot.
func (section BaseSection) Hash() proof.Hash { return merkle.HashLeaf(section.Append(nil)) }
