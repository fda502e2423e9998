package recordlog

import (
	"fmt"
	"io"

	"github.com/vinterhall/vinterdb/internal/storage/state/appendfile"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

const segmentBufferBytes = 256 << 10

// Selection describes the content of a segment.
type Selection struct {
	Subtree
	// Indexes are the records to keep, in ascending order.
	Indexes []uint64
	// NeedsSealedRecords says that the segments of the source's prefix lack some of them, which are sealed or cold.
	NeedsSealedRecords bool
	// OnRecord, if set, is called for each kept record, before the segment is verified. It may sleep.
	OnRecord func(index uint64, payload []byte) error
}

// segmentEncoder receives all records or nodes of a subtree from left to right, and writes a segment.
type segmentEncoder struct {
	// selection.Indexes has the records that are still to come.
	selection   Selection
	keepsAll    bool
	hashPayload func(payload []byte) merkle.Hash
	output      io.Writer
	// tree covers the entries written so far. It is nil if the receiver verifies them.
	tree *merkle.Frontier

	segment                 Segment
	gapStart, nextIndex     uint64
	gap                     []Subtree
	buffer, offsets, fences []byte
}

func newSegmentEncoder(output io.Writer, selection Selection, hashPayload func([]byte) merkle.Hash) *segmentEncoder {
	return &segmentEncoder{
		selection: selection, hashPayload: hashPayload, output: output, tree: new(merkle.Frontier),
		segment: Segment{Subtree: selection.Subtree}, gapStart: selection.First, nextIndex: selection.First,
	}
}

// getNextKept returns the index of the next selected record, or the end of the subtree.
func (encoder *segmentEncoder) getNextKept() uint64 {
	if len(encoder.selection.Indexes) == 0 {
		return encoder.segment.End()
	}
	return encoder.selection.Indexes[0]
}

// addNode extends the gap by the node that starts at nextIndex.
func (encoder *segmentEncoder) addNode(level uint8, hash merkle.Hash) error {
	node := Subtree{encoder.nextIndex, level, hash}
	if node.End() > encoder.getNextKept() {
		return fmt.Errorf("record index=%d: %w", encoder.getNextKept(), ErrPruned)
	}
	encoder.nextIndex = node.End()
	for last := len(encoder.gap) - 1; last >= 0 && encoder.gap[last].IsLeftSiblingOf(&node); last-- {
		node = encoder.gap[last].JoinWith(&node)
		encoder.gap = encoder.gap[:last]
	}
	encoder.gap = append(encoder.gap, node)
	return nil
}

// addNodes extends the gap to end.
func (encoder *segmentEncoder) addNodes(end uint64, readNode func(level uint8, index uint64) (merkle.Hash, error)) error {
	for level, index := range merkle.CoverRange(encoder.nextIndex, end) {
		hash, err := readNode(level, index)
		if err == nil {
			err = encoder.addNode(level, hash)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addRecord takes the record at nextIndex, whether it is selected or not.
func (encoder *segmentEncoder) addRecord(payload []byte) error {
	index, segment := encoder.nextIndex, &encoder.segment
	if !encoder.keepsAll {
		if index != encoder.getNextKept() {
			return encoder.addNode(0, encoder.hashPayload(payload))
		}
		encoder.selection.Indexes = encoder.selection.Indexes[1:]
	}
	if segment.RecordCount%(recordsPerOffset*offsetsPerFence) == 0 {
		encoder.fences = canon.AppendUint64(encoder.fences, encoder.gapStart)
	}
	if segment.RecordCount%recordsPerOffset == 0 {
		encoder.offsets = canon.AppendUint64(canon.AppendUint64(encoder.offsets, encoder.gapStart), segment.EntryBytes+uint64(len(encoder.buffer)))
	}
	encoder.endGap()
	encoder.buffer = appendRecord(encoder.buffer, index, storedRecord{content: payload})
	if encoder.tree != nil {
		encoder.tree.Append(encoder.hashPayload(payload))
	}
	encoder.gapStart, encoder.nextIndex = index+1, index+1
	segment.RecordCount++
	segment.PayloadBytes += uint64(len(payload))
	if encoder.selection.OnRecord != nil {
		if err := encoder.selection.OnRecord(index, payload); err != nil {
			return err
		}
	}
	if len(encoder.buffer) < segmentBufferBytes {
		return nil
	}
	return encoder.flushBuffer()
}

func (encoder *segmentEncoder) endGap() {
	encoder.buffer = canon.AppendCount(canon.AppendUvarint(encoder.buffer, encoder.nextIndex-encoder.gapStart), len(encoder.gap))
	for _, node := range encoder.gap {
		encoder.buffer = append(encoder.buffer, node.Root[:]...)
		if encoder.tree != nil {
			encoder.tree.AppendSubtree(node.Level, node.Root, nil)
		}
	}
	encoder.gap = encoder.gap[:0]
}

func (encoder *segmentEncoder) flushBuffer() error {
	_, err := encoder.output.Write(encoder.buffer)
	encoder.segment.EntryBytes += uint64(len(encoder.buffer))
	encoder.buffer = encoder.buffer[:0]
	return err
}

// finishEntries writes the last gap and checks the root.
func (encoder *segmentEncoder) finishEntries() error {
	encoder.endGap()
	if encoder.tree != nil && encoder.tree.Root() != encoder.segment.Root {
		return fmt.Errorf("%w: expected segment root %s, actual %s", appendfile.ErrCorrupt, encoder.segment.Root, encoder.tree.Root())
	}
	return encoder.flushBuffer()
}

func (encoder *segmentEncoder) finishFile() error {
	if err := encoder.finishEntries(); err != nil {
		return err
	}
	_, err := encoder.output.Write(append(encoder.offsets, encoder.fences...))
	return err
}

// addEntries takes the entries of another segment, which ends at sourceEnd, from nextIndex to the end of either
// segment. reader stands at an entry whose gap starts at gapStart, which is at most nextIndex.
func (encoder *segmentEncoder) addEntries(reader *appendfile.Reader, gapStart, sourceEnd uint64) error {
	for end := min(sourceEnd, encoder.segment.End()); encoder.nextIndex < end; {
		gapEnd, hashBytes, err := readGap(reader, gapStart, sourceEnd)
		if err == nil && hashBytes+gapEnd-gapStart > 0 {
			err = encoder.addGap(reader, gapStart, gapEnd, hashBytes)
		}
		if err != nil || gapEnd >= end {
			return err
		}
		payload, err := readPayload(reader, gapEnd, 0)
		if err == nil && gapEnd == encoder.nextIndex {
			err = encoder.addRecord(payload)
		}
		if err != nil {
			return err
		}
		gapStart = gapEnd + 1
	}
	return nil
}

func (encoder *segmentEncoder) addGap(reader *appendfile.Reader, gapStart, gapEnd, hashBytes uint64) error {
	hashes, err := reader.ReadBytes(hashBytes)
	if err != nil {
		return err
	}
	for level, index := range merkle.CoverRange(gapStart, gapEnd) {
		if len(hashes) == 0 {
			return fmt.Errorf("%w: too few hashes for the gap [%d, %d)", appendfile.ErrCorrupt, gapStart, gapEnd)
		}
		// A node that starts before nextIndex and ends after it is larger than the subtree, which addNode refuses.
		if (index+1)<<level > encoder.nextIndex && index<<level < encoder.segment.End() {
			if err := encoder.addNode(level, merkle.Hash(hashes)); err != nil {
				return err
			}
		}
		hashes = hashes[merkle.HashSize:]
	}
	return nil
}
