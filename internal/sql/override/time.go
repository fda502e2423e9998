package override

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof/table"
)

// The library computes on a TIME as on a time of day, so that -01:00:00 has the hour 23 and 100:00:00
// the hour 4. The functions here treat it as a duration, and give each result its fraction digits.

// convertToTime returns NULL with a warning for a value that is neither a time nor a date.
func convertToTime(ctx *sql.Context, sourceType sql.Type, value table.Value, scale uint8) table.Value {
	target := table.Type{Kind: table.TypeTime, Scale: scale}
	converted, err := sqltype.ConvertToType(ctx, &target, sourceType, sqltype.BoxValue(value))
	if err != nil && value.Kind() != table.KindTime {
		if converted, err = sqltype.ConvertToType(ctx, &preciseDatetime, sourceType, sqltype.BoxValue(value)); err == nil {
			converted, err = sqltype.ConvertToType(ctx, &target, sourceType, sqltype.BoxValue(converted))
		} else if datetime, _, libraryErr := types.DatetimeMaxPrecision.Convert(ctx, sqltype.BoxValue(value)); libraryErr == nil {
			converted, err = sqltype.ConvertToType(ctx, &target, sourceType, datetime)
		}
	}
	if err != nil {
		ctx.Warn(int(wire.CodeTruncatedValue), "Incorrect TIME value: %v", value)
		return table.Value{}
	}
	return converted
}

// newTimeFunction returns a function whose first argument is converted to a TIME(scale).
func newTimeFunction(name string, arguments []sql.Expression, scale uint8, resultType sql.Type,
	compute func(ctx *sql.Context, duration time.Duration, values []table.Value) (table.Value, error),
) *Function {
	return &Function{Name: name, Arguments: arguments, ResultType: resultType, Compute: func(ctx *sql.Context, values []table.Value) (table.Value, error) {
		converted := convertToTime(ctx, arguments[0].Type(ctx), values[0], scale)
		if converted.IsNull() {
			return converted, nil
		}
		return compute(ctx, time.Duration(converted.Int())*time.Microsecond, values)
	}}
}

func newTimeCast(operand sql.Expression, scale uint8) *Function {
	return newTimeFunction(fmt.Sprint("time", scale), []sql.Expression{operand}, scale, sqltype.TimeType{Scale: scale},
		func(_ *sql.Context, duration time.Duration, _ []table.Value) (table.Value, error) {
			return table.NewTime(duration.Microseconds()), nil
		})
}

// countFractionDigits returns the fraction digits that operand has when it is converted to a TIME.
func countFractionDigits(ctx *sql.Context, operand sql.Expression) uint8 {
	if digitCount, isKnown := sqltype.GetFractionDigits(operand.Type(ctx)); isKnown {
		return digitCount
	}
	if _, isLiteral := operand.(*expression.Literal); isLiteral {
		if value, err := Evaluate(ctx, operand, nil); err == nil {
			_, fraction, _ := strings.Cut(sqltype.FormatValue(operand.Type(ctx), value), ".")
			return uint8(min(len(fraction), sqltype.MaxFractionDigits))
		}
	}
	if types.IsInteger(operand.Type(ctx)) || types.IsDecimal(operand.Type(ctx)) {
		return min(classifyNumber(ctx, operand).scale, sqltype.MaxFractionDigits)
	}
	return sqltype.MaxFractionDigits
}

func injectTimeCast(cast *ast.ConvertExpr) ast.Expr {
	return Inject(cast, func(_ *sql.Context, operands []sql.Expression) (sql.Expression, error) {
		if cast.Type.Length == nil {
			return newTimeCast(operands[0], 0), nil
		}
		scale, err := strconv.ParseUint(string(cast.Type.Length.Val), 10, 8)
		if err != nil || scale > sqltype.MaxFractionDigits {
			return nil, wire.NewError(wire.CodeWrongArguments, "TIME(%s) has more than %d fraction digits", cast.Type.Length.Val, sqltype.MaxFractionDigits)
		}
		return newTimeCast(operands[0], uint8(scale)), nil
	}, cast.Expr)
}

// timeParts return one field of a duration, with the duration's sign.
var timeParts = map[string]func(time.Duration) int64{
	"hour":        func(duration time.Duration) int64 { return int64(duration / time.Hour) },
	"minute":      func(duration time.Duration) int64 { return int64(duration % time.Hour / time.Minute) },
	"second":      func(duration time.Duration) int64 { return int64(duration % time.Minute / time.Second) },
	"microsecond": func(duration time.Duration) int64 { return (duration % time.Second).Microseconds() },
}

// bindTimeConversion serves TIME, TIME_TO_SEC and the functions of timeParts.
func bindTimeConversion(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	scale, getPart := countFractionDigits(ctx, arguments[0]), timeParts[name]
	if name == "time" {
		return newTimeCast(arguments[0], scale), nil
	}
	var resultType sql.Type = types.Int64
	if getPart == nil && scale > 0 {
		resultType = newDecimalType(scale)
	}
	return newTimeFunction(name, arguments, sqltype.MaxFractionDigits, resultType, func(_ *sql.Context, duration time.Duration, _ []table.Value) (table.Value, error) {
		switch {
		case getPart != nil:
			return table.NewInt(getPart(duration.Abs())), nil
		case scale == 0:
			return table.NewInt(int64(duration / time.Second)), nil
		default:
			return table.NewDecimal(duration.Microseconds(), sqltype.MaxFractionDigits).Rescale(scale), nil
		}
	}), nil
}

var timeUnits = []string{"hour", "minute", "second", "microsecond"}

// bindExtract takes a unit in lower case.
func bindExtract(ctx *sql.Context, unit string, operand sql.Expression) (sql.Expression, error) {
	first, last, _ := strings.Cut(unit, "_")
	start, end := slices.Index(timeUnits, first), slices.Index(timeUnits, cmp.Or(last, first))
	switch {
	case start < 0 && sqltype.IsTimeType(operand.Type(ctx)):
		return nil, wire.NewNotSupportedError("EXTRACT of %s from a TIME", strings.ToUpper(unit))
	case unit == "week":
		return bindBuiltIn(ctx, unit, []sql.Expression{convertToDate(ctx, operand)})
	case start < 0 || end < start:
		return bindBuiltIn(ctx, "extract", []sql.Expression{expression.NewLiteral(strings.ToUpper(unit), types.LongText), convertToDate(ctx, operand)})
	}
	return newTimeFunction("extract_"+unit, []sql.Expression{operand}, sqltype.MaxFractionDigits, types.Int64,
		func(_ *sql.Context, duration time.Duration, _ []table.Value) (table.Value, error) {
			var digits int64
			for _, part := range timeUnits[start : end+1] {
				if part == "microsecond" {
					digits *= 10_000
				}
				digits = digits*100 + timeParts[part](duration)
			}
			return table.NewInt(digits), nil
		}), nil
}

func bindTimeDifference(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	difference, err := bindBuiltIn(ctx, name, arguments)
	if err != nil {
		return nil, err
	}
	return newTimeCast(difference, max(countFractionDigits(ctx, arguments[0]), countFractionDigits(ctx, arguments[1]))), nil
}

// bindTimeFormat formats the sign and the hours itself, and leaves the other specifiers to the library.
func bindTimeFormat(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	call, err := bindBuiltIn(ctx, name, []sql.Expression{
		expression.NewGetField(0, types.Time, "", false), expression.NewGetField(1, types.LongText, "", false),
	})
	return newTimeFunction(name, arguments, sqltype.MaxFractionDigits, newTextType(ctx.GetCollation()),
		func(ctx *sql.Context, duration time.Duration, values []table.Value) (table.Value, error) {
			hours := int64(duration.Abs() / time.Hour)
			format := strings.NewReplacer("%%", "%%", "%H", fmt.Sprintf("%02d", hours), "%k", fmt.Sprint(hours), "%l", fmt.Sprint((hours+11)%12+1),
				"%T", fmt.Sprintf("%02d:%%i:%%s", hours)).
				Replace(sqltype.FormatValue(arguments[1].Type(ctx), values[1]))
			if duration < 0 {
				format = "-" + format
			}
			return Evaluate(ctx, call, sql.Row{types.Timespan(duration.Abs().Microseconds()), format})
		}), err
}

// newTimeArithmetic adds an interval to a TIME, or subtracts it. name is that of the function.
func newTimeArithmetic(ctx *sql.Context, name string, operand sql.Expression, interval *expression.Interval, scale uint8) sql.Expression {
	amount := expression.NewInterval(expression.NewGetField(0, interval.Child.Type(ctx), "", false), interval.Unit)
	return newTimeFunction(name+"_"+interval.Unit, []sql.Expression{operand, interval.Child}, sqltype.MaxFractionDigits, sqltype.TimeType{Scale: scale},
		func(ctx *sql.Context, duration time.Duration, values []table.Value) (table.Value, error) {
			delta, err := amount.EvalDelta(ctx, sql.Row{sqltype.BoxValue(values[1])})
			if delta == nil || err != nil {
				return table.Value{}, err
			}
			// A DOUBLE is exact within the range of TIME, and does not overflow beyond it.
			const outOfRange = 1 << 53
			microseconds := (((float64(delta.Days)*24+float64(delta.Hours))*60+float64(delta.Minutes))*60+float64(delta.Seconds))*1e6 + float64(delta.Microseconds)
			if delta.Years != 0 || delta.Months != 0 {
				microseconds = outOfRange
			} else if strings.Contains(name, "sub") {
				microseconds = -microseconds
			}
			return convertToTime(ctx, types.Time, table.NewTime(duration.Microseconds()+int64(min(max(microseconds, -outOfRange), outOfRange))), scale), nil
		})
}

// findCommonTimeType returns the TIME type that holds all operands, or nil unless each is a TIME or NULL.
func findCommonTimeType(ctx *sql.Context, operands []sql.Expression) (common sql.Type) {
	var scale uint8
	for _, operand := range operands {
		if sqltype.IsTimeType(operand.Type(ctx)) {
			scale = max(scale, countFractionDigits(ctx, operand))
			common = sqltype.TimeType{Scale: scale}
		} else if operand.Type(ctx) != types.Null {
			return nil
		}
	}
	return common
}

// unifyTimes converts the alternatives of a choice, none of them text, in place, so that the library derives the right type from them.
func unifyTimes(ctx *sql.Context, alternatives []sql.Expression) {
	common, hasOnlyTimes := findCommonTimeType(ctx, alternatives).(sqltype.TimeType)
	commonDate := findCommonDateType(ctx, alternatives)
	hasDate := slices.ContainsFunc(alternatives, func(alternative sql.Expression) bool { return types.IsTime(alternative.Type(ctx)) })
	for index, alternative := range alternatives {
		switch {
		case hasOnlyTimes:
			alternatives[index] = newTimeCast(alternative, common.Scale)
		case commonDate != nil && alternative.Type(ctx) != commonDate:
			alternatives[index] = newCoercion(ctx, alternative, commonDate)
		case hasDate:
			alternatives[index] = convertToLibraryTime(ctx, alternative)
		case sqltype.IsTimeType(alternative.Type(ctx)):
			alternatives[index] = convertToText(ctx, alternative)
		}
	}
}

// convertToLibraryTime gives a TIME the type that the library recognizes next to other types.
func convertToLibraryTime(ctx *sql.Context, operand sql.Expression) sql.Expression {
	if _, hasScale := operand.Type(ctx).(sqltype.TimeType); !hasScale {
		return operand
	}
	cast := newTimeCast(operand, sqltype.MaxFractionDigits)
	cast.ResultType = types.Time
	return cast
}

// GetResultSchema returns the schema of root, in which a TIME of a set operation has the fraction digits of both operands.
func GetResultSchema(ctx *sql.Context, root sql.Node) sql.Schema {
	operation, isSetOperation := root.(*plan.SetOp)
	if !isSetOperation {
		return root.Schema(ctx)
	}
	schema, left, right := slices.Clone(root.Schema(ctx)), GetResultSchema(ctx, operation.Left()), GetResultSchema(ctx, operation.Right())
	for index := range schema {
		leftType, isLeftTime := left[index].Type.(sqltype.TimeType)
		if rightType, isRightTime := right[index].Type.(sqltype.TimeType); isLeftTime && isRightTime {
			schema[index] = schema[index].Copy()
			schema[index].Type = sqltype.TimeType{Scale: max(leftType.Scale, rightType.Scale)}
		}
	}
	return schema
}
