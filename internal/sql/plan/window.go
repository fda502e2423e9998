package plan

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/scalar"
)

// Window sorts its rows by PartitionKeys and Order, and extends each with the results of Calls.
type Window struct {
	Input         Node
	PartitionKeys []SortKey
	Order         []SortKey
	Calls         []WindowCall
}

// WindowFunction identifies a function that has an OVER clause.
type WindowFunction uint8

// The window functions. FIRST_VALUE is WindowNthValue with the count 1.
const (
	WindowAggregate WindowFunction = iota
	WindowRowNumber
	WindowRank
	WindowDenseRank
	WindowPercentRank
	WindowCumulativeDistribution
	WindowNtile
	WindowLag
	WindowLead
	WindowNthValue
	WindowLastValue
)

// WindowCall is one call of a window function. Fields that Function does not use are nil.
type WindowCall struct {
	Function  WindowFunction
	Slot      int
	Aggregate *scalar.Aggregate
	// Value is evaluated on the row that the function selects, and Default on the current row if there is none.
	Value, Default *scalar.Expr
	// Count is the integer argument of NTILE, LAG, LEAD or NTH_VALUE.
	Count      *scalar.Expr
	Start, End FrameBound
}

// FrameBoundKind says how one end of a window frame follows from the current row.
type FrameBoundKind uint8

// The kinds of frame bounds.
const (
	BoundPartition FrameBoundKind = iota
	BoundRows
	BoundPeers
	BoundRange
)

// FrameBound is one end of a window frame.
type FrameBound struct {
	Kind FrameBoundKind
	// RowOffset is the signed distance from the current row, for BoundRows.
	RowOffset int
	// For BoundRange, Threshold is computed with the current row's sort key in KeySlot, and stored in ThresholdSlot.
	// IsBefore then says whether a row whose sort key is in KeySlot precedes the bound.
	KeySlot, ThresholdSlot int
	Threshold, IsBefore    *scalar.Expr
	// IsFollowing says that a threshold which overflows, and is therefore NULL, follows all keys instead of preceding them.
	IsFollowing bool
}

// GetParts implements Node.
func (window *Window) GetParts() Parts {
	parts := Parts{Inputs: []Node{window.Input}, Expressions: ListSortValues(slices.Concat(window.PartitionKeys, window.Order))}
	for _, call := range window.Calls {
		parts.Slots = append(parts.Slots, call.Slot)
		parts.Expressions = appendNonNil(parts.Expressions, call.Value, call.Default)
		if call.Aggregate != nil {
			parts.Expressions = append(parts.Expressions, call.Aggregate.Args...)
		}
	}
	return parts
}
