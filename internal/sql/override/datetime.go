package override

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/proof/table"
)

// The library gives most computed dates the type DATETIME(6), which prints six fraction digits.

func newDatetimeType(digitCount uint8) sql.Type {
	return types.MustCreateDatetimeType(sqltypes.Datetime, int(min(digitCount, sqltype.MaxFractionDigits)))
}

// bindIntervalArithmetic serves DATE_ADD, DATE_SUB and their synonyms.
func bindIntervalArithmetic(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	call, err := findBuiltIn(name).NewInstance(ctx, arguments)
	if err != nil {
		return nil, err
	}
	digitCount := countFractionDigits(ctx, arguments[0])
	interval, isInterval := arguments[1].(*expression.Interval)
	if isInterval && strings.HasSuffix(interval.Unit, "MICROSECOND") {
		digitCount = sqltype.MaxFractionDigits
	} else if isInterval && interval.Unit == "SECOND" && countFractionDigits(ctx, interval.Child) > 0 {
		digitCount, interval = max(digitCount, countFractionDigits(ctx, interval.Child)), convertToMicroseconds(ctx, interval.Child)
		if call, err = findBuiltIn(name).NewInstance(ctx, []sql.Expression{arguments[0], interval}); err != nil {
			return nil, err
		}
	}
	switch operandType := arguments[0].Type(ctx); {
	case isInterval && sqltype.IsTimeType(operandType):
		return newTimeArithmetic(ctx, name, arguments[0], interval, digitCount), nil
	case types.IsTime(operandType) && types.IsDatetimeType(call.Type(ctx)):
		return newCoercion(ctx, call, newDatetimeType(digitCount)), nil
	}
	return call, nil
}

// convertToMicroseconds returns the interval for a number of seconds, whose fraction the library would round.
func convertToMicroseconds(ctx *sql.Context, seconds sql.Expression) *expression.Interval {
	return expression.NewInterval(&Function{
		Name: "microseconds", Arguments: []sql.Expression{newCoercion(ctx, seconds, types.InternalDecimalType)}, ResultType: types.Int64,
		Compute: func(_ *sql.Context, values []table.Value) (table.Value, error) {
			if microseconds, fits := values[0].Rescale(sqltype.MaxFractionDigits).Coefficient(); fits {
				return table.NewInt(microseconds), nil
			}
			return table.Value{}, nil
		},
	}, "MICROSECOND")
}

// bindDatetimeConversion serves FROM_UNIXTIME and TIMESTAMP.
func bindDatetimeConversion(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	call, err := findBuiltIn(name).NewInstance(ctx, arguments)
	if err != nil || len(arguments) != 1 {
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
	week, err := findBuiltIn(name).NewInstance(ctx, arguments)
	if err != nil || len(arguments) != 2 {
		return week, err
	}
	yearAndWeek, err := findBuiltIn("yearweek").NewInstance(ctx, slices.Clone(arguments))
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
