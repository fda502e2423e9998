package scalar

import (
	"math"
	"math/big"
	"strconv"
	"strings"

	"github.com/vinterhall/vinterdb/internal/sql/scalar/jsondoc"
	"github.com/vinterhall/vinterdb/internal/sql/scalar/temporal"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// numericPrefix is the longest start of a text that is a number. It is empty, and so zero, if there is none.
type numericPrefix struct {
	text                              string
	sign, integer, fraction, exponent string
	// isComplete is false if anything but spaces follows.
	isComplete bool
}

func cutDigits(text string) (digits, suffix string) {
	length := 0
	for length < len(text) && text[length] >= '0' && text[length] <= '9' {
		length++
	}
	return text[:length], text[length:]
}

func cutSign(text string) (sign, suffix string) {
	if text != "" && (text[0] == '-' || text[0] == '+') {
		return text[:1], text[1:]
	}
	return "", text
}

const whitespace = " \t\n\v\f\r"

func findNumericPrefix(text string) (prefix numericPrefix) {
	text = strings.Trim(text, whitespace)
	var suffix string
	prefix.sign, suffix = cutSign(text)
	prefix.integer, suffix = cutDigits(suffix)
	if strings.HasPrefix(suffix, ".") {
		prefix.fraction, suffix = cutDigits(suffix[1:])
	}
	if prefix.integer == "" && prefix.fraction == "" {
		return numericPrefix{isComplete: text == ""}
	}
	if suffix != "" && (suffix[0] == 'e' || suffix[0] == 'E') {
		_, unsigned := cutSign(suffix[1:])
		if digits, remaining := cutDigits(unsigned); digits != "" {
			prefix.exponent, suffix = suffix[1:len(suffix)-len(remaining)], remaining
		}
	}
	prefix.text, prefix.isComplete = text[:len(text)-len(suffix)], suffix == ""
	return prefix
}

// toDecimal rounds to the digits that a DECIMAL holds, and limits a larger number to the largest DECIMAL.
func (prefix numericPrefix) toDecimal() (decimal table.Value, isInRange bool) {
	if prefix.exponent == "" && len(prefix.text) <= table.MaxDecimalScale && prefix.text != "" {
		decimal, _ = table.ParseDecimal(prefix.text) // The text is a short number.
		return decimal, true
	}
	digits := strings.TrimLeft(prefix.integer+prefix.fraction, "0")
	exponent, _ := strconv.ParseInt(prefix.exponent, 10, 32) // It saturates, and is 0 for no digits.
	integerDigits := len(digits) - len(prefix.fraction) + int(exponent)
	if digits == "" || integerDigits < -table.MaxDecimalScale {
		return table.NewDecimal(0, 0), true
	} else if integerDigits > table.MaxDecimalPrecision {
		return getLargestDecimal(table.MaxDecimalPrecision, 0, prefix.sign == "-"), false
	}
	digits = strings.Repeat("0", max(-integerDigits, 0)) + digits + strings.Repeat("0", max(integerDigits-len(digits), 0))
	point := max(integerDigits, 0)
	scale := min(len(digits)-point, table.MaxDecimalScale, table.MaxDecimalPrecision-point)
	decimal, _ = table.ParseDecimal(prefix.sign + digits[:point] + "." + digits[point:min(len(digits), point+scale+1)])
	return decimal.Rescale(uint8(scale)), true
}

func getLargestDecimal(precision, scale uint8, isNegative bool) table.Value {
	coefficient := table.ComputePowerOfTen(int(precision))
	coefficient.Sub(coefficient, big.NewInt(1))
	if isNegative {
		coefficient.Neg(coefficient)
	}
	return table.NewBigDecimal(coefficient, scale)
}

// narrowDecimal converts a decimal of scale 0 to a BIGINT or, above that range, to a BIGINT UNSIGNED.
func narrowDecimal(decimal table.Value) (integer table.Value, fits bool) {
	if coefficient, fits := decimal.Coefficient(); fits {
		return table.NewInt(coefficient), true
	}
	coefficient := decimal.BigCoefficient()
	return table.NewUint(coefficient.Uint64()), coefficient.IsUint64()
}

// unwrapNumber returns a number of any kind, or the text from which a number is read.
func (ctx *Context) unwrapNumber(value table.Value, source *Type) table.Value {
	switch {
	case value.Kind() < table.KindString:
		return value
	case value.Kind() != table.KindString:
		return ctx.convertTemporalToNumber(value, source)
	case source.isHexadecimal:
		var number uint64
		for _, current := range value.Bytes() {
			number = number<<8 | uint64(current)
		}
		return table.NewUint(number)
	case source.Kind != table.TypeJSON:
		return value
	}
	document := jsondoc.Normalize(value.Text())
	if document.Kind() == jsondoc.KindBoolean {
		return table.NewBool(document == "true")
	} else if document.Kind() == jsondoc.KindNumber {
		if number, isValid := ParseNumber(string(document)); isValid {
			return number
		}
	}
	return table.NewString(document.Unquote())
}

// convertTemporalToNumber returns the digits of a value's text.
func (ctx *Context) convertTemporalToNumber(value table.Value, source *Type) table.Value {
	clock, digits := value.Int(), int64(0)
	if value.Kind() == table.KindDatetime {
		datetime := ctx.getLocalDatetime(value, source)
		if source.Kind == table.TypeDate {
			return table.NewInt(temporal.GetDateDigits(datetime))
		}
		clock, digits = temporal.GetTimeOfDay(datetime), temporal.GetDateDigits(datetime)*1e6
	}
	number := table.NewInt(digits + temporal.GetTimeDigits(clock))
	if source.Scale == 0 {
		return number
	}
	fraction := table.NewDecimal(clock%temporal.Second, temporal.MaxFractionDigits)
	number, _ = expr.ApplyArithmetic(expr.OpAdd, number, fraction.Rescale(source.Scale)) // 20 digits cannot overflow.
	return number
}

// getFloat converts a number of any kind.
func getFloat(number table.Value) float64 {
	switch number.Kind() {
	case table.KindInt:
		return float64(number.Int())
	case table.KindUint:
		return float64(number.Uint())
	case table.KindDecimal:
		// The quotient of two exact doubles is correctly rounded.
		const maxExactInteger, maxExactPower = 1 << 53, 22
		coefficient, fits := number.Coefficient()
		if fits && coefficient <= maxExactInteger && coefficient >= -maxExactInteger && number.Scale() <= maxExactPower {
			return float64(coefficient) / math.Pow10(int(number.Scale()))
		}
		parsed, _ := strconv.ParseFloat(number.String(), 64) // A decimal is within the range of DOUBLE.
		return parsed
	}
	return number.Float64()
}

func (ctx *Context) convertToFloat(value table.Value, source *Type) float64 {
	value = ctx.unwrapNumber(value, source)
	if value.Kind() != table.KindString {
		return getFloat(value)
	}
	prefix := findNumericPrefix(value.Text())
	number, _ := strconv.ParseFloat(prefix.text, 64) // It is 0 for an empty prefix and infinite beyond the range.
	if !prefix.isComplete || math.IsInf(number, 0) {
		ctx.warnTruncated("DOUBLE", value.Text())
	}
	return min(max(number, -math.MaxFloat64), math.MaxFloat64)
}

// convertToExact returns an integer, or a decimal with the digits of the value.
func (ctx *Context) convertToExact(value table.Value, source *Type) table.Value {
	value = ctx.unwrapNumber(value, source)
	if value.IsExactNumber() {
		return value
	}
	text := getNumericText(value)
	prefix := findNumericPrefix(text)
	decimal, isInRange := prefix.toDecimal()
	if !isInRange || !prefix.isComplete {
		ctx.warnTruncated("DECIMAL", text)
	}
	return decimal
}

// getNumericText returns the content of a string or the shortest text of a float.
func getNumericText(value table.Value) string {
	if value.IsFloat() {
		return strconv.FormatFloat(value.Float64(), 'g', -1, 64)
	}
	return value.Text()
}

// convertToInteger returns a KindInt or a KindUint. It rounds a number and limits it to the range of BIGINT,
// but reads only the leading digits of a text.
func (ctx *Context) convertToInteger(value table.Value, source *Type) table.Value {
	value = ctx.unwrapNumber(value, source)
	switch value.Kind() {
	case table.KindInt, table.KindUint:
		return value
	case table.KindString:
		return ctx.parseInteger(value.Text())
	case table.KindDecimal:
		if coefficient, fits := value.Rescale(0).Coefficient(); !fits {
			ctx.warnTruncated("DECIMAL", value.String())
		} else if source.Kind != table.TypeJSON { // A JSON fraction rounds as a DOUBLE.
			return table.NewInt(coefficient)
		}
	}
	number := math.RoundToEven(getFloat(value))
	if number >= math.MaxInt64 {
		return table.NewInt(math.MaxInt64)
	}
	return table.NewInt(int64(max(number, math.MinInt64)))
}

func (ctx *Context) parseInteger(text string) table.Value {
	sign, unsigned := cutSign(strings.Trim(text, whitespace))
	digits, suffix := cutDigits(unsigned)
	magnitude, err := strconv.ParseUint(digits, 10, 64)
	if err != nil || suffix != "" || sign == "-" && magnitude > 1<<63 {
		ctx.warnTruncated("INTEGER", text)
	}
	if sign == "-" {
		return table.NewInt(-int64(min(magnitude, 1<<63)))
	}
	return newInteger(magnitude, magnitude > math.MaxInt64)
}

// getSaturatedInt returns an integer of either kind, limited to a range in which sums of two cannot overflow.
func getSaturatedInt(integer table.Value) int64 {
	const limit = math.MaxInt64 / 4
	if integer.Kind() == table.KindUint {
		return int64(min(integer.Uint(), limit))
	}
	return min(max(integer.Int(), -limit), limit)
}
