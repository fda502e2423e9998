package temporal

import (
	"iter"
	"strconv"
	"strings"
)

// Parts is a set of the parts of a datetime.
type Parts uint8

// The parts that a format can contain.
const (
	PartDate Parts = 1 << iota
	PartTime
	PartFraction
)

var compoundSpecifiers = map[byte]string{'r': "%h:%i:%s %p", 'T': "%H:%i:%s"}

// splitFormat yields each byte of a format, and whether it is a specifier. It expands %r and %T.
func splitFormat(format string) iter.Seq2[byte, bool] {
	return func(yield func(byte, bool) bool) { yieldFormat(format, yield) }
}

func yieldFormat(format string, yield func(byte, bool) bool) (continues bool) {
	continues = true
	for ; format != "" && continues; format = format[1:] {
		if format[0] != '%' || len(format) == 1 {
			continues = yield(format[0], false)
			continue
		}
		format = format[1:]
		if expansion, isCompound := compoundSpecifiers[format[0]]; isCompound {
			continues = yieldFormat(expansion, yield)
		} else {
			continues = yield(format[0], true)
		}
	}
	return continues
}

func getParts(specifier byte) Parts {
	switch {
	case specifier == 'f':
		return PartTime | PartFraction
	case strings.IndexByte("HhIiklpSs", specifier) >= 0:
		return PartTime
	case strings.IndexByte("abcDdejMmUuVvWwXxYy", specifier) >= 0:
		return PartDate
	}
	return 0
}

// FindParts returns the parts that a format has specifiers for.
func FindParts(format string) (parts Parts) {
	for character, isSpecifier := range splitFormat(format) {
		if isSpecifier {
			parts |= getParts(character)
		}
	}
	return parts
}

// FormatDatetime implements DATE_FORMAT.
func FormatDatetime(datetime int64, format string) (text []byte, isValid bool) {
	return appendFormatted(make([]byte, 0, 2*len(format)), datetime, GetTimeOfDay(datetime), format), format != ""
}

// FormatTime implements TIME_FORMAT. A specifier of a date is invalid.
func FormatTime(clock int64, format string) (text []byte, isValid bool) {
	if clock < 0 {
		text, clock = append(text, '-'), -clock
	}
	return appendFormatted(text, 0, clock, format), format != "" && FindParts(format)&PartDate == 0
}

func appendFormatted(text []byte, date, clock int64, format string) []byte {
	for character, isSpecifier := range splitFormat(format) {
		switch parts := getParts(character); {
		case !isSpecifier || parts == 0:
			text = append(text, character)
		case parts == PartDate:
			text = appendDateField(text, date, character)
		default:
			text = appendTimeField(text, clock, character)
		}
	}
	return text
}

func appendPadded[Number ~int | ~int64](text []byte, number Number, width int) []byte {
	var buffer [20]byte
	digits := strconv.AppendInt(buffer[:0], int64(number), 10)
	return append(append(text, "000000"[:max(width-len(digits), 0)]...), digits...)
}

func appendTimeField(text []byte, clock int64, specifier byte) []byte {
	switch hours := clock / Hour; specifier {
	case 'H':
		return appendPadded(text, hours, 2)
	case 'k':
		return appendPadded(text, hours, 1)
	case 'h', 'I':
		return appendPadded(text, (hours+11)%12+1, 2)
	case 'l':
		return appendPadded(text, (hours+11)%12+1, 1)
	case 'p':
		return append(text, "AP"[hours/12%2], 'M')
	case 'i':
		return appendPadded(text, clock/Minute%60, 2)
	case 'f':
		return appendPadded(text, clock%Second, MaxFractionDigits)
	}
	return appendPadded(text, clock/Second%60, 2)
}

var weekModes = map[byte]WeekMode{
	'U': 0, 'u': WeekStartsOnMonday, 'V': WeekSpansYears, 'X': WeekSpansYears,
	'v': WeekStartsOnMonday | WeekSpansYears, 'x': WeekStartsOnMonday | WeekSpansYears,
}

func appendDateField(text []byte, datetime int64, specifier byte) []byte {
	switch date := ToTime(datetime); specifier {
	case 'Y':
		return appendPadded(text, date.Year(), 4)
	case 'y':
		return appendPadded(text, date.Year()%100, 2)
	case 'M':
		return append(text, date.Month().String()...)
	case 'b':
		return append(text, date.Month().String()[:3]...)
	case 'm':
		return appendPadded(text, date.Month(), 2)
	case 'c':
		return appendPadded(text, date.Month(), 1)
	case 'd':
		return appendPadded(text, date.Day(), 2)
	case 'e':
		return appendPadded(text, date.Day(), 1)
	case 'D':
		return append(appendPadded(text, date.Day(), 1), getOrdinalSuffix(date.Day())...)
	case 'j':
		return appendPadded(text, date.YearDay(), 3)
	case 'W':
		return append(text, date.Weekday().String()...)
	case 'a':
		return append(text, date.Weekday().String()[:3]...)
	case 'w':
		return appendPadded(text, date.Weekday(), 1)
	}
	year, week := GetWeek(datetime, weekModes[specifier])
	if specifier == 'X' || specifier == 'x' {
		return appendPadded(text, year, 4)
	}
	return appendPadded(text, week, 2)
}

func getOrdinalSuffix(day int) string {
	if day%10 > 3 || day/10 == 1 {
		return "th"
	}
	return [...]string{"th", "st", "nd", "rd"}[day%10]
}
