package lsm

import (
	"bytes"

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

// IsPrefixKnownAbsent reports whether a filter rules out all keys that start with prefix, which has valueCount values.
func (db *DB) IsPrefixKnownAbsent(space Space, prefix []byte, valueCount int) bool {
	return db.getSpaceCache(space).filter.excludesKey(prefix, valueCount)
}

// HasPrefix reports whether a key starts with prefix, which has valueCount values.
func (db *DB) HasPrefix(space Space, prefix []byte, valueCount int) (found bool, _ error) {
	iterator, err := db.ScanRange(space, prefix, table.AppendPrefixEnd(bytes.Clone(prefix)), false)
	if iterator == nil {
		return false, err
	}
	defer iterator.Close()
	found = iterator.Next()
	if !found {
		db.recordMiss(space, db.getSpaceCache(space).filter, valueCount)
	}
	return found, iterator.Err()
}
