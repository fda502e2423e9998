package policy

import (
	"slices"

	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// These bound the cost of PredictLookups, which is not metered.
const maxPredictedLookups, maxPredictedTextBytes = 4, 64

// isPredictable reports whether planned has a whole primary key from columns of the inserted row, and is not the lookup of a foreign key's parent.
func (plan *Plan) isPredictable(planned *query) bool {
	if plan.Kind != InsertCheck || planned.Index.ID != table.PrimaryIndex || !planned.IsUnique() ||
		slices.ContainsFunc(planned.key, func(node *expr.Node) bool { return plan.findNewOrdinal(node) < 0 }) {
		return false
	}
	firstColumn := plan.schema.Columns[plan.findNewOrdinal(planned.key[0])].ID
	return !slices.ContainsFunc(plan.schema.ForeignKeys, func(key table.ForeignKey) bool {
		return key.ParentTable == planned.Schema.ID && key.Columns[0] == firstColumn
	})
}

// findNewOrdinal returns the ordinal of the new row's column that node reads, or a negative number.
func (plan *Plan) findNewOrdinal(node *expr.Node) int {
	columnCount := len(plan.schema.Columns)
	if node.Operator != expr.OpColumn || node.Slot >= 2*columnCount {
		return -1
	}
	return node.Slot - columnCount
}

// PredictLookups calls visit with some of the primary keys that the check will look up if row is inserted into schema.
// It serves prefetching, and does nothing if plan is for another schema. A key is valid during the call of visit.
func (plan *Plan) PredictLookups(schema *table.Schema, row []byte, buffer *[]byte, visit func(id table.ID, key []byte)) {
	if plan.schema.ID != schema.ID || plan.schema.Version != schema.Version {
		return
	}
	for _, planned := range plan.predictable {
		if *buffer = plan.appendPredictedKey((*buffer)[:0], planned, row); len(*buffer) > 0 {
			visit(planned.Schema.ID, *buffer)
		}
	}
}

// appendPredictedKey returns an empty key if a value is unsuitable.
func (plan *Plan) appendPredictedKey(key []byte, planned *query, row []byte) []byte {
	for position, node := range planned.key {
		column := &planned.Schema.Columns[planned.Index.Ordinals()[position]]
		value, err := plan.schema.DecodeValue(row, plan.findNewOrdinal(node))
		if err != nil || value.IsNull() || len(value.Text()) > maxPredictedTextBytes || len(column.Type.Members) > 0 {
			return key[:0]
		} else if value, err = convertKeyValue(column, value); err != nil || value.IsNull() {
			return key[:0]
		}
		key = column.Type.AppendKeyValue(key, value)
	}
	return key
}
