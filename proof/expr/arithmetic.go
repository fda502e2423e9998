package expr

import (
	"fmt"
	"math"
	"math/big"
	"math/bits"

	"github.com/vinterhall/vinterdb/proof/table"
)

// DivisionScaleIncrement is MySQL's default div_precision_increment.
const DivisionScaleIncrement = 4

var arithmeticSymbols = map[Operator]string{OpAdd: "+", OpSubtract: "-", OpMultiply: "*", OpDivide: "/", OpIntegerDivide: "DIV", OpModulo: "%"}

// chargeNumber charges for an operand that is likely to need arbitrary-precision arithmetic.
func (evaluator *Evaluator) chargeNumber(number table.Value) {
	const maxSmallScale = 9
	if _, fits := number.Coefficient(); !fits || number.Scale() > maxSmallScale {
		evaluator.chargeWork(workPerBigNumber)
	}
}

func (evaluator *Evaluator) evaluateArithmetic(node *Node) table.Value {
	var operands [3]table.Value
	hasNull := false
	for index := range node.Operands {
		operand := evaluator.evaluateNode(&node.Operands[index])
		if !operand.IsNull() && !operand.IsExactNumber() {
			return evaluator.recordTypeError(node, operand)
		}
		evaluator.chargeNumber(operand)
		operands[index], hasNull = operand, hasNull || operand.IsNull()
	}
	if hasNull {
		return table.Value{}
	}
	result, err := operands[0], error(nil)
	switch node.Operator {
	case OpNegate, OpAbsolute:
		if node.Operator == OpNegate || result.Sign() < 0 {
			result, err = Negate(result)
		}
	case OpRound:
		if result.Kind() == table.KindDecimal {
			result, err = castDecimal(result, table.NewInt(table.MaxDecimalPrecision), operands[1])
		}
	case OpCastDecimal:
		result, err = castDecimal(result, operands[1], operands[2])
	case OpDivide, OpIntegerDivide, OpModulo:
		evaluator.chargeWork(workPerBigNumber)
		fallthrough
	default:
		result, err = ApplyArithmetic(node.Operator, operands[0], operands[1])
	}
	if err != nil {
		return evaluator.recordError(err)
	}
	return result
}

// AddToSum returns the decimal sum of two exact numbers. It counts as work, but is no evaluation.
func (evaluator *Evaluator) AddToSum(sum, number table.Value) (table.Value, error) {
	if !number.IsExactNumber() {
		return table.Value{}, fmt.Errorf("%w: SUM cannot take %v", ErrType, number)
	}
	if result, isSmall := applySmallArithmetic(OpAdd, sum.ToDecimal(), number.ToDecimal()); isSmall {
		return result, nil
	}
	evaluator.Work += workPerBigNumber
	return ApplyArithmetic(OpAdd, sum.ToDecimal(), number.ToDecimal())
}

// Negate returns the negation of an integer or a decimal. That of an integer is signed.
func Negate(number table.Value) (table.Value, error) {
	negated := addDecimals(OpSubtract, table.NewDecimal(0, 0), number.ToDecimal())
	if number.Kind() == table.KindDecimal {
		return negated, nil
	}
	if result, fits := narrowToInteger(negated, false); fits {
		return result, nil
	}
	return table.Value{}, fmt.Errorf("%w: -(%v)", ErrOverflow, number)
}

func castDecimal(number, precision, scale table.Value) (table.Value, error) {
	if precision.Kind() != table.KindInt || scale.Kind() != table.KindInt || precision.Uint() > table.MaxDecimalPrecision || scale.Uint() > table.MaxDecimalScale {
		return table.Value{}, fmt.Errorf("%w: invalid DECIMAL(%v,%v)", ErrType, precision, scale)
	}
	result := number.Rescale(uint8(scale.Int()))
	if !result.FitsPrecision(int(precision.Int())) {
		return table.Value{}, fmt.Errorf("%w: %v does not fit DECIMAL(%v,%v)", ErrOverflow, number, precision, scale)
	}
	return result, nil
}

// ApplyArithmetic applies one of OpAdd to OpModulo to two integers or decimals. As in MySQL, an integer
// result is unsigned if either operand is, except that a remainder follows the dividend.
func ApplyArithmetic(operator Operator, left, right table.Value) (table.Value, error) {
	if result, isSmall := applySmallArithmetic(operator, left, right); isSmall {
		return result, nil
	}
	var result table.Value
	switch operator {
	case OpAdd, OpSubtract:
		result = addDecimals(operator, left.ToDecimal(), right.ToDecimal())
	case OpMultiply:
		result = multiplyDecimals(left.ToDecimal(), right.ToDecimal())
	default:
		if right.Sign() == 0 {
			return table.Value{}, nil
		}
		result = divideDecimals(operator, left.ToDecimal(), right.ToDecimal())
	}
	var fits bool
	if operator == OpDivide || operator != OpIntegerDivide && (left.Kind() == table.KindDecimal || right.Kind() == table.KindDecimal) {
		fits = IsWithinDecimalLimits(result)
	} else {
		result, fits = narrowToInteger(result, left.Kind() == table.KindUint || right.Kind() == table.KindUint && operator != OpModulo)
	}
	if !fits {
		return table.Value{}, fmt.Errorf("%w: %v %s %v", ErrOverflow, left, arithmeticSymbols[operator], right)
	}
	return result, nil
}

// applySmallArithmetic covers the sums and products of signed numbers in which no coefficient exceeds 62 bits.
func applySmallArithmetic(operator Operator, left, right table.Value) (result table.Value, isSmall bool) {
	if operator > OpMultiply || left.Kind() == table.KindUint || right.Kind() == table.KindUint {
		return table.Value{}, false
	}
	isInteger, scale := left.Kind() == table.KindInt && right.Kind() == table.KindInt, max(left.Scale(), right.Scale())
	switch {
	case operator == OpMultiply:
		scale = left.Scale() + right.Scale()
	case left.Scale() < scale:
		left = left.Rescale(scale)
	case right.Scale() < scale:
		right = right.Rescale(scale)
	}
	leftCoefficient, leftFits := left.Coefficient()
	rightCoefficient, rightFits := right.Coefficient()
	leftBitCount, rightBitCount := countSignificantBits(leftCoefficient), countSignificantBits(rightCoefficient)
	coefficient, bitCount := leftCoefficient+rightCoefficient, max(leftBitCount, rightBitCount)+1
	switch operator {
	case OpSubtract:
		coefficient = leftCoefficient - rightCoefficient
	case OpMultiply:
		coefficient, bitCount = leftCoefficient*rightCoefficient, leftBitCount+rightBitCount
	}
	isSmall = leftFits && rightFits && bitCount <= 62 && scale <= table.MaxDecimalScale
	if isInteger {
		return table.NewInt(coefficient), isSmall
	}
	return table.NewDecimal(coefficient, scale), isSmall
}

func narrowToInteger(decimal table.Value, isUnsigned bool) (integer table.Value, fits bool) {
	if coefficient, isSmall := decimal.Coefficient(); isSmall && !isUnsigned {
		return table.NewInt(coefficient), true
	}
	integerType := table.Type{Kind: table.TypeBigInt, Unsigned: isUnsigned}
	integer, err := integerType.Convert(decimal)
	return integer, err == nil
}

func addDecimals(operator Operator, left, right table.Value) table.Value {
	if sum, isSmall := applySmallArithmetic(operator, left, right); isSmall {
		return sum
	}
	scale := max(left.Scale(), right.Scale())
	left, right = left.Rescale(scale), right.Rescale(scale)
	result := left.BigCoefficient()
	if operator == OpSubtract {
		return table.NewBigDecimal(result.Sub(result, right.BigCoefficient()), scale)
	}
	return table.NewBigDecimal(result.Add(result, right.BigCoefficient()), scale)
}

func multiplyDecimals(left, right table.Value) table.Value {
	if product, isSmall := applySmallArithmetic(OpMultiply, left, right); isSmall {
		return product
	}
	scale := left.Scale() + right.Scale()
	return table.NewBigDecimal(new(big.Int).Mul(left.BigCoefficient(), right.BigCoefficient()), scale).Rescale(min(scale, table.MaxDecimalScale))
}

// countSignificantBits returns the smallest n for which -2^n <= number < 2^n.
func countSignificantBits(number int64) int { return bits.Len64(uint64(number ^ number>>63)) }

func divideDecimals(operator Operator, left, right table.Value) table.Value {
	switch operator {
	case OpIntegerDivide:
		return DivideTruncated(left, right, 0)
	case OpModulo:
		scale := max(left.Scale(), right.Scale())
		_, remainder := divideCoefficients(left.Rescale(scale), right.Rescale(scale), scale)
		return remainder
	}
	// One extra truncated digit is enough to round half away from zero.
	scale := min(left.Scale()+DivisionScaleIncrement, table.MaxDecimalScale)
	return DivideTruncated(left, right, scale+1).Rescale(scale)
}

// DivideTruncated returns the quotient of two integers or decimals, truncated to scale fraction digits.
// divisor must not be zero.
func DivideTruncated(dividend, divisor table.Value, scale uint8) table.Value {
	dividendScale := max(dividend.Scale(), divisor.Scale()+scale)
	quotient, _ := divideCoefficients(dividend.Rescale(dividendScale), divisor.Rescale(dividendScale-scale), scale)
	return quotient
}

// divideCoefficients ignores the scales of its operands, and gives both results the scale resultScale.
func divideCoefficients(dividend, divisor table.Value, resultScale uint8) (quotient, remainder table.Value) {
	smallDividend, dividendFits := dividend.Coefficient()
	if smallDivisor, divisorFits := divisor.Coefficient(); dividendFits && divisorFits && smallDividend != math.MinInt64 {
		return table.NewDecimal(smallDividend/smallDivisor, resultScale), table.NewDecimal(smallDividend%smallDivisor, resultScale)
	}
	bigQuotient, bigRemainder := new(big.Int).QuoRem(dividend.BigCoefficient(), divisor.BigCoefficient(), new(big.Int))
	return table.NewBigDecimal(bigQuotient, resultScale), table.NewBigDecimal(bigRemainder, resultScale)
}
