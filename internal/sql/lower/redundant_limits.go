package lower

import (
	"math"
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

func removeDoubleConversion(node *scalar.Expr) *scalar.Expr {
	for node.Op == scalar.OpConvert && node.Type.Kind == table.TypeDouble {
		node = node.Args[0]
	}
	return node
}

// isWideOperand reports whether operand is an exact number from the row that can exceed maxFloatDigits.
func isWideOperand(operand *scalar.Expr) bool {
	operand = removeDoubleConversion(operand)
	return !operand.IsRowIndependent() && isExactOrCode(&operand.Type.Type) && exceedsFloatDigits(operand, operand.GetOperandScale())
}

// lowerOperandAsExact is lowerAsExact for an operand of parent. Its limit is redundant unless another operand is wide,
// because a narrow one neither cancels its leading digits nor equals its rounded value.
func (lowering *Lowering) lowerOperandAsExact(parent, operand *scalar.Expr, scale uint8) expr.Node {
	exact := removeDoubleConversion(operand)
	if !lowering.omitsRedundantLimits || !isWideOperand(exact) || exact.GetOperandScale() > scale {
		return lowering.lowerAsExact(operand, scale)
	}
	// A BETWEEN or IN that is exactly true is also true after rounding, so as the whole check it admits no violating row.
	isRedundant := parent == lowering.checkCondition && (parent.Op == scalar.OpBetween || parent.Op == scalar.OpIn) ||
		!slices.ContainsFunc(parent.Args, func(other *scalar.Expr) bool { return other != operand && isWideOperand(other) })
	if isRedundant {
		return lowering.lowerValue(exact)
	}
	return lowering.lowerAsExact(operand, scale)
}

// limitResult is limitToFloatDigits for the translation of source. The limit is redundant if no row can reach it.
func (lowering *Lowering) limitResult(source *scalar.Expr, result expr.Node, scale uint8) expr.Node {
	if lowering.omitsRedundantLimits && computeMaxMagnitude(source) < math.Pow10(maxFloatDigits-int(scale)) {
		return result
	}
	return lowering.limitToFloatDigits(result, scale)
}

// computeMaxMagnitude returns an upper bound of the absolute value of node, which is infinite if it is unknown.
func computeMaxMagnitude(node *scalar.Expr) float64 {
	switch node = removeDoubleConversion(node); {
	case node.Op == scalar.OpConstant && node.Value.IsFloat():
		return math.Abs(node.Value.Float64())
	case isExactOrCode(&node.Type.Type):
		return math.Pow10(node.Type.CountCharacters() - int(node.Type.Scale))
	case node.Op == scalar.OpNegate:
		return computeMaxMagnitude(node.Args[0])
	case node.Op == scalar.OpAdd || node.Op == scalar.OpSubtract:
		return computeMaxMagnitude(node.Args[0]) + computeMaxMagnitude(node.Args[1])
	case node.Op == scalar.OpMultiply:
		return computeMaxMagnitude(node.Args[0]) * computeMaxMagnitude(node.Args[1])
	}
	return math.Inf(1)
}
