package scalar

import (
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/scalar/temporal"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// epochDayNumber is TO_DAYS('1970-01-01').
const epochDayNumber = 719_528

var dateFunctions = map[string]*function{
	"date": {signature: "any", bind: func(call *boundCall) (*Expr, error) { return Convert(call.args[0], dateType), nil }},
	"time": {signature: "any", bind: func(call *boundCall) (*Expr, error) {
		return Convert(call.args[0], call.newFractionalType(table.TypeTime, 0)), nil
	}},
	"year":           newDateField(time.Time.Year),
	"quarter":        newDateField(func(date time.Time) int { return (int(date.Month()) + 2) / 3 }),
	"month":          newDateField(func(date time.Time) int { return int(date.Month()) }),
	"day dayofmonth": newDateField(time.Time.Day),
	"dayofyear":      newDateField(time.Time.YearDay),
	"dayofweek":      newDateField(func(date time.Time) int { return int(date.Weekday()) + 1 }),
	"weekday":        newDateField(func(date time.Time) int { return (int(date.Weekday()) + 6) % 7 }),
	"to_days":        newDateField(func(date time.Time) int { return int((date.UnixMicro() + epochDayNumber*temporal.Day) / temporal.Day) }),
	"to_seconds":     newDateField(func(date time.Time) int { return int(date.Unix() + epochDayNumber*temporal.Day/temporal.Second) }),
	"weekofyear": newDateField(func(date time.Time) int {
		_, week := date.ISOWeek()
		return week
	}),
	"monthname": newDateName(func(date time.Time) string { return date.Month().String() }),
	"dayname":   newDateName(func(date time.Time) string { return date.Weekday().String() }),

	"hour":        newTimeField(func(magnitude int64) int64 { return magnitude / temporal.Hour }),
	"minute":      newTimeField(func(magnitude int64) int64 { return magnitude / temporal.Minute % 60 }),
	"second":      newTimeField(func(magnitude int64) int64 { return magnitude / temporal.Second % 60 }),
	"microsecond": newTimeField(func(magnitude int64) int64 { return magnitude % temporal.Second }),

	"week": {signature: "datetime [integer]", deriveType: returns(dateFieldType), compute: func(_ *Context, _ *Expr, args []table.Value) table.Value {
		_, week := temporal.GetWeek(args[0].Int(), temporal.WeekMode(getOptional(args, 1, null).Uint()))
		return table.NewInt(int64(week))
	}},
	"yearweek": {signature: "datetime [integer]", deriveType: returns(dateFieldType), compute: func(_ *Context, _ *Expr, args []table.Value) table.Value {
		year, week := temporal.GetWeek(args[0].Int(), temporal.WeekMode(getOptional(args, 1, null).Uint())|temporal.WeekSpansYears)
		return table.NewInt(int64(100*year + week))
	}},
	"last_day": {signature: "datetime", deriveType: returns(dateType), compute: func(_ *Context, _ *Expr, args []table.Value) table.Value {
		year, month, _ := args[0].Datetime().Date()
		return table.NewDatetime(time.Date(year, month+1, 0, 0, 0, 0, 0, time.UTC).UnixMicro())
	}},
	"from_days": {signature: "integer", deriveType: returns(dateType), compute: func(_ *Context, _ *Expr, args []table.Value) table.Value {
		return addDays(-epochDayNumber*temporal.Day, getSaturatedInt(args[0]))
	}},
	"makedate":               {signature: "integer integer", deriveType: returns(dateType), compute: computeMakeDate},
	"period_add period_diff": {signature: "integer integer", isTotal: true, deriveType: returns(IntegerType), compute: computePeriod},
}

var dateFieldType = newIntegerType(12, false)

func newDateField(getField func(time.Time) int) *function {
	return &function{signature: "datetime", deriveType: returns(dateFieldType), compute: func(_ *Context, _ *Expr, args []table.Value) table.Value {
		return table.NewInt(int64(getField(args[0].Datetime())))
	}}
}

func newDateName(getName func(time.Time) string) *function {
	return &function{signature: "datetime", deriveType: returnsString(len("September")), compute: func(_ *Context, _ *Expr, args []table.Value) table.Value {
		return table.NewString(getName(args[0].Datetime()))
	}}
}

func newTimeField(getField func(magnitude int64) int64) *function {
	return &function{signature: "time", deriveType: returns(dateFieldType), compute: func(_ *Context, _ *Expr, args []table.Value) table.Value {
		return table.NewInt(getField(max(args[0].Int(), -args[0].Int())))
	}}
}

// newFractionalType returns a temporal type with the most fraction digits of the arguments at indexes.
func (call *boundCall) newFractionalType(kind table.TypeKind, indexes ...int) Type {
	var scale uint8
	for _, index := range indexes {
		if index < len(call.sources) {
			scale = max(scale, call.binder.countFractionDigits(call.sources[index]))
		}
	}
	return newTemporalType(kind, scale)
}

func returnsFractional(kind table.TypeKind, indexes ...int) func(*boundCall) Type {
	return func(call *boundCall) Type { return call.newFractionalType(kind, indexes...) }
}

// addDays returns NULL for a negative count or a date out of range.
func addDays(date, dayCount int64) table.Value {
	if dayCount < 0 || dayCount > (temporal.MaxDatetime-date)/temporal.Day || !temporal.IsInRange(date+dayCount*temporal.Day) {
		return null
	}
	return table.NewDatetime(date + dayCount*temporal.Day)
}

func computeMakeDate(_ *Context, _ *Expr, args []table.Value) table.Value {
	year := getSaturatedInt(args[0])
	if year >= 0 && year < 100 {
		year = temporal.ExpandYear(year)
	}
	if start, isValid := temporal.MakeDate(year, 1, 1); isValid {
		return addDays(start, getSaturatedInt(args[1])-1)
	}
	return null
}

func (binder *Binder) bindExtract(source *ast.ExtractFuncExpr) (*Expr, error) {
	unit, err := lookUpUnit(source.Unit)
	if err != nil {
		return nil, err
	}
	operand, err := binder.Bind(source.Expr)
	if err != nil {
		return nil, err
	} else if !unit.HasTime() {
		operand = toDatetime(operand)
	}
	node := newUnaryCall("extract", IntegerType.WithNullable(true), operand, func(ctx *Context, node *Expr, value table.Value) table.Value {
		parsed, isValid := ctx.readTimeOrDatetime(value, node.Args[0])
		if !isValid {
			return null
		} else if !parsed.HasDate {
			return table.NewInt(unit.RemoveDate().Extract(0, parsed.Microseconds))
		}
		return table.NewInt(unit.Extract(parsed.Microseconds, temporal.GetTimeOfDay(parsed.Microseconds)))
	})
	node.Data = unit
	return node, nil
}

// computePeriod computes with months in the form YYMM or YYYYMM.
func computePeriod(ctx *Context, node *Expr, args []table.Value) table.Value {
	countMonths := func(period table.Value) int64 {
		year, month := period.Int()/100, period.Int()%100
		if month < 1 || month > 12 {
			ctx.Fail(sqlerror.NewError(sqlerror.CodeWrongArguments, "The argument %v of %s is not a period", period, node.Name))
		} else if year < 100 {
			year = temporal.ExpandYear(year)
		}
		return 12*year + month - 1
	}
	if node.Name == "period_diff" {
		return table.NewInt(countMonths(args[0]) - countMonths(args[1]))
	}
	monthCount := countMonths(args[0]) + args[1].Int()
	return table.NewInt(monthCount/12*100 + monthCount%12 + 1)
}
