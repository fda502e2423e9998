package table

import (
	"bytes"
	"encoding/hex"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// AppendText appends a value of the type in MySQL's text form. Strings are appended as they are,
// BIT as a decimal number, TIMESTAMP in UTC, and NULL as the word NULL.
func (columnType *Type) AppendText(buffer []byte, value Value) []byte {
	if value.kind != KindUint {
		if columnType.Kind == TypeDate && value.kind == KindDatetime {
			return appendDate(buffer, value.Datetime())
		}
		return value.appendText(buffer, columnType.Scale)
	}
	switch {
	case columnType.Kind == TypeYear && value.number == 0:
		return append(buffer, "0000"...)
	case columnType.Kind == TypeEnum && value.Uint()-1 < uint64(len(columnType.Members)):
		return append(buffer, columnType.Members[value.number-1]...)
	case columnType.Kind == TypeSet:
		separator := ""
		for index, member := range columnType.Members {
			if value.Uint()>>index&1 != 0 {
				buffer = append(append(buffer, separator...), member...)
				separator = ","
			}
		}
		return buffer
	}
	return value.appendText(buffer, 0)
}

// AppendPrintableText is AppendText for output that must be valid UTF-8, such as JSON and CSV:
// a binary string is appended as 0x and lowercase hexadecimal digits.
func (columnType *Type) AppendPrintableText(buffer []byte, value Value) []byte {
	if value.kind == KindString && columnType.IsBinaryString() {
		return hex.AppendEncode(append(buffer, "0x"...), value.Bytes())
	}
	return columnType.AppendText(buffer, value)
}

// FormatValue returns what AppendText appends.
func (columnType *Type) FormatValue(value Value) string {
	if columnType.Kind == TypeEnum && value.kind == KindUint && value.Uint()-1 < uint64(len(columnType.Members)) {
		return columnType.Members[value.number-1]
	}
	return string(columnType.AppendText(nil, value))
}

func (value Value) appendText(buffer []byte, fractionDigits uint8) []byte {
	switch value.kind {
	case KindInt:
		return strconv.AppendInt(buffer, value.number, 10)
	case KindUint:
		return strconv.AppendUint(buffer, value.Uint(), 10)
	case KindDecimal:
		return value.appendDecimalText(buffer)
	case KindFloat32:
		return appendFloat(buffer, value.Float64(), 32)
	case KindFloat64:
		return appendFloat(buffer, value.Float64(), 64)
	case KindString:
		return append(buffer, value.text...)
	case KindSealed:
		return value.appendSealedText(buffer)
	case KindDatetime:
		timeOfDay := (value.number%microsecondsPerDay + microsecondsPerDay) % microsecondsPerDay
		return appendClock(append(appendDate(buffer, value.Datetime()), ' '), uint64(timeOfDay), fractionDigits)
	case KindTime:
		if value.number < 0 {
			buffer = append(buffer, '-')
		}
		return appendClock(buffer, getMagnitude(value.number), fractionDigits)
	}
	return append(buffer, "NULL"...)
}

// appendFloat appends the closest of the shortest decimals that parse to number.
func appendFloat(buffer []byte, number float64, bitSize int) []byte {
	if bitSize == 32 && math.Abs(number) == 0x1p-12 {
		// Two decimals are equally close, and Go releases differ in their choice. Hashed rows and exports hold this one.
		number, bitSize = math.Copysign(0.00024414063, number), 64
	}
	if magnitude := math.Abs(number); magnitude == 0 || magnitude >= 1e-15 && magnitude < 1e15 {
		return strconv.AppendFloat(buffer, number, 'f', -1, bitSize)
	}
	return append(buffer, bytes.Replace(strconv.AppendFloat(nil, number, 'e', -1, bitSize), []byte("e+"), []byte("e"), 1)...)
}

func appendDate(buffer []byte, datetime time.Time) []byte {
	year, month, day := datetime.Date()
	buffer = append(appendPadded(buffer, uint64(year), 4), '-')
	buffer = append(appendPadded(buffer, uint64(month), 2), '-')
	return appendPadded(buffer, uint64(day), 2)
}

func appendClock(buffer []byte, microseconds uint64, fractionDigits uint8) []byte {
	seconds := microseconds / microsecondsPerSecond
	buffer = append(appendPadded(buffer, seconds/3600, 2), ':')
	buffer = append(appendPadded(buffer, seconds/60%60, 2), ':')
	buffer = appendPadded(buffer, seconds%60, 2)
	if fractionDigits == 0 {
		return buffer
	}
	fractionDigits = min(fractionDigits, maxFractionDigits)
	fraction := microseconds % microsecondsPerSecond / uint64(powersOfTen[maxFractionDigits-fractionDigits])
	return appendPadded(append(buffer, '.'), fraction, int(fractionDigits))
}

func appendPadded(buffer []byte, number uint64, width int) []byte {
	for ; width > 1 && number < uint64(powersOfTen[width-1]); width-- {
		buffer = append(buffer, '0')
	}
	return strconv.AppendUint(buffer, number, 10)
}

// Parse is the inverse of AppendText for non-NULL values, followed by Convert. It accepts only plain
// decimal numbers for exact types, and ISO 8601 dates and times without a zone. The result may alias text.
func (columnType *Type) Parse(text string) (Value, error) {
	var value Value
	isValid := true
	switch columnType.Kind {
	case TypeTinyInt, TypeSmallInt, TypeMediumInt, TypeInt, TypeBigInt, TypeDecimal:
		var err error
		if value, err = ParseDecimal(text); err != nil {
			return Value{}, err
		}
	case TypeFloat:
		number, err := strconv.ParseFloat(text, 32)
		value, isValid = NewFloat32(float32(number)), err == nil && !strings.ContainsAny(text, "xXnN_")
	case TypeDouble:
		number, err := strconv.ParseFloat(text, 64)
		value, isValid = NewFloat64(number), err == nil && !strings.ContainsAny(text, "xXnN_")
	case TypeYear, TypeBit:
		number, err := strconv.ParseUint(text, 10, 64)
		value, isValid = NewUint(number), err == nil
	case TypeDate, TypeDatetime, TypeTimestamp:
		value, isValid = ParseDatetime(text)
	case TypeTime:
		value, isValid = ParseTime(text)
	case TypeEnum:
		index := columnType.findMember(text)
		value, isValid = NewUint(uint64(index+1)), index >= 0
	case TypeSet:
		value, isValid = columnType.parseSet(text)
	default:
		value = NewString(text)
	}
	if !isValid {
		return Value{}, columnType.newValueError(ErrInvalidValue, NewString(text))
	}
	return columnType.Convert(value)
}

func (columnType *Type) findMember(name string) int {
	return slices.IndexFunc(columnType.Members, func(member string) bool { return columnType.Collation.Compare(member, name) == 0 })
}

func (columnType *Type) parseSet(text string) (value Value, isValid bool) {
	var mask uint64
	if text == "" {
		return NewUint(0), true
	}
	for name := range strings.SplitSeq(text, ",") {
		index := columnType.findMember(name)
		if index < 0 {
			return Value{}, false
		}
		mask |= 1 << index
	}
	return NewUint(mask), true
}

// ParseDatetime parses YYYY-MM-DD, optionally followed by a space or T and hh:mm:ss[.ffffff].
func ParseDatetime(text string) (value Value, isValid bool) {
	if len(text) < 10 || text[4] != '-' || text[7] != '-' || !isDigits(text[:4]) || !isDigits(text[5:7]) || !isDigits(text[8:10]) {
		return Value{}, false
	}
	year, month, day := int(parseDigits(text[:4])), time.Month(parseDigits(text[5:7])), int(parseDigits(text[8:10]))
	date := time.Date(year, month, day, 0, 0, 0, 0, time.UTC)
	if _, actualMonth, actualDay := date.Date(); year == 0 || actualMonth != month || actualDay != day {
		return Value{}, false
	}
	if len(text) == 10 {
		return NewDatetime(date.UnixMicro()), true
	}
	timeOfDay, isValid := parseClock(text[11:])
	if !isValid || timeOfDay >= microsecondsPerDay || text[10] != ' ' && text[10] != 'T' {
		return Value{}, false
	}
	return NewDatetime(date.UnixMicro() + timeOfDay), true
}

// ParseTime parses [-]hh:mm:ss[.ffffff] with one to three digits for the hours.
func ParseTime(text string) (value Value, isValid bool) {
	text, isNegative := strings.CutPrefix(text, "-")
	microseconds, isValid := parseClock(text)
	if isNegative {
		microseconds = -microseconds
	}
	return NewTime(microseconds), isValid
}

func parseClock(text string) (microseconds int64, isValid bool) {
	hours, text, _ := strings.Cut(text, ":")
	minutes, text, _ := strings.Cut(text, ":")
	seconds, fraction, hasFraction := strings.Cut(text, ".")
	if len(hours) == 0 || len(hours) > 3 || len(minutes) != 2 || len(seconds) != 2 || minutes[0] > '5' || seconds[0] > '5' ||
		len(fraction) > maxFractionDigits || hasFraction && fraction == "" ||
		!isDigits(hours) || !isDigits(minutes) || !isDigits(seconds) || !isDigits(fraction) {
		return 0, false
	}
	totalSeconds := parseDigits(hours)*3600 + parseDigits(minutes)*60 + parseDigits(seconds)
	return totalSeconds*microsecondsPerSecond + parseDigits(fraction)*powersOfTen[maxFractionDigits-len(fraction)], true
}
