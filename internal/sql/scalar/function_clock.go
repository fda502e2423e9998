package scalar

import (
	"github.com/vinterhall/vinterdb/internal/sql/scalar/temporal"
	"github.com/vinterhall/vinterdb/proof/table"
)

// maxUnixTime is the end of the range of UNIX_TIMESTAMP and its inverse: 3001-01-18 23:59:59.999999 UTC.
const maxUnixTime = 32_536_771_200*temporal.Second - 1

// NameCurrentParty is the name of the OpCall of CURRENT_PARTY().
const NameCurrentParty = "current_party"

var clockFunctions = map[string]*function{
	"now current_timestamp localtime localtimestamp sysdate": newLocalClock(),

	"curdate current_date": newClock(table.TypeDate, (*Context).getLocalTime),
	"curtime current_time": newClock(table.TypeTime, (*Context).getLocalTime),
	"utc_timestamp":        newClock(table.TypeDatetime, getUniversalTime),
	"utc_date":             newClock(table.TypeDate, getUniversalTime),
	"utc_time":             newClock(table.TypeTime, getUniversalTime),
	"unix_timestamp":       {signature: "[any]", stability: PerStatement, isTotal: true, deriveType: deriveUnixTimeType, compute: computeUnixTime},
	"from_unixtime":        {signature: "any [any]", bind: bindFromUnixTime},
	"convert_tz":           {signature: "datetime text text", deriveType: returnsFractional(table.TypeDatetime, 0), compute: computeZoneConversion},
	NameCurrentParty: {stability: PerStatement, isTotal: true, deriveType: returnsText(64), compute: func(ctx *Context, _ *Expr, _ []table.Value) table.Value {
		return table.NewString(ctx.Party)
	}},
}

func getUniversalTime(ctx *Context) int64 { return ctx.Now.UnixMicro() }

// newClock defines a function that truncates the statement's time to a type.
func newClock(kind table.TypeKind, getTime func(*Context) int64) *function {
	clock := &function{signature: "[integer]", stability: PerStatement, isTotal: true, compute: func(ctx *Context, node *Expr, _ []table.Value) table.Value {
		now := temporal.Truncate(getTime(ctx), temporal.GetResolution(node.Type.Scale))
		return ctx.makeTemporal(temporal.Parsed{Microseconds: now, HasDate: true}, &node.Type.Type)
	}}
	if kind == table.TypeDate {
		clock.signature = ""
	}
	clock.bind = func(call *boundCall) (*Expr, error) {
		scale := 0
		if len(call.args) > 0 {
			scale = call.binder.measureConstant(call.args[0], -1, func(digits table.Value) int { return int(digits.Int()) })
		}
		if scale < 0 || scale > temporal.MaxFractionDigits {
			return nil, newPrecisionError(scale, temporal.MaxFractionDigits)
		}
		call.args = nil
		return call.newNode(clock, newTemporalType(kind, uint8(scale))), nil
	}
	return clock
}

func newLocalClock() *function {
	clock := newClock(table.TypeDatetime, (*Context).getLocalTime)
	return &function{signature: clock.signature, bind: func(call *boundCall) (*Expr, error) {
		node, err := clock.bind(call)
		if err == nil {
			node.isLocalClock = true
		}
		return node, err
	}}
}

func deriveUnixTimeType(call *boundCall) Type {
	const digitCount = 11
	if scale := call.newFractionalType(table.TypeDatetime, 0).Scale; scale > 0 {
		return newDecimalType(digitCount, int(scale))
	}
	return newIntegerType(digitCount, false)
}

func computeUnixTime(ctx *Context, node *Expr, args []table.Value) table.Value {
	unixTime := getUniversalTime(ctx)
	if len(args) > 0 {
		value, source := args[0], &node.Args[0].Type
		if node.Args[0].isLocalClock {
			value, source = ctx.evaluateForConversion(node.Args[0], table.TypeTimestamp)
		}
		unixTime = ctx.convertToTemporal(value, source, &preciseTimestampType.Type).Int()
	}
	if unixTime < temporal.Second || unixTime > maxUnixTime {
		unixTime = 0
	}
	if node.Type.Scale == 0 {
		return table.NewInt(unixTime / temporal.Second)
	}
	return table.NewDecimal(unixTime, temporal.MaxFractionDigits).Rescale(node.Type.Scale)
}

// returnsSeconds derives a temporal type from the last argument, a number of seconds.
func returnsSeconds(kind table.TypeKind) func(*boundCall) Type {
	return func(call *boundCall) Type {
		return newTemporalType(kind, countSecondDigits(call.sources[len(call.sources)-1]))
	}
}

func countSecondDigits(seconds *Expr) uint8 {
	if seconds.Type.isIn(familyFloat | familyString | familyJSON) {
		return temporal.MaxFractionDigits
	}
	return seconds.Type.Scale
}

// countMicroseconds rounds an exact number of seconds to scale digits. It saturates far beyond every range of dates.
func countMicroseconds(seconds table.Value, scale uint8) int64 {
	const limit = 1 << 60
	microseconds, fits := seconds.Rescale(scale).Rescale(temporal.MaxFractionDigits).Coefficient()
	if !fits {
		return int64(seconds.Sign()) * limit
	}
	return min(max(microseconds, -limit), limit)
}

var fromUnixTime = &function{signature: "exact", deriveType: returnsSeconds(table.TypeDatetime), compute: func(ctx *Context, node *Expr, args []table.Value) table.Value {
	unixTime := countMicroseconds(args[0], node.Type.Scale)
	if args[0].Sign() < 0 || unixTime > maxUnixTime {
		return null
	}
	return table.NewDatetime(temporal.ToLocal(unixTime, ctx.Zone))
}}

func bindFromUnixTime(call *boundCall) (*Expr, error) {
	datetime, err := call.binder.newFunctionCall(call.name, fromUnixTime, call.args[0])
	if err != nil || len(call.args) == 1 {
		return datetime, err
	}
	return call.binder.newFunctionCall("date_format", functions["date_format"], datetime, call.args[1])
}

func computeZoneConversion(_ *Context, _ *Expr, args []table.Value) table.Value {
	source, isSourceKnown := temporal.LoadZone(args[1].Text())
	target, isTargetKnown := temporal.LoadZone(args[2].Text())
	if !isSourceKnown || !isTargetKnown {
		return null
	}
	unixTime := temporal.ToUTC(args[0].Int(), source)
	if unixTime < temporal.Second || unixTime > maxUnixTime {
		return args[0]
	}
	return table.NewDatetime(temporal.ToLocal(unixTime, target))
}
