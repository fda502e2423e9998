package recordlog

import (
	"errors"
	"fmt"
	"io"

	"github.com/vinterhall/vinterdb/internal/storage/state/appendfile"
)

// WriteSegment durably writes a segment from the log's own flushed records, and checks it against selection.Root.
func (log *Log) WriteSegment(selection Selection) (Segment, error) {
	options := Options{Directory: log.directory, Name: log.name, HashPayload: log.hashPayload}
	return writeSegmentFile(options, selection, log.copySubtree)
}

// ExportSegment writes the entries of a segment of flushed records, for ImportSegment. It ignores selection.Root.
func (log *Log) ExportSegment(output io.Writer, selection Selection) error {
	encoder := newSegmentEncoder(output, selection, log.hashPayload)
	encoder.tree = nil
	if err := log.copySubtree(encoder); err != nil {
		return err
	}
	return encoder.finishEntries()
}

// ImportSegment durably writes a segment from untrusted entries, provided that they have every selected
// record and lead to selection.Root.
func ImportSegment(options Options, selection Selection, entries io.Reader) (Segment, error) {
	return writeSegmentFile(options, selection, func(encoder *segmentEncoder) error {
		reader := appendfile.NewStreamReader(entries)
		return encoder.addEntries(&reader, selection.First, selection.End())
	})
}

// VisitSegment is ImportSegment without a file. Only selection.OnRecord receives the records.
func VisitSegment(options Options, selection Selection, entries io.Reader) error {
	encoder, reader := newSegmentEncoder(io.Discard, selection, options.HashPayload), appendfile.NewStreamReader(entries)
	if err := encoder.addEntries(&reader, selection.First, selection.End()); err != nil {
		return err
	}
	return encoder.finishEntries()
}

func writeSegmentFile(options Options, selection Selection, addContent func(*segmentEncoder) error) (Segment, error) {
	segment := Segment{Subtree: selection.Subtree, RecordCount: uint64(len(selection.Indexes))}
	if segment.RecordCount == 0 {
		return segment, nil
	}
	err := options.Directory.WriteFile(segment.FormatFileName(options.Name), func(output io.Writer) error {
		encoder := newSegmentEncoder(output, selection, options.HashPayload)
		if err := addContent(encoder); err != nil {
			return err
		}
		err := encoder.finishFile()
		segment = encoder.segment
		return err
	})
	return segment, err
}

// copySubtree passes the log's content to encoder, bypassing the cache. It can fail if the prefix changes meanwhile.
func (log *Log) copySubtree(encoder *segmentEncoder) (err error) {
	prefix := log.prefix.Load()
	coldEnd := uint64(0)
	if encoder.selection.NeedsSealedRecords {
		if coldEnd = min(log.cold.End(), prefix.End()); prefix.IsSealed {
			prefix = new(Prefix)
		}
	}
	source := SourceRecords
	for err == nil && encoder.nextIndex < encoder.segment.End() {
		switch {
		case encoder.nextIndex < coldEnd:
			source, err = SourceCold, log.copyColdRecords(encoder, min(coldEnd, encoder.segment.End()))
		case encoder.nextIndex < prefix.End():
			source, err = SourceSegment, copySegment(encoder, &prefix.Segments[prefix.FindSegment(encoder.nextIndex)])
		default:
			source, err = SourceRecords, log.copyDenseRecords(encoder)
		}
	}
	return log.wrapError(encoder.nextIndex, source, err)
}

func copySegment(encoder *segmentEncoder, source *Segment) error {
	if source.RecordCount == 0 || source.First == encoder.nextIndex && source.End() <= encoder.getNextKept() {
		return encoder.addNode(source.Level, source.Root)
	}
	offset, gapStart, err := source.findEntry(encoder.nextIndex, false)
	if err != nil {
		return err
	}
	reader := source.file.NewUncachedReader(offset)
	return encoder.addEntries(&reader, gapStart, source.End())
}

// copyDenseRecords reads the groups that have a selected record, and takes stored nodes for the others.
func (log *Log) copyDenseRecords(encoder *segmentEncoder) error {
	records := log.records.NewUncachedReader(0)
	for {
		groupStart := encoder.getNextKept() / GroupLength * GroupLength
		if err := encoder.addNodes(groupStart, log.readDenseNode); err != nil || groupStart == encoder.segment.End() {
			return err
		}
		offset, err := readOffset(log.offsets.NewReader(computeOffsetBytes(groupStart)))
		if err != nil {
			return err
		}
		records.Skip(offset - records.Offset())
		for range GroupLength {
			_, payload, err := log.readDensePayload(&records, encoder.nextIndex)
			if err == nil {
				err = encoder.addRecord(payload)
			}
			if err != nil {
				return err
			}
		}
	}
}

// ScrubSegment rehashes one segment and compares its encoding with the file. It calls throttle, which may
// sleep, for each record. After a *CorruptionError, reads of the segment fail until it is replaced.
func (log *Log) ScrubSegment(segment *Segment, throttle func() error) error {
	if segment.RecordCount == 0 {
		return nil
	}
	var throttleErr error
	selection := Selection{Subtree: segment.Subtree, OnRecord: func(uint64, []byte) error {
		throttleErr = throttle()
		return throttleErr
	}}
	reader := segment.file.NewUncachedReader(0)
	encoder := newSegmentEncoder(&comparingWriter{segment.file.NewUncachedReader(0)}, selection, log.hashPayload)
	encoder.keepsAll = true
	err := encoder.addEntries(&reader, segment.First, segment.End())
	if err == nil {
		err = encoder.finishFile()
	}
	if prefix := log.prefix.Load(); throttleErr != nil || prefix.Segments[prefix.FindSegment(segment.First)].file != segment.file {
		return throttleErr
	}
	if errors.Is(err, appendfile.ErrCorrupt) {
		segment.file.isDamaged.Store(true)
	}
	return log.wrapError(segment.First, SourceSegment, err)
}

type comparingWriter struct{ stored appendfile.Reader }

func (writer *comparingWriter) Write(expected []byte) (int, error) {
	actual, err := writer.stored.ReadBytes(uint64(len(expected)))
	if err == nil && string(expected) != string(actual) {
		err = fmt.Errorf("%w: the segment's bytes before offset=%d do not match its records", appendfile.ErrCorrupt, writer.stored.Offset())
	}
	return len(expected), err
}
