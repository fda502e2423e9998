package replay

import (
	"bytes"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	defaultMaxPrefixRowBytes = 8 << 20
	bytesPerCachedRow        = 128
	// maxCachedPrefixes applies to one table. It bounds the cost that the cache adds to a write, which is not metered.
	maxCachedPrefixes = 4
)

// prefixRowCache has the committed rows of the prefix values that subqueries have read, and follows their changes. Scanning
// a value that an uncommitted batch has changed would wait for that batch's commit. The cache affects no result.
type prefixRowCache struct {
	tables map[table.ID][]cachedPrefix
	// addedBytes bounds the size of tables.
	addedBytes, maxBytes int
}

// cachedPrefix maps values of an index prefix to all their rows, in the order of the index.
type cachedPrefix struct {
	indexPrefix
	rows map[string]*[]*cachedRow
}

type cachedRow struct {
	entry, key, data []byte
}

// newCachedRow copies entry, which ends with a primary key of keyLength bytes, and data.
func newCachedRow(entry []byte, keyLength int, data []byte) *cachedRow {
	copied := slices.Concat(entry, data)
	return &cachedRow{copied[:len(entry)], copied[len(entry)-keyLength : len(entry)], copied[len(entry):]}
}

func (row *cachedRow) countBytes() int { return bytesPerCachedRow + len(row.entry) + len(row.data) }

// canCachePrefixRows is false during a change of the catalog and during a job, which empty the cache.
func (executor *executor) canCachePrefixRows() bool {
	return !executor.isSpeculative() && executor.catalog == executor.committedCatalog && !executor.catalog.HasJobs()
}

// visitCachedRows is visitPrefixRows, with the same work.
func (executor *executor) visitCachedRows(prefix indexPrefix, value []byte, visit func(state.Row) bool) error {
	cached := executor.prefixRows.findOrAddPrefix(prefix, executor.canCachePrefixRows())
	if cached == nil {
		return executor.visitPrefixRows(prefix, value, visit)
	}
	rows := cached.rows[string(value)]
	if rows == nil {
		return executor.fillPrefixRows(cached, value, visit)
	}
	err := executor.chargeWork(workPerScan)
	for i := 0; i < len(*rows) && err == nil; i++ {
		row := (*rows)[i]
		if err = executor.chargeWork(workPerLookup + len(row.data)); err == nil && !visit(state.Row{Key: row.key, Data: row.data}) {
			break
		}
	}
	return err
}

// fillPrefixRows scans value, and caches its rows if that reaches all of them. The state has a faster test for an absent unique key.
func (executor *executor) fillPrefixRows(cached *cachedPrefix, value []byte, visit func(state.Row) bool) error {
	var rows []*cachedRow
	isComplete, byteCount := true, bytesPerCachedRow+len(value)
	err := executor.visitPrefixEntries(cached.indexPrefix, value, func(row state.Row, entry []byte) bool {
		rows = append(rows, newCachedRow(entry, len(row.Key), row.Data))
		isComplete, byteCount = visit(row), byteCount+rows[len(rows)-1].countBytes()
		return isComplete
	})
	if cached.index.Unique && cached.columnCount == len(cached.index.Columns) {
		isComplete = len(rows) == 1
	}
	if err == nil && isComplete {
		cached.rows[string(value)] = &rows
		executor.prefixRows.addBytes(byteCount)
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
	cache.tables[prefix.schema.ID] = append(prefixes, cachedPrefix{prefix, map[string]*[]*cachedRow{}})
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
	rows := cached.rows[string(value)]
	if rows == nil {
		return 0
	} else if len(*rows) > policy.MaxSubqueryRows {
		delete(cached.rows, string(value))
		return 0
	}
	position, isFound := slices.BinarySearchFunc(*rows, entry, func(row *cachedRow, entry []byte) int { return bytes.Compare(row.entry, entry) })
	if isFound {
		*rows = slices.Delete(*rows, position, position+1)
	}
	if data == nil {
		return 0
	}
	*rows = slices.Insert(*rows, position, newCachedRow(entry, keyLength, data))
	return (*rows)[position].countBytes()
}
