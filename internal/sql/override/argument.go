package override

import (
	"math"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof/table"
)

// conversion returns operand, or an expression that converts it.
type conversion func(ctx *sql.Context, operand sql.Expression) sql.Expression

// argumentConversions give a function the types that it was written for. The library converts by the Go type of
// a value, so that a DATE becomes Unix seconds, an ENUM its index, and a binary string a big-endian number.
var argumentConversions = map[byte]conversion{
	's': convertToString, 'n': convertToNumber, 'f': convertToDouble, 'i': convertToCount, 'u': convertToUnsigned,
	'd': convertToDate, 'j': convertToJSONDocument, 'v': convertToJSONValue,
}

const numericParameterKinds = "nfiu"

func newUnaryFunction(name string, operand sql.Expression, resultType sql.Type, compute func(table.Value) (table.Value, error)) sql.Expression {
	return &Function{Name: name, Arguments: []sql.Expression{operand}, ResultType: resultType,
		Compute: func(_ *sql.Context, values []table.Value) (table.Value, error) { return compute(values[0]) }}
}

// newRefusal returns an expression that fails unless operand is NULL.
func newRefusal(operand sql.Expression, format string, arguments ...any) sql.Expression {
	return newUnaryFunction("refuse", operand, types.LongText, func(table.Value) (table.Value, error) {
		return table.Value{}, wire.NewNotSupportedError(format, arguments...)
	})
}

// refuseTemporalLiteral guards an operand that is used as a number. The grammar discards the keyword
// of DATE '2024-01-31', which is 20240131 with it and 2024 without.
func refuseTemporalLiteral(operand sql.Expression) sql.Expression {
	if literal, isLiteral := operand.(*expression.Literal); isLiteral {
		text, _ := literal.Value().(string)
		_, isDate := table.ParseDatetime(text)
		if _, isTime := table.ParseTime(text); isDate || isTime {
			return newRefusal(operand, "the literal '%s' as a number; CAST it to DATE, DATETIME or TIME", text)
		}
	}
	return operand
}

func convertToString(ctx *sql.Context, operand sql.Expression) sql.Expression {
	if operandType := operand.Type(ctx); types.IsText(operandType) || operandType == types.Null {
		return operand
	}
	return newCoercion(ctx, operand, getTextType(ctx, operand))
}

// convertToText is convertToString for a date, time, year, BIT, ENUM or SET, and returns any other operand unchanged.
func convertToText(ctx *sql.Context, operand sql.Expression) sql.Expression {
	if operandType := operand.Type(ctx); isTemporal(operandType) || isCode(operandType) {
		return convertToString(ctx, operand)
	}
	return operand
}

// isCode reports whether a type is stored as a number that differs from its text.
func isCode(operandType sql.Type) bool {
	return types.IsYear(operandType) || types.IsBit(operandType) || getFamily(operandType) == familyMember
}

// convertToNumber returns an integer, a decimal or a floating-point number.
func convertToNumber(ctx *sql.Context, operand sql.Expression) sql.Expression {
	switch operandType := GetPlainType(ctx, operand); {
	case isCode(operandType) || types.IsBoolean(operandType):
		return newArithmetic(ctx, ast.PlusStr, operand, newInteger(0))
	case isTemporal(operandType):
		return newCoercion(ctx, operand, newDecimalType(classifyNumber(ctx, operand).scale))
	case getFamily(operandType).isNumber():
		return operand
	}
	return newCoercion(ctx, operand, types.Float64)
}

func newInteger(value int64) sql.Expression { return expression.NewLiteral(value, types.Int64) }

func convertToDouble(ctx *sql.Context, operand sql.Expression) sql.Expression {
	if operand = convertToNumber(ctx, operand); operand.Type(ctx) == types.Float64 {
		return operand
	}
	return newCoercion(ctx, operand, types.Float64)
}

// convertToDecimal keeps all digits of a string, unlike convertToNumber.
func convertToDecimal(ctx *sql.Context, operand sql.Expression) sql.Expression {
	if isCode(operand.Type(ctx)) {
		operand = convertToNumber(ctx, operand)
	}
	return newCoercion(ctx, operand, types.InternalDecimalType)
}

// newIntegerConversion passes operand to convert as a decimal of scale 0. A number is rounded and a string truncated.
func newIntegerConversion(ctx *sql.Context, name string, operand sql.Expression, resultType sql.Type, convert func(table.Value) table.Value) sql.Expression {
	isRounded := getFamily(GetPlainType(ctx, operand)).isNumber()
	return newUnaryFunction(name, convertToDecimal(ctx, operand), resultType, func(number table.Value) (table.Value, error) {
		if !isRounded && number.Scale() > 0 {
			coefficient := number.BigCoefficient()
			number = table.NewBigDecimal(coefficient.Quo(coefficient, table.ComputePowerOfTen(int(number.Scale()))), 0)
		}
		return convert(number.Rescale(0)), nil
	})
}

// clampToSigned returns the BIGINT that is nearest to a decimal of scale 0.
func clampToSigned(number table.Value) table.Value {
	if coefficient, fits := number.Coefficient(); fits {
		return table.NewInt(coefficient)
	} else if number.Sign() < 0 {
		return table.NewInt(math.MinInt64)
	}
	return table.NewInt(math.MaxInt64)
}

// convertToCount limits a length or position to a range in which sums cannot overflow.
func convertToCount(ctx *sql.Context, operand sql.Expression) sql.Expression {
	if _, isLiteral := operand.(*expression.Literal); isLiteral && operand.Type(ctx) == types.Int8 {
		return operand
	}
	return newIntegerConversion(ctx, "clamp", operand, types.Int64, func(number table.Value) table.Value {
		return table.NewInt(max(-math.MaxInt32, min(clampToSigned(number).Int(), math.MaxInt32)))
	})
}

// convertToUnsigned returns the two's complement of a negative number.
func convertToUnsigned(ctx *sql.Context, operand sql.Expression) sql.Expression {
	return newIntegerConversion(ctx, "unsigned", operand, types.Uint64, func(number table.Value) table.Value { return table.NewUint(convertToBits(number)) })
}

// convertToCondition converts the types for which the library has no truth value.
func convertToCondition(ctx *sql.Context, operand sql.Expression) sql.Expression {
	if operandType := operand.Type(ctx); sqltype.IsTimeType(operandType) || types.IsJSON(operandType) {
		return convertToNumber(ctx, operand)
	}
	return operand
}
