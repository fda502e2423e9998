package scalar

import (
	"cmp"
	"math"
	"math/big"
	"math/bits"
	"strconv"
	"strings"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

var mathFunctions = map[string]*function{
	"abs":  {signature: "number", bind: bindAbsolute},
	"mod":  {signature: "any any", bind: func(call *boundCall) (*Expr, error) { return call.binder.newArithmetic(OpModulo, call.args) }},
	"sqrt": newRealFunction(math.Sqrt), "exp": newRealFunction(math.Exp),
	"sin": newRealFunction(math.Sin), "cos": newRealFunction(math.Cos), "tan": newRealFunction(math.Tan),
	"asin": newRealFunction(math.Asin), "acos": newRealFunction(math.Acos),
	"cot":     newRealFunction(func(angle float64) float64 { return 1 / math.Tan(angle) }),
	"degrees": newRealFunction(func(angle float64) float64 { return angle * (180 / math.Pi) }),
	"radians": newRealFunction(func(angle float64) float64 { return angle * (math.Pi / 180) }),
	"ln":      newLogarithm("double", math.Log), "log": newLogarithm("double [double]", math.Log),
	"log2": newLogarithm("double", math.Log2), "log10": newLogarithm("double", computeLog10),
	"pi": {bind: func(*boundCall) (*Expr, error) { return NewLiteral(table.NewFloat64(math.Pi)), nil }},
	"pow power": {signature: "double double", deriveType: returns(DoubleType), compute: func(ctx *Context, node *Expr, args []table.Value) table.Value {
		return ctx.checkFinite(node, computePower(args[0].Float64(), args[1].Float64()))
	}},
	"atan atan2": {signature: "double [double]", deriveType: returns(DoubleType), compute: func(_ *Context, _ *Expr, args []table.Value) table.Value {
		return table.NewFloat64(math.Atan2(args[0].Float64(), getOptional(args, 1, table.NewFloat64(1)).Float64()))
	}},
	"sign": {signature: "number", isTotal: true, deriveType: returns(IntegerType), compute: func(_ *Context, _ *Expr, args []table.Value) table.Value {
		return table.NewInt(int64(cmp.Compare(getFloat(args[0]), 0)))
	}},
	"bit_count": {signature: "any", isTotal: true, deriveType: returns(IntegerType), compute: computeBitCount},
	"conv": {signature: "any integer integer", deriveType: returnsString(maxConvertedDigits), compute: func(ctx *Context, node *Expr, args []table.Value) table.Value {
		return ctx.convertBase(args[0], &node.Args[0].Type, getSaturatedInt(args[1]), getSaturatedInt(args[2]))
	}},
	"bin": newBaseConversion(2), "oct": newBaseConversion(8),
}

func getOptional(args []table.Value, index int, fallback table.Value) table.Value {
	if index < len(args) {
		return args[index]
	}
	return fallback
}

func getOptionalInt(args []table.Value, index int, fallback int64) int64 {
	return getSaturatedInt(getOptional(args, index, table.NewInt(fallback)))
}

func bindAbsolute(call *boundCall) (*Expr, error) {
	node := newUnaryCall(call.name, call.args[0].Type.getNumericType(), call.args[0], func(ctx *Context, node *Expr, number table.Value) table.Value {
		if number.Sign() >= 0 { // For a DOUBLE, that is the sign bit.
			return number
		}
		return ctx.negateNumber(node, number)
	})
	node.guardScale = call.args[0].guardScale
	return node, nil
}

// newRealFunction returns NULL outside the function's domain.
func newRealFunction(apply func(float64) float64) *function {
	return &function{signature: "double", deriveType: returns(DoubleType), compute: func(ctx *Context, node *Expr, args []table.Value) table.Value {
		result := apply(args[0].Float64())
		if math.IsNaN(result) {
			return null
		}
		return ctx.checkFinite(node, result)
	}}
}

func newLogarithm(signature string, logarithm func(float64) float64) *function {
	return &function{signature: signature, deriveType: returns(DoubleType), compute: func(ctx *Context, _ *Expr, args []table.Value) table.Value {
		base, number, hasBase := args[0].Float64(), args[len(args)-1].Float64(), len(args) == 2
		if base <= 0 || number <= 0 || hasBase && base == 1 {
			return ctx.Warn(codeInvalidLogarithm, "Invalid argument for logarithm")
		} else if hasBase {
			return table.NewFloat64(logarithm(number) / logarithm(base))
		}
		return table.NewFloat64(logarithm(number))
	}}
}

// computePower rounds an integer power only once. math.Pow rounds each product, so it is off by several
// units in the last place for compound interest such as POW(1.05, 10).
func computePower(base, exponent float64) float64 {
	const precision, maxExponent = 128, 1 << 16
	estimate, magnitude := math.Pow(base, exponent), math.Abs(exponent)
	if exponent != math.Trunc(exponent) || exponent >= -1 && exponent <= 2 || magnitude > maxExponent || estimate == 0 || math.IsInf(estimate, 0) {
		return estimate
	}
	power, square := big.NewFloat(1).SetPrec(precision), big.NewFloat(base).SetPrec(precision)
	if exponent < 0 {
		square.Quo(power, square)
	}
	for remaining := int(magnitude); remaining > 0; remaining /= 2 {
		if remaining%2 == 1 {
			power.Mul(power, square)
		}
		square.Mul(square, square)
	}
	result, _ := power.Float64()
	return result
}

// computeLog10 is exact for powers of ten, unlike math.Log10, which gives 2.9999999999999996 for 1000.
func computeLog10(number float64) float64 {
	logarithm := math.Log10(number)
	if exponent := math.Round(logarithm); math.Pow10(int(exponent)) == number {
		return exponent
	}
	return logarithm
}

var bitOperators = map[string]*function{
	"&":  newBitOperator("integer integer", func(left, right uint64) uint64 { return left & right }),
	"|":  newBitOperator("integer integer", func(left, right uint64) uint64 { return left | right }),
	"^":  newBitOperator("integer integer", func(left, right uint64) uint64 { return left ^ right }),
	"<<": newBitOperator("integer integer", func(left, right uint64) uint64 { return left << right }),
	">>": newBitOperator("integer integer", func(left, right uint64) uint64 { return left >> right }),
	"~":  newBitOperator("integer", func(operand, _ uint64) uint64 { return ^operand }),
}

// isBitString reports whether MySQL's bit operations work on the operand's bytes instead of its number.
func isBitString(operand *Expr) bool {
	return operand.Type.IsBinaryString() && !operand.Type.isHexadecimal
}

func newBitStringError() error {
	return sqlerror.NewNotSupportedError("bit operations on binary strings; use CAST(... AS UNSIGNED)")
}

func newBitOperator(signature string, apply func(left, right uint64) uint64) *function {
	operator := &function{signature: signature, isTotal: true, compute: func(_ *Context, _ *Expr, args []table.Value) table.Value {
		return table.NewUint(apply(args[0].Uint(), args[len(args)-1].Uint()))
	}}
	operator.bind = func(call *boundCall) (*Expr, error) {
		left, right := call.sources[0], call.sources[len(call.sources)-1]
		if call.name == "<<" || call.name == ">>" {
			right = left
		}
		if left.Type.IsBinaryString() && right.Type.IsBinaryString() && (isBitString(left) || isBitString(right)) {
			return nil, newBitStringError()
		}
		return call.newNode(operator, UnsignedType), nil
	}
	return operator
}

func computeBitCount(ctx *Context, node *Expr, args []table.Value) table.Value {
	if !isBitString(node.Args[0]) {
		return table.NewInt(int64(bits.OnesCount64(ctx.convertToInteger(args[0], &node.Args[0].Type).Uint())))
	}
	count := 0
	for _, current := range args[0].Bytes() {
		count += bits.OnesCount8(current)
	}
	return table.NewInt(int64(count))
}

const maxConvertedDigits = 65

func newBaseConversion(base int64) *function {
	return &function{signature: "any", deriveType: returnsString(maxConvertedDigits), compute: func(ctx *Context, node *Expr, args []table.Value) table.Value {
		return ctx.convertBase(args[0], &node.Args[0].Type, 10, base)
	}}
}

// convertBase implements CONV. A negative base stands for a signed number.
func (ctx *Context) convertBase(value table.Value, source *Type, fromBase, toBase int64) table.Value {
	const allDigits = "0123456789abcdefghijklmnopqrstuvwxyz"
	text, from, to := source.FormatText(ctx, value), int(max(fromBase, -fromBase)), int(max(toBase, -toBase))
	if text == "" || min(from, to) < 2 || max(from, to) > len(allDigits) {
		return null
	}
	sign, digits := cutSign(strings.ToLower(strings.TrimLeft(text, whitespace)))
	digits = digits[:len(digits)-len(strings.TrimLeft(digits, allDigits[:from]))]
	number, err := strconv.ParseUint(digits, from, 64)
	switch {
	case source.Kind == table.TypeBit || source.isHexadecimal:
		number = ctx.convertToInteger(value, source).Uint()
	case fromBase < 0:
		signed, _ := strconv.ParseInt(sign+digits, from, 64) // It saturates, and is 0 for no digits.
		number = uint64(signed)
	case sign == "-" && err == nil:
		number = -number
	}
	if toBase < 0 {
		return table.NewString(strings.ToUpper(strconv.FormatInt(int64(number), to)))
	}
	return table.NewString(strings.ToUpper(strconv.FormatUint(number, to)))
}
