package override

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof/table"
)

// The library gives most computed dates the type DATETIME(6), which prints six fraction digits.

func newDatetimeType(digitCount uint8) sql.Type {
	return types.MustCreateDatetimeType(sqltypes.Datetime, int(min(digitCount, sqltype.MaxFractionDigits)))
}

// bindIntervalArithmetic serves DATE_ADD, DATE_SUB and their synonyms.
func bindIntervalArithmetic(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	operand, operandType, digitCount := arguments[0], arguments[0].Type(ctx), countFractionDigits(ctx, arguments[0])
	interval, isInterval := arguments[1].(*expression.Interval)
	if !isInterval && strings.HasPrefix(name, "date_") {
		return nil, wire.NewError(wire.CodeSyntax, "Argument 2 of %s must be an INTERVAL, not %s", strings.ToUpper(name), arguments[1])
	} else if !isInterval {
		interval = expression.NewInterval(arguments[1], "DAY")
	}
	if interval.Unit == "MICROSECOND" {
		digitCount = sqltype.MaxFractionDigits
	} else if interval.Unit == "SECOND" && countFractionDigits(ctx, interval.Child) > 0 {
		digitCount, interval = max(digitCount, countFractionDigits(ctx, interval.Child)), convertToMicroseconds(ctx, interval.Child)
	}
	if interval = limitInterval(ctx, interval); sqltype.IsTimeType(operandType) {
		return newTimeArithmetic(ctx, name, operand, interval, digitCount), nil
	} else if !types.IsTime(operandType) {
		operand = normalizeDateText(operand)
	}
	call, err := bindBuiltIn(ctx, name, []sql.Expression{operand, interval})
	if err == nil && types.IsTime(operandType) && types.IsDatetimeType(call.Type(ctx)) {
		call = newCoercion(ctx, call, newDatetimeType(digitCount))
	}
	return call, err
}

var unitDurations = map[string]time.Duration{"HOUR": time.Hour, "MINUTE": time.Minute, "SECOND": time.Second, "MICROSECOND": time.Microsecond}

// limitInterval keeps the library's arithmetic from overflowing.
func limitInterval(ctx *sql.Context, interval *expression.Interval) *expression.Interval {
	unit := unitDurations[interval.Unit]
	if strings.Contains(interval.Unit, "_") {
		return expression.NewInterval(newRefusal(interval.Child, "the interval unit %s", interval.Unit), interval.Unit)
	} else if unit == 0 {
		return expression.NewInterval(convertToCount(ctx, interval.Child), interval.Unit)
	}
	amount := newIntegerConversion(ctx, "signed", interval.Child, types.Int64, clampToSigned)
	return expression.NewInterval(newUnaryFunction("limit", amount, types.Int64, func(count table.Value) (table.Value, error) {
		if limit := int64(math.MaxInt64 / unit); count.Int() > limit || count.Int() < -limit {
			return table.Value{}, wire.NewNotSupportedError("INTERVAL %v %s, which exceeds 292 years; use DAY", count, interval.Unit)
		}
		return count, nil
	}), interval.Unit)
}

// convertToMicroseconds returns the interval for a number of seconds, whose fraction the library would round.
func convertToMicroseconds(ctx *sql.Context, seconds sql.Expression) *expression.Interval {
	return expression.NewInterval(&Function{
		Name: "microseconds", Arguments: []sql.Expression{convertToDecimal(ctx, seconds)}, ResultType: types.Int64,
		Compute: func(_ *sql.Context, values []table.Value) (table.Value, error) {
			if microseconds, fits := values[0].Rescale(sqltype.MaxFractionDigits).Coefficient(); fits {
				return table.NewInt(microseconds), nil
			}
			return table.Value{}, nil
		},
	}, "MICROSECOND")
}

// bindDatetimeConversion serves CONVERT_TZ and TIMESTAMP.
func bindDatetimeConversion(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	call, err := bindBuiltIn(ctx, name, arguments)
	if err != nil {
		return call, err
	}
	return newCoercion(ctx, call, newDatetimeType(countFractionDigits(ctx, arguments[0]))), nil
}

// findCommonDateType returns the type that holds the dates among operands. It returns nil if there
// are none, or if an operand is neither a date, nor text, nor NULL.
func findCommonDateType(ctx *sql.Context, operands []sql.Expression) (common sql.Type) {
	var digitCount uint8
	for _, operand := range operands {
		switch operandType := operand.Type(ctx); {
		case types.IsTime(operandType):
			if digitCount = max(digitCount, countFractionDigits(ctx, operand)); common == nil {
				common = operandType
			} else if common != operandType {
				common = newDatetimeType(digitCount)
			}
		case !types.IsText(operandType) && operandType != types.Null:
			return nil
		}
	}
	return common
}

// bindWeek corrects the modes that number weeks from 1 to 53. The library numbers them from 0 in all modes.
func bindWeek(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	week, err := bindBuiltIn(ctx, name, arguments)
	if err != nil || len(arguments) != 2 {
		return week, err
	}
	yearAndWeek, err := bindBuiltIn(ctx, "yearweek", slices.Clone(arguments))
	mode := newCoercion(ctx, arguments[1], types.Float64)
	return &Function{Name: name, Arguments: []sql.Expression{week, yearAndWeek, mode}, ResultType: types.Int64,
		Compute: func(_ *sql.Context, values []table.Value) (table.Value, error) {
			const startsAtOne = 2
			if int64(values[2].Float64())&startsAtOne != 0 {
				return table.NewInt(values[1].Int() % 100), nil
			}
			return values[0], nil
		},
	}, err
}

// bindFromUnixTime adds the fraction itself, because the library rounds it.
func bindFromUnixTime(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	call, err := bindBuiltIn(ctx, name, []sql.Expression{expression.NewGetField(0, types.Int64, "", false)})
	datetime := &Function{
		Name: name, Arguments: convertToMicroseconds(ctx, arguments[0]).Children(), ResultType: newDatetimeType(countFractionDigits(ctx, arguments[0])),
		Compute: func(ctx *sql.Context, values []table.Value) (table.Value, error) {
			whole, err := Evaluate(ctx, call, sql.Row{values[0].Int() / 1e6})
			if err != nil || whole.IsNull() || values[0].Int() < 0 {
				return table.Value{}, err
			}
			return table.NewDatetime(whole.Int() + values[0].Int()%1e6), nil
		},
	}
	if err != nil || len(arguments) == 1 {
		return datetime, err
	}
	return bindDateFormat(ctx, "date_format", []sql.Expression{datetime, arguments[1]})
}

// bindFromDays returns NULL outside the years 1 to 9999.
func bindFromDays(_ *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	return newUnaryFunction(name, arguments[0], types.Date, func(day table.Value) (table.Value, error) {
		const firstDay, lastDay = 366, 3_652_424
		if day.Int() < firstDay || day.Int() > lastDay {
			return table.Value{}, nil
		}
		return table.NewDatetime(time.Time{}.AddDate(0, 0, int(day.Int())-firstDay).UnixMicro()), nil
	}), nil
}

// bindDateDifference is DATEDIFF, which the library limits to 292 years.
func bindDateDifference(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	return &Function{Name: name, Arguments: coerceAll(ctx, arguments, types.DatetimeMaxPrecision), ResultType: types.Int64,
		Compute: func(_ *sql.Context, values []table.Value) (table.Value, error) {
			const day = 24 * time.Hour
			return table.NewInt((values[0].Datetime().Truncate(day).UnixMicro() - values[1].Datetime().Truncate(day).UnixMicro()) / day.Microseconds()), nil
		},
	}, nil
}

// unusualDate matches text that MySQL may read as a date or time although an assignment here does not.
var (
	unusualDate  = regexp.MustCompile(`^\s*(\d{1,4}[[:punct:]]+\d\d?[[:punct:]]+\d|\d{5})`)
	standardDate = regexp.MustCompile(`^(\d{4}-\d\d?-\d\d?( \d\d:\d\d:\d\d(\.\d+)?)?|\d{8}|\d{14})$`)
)

// parseDate accepts what an assignment to a DATETIME accepts. It returns NULL with a warning for a value that is no date.
func parseDate(ctx *sql.Context, sourceType sql.Type, value table.Value) (table.Value, error) {
	if text, hasSuffix := strings.CutSuffix(value.Text(), "Z"); hasSuffix {
		value = table.NewString(text) // MySQL ignores it too.
	}
	datetime, err := sqltype.ConvertToType(ctx, &preciseDatetime, sourceType, sqltype.BoxValue(value))
	if err == nil {
		return datetime, nil
	}
	if text := sqltype.FormatValue(sourceType, value); unusualDate.MatchString(text) && !standardDate.MatchString(text) {
		return table.Value{}, wire.NewNotSupportedError("%v as a date; use the form YYYY-MM-DD hh:mm:ss or STR_TO_DATE", value)
	}
	ctx.Warn(int(wire.CodeTruncatedValue), "Incorrect DATETIME value: %v", value)
	return table.Value{}, nil
}

func convertToDate(ctx *sql.Context, operand sql.Expression) sql.Expression {
	if types.IsTime(operand.Type(ctx)) {
		return operand
	} else if types.IsYear(operand.Type(ctx)) {
		return newRefusal(operand, "a YEAR value as a date")
	}
	return &Function{Name: "datetime", Arguments: []sql.Expression{operand}, ResultType: newDatetimeType(countFractionDigits(ctx, operand)),
		Compute: func(ctx *sql.Context, values []table.Value) (table.Value, error) {
			return parseDate(ctx, operand.Type(ctx), values[0])
		}}
}

// normalizeDateText is convertToDate with a text result, which has a time of day only if operand has one.
func normalizeDateText(operand sql.Expression) sql.Expression {
	return &Function{Name: "date_text", Arguments: []sql.Expression{operand}, ResultType: types.LongText,
		Compute: func(ctx *sql.Context, values []table.Value) (table.Value, error) {
			datetime, err := parseDate(ctx, operand.Type(ctx), values[0])
			if datetime.IsNull() {
				return datetime, err
			} else if len(strings.TrimSpace(sqltype.FormatValue(operand.Type(ctx), values[0]))) <= len(time.DateOnly) {
				return table.NewString(sqltype.FormatValue(types.Date, datetime)), nil
			}
			return table.NewString(sqltype.FormatValue(types.LongText, datetime)), nil
		},
	}
}

// bindClock gives the current date or time its type. The library returns text, or six fraction digits.
func bindClock(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	precision := append(arguments, newInteger(0))[0]
	digitCount, err := strconv.ParseUint(precision.String(), 10, 8)
	if err != nil || digitCount > sqltype.MaxFractionDigits {
		return nil, wire.NewError(wire.CodeWrongArguments, "The precision of %s must be 0 to %d, not %s", strings.ToUpper(name), sqltype.MaxFractionDigits, precision)
	}
	source, resultType, resolution := "now", newDatetimeType(uint8(digitCount)), time.Second/time.Duration(math.Pow10(int(digitCount)))
	switch name {
	case "sysdate", "utc_timestamp":
		source = name
	case "curdate", "current_date":
		resultType, resolution = types.Date, 24*time.Hour
	}
	precise, err := bindBuiltIn(ctx, source, []sql.Expression{newInteger(sqltype.MaxFractionDigits)})
	truncated := newUnaryFunction(fmt.Sprint(name, digitCount), precise, resultType, func(value table.Value) (table.Value, error) {
		return table.NewDatetime(value.Datetime().Truncate(resolution).UnixMicro()), nil
	})
	if name == "curtime" || name == "current_time" {
		return newTimeCast(truncated, uint8(digitCount)), err
	}
	return truncated, err
}
