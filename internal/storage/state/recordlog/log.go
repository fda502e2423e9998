// Package recordlog implements an append-only sequence of checksummed records, addressed by index,
// with a Merkle tree over them. A log consists of three files:
//
//	NAME.records  per record: uvarint payload length, CRC-32C (little-endian), payload
//	NAME.offsets  the offset of every 8th record, as a big-endian uint64
//	NAME.tree     the complete tree nodes of level 5 and above, in post-order
//
// The checksum is seeded with the record's index, so it also detects a damaged offset. Tree nodes
// below level 5 are recomputed from their records. Pruning replaces the beginning of the three
// files with a Prefix, which keeps only some of its records, or none if a coldlog.Log has them.
// A record can refer to bytes of an earlier one: see Record.
package recordlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"math/bits"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/storage/state/appendfile"
	"github.com/vinterhall/vinterdb/internal/storage/state/coldlog"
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
var ErrRecordTooLong = coldlog.ErrRecordTooLong

var errAwaitsRepair = fmt.Errorf("%w: the record failed a scrub and awaits repair", appendfile.ErrCorrupt)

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

func appendRecord(buffer []byte, index uint64, stored storedRecord) []byte {
	length := len(stored.content)
	if stored.hasReferences {
		length |= referenceFlag
	}
	buffer = binary.LittleEndian.AppendUint32(canon.AppendCount(buffer, length), computeChecksum(index, stored.content))
	return append(buffer, stored.content...)
}

// encoder turns records into the bytes to append to each of the three files.
type encoder struct {
	extent                 Extent
	records, offsets, tree []byte
	// unhashedCount is the number of records after those of extent.Frontier.
	unhashedCount uint64
}

func (encoder *encoder) clearBuffers() {
	encoder.records, encoder.offsets, encoder.tree = encoder.records[:0], encoder.offsets[:0], encoder.tree[:0]
}

func (encoder *encoder) addRecord(stored storedRecord, leafHash merkle.Hash) {
	encoder.addUnhashedRecord(stored)
	encoder.addSubtree(1, leafHash)
}

func (encoder *encoder) addUnhashedRecord(stored storedRecord) {
	index, start := encoder.extent.RecordCount()+encoder.unhashedCount, len(encoder.records)
	encoder.unhashedCount++
	if index%recordsPerOffset == 0 {
		encoder.offsets = canon.AppendUint64(encoder.offsets, encoder.extent.RecordBytes)
	}
	encoder.records = appendRecord(encoder.records, index, stored)
	encoder.extent.RecordBytes += uint64(len(encoder.records) - start)
}

func (encoder *encoder) addSubtree(width int, root merkle.Hash) {
	encoder.unhashedCount -= uint64(width)
	encoder.extent.Frontier.AppendSubtree(uint8(bits.TrailingZeros(uint(width))), root, func(level uint8, _ uint64, hash merkle.Hash) {
		if level >= lowestStoredLevel {
			encoder.tree = append(encoder.tree, hash[:]...)
		}
	})
}

// Log is one record log. One goroutine at a time may call Append, RecordCount, ComputeRoot and
// CopyExtent. Any goroutine may read or flush records whose Append happened before.
type Log struct {
	directory              *appendfile.Directory
	name                   string
	prefix                 atomic.Pointer[Prefix]
	cold                   *coldlog.Log
	hashPayload            func(payload []byte) merkle.Hash
	records, offsets, tree *appendfile.File
	encoder                encoder
	recent                 recentOffsets
	// damagedGroupEnd is the end index of a group that failed a scrub and must not be read, or 0.
	damagedGroupEnd atomic.Uint64
}

// Options names a log.
type Options struct {
	Directory *appendfile.Directory
	Name      string
	// HashPayload computes a record's leaf hash and must accept any input.
	HashPayload func(payload []byte) merkle.Hash
	// ChunkBytes is appendfile.File.ChunkBytes for the records.
	ChunkBytes uint64
	// Cold, if set, has the first records in an archive.
	Cold *coldlog.Log
}

// Open returns a log without performing I/O. prefix is zero unless the log has been pruned.
func Open(options Options, prefix Prefix, extent Extent) *Log {
	return newLog(options, prefix, extent, options.Directory.OpenFile)
}

// Create returns a new log that consists of prefix.
func Create(options Options, prefix Prefix) *Log {
	return newLog(options, prefix, prefix.computeExtent(), options.Directory.CreateFileAt)
}

func newLog(options Options, prefix Prefix, extent Extent, openFile func(name string, size uint64) *appendfile.File) *Log {
	const recordBytesPerOtherByte = 16
	log := &Log{
		directory:   options.Directory,
		name:        options.Name,
		cold:        options.Cold,
		hashPayload: options.HashPayload,
		records:     openFile(options.Name+".records", extent.RecordBytes),
		offsets:     openFile(options.Name+".offsets", computeOffsetBytes(extent.RecordCount())),
		tree:        openFile(options.Name+".tree", computeTreeBytes(extent.RecordCount())),
		encoder:     encoder{extent: extent.clone()},
	}
	log.records.ChunkBytes = options.ChunkBytes
	log.offsets.ChunkBytes, log.tree.ChunkBytes = options.ChunkBytes/recordBytesPerOtherByte, options.ChunkBytes/recordBytesPerOtherByte
	log.SetPrefix(prefix)
	return log
}

// Append copies one record to the end of the log, in memory. After an error the log is unusable.
func (log *Log) Append(payload []byte) error { return log.AppendRecord(Record{Payload: payload}) }

// AppendRecord is Append for a record that may share spans with earlier ones.
func (log *Log) AppendRecord(record Record) error {
	encoder := &log.encoder
	encoder.clearBuffers()
	log.recent.addRecord(encoder.extent.RecordCount(), encoder.extent.RecordBytes)
	encoder.addRecord(log.encodeRecord(record, true), log.hashPayload(record.Payload))
	return errors.Join(log.records.Append(encoder.records), log.offsets.Append(encoder.offsets), log.tree.Append(encoder.tree))
}

// AppendUnhashed is AppendRecord without the tree. AppendSubtrees must follow before any other method of the writer.
func (log *Log) AppendUnhashed(record Record) (err error) {
	encoder := &log.encoder
	encoder.clearBuffers()
	log.recent.addRecord(encoder.extent.RecordCount()+encoder.unhashedCount, encoder.extent.RecordBytes)
	encoder.addUnhashedRecord(log.encodeRecord(record, true))
	if err = log.records.Append(encoder.records); err == nil && len(encoder.offsets) > 0 {
		err = log.offsets.Append(encoder.offsets)
	}
	return err
}

// ListSubtrees yields the widths of the subtrees whose roots AppendSubtrees needs for count records from index first on.
func ListSubtrees(first uint64, count int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for next, end := first, first+uint64(count); next < end; {
			width := 1 << min(bits.TrailingZeros64(next), bits.Len64(end-next)-1, lowestStoredLevel)
			if next += uint64(width); !yield(width) {
				return
			}
		}
	}
}

// AppendSubtrees adds the records of AppendUnhashed to the tree.
func (log *Log) AppendSubtrees(roots []merkle.Hash) error {
	encoder := &log.encoder
	encoder.clearBuffers()
	for width := range ListSubtrees(encoder.extent.RecordCount(), int(encoder.unhashedCount)) {
		encoder.addSubtree(width, roots[0])
		roots = roots[1:]
	}
	return log.tree.Append(encoder.tree)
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

// HasTails reports whether UnloadTails would free memory.
func (log *Log) HasTails() bool {
	return log.records.HasTail() || log.offsets.HasTail() || log.tree.HasTail()
}

// UnloadTails frees the last blocks of a log that is flushed and never grows again. It may overlap reads.
func (log *Log) UnloadTails() {
	log.records.UnloadTail()
	log.offsets.UnloadTail()
	log.tree.UnloadTail()
	log.recent.pages.Store(nil)
}

// ReadNode implements merkle.NodeReader. The caller must check that the node is complete. Of the nodes within
// the prefix it has only those that the later records need or Options.Cold has, and returns ErrPruned for the others.
func (log *Log) ReadNode(level uint8, index uint64) (merkle.Hash, error) {
	for {
		prefix := log.prefix.Load()
		if log.isCold(prefix, (index+1)<<level-1) {
			return log.readColdNode(level, index)
		}
		if (index+1)<<level <= prefix.End() && !prefix.IsSealed {
			return prefix.getFrontierNode(level, index)
		}
		if hash, err := log.readDenseNode(level, index); err == nil || log.prefix.Load() == prefix {
			return hash, err
		}
	}
}

func (log *Log) readDenseNode(level uint8, index uint64) (merkle.Hash, error) {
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

// CorruptionError reports damage at or near one record. It wraps appendfile.ErrCorrupt.
type CorruptionError struct {
	LogName string
	Index   uint64
	Source  Source
	Cause   error
}

func (err *CorruptionError) Error() string {
	return fmt.Sprintf("%s: record index=%d: %v", err.LogName, err.Index, err.Cause)
}

func (err *CorruptionError) Unwrap() error { return err.Cause }

func (log *Log) wrapError(index uint64, source Source, err error) error {
	if _, isLocated := errors.AsType[*CorruptionError](err); !isLocated && errors.Is(err, appendfile.ErrCorrupt) {
		return &CorruptionError{LogName: log.name, Index: index, Source: source, Cause: err}
	}
	return err
}
