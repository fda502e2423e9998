package override

import (
	"cmp"
	"fmt"
	"math"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/vinterhall/vinterdb/internal/expr"
	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/proof/table"
)

// bindWithCopiedDecimal serves FLOOR and similar functions, which overwrite a decimal
// argument in place and so change the column for the rest of the select list.
func bindWithCopiedDecimal(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	if round := roundingFunctions[name]; round != nil && types.IsFloat(arguments[0].Type(ctx)) {
		return newFloatRounding(name, arguments, round), nil
	} else if types.IsDecimal(arguments[0].Type(ctx)) {
		arguments = append([]sql.Expression{newCoercion(ctx, arguments[0], arguments[0].Type(ctx))}, arguments[1:]...)
	}
	return bindBuiltIn(ctx, name, arguments)
}

var roundingFunctions = map[string]func(float64) float64{
	"ceil": math.Ceil, "ceiling": math.Ceil, "floor": math.Floor, "round": math.Round, "truncate": math.Trunc,
}

// newFloatRounding returns a DOUBLE. The library clamps the result to the range of BIGINT.
func newFloatRounding(name string, arguments []sql.Expression, round func(float64) float64) sql.Expression {
	return &Function{Name: name, Arguments: arguments, ResultType: types.Float64, Compute: func(_ *sql.Context, values []table.Value) (table.Value, error) {
		const maxExponent = 308
		number, digitCount := values[0].Float64(), int(append(values, table.NewInt(0))[1].Int())
		factor := math.Pow10(min(max(digitCount, -digitCount), maxExponent))
		if digitCount < 0 {
			return applyFloatOperator(expr.OpMultiply, round(number/factor), factor)
		} else if !math.IsInf(number*factor, 0) {
			number = round(number*factor) / factor
		}
		return table.NewFloat64(cmp.Or(number, 0)), nil // This removes the sign of a negative zero.
	}}
}

func isTemporal(operandType sql.Type) bool {
	return sqltype.IsTimeType(operandType) || types.IsTime(operandType)
}

// findExactType returns the type that holds all operands, or nil unless all are exact numbers.
func findExactType(ctx *sql.Context, operands []sql.Expression) sql.Type {
	isInteger, scale := true, uint8(0)
	for _, operand := range operands {
		family := getFamily(GetPlainType(ctx, operand))
		if family == familyOther || family > familyDecimal {
			return nil
		}
		isInteger, scale = isInteger && family == familySigned, max(scale, classifyNumber(ctx, operand).scale)
	}
	if isInteger {
		return types.Int64
	}
	return newDecimalType(scale)
}

// bindUnixTimestamp passes a TIMESTAMP as a DATETIME, because it is already in the session's time zone.
func bindUnixTimestamp(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	if len(arguments) == 1 && types.IsTimestampType(arguments[0].Type(ctx)) {
		localType := types.MustCreateDatetimeType(sqltypes.Datetime, arguments[0].Type(ctx).(sql.DatetimeType).Precision())
		arguments = []sql.Expression{newCoercion(ctx, arguments[0], localType)}
	}
	return bindBuiltIn(ctx, name, arguments)
}

// bindRound gives ROUND of a decimal the scale that it rounds to.
func bindRound(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	digitCount := table.NewInt(0)
	if len(arguments) == 2 {
		if digitCount = (table.Value{}); isConstant(ctx, arguments[1]) {
			digitCount, _ = Evaluate(ctx, arguments[1], nil) // An error recurs when the call is evaluated.
		}
	}
	hasFixedScale := digitCount.Kind() == table.KindInt && digitCount.Uint() < table.MaxDecimalScale
	if !hasFixedScale && types.IsInteger(arguments[0].Type(ctx)) {
		arguments[0] = newCoercion(ctx, arguments[0], newDecimalType(0)) // Rounding to tens can overflow the integer type.
	}
	if !hasFixedScale || !types.IsDecimal(arguments[0].Type(ctx)) {
		return bindWithCopiedDecimal(ctx, name, arguments)
	}
	scale := uint8(digitCount.Int())
	return &Function{
		Name: name, Arguments: arguments, ResultType: newDecimalType(scale),
		Compute: func(ctx *sql.Context, values []table.Value) (table.Value, error) {
			number, err := toExactNumber(ctx, types.LongText, values[0])
			return number.Rescale(scale), err
		},
	}, nil
}

// bindSign does not round its argument, as the library does.
func bindSign(_ *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	return newUnaryFunction(name, arguments[0], types.Int64, func(value table.Value) (table.Value, error) {
		return table.NewInt(int64(cmp.Compare(value.Float64(), 0))), nil
	}), nil
}

// bindAbsolute widens an integer, whose minimum the library returns unchanged.
func bindAbsolute(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	if !types.IsSigned(arguments[0].Type(ctx)) {
		return bindWithCopiedDecimal(ctx, name, arguments)
	}
	return newUnaryFunction(name, arguments[0], types.Int64, func(value table.Value) (table.Value, error) {
		return expr.ApplyArithmetic(expr.OpMultiply, value, table.NewInt(int64(value.Sign())))
	}), nil
}

// bindUnboundedFloat serves the functions that can overflow, for which the library returns NULL, +Inf or NaN.
func bindUnboundedFloat(_ *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	return &Function{Name: name, Arguments: arguments, ResultType: types.Float64, Compute: func(_ *sql.Context, values []table.Value) (table.Value, error) {
		result := values[0].Float64()
		switch name {
		case "exp":
			result = math.Exp(result)
		case "degrees":
			result *= 180 / math.Pi
		default:
			result = math.Pow(result, values[1].Float64())
		}
		if math.IsInf(result, 0) || math.IsNaN(result) {
			return table.Value{}, fmt.Errorf("%w: the DOUBLE result of %s%v is not finite", expr.ErrOverflow, name, values)
		}
		return table.NewFloat64(result), nil
	}}, nil
}

// bindFormat keeps all digits of an exact number. The library converts it to DOUBLE.
func bindFormat(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	arguments[0] = convertToDecimal(ctx, arguments[0])
	return &Function{Name: name, Arguments: arguments, ResultType: newTextType(ctx.GetCollation()),
		Compute: func(_ *sql.Context, values []table.Value) (table.Value, error) {
			scale := min(max(values[1].Int(), 0), table.MaxDecimalScale)
			text := sqltype.FormatValue(types.LongText, values[0].Rescale(uint8(scale)))
			whole, _, _ := strings.Cut(text, ".")
			for offset := len(whole) - 3; offset > 0 && text[offset-1] != '-'; offset -= 3 {
				text = text[:offset] + "," + text[offset:]
			}
			return table.NewString(text), nil
		},
	}, nil
}
