package recordlog

import (
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/vinterhall/vinterdb/internal/storage/state/appendfile"
)

// expander restores the payload of the record at index.
type expander struct {
	log    *Log
	limits Limits
	index  uint64
	// prefix is nil for a record within a sealed prefix, whose sources the segments need not have.
	prefix *Prefix
}

// expandRecord returns the payload of stored. It can fail if the prefix changes meanwhile.
func (log *Log) expandRecord(index uint64, stored storedRecord, limits Limits) ([]byte, error) {
	if !stored.hasReferences {
		return stored.content, nil
	}
	expander := expander{log, limits, index, log.prefix.Load()}
	if index < expander.prefix.End() {
		expander.prefix = nil
	}
	return expander.buildPayload(stored.content)
}

// readDensePayload reads the record of NAME.records at which reader stands.
func (log *Log) readDensePayload(reader *appendfile.Reader, index uint64) (storedRecord, []byte, error) {
	stored, err := readStoredRecord(reader, index, 0)
	if err != nil {
		return stored, nil, err
	}
	payload, err := log.expandRecord(index, stored, Limits{})
	return stored, payload, err
}

func (expander *expander) buildPayload(content []byte) ([]byte, error) {
	if len(content) == 0 || len(content) <= int(content[0])*referenceSize {
		return nil, errInvalidReference
	}
	literalStart := 1 + int(content[0])*referenceSize
	references, literals := slices.Chunk(content[1:literalStart], referenceSize), content[literalStart:]
	length := len(literals)
	for encoded := range references {
		length += int(decodeReference(encoded).length)
	}
	if err := checkLength(uint64(length), expander.limits.MaxLength); err != nil {
		return nil, err
	}
	payload := make([]byte, 0, length)
	for encoded := range references {
		link := decodeReference(encoded)
		literalCount := length - int(link.distance) - len(payload)
		if literalCount < 0 || literalCount > len(literals) || !link.pointsBefore(expander.index) {
			return nil, errInvalidReference
		}
		var err error
		if payload, err = expander.appendSpan(append(payload, literals[:literalCount]...), link); err != nil {
			return nil, err
		}
		literals = literals[literalCount:]
	}
	return append(payload, literals...), nil
}

// appendSpan follows the chain of link. It enters the prefix by a single step, because the prefix keeps only that source.
func (expander *expander) appendSpan(payload []byte, link reference) (_ []byte, err error) {
	var cursor Cursor
	var visitedIndexes []uint64
	start, isCold := len(payload), false
	for next := &link; next != nil; {
		location := next.jump
		if expander.prefix != nil && location.Index < expander.prefix.End() && !expander.log.IsOnlyCold(location.Index) {
			location = next.source
		}
		cursor, visitedIndexes = Cursor{Limits: expander.limits, log: expander.log}, append(visitedIndexes, location.Index)
		if isCold = expander.prefix != nil && expander.log.isCold(expander.prefix, location.Index); isCold {
			payload, err = expander.appendColdSpan(payload, location, link.length)
			break
		}
		next, err = cursor.seekSpan(expander.prefix, location)
	}
	if err == nil && !isCold {
		payload, err = cursor.reader.AppendBytes(payload, uint64(link.length))
	}
	if err == nil {
		err = compareChecksums(link.checksum, crc32.Checksum(payload[start:], castagnoliTable))
	}
	if errors.Is(err, appendfile.ErrCorrupt) {
		return nil, expander.locateDamage(visitedIndexes, err)
	}
	return payload, err
}

// locateDamage returns a *CorruptionError for the first of indexes that fails its checksum, or else cause.
func (expander *expander) locateDamage(indexes []uint64, cause error) error {
	for _, index := range indexes {
		cursor := expander.log.NewCursor()
		if _, err := cursor.readStored(expander.prefix, index); errors.Is(err, appendfile.ErrCorrupt) {
			return expander.log.wrapError(index, cursor.source, err)
		}
	}
	return fmt.Errorf("span shared with record index=%d: %w", indexes[len(indexes)-1], cause)
}
