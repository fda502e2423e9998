package sortedrun

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/vinterhall/vinterdb/internal/base/durable"
)

// Run is a run that can be read. It is safe for concurrent use.
type Run struct {
	Summary
	// File has the run at Offset.
	File   io.ReaderAt
	Offset int64
	// FileID distinguishes File from all others whose blocks are in one Cache.
	FileID uint64
}

// blockLocation is a range of a run's bytes.
type blockLocation struct{ offset, length uint64 }

// Cursor is a position in a run. It keeps one block of each level, so a nearby seek reads nothing. The methods that
// move it return false at the end and after an error.
type Cursor struct {
	run   *Run
	cache *Cache
	// levels starts with the leaf.
	levels []blockCursor
	// The cursor skips the entries whose version is below minVersion, without reading blocks that have no others.
	minVersion uint64
	isReverse  bool
	// window, if it has capacity, holds the bytes of the run from windowOffset on. A leaf beyond it moves it.
	window       []byte
	windowOffset uint64
	err          error
}

// NewCursor returns a cursor that reads through cache, which may be nil.
func (run *Run) NewCursor(cache *Cache) Cursor { return Cursor{run: run, cache: cache} }

// GetEntry returns the current entry, which is valid until the cursor moves.
func (cursor *Cursor) GetEntry() *Entry { return &cursor.levels[0].Entry }

// Err returns the error that stopped the cursor. It wraps durable.ErrCorrupt if the run is damaged.
func (cursor *Cursor) Err() error { return cursor.err }

func (cursor *Cursor) reportDamage(location blockLocation, cause error) bool {
	run := cursor.run
	cursor.err = fmt.Errorf("%w: run in file=%d at offset=%d: block offset=%d length=%d: %w", durable.ErrCorrupt, run.FileID, run.Offset, location.offset, location.length, cause)
	return false
}

// readBlock does not move the window for a branch, which follows its children and so is read out of order.
func (cursor *Cursor) readBlock(destination []byte, location blockLocation, isLeaf bool) error {
	run := cursor.run
	if location.offset < cursor.windowOffset || location.offset+location.length > cursor.windowOffset+uint64(len(cursor.window)) {
		if !isLeaf || len(destination) > cap(cursor.window) {
			return durable.ReadAt(run.File, destination, run.Offset+int64(location.offset))
		}
		cursor.window, cursor.windowOffset = cursor.window[:min(uint64(cap(cursor.window)), run.Length-location.offset)], location.offset
		if err := durable.ReadAt(run.File, cursor.window, run.Offset+int64(location.offset)); err != nil {
			return err
		}
	}
	copy(destination, cursor.window[location.offset-cursor.windowOffset:])
	return nil
}

// loadBlock reads a block that must end at or before limit.
func (cursor *Cursor) loadBlock(block *blockCursor, location blockLocation, limit uint64) bool {
	if location.length <= restartBytes+checksumBytes || location.offset > limit || location.length > limit-location.offset {
		return cursor.reportDamage(location, errMalformedBlock)
	}
	if location == block.location {
		return true
	}
	block.buffer, block.location = slices.Grow(block.buffer[:0], int(location.length))[:location.length], blockLocation{}
	key := cacheKey{cursor.run.FileID, cursor.run.Offset + int64(location.offset)}
	if !cursor.cache.copyBlock(block.buffer, key) {
		if cursor.err = cursor.readBlock(block.buffer, location, block == &cursor.levels[0]); cursor.err != nil {
			return false
		}
		content := block.buffer[:len(block.buffer)-checksumBytes]
		if expected, actual := binary.LittleEndian.Uint32(block.buffer[len(content):]), computeChecksum(content, location.offset); expected != actual {
			return cursor.reportDamage(location, fmt.Errorf("expected checksum %08x, actual %08x", expected, actual))
		}
		cursor.cache.putBlock(block.buffer, key)
	}
	if !block.parseTrailer() {
		return cursor.reportDamage(location, errMalformedBlock)
	}
	block.location = location
	return true
}

func (cursor *Cursor) loadRoot() bool {
	run := cursor.run
	if cursor.levels == nil {
		cursor.levels = make([]blockCursor, run.levelCount)
	}
	return cursor.err == nil && run.levelCount > 0 &&
		cursor.loadBlock(&cursor.levels[run.levelCount-1], blockLocation{run.Length - run.rootLength, run.rootLength}, run.Length)
}

// parseReference decodes the value of a branch's entry. loadBlock rejects the location of a malformed one.
func parseReference(value []byte) (location blockLocation, filter []byte) {
	var offset int
	location.offset, offset = readUvarint(value, 0)
	location.length, offset = readUvarint(value, offset)
	return location, value[min(offset, len(value)):]
}

// Find moves to the entry of key, if there is one. hash is HashKey(key). Only a seek may follow.
func (cursor *Cursor) Find(key []byte, hash uint64) bool {
	if run := cursor.run; run.isBelow(key) || bytes.Compare(key, run.firstPrefix) < 0 || !cursor.loadRoot() {
		return false
	}
	for level := len(cursor.levels) - 1; ; level-- {
		block := &cursor.levels[level]
		if isValid := block.seekKey(key); block.isMalformed {
			return cursor.reportDamage(block.location, errMalformedBlock)
		} else if !isValid || level == 0 {
			return isValid && bytes.Equal(block.Key, key)
		}
		location, filter := parseReference(block.Value)
		if excludesHash(filter, hash) || !cursor.loadBlock(&cursor.levels[level-1], location, block.location.offset) {
			return false
		}
	}
}

// SeekFirst implements Source.
func (cursor *Cursor) SeekFirst(selection *Selection) bool {
	switch {
	case !cursor.run.MayOverlap(selection.Lower, selection.Upper):
		return false
	case selection.IsReverse:
		return cursor.SeekReverse(selection.Upper, selection.MinVersion)
	}
	return cursor.SeekForward(selection.Lower, selection.MinVersion)
}

// SeekForward moves to the first entry at or after lower, and makes Next ascend. Both skip entries below minVersion.
func (cursor *Cursor) SeekForward(lower []byte, minVersion uint64) bool {
	return cursor.seekBound(lower, minVersion, false)
}

// SeekReverse is SeekForward for the last entry before upper, and makes Next descend. A nil upper is unbounded.
func (cursor *Cursor) SeekReverse(upper []byte, minVersion uint64) bool {
	return cursor.seekBound(upper, minVersion, true)
}

func (cursor *Cursor) seekBound(bound []byte, minVersion uint64, isReverse bool) bool {
	cursor.minVersion, cursor.isReverse = minVersion, isReverse
	if cursor.run.MaxVersion < minVersion || !cursor.loadRoot() {
		return false
	}
	root := len(cursor.levels) - 1
	return cursor.findEntry(root, cursor.enterBlock(root, bound), bound)
}

// enterBlock moves a level to its first entry that can be, or lead to, one within bound.
func (cursor *Cursor) enterBlock(level int, bound []byte) bool {
	switch block := &cursor.levels[level]; {
	case bound == nil && cursor.isReverse:
		return block.moveToLast()
	case bound == nil:
		return block.moveToRestart(0)
	case block.seekKey(bound):
		return !cursor.isReverse || level > 0 || block.moveToPrevious()
	default:
		return cursor.isReverse
	}
}

func (cursor *Cursor) stepLevel(level int) bool {
	if cursor.isReverse {
		return cursor.levels[level].moveToPrevious()
	}
	return cursor.levels[level].moveToNext()
}

// findEntry continues from a level that has just moved, until the leaf is on an entry that is not skipped.
func (cursor *Cursor) findEntry(level int, isValid bool, bound []byte) bool {
	for {
		switch block := &cursor.levels[level]; {
		case block.isMalformed:
			return cursor.reportDamage(block.location, errMalformedBlock)
		case !isValid && level == len(cursor.levels)-1:
			return false
		case !isValid:
			level++
			isValid, bound = cursor.stepLevel(level), nil
		case block.Version < cursor.minVersion:
			isValid, bound = cursor.stepLevel(level), nil
		case level == 0:
			return true
		default:
			location, _ := parseReference(block.Value)
			level--
			if !cursor.loadBlock(&cursor.levels[level], location, block.location.offset) {
				return false
			}
			isValid = cursor.enterBlock(level, bound)
		}
	}
}

// Next moves to the next entry, after a seek or Next that returned true.
func (cursor *Cursor) Next() bool {
	isValid := cursor.stepLevel(0)
	return isValid && cursor.levels[0].Version >= cursor.minVersion || cursor.findEntry(0, isValid, nil)
}
