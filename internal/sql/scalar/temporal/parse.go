// Package temporal implements MySQL's dates and times on microsecond counts: lenient parsing, calendar
// arithmetic, format strings and time zones. A datetime counts from 1970-01-01 00:00:00 and has no zone.
package temporal

import (
	"strings"
	"time"
)

// Durations and limits in microseconds.
const (
	Second int64 = 1_000_000
	Minute       = 60 * Second
	Hour         = 60 * Minute
	Day          = 24 * Hour

	MinDatetime = -62_135_596_800 * Second   // 0001-01-01 00:00:00
	MaxDatetime = 253_402_300_800*Second - 1 // 9999-12-31 23:59:59.999999
	MaxTime     = 839*Hour - Second
)

// MaxFractionDigits is the largest number of fraction digits of a second.
const MaxFractionDigits = 6

// Parsed is a datetime or a time, with the form in which it was written.
type Parsed struct {
	// Microseconds is a datetime if HasDate is set, and in UTC if HasOffset is set.
	Microseconds                int64
	FractionDigits              uint8
	HasDate, HasTime, HasOffset bool
	// IsTruncated reports trailing characters, or a time that was limited to MaxTime.
	IsTruncated bool
}

// MakeDate returns midnight of a date. Zero fields are invalid.
func MakeDate(year, month, day int64) (datetime int64, isValid bool) {
	if year < 1 || year > 9999 || month < 1 || month > 12 || day < 1 || day > CountDaysInMonth(year, month) {
		return 0, false
	}
	return time.Date(int(year), time.Month(month), int(day), 0, 0, 0, 0, time.UTC).UnixMicro(), true
}

func makeDatetime(fields [6]int64) (datetime int64, isValid bool) {
	date, isValid := MakeDate(fields[0], fields[1], fields[2])
	return date + fields[3]*Hour + fields[4]*Minute + fields[5]*Second, isValid && fields[3] < 24 && fields[4] < 60 && fields[5] < 60
}

// ExpandYear maps a two-digit year to the range from 1970 to 2069.
func ExpandYear(year int64) int64 { return 1970 + (year+30)%100 }

const whitespace = " \t\n\v\f\r"

// scanner holds the unread part of a text.
type scanner struct{ text string }

func (input *scanner) hasDigitAt(index int) bool {
	return index < len(input.text) && input.text[index] >= '0' && input.text[index] <= '9'
}

func (input *scanner) skipPrefix(prefix string) (isFound bool) {
	input.text, isFound = strings.CutPrefix(input.text, prefix)
	return isFound
}

// skipCharacters returns the skipped text.
func (input *scanner) skipCharacters(characters string) string {
	before := input.text
	input.text = strings.TrimLeft(before, characters)
	return before[:len(before)-len(input.text)]
}

// readNumber saturates at a value that no field accepts.
func (input *scanner) readNumber(maxDigitCount int) (number int64, digitCount int) {
	const limit = 1_000_000_000
	for ; digitCount < maxDigitCount && input.hasDigitAt(digitCount); digitCount++ {
		number = min(10*number+int64(input.text[digitCount]-'0'), limit)
	}
	input.text = input.text[digitCount:]
	return number, digitCount
}

// readFraction reads an optional point and digits, and rounds them to microseconds.
func (input *scanner) readFraction() (microseconds int64, digitCount uint8) {
	if !input.skipPrefix(".") {
		return 0, 0
	}
	number, count := input.readNumber(MaxFractionDigits)
	microseconds = number * GetResolution(uint8(count))
	if input.skipCharacters("0123456789") >= "5" {
		microseconds++
	}
	return microseconds, uint8(count)
}

const punctuation = "!\"#$%&'()*+,-./:;<=>?@[\\]^_`{|}~"

// ParseDatetime accepts a date with an optional time, with any punctuation or none between the fields.
func ParseDatetime(text string) (parsed Parsed, isValid bool) {
	input := scanner{strings.Trim(text, whitespace)}
	yearWidth, width := len(text), len(text)
	if suffix := strings.TrimLeft(input.text, "0123456789T"); suffix == "" || suffix[0] == '.' {
		yearWidth, width = 2, 2
		if length := len(input.text) - len(suffix); length == 4 || length == 8 || length >= 14 {
			yearWidth = 4
		}
	}
	year, yearDigitCount := input.readNumber(yearWidth)
	if yearDigitCount == 2 {
		year = ExpandYear(year)
	}
	fields := [6]int64{year}
	const hourIndex = 3
	for index := 1; index < len(fields); index++ {
		if index == hourIndex && !input.skipPrefix("T") {
			input.skipCharacters(punctuation + whitespace)
		}
		input.skipCharacters(punctuation)
		if !input.hasDigitAt(0) {
			break
		}
		fields[index], _ = input.readNumber(width)
		parsed.HasTime = index >= hourIndex
	}
	datetime, isValid := makeDatetime(fields)
	fraction, digitCount := input.readFraction()
	offset, hasOffset := parseOffset(input.text)
	parsed.Microseconds, parsed.FractionDigits = datetime+fraction-offset, digitCount
	parsed.HasDate, parsed.HasOffset, parsed.IsTruncated = true, hasOffset, !hasOffset && input.text != ""
	return parsed, isValid && IsInRange(parsed.Microseconds)
}

// ParseTime accepts [-][days ]hh[:mm[:ss]], [-][[hh]mm]ss, each with a fraction, and a date with a time.
func ParseTime(text string) (parsed Parsed, isValid bool) {
	input := scanner{strings.Trim(text, whitespace)}
	isCompact := strings.Trim(input.text, "0123456789.") == ""
	if len(input.text) >= len("YYMMDDhhmmss") && (isCompact || strings.ContainsAny(input.text, " T")) {
		if datetime, isValid := ParseDatetime(input.text); isValid && datetime.HasTime {
			return datetime, true
		}
	}
	isNegative := input.skipPrefix("-")
	first, digitCount := input.readNumber(len(text))
	fields, fieldCount := [3]int64{first}, 1
	if input.skipCharacters(whitespace) != "" && input.hasDigitAt(0) {
		hours, _ := input.readNumber(len(text))
		fields[0] = 24*first + hours
	} else if !strings.HasPrefix(input.text, ":") || !input.hasDigitAt(1) {
		fields, fieldCount = [3]int64{first / 10000, first / 100 % 100, first % 100}, 3
	}
	for ; fieldCount < len(fields) && input.hasDigitAt(1) && input.skipPrefix(":"); fieldCount++ {
		fields[fieldCount], _ = input.readNumber(len(text))
	}
	fraction, fractionDigits := input.readFraction()
	magnitude := min(fields[0], MaxTime/Hour+1)*Hour + fields[1]*Minute + fields[2]*Second + fraction
	parsed = Parsed{
		Microseconds: min(magnitude, MaxTime), FractionDigits: fractionDigits, HasTime: true,
		IsTruncated: input.text != "" || magnitude > MaxTime,
	}
	if isNegative {
		parsed.Microseconds = -parsed.Microseconds
	}
	return parsed, (digitCount > 0 || fractionDigits > 0) && fields[1] < 60 && fields[2] < 60
}

// ConvertNumber reads the digits of a number as [YY]YYMMDD[hhmmss], with leading zeros implied.
func ConvertNumber(number int64) (parsed Parsed, isValid bool) {
	const maxDate, maxShortDatetime = 9999_12_31, 99_12_31_23_59_59
	hasTime := number > maxDate
	if !hasTime {
		number = max(number, 0) * 1e6
	}
	fields := [6]int64{number / 1e10, number / 1e8 % 100, number / 1e6 % 100, number / 1e4 % 100, number / 100 % 100, number % 100}
	if number <= maxShortDatetime {
		fields[0] = ExpandYear(fields[0])
	}
	datetime, isValid := makeDatetime(fields)
	return Parsed{Microseconds: datetime, HasDate: true, HasTime: hasTime}, isValid
}
