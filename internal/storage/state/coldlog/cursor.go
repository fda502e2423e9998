package coldlog

import (
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// The errors of a read that exceeds its Limits.
var (
	ErrNotCached     = errors.New("the data is not cached")
	ErrRecordTooLong = errors.New("record exceeds the cursor's MaxLength")
)

// Limits makes a read refuse to be expensive. The zero value refuses none.
type Limits struct {
	// MaxLength, unless 0, makes a longer record fail with ErrRecordTooLong before it is read.
	MaxLength uint64
	// IsCacheOnly makes a read that needs I/O fail with ErrNotCached.
	IsCacheOnly bool
}

// Cursor keeps the frame of its last read. The zero value is usable, with one Log.
type Cursor struct {
	frame groupFrame
	// The entry of nextIndex starts at offset, unless that is the end of frame.
	nextIndex uint64
	offset    int
}

func (cursor *Cursor) hasGroup(index uint64) bool {
	return cursor.frame != nil && (cursor.nextIndex-1)/groupLength == index/groupLength
}

// ReadRecord returns the verified payload of a record below End. The payload is immutable and stays valid. Errors wrap
// archive.ErrUnavailable or durable.ErrCorrupt.
func (log *Log) ReadRecord(cursor *Cursor, index uint64, limits Limits) ([]byte, error) {
	if !cursor.hasGroup(index) && log.options.GetWitnessed != nil {
		if payload := log.options.GetWitnessed(index); limits.MaxLength > 0 && uint64(len(payload)) > limits.MaxLength {
			return nil, ErrRecordTooLong
		} else if len(payload) > 0 {
			return payload, nil
		}
	}
	for isRepeated := false; ; isRepeated = true {
		stored, err := log.readEntry(cursor, index, limits.IsCacheOnly)
		switch {
		case err != nil:
			return nil, err
		case !stored.isSplit && limits.MaxLength > 0 && uint64(len(stored.content)) > limits.MaxLength:
			return nil, ErrRecordTooLong
		case !stored.isSplit:
			return stored.content, nil
		}
		payload, err := log.joinPieces(stored.content, limits)
		if !errors.Is(err, durable.ErrCorrupt) {
			return payload, err
		}
		// The locations may be the damage, or a repair may have replaced them.
		holder := log.findObject(index)
		log.options.Archive.ForgetFrame(holder.Name, holder.findFrame(index))
		if *cursor = (Cursor{}); isRepeated {
			return nil, err
		}
	}
}

func (log *Log) readEntry(cursor *Cursor, index uint64, isCacheOnly bool) (stored entry, err error) {
	if !cursor.hasGroup(index) {
		if cursor.frame, err = log.readGroup(index, isCacheOnly); err != nil {
			return entry{}, err
		}
		cursor.nextIndex = index + 1
	}
	if cursor.nextIndex > index {
		cursor.nextIndex, cursor.offset = index-index%groupLength, entriesOffset
	}
	reader := canon.NewReader(cursor.frame[cursor.offset:])
	for ; cursor.nextIndex <= index; cursor.nextIndex++ {
		stored = readEntry(&reader)
	}
	cursor.offset += reader.Offset()
	return stored, nil
}

// readGroup returns the frame with the record at index.
func (log *Log) readGroup(index uint64, isCacheOnly bool) (groupFrame, error) {
	holder := log.findObject(index)
	if !isCacheOnly {
		log.readAhead(index / groupLength)
	}
	return log.readFrame(&holder.Object, holder.findFrame(index), isCacheOnly)
}

func (log *Log) readFrame(holder *archive.Object, frame int, isCacheOnly bool) ([]byte, error) {
	if content, found := log.options.Archive.GetCachedFrame(holder.Name, frame); found {
		return content, nil
	}
	if isCacheOnly {
		return nil, ErrNotCached
	}
	if log.options.OnFetch != nil {
		defer log.options.OnFetch()
	}
	return log.options.Archive.ReadFrame(holder, frame)
}

// joinPieces returns the payload of a split entry.
func (log *Log) joinPieces(content []byte, limits Limits) ([]byte, error) {
	pieces, length, err := decodePieces(content)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", durable.ErrCorrupt, err)
	}
	if limits.MaxLength > 0 && uint64(length) > limits.MaxLength {
		return nil, ErrRecordTooLong
	}
	if !limits.IsCacheOnly {
		log.prefetchValues(pieces)
	}
	var payload []byte
	for _, next := range pieces {
		if next.location != nil {
			if next.inline, err = log.readFrame(newValueObject(next.location.object), int(next.location.frame), limits.IsCacheOnly); err != nil {
				return nil, err
			}
		}
		if payload == nil {
			payload = make([]byte, 0, length)
		}
		payload = append(payload, next.inline[:min(len(next.inline), next.length)]...)
	}
	if err := compareHashes(merkle.Hash(content), log.options.HashPayload(payload)); err != nil {
		for _, next := range pieces {
			if next.location != nil {
				log.options.Archive.ForgetFrame(next.location.object.computeName(), int(next.location.frame))
			}
		}
		return nil, fmt.Errorf("%w: a record with large values: %w", durable.ErrCorrupt, err)
	}
	return payload, nil
}

// newValueObject accepts any frame, because joinPieces verifies the whole payload, and otherwise evicts its frames.
func newValueObject(id valueObjectID) *archive.Object {
	return &archive.Object{Name: id.computeName(), MaxFrameBytes: maxPayloadBytes, VerifyFrame: func(int, []byte) error { return nil }}
}

// prefetchValues requests the values of a record together, those in consecutive frames with one request.
func (log *Log) prefetchValues(pieces []piece) {
	var ranges []valueRange
	for _, next := range pieces {
		if next.location == nil {
			continue
		}
		if last := len(ranges) - 1; last >= 0 && ranges[last].object == next.location.object && ranges[last].end == int(next.location.frame) {
			ranges[last].end++
		} else {
			ranges = append(ranges, valueRange{next.location.object, int(next.location.frame), int(next.location.frame) + 1})
		}
	}
	for _, frames := range ranges {
		if len(ranges) > 1 || frames.end-frames.first > 1 {
			log.options.Archive.PrefetchFrames(newValueObject(frames.object), frames.first, frames.end-frames.first)
		}
	}
}

type valueRange struct {
	object     valueObjectID
	first, end int
}
