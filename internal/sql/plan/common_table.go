package plan

import "github.com/vinterhall/vinterdb/internal/sql/scalar"

// CommonTable is a common table expression. It is computed once for all of its references.
type CommonTable struct {
	Name  string
	Input Node
	// Slots hold the columns of Input.
	Slots          []int
	OuterColumns   []*scalar.Expr
	ReferenceCount int
	// IsOptimized says that the optimizer has replaced Input.
	IsOptimized bool
}

// CommonTableScan produces the rows of a CommonTable in its own slots.
type CommonTableScan struct {
	Table   *CommonTable
	Columns []*scalar.Expr
}

// GetParts implements Node.
func (scan *CommonTableScan) GetParts() Parts {
	return Parts{Expressions: scan.Table.OuterColumns, Slots: ListSlots(scan.Columns)}
}

// Recursion produces the rows of Anchor, and then runs Step on the rows of the previous iteration until there are none.
// Both inputs write the slots of Columns.
type Recursion struct {
	Anchor, Step Node
	Columns      []*scalar.Expr
	IsDistinct   bool
	// IterationSlot identifies the recursion. Its value changes with each iteration, which invalidates stored rows.
	IterationSlot int
}

// GetParts implements Node.
func (recursion *Recursion) GetParts() Parts {
	return Parts{Inputs: []Node{recursion.Anchor, recursion.Step}, Expressions: recursion.Columns, Slots: []int{recursion.IterationSlot}}
}

// IterationScan produces the rows of the previous iteration of the enclosing Recursion.
type IterationScan struct {
	IterationSlot int
	Slots         []int
}

// GetParts implements Node.
func (scan *IterationScan) GetParts() Parts {
	return Parts{Expressions: []*scalar.Expr{scalar.NewColumn(scan.IterationSlot, scalar.IntegerType)}, Slots: scan.Slots}
}
