package claim

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// A version stream holds versions of one table in index order, interleaved with their multiproof. A complete
// one has every live version, tombstones too. Each record is a uint32 length and then:
//
//	uvarint  the number of versions skipped since the previous record
//	hashes   the cover of those versions
//	rest     the encoded version; empty in the last record, whose gap reaches the version count
const (
	recordLengthBytes = 4
	maxRecordBytes    = 1 << 27
)

// bufferStream is idempotent, so a caller of verifyStream can read between two records.
func bufferStream(stream io.Reader) *bufio.Reader { return bufio.NewReaderSize(stream, 1<<16) }

// verifyStream passes each version to visit before it is authenticated. encoded is valid only during the call.
func verifyStream(stream io.Reader, summary proof.TableSummary, isComplete bool, visit func(index proof.VersionIndex, encoded []byte) error) error {
	checker := streamChecker{input: bufferStream(stream), versionCount: summary.VersionCount}
	for {
		encoded, err := checker.readVersion()
		if err != nil {
			return fmt.Errorf("version stream at index=%d: %w", checker.versions.Size(), err)
		}
		if len(encoded) == 0 {
			return checker.finish(summary, isComplete)
		}
		if err := visit(proof.VersionIndex(checker.versions.Size()-1), encoded); err != nil {
			return err
		}
	}
}

// wrapDecodingError makes err, unless it is nil, a failed check. A stream's versions are decoded before they are authenticated.
func wrapDecodingError(index proof.VersionIndex, err error) error {
	if err == nil {
		return nil
	}
	return proof.NewInvalidError("version index=%d: %v", index, err)
}

// verifyStreamRange is verifyStream for a stream whose versions must be within [begin, end) and, if hasAll, all of those.
func verifyStreamRange(stream io.Reader, summary proof.TableSummary, begin, end proof.VersionIndex, hasAll bool, visit func(index proof.VersionIndex, encoded []byte) error) error {
	var count proof.VersionIndex
	err := verifyStream(stream, summary, false, func(index proof.VersionIndex, encoded []byte) error {
		if count++; index < begin || index >= end {
			return proof.NewInvalidError("version index=%d is outside [%d, %d)", index, begin, end)
		}
		return visit(index, encoded)
	})
	if err == nil && hasAll && count != end-begin {
		return proof.NewInvalidError("a change is missing: expected %d versions from index=%d on, actual %d", end-begin, begin, count)
	}
	return err
}

// streamChecker recomputes both roots of a table from a version stream.
type streamChecker struct {
	input        *bufio.Reader
	record       []byte
	versionCount uint64
	versions     merkle.Frontier
	bitmapHasher
}

// readVersion returns an empty slice for the last record.
func (checker *streamChecker) readVersion() ([]byte, error) {
	if err := checker.fillRecord(recordLengthBytes); err != nil {
		return nil, err
	}
	if err := checker.fillRecord(binary.BigEndian.Uint32(checker.record)); err != nil {
		return nil, err
	}
	reader := canon.NewReader(checker.record)
	gap, cover := reader.ReadUvarint(), proof.ReadHashes(&reader)
	encoded := reader.ReadRaw(reader.Remaining())
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	if remaining := checker.versionCount - checker.versions.Size(); gap > remaining || (gap == remaining) != (len(encoded) == 0) {
		return nil, proof.NewInvalidError("gap=%d does not match the %d remaining versions", gap, remaining)
	}
	index := checker.versions.Size() + gap
	if unused, err := checker.versions.ExtendTo(index, cover); err != nil || len(unused) > 0 {
		return nil, proof.NewInvalidError("%d hashes are not the cover of gap=%d", len(cover), gap)
	}
	if len(encoded) > 0 {
		checker.versions.Append(proof.HashVersion(encoded))
		checker.extendBitmap(index / proof.BitmapLeafBits)
		checker.leaf.Set(proof.VersionIndex(index))
	}
	return encoded, nil
}

func (checker *streamChecker) fillRecord(length uint32) error {
	if length > maxRecordBytes {
		return proof.NewInvalidError("record length=%d exceeds %d", length, maxRecordBytes)
	}
	checker.record = slices.Grow(checker.record[:0], int(length))[:length]
	_, err := io.ReadFull(checker.input, checker.record)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return proof.NewInvalidError("the stream is truncated")
	}
	return err
}

// zeroSubtreeRoots[level] is the root over 2^level bitmap leaves without a set bit.
var zeroSubtreeRoots = func() (roots [64]proof.Hash) {
	roots[0] = new(proof.BitmapLeaf).Hash()
	for level := 1; level < len(roots); level++ {
		roots[level] = merkle.HashChildren(roots[level-1], roots[level-1])
	}
	return roots
}()

// bitmapHasher computes the root of a live bitmap from its leaves in order.
type bitmapHasher struct {
	// leaf follows the leaves in bitmap.
	bitmap merkle.Frontier
	leaf   proof.BitmapLeaf
}

// extendBitmap completes the first leafCount leaves. A long gap costs O(log n) hashes.
func (hasher *bitmapHasher) extendBitmap(leafCount uint64) {
	if hasher.bitmap.Size() == leafCount {
		return
	}
	hasher.bitmap.Append(hasher.leaf.Hash())
	hasher.leaf = proof.BitmapLeaf{}
	for level := range merkle.CoverRange(hasher.bitmap.Size(), leafCount) {
		hasher.bitmap.AppendSubtree(level, zeroSubtreeRoots[level], nil)
	}
}

func (hasher *bitmapHasher) computeRoot(versionCount uint64) proof.Hash {
	hasher.extendBitmap(proof.CountBitmapLeaves(versionCount))
	return hasher.bitmap.Root()
}

func (checker *streamChecker) finish(summary proof.TableSummary, isComplete bool) error {
	if _, err := checker.input.ReadByte(); err == nil {
		return proof.NewInvalidError("the version stream has bytes after its last record")
	} else if !errors.Is(err, io.EOF) {
		return err
	}
	if actual := checker.versions.Root(); actual != summary.VersionRoot {
		return proof.NewInvalidError("a row is altered: expected version root %s, actual %s", summary.VersionRoot, actual)
	}
	if actual := checker.computeRoot(summary.VersionCount); isComplete && actual != summary.BitmapRoot {
		return proof.NewInvalidError("a row is missing or superseded: expected bitmap root %s, actual %s", summary.BitmapRoot, actual)
	}
	return nil
}

// StreamWriter writes a version stream.
type StreamWriter struct {
	Output      io.Writer
	VersionTree merkle.NodeReader

	nextIndex uint64
	record    []byte
	cover     []proof.Hash
}

// WriteVersion writes a version. Indexes must be strictly ascending.
func (writer *StreamWriter) WriteVersion(index proof.VersionIndex, encoded []byte) (err error) {
	writer.cover, err = merkle.AppendCover(writer.cover[:0], writer.VersionTree, writer.nextIndex, uint64(index))
	if err != nil {
		return err
	}
	record := canon.AppendUvarint(append(writer.record[:0], make([]byte, recordLengthBytes)...), uint64(index)-writer.nextIndex)
	record = append(proof.AppendHashes(record, writer.cover), encoded...)
	binary.BigEndian.PutUint32(record, uint32(len(record)-recordLengthBytes))
	writer.record, writer.nextIndex = record, uint64(index)+1
	_, err = writer.Output.Write(record)
	return err
}

// Finish writes the last record.
func (writer *StreamWriter) Finish(versionCount uint64) error {
	return writer.WriteVersion(proof.VersionIndex(versionCount), nil)
}
