package lsm

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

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
	cache := db.getSpaceCache(space)
	if cache.filter.excludesKey(prefix, valueCount) {
		return true
	}
	known, found := cache.gaps.getGap(prefix)
	return found && !bytes.HasPrefix(known.upper, prefix)
}

// HasPrefix reports whether a key starts with prefix, which has valueCount values.
func (db *DB) HasPrefix(space Space, prefix []byte, valueCount int) (found bool, _ error) {
	cache, upper := db.getSpaceCache(space), table.AppendPrefixEnd(bytes.Clone(prefix))
	known, isInGap, shouldProbe := cache.gaps.lookUpGap(prefix)
	if isInGap {
		return !known.extendsTo(upper), nil
	}
	iterator, err := db.acquireIterator(cache)
	if err != nil {
		return false, err
	}
	defer iterator.Close()
	iterator.pebble.ResetStats()
	if shouldProbe {
		iterator.probeGap(prefix, upper)
		found = iterator.isProbed
	} else {
		iterator.SetRange(prefix, upper, false)
		found = iterator.Next()
	}
	if !found && (!shouldProbe || cache.gaps.hasManyGaps()) {
		db.recordMiss(space, cache.filter, valueCount)
	}
	if iterator.pebble.Stats().ForwardStepCount[pebble.InternalIterCall] > maxShortSeekSteps {
		cache.filter.hadLongSeek.Store(true)
	}
	return found, iterator.Err()
}

const maxShortSeekSteps = 256

// HadLongSeek reports whether HasPrefix has ever passed more than maxShortSeekSteps removed entries of space.
func (db *DB) HadLongSeek(space Space) bool { return db.getSpaceCache(space).filter.hadLongSeek.Load() }
