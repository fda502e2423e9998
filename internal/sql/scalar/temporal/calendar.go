package temporal

import "time"

// IsInRange reports whether a datetime is within the years 1 to 9999.
func IsInRange(datetime int64) bool { return datetime >= MinDatetime && datetime <= MaxDatetime }

// ToTime returns a time whose fields are those of the datetime.
func ToTime(datetime int64) time.Time { return time.UnixMicro(datetime).UTC() }

// GetTimeOfDay returns the microseconds since midnight.
func GetTimeOfDay(datetime int64) int64 { return datetime - Truncate(datetime, Day) }

// Truncate rounds down to a multiple of resolution.
func Truncate(microseconds, resolution int64) int64 {
	return microseconds - (microseconds%resolution+resolution)%resolution
}

// GetResolution returns the microseconds that the last of fractionDigits digits of a second stands for.
func GetResolution(fractionDigits uint8) int64 {
	return [...]int64{1e6, 1e5, 1e4, 1e3, 100, 10, 1}[min(fractionDigits, MaxFractionDigits)]
}

// RoundTime rounds a time to fractionDigits digits, half away from zero.
func RoundTime(microseconds int64, fractionDigits uint8) int64 {
	if microseconds < 0 {
		return -RoundDatetime(-microseconds, fractionDigits)
	}
	return RoundDatetime(microseconds, fractionDigits)
}

// RoundDatetime rounds a datetime to fractionDigits digits, half up.
func RoundDatetime(datetime int64, fractionDigits uint8) int64 {
	resolution := GetResolution(fractionDigits)
	return Truncate(datetime+resolution/2, resolution)
}

// CountDaysInMonth returns the length of a month from 1 to 12.
func CountDaysInMonth(year, month int64) int64 {
	if month == 2 && year%4 == 0 && (year%100 != 0 || year%400 == 0) {
		return 29
	}
	return [...]int64{31, 28, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31}[month-1]
}

// GetDateDigits returns the number YYYYMMDD.
func GetDateDigits(datetime int64) int64 {
	year, month, day := ToTime(datetime).Date()
	return int64(year*10000 + int(month)*100 + day)
}

// GetTimeDigits returns the number hhmmss, with the sign of the time.
func GetTimeDigits(microseconds int64) int64 {
	return microseconds/Hour*10000 + microseconds/Minute%60*100 + microseconds/Second%60
}

// WeekMode is the mode argument of WEEK, from 0 to 7.
type WeekMode uint8

// The bits of a WeekMode.
const (
	WeekStartsOnMonday WeekMode = 1 << iota
	// WeekSpansYears assigns the days before week 1 to the previous year instead of week 0.
	WeekSpansYears
	// weekInvertsFirstRule exchanges the two rules for week 1. By default, it needs four days of the year if it
	// starts on Monday, and seven if it starts on Sunday.
	weekInvertsFirstRule
)

// GetWeek returns the number of a datetime's week and the year that the week belongs to.
func GetWeek(datetime int64, mode WeekMode) (year, week int) {
	year = ToTime(datetime).Year()
	switch spansYears := mode&WeekSpansYears != 0; {
	case datetime < findFirstWeek(year, mode):
		if !spansYears {
			return year, 0
		}
		year--
	case spansYears && datetime >= findFirstWeek(year+1, mode):
		year++
	}
	return year, int((datetime-findFirstWeek(year, mode))/(7*Day)) + 1
}

// findFirstWeek returns the start of week 1.
func findFirstWeek(year int, mode WeekMode) int64 {
	containedDay := 7
	if (mode&WeekStartsOnMonday != 0) != (mode&weekInvertsFirstRule != 0) {
		containedDay = 4
	}
	date := time.Date(year, time.January, containedDay, 0, 0, 0, 0, time.UTC)
	return date.UnixMicro() - (int64(date.Weekday())+7-int64(mode&WeekStartsOnMonday))%7*Day
}
