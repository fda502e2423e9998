package plan

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/scalar"
)

// SingleRow produces one row without columns, as a SELECT without FROM does.
type SingleRow struct{}

// GetParts implements Node.
func (SingleRow) GetParts() Parts { return Parts{} }

// Filter produces the rows for which all Conditions are true.
type Filter struct {
	Input      Node
	Conditions []*scalar.Expr
	// IsPrecondition says that Conditions read no slot of Input, so they are evaluated once, before it runs.
	IsPrecondition bool
}

// AddFilter returns input itself if there are no conditions.
func AddFilter(input Node, conditions []*scalar.Expr) Node {
	if len(conditions) == 0 {
		return input
	}
	return &Filter{Input: input, Conditions: conditions}
}

// GetParts implements Node.
func (filter *Filter) GetParts() Parts {
	return Parts{Inputs: []Node{filter.Input}, Expressions: filter.Conditions}
}

// Project extends each row: it writes Values[i] to Slots[i]. No value reads one of Slots.
type Project struct {
	Input  Node
	Slots  []int
	Values []*scalar.Expr
}

// GetParts implements Node.
func (project *Project) GetParts() Parts {
	return Parts{Inputs: []Node{project.Input}, Expressions: project.Values, Slots: project.Slots}
}

// Join runs Right for each row of Left. The join condition is part of Right, so Right determines the method:
// a Filter gives a nested loop, a Scan with correlated paths a lookup join, and a Materialize with keys a hash join.
type Join struct {
	Left, Right Node
	// IsOuter produces a row of NULLs where Right produces none.
	IsOuter bool
}

// GetParts implements Node.
func (join *Join) GetParts() Parts { return Parts{Inputs: []Node{join.Left, join.Right}} }

// Materialize stores the rows of Input at its first run, and again if an outer column of Input has changed.
// Each run produces the stored rows that match Keys, in their original order.
type Materialize struct {
	Input Node
	Keys  []HashKey
	// Direct is nil, or produces the same rows in the same order without storing any. It serves the first run.
	Direct Node
}

// HashKey is an equality between a value of a stored row and a value that is known at the start of a run.
type HashKey struct {
	// Equality has the operands Build and Probe, in either order.
	Equality, Build, Probe *scalar.Expr
}

// GetParts implements Node.
func (materialize *Materialize) GetParts() Parts {
	parts := Parts{Inputs: []Node{materialize.Input}}
	if materialize.Direct != nil {
		parts.Inputs = append(parts.Inputs, materialize.Direct)
	}
	for _, key := range materialize.Keys {
		parts.Expressions = append(parts.Expressions, key.Equality)
	}
	return parts
}

// Aggregate produces one row for each group, in the order of the groups' first rows. The slots of Input have
// the values of that first row. Without Keys there is exactly one group.
type Aggregate struct {
	Input Node
	Keys  []*scalar.Expr
	// KeySlots receive the keys. A key that is a column of Input has that column's slot.
	KeySlots  []int
	Calls     []*scalar.Aggregate
	CallSlots []int
	// IsRollup adds the groups of each prefix of Keys, and orders the groups by key. LevelSlot receives the prefix's length.
	IsRollup  bool
	LevelSlot int
	// ClusterKey is nil, or a key for which Input has equal values only in adjacent rows. The groups so far are complete when it changes.
	ClusterKey *scalar.Expr
	// CountedTable is set if the calls are COUNT(*) of all rows of that table.
	CountedTable *Table
}

// GetParts implements Node.
func (aggregate *Aggregate) GetParts() Parts {
	parts := Parts{Inputs: []Node{aggregate.Input}, Expressions: slices.Clone(aggregate.Keys), Slots: slices.Concat(aggregate.KeySlots, aggregate.CallSlots)}
	for _, call := range aggregate.Calls {
		parts.Expressions = append(parts.Expressions, call.Args...)
	}
	if aggregate.IsRollup {
		parts.Slots = append(parts.Slots, aggregate.LevelSlot)
	}
	return parts
}

// Distinct produces the first row of each combination of Keys.
type Distinct struct {
	Input Node
	Keys  []*scalar.Expr
}

// GetParts implements Node.
func (distinct *Distinct) GetParts() Parts {
	return Parts{Inputs: []Node{distinct.Input}, Expressions: distinct.Keys}
}

// SortKey is one element of ORDER BY.
type SortKey struct {
	Value        *scalar.Expr
	IsDescending bool
}

// ListSortValues returns the expression of each key.
func ListSortValues(keys []SortKey) []*scalar.Expr {
	values := make([]*scalar.Expr, len(keys))
	for index, key := range keys {
		values[index] = key.Value
	}
	return values
}

// Sort is a stable sort.
type Sort struct {
	Input Node
	Keys  []SortKey
	// TopRows, if it has a count, says that no row after the range is needed.
	TopRows RowRange
}

// GetParts implements Node.
func (sort *Sort) GetParts() Parts {
	return Parts{Inputs: []Node{sort.Input}, Expressions: ListSortValues(sort.Keys)}
}

// RowRange has the operands of LIMIT, which read no slots. Each is nil if absent.
type RowRange struct{ Offset, Count *scalar.Expr }

// Limit produces a range of rows.
type Limit struct {
	Input Node
	RowRange
	// IsOutermost says that the rows outside the range count in FOUND_ROWS().
	IsOutermost bool
	// CountsAllRows reads Input to its end, for SQL_CALC_FOUND_ROWS.
	CountsAllRows bool
}

// GetParts implements Node.
func (limit *Limit) GetParts() Parts { return Parts{Inputs: []Node{limit.Input}} }

// Union produces the rows of each input in turn. All inputs write the result's columns to the same slots.
type Union struct{ Inputs []Node }

// GetParts implements Node.
func (union *Union) GetParts() Parts { return Parts{Inputs: union.Inputs} }

// Intersect is INTERSECT or EXCEPT. Both inputs write the slots of Columns.
type Intersect struct {
	Left, Right     Node
	Columns         []*scalar.Expr
	IsExcept, IsAll bool
}

// GetParts implements Node.
func (intersect *Intersect) GetParts() Parts {
	return Parts{Inputs: []Node{intersect.Left, intersect.Right}, Expressions: intersect.Columns}
}
