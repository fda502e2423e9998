package scalar

import (
	"strconv"
	"strings"

	"github.com/vinterhall/vinterdb/internal/sql/scalar/jsondoc"
	"github.com/vinterhall/vinterdb/internal/sql/scalar/temporal"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// getLocalDatetime returns a DATE, DATETIME or TIMESTAMP in the statement's zone.
func (ctx *Context) getLocalDatetime(value table.Value, source *Type) int64 {
	if source.Kind == table.TypeTimestamp {
		return temporal.ToLocal(value.Int(), ctx.Zone)
	}
	return value.Int()
}

// readTemporal interprets any value as a datetime in the statement's zone, or as a time. expectsTime selects
// the meaning of text and numbers.
func (ctx *Context) readTemporal(value table.Value, source *Type, expectsTime bool) (parsed temporal.Parsed, isValid bool) {
	parsed, isValid = ctx.parseTemporal(value, source, expectsTime)
	return ctx.removeOffset(parsed), isValid
}

func (ctx *Context) removeOffset(parsed temporal.Parsed) temporal.Parsed {
	if parsed.HasOffset {
		parsed.Microseconds, parsed.HasOffset = temporal.ToLocal(parsed.Microseconds, ctx.Zone), false
	}
	return parsed
}

// parseTemporal is readTemporal, except that text with an offset stays in UTC.
func (ctx *Context) parseTemporal(value table.Value, source *Type, expectsTime bool) (parsed temporal.Parsed, isValid bool) {
	var text string
	switch source.getFamily() {
	case familyDatetime:
		return temporal.Parsed{Microseconds: ctx.getLocalDatetime(value, source), HasDate: true, HasTime: source.Kind != table.TypeDate}, true
	case familyTime:
		return temporal.Parsed{Microseconds: value.Int(), HasTime: true}, true
	case familyJSON:
		text = jsondoc.Normalize(value.Text()).Unquote()
	case familyString:
		text = source.FormatText(ctx, value)
	case familyDecimal:
		return readTemporalNumber(value.Rescale(source.Scale), expectsTime)
	default:
		return readTemporalNumber(ctx.convertToExact(value, source), expectsTime)
	}
	if expectsTime {
		return temporal.ParseTime(text)
	}
	return temporal.ParseDatetime(text)
}

func readTemporalNumber(number table.Value, expectsTime bool) (parsed temporal.Parsed, isValid bool) {
	text := number.String()
	digits, fractionDigits, _ := strings.Cut(text, ".")
	if expectsTime && len(digits) < len("YMMDDhhmmss") {
		parsed, isValid = temporal.ParseTime(text[:min(len(text), len(digits)+len(".fffffff"))])
		return parsed, isValid && !parsed.IsTruncated
	}
	integer, _ := strconv.ParseInt(digits, 10, 64) // It saturates to an invalid date.
	parsed, isValid = temporal.ConvertNumber(integer)
	if fraction, hasFraction := temporal.ParseTime("." + fractionDigits); hasFraction && parsed.HasTime {
		parsed.Microseconds += fraction.Microseconds
	}
	return parsed, isValid
}

// makeTemporal converts the result of parseTemporal to target. It is NULL if rounding leaves the range of dates.
func (ctx *Context) makeTemporal(parsed temporal.Parsed, target *table.Type) table.Value {
	if target.Kind != table.TypeTimestamp {
		parsed = ctx.removeOffset(parsed)
	}
	microseconds := parsed.Microseconds
	if target.Kind == table.TypeTime {
		if parsed.HasDate {
			microseconds = temporal.GetTimeOfDay(microseconds)
		}
		return table.NewTime(temporal.RoundTime(microseconds, target.Scale))
	}
	if !parsed.HasDate {
		microseconds += temporal.Truncate(ctx.getLocalTime(), temporal.Day)
	}
	if target.Kind == table.TypeDate {
		return table.NewDatetime(temporal.Truncate(microseconds, temporal.Day))
	}
	microseconds = temporal.RoundDatetime(microseconds, target.Scale)
	if !temporal.IsInRange(microseconds) {
		return null
	} else if target.Kind == table.TypeTimestamp && !parsed.HasOffset {
		microseconds = temporal.ToUTC(microseconds, ctx.Zone)
	}
	return table.NewDatetime(microseconds)
}

// tryConvertToTemporal returns NULL for an invalid value. isComplete is false for that and for a truncated one.
func (ctx *Context) tryConvertToTemporal(value table.Value, source *Type, target *table.Type) (converted table.Value, isComplete bool) {
	if source.Kind == table.TypeTimestamp && target.Kind == table.TypeTimestamp {
		// A local time is ambiguous at the end of daylight saving time.
		return table.NewDatetime(temporal.RoundDatetime(value.Int(), target.Scale)), true
	}
	parsed, isValid := ctx.parseTemporal(value, source, target.Kind == table.TypeTime)
	if isValid {
		converted = ctx.makeTemporal(parsed, target)
	}
	return converted, !converted.IsNull() && !parsed.IsTruncated
}

// isSkippedTime reports whether value, a valid datetime, rounds to a local time that the statement's zone omits.
func (ctx *Context) isSkippedTime(value table.Value, source *Type, scale uint8) bool {
	if source.Kind == table.TypeTimestamp || temporal.IsUTC(ctx.Zone) {
		return false
	}
	parsed, _ := ctx.parseTemporal(value, source, false)
	local := ctx.makeTemporal(parsed, &table.Type{Kind: table.TypeDatetime, Scale: scale}).Int()
	return !parsed.HasOffset && temporal.ToLocal(temporal.ToUTC(local, ctx.Zone), ctx.Zone) != local
}

// evaluateForConversion returns the value of an operand that is converted to target, and the type of that value.
// For a TIMESTAMP, NOW() is the statement's instant: its local time is ambiguous at the end of daylight saving time.
func (ctx *Context) evaluateForConversion(operand *Expr, target table.TypeKind) (table.Value, *Type) {
	if target == table.TypeTimestamp && operand.isLocalClock {
		return table.NewDatetime(temporal.Truncate(getUniversalTime(ctx), temporal.GetResolution(operand.Type.Scale))), &preciseTimestampType
	}
	return operand.EvaluateOperand(ctx), &operand.Type
}

func (ctx *Context) convertToTemporal(value table.Value, source *Type, target *table.Type) table.Value {
	converted, isComplete := ctx.tryConvertToTemporal(value, source, target)
	if !isComplete {
		ctx.Warn(sqlerror.CodeTruncatedValue, "Incorrect %s value: '%.128s'", table.Type{Kind: target.Kind}, source.FormatText(ctx, value))
	}
	return converted
}

var (
	preciseDatetimeType  = newTemporalType(table.TypeDatetime, temporal.MaxFractionDigits)
	preciseTimestampType = newTemporalType(table.TypeTimestamp, temporal.MaxFractionDigits)
	preciseTimeType      = newTemporalType(table.TypeTime, temporal.MaxFractionDigits)
)

// toDatetime converts to DATE or DATETIME without rounding.
func toDatetime(operand *Expr) *Expr {
	if operand.Type.Kind == table.TypeDate || operand.Type.Kind == table.TypeDatetime {
		return operand
	} else if operand.Type.isIn(familyTemporal) {
		return newConversion(operand, newTemporalType(table.TypeDatetime, operand.Type.Scale))
	}
	return newConversion(operand, preciseDatetimeType)
}

// toTime converts to TIME without rounding.
func toTime(operand *Expr) *Expr {
	if operand.Type.isIn(familyTemporal) {
		return Convert(operand, newTemporalType(table.TypeTime, operand.Type.Scale))
	}
	return newConversion(operand, preciseTimeType)
}

// countFractionDigits returns the fraction digits of an operand as a date or time.
func (binder *Binder) countFractionDigits(operand *Expr) uint8 {
	if !operand.Type.isIn(familyString | familyFloat | familyJSON) {
		return min(operand.Type.Scale, temporal.MaxFractionDigits)
	}
	return uint8(binder.measureConstant(operand, temporal.MaxFractionDigits, func(value table.Value) int {
		if parsed, isValid := temporal.ParseTime(value.Text()); isValid && !parsed.IsTruncated {
			return int(parsed.FractionDigits)
		} else if parsed, isValid := temporal.ParseDatetime(value.Text()); isValid {
			return int(parsed.FractionDigits)
		}
		return temporal.MaxFractionDigits
	}))
}

// readTimeOrDatetime reads the operand of a function that accepts both, and warns about an invalid one.
func (ctx *Context) readTimeOrDatetime(value table.Value, operand *Expr) (parsed temporal.Parsed, isValid bool) {
	parsed, isValid = ctx.readTemporal(value, &operand.Type, true)
	if !isValid || parsed.IsTruncated {
		ctx.warnTruncated("time", operand.Type.FormatText(ctx, value))
	}
	return parsed, isValid
}
