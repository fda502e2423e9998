package scalar

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/scalar/temporal"
	"github.com/vinterhall/vinterdb/proof/table"
)

// A comparison with a TIMESTAMP converts a constant local time to its first occurrence. At the end of daylight
// saving time there is a second one, and at its start there can be none. This file expands such a comparison to select
// the instants by their local time. The result still compares instants, so indexes and replay can evaluate it.

// expandLocalComparisons takes the results of NewComparison, NewIn or newBetween.
func (binder *Binder) expandLocalComparisons(condition *Expr, err error) (*Expr, error) {
	if err != nil || !binder.HasZoneTransitions {
		return condition, err
	}
	return expandLocalComparison(condition), nil
}

func expandLocalComparison(condition *Expr) *Expr {
	switch operands := condition.Args; {
	case condition.Op == OpAnd || condition.Op == OpOr:
		return newConnective(condition.Op, mapOperands(operands, expandLocalComparison))
	case condition.Op == OpLet:
		expanded, last := *condition, len(operands)-1
		expanded.Args = append(slices.Clone(operands[:last]), expandLocalComparison(operands[last]))
		return newNode(expanded)
	case !slices.ContainsFunc(operands, isLocalTimeConstant):
		return condition
	case condition.Op == OpIn && !operands[0].IsRowIndependent():
		expanded := *condition
		expanded.Args = nil
		for _, operand := range operands {
			if isLocalTimeConstant(operand) {
				expanded.Args = append(expanded.Args, newOccurrence(nameFirstOccurrence, OpEqual, operand), newOccurrence(nameLastOccurrence, OpEqual, operand))
			} else {
				expanded.Args = append(expanded.Args, operand)
			}
		}
		return newNode(expanded)
	}
	timestamps := slices.DeleteFunc(slices.Clone(condition.Args), (*Expr).IsRowIndependent)
	expanded, _ := shareOperands(timestamps, func(shared []*Expr) (*Expr, error) { // It returns only the error of this function.
		return expandEachPair(condition.Op, mapOperands(condition.Args, func(operand *Expr) *Expr {
			if !operand.IsRowIndependent() {
				operand, shared = shared[0], shared[1:]
			}
			return operand
		})), nil
	})
	return expanded
}

func expandEachPair(op Op, operands []*Expr) *Expr {
	switch op {
	case OpBetween:
		return NewAnd(compareByLocalTime(OpGreaterOrEqual, operands[0], operands[1]), compareByLocalTime(OpLessOrEqual, operands[0], operands[2]))
	case OpIn:
		return NewOr(mapOperands(operands[1:], func(candidate *Expr) *Expr { return compareByLocalTime(OpEqual, operands[0], candidate) })...)
	}
	return compareByLocalTime(op, operands[0], operands[1])
}

// compareByLocalTime takes two converted operands of a comparison of TIMESTAMP values.
func compareByLocalTime(op Op, timestamp, other *Expr) *Expr {
	if timestamp.IsRowIndependent() {
		op, timestamp, other = op.Mirror(), other, timestamp
	}
	compare := func(op Op, bounds ...*Expr) *Expr {
		node := Expr{Op: op, Type: BooleanType, Args: append([]*Expr{timestamp}, bounds...), compute: evaluateComparison, comparator: Comparator{domain: familyDatetime}}
		if op == OpIn {
			node.compute = evaluateIn
		}
		node.Type.Nullable = op != OpNullSafeEqual && hasNullable(node.Args)
		return newNode(node)
	}
	if timestamp.IsRowIndependent() || !isLocalTimeConstant(other) {
		return compare(op, other)
	}
	// Local time rises from first to the transition, falls there, and rises to last.
	first, transition, last := newOccurrence(nameFirstOccurrence, op, other), newOccurrence(nameRepetitionStart, op, other), newOccurrence(nameLastOccurrence, op, other)
	switch op {
	case OpEqual:
		return compare(OpIn, first, last)
	case OpNotEqual:
		return NewNot(compare(OpIn, first, last))
	case OpNullSafeEqual:
		return NewOr(compare(op, first), compare(op, last))
	case OpGreater, OpGreaterOrEqual:
		return NewAnd(compare(op, first), NewOr(compare(OpLess, transition), compare(op, last)))
	}
	return NewAnd(compare(op, last), NewOr(compare(OpGreaterOrEqual, transition), compare(op, first)))
}

// IsLocalTimeEquality reports whether node is the expansion of an equality between node.Args[0] and a constant local time.
func (node *Expr) IsLocalTimeEquality() bool {
	return node.Op == OpIn && len(node.Args) == 3 && node.Args[1].Name == nameFirstOccurrence && node.Args[2].Name == nameLastOccurrence
}

// isLocalTimeConstant reports whether operand is a result of toComparedDatetime that converts a local time to a TIMESTAMP.
// NOW() is an instant.
func isLocalTimeConstant(operand *Expr) bool {
	isConversion := operand.Op == OpConvert || operand.Name == nameComparedDatetime
	return isConversion && operand.IsRowIndependent() && operand.Type.Kind == table.TypeTimestamp &&
		operand.Args[0].Type.Kind != table.TypeTimestamp && !operand.Args[0].isLocalClock
}

// The names of the nodes of newOccurrence.
const nameFirstOccurrence, nameRepetitionStart, nameLastOccurrence = "first_occurrence", "repetition_start", "last_occurrence"

// newOccurrence takes a node of isLocalTimeConstant, and has its value unless the local time is repeated or skipped.
// op compares a TIMESTAMP with the result.
func newOccurrence(name string, op Op, constant *Expr) *Expr {
	return newNode(Expr{Op: OpCall, Name: name, Data: op, Type: constant.Type, Args: []*Expr{constant, constant.Args[0]}, compute: evaluateOccurrence})
}

func evaluateOccurrence(ctx *Context, node *Expr) table.Value {
	instant := node.Args[0].EvaluateOperand(ctx)
	if instant.IsNull() || !temporal.IsNearTransition(instant.Int(), ctx.Zone) {
		return instant
	}
	local, localType := node.Args[1].EvaluateOperand(ctx), &node.Args[1].Type
	if parsed, isValid := ctx.parseTemporal(local, localType, false); !isValid || parsed.HasOffset {
		return instant
	}
	transition, last, isRepeated := temporal.FindRepetition(instant.Int(), ctx.Zone)
	switch {
	case isRepeated && node.Name == nameRepetitionStart:
		return table.NewDatetime(transition)
	case isRepeated && node.Name == nameLastOccurrence:
		return table.NewDatetime(last)
	case !ctx.isSkippedTime(local, localType, temporal.MaxFractionDigits), node.Data == OpGreaterOrEqual, node.Data == OpLess:
		return instant
	case node.Data == OpGreater, node.Data == OpLessOrEqual:
		return table.NewDatetime(instant.Int() - 1) // A skipped time converts to the first instant after it.
	}
	return table.NewDatetime(zeroDatetime) // No TIMESTAMP equals it.
}
