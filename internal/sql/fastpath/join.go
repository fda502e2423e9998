package fastpath

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/vinterhall/vinterdb/internal/expr"
	"github.com/vinterhall/vinterdb/internal/state"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	// A join caches its primary key lookups after minCachedJoinRowCount rows, up to maxLookupCacheBytes.
	minCachedJoinRowCount = 256
	maxLookupCacheBytes   = 2 << 20
	// scannedRowsPerLookup is the number of rows that a scan reads in the time of one index lookup.
	scannedRowsPerLookup = 8
)

// checkScannedJoin accepts a join that scans its first table, unless another join order may read far fewer rows. Such an
// order exists if an index leads from a later table back to an earlier one, and that later table is filtered or small.
// It must run before dropEnforcedFilters.
func (planner *planner) checkScannedJoin(query *selectPlan, mayStopEarly bool) error {
	for index, accessed := range query.accesses[1:] {
		isReversible, hasOnlyForeignKeys := false, true
		for _, filter := range accessed.filters {
			filter.Walk(func(node *expr.Node) {
				if node.Operator != expr.OpColumn || node.Slot >= accessed.FirstSlot {
					return
				}
				earlier := planner.Tables[planner.findTable(node.Slot)].Schema
				isReversible = isReversible || collectLeadingColumns(earlier).MayContain(node.Column.ID)
				hasOnlyForeignKeys = hasOnlyForeignKeys && slices.ContainsFunc(earlier.ForeignKeys, func(key table.ForeignKey) bool {
					return key.ParentTable == accessed.Schema.ID && slices.Contains(key.Columns, node.Column.ID)
				})
			})
		}
		isFiltered := len(query.postFilters[index+1]) > 0 || len(accessed.filters) > len(accessed.equalities) ||
			slices.ContainsFunc(accessed.equalities, func(equality restriction) bool { return planner.findLastTable(&equality.values[0]) < 0 })
		switch {
		case !isReversible || query.isOuter[index+1] && len(query.postFilters[index+1]) == 0:
		case isFiltered || mayStopEarly:
			return errUnsupported
		case !hasOnlyForeignKeys: // With a foreign key, every order reads all rows that refer to the table.
			query.alternativeFirstTables = append(query.alternativeFirstTables, accessed.Schema.ID)
		}
	}
	return nil
}

// hasBetterJoinOrder reports whether a table that could start the join is much smaller than the first one.
func (query *selectPlan) hasBetterJoinOrder(snapshot *state.Snapshot) bool {
	for _, id := range query.alternativeFirstTables {
		if scannedRowsPerLookup*snapshot.RowCount(id)+minCachedJoinRowCount < snapshot.RowCount(query.accesses[0].Schema.ID) {
			return true
		}
	}
	return false
}

// lookUpRow returns the row with a primary key, or nil. Only a query has several tables, and it writes nothing that could
// make a cached row stale.
func (execution *execution) lookUpRow(accessed *access, key []byte) ([]byte, error) {
	if accessed.FirstSlot == 0 || execution.scannedCount < minCachedJoinRowCount && execution.partition == nil {
		return execution.writer.Transaction.Get(accessed.Schema, key, accessed.columns)
	}
	cache := &execution.lookups
	execution.scratch = append(binary.AppendUvarint(execution.scratch[:0], uint64(accessed.FirstSlot)), key...)
	if offset, isCached := cache.offsetsByKey[string(execution.scratch)]; isCached {
		if row := cache.values[offset].Bytes(); len(row) > 0 {
			return row, nil
		}
		return nil, nil
	}
	row, err := execution.writer.Transaction.Get(accessed.Schema, key, accessed.columns)
	if err != nil || cache.size+len(row) > maxLookupCacheBytes {
		return row, err
	}
	cache.addKey(execution.scratch)
	// The copy does not keep the row's whole cache block in memory.
	cache.values = append(cache.values, table.NewBytes(bytes.Clone(row)))
	if execution.chargeBytes(cache, valueSize+len(row)) != nil {
		cache.size = maxLookupCacheBytes // The cache stops growing, and the query continues.
	}
	return row, nil
}
