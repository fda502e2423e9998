package proof

import (
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// The size of a leaf of the live bitmap. With 2,048 bits, changing one bit costs as many SHA-256
// blocks as with 1,024 bits and one more tree level, and the tree needs half the memory.
const (
	BitmapLeafBits  = 2048
	BitmapLeafBytes = BitmapLeafBits / 8
)

// BitmapLeaf holds the live bits of the versions [n*BitmapLeafBits, (n+1)*BitmapLeafBits), least
// significant bit first. A bit is set while its version, even a tombstone, is the newest of its key.
// Bits past the table's version count are 0. The methods take a version's index in its table.
type BitmapLeaf [BitmapLeafBytes]byte

// IsLive returns the bit of index.
func (leaf *BitmapLeaf) IsLive(index VersionIndex) bool {
	return leaf[index%BitmapLeafBits/8]>>(index%8)&1 == 1
}

// Set sets the bit of index.
func (leaf *BitmapLeaf) Set(index VersionIndex) { leaf[index%BitmapLeafBits/8] |= 1 << (index % 8) }

// Clear clears the bit of index.
func (leaf *BitmapLeaf) Clear(index VersionIndex) { leaf[index%BitmapLeafBits/8] &^= 1 << (index % 8) }

// Hash returns the leaf hash in the bitmap tree.
func (leaf *BitmapLeaf) Hash() Hash { return merkle.HashLeaf(leaf[:]) }

// CountBitmapLeaves returns the size of the bitmap tree of a table with versionCount versions.
func CountBitmapLeaves(versionCount uint64) uint64 {
	return versionCount/BitmapLeafBits + min(1, versionCount%BitmapLeafBits)
}

// TableSummary commits to the history and the current rows of one table.
type TableSummary struct {
	Table        TableID `json:"table"`
	VersionCount uint64  `json:"version_count"`
	VersionRoot  Hash    `json:"version_root"`
	BitmapRoot   Hash    `json:"bitmap_root"`
}

// Append appends the canonical encoding.
func (summary TableSummary) Append(buffer []byte) []byte {
	buffer = canon.AppendUvarint(buffer, summary.Table)
	buffer = canon.AppendUvarint(buffer, summary.VersionCount)
	buffer = append(buffer, summary.VersionRoot[:]...)
	return append(buffer, summary.BitmapRoot[:]...)
}

// ReadTableSummary is the inverse of TableSummary.Append.
func ReadTableSummary(reader *canon.Reader) TableSummary {
	return TableSummary{TableID(reader.ReadUvarint()), reader.ReadUvarint(), ReadHash(reader), ReadHash(reader)}
}

// Hash returns the summary's leaf hash in the table tree. It does not allocate.
func (summary TableSummary) Hash() Hash {
	var scratch [20 + 2*merkle.HashSize]byte
	return merkle.HashLeaf(summary.Append(scratch[:0]))
}

// HashStateDigest returns the state digest for the table tree with tableCount leaves and tableRoot.
// The tree holds the summary of every table that has a version, in ascending order of ID.
// The digest includes the count because a Merkle root alone does not authenticate its tree's size.
func HashStateDigest(tableCount uint64, tableRoot Hash) Hash {
	var scratch [10 + merkle.HashSize]byte
	return merkle.HashWithPrefix(prefixStateDigest, append(canon.AppendUvarint(scratch[:0], tableCount), tableRoot[:]...))
}

// ComputeStateDigest is HashStateDigest over the tree of summaries.
func ComputeStateDigest(summaries []TableSummary) Hash {
	return HashStateDigest(uint64(len(summaries)), merkle.ComputeRoot(merkle.HashLeaves(summaries)))
}

// ResultLeaf is the result of replaying one batch. That of height h is leaf h-1 of the result tree.
type ResultLeaf struct {
	Height       Height `json:"height"`
	OutcomesRoot Hash   `json:"outcomes_root"`
	StateDigest  Hash   `json:"state_digest"`
}

// Append appends the canonical encoding.
func (leaf ResultLeaf) Append(buffer []byte) []byte {
	buffer = canon.AppendUvarint(buffer, leaf.Height)
	buffer = append(buffer, leaf.OutcomesRoot[:]...)
	return append(buffer, leaf.StateDigest[:]...)
}

// ReadResultLeaf is the inverse of ResultLeaf.Append.
func ReadResultLeaf(reader *canon.Reader) ResultLeaf {
	return ResultLeaf{Height(reader.ReadUvarint()), ReadHash(reader), ReadHash(reader)}
}

// Hash returns the leaf hash in the result tree. It does not allocate.
func (leaf ResultLeaf) Hash() Hash {
	var scratch [10 + 2*merkle.HashSize]byte
	return merkle.HashLeaf(leaf.Append(scratch[:0]))
}
