package temporal

import "strings"

// Unit is the unit of an INTERVAL or of EXTRACT: a range of fields from YEAR to MICROSECOND.
type Unit struct {
	first, last field
	// multiplier is 3 for QUARTER, 7 for WEEK and otherwise 1.
	multiplier int64
}

type field uint8

const (
	fieldYear field = iota
	fieldMonth
	fieldDay
	fieldHour
	fieldMinute
	fieldSecond
	fieldMicrosecond
)

// fieldSizes are in months up to fieldMonth, and then in microseconds.
var fieldSizes = [...]int64{12, 1, Day, Hour, Minute, Second, 1}

var units = map[string]Unit{
	"year": {fieldYear, fieldYear, 1}, "quarter": {fieldMonth, fieldMonth, 3}, "month": {fieldMonth, fieldMonth, 1},
	"week": {fieldDay, fieldDay, 7}, "day": {fieldDay, fieldDay, 1}, "hour": {fieldHour, fieldHour, 1},
	"minute": {fieldMinute, fieldMinute, 1}, "second": {fieldSecond, fieldSecond, 1},
	"microsecond": {fieldMicrosecond, fieldMicrosecond, 1}, "year_month": {fieldYear, fieldMonth, 1},
	"day_hour": {fieldDay, fieldHour, 1}, "day_minute": {fieldDay, fieldMinute, 1}, "day_second": {fieldDay, fieldSecond, 1},
	"day_microsecond": {fieldDay, fieldMicrosecond, 1}, "hour_minute": {fieldHour, fieldMinute, 1},
	"hour_second": {fieldHour, fieldSecond, 1}, "hour_microsecond": {fieldHour, fieldMicrosecond, 1},
	"minute_second": {fieldMinute, fieldSecond, 1}, "minute_microsecond": {fieldMinute, fieldMicrosecond, 1},
	"second_microsecond": {fieldSecond, fieldMicrosecond, 1},
}

// LookUpUnit finds a unit by its keyword.
func LookUpUnit(name string) (unit Unit, isKnown bool) {
	unit, isKnown = units[strings.TrimPrefix(strings.ToLower(name), "sql_tsi_")]
	return unit, isKnown
}

// IsCompound reports whether the unit has several fields.
func (unit Unit) IsCompound() bool { return unit.first != unit.last }

// HasDate reports whether the unit has a field of a date.
func (unit Unit) HasDate() bool { return unit.first <= fieldDay }

// HasTime reports whether the unit has a field of a time.
func (unit Unit) HasTime() bool { return unit.last > fieldDay }

// HasMicroseconds reports whether the last field is MICROSECOND.
func (unit Unit) HasMicroseconds() bool { return unit.last == fieldMicrosecond }

// IsSecond reports whether the unit is SECOND, the only one whose count can have a fraction.
func (unit Unit) IsSecond() bool { return unit.first == fieldSecond && unit.last == fieldSecond }

// Interval is a number of months or of microseconds.
type Interval struct{ Months, Microseconds int64 }

// MakeInterval returns count times a unit that is not compound. It is invalid if it exceeds the range of dates.
func (unit Unit) MakeInterval(count int64) (interval Interval, isValid bool) {
	size := fieldSizes[unit.last] * unit.multiplier
	if limit := (MaxDatetime - MinDatetime) / size; count > limit || count < -limit {
		return Interval{}, false
	} else if unit.last <= fieldMonth {
		return Interval{Months: count * size}, true
	}
	return Interval{Microseconds: count * size}, true
}

// ParseInterval reads the numbers of a compound unit. If there are fewer numbers than fields, they are the last fields.
func (unit Unit) ParseInterval(text string) (interval Interval, isValid bool) {
	var numbers []string
	for number := range strings.FieldsFuncSeq(text, func(character rune) bool { return character < '0' || character > '9' }) {
		if len(numbers) > int(unit.last-unit.first) {
			return Interval{}, false
		}
		numbers = append(numbers, number)
	}
	for index, number := range numbers {
		current := unit.last - field(len(numbers)-1-index)
		var count int64
		for _, digit := range number {
			count = min(10*count+int64(digit-'0'), 2*MaxDatetime)
		}
		if current == fieldMicrosecond {
			count *= GetResolution(uint8(min(len(number), MaxFractionDigits)))
		}
		part, isValid := Unit{current, current, 1}.MakeInterval(count)
		if !isValid {
			return Interval{}, false
		}
		interval = Interval{interval.Months + part.Months, interval.Microseconds + part.Microseconds}
	}
	if strings.HasPrefix(strings.TrimLeft(text, whitespace), "-") {
		interval = interval.Negate()
	}
	return interval, true
}

// Negate returns the interval with the opposite sign.
func (interval Interval) Negate() Interval { return Interval{-interval.Months, -interval.Microseconds} }

// AddTo adds the interval to a datetime. A day that the resulting month lacks becomes its last day.
func (interval Interval) AddTo(datetime int64) (sum int64, isInRange bool) {
	if interval.Months != 0 {
		startYear, startMonth, day := ToTime(datetime).Date()
		monthCount := max(int64(startYear)*12+int64(startMonth)-1+interval.Months, 0)
		year, month := monthCount/12, monthCount%12+1
		date, isValid := MakeDate(year, month, min(int64(day), CountDaysInMonth(year, month)))
		return date + GetTimeOfDay(datetime), isValid
	}
	return datetime + interval.Microseconds, IsInRange(datetime + interval.Microseconds)
}

// CountBetween returns the number of whole units from start to end. The unit must not be compound.
func (unit Unit) CountBetween(start, end int64) int64 {
	size := fieldSizes[unit.last] * unit.multiplier
	if unit.last > fieldMonth {
		return (end - start) / size
	} else if end < start {
		return -unit.CountBetween(end, start)
	}
	startYear, startMonth, startDay := ToTime(start).Date()
	endYear, endMonth, endDay := ToTime(end).Date()
	monthCount := int64(endYear-startYear)*12 + int64(endMonth-startMonth)
	if int64(endDay)*Day+GetTimeOfDay(end) < int64(startDay)*Day+GetTimeOfDay(start) {
		monthCount--
	}
	return monthCount / size
}

// Extract returns the digits of the unit's fields of a date and a time.
func (unit Unit) Extract(date, clock int64) (digits int64) {
	year, month, day := ToTime(date).Date()
	switch unit.multiplier {
	case 3:
		return (int64(month) + 2) / 3
	case 7:
		_, week := GetWeek(date, 0)
		return int64(week)
	}
	fields := [...]int64{int64(year), int64(month), int64(day), clock / Hour, clock / Minute % 60, clock / Second % 60}
	for _, value := range fields[unit.first : min(unit.last, fieldSecond)+1] {
		digits = 100*digits + value
	}
	if unit.HasMicroseconds() {
		digits = digits*Second + clock%Second
	}
	return digits
}

// RemoveDate returns the unit's fields of a time. It must have one.
func (unit Unit) RemoveDate() Unit { return Unit{max(unit.first, fieldHour), unit.last, 1} }
