// Package recordlog implements an append-only sequence of checksummed records, addressed by index,
// with a Merkle tree over them. A log consists of three files:
//
//	NAME.records  per record: uvarint payload length, CRC-32C (little-endian), payload
//	NAME.offsets  the offset of every 8th record, as a big-endian uint64
//	NAME.tree     the complete tree nodes of level 5 and above, in post-order
//
// The checksum is seeded with the record's index, so it also detects a damaged offset. Tree nodes
// below level 5 are recomputed from their records. The content of all three files depends only on
// the payloads, so equal logs on different nodes are equal byte for byte.
package recordlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/state/appendfile"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

const (
	recordsPerOffset  = 8
	offsetSize        = 8
	checksumSize      = 4
	lowestStoredLevel = 5
)

// ErrRecordTooLong means that a record exceeds Cursor.MaxLength.
var ErrRecordTooLong = errors.New("record exceeds the cursor's MaxLength")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Extent describes the valid prefix of a log. The owner stores it after Flush and passes it to Open.
type Extent struct {
	RecordBytes uint64
	Frontier    merkle.Frontier
}

// RecordCount returns the number of records.
func (extent *Extent) RecordCount() uint64 { return extent.Frontier.Size() }

// AppendExtent appends the encoding of extent.
func AppendExtent(buffer []byte, extent *Extent) []byte {
	buffer = canon.AppendUvarint(buffer, extent.RecordBytes)
	buffer = canon.AppendUvarint(buffer, extent.RecordCount())
	for _, root := range extent.Frontier.SubtreeRoots() {
		buffer = append(buffer, root[:]...)
	}
	return buffer
}

// ReadExtent is the inverse of AppendExtent.
func ReadExtent(reader *canon.Reader) Extent {
	recordBytes, recordCount := reader.ReadUvarint(), reader.ReadUvarint()
	roots := make([]merkle.Hash, bits.OnesCount64(recordCount))
	for index := range roots {
		reader.ReadInto(roots[index][:])
	}
	frontier, err := merkle.NewFrontier(recordCount, roots)
	if err != nil {
		reader.Failf("%v", err)
	}
	return Extent{RecordBytes: recordBytes, Frontier: frontier}
}

func computeOffsetBytes(recordCount uint64) uint64 {
	return (recordCount + recordsPerOffset - 1) / recordsPerOffset * offsetSize
}

func computeTreeBytes(recordCount uint64) uint64 {
	subtreeCount := recordCount >> lowestStoredLevel
	return (2*subtreeCount - uint64(bits.OnesCount64(subtreeCount))) * merkle.HashSize
}

func computeChecksum(index uint64, payload []byte) uint32 {
	// The seed of index 0 is not 0, so that zeroed bytes are not a valid empty record.
	return crc32.Update(^uint32(index), castagnoliTable, payload)
}

// encoder turns records into the bytes to append to each of the three files.
type encoder struct {
	extent                 Extent
	records, offsets, tree []byte
}

func (encoder *encoder) clearBuffers() {
	encoder.records, encoder.offsets, encoder.tree = encoder.records[:0], encoder.offsets[:0], encoder.tree[:0]
}

func (encoder *encoder) addRecord(payload []byte, leafHash merkle.Hash) {
	index, start := encoder.extent.RecordCount(), len(encoder.records)
	if index%recordsPerOffset == 0 {
		encoder.offsets = canon.AppendUint64(encoder.offsets, encoder.extent.RecordBytes)
	}
	encoder.records = canon.AppendCount(encoder.records, len(payload))
	encoder.records = binary.LittleEndian.AppendUint32(encoder.records, computeChecksum(index, payload))
	encoder.records = append(encoder.records, payload...)
	encoder.extent.RecordBytes += uint64(len(encoder.records) - start)
	encoder.extent.Frontier.AppendSubtree(0, leafHash, func(level uint8, _ uint64, hash merkle.Hash) {
		if level >= lowestStoredLevel {
			encoder.tree = append(encoder.tree, hash[:]...)
		}
	})
}

// Log is one record log. One goroutine at a time may call Append, RecordCount, ComputeRoot and
// CopyExtent. Any goroutine may read or flush records whose Append happened before.
type Log struct {
	name                   string
	hashPayload            func(payload []byte) merkle.Hash
	records, offsets, tree *appendfile.File
	encoder                encoder
	// damagedGroupEnd is the end index of a group that failed a scrub and must not be read, or 0.
	damagedGroupEnd atomic.Uint64
}

// Open returns the named log without performing I/O. hashPayload computes a record's leaf hash and
// must accept any input.
func Open(directory *appendfile.Directory, name string, extent Extent, hashPayload func(payload []byte) merkle.Hash) *Log {
	extent.Frontier = extent.Frontier.Clone()
	return &Log{
		name:        name,
		hashPayload: hashPayload,
		records:     directory.OpenFile(name+".records", extent.RecordBytes),
		offsets:     directory.OpenFile(name+".offsets", computeOffsetBytes(extent.RecordCount())),
		tree:        directory.OpenFile(name+".tree", computeTreeBytes(extent.RecordCount())),
		encoder:     encoder{extent: extent},
	}
}

// Append copies one record to the end of the log, in memory. After an error the log is unusable.
func (log *Log) Append(payload []byte) error {
	encoder := &log.encoder
	encoder.clearBuffers()
	encoder.addRecord(payload, log.hashPayload(payload))
	return errors.Join(log.records.Append(encoder.records), log.offsets.Append(encoder.offsets), log.tree.Append(encoder.tree))
}

// RecordCount returns the number of appended records.
func (log *Log) RecordCount() uint64 { return log.encoder.extent.RecordCount() }

// ComputeRoot returns the Merkle root over all appended records.
func (log *Log) ComputeRoot() merkle.Hash { return log.encoder.extent.Frontier.Root() }

// CopyExtent returns the current extent.
func (log *Log) CopyExtent() Extent {
	return Extent{RecordBytes: log.encoder.extent.RecordBytes, Frontier: log.encoder.extent.Frontier.Clone()}
}

// Flush makes the records within extent durable.
func (log *Log) Flush(extent *Extent) error {
	return errors.Join(
		log.records.Flush(extent.RecordBytes),
		log.offsets.Flush(computeOffsetBytes(extent.RecordCount())),
		log.tree.Flush(computeTreeBytes(extent.RecordCount())))
}

// ReadNode implements merkle.NodeReader. The caller must check that the node is complete.
func (log *Log) ReadNode(level uint8, index uint64) (merkle.Hash, error) {
	if level >= lowestStoredLevel {
		lastRecord := (index+1)<<level - 1
		reader := log.tree.NewReader(computeTreeBytes(lastRecord) + uint64(level-lowestStoredLevel)*merkle.HashSize)
		stored, err := reader.ReadBytes(merkle.HashSize)
		if err != nil {
			return merkle.Hash{}, err
		}
		return merkle.Hash(stored), nil
	}
	var leafHashes [1 << (lowestStoredLevel - 1)]merkle.Hash
	cursor := log.NewCursor()
	for leaf := range uint64(1) << level {
		payload, err := cursor.ReadRecord(index<<level + leaf)
		if err != nil {
			return merkle.Hash{}, err
		}
		leafHashes[leaf] = log.hashPayload(payload)
	}
	return merkle.ComputeRoot(leafHashes[:1<<level]), nil
}

// Limits makes a Cursor refuse expensive reads. The zero value refuses none.
type Limits struct {
	// MaxLength, unless 0, makes a longer record fail with ErrRecordTooLong before it is read.
	MaxLength uint64
	// IsCacheOnly makes a read that needs I/O fail with appendfile.ErrNotCached.
	IsCacheOnly bool
}

// Cursor reads records in any order, and nearby ascending ones without reading an offset.
type Cursor struct {
	Limits

	log       *Log
	reader    appendfile.Reader
	nextIndex uint64 // The record at which reader stands; 0 if reader is not positioned.
}

// NewCursor returns a cursor, which is not safe for concurrent use.
func (log *Log) NewCursor() Cursor { return Cursor{log: log} }

// ReadRecord returns the payload of an existing record, after checking its checksum. The payload is
// immutable and stays valid. Damage is reported as a *CorruptionError.
func (cursor *Cursor) ReadRecord(index uint64) ([]byte, error) {
	payload, err := cursor.seekAndRead(index)
	if err != nil {
		cursor.nextIndex = 0
		return nil, cursor.log.wrapError(index, err)
	}
	cursor.nextIndex = index + 1
	return payload, nil
}

func (cursor *Cursor) seekAndRead(index uint64) ([]byte, error) {
	if index-index%GroupLength+GroupLength == cursor.log.damagedGroupEnd.Load() {
		return nil, fmt.Errorf("%w: the record failed a scrub and awaits repair", appendfile.ErrCorrupt)
	}
	indexWithOffset := index - index%recordsPerOffset
	if cursor.nextIndex == 0 || cursor.nextIndex < indexWithOffset || cursor.nextIndex > index {
		offsetReader := cursor.log.offsets.NewReader(computeOffsetBytes(indexWithOffset))
		offsetReader.IsCacheOnly = cursor.IsCacheOnly
		offset, err := readOffset(offsetReader)
		if err != nil {
			return nil, err
		}
		cursor.reader, cursor.nextIndex = cursor.log.records.NewReader(offset), indexWithOffset
		cursor.reader.IsCacheOnly = cursor.IsCacheOnly
		// Otherwise each skipped record would be a cache miss that depends on the one before.
		if err := cursor.reader.PrefetchBytes(estimateSeekBytes(index)); err != nil {
			return nil, err
		}
	}
	for range index - cursor.nextIndex {
		length, err := cursor.reader.ReadUvarint()
		if err != nil {
			return nil, err
		}
		cursor.reader.Skip(checksumSize + length)
	}
	return readPayload(&cursor.reader, index, cursor.MaxLength)
}

func readOffset(reader appendfile.Reader) (uint64, error) {
	encoded, err := reader.ReadBytes(offsetSize)
	if err != nil {
		return 0, err
	}
	return binary.BigEndian.Uint64(encoded), nil
}

func readPayload(reader *appendfile.Reader, index, maxLength uint64) ([]byte, error) {
	length, err := reader.ReadUvarint()
	if err != nil {
		return nil, err
	}
	if maxLength > 0 && length > maxLength {
		return nil, ErrRecordTooLong
	}
	if length >= 1<<30 {
		return nil, fmt.Errorf("%w: implausible length=%d", appendfile.ErrCorrupt, length)
	}
	record, err := reader.ReadBytes(checksumSize + length)
	if err != nil {
		return nil, err
	}
	payload := record[checksumSize:]
	if expected, actual := binary.LittleEndian.Uint32(record), computeChecksum(index, payload); expected != actual {
		return nil, fmt.Errorf("%w: expected checksum %08x, actual %08x", appendfile.ErrCorrupt, expected, actual)
	}
	return payload, nil
}

// CorruptionError reports damage at or near one record. It wraps appendfile.ErrCorrupt.
type CorruptionError struct {
	LogName string
	Index   uint64
	Cause   error
}

func (err *CorruptionError) Error() string {
	return fmt.Sprintf("%s: record index=%d: %v", err.LogName, err.Index, err.Cause)
}

func (err *CorruptionError) Unwrap() error { return err.Cause }

func (log *Log) wrapError(index uint64, err error) error {
	if errors.Is(err, appendfile.ErrCorrupt) {
		return &CorruptionError{LogName: log.name, Index: index, Cause: err}
	}
	return err
}
