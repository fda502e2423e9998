package optimize

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/proof/table"
)

// A virtual table has indexes only if it is too large to be read as a whole.
const smallVirtualRowCount, indexedVirtualRowCount = 100, 1e9

func (optimizer *optimizer) planVirtualScan(scan *plan.VirtualScan, needed request) candidate {
	direct := restrictVirtualScan(*scan, needed)
	restricted := direct.node.(*plan.VirtualScan)
	isCorrelated := slices.ContainsFunc([]*scalar.Expr{restricted.Lower, restricted.Upper}, func(bound *scalar.Expr) bool { return bound != nil && !readsNoSlot(bound) })
	if !needed.isRepeated || isCorrelated || !isInvariant(scan) {
		return optimizer.addFilter(direct, needed.conditions)
	}
	local, correlated := splitLocal(plan.CollectWrittenSlots(scan), needed.conditions)
	return optimizer.materialize(optimizer.planVirtualScan(scan, request{conditions: local, order: needed.order}), correlated)
}

// restrictVirtualScan passes the table what it can use of needed. The result enforces none of the conditions.
func restrictVirtualScan(scan plan.VirtualScan, needed request) candidate {
	found := newRestrictions(scan.FirstSlot, scan.Table.Columns).collect(needed.conditions)
	scan.Equalities = make([]*scalar.Expr, len(scan.Table.Columns))
	for ordinal, restricted := range found.byOrdinal {
		if len(restricted.list.Values) == 1 && !restricted.list.MatchesNull {
			scan.Equalities[ordinal] = restricted.list.Values[0]
		}
	}
	orderedOrdinal, isFunction := -1, len(scan.Arguments) > 0
	if order := needed.order; len(order) > 0 && found.isColumn(order[0].Value) && (!order[0].IsDescending || !scan.Table.IsAscendingOnly) &&
		(len(order) == 1 || order[0].Value.Index == scan.FirstSlot && !isFunction) {
		orderedOrdinal = order[0].Value.Index - scan.FirstSlot
	}
	best := candidate{node: &scan, estimate: estimate{rowCount: smallVirtualRowCount}}
	for ordinal := range scan.Table.IndexedColumnCount {
		lower, upper, rowCount := findVirtualBounds(found.byOrdinal[ordinal])
		if ordinal == 0 || rowCount < best.rowCount || rowCount == best.rowCount && ordinal == orderedOrdinal {
			scan.Ordinal, scan.Lower, scan.Upper, best.rowCount, best.isOrdered = ordinal, lower, upper, rowCount, ordinal == orderedOrdinal
		}
	}
	if isFunction { // Its arguments select few rows.
		best.rowCount = min(best.rowCount, smallVirtualRowCount)
	}
	scan.IsOrdered, scan.IsReverse, best.cost = best.isOrdered, best.isOrdered && needed.order[0].IsDescending, seekCost+best.rowCount
	return best
}

func findVirtualBounds(restricted columnRestriction) (lower, upper *scalar.Expr, rowCount float64) {
	lower, upper = restricted.lower.Value, restricted.upper.Value
	switch {
	case restricted.listCondition != nil && !restricted.list.MatchesNull:
		return newExtreme("least", restricted, -1), newExtreme("greatest", restricted, 1), limitedRowCount
	case lower != nil && upper != nil:
		return lower, upper, unknownRowCount
	case lower != nil || upper != nil:
		return lower, upper, boundSelectivity * indexedVirtualRowCount
	default:
		return nil, nil, indexedVirtualRowCount
	}
}

// newExtreme returns the least value of a list for the direction -1, and the greatest for 1. It ignores NULL.
func newExtreme(name string, restricted columnRestriction, direction int) *scalar.Expr {
	values, comparator := restricted.list.Values, restricted.listCondition.Comparator()
	if len(values) == 1 {
		return values[0]
	}
	return scalar.NewCall(scalar.Call{Name: name, Type: values[0].Type, Args: values, Evaluate: func(ctx *scalar.Context, node *scalar.Expr) (extreme table.Value) {
		for _, operand := range node.Args {
			if value := operand.Evaluate(ctx); extreme.IsNull() || !value.IsNull() && direction*comparator.Compare(value, extreme) > 0 {
				extreme = value
			}
		}
		return extreme
	}})
}
