package scalar

import (
	"math"
	"strconv"
	"strings"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

var roundingFunctions = map[string]*function{
	"ceil ceiling": newIntegralRounding(math.Ceil, roundUp),
	"floor":        newIntegralRounding(math.Floor, roundDown),
	"round":        newRounding("number [integer]", math.RoundToEven, table.Value.Rescale),
	"truncate": newRounding("number integer", math.Trunc, func(number table.Value, scale uint8) table.Value {
		return expr.DivideTruncated(number, table.NewInt(1), scale)
	}),
	"format": {signature: "number integer [text]", compute: computeFormat, deriveType: func(call *boundCall) Type {
		return call.collation.newStringType(call.args[0].Type.CountCharacters()*4/3 + len("-.") + table.MaxDecimalScale)
	}},
}

type roundExactFunc = func(number table.Value, scale uint8) table.Value

func newIntegralRounding(roundFloat func(float64) float64, roundExact roundExactFunc) *function {
	deriveType := func(call *boundCall) Type {
		numberType := call.args[0].Type.getNumericType()
		if numberType.Kind != table.TypeDecimal {
			return numberType
		}
		digitCount := numberType.countIntegerDigits() + int(min(numberType.Scale, 1))
		if digitCount < integerDigitCounts[table.TypeBigInt] {
			return newIntegerType(digitCount, false)
		}
		return newDecimalType(digitCount, 0)
	}
	return &function{signature: "number", isTotal: true, deriveType: deriveType, compute: func(ctx *Context, node *Expr, args []table.Value) table.Value {
		if args[0].IsFloat() {
			return table.NewFloat64(roundFloat(args[0].Float64()))
		}
		return ctx.finishRounding(node, roundExact(args[0], 0))
	}}
}

// finishRounding converts a decimal to the node's exact type.
func (ctx *Context) finishRounding(node *Expr, decimal table.Value) table.Value {
	widest := table.Type{Kind: node.Type.Kind, Unsigned: node.Type.Unsigned, Precision: table.MaxDecimalPrecision, Scale: node.Type.Scale}
	result, err := widest.Convert(decimal)
	if err != nil {
		return ctx.failOverflow(node)
	}
	return result
}

func deriveRoundedType(call *boundCall) Type {
	numberType := call.args[0].Type.getNumericType()
	switch {
	case numberType.IsInteger():
		return newIntegerType(numberType.countIntegerDigits()+1, numberType.Unsigned)
	case numberType.Kind != table.TypeDecimal:
		return numberType
	case len(call.args) == 1:
		return newDecimalType(numberType.countIntegerDigits()+1, 0)
	}
	maxScale := int64(numberType.Scale)
	scale := call.binder.measureConstant(call.args[1], int(maxScale), func(digits table.Value) int {
		return int(min(max(getSaturatedInt(digits), 0), maxScale))
	})
	return newDecimalType(numberType.countIntegerDigits()+1, scale)
}

func newRounding(signature string, roundFloat func(float64) float64, roundExact roundExactFunc) *function {
	return &function{signature: signature, isTotal: true, deriveType: deriveRoundedType, compute: func(ctx *Context, node *Expr, args []table.Value) table.Value {
		digits := getOptionalInt(args, 1, 0)
		switch {
		case args[0].IsFloat():
			return ctx.checkFinite(node, roundToDigits(args[0].Float64(), digits, roundFloat))
		case digits >= 0:
			return ctx.finishRounding(node, roundExact(args[0], uint8(min(digits, int64(node.Type.Scale)))))
		}
		zeroCount := uint8(min(-digits, table.MaxDecimalPrecision+1))
		shifted := table.NewBigDecimal(args[0].ToDecimal().BigCoefficient(), args[0].Scale()+zeroCount)
		coefficient := roundExact(shifted, 0).BigCoefficient()
		return ctx.finishRounding(node, table.NewBigDecimal(coefficient.Mul(coefficient, table.ComputePowerOfTen(int(zeroCount))), 0))
	}}
}

func roundToDigits(number float64, digits int64, round func(float64) float64) float64 {
	const beyondRange = 400
	switch factor := math.Pow10(int(min(max(digits, -digits), beyondRange))); {
	case digits < 0 && math.IsInf(factor, 0):
		return 0
	case digits < 0:
		return round(number/factor) * factor
	case math.IsInf(number*factor, 0) || number == 0:
		return number
	default:
		return round(number*factor) / factor
	}
}

func computeFormat(ctx *Context, _ *Expr, args []table.Value) table.Value {
	if len(args) == 3 && !strings.EqualFold(args[2].Text(), "en_US") {
		return ctx.Fail(sqlerror.NewNotSupportedError("the locale %v", args[2]))
	}
	digits := min(max(getSaturatedInt(args[1]), 0), table.MaxDecimalScale)
	var text string
	if args[0].IsFloat() {
		text = strconv.FormatFloat(roundToDigits(args[0].Float64(), digits, math.RoundToEven), 'f', int(digits), 64)
	} else {
		text = args[0].Rescale(uint8(digits)).String()
	}
	sign, text := cutSign(text)
	integer, suffix := cutDigits(text)
	for ; len(integer) > 3; integer = integer[:len(integer)-3] {
		suffix = "," + integer[len(integer)-3:] + suffix
	}
	return table.NewString(sign + integer + suffix)
}
