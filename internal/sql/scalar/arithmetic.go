package scalar

import (
	"math"

	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

var arithmeticSymbols = [...]string{OpAdd: "+", OpSubtract: "-", OpMultiply: "*", OpDivide: "/", OpIntegerDivide: "div", OpModulo: "%"}

// NewArithmetic applies an operator from OpAdd to OpModulo.
func NewArithmetic(op Op, left, right *Expr) (*Expr, error) {
	if left.Op == OpRow || right.Op == OpRow {
		return nil, newOperandCountError(1)
	}
	node := Expr{Op: op, Name: arithmeticSymbols[op], Args: []*Expr{toNumber(left), toNumber(right)}, compute: evaluateExactArithmetic}
	switch isExact := collectFamilies(node.Args).isWithin(familyExact); {
	case isExact:
		node.Type, node.guardScale = deriveExactType(op, node.Args[0], node.Args[1])
	case op == OpIntegerDivide:
		node.Type = newIntegerType(maxIntegerDigits, node.Args[0].Type.isUnsignedInteger() || node.Args[1].Type.isUnsignedInteger())
		node.Args = []*Expr{toUnscaledNumber(left), toUnscaledNumber(right)}
	default:
		node.Type, node.Args, node.compute = DoubleType, mapOperands(node.Args, toDouble), evaluateFloatArithmetic
	}
	node.Type.Nullable = op >= OpDivide
	return newStrictNode(node), nil
}

func deriveExactType(op Op, leftOperand, rightOperand *Expr) (resultType Type, guardScale uint8) {
	left, right := &leftOperand.Type, &rightOperand.Type
	leftScale, rightScale := leftOperand.GetOperandScale(), rightOperand.GetOperandScale()
	digitCount, scale := max(left.countIntegerDigits(), right.countIntegerDigits()), max(left.Scale, right.Scale)
	guardScale = max(leftScale, rightScale)
	switch op {
	case OpAdd, OpSubtract:
		digitCount++
	case OpMultiply:
		digitCount, scale, guardScale = left.countIntegerDigits()+right.countIntegerDigits(), left.Scale+right.Scale, leftScale+rightScale
	case OpDivide, OpIntegerDivide:
		digitCount, scale = left.countIntegerDigits()+int(right.Scale), left.Scale+expr.DivisionScaleIncrement
		guardScale = getQuotientScale(leftScale, rightScale)
	}
	if op == OpIntegerDivide || op != OpDivide && left.IsInteger() && right.IsInteger() {
		return newIntegerType(digitCount, left.isUnsignedInteger() || right.isUnsignedInteger() && op != OpModulo), 0
	}
	resultType = newDecimalType(digitCount, int(scale))
	return resultType, getGuardScale(&resultType, guardScale)
}

// getGuardScale returns Expr.guardScale for a node whose values have up to operandScale fraction digits.
func getGuardScale(resultType *Type, operandScale uint8) uint8 {
	if resultType.Kind != table.TypeDecimal || min(operandScale, table.MaxDecimalScale) <= resultType.Scale {
		return 0
	}
	return min(operandScale, table.MaxDecimalScale)
}

// getQuotientScale returns the fraction digits to which MySQL truncates a quotient. It computes in groups of nine digits.
func getQuotientScale(dividendScale, divisorScale uint8) uint8 {
	roundUpToGroup := func(scale uint8) uint8 { return (scale + 8) / 9 * 9 }
	return max(roundUpToGroup(dividendScale)+roundUpToGroup(divisorScale), roundUpToGroup(dividendScale+divisorScale+expr.DivisionScaleIncrement))
}

// GetExactOperator returns the operator of replay for an Op from OpAdd to OpModulo.
func (op Op) GetExactOperator() expr.Operator { return expr.OpAdd + expr.Operator(op-OpAdd) }

func evaluateExactArithmetic(ctx *Context, node *Expr) table.Value {
	left, right := node.Args[0].EvaluateOperand(ctx), node.Args[1].EvaluateOperand(ctx)
	switch {
	case left.IsNull() || right.IsNull():
		return null
	case node.Op >= OpDivide && right.Sign() == 0:
		return ctx.warnDivisionByZero()
	case node.Op == OpDivide:
		return ctx.divideExactly(node, left, right)
	}
	result, err := expr.ApplyArithmetic(node.Op.GetExactOperator(), left, right)
	if err != nil {
		return ctx.failOverflow(node)
	}
	return result
}

func (ctx *Context) divideExactly(node *Expr, dividend, divisor table.Value) table.Value {
	if node.guardScale != 0 {
		if quotient := expr.DivideTruncated(dividend, divisor, node.guardScale); expr.IsWithinDecimalLimits(quotient) {
			return quotient
		}
	}
	quotientScale := getQuotientScale(node.Args[0].GetOperandScale(), node.Args[1].GetOperandScale())
	quotient := expr.DivideTruncated(dividend, divisor, quotientScale).Rescale(node.Type.Scale)
	if !expr.IsWithinDecimalLimits(quotient) {
		return ctx.failOverflow(node)
	}
	return quotient
}

func evaluateFloatArithmetic(ctx *Context, node *Expr) table.Value {
	leftValue, rightValue := node.Args[0].EvaluateOperand(ctx), node.Args[1].EvaluateOperand(ctx)
	switch left, right := leftValue.Float64(), rightValue.Float64(); {
	case leftValue.IsNull() || rightValue.IsNull():
		return null
	case node.Op == OpAdd:
		return ctx.checkFinite(node, left+right)
	case node.Op == OpSubtract:
		return ctx.checkFinite(node, left-right)
	case node.Op == OpMultiply:
		return ctx.checkFinite(node, left*right)
	case right == 0:
		return ctx.warnDivisionByZero()
	case node.Op == OpDivide:
		return ctx.checkFinite(node, left/right)
	default:
		return table.NewFloat64(math.Mod(left, right))
	}
}

func (ctx *Context) checkFinite(node *Expr, number float64) table.Value {
	if math.IsInf(number, 0) || math.IsNaN(number) {
		return ctx.failOverflow(node)
	}
	return table.NewFloat64(number)
}

func (binder *Binder) newNegation(operand *Expr) *Expr {
	resultType := operand.Type
	if !resultType.isLongFraction {
		operand = toNumber(operand)
		resultType = operand.Type.getNumericType()
	}
	resultType.Unsigned = false
	// A constant whose negation is no BIGINT becomes a DECIMAL.
	if resultType.IsInteger() && binder.measureConstant(operand, 0, countNegationOverflows) > 0 {
		resultType = newDecimalType(maxIntegerDigits, 0)
		operand = Convert(operand, resultType)
	}
	negation := newStrictNode(Expr{Op: OpNegate, Name: "-", Type: resultType, Args: []*Expr{operand}, guardScale: operand.guardScale, compute: evaluateNegation})
	if operand.Op == OpConstant {
		return NewConstant(evaluateDuringBinding(negation, nil), resultType)
	}
	return negation
}

func countNegationOverflows(integer table.Value) int {
	if integer == table.NewInt(math.MinInt64) || integer.Kind() == table.KindUint && integer.Uint() > 1<<63 {
		return 1
	}
	return 0
}

func evaluateNegation(ctx *Context, node *Expr) table.Value {
	return ctx.negateNumber(node, node.Args[0].EvaluateOperand(ctx))
}

func (ctx *Context) negateNumber(node *Expr, number table.Value) table.Value {
	if number.IsNull() {
		return null
	} else if number.IsFloat() {
		return table.NewFloat64(-number.Float64())
	}
	negated, err := expr.Negate(number)
	if err != nil {
		return ctx.failOverflow(node)
	}
	return negated
}

// convertDecimalStrings makes each string literal or parameter that is a plain number a DECIMAL, if another operand
// is exact. Drivers send decimals as strings, and MySQL's conversion to DOUBLE would lose digits.
func (binder *Binder) convertDecimalStrings(operands []*Expr) []*Expr {
	if collectFamilies(operands)&familyExact == 0 {
		return operands
	}
	return mapOperands(operands, func(operand *Expr) *Expr {
		const notDecimal = -1
		isBinaryLiteral := isBitString(operand) && binder.hasBinaryLiterals()
		if !operand.Type.IsCharacterString() && !isBinaryLiteral {
			return operand
		}
		scale := binder.measureConstant(operand, notDecimal, func(text table.Value) int {
			if decimal, err := table.ParseDecimal(text.Text()); err == nil && expr.IsWithinDecimalLimits(decimal) {
				return int(decimal.Scale())
			}
			return notDecimal
		})
		if scale == notDecimal {
			return operand
		}
		return newConversion(operand, newDecimalType(table.MaxDecimalPrecision, scale))
	})
}

func (binder *Binder) newArithmetic(op Op, operands []*Expr) (*Expr, error) {
	operands = binder.convertDecimalStrings(operands)
	return NewArithmetic(op, operands[0], operands[1])
}
