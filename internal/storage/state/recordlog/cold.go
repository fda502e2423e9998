package recordlog

import (
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/state/appendfile"
	"github.com/vinterhall/vinterdb/internal/storage/state/coldlog"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// Options.Cold supplies the records and nodes of a prefix that its segments lack.

// Source is the kind of storage that a read has used.
type Source uint8

// The sources.
const (
	SourceRecords Source = iota
	SourceSegment
	SourceCold
)

func (log *Log) isCold(prefix *Prefix, index uint64) bool {
	return index < prefix.extent.RecordCount() && index < log.cold.End()
}

// IsOnlyCold reports whether the record at index is in a part of the log of which the local disk has nothing.
func (log *Log) IsOnlyCold(index uint64) bool {
	prefix := log.prefix.Load()
	return log.isCold(prefix, index) && prefix.Segments[prefix.FindSegment(index)].RecordCount == 0
}

// readColdRecord passes a record of the prefix to the segments first. isCold is false if the caller must read it locally.
func (cursor *Cursor) readColdRecord(prefix *Prefix, index uint64) (payload []byte, isCold bool, err error) {
	if segment := &prefix.Segments[prefix.FindSegment(index)]; segment.RecordCount > 0 {
		err := cursor.seekInSegment(segment, index)
		if cursor.source = SourceSegment; err == nil {
			payload, err = readPayload(&cursor.reader, index, cursor.MaxLength)
		}
		if !errors.Is(err, ErrPruned) {
			return payload, false, err
		}
	}
	cursor.source = SourceCold
	payload, err = cursor.log.cold.ReadRecord(&cursor.cold, index, cursor.Limits)
	return payload, true, convertColdError(err)
}

func convertColdError(err error) error {
	if errors.Is(err, durable.ErrCorrupt) {
		return fmt.Errorf("%w: %w", appendfile.ErrCorrupt, err)
	}
	return err
}

func (log *Log) readColdNode(level uint8, index uint64) (merkle.Hash, error) {
	hash, err := log.cold.ReadNode(level, index)
	return hash, log.wrapError(index<<level, SourceCold, convertColdError(err))
}

// appendColdSpan appends the span at location, which the log's isCold accepts.
func (expander *expander) appendColdSpan(payload []byte, location Location, length uint32) ([]byte, error) {
	cursor := Cursor{Limits: coldlog.Limits{IsCacheOnly: expander.limits.IsCacheOnly}, log: expander.log}
	source, err := cursor.ReadRecord(location.Index)
	if err != nil {
		return nil, err
	}
	if int(location.Distance) > len(source) || length > location.Distance {
		return nil, errInvalidReference
	}
	return append(payload, source[len(source)-int(location.Distance):][:length]...), nil
}

// copyColdRecords is copyDenseRecords up to end.
func (log *Log) copyColdRecords(encoder *segmentEncoder, end uint64) error {
	for cursor := log.NewCursor(); ; {
		groupStart := min(encoder.getNextKept()/GroupLength*GroupLength, end)
		if err := encoder.addNodes(groupStart, log.ReadNode); err != nil || groupStart == end {
			return err
		}
		for range GroupLength {
			payload, err := cursor.ReadRecord(encoder.nextIndex)
			if err == nil {
				err = encoder.addRecord(payload)
			}
			if err != nil {
				return err
			}
		}
	}
}
