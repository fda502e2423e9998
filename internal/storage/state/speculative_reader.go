package state

import "github.com/vinterhall/vinterdb/proof/table"

// SpeculativeReader reads a snapshot as a Writer would, so that a later Writer finds everything in the caches. Its
// methods are as in Writer, and safe for concurrent use.
type SpeculativeReader struct{ *Snapshot }

// Get also loads the live bit that an update would clear.
func (reader SpeculativeReader) Get(id table.ID, key []byte) (row Row, found bool, err error) {
	if reader.isExpiredKeyBucket(id) {
		return Row{}, false, nil
	}
	version, found, err := reader.GetVersion(id, key)
	if found {
		_, err = reader.getCounts(id).table.bitmap.IsSet(uint64(version.Index))
	}
	if !found || err != nil || version.IsTombstone {
		return Row{}, false, err
	}
	return version.toRow(), true, nil
}

// Scan accepts a schema that is not in the snapshot's catalog, such as a job's.
func (reader SpeculativeReader) Scan(id table.ID, schema *table.Schema, bounds Range) *Iterator {
	if index := findSoughtUniqueIndex(schema, bounds); index != nil && index.ID != table.PrimaryIndex && reader.ExcludesUniqueKey(id, index, bounds.Lower) {
		return &Iterator{}
	}
	bounds.isLazy = !bounds.IsReverse
	return reader.openIterator(id, schema, bounds, false)
}

// CountCachedLookups estimates how many cold lookups can be made in advance before they evict each other's blocks.
func (store *Store) CountCachedLookups() int {
	const cacheBytesPerLookup = 512 << 10
	return int(store.options.CacheBytes / cacheBytesPerLookup)
}
