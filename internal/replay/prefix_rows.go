package replay

import (
	"bytes"
	"hash/maphash"
	"slices"

	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	defaultMaxPrefixRowBytes = 8 << 20
	bytesPerCachedValue      = 64
	// spareBytesPerValue lets a few small rows be added in place.
	spareBytesPerValue = 160
	// maxCachedPrefixes applies to one table. With maxBytesPerValue it bounds the cost that the cache adds to a write, which is not metered.
	maxCachedPrefixes, maxBytesPerValue = 4, 128 << 10
)

// prefixRowCache has the committed rows of the prefix values that subqueries have read, and follows their changes. Scanning
// a value that an uncommitted batch has changed would wait for that batch's commit. The cache affects no result.
type prefixRowCache struct {
	tables map[table.ID][]cachedPrefix
	// addedBytes bounds the size of tables.
	addedBytes, maxBytes int
	scanned              packedRows
}

// cachedPrefix maps values of an index prefix to all their rows, in the order of the index.
type cachedPrefix struct {
	indexPrefix
	seed maphash.Seed
	// rowsByHash forgets a value when another one has its hash.
	rowsByHash map[uint64]packedRows
}

// findRows returns nil unless value is cached.
func (cached *cachedPrefix) findRows(value []byte) (_ packedRows, hash uint64) {
	hash = maphash.Bytes(cached.seed, value)
	if rows := cached.rowsByHash[hash]; rows != nil && bytes.Equal(rows.getValue(), value) {
		return rows, hash
	}
	return nil, hash
}

// canCachePrefixRows is false during a change of the catalog and during a job, which empty the cache.
func (executor *executor) canCachePrefixRows() bool {
	return !executor.isSpeculative() && executor.catalog == executor.committedCatalog && !executor.catalog.HasJobs()
}

// visitCachedRows is visitPrefixRows, with the same work. The rows are valid until the staged changes are committed.
func (executor *executor) visitCachedRows(prefix indexPrefix, value []byte, visit func(state.Row) bool) error {
	cached := executor.prefixRows.findOrAddPrefix(prefix, executor.canCachePrefixRows())
	if cached == nil {
		return executor.visitPrefixRows(prefix, value, visit)
	}
	rows, hash := cached.findRows(value)
	if rows == nil {
		return executor.fillPrefixRows(cached, value, hash, visit)
	}
	err := executor.chargeWork(workPerScan)
	for start, end := rows.getStart(), rows.getEnd(); start < end && err == nil; {
		row := rows.readRow(start)
		if err = executor.chargeWork(workPerLookup + len(row.data)); err == nil && !visit(state.Row{Key: row.key, Data: row.data}) {
			break
		}
		start = row.end
	}
	return err
}

// fillPrefixRows scans value, and caches its rows if that reaches all of them. The state has a faster test for an absent unique key.
func (executor *executor) fillPrefixRows(cached *cachedPrefix, value []byte, hash uint64, visit func(state.Row) bool) error {
	cache := &executor.prefixRows
	cache.scanned = newPackedRows(cache.scanned, value)
	needsMore, fits, rowCount := true, true, 0
	err := executor.visitPrefixEntries(cached.indexPrefix, value, func(row state.Row, entry []byte) bool {
		if fits = fits && cache.scanned.getEnd()+len(entry)+len(row.Data) <= maxBytesPerValue; fits {
			cache.scanned = cache.scanned.putRow(entry, len(row.Key), row.Data)
		}
		needsMore, rowCount = visit(row), rowCount+1
		return needsMore
	})
	isComplete := needsMore
	if cached.index.Unique && cached.columnCount == len(cached.index.Columns) {
		isComplete = rowCount == 1
	}
	if err == nil && isComplete && fits {
		rows := make(packedRows, cache.scanned.getEnd()+spareBytesPerValue)
		copy(rows, cache.scanned[:cache.scanned.getEnd()])
		cached.rowsByHash[hash] = rows
		cache.addBytes(bytesPerCachedValue + len(rows))
	}
	return err
}

// findOrAddPrefix returns nil unless isCacheable, or if the table has too many other prefixes.
func (cache *prefixRowCache) findOrAddPrefix(prefix indexPrefix, isCacheable bool) *cachedPrefix {
	prefixes := cache.tables[prefix.schema.ID]
	position := slices.IndexFunc(prefixes, func(cached cachedPrefix) bool {
		return cached.index.ID == prefix.index.ID && cached.columnCount == prefix.columnCount
	})
	switch {
	case !isCacheable || position < 0 && len(prefixes) == maxCachedPrefixes:
		return nil
	case position >= 0:
		return &prefixes[position]
	case cache.tables == nil:
		cache.tables = map[table.ID][]cachedPrefix{}
	}
	cache.tables[prefix.schema.ID] = append(prefixes, cachedPrefix{prefix, maphash.MakeSeed(), map[uint64]packedRows{}})
	return &cache.tables[prefix.schema.ID][len(prefixes)]
}

func (cache *prefixRowCache) addBytes(byteCount int) {
	if cache.addedBytes += byteCount; cache.addedBytes > cache.maxBytes {
		cache.reset()
	}
}

func (cache *prefixRowCache) reset() { cache.tables, cache.addedBytes = nil, 0 }

// applyChange takes each committed change of a transaction's body.
func (cache *prefixRowCache) applyChange(change *rowChange, list *entryList) {
	for _, cached := range cache.tables[change.schema.ID] {
		data := change.newRow
		if cached.index.ID == table.PrimaryIndex {
			cache.addBytes(cached.putRow(change.key, len(change.key), data))
		}
		for _, entry := range list.entries[change.firstEntry:change.endEntry] {
			if entry.index == cached.index.ID {
				cache.addBytes(cached.putRow(list.getKey(entry), len(change.key), data))
				data = nil // The entry of the new row precedes that of the old one.
			}
		}
	}
}

// putRow sets the row of entry, or removes it if data is nil, and returns the size of what it adds.
func (cached *cachedPrefix) putRow(entry []byte, keyLength int, data []byte) (byteCount int) {
	value, _, _ := table.SplitKey(entry, cached.columnCount) // The entry is valid.
	rows, hash := cached.findRows(value)
	switch {
	case rows == nil:
		return 0
	case rows.getEnd()+len(entry)+len(data) > maxBytesPerValue:
		delete(cached.rowsByHash, hash)
		return 0
	}
	changed := rows.putRow(entry, keyLength, data)
	if len(changed) != len(rows) {
		cached.rowsByHash[hash] = changed
	}
	return len(changed) - len(rows)
}
