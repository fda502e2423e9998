package recordlog

import (
	"context"
	"errors"
	"math/bits"
	"slices"
	"sort"

	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// A Prefix ends at a multiple of PrefixAlignment records.
const (
	MinSegmentLevel = 11
	PrefixAlignment = 1 << MinSegmentLevel
)

// ErrPruned means that a record or tree node exists, but that this log no longer has it.
var ErrPruned = errors.New("the data is pruned on this node")

// Subtree is a node of a log's Merkle tree, with the records below it.
type Subtree struct {
	First uint64
	Level uint8
	Root  merkle.Hash
}

// End returns the index after the last record.
func (subtree *Subtree) End() uint64 { return subtree.First + 1<<subtree.Level }

// IsLeftSiblingOf reports whether subtree and right, which follows it, have the same parent.
func (subtree *Subtree) IsLeftSiblingOf(right *Subtree) bool {
	return subtree.Level == right.Level && right.First>>right.Level%2 == 1
}

// JoinWith returns the parent of subtree and its right sibling.
func (subtree *Subtree) JoinWith(right *Subtree) Subtree {
	return Subtree{subtree.First, subtree.Level + 1, merkle.HashChildren(subtree.Root, right.Root)}
}

// IsValid reports whether a Segment can have this position and size.
func (subtree *Subtree) IsValid() bool {
	const maxLevel = 47
	return subtree.Level >= MinSegmentLevel && int(subtree.Level) <= min(maxLevel, bits.TrailingZeros64(subtree.First)) && subtree.First < 1<<maxLevel
}

// Prefix is the pruned beginning of a log. The zero value is empty.
type Prefix struct {
	// Segments are adjacent and start at record 0.
	Segments []Segment
	// RecordBytes is the offset of the next record in the records file.
	RecordBytes uint64
	// IsSealed says that nothing is deleted: the three files still have all of the prefix, the records in an archive.
	IsSealed bool

	extent Extent // Set by SetPrefix.
}

// NewEmptyPrefix returns a prefix that keeps none of the records under frontier.
func NewEmptyPrefix(frontier *merkle.Frontier) (prefix Prefix) {
	for level, index := range merkle.CoverRange(0, frontier.Size()) {
		prefix.Segments = append(prefix.Segments, Segment{Subtree: Subtree{index << level, level, frontier.SubtreeRoots()[len(prefix.Segments)]}})
	}
	return prefix
}

// End returns the index of the first record after the prefix.
func (prefix *Prefix) End() uint64 {
	if len(prefix.Segments) == 0 {
		return 0
	}
	return prefix.Segments[len(prefix.Segments)-1].End()
}

// HasRecords reports whether any segment keeps a record.
func (prefix *Prefix) HasRecords() bool {
	return slices.ContainsFunc(prefix.Segments, func(segment Segment) bool { return segment.RecordCount > 0 })
}

// FindSegment returns the ordinal of the segment that covers index, or len(Segments).
func (prefix *Prefix) FindSegment(index uint64) int {
	return sort.Search(len(prefix.Segments), func(ordinal int) bool { return prefix.Segments[ordinal].End() > index })
}

// ComputeRoot returns the Merkle root over the records of a result of GetPrefix.
func (prefix *Prefix) ComputeRoot() merkle.Hash { return prefix.extent.Frontier.Root() }

func (prefix *Prefix) computeExtent() Extent {
	extent := Extent{RecordBytes: prefix.RecordBytes}
	for _, segment := range prefix.Segments {
		extent.Frontier.AppendSubtree(segment.Level, segment.Root, nil)
	}
	return extent
}

func (prefix *Prefix) getFrontierNode(level uint8, index uint64) (merkle.Hash, error) {
	if root, found := prefix.extent.Frontier.FindSubtreeRoot(level, index); found {
		return root, nil
	}
	return merkle.Hash{}, ErrPruned
}

// AppendPrefix appends the encoding of prefix.
func AppendPrefix(buffer []byte, prefix *Prefix) []byte {
	buffer = canon.AppendCount(canon.AppendBool(canon.AppendUvarint(buffer, prefix.RecordBytes), prefix.IsSealed), len(prefix.Segments))
	for ordinal := range prefix.Segments {
		buffer = AppendSegment(buffer, &prefix.Segments[ordinal])
	}
	return buffer
}

// ReadPrefix is the inverse of AppendPrefix.
func ReadPrefix(reader *canon.Reader) Prefix {
	prefix := Prefix{RecordBytes: reader.ReadUvarint(), IsSealed: reader.ReadBool()}
	for range reader.ReadCount(merkle.HashSize) {
		prefix.Segments = append(prefix.Segments, ReadSegment(reader, prefix.End()))
	}
	return prefix
}

// GetPrefix returns the current prefix, which the caller must not modify.
func (log *Log) GetPrefix() *Prefix { return log.prefix.Load() }

// SetPrefix makes readers use prefix, whose segments come from GetPrefix, WriteSegment or ImportSegment.
// Calls must not overlap.
func (log *Log) SetPrefix(prefix Prefix) {
	prefix.Segments, prefix.extent = slices.Clone(prefix.Segments), prefix.computeExtent()
	for ordinal := range prefix.Segments {
		if segment := &prefix.Segments[ordinal]; segment.file == nil && segment.RecordCount > 0 {
			segment.file = &segmentFile{File: log.directory.OpenFile(segment.FormatFileName(log.name), segment.computeFileBytes())}
		}
	}
	log.prefix.Store(&prefix)
}

// DiscardPrefix deletes the chunks that the prefix has replaced. The owner must have stored the prefix durably.
func (log *Log) DiscardPrefix() error {
	prefix := log.prefix.Load()
	return errors.Join(
		log.records.DiscardBefore(prefix.RecordBytes),
		log.offsets.DiscardBefore(computeOffsetBytes(prefix.End())),
		log.tree.DiscardBefore(computeTreeBytes(prefix.End())))
}

// SealPrefix is appendfile.File.SealBefore for the records of a sealed prefix.
func (log *Log) SealPrefix(ctx context.Context) (isDone bool, err error) {
	return log.records.SealBefore(ctx, log.prefix.Load().RecordBytes)
}

// CountLocalBytes returns an upper bound for the records in extent that follow the prefix, and that SealRecords has not moved.
func (log *Log) CountLocalBytes(extent *Extent) uint64 {
	return extent.RecordBytes - min(extent.RecordBytes, max(log.prefix.Load().RecordBytes, log.records.SealedEnd()))
}

// SealRecords moves all but the last block of the records in a durable extent to the archive. They stay readable.
func (log *Log) SealRecords(ctx context.Context, extent *Extent) error {
	return log.records.SealAllBefore(ctx, extent.RecordBytes)
}

// UnsealRecords is appendfile.File.Unseal for the records file.
func (log *Log) UnsealRecords(offset, length uint64) error { return log.records.Unseal(offset, length) }

// ListLostGroups returns the first index of each group that UnsealRecords with the same arguments would now damage,
// in ascending order. If the offsets file is damaged too, the result is approximate.
func (log *Log) ListLostGroups(offset, length uint64) (firstIndexes []uint64) {
	countGroupsBefore := func(endOffset uint64) int {
		return sort.Search(int(log.GetPrefix().End()/GroupLength), func(group int) bool {
			groupOffset, err := readOffset(log.offsets.NewReader(computeOffsetBytes(uint64(group) * GroupLength)))
			return err != nil || groupOffset >= endOffset
		})
	}
	for _, lost := range log.records.ListLostRanges(offset, length) {
		for group, endGroup := max(countGroupsBefore(lost.Start+1)-1, 0), countGroupsBefore(lost.End); group < endGroup; group++ {
			firstIndexes = append(firstIndexes, uint64(group)*GroupLength)
		}
	}
	return slices.Compact(firstIndexes)
}

// SplitRange covers the records from first toward end, which follow the prefix, with subtrees of at most maxBytes and
// MaxSegmentRecords, as far as MinSegmentLevel allows. It stops once they have totalBytes.
func (log *Log) SplitRange(first, end, maxBytes, totalBytes uint64) (subtrees []Subtree, _ error) {
	for byteCount := uint64(0); first < end && byteCount < totalBytes; {
		subtree := Subtree{First: first, Level: uint8(min(bits.TrailingZeros64(first), bits.Len64(min(end-first, MaxSegmentRecords))-1))}
		subtreeBytes, err := log.CountBytes(first, subtree.End())
		for err == nil && subtreeBytes > maxBytes && subtree.Level > MinSegmentLevel {
			subtree.Level--
			subtreeBytes, err = log.CountBytes(first, subtree.End())
		}
		if err == nil {
			subtree.Root, err = log.ReadNode(subtree.Level, first>>subtree.Level)
		}
		if err != nil {
			return nil, err
		}
		subtrees, first, byteCount = append(subtrees, subtree), subtree.End(), byteCount+subtreeBytes
	}
	return subtrees, nil
}

// CountBytes returns the size of the records [first, end), which follow the prefix.
func (log *Log) CountBytes(first, end uint64) (uint64, error) {
	if first >= end {
		return 0, nil
	}
	endOffset, err := log.FindRecordEnd(end - 1)
	if first == 0 || err != nil {
		return endOffset, err
	}
	firstOffset, err := log.FindRecordEnd(first - 1)
	return endOffset - firstOffset, err
}
