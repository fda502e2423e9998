package importer

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/vinterhall/vinterdb/internal/sql/scalar/temporal"
	"github.com/vinterhall/vinterdb/proof/table"
)

var (
	// datePattern matches three parts in any order, and the text after them.
	datePattern = regexp.MustCompile(`^(\d{1,4}|[A-Z]{3,9})[-/. ]+(\d{1,2}|[A-Z]{3,9})[-/., ]+(\d{1,4})(?:(?:T|,? +)(.+))?$`)
	// clockPattern matches hours, minutes, seconds, their fraction, AM or PM, and a zone.
	clockPattern = regexp.MustCompile(`^(\d{1,3}):(\d\d)(?::(\d\d)(?:[.,](\d{1,6}?)0*)?)? ?([AP]M)? ?(Z|UTC|[-+]\d\d(?::?\d\d)?)?$`)
	// timeRangePattern matches a negative offset directly after a time that has neither seconds nor the T of ISO 8601.
	// A range has a space on both sides of its dash or on neither.
	timeRangePattern = regexp.MustCompile(` \d+:\d\d(?: ?[AP]M)?-\d\d(?::\d\d)?$`)

	errInvalidDate = errors.New("is not a valid date; expected a form such as 2027-01-31, 31/01/2027 or 31 Jan 2027")
	errInvalidTime = errors.New("has no valid time; expected a form such as 17:30, 17:30:05.123456 or 5:30 PM")
)

// parseTemporal converts a time with a zone to timeZone. It refuses to round.
func (notation *Notation) parseTemporal(columnType *table.Type, text string, timeZone *time.Location) (value table.Value, err error) {
	parseISO := table.ParseDatetime
	if columnType.Kind == table.TypeTime {
		parseISO = table.ParseTime
	}
	value, isISO := parseISO(text)
	switch {
	case isISO:
	case columnType.Kind == table.TypeTime:
		var zone string
		if value, zone, err = parseClock(normalizeTemporal(text)); zone != "" {
			err = errInvalidTime
		}
	default:
		value, err = notation.parseDatetime(columnType, normalizeTemporal(text), timeZone)
	}
	if err != nil {
		return value, err
	}
	if columnType.Kind == table.TypeTimestamp && temporal.ToLocal(temporal.ToUTC(value.Int(), timeZone), timeZone) != value.Int() {
		return value, fmt.Errorf("does not exist in time_zone=%s", timeZone)
	}
	converted, err := columnType.Convert(value)
	if err == nil && converted.Int() != value.Int() {
		return value, fmt.Errorf("has a more precise time than %v stores", columnType)
	}
	return converted, err
}

func normalizeTemporal(text string) string { return strings.ToUpper(typographicReplacer.Replace(text)) }

// parseDatetime ignores a zone in text if columnType is DATE.
func (notation *Notation) parseDatetime(columnType *table.Type, text string, timeZone *time.Location) (table.Value, error) {
	if len(text) == len("20060102") && isDigits(text) && (strings.HasPrefix(text, "19") || strings.HasPrefix(text, "20")) {
		text = text[:4] + "-" + text[4:6] + "-" + text[6:]
	}
	parts := datePattern.FindStringSubmatch(text)
	if parts == nil {
		if strings.Trim(text, "0123456789.,") == "" {
			return table.Value{}, errors.New("looks like a date's serial number, whose meaning depends on the workbook; format the column as a date and save the file again")
		}
		return table.Value{}, errInvalidDate
	}
	date, err := notation.parseDate(parts[1], parts[2], parts[3], text[len(parts[1])])
	if err != nil || parts[4] == "" {
		return table.NewDatetime(date.UnixMicro()), err
	}
	clock, zone, err := parseClock(parts[4])
	timeOfDay := time.Duration(clock.Int()) * time.Microsecond
	if err != nil || timeOfDay >= 24*time.Hour {
		return table.Value{}, errInvalidTime
	}
	if timeRangePattern.MatchString(text) || zone != "" && !isUTCOffset(zone) {
		return table.Value{}, errors.New("may be a range of times; expected one time, with seconds if an offset from -12:00 to +14:00 follows")
	}
	date = date.Add(timeOfDay)
	if zone != "" && columnType.Kind != table.TypeDate {
		zoned, err := time.ParseInLocation("-0700", zone, time.UTC)
		if err != nil {
			return table.Value{}, errInvalidTime
		}
		_, sourceOffset := zoned.Zone()
		instant := date.Add(-time.Duration(sourceOffset) * time.Second).UnixMicro()
		localTime := temporal.ToLocal(instant, timeZone)
		// The server would store the first occurrence of localTime.
		if columnType.Kind == table.TypeTimestamp && temporal.ToUTC(localTime, timeZone) != instant {
			return table.Value{}, fmt.Errorf("is a local time that occurs twice in time_zone=%s; remove time_zone from the DSN", timeZone)
		}
		return table.NewDatetime(localTime), nil
	}
	return table.NewDatetime(date.UnixMicro()), nil
}

// isUTCOffset reports whether zone, in the form +hhmm, is within the range of the world's time zones.
func isUTCOffset(zone string) bool {
	return zone[1:] <= "1200" || zone[0] == '+' && zone[1:] <= "1400"
}

func (notation *Notation) parseDate(first, second, third string, separator byte) (date time.Time, err error) {
	var isValid, isAmbiguous bool
	switch {
	case len(first) == 4 && isDigits(first):
		date, isValid = composeDate(first, second, third)
	case len(third) != 4:
		return date, errors.New("has no four-digit year, so its century and order are unknown; format the column as YYYY-MM-DD and save the file again")
	case !isDigits(first):
		date, isValid = composeDate(third, first, second)
	case !isDigits(second):
		date, isValid = composeDate(third, second, first)
	default:
		if notation.DateOrder != "" && notation.dateSeparator != 0 && notation.dateSeparator != separator {
			notation = &Notation{}
		}
		hadOrder := notation.DateOrder != ""
		date, isValid, isAmbiguous = resolveReading(&notation.DateOrder, DayFirst, MonthFirst, func(order string) (time.Time, bool) {
			if order == DayFirst {
				return composeDate(third, second, first)
			}
			return composeDate(third, first, second)
		})
		if !hadOrder && notation.DateOrder != "" {
			notation.dateSeparator = separator
		}
		if isAmbiguous {
			return date, errAmbiguousDate
		} else if !isValid && notation.DateOrder != "" {
			return date, fmt.Errorf("is not a valid date in the order %s, which applies to the whole file", notation.DateOrder)
		}
	}
	if !isValid {
		return date, errInvalidDate
	}
	return date, nil
}

// composeDate takes the month as a number, or as a prefix of its English name in upper case.
func composeDate(yearText, monthText, dayText string) (date time.Time, isValid bool) {
	// A part that is not a number becomes 0, which is invalid.
	year, _ := strconv.Atoi(yearText)
	day, _ := strconv.Atoi(dayText)
	month, err := strconv.Atoi(monthText)
	for candidate := time.January; err != nil && candidate <= time.December; candidate++ {
		if strings.HasPrefix(strings.ToUpper(candidate.String()), monthText) {
			month = int(candidate)
		}
	}
	date = time.Date(year, time.Month(month), day, 0, 0, 0, 0, time.UTC)
	return date, year > 0 && int(date.Month()) == month && date.Day() == day
}

// parseClock returns a TIME value, and the zone in the form +hhmm if text has one.
func parseClock(text string) (clock table.Value, zone string, err error) {
	if clock, isValid := table.ParseTime(text); isValid && clock.Int() >= 0 {
		return clock, "", nil
	}
	parts := clockPattern.FindStringSubmatch(text)
	if parts == nil {
		return clock, "", errInvalidTime
	}
	hours, _ := strconv.Atoi(parts[1]) // The pattern matched digits.
	if period := parts[5]; period != "" {
		if hours < 1 || hours > 12 {
			return clock, "", errInvalidTime
		} else if hours %= 12; period == "PM" {
			hours += 12
		}
	}
	clock, isValid := table.ParseTime(strconv.Itoa(hours) + ":" + parts[2] + ":" + cmp.Or(parts[3], "00") + "." + cmp.Or(parts[4], "0"))
	zone = parts[6]
	switch {
	case !isValid:
		return clock, "", errInvalidTime
	case zone == "Z" || zone == "UTC":
		zone = "+0000"
	case zone != "":
		zone = (strings.Replace(zone, ":", "", 1) + "00")[:len("+0000")]
	}
	return clock, zone, nil
}
