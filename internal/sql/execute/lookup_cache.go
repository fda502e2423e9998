package execute

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/proof/table"
)

// A scan that has looked up many keys of a table reads all of it into a hash table, which gives the same rows in the same
// order. So the planner can always choose index lookups, whose reads are narrow, without knowing their number.
// A transaction that records its reads never switches.
const (
	// lookupsPerCheck is the number of a goroutine's lookups between its additions to the shared count.
	lookupsPerCheck = 64
	// cachedRowsPerLookup is the number of rows that can be cached in the time of one lookup.
	cachedRowsPerLookup = 4
	maxLookupCacheSize  = 96 << 20
	// minCachedRowSize is the size of a narrow row in the cache.
	minCachedRowSize = 128
)

// allowsLookupCache reports whether scan reads the rows of whole key values, in primary key order.
func allowsLookupCache(scan *plan.Scan) bool {
	path := &scan.Paths[0]
	return len(scan.Paths) == 1 && !scan.IsReverse && !scan.Table.HasLock() && len(path.Prefix) > 0 && !path.HasRange() &&
		(path.Index.ID == table.PrimaryIndex || len(path.Prefix) >= len(path.Index.Columns))
}

// countLookup returns the filled cache, or nil.
func (scan *scanOperator) countLookup() *rowCache {
	if scan.lookups != nil && scan.lookups.isFilled.Load() {
		return scan.lookups
	}
	scan.lookupCount++
	if scan.lookupCount%lookupsPerCheck != 0 || scan.rowCount < lookupsPerCheck || !scan.reader.IsReadOnly() {
		return nil
	} else if scan.lookups == nil {
		scan.lookups = scan.getCache(scan.node, nil, scan.listDecodedSlots(), false)
	}
	rowCount := int64(scan.reader.Snapshot().RowCount(scan.schema.ID))
	// Only the goroutine that crosses the threshold fills the cache. The others continue with lookups meanwhile.
	excessCount := scan.lookups.directRunCount.Add(lookupsPerCheck) - rowCount/cachedRowsPerLookup
	if excessCount <= 0 || excessCount > lookupsPerCheck || rowCount > maxLookupCacheSize/minCachedRowSize {
		return nil
	} else if !scan.fillLookupCache() {
		scan.lookups.removeRows()
		scan.lookups.rows.account.release()
		return nil
	}
	scan.lookups.isFilled.Store(true)
	return scan.lookups
}

func (scan *scanOperator) listDecodedSlots() (slots []int) {
	for ordinal := range scan.schema.Columns {
		if scan.exactFilter.columns.MayContain(scan.schema.Columns[ordinal].ID) {
			slots = append(slots, scan.node.Table.FirstSlot+ordinal)
		}
	}
	return slots
}

// fillLookupCache gives up at any error, which a lookup reports if it matters.
func (scan *scanOperator) fillLookupCache() (isFilled bool) {
	source, path, columns := scan.node.Table, &scan.node.Paths[0], scan.exactFilter.columns
	keyOrdinals, row := path.Ordinals[:len(path.Prefix)], slices.Clone(scan.ctx.Row)
	for _, ordinal := range keyOrdinals {
		columns = columns.With(scan.schema.Columns[ordinal].ID)
	}
	iterator := scan.reader.Scan(scan.schema, table.PrimaryIndex, nil, nil, false, columns)
	defer iterator.Close()
	var key []byte
	for values := row[source.FirstSlot:source.KeySlot]; iterator.Next(); {
		if scan.ctx.CheckCanceled() {
			return false
		}
		if scan.schema.DecodeColumns(values, iterator.Row(), columns) != nil {
			return false
		}
		key = key[:0]
		for _, ordinal := range keyOrdinals {
			key = scan.schema.Columns[ordinal].Type.AppendKeyValue(key, values[ordinal])
		}
		if scan.lookups.addKeyedRow(key, row) != nil || scan.lookups.rows.account.size > maxLookupCacheSize {
			return false
		}
	}
	return iterator.Err() == nil
}

// emitCachedRow is processRow for a row that is already in its slots.
func (scan *scanOperator) emitCachedRow() error {
	if !scan.areTrue(scan.filter.conditions) {
		return scan.ctx.Err()
	}
	return scan.emit()
}
