package recordlog

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/storage/state/appendfile"
	"github.com/vinterhall/vinterdb/internal/storage/state/coldlog"
)

// Limits makes a Cursor refuse expensive reads.
type Limits = coldlog.Limits

// Cursor reads records in any order, and nearby ascending ones without reading an offset.
type Cursor struct {
	Limits

	log       *Log
	reader    appendfile.Reader
	nextIndex uint64 // The record at which reader stands; 0 if reader is not positioned.
	// segment is the file of reader, or nil for the records file.
	segment *segmentFile
	cold    coldlog.Cursor
	// source describes the last seek, even if that failed.
	source Source
}

// NewCursor returns a cursor, which is not safe for concurrent use.
func (log *Log) NewCursor() Cursor { return Cursor{log: log} }

// GetSource returns the source of the last read.
func (cursor *Cursor) GetSource() Source { return cursor.source }

// ReadRecord returns the payload of an existing record, after checking its checksum. The payload is
// immutable and stays valid. Damage is reported as a *CorruptionError, and a pruned record as ErrPruned.
func (cursor *Cursor) ReadRecord(index uint64) (payload []byte, err error) {
	for {
		prefix := cursor.log.prefix.Load()
		isCold := false
		if cursor.log.isCold(prefix, index) {
			payload, isCold, err = cursor.readColdRecord(prefix, index)
		} else if stored, readErr := cursor.readStored(prefix, index); readErr == nil {
			payload, err = cursor.log.expandRecord(index, stored, cursor.Limits)
		} else {
			err = readErr
		}
		cursor.nextIndex = index + 1
		if isCold || err != nil {
			cursor.nextIndex, cursor.segment = 0, nil
		}
		if err == nil {
			return payload, nil
		}
		if cursor.log.prefix.Load() == prefix { // Otherwise pruning may have just deleted the file.
			return nil, cursor.log.wrapError(index, cursor.source, err)
		}
	}
}

func (cursor *Cursor) readStored(prefix *Prefix, index uint64) (storedRecord, error) {
	if err := cursor.seekRecord(prefix, index); err != nil {
		return storedRecord{}, err
	}
	return readStoredRecord(&cursor.reader, index, cursor.MaxLength)
}

// seekRecord moves the reader to a record. Without a prefix it uses only the records file.
func (cursor *Cursor) seekRecord(prefix *Prefix, index uint64) error {
	if prefix != nil && index < prefix.extent.RecordCount() {
		cursor.source = SourceSegment
		if err := cursor.seekInSegment(&prefix.Segments[prefix.FindSegment(index)], index); !prefix.IsSealed || !errors.Is(err, ErrPruned) {
			return err
		}
	}
	cursor.source = SourceRecords
	return cursor.seekInRecords(index)
}

func (cursor *Cursor) seekInRecords(index uint64) error {
	if index-index%GroupLength+GroupLength == cursor.log.damagedGroupEnd.Load() {
		return errAwaitsRepair
	}
	if cursor.segment == nil && cursor.nextIndex == index && index > 0 {
		return nil
	}
	if offset, isKnown := cursor.log.recent.findPage(index).getOffset(index); isKnown {
		cursor.reader, cursor.nextIndex, cursor.segment = cursor.log.records.NewReader(offset), index, nil
		cursor.reader.IsCacheOnly = cursor.IsCacheOnly
		return cursor.reader.PrefetchBytes(typicalRecordBytes, typicalRecordBytes)
	}
	indexWithOffset := index - index%recordsPerOffset
	if cursor.segment != nil || cursor.nextIndex == 0 || cursor.nextIndex < indexWithOffset || cursor.nextIndex > index {
		offset, groupBytes, err := cursor.locateGroup(indexWithOffset)
		if err != nil {
			return err
		}
		cursor.reader, cursor.nextIndex, cursor.segment = cursor.log.records.NewReader(offset), indexWithOffset, nil
		cursor.reader.IsCacheOnly = cursor.IsCacheOnly
		// Otherwise each skipped record would be a cache miss that depends on the one before.
		if err := cursor.reader.PrefetchBytes(estimateSeekBytes(index), groupBytes); err != nil {
			return err
		}
	}
	for range index - cursor.nextIndex {
		length, err := cursor.reader.ReadUvarint()
		if err != nil {
			return err
		}
		cursor.reader.Skip(checksumSize + length&^referenceFlag)
	}
	return nil
}

// locateGroup returns the offset of the record at index, which must have one, and the bytes that one disk read should take
// from there: all up to the next stored offset, if that is at hand and near.
func (cursor *Cursor) locateGroup(index uint64) (offset, length uint64, err error) {
	const maxLength = 4 * appendfile.BlockSize
	offsets, start := cursor.log.offsets, computeOffsetBytes(index)
	byteCount := uint64(2 * offsetSize)
	if start+byteCount > offsets.FlushedSize() || (start+offsetSize)%appendfile.BlockSize == 0 {
		byteCount = offsetSize
	}
	reader := offsets.NewReader(start)
	reader.IsCacheOnly = cursor.IsCacheOnly
	encoded, err := reader.ReadBytes(byteCount)
	if err != nil {
		return 0, 0, err
	}
	offset = binary.BigEndian.Uint64(encoded)
	if length = binary.BigEndian.Uint64(encoded[byteCount-offsetSize:]) - offset; length > maxLength {
		length = 0
	}
	return offset, length, nil
}

func readOffset(reader appendfile.Reader) (uint64, error) {
	encoded, err := reader.ReadBytes(offsetSize)
	if err != nil {
		return 0, err
	}
	return binary.BigEndian.Uint64(encoded), nil
}

func checkLength(length, maxLength uint64) error {
	if maxLength > 0 && length > maxLength {
		return ErrRecordTooLong
	}
	if length >= referenceFlag {
		return fmt.Errorf("%w: implausible length=%d", appendfile.ErrCorrupt, length)
	}
	return nil
}

func compareChecksums(expected, actual uint32) error {
	if expected != actual {
		return fmt.Errorf("%w: expected checksum %08x, actual %08x", appendfile.ErrCorrupt, expected, actual)
	}
	return nil
}

func readStoredRecord(reader *appendfile.Reader, index, maxLength uint64) (storedRecord, error) {
	length, err := reader.ReadUvarint()
	if err == nil {
		err = checkLength(length&^referenceFlag, maxLength)
	}
	if err != nil {
		return storedRecord{}, err
	}
	record, err := reader.ReadBytes(checksumSize + length&^referenceFlag)
	if err != nil {
		return storedRecord{}, err
	}
	content := record[checksumSize:]
	return storedRecord{content, length&referenceFlag != 0}, compareChecksums(binary.LittleEndian.Uint32(record), computeChecksum(index, content))
}

// readPayload reads a record of a segment.
func readPayload(reader *appendfile.Reader, index, maxLength uint64) ([]byte, error) {
	stored, err := readStoredRecord(reader, index, maxLength)
	if err == nil && stored.hasReferences {
		return nil, errInvalidReference
	}
	return stored.content, err
}

// VisitRecords passes the flushed records [first, end) to visit, each with the error of its read. It bypasses the cache
// for those after the prefix, so a payload is valid only during the call. first must be a multiple of GroupLength.
func (log *Log) VisitRecords(first, end uint64, visit func(index uint64, payload []byte, readErr error) error) error {
	index, cursor := first, log.NewCursor()
	if offset, err := readOffset(log.offsets.NewReader(computeOffsetBytes(first))); first >= log.GetPrefix().End() && err == nil {
		for records := log.records.NewUncachedReader(offset); index < end; index++ {
			_, payload, err := log.readDensePayload(&records, index)
			if err != nil {
				break // The cursor locates the damage, or finds that the prefix has grown.
			}
			if err := visit(index, payload, nil); err != nil {
				return err
			}
		}
	}
	for ; index < end; index++ {
		payload, err := cursor.ReadRecord(index)
		if err := visit(index, payload, err); err != nil {
			return err
		}
	}
	return nil
}
