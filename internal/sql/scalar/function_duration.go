package scalar

import (
	"github.com/vinterhall/vinterdb/internal/sql/scalar/temporal"
	"github.com/vinterhall/vinterdb/proof/table"
)

var durationFunctions = map[string]*function{
	"datediff": {signature: "datetime datetime", deriveType: returns(dateFieldType), compute: func(_ *Context, _ *Expr, args []table.Value) table.Value {
		return table.NewInt((temporal.Truncate(args[0].Int(), temporal.Day) - temporal.Truncate(args[1].Int(), temporal.Day)) / temporal.Day)
	}},
	"time_to_sec": {signature: "time", deriveType: returns(dateFieldType), compute: func(_ *Context, _ *Expr, args []table.Value) table.Value {
		return table.NewInt(args[0].Int() / temporal.Second)
	}},
	"sec_to_time": {signature: "exact", deriveType: returnsSeconds(table.TypeTime), compute: func(ctx *Context, node *Expr, args []table.Value) table.Value {
		return ctx.limitTime(countMicroseconds(args[0], node.Type.Scale))
	}},
	"maketime":        {signature: "integer integer exact", deriveType: returnsSeconds(table.TypeTime), compute: computeMakeTime},
	"timediff":        {signature: "any any", deriveType: returnsFractional(table.TypeTime, 0, 1), compute: computeTimeDifference},
	"timestamp":       {signature: "datetime [any]", deriveType: returnsFractional(table.TypeDatetime, 0, 1), compute: computeTimeSum},
	"addtime subtime": {signature: "any any", deriveType: deriveTimeSumType, compute: computeTimeSum},
}

// limitTime limits a duration to the range of TIME, with a warning.
func (ctx *Context) limitTime(microseconds int64) table.Value {
	limited := min(max(microseconds, -temporal.MaxTime), temporal.MaxTime)
	if limited != microseconds {
		ctx.warnTruncated("time", table.NewTime(microseconds).String())
	}
	return table.NewTime(limited)
}

func computeMakeTime(ctx *Context, node *Expr, args []table.Value) table.Value {
	hours, minutes, microseconds := getSaturatedInt(args[0]), args[1].Int(), countMicroseconds(args[2], node.Type.Scale)
	if minutes < 0 || minutes > 59 || args[2].Sign() < 0 || microseconds >= temporal.Minute {
		return null
	}
	magnitude := min(max(hours, -hours), temporal.MaxTime/temporal.Hour+1)*temporal.Hour + minutes*temporal.Minute + microseconds
	if hours < 0 {
		return ctx.limitTime(-magnitude)
	}
	return ctx.limitTime(magnitude)
}

func computeTimeDifference(ctx *Context, node *Expr, args []table.Value) table.Value {
	end, isEndValid := ctx.readTimeOrDatetime(args[0], node.Args[0])
	start, isStartValid := ctx.readTimeOrDatetime(args[1], node.Args[1])
	if !isEndValid || !isStartValid || end.HasDate != start.HasDate || end.HasTime != start.HasTime {
		return null
	}
	return ctx.limitTime(end.Microseconds - start.Microseconds)
}

func deriveTimeSumType(call *boundCall) Type {
	switch call.args[0].Type.getFamily() {
	case familyDatetime:
		return call.newFractionalType(table.TypeDatetime, 0, 1)
	case familyTime:
		return call.newFractionalType(table.TypeTime, 0, 1)
	}
	return call.collation.newStringType(preciseDatetimeType.CountCharacters())
}

func computeTimeSum(ctx *Context, node *Expr, args []table.Value) table.Value {
	if len(args) == 1 {
		return args[0]
	}
	start, isStartValid := ctx.readTimeOrDatetime(args[0], node.Args[0])
	duration, isDurationValid := ctx.readTimeOrDatetime(args[1], node.Args[1])
	if !isStartValid || !isDurationValid || duration.HasDate {
		return null
	} else if node.Name == "subtime" {
		duration.Microseconds = -duration.Microseconds
	}
	kind, sum := table.TypeDatetime, table.NewDatetime(start.Microseconds+duration.Microseconds)
	if !start.HasDate {
		kind, sum = table.TypeTime, ctx.limitTime(sum.Int())
	} else if !temporal.IsInRange(sum.Int()) {
		return ctx.warnDatetimeOverflow()
	}
	if node.Type.isIn(familyString) {
		return formatTemporal(kind, sum)
	}
	return sum
}
