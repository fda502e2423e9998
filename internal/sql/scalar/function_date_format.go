package scalar

import (
	"strings"

	"github.com/vinterhall/vinterdb/internal/sql/scalar/temporal"
	"github.com/vinterhall/vinterdb/proof/table"
)

var dateFormatFunctions = map[string]*function{
	"date_format": newDateFormatting("datetime text", temporal.FormatDatetime),
	"time_format": newDateFormatting("time text", temporal.FormatTime),
	"str_to_date": {signature: "text text", deriveType: deriveScannedType, compute: computeScannedDate},
	"get_format": {signature: "text text", deriveType: returnsString(len("%Y-%m-%d %H:%i:%s")), compute: func(_ *Context, _ *Expr, args []table.Value) table.Value {
		formats, isKnown := standardFormats[strings.ToLower(args[1].Text())]
		switch kind := strings.ToLower(args[0].Text()); {
		case !isKnown:
			return null
		case kind == "date":
			return table.NewString(formats.date)
		case kind == "time":
			return table.NewString(formats.time)
		}
		return table.NewString(formats.datetime)
	}},
}

var standardFormats = map[string]struct{ date, time, datetime string }{
	"usa":      {"%m.%d.%Y", "%h:%i:%s %p", "%Y-%m-%d %H.%i.%s"},
	"jis":      {"%Y-%m-%d", "%H:%i:%s", "%Y-%m-%d %H:%i:%s"},
	"iso":      {"%Y-%m-%d", "%H:%i:%s", "%Y-%m-%d %H:%i:%s"},
	"eur":      {"%d.%m.%Y", "%H.%i.%s", "%Y-%m-%d %H.%i.%s"},
	"internal": {"%Y%m%d", "%H%i%s", "%Y%m%d%H%i%s"},
}

func newDateFormatting(signature string, format func(microseconds int64, format string) (text []byte, isValid bool)) *function {
	deriveType := func(call *boundCall) Type {
		const maxGrowth = 6 // %r has 11 characters.
		return call.collation.newStringType(maxGrowth * call.args[1].Type.CountCharacters())
	}
	return &function{signature: signature, deriveType: deriveType, compute: func(_ *Context, _ *Expr, args []table.Value) table.Value {
		if text, isValid := format(args[0].Int(), args[1].Text()); isValid {
			return table.NewBytes(text)
		}
		return null
	}}
}

func deriveScannedType(call *boundCall) Type {
	const allParts = temporal.PartDate | temporal.PartTime | temporal.PartFraction
	parts := temporal.Parts(call.binder.measureConstant(call.args[1], int(allParts), func(format table.Value) int {
		return int(temporal.FindParts(format.Text()))
	}))
	var scale uint8
	if parts&temporal.PartFraction != 0 {
		scale = temporal.MaxFractionDigits
	}
	switch {
	case parts&temporal.PartTime == 0:
		return dateType
	case parts&temporal.PartDate == 0:
		return newTemporalType(table.TypeTime, scale)
	}
	return newTemporalType(table.TypeDatetime, scale)
}

func computeScannedDate(ctx *Context, node *Expr, args []table.Value) table.Value {
	parsed, isValid := temporal.Scan(args[0].Text(), args[1].Text(), node.Type.Kind != table.TypeTime)
	if !isValid {
		return ctx.warnInvalidArgument(node, args[0])
	} else if parsed.IsTruncated {
		ctx.warnTruncated("datetime", args[0].Text())
	}
	return ctx.makeTemporal(parsed, &node.Type.Type)
}
