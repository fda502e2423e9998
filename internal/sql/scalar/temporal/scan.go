package temporal

import (
	"strings"
	"time"
)

// formatScanner collects the fields of STR_TO_DATE.
type formatScanner struct {
	scanner
	// fields are the year, month, day, hour, minute and second.
	fields                   [6]int64
	microseconds, dayOfYear  int64
	week, weekday            int64
	weekSpecifier            byte
	hasWeekday               bool
	hasTwelveHourClock, isPM bool
}

// Scan implements STR_TO_DATE. The result is a time unless expectsDate is set.
func Scan(text, format string, expectsDate bool) (parsed Parsed, isValid bool) {
	input := formatScanner{scanner: scanner{strings.TrimRight(text, whitespace)}}
	for character, isSpecifier := range splitFormat(format) {
		input.skipCharacters(whitespace)
		if input.text == "" {
			break
		} else if isSpecifier {
			isValid = input.readField(character)
		} else {
			isValid = strings.IndexByte(whitespace, character) >= 0 || input.skipPrefix(string([]byte{character}))
		}
		if !isValid {
			return Parsed{}, false
		}
	}
	if !expectsDate {
		input.setDate(0)
	}
	datetime, isValid := input.combineFields()
	return Parsed{Microseconds: datetime, HasDate: expectsDate, HasTime: true, IsTruncated: input.text != ""}, isValid
}

func (input *formatScanner) readInto(field *int64, maxDigitCount int) (isValid bool) {
	number, digitCount := input.readNumber(maxDigitCount)
	*field = number
	return digitCount > 0
}

const letters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz"

// readName stores the index of the only one of count names that starts with the next word.
func (input *formatScanner) readName(field *int64, count int, isAbbreviated bool, getName func(int) string) (isValid bool) {
	word, matchCount := input.skipCharacters(letters), 0
	for index := range count {
		if name := getName(index); strings.EqualFold(name[:min(len(name), len(word))], word) {
			*field = int64(index)
			matchCount++
		}
	}
	return matchCount == 1 && (!isAbbreviated || len(word) <= 3)
}

func (input *formatScanner) readField(specifier byte) (isValid bool) {
	if getParts(specifier) == PartDate {
		return input.readDateField(specifier)
	}
	switch specifier {
	case 'H', 'k':
		return input.readInto(&input.fields[3], 2)
	case 'h', 'I', 'l':
		input.hasTwelveHourClock = true
		return input.readInto(&input.fields[3], 2) && input.fields[3] >= 1 && input.fields[3] <= 12
	case 'i':
		return input.readInto(&input.fields[4], 2)
	case 'S', 's':
		return input.readInto(&input.fields[5], 2)
	case 'f':
		number, digitCount := input.readNumber(MaxFractionDigits)
		input.microseconds = number * GetResolution(uint8(digitCount))
		return digitCount > 0
	case 'p':
		word := input.skipCharacters("AMPamp")
		input.isPM = strings.EqualFold(word, "PM")
		return input.hasTwelveHourClock && (input.isPM || strings.EqualFold(word, "AM"))
	case '.':
		input.skipCharacters(punctuation)
	case '@':
		input.skipCharacters(letters)
	case '#':
		input.skipCharacters("0123456789")
	default:
		return false
	}
	return true
}

func (input *formatScanner) readDateField(specifier byte) (isValid bool) {
	switch specifier {
	case 'Y', 'X', 'x', 'y':
		maxDigitCount := 4
		if specifier == 'y' {
			maxDigitCount = 2
		}
		year, digitCount := input.readNumber(maxDigitCount)
		if digitCount <= 2 {
			year = ExpandYear(year)
		}
		input.fields[0] = year
		return digitCount > 0
	case 'm', 'c':
		return input.readInto(&input.fields[1], 2)
	case 'M', 'b':
		isValid = input.readName(&input.fields[1], 12, specifier == 'b', func(index int) string { return time.Month(index + 1).String() })
		input.fields[1]++
		return isValid
	case 'd', 'e':
		return input.readInto(&input.fields[2], 2)
	case 'D':
		isValid = input.readInto(&input.fields[2], 2)
		input.text = input.text[min(len(input.text), len("th")):]
		return isValid
	case 'j':
		return input.readInto(&input.dayOfYear, 3)
	case 'W', 'a':
		input.hasWeekday = true
		return input.readName(&input.weekday, 7, specifier == 'a', func(index int) string { return time.Weekday(index).String() })
	case 'w':
		input.hasWeekday = true
		return input.readInto(&input.weekday, 1) && input.weekday < 7
	}
	input.weekSpecifier = specifier
	return input.readInto(&input.week, 2) && input.week <= 53
}

func (input *formatScanner) setDate(date int64) {
	year, month, day := ToTime(date).Date()
	input.fields[0], input.fields[1], input.fields[2] = int64(year), int64(month), int64(day)
}

func (input *formatScanner) combineFields() (datetime int64, isValid bool) {
	year := int(input.fields[0])
	if input.weekSpecifier != 0 && input.hasWeekday {
		mode := weekModes[input.weekSpecifier]
		input.setDate(findFirstWeek(year, mode) + (7*(input.week-1)+(input.weekday+7-int64(mode&WeekStartsOnMonday))%7)*Day)
	} else if input.dayOfYear > 0 {
		input.setDate(time.Date(year, time.January, int(input.dayOfYear), 0, 0, 0, 0, time.UTC).UnixMicro())
	}
	if input.hasTwelveHourClock {
		input.fields[3] %= 12
	}
	if input.isPM {
		input.fields[3] += 12
	}
	datetime, isValid = makeDatetime(input.fields)
	return datetime + input.microseconds, isValid
}
