package recordlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/storage/state/appendfile"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// A segment file is immutable and has three parts:
//
//	entries  per kept record, a gap and the record as in NAME.records; then the gap up to the segment's end.
//	         A gap is its length and the number of its hashes, as uvarints, and the roots of merkle.CoverRange over it
//	offsets  for every 8th entry: the index at which its gap starts, and its offset, as big-endian uint64s
//	fences   for every 256th offset: that index again
const (
	// SegmentSuffix ends the name of a segment file.
	SegmentSuffix = ".pruned"
	// MaxSegmentRecords bounds the records that one segment keeps.
	MaxSegmentRecords = 1 << 20

	segmentOffsetSize = 16
	fenceSize         = 8
	offsetsPerFence   = appendfile.BlockSize / segmentOffsetSize
)

// Segment holds some records of a subtree, with the tree nodes that prove them against its root.
type Segment struct {
	Subtree
	// RecordCount is the number of kept records. A segment without any has no file.
	RecordCount uint64
	// EntryBytes is the size of the file's entries, and PayloadBytes that of the payloads among them.
	EntryBytes, PayloadBytes uint64
	// ObsoleteBytes is the part of PayloadBytes that the owner no longer needs.
	ObsoleteBytes uint64

	file *segmentFile
}

type segmentFile struct {
	*appendfile.File
	// isDamaged is set once the file has failed a scrub.
	isDamaged atomic.Bool
}

// AppendSegment appends the description of segment, without First.
func AppendSegment(buffer []byte, segment *Segment) []byte {
	buffer = append(append(buffer, segment.Level), segment.Root[:]...)
	for _, field := range [...]uint64{segment.RecordCount, segment.EntryBytes, segment.PayloadBytes, segment.ObsoleteBytes} {
		buffer = canon.AppendUvarint(buffer, field)
	}
	return buffer
}

// ReadSegment is the inverse of AppendSegment.
func ReadSegment(reader *canon.Reader, first uint64) Segment {
	segment := Segment{Subtree: Subtree{First: first, Level: reader.ReadUint8()}}
	reader.ReadInto(segment.Root[:])
	for _, field := range [...]*uint64{&segment.RecordCount, &segment.EntryBytes, &segment.PayloadBytes, &segment.ObsoleteBytes} {
		*field = reader.ReadUvarint()
	}
	if !segment.IsValid() {
		reader.Failf("no segment has first=%d and level=%d", first, segment.Level)
	}
	return segment
}

// FormatFileName returns a name that differs from those of the files that the segment replaces, because they
// covered less or kept more.
func (segment *Segment) FormatFileName(logName string) string {
	return fmt.Sprintf("%s.%d-%d-%d%s", logName, segment.First, segment.Level, segment.RecordCount, SegmentSuffix)
}

func (segment *Segment) countOffsets() uint64 {
	return (segment.RecordCount + recordsPerOffset - 1) / recordsPerOffset
}

func (segment *Segment) countFences() uint64 {
	return (segment.countOffsets() + offsetsPerFence - 1) / offsetsPerFence
}

func (segment *Segment) getFenceOffset() uint64 {
	return segment.EntryBytes + segment.countOffsets()*segmentOffsetSize
}

func (segment *Segment) computeFileBytes() uint64 {
	return segment.getFenceOffset() + segment.countFences()*fenceSize
}

// searchArray returns the last of the count elements at start that begins with at most index, and its ordinal.
func (file *segmentFile) searchArray(start, elementSize, count, index uint64, isCacheOnly bool) (element []byte, ordinal uint64, _ error) {
	for lower, upper := uint64(0), count; lower < upper; {
		middle := lower + (upper-lower)/2
		reader := file.NewReader(start + middle*elementSize)
		reader.IsCacheOnly = isCacheOnly
		candidate, err := reader.ReadBytes(elementSize)
		switch {
		case err != nil:
			return nil, 0, err
		case binary.BigEndian.Uint64(candidate) <= index:
			element, ordinal, lower = candidate, middle, middle+1
		default:
			upper = middle
		}
	}
	if element == nil {
		return nil, 0, fmt.Errorf("%w: the segment has no offset at or before the record", appendfile.ErrCorrupt)
	}
	return element, ordinal, nil
}

// findEntry returns the offset of an entry shortly before the one that covers index, and the index at which its gap starts.
func (segment *Segment) findEntry(index uint64, isCacheOnly bool) (offset, gapStart uint64, _ error) {
	_, fence, err := segment.file.searchArray(segment.getFenceOffset(), fenceSize, segment.countFences(), index, isCacheOnly)
	if err != nil {
		return 0, 0, err
	}
	first := fence * offsetsPerFence
	count := min(offsetsPerFence, segment.countOffsets()-first)
	element, _, err := segment.file.searchArray(segment.EntryBytes+first*segmentOffsetSize, segmentOffsetSize, count, index, isCacheOnly)
	if err != nil {
		return 0, 0, err
	}
	return binary.BigEndian.Uint64(element[8:]), binary.BigEndian.Uint64(element), nil
}

// readGap reads up to the hashes of a gap that starts at gapStart, in a segment that ends at end.
func readGap(reader *appendfile.Reader, gapStart, end uint64) (gapEnd, hashBytes uint64, _ error) {
	const maxHashCount = 128
	length, err := reader.ReadUvarint()
	if err != nil {
		return 0, 0, err
	}
	hashCount, err := reader.ReadUvarint()
	if err == nil && (length > end-gapStart || hashCount > maxHashCount) {
		err = fmt.Errorf("%w: implausible gap of length=%d with %d hashes", appendfile.ErrCorrupt, length, hashCount)
	}
	return gapStart + length, hashCount * merkle.HashSize, err
}

func (cursor *Cursor) seekInSegment(segment *Segment, index uint64) error {
	if segment.RecordCount == 0 {
		return ErrPruned
	}
	if segment.file.isDamaged.Load() {
		return errAwaitsRepair
	}
	if cursor.segment != segment.file || cursor.nextIndex > index || index-cursor.nextIndex > 2*recordsPerOffset {
		offset, gapStart, err := segment.findEntry(index, cursor.IsCacheOnly)
		if err != nil {
			return err
		}
		cursor.reader, cursor.nextIndex, cursor.segment = segment.file.NewReader(offset), gapStart, segment.file
		cursor.reader.IsCacheOnly = cursor.IsCacheOnly
	}
	for ; ; cursor.nextIndex++ {
		gapEnd, hashBytes, err := readGap(&cursor.reader, cursor.nextIndex, segment.End())
		if err != nil {
			return err
		}
		cursor.reader.Skip(hashBytes)
		cursor.nextIndex = gapEnd
		if gapEnd == index {
			return nil
		}
		if gapEnd > index {
			return cursor.confirmGap(segment)
		}
		length, err := cursor.reader.ReadUvarint()
		if err != nil {
			return err
		}
		cursor.reader.Skip(checksumSize + length)
	}
}

// confirmGap returns ErrPruned unless the gap just read results from damage. The checksum of the record after it
// depends on that record's index.
func (cursor *Cursor) confirmGap(segment *Segment) error {
	if cursor.nextIndex == segment.End() && cursor.reader.Offset() == segment.EntryBytes {
		return ErrPruned
	}
	if _, err := readPayload(&cursor.reader, cursor.nextIndex, cursor.MaxLength); err != nil && !errors.Is(err, ErrRecordTooLong) {
		return err
	}
	return ErrPruned
}
