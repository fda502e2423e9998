package lsm

import (
	"bytes"

	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
	"github.com/vinterhall/vinterdb/proof/table"
)

// The keys of a unique index start with a constant number of key values, by which they are looked up. The filter of
// such a space holds those prefixes instead of whole keys. The lookups that cause a filter's build decide which.

// cutPrefix returns the first valueCount values of key, or all of it if valueCount is 0.
func cutPrefix(key []byte, valueCount int) []byte {
	if prefix, _, err := table.SplitKey(key, valueCount); err == nil && valueCount > 0 {
		return prefix
	}
	return key
}

// IsPrefixKnownAbsent reports whether a filter or a gap rules out all keys that start with prefix, which has valueCount values.
func (db *DB) IsPrefixKnownAbsent(space Space, prefix []byte, valueCount int) bool {
	return db.isPrefixLocallyAbsent(space, prefix, valueCount) && db.getBaseSpace(space).isKnownAbsent(prefix, valueCount)
}

// SeekPrefixAbsence is IsPrefixKnownAbsent, which also seeks in the local runs unless that has ever been slow. An error counts as false.
func (db *DB) SeekPrefixAbsence(space Space, prefix []byte, valueCount int) bool {
	if !db.isPrefixLocallyAbsent(space, prefix, valueCount) {
		if db.HadLongSeek(space) {
			return false
		} else if found, err := db.hasLocalPrefix(space, prefix, valueCount); found || err != nil {
			return false
		}
	}
	return db.getBaseSpace(space).isKnownAbsent(prefix, valueCount)
}

func (db *DB) isPrefixLocallyAbsent(space Space, prefix []byte, valueCount int) bool {
	content := db.getSpace(space)
	if content == nil || content.filter.excludesKey(prefix, valueCount) {
		return true
	}
	known, found := content.gaps.getGap(prefix)
	return found && !bytes.HasPrefix(known.upper, prefix)
}

// HasPrefix reports whether a key starts with prefix, which has valueCount values. retry is as for Scan.
func (db *DB) HasPrefix(space Space, prefix []byte, valueCount int, retry func(error) bool) (found bool, err error) {
	if found, err = db.hasLocalPrefix(space, prefix, valueCount); found || err != nil || db.getBaseSpace(space).isKnownAbsent(prefix, valueCount) {
		return found, err
	}
	iterator, err := db.Scan(space, sortedrun.Selection{Lower: prefix, Upper: table.AppendPrefixEnd(bytes.Clone(prefix))}, retry)
	if iterator == nil {
		return false, err
	}
	defer iterator.Close()
	return iterator.hasLiveEntry(), iterator.Err()
}

func (iterator *Iterator) hasLiveEntry() bool {
	entry, removedCount := iterator.NextChange(), 0
	for ; entry != nil && entry.IsRemoved; entry = iterator.NextChange() {
		removedCount++
	}
	if removedCount > maxShortSeekSteps {
		iterator.content.filter.hadLongSeek.Store(true)
	}
	return entry != nil
}

func (db *DB) hasLocalPrefix(space Space, prefix []byte, valueCount int) (found bool, _ error) {
	iterator, err := db.NewIterator(space)
	if err != nil {
		return false, err
	}
	defer iterator.Close()
	content, upper := iterator.content, table.AppendPrefixEnd(bytes.Clone(prefix))
	known, isInGap, shouldProbe := content.gaps.lookUpGap(prefix)
	if isInGap && known.extendsTo(upper) {
		return false, nil
	}
	if !shouldProbe {
		iterator.Select(sortedrun.Selection{Lower: prefix, Upper: upper})
	}
	found = (!shouldProbe || iterator.probeGap(prefix, upper)) && iterator.hasLiveEntry()
	if !found && (!shouldProbe || content.gaps.hasManyGaps()) {
		db.recordMiss(space, content.filter, valueCount)
	}
	return found, iterator.Err()
}

const maxShortSeekSteps = 256

// HadLongSeek reports whether HasPrefix has ever passed more than maxShortSeekSteps removed entries of space.
func (db *DB) HadLongSeek(space Space) bool {
	state := db.filters.Get(space)
	return state != nil && state.hadLongSeek.Load()
}
