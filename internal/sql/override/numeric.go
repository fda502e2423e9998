package override

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/proof/table"
)

func findBuiltIn(name string) sql.Function {
	return function.BuiltIns[slices.IndexFunc(function.BuiltIns, func(builtIn sql.Function) bool { return builtIn.FunctionName() == name })]
}

// bindWithCopiedDecimal serves FLOOR and similar functions, which overwrite a decimal
// argument in place and so change the column for the rest of the select list.
func bindWithCopiedDecimal(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	if len(arguments) > 0 && types.IsDecimal(arguments[0].Type(ctx)) {
		arguments = append([]sql.Expression{newCoercion(ctx, arguments[0], arguments[0].Type(ctx))}, arguments[1:]...)
	} else if len(arguments) > 0 {
		arguments[0] = convertTemporalToNumber(ctx, arguments[0])
	}
	return findBuiltIn(name).NewInstance(ctx, arguments)
}

func isTemporal(operandType sql.Type) bool {
	return sqltype.IsTimeType(operandType) || types.IsTime(operandType)
}

// convertTemporalToNumber returns the digits of a date or time as a decimal, and any other operand unchanged.
func convertTemporalToNumber(ctx *sql.Context, operand sql.Expression) sql.Expression {
	if isTemporal(operand.Type(ctx)) {
		return newCoercion(ctx, operand, newDecimalType(classifyNumber(ctx, operand).scale))
	}
	return operand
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

// bindExtremum is GREATEST or LEAST, which the library computes as DOUBLE.
func bindExtremum(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	resultType := cmp.Or(findExactType(ctx, arguments), findCommonTimeType(ctx, arguments))
	if dateType := findCommonDateType(ctx, arguments); dateType != nil {
		resultType, arguments = dateType, coerceAll(ctx, arguments, dateType)
	} else if containsText(ctx, arguments) && slices.ContainsFunc(arguments, func(argument sql.Expression) bool { return types.IsNumber(argument.Type(ctx)) }) {
		resultType, arguments = types.Float64, coerceAll(ctx, arguments, types.Float64)
	}
	collation := table.CollationBinary
	if len(arguments) > 1 && !slices.ContainsFunc(arguments, func(argument sql.Expression) bool { return !types.IsTextOnly(argument.Type(ctx)) }) {
		collation, _ = table.LookUpCollation(resolveCollation(ctx, arguments[0], arguments[1]).Name())
		resultType = newTextType(sqltype.ToLibraryCollation(collation))
	}
	if resultType == nil || len(arguments) < 2 {
		return findBuiltIn(name).NewInstance(ctx, arguments)
	}
	choose := slices.MinFunc[[]table.Value]
	if name == "greatest" {
		choose = slices.MaxFunc[[]table.Value]
	}
	return &Function{Name: name, Arguments: arguments, ResultType: resultType, Compute: func(_ *sql.Context, values []table.Value) (table.Value, error) {
		chosen := choose(values, func(left, right table.Value) int { return table.Compare(left, right, collation) })
		if resultType != types.Int64 {
			chosen = chosen.ToDecimal()
		}
		return chosen, nil
	}}, nil
}

// bindUnixTimestamp passes a TIMESTAMP as a DATETIME, because it is already in the session's time zone.
func bindUnixTimestamp(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	if len(arguments) == 1 && types.IsTimestampType(arguments[0].Type(ctx)) {
		localType := types.MustCreateDatetimeType(sqltypes.Datetime, arguments[0].Type(ctx).(sql.DatetimeType).Precision())
		arguments = []sql.Expression{newCoercion(ctx, arguments[0], localType)}
	}
	return findBuiltIn(name).NewInstance(ctx, arguments)
}

// bindRound gives ROUND of a decimal the scale that it rounds to.
func bindRound(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	rounded, err := bindWithCopiedDecimal(ctx, name, arguments)
	if err != nil || !types.IsDecimal(arguments[0].Type(ctx)) {
		return rounded, err
	}
	digitCount := table.NewInt(0)
	if len(arguments) == 2 {
		if !isConstant(ctx, arguments[1]) {
			return rounded, nil
		}
		if digitCount, err = Evaluate(ctx, arguments[1], nil); digitCount.Kind() != table.KindInt || digitCount.Uint() >= table.MaxDecimalScale {
			return rounded, err
		}
	}
	scale := uint8(digitCount.Int())
	return &Function{
		Name: name, Arguments: append([]sql.Expression{keepGuardDigits(arguments[0])}, arguments[1:]...), ResultType: newDecimalType(scale),
		Compute: func(ctx *sql.Context, values []table.Value) (table.Value, error) {
			number, err := toExactNumber(ctx, types.LongText, values[0])
			return number.Rescale(scale), err
		},
	}, nil
}

// bindSign does not round its argument, as the library does.
func bindSign(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	if len(arguments) != 1 {
		return nil, sql.ErrInvalidArgumentNumber.New(name, 1, len(arguments))
	}
	return &Function{Name: name, Arguments: coerceAll(ctx, arguments, types.Float64), ResultType: types.Int64,
		Compute: func(_ *sql.Context, values []table.Value) (table.Value, error) {
			return table.NewInt(int64(cmp.Compare(values[0].Float64(), 0))), nil
		},
	}, nil
}

// bindFormat keeps all digits of an exact number, unless a locale is given. The library converts it to DOUBLE.
func bindFormat(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	if len(arguments) != 2 || findExactType(ctx, arguments[:1]) == nil {
		return findBuiltIn(name).NewInstance(ctx, arguments)
	}
	return &Function{Name: name, Arguments: coerceAll(ctx, arguments, types.InternalDecimalType), ResultType: newTextType(ctx.GetCollation()),
		Compute: func(_ *sql.Context, values []table.Value) (table.Value, error) {
			scale := min(max(parseCount(sqltype.FormatValue(types.LongText, values[1])), 0), table.MaxDecimalScale)
			text := sqltype.FormatValue(types.LongText, values[0].Rescale(uint8(scale)))
			whole, _, _ := strings.Cut(text, ".")
			for offset := len(whole) - 3; offset > 0 && text[offset-1] != '-'; offset -= 3 {
				text = text[:offset] + "," + text[offset:]
			}
			return table.NewString(text), nil
		},
	}, nil
}
