package scalar

import (
	"context"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/proof/table"
)

// IsRowIndependent reports whether the value is the same throughout one execution of the statement.
func (node *Expr) IsRowIndependent() bool { return node.stability <= PerStatement }

// IsImmutable reports whether the value is the same in every execution with the same time zone.
func (node *Expr) IsImmutable() bool { return node.stability == Immutable }

// DependsOnTimeZone reports whether an immutable expression has different values in UTC and at the limits of time_zone.
func (node *Expr) DependsOnTimeZone(ctx context.Context) bool {
	evaluateAtOffset := func(offset time.Duration) table.Value {
		return node.EvaluateOperand(&Context{Statement: &Statement{Cancel: ctx, Zone: time.FixedZone("", int(offset.Seconds()))}})
	}
	universal := evaluateAtOffset(0)
	return evaluateAtOffset(14*time.Hour) != universal || evaluateAtOffset(time.Minute-14*time.Hour) != universal
}

// IsVolatile reports whether the number of evaluations matters.
func (node *Expr) IsVolatile() bool { return node.stability == Volatile }

func areRowIndependent(operands []*Expr) bool {
	return !slices.ContainsFunc(operands, func(operand *Expr) bool { return !operand.IsRowIndependent() })
}

// Equal reports whether two trees have the same structure. It ignores nullability.
func Equal(left, right *Expr) bool {
	switch {
	case left == right:
		return true
	case left.Op != right.Op || left.Index != right.Index || left.nodeCount != right.nodeCount:
		return false
	case left.Op == OpColumn:
		return true
	}
	return left.Name == right.Name && left.Value == right.Value && left.Data == right.Data && left.comparator == right.comparator &&
		left.Type.Equal(&right.Type.Type) && left.Type.isBoolean == right.Type.isBoolean &&
		left.Type.isHexadecimal == right.Type.isHexadecimal && left.Type.isLongFraction == right.Type.isLongFraction &&
		slices.EqualFunc(left.Args, right.Args, Equal)
}

// Walk calls visit for the node and, if that returns true, walks its operands.
func (node *Expr) Walk(visit func(*Expr) bool) {
	if visit(node) {
		for _, operand := range node.Args {
			operand.Walk(visit)
		}
	}
}

// Rewrite returns the tree with subtrees replaced, from the root down. replace returns a node of the same
// type, or nil to keep the node and visit its operands.
func (node *Expr) Rewrite(replace func(*Expr) *Expr) *Expr {
	if replacement := replace(node); replacement != nil {
		if node.guardScale == 0 && replacement.guardScale != 0 {
			return newConversion(replacement, replacement.Type) // A derived table's column has no guard digits.
		} else if replacement.Type.isBoolean && !node.Type.isBoolean {
			integer := *replacement
			integer.Type.isBoolean = false
			return &integer
		}
		return replacement
	}
	operands := mapOperands(node.Args, func(operand *Expr) *Expr { return operand.Rewrite(replace) })
	if slices.Equal(operands, node.Args) {
		return node
	}
	rewritten := *node
	rewritten.Args = operands
	for index, operand := range operands {
		rewritten.Type.Nullable = rewritten.Type.Nullable || operand.Type.Nullable && !node.Args[index].Type.Nullable
	}
	return newNode(rewritten)
}

// SplitConjunction returns the conditions that must all be true. The caller must not modify the slice.
func SplitConjunction(condition *Expr) []*Expr {
	switch {
	case condition == nil:
		return nil
	case condition.Op == OpAnd:
		return slices.Clip(condition.Args)
	}
	return []*Expr{condition}
}

// RejectsNull reports whether the condition is certain not to be true while the selected columns are NULL.
func (node *Expr) RejectsNull(isNullColumn func(index int) bool) bool {
	rejects := func(operand *Expr) bool { return operand.RejectsNull(isNullColumn) }
	switch {
	case node.Op == OpAnd:
		return slices.ContainsFunc(node.Args, rejects)
	case node.Op == OpOr:
		return !slices.ContainsFunc(node.Args, func(operand *Expr) bool { return !rejects(operand) })
	case node.Op == OpNot && node.Args[0].Op == OpIsNull:
		return node.Args[0].Args[0].propagatesNull(isNullColumn)
	}
	return node.propagatesNull(isNullColumn)
}

// propagatesNull reports whether the value is certain to be NULL while the selected columns are.
func (node *Expr) propagatesNull(isNullColumn func(index int) bool) bool {
	switch op := node.Op; {
	case op == OpColumn:
		return isNullColumn(node.Index)
	case op == OpNot, op == OpIn, op == OpBetween, op == OpConvert:
		return node.Args[0].propagatesNull(isNullColumn)
	case op >= OpEqual && op <= OpGreaterOrEqual, op >= OpLike && op <= OpNegate:
		return slices.ContainsFunc(node.Args, func(operand *Expr) bool { return operand.propagatesNull(isNullColumn) })
	}
	return false
}
