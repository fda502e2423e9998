package scalar

import (
	"math"
	"slices"
	"strconv"

	"github.com/vinterhall/vinterdb/proof/table"
)

// MaxDoubleDigits is the number of decimal digits that every DOUBLE keeps.
const MaxDoubleDigits = 15

// ExceedsDoubleDigits reports whether two values of a BIGINT or DECIMAL type can convert to the same DOUBLE.
func (valueType *Type) ExceedsDoubleDigits() bool {
	return valueType.Kind == table.TypeBigInt || valueType.Kind == table.TypeDecimal && valueType.Precision > MaxDoubleDigits
}

// unwrapWholeDoubles applies UnwrapWholeDouble to the operands of a comparison if all are integers then. The result
// of the comparison is the same, and a key lookup stays exact.
func unwrapWholeDoubles(operands []*Expr) []*Expr {
	if unwrapped := mapOperands(operands, (*Expr).UnwrapWholeDouble); collectFamilies(unwrapped) == familyInteger {
		return unwrapped
	}
	return operands
}

// convertComparedDoubles prepares the operands of a comparison, IN or BETWEEN. It makes row-independent floats exact
// if they are compared with a column that a DOUBLE would round, as MySQL does in WHERE.
func convertComparedDoubles(operands ...*Expr) []*Expr {
	operands = unwrapWholeDoubles(operands)
	column, others := operands[0], operands[1:]
	if len(operands) == 2 && column.IsRowIndependent() {
		column, others = operands[1], operands[:1]
	}
	isInconvertible := func(operand *Expr) bool {
		return !operand.IsRowIndependent() || !operand.Type.getFamily().isWithin(familyNumber|familyString)
	}
	if !column.IsColumn() || column.HasGuardDigits() || !column.Type.ExceedsDoubleDigits() || slices.ContainsFunc(others, isInconvertible) {
		return operands
	}
	return mapOperands(operands, func(operand *Expr) *Expr {
		if !operand.Type.isIn(familyFloat) {
			return operand
		} else if column.Type.IsInteger() {
			return newUnaryCall("compared_integer", unscaledDecimalType, operand, evaluateComparedInteger)
		}
		return newUnaryCall("compared_decimal", unscaledDecimalType, operand, evaluateComparedDecimal)
	})
}

// evaluateComparedInteger keeps all digits of a whole DOUBLE, which has more than its shortest text from 2^53.
func evaluateComparedInteger(ctx *Context, node *Expr, value table.Value) table.Value {
	if number := value.Float64(); number == math.Trunc(number) {
		decimal, _ := findNumericPrefix(strconv.FormatFloat(number, 'f', 0, 64)).toDecimal() // It saturates.
		return decimal
	}
	return evaluateComparedDecimal(ctx, node, value)
}

// evaluateComparedDecimal returns the decimal that a DOUBLE prints as. Only zero becomes zero.
func evaluateComparedDecimal(_ *Context, _ *Expr, value table.Value) table.Value {
	number := value.Float64()
	decimal, _ := findNumericPrefix(strconv.FormatFloat(number, 'f', -1, 64)).toDecimal() // It saturates.
	if decimal.Sign() == 0 && number != 0 {
		return table.NewDecimal(int64(math.Copysign(1, number)), table.MaxDecimalScale)
	}
	return decimal
}
