package dml

import (
	"slices"

	"github.com/vinterhall/vinterdb/proof/table"
)

// listUniqueKeys returns the primary key and the unique indexes in the order in which replay searches for a duplicate.
func listUniqueKeys(schema *table.Schema) []*table.Index {
	return slices.DeleteFunc(slices.Clone(schema.ListIndexes()), func(index *table.Index) bool { return !index.Unique })
}

// newKeyOrder compares unique keys by MySQL's order of that search: first those without a nullable column,
// and among equals those without a prefix.
func newKeyOrder(schema *table.Schema) func(left, right *table.Index) int {
	computeRank := func(index *table.Index) (rank int) {
		if slices.ContainsFunc(index.Columns, func(id table.ColumnID) bool { return schema.GetColumn(id).Nullable }) {
			rank += 2
		}
		if index.PrefixLengths != nil {
			rank++
		}
		return rank
	}
	return func(left, right *table.Index) int { return computeRank(left) - computeRank(right) }
}
