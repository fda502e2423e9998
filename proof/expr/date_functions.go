package expr

import (
	"time"

	"github.com/vinterhall/vinterdb/proof/table"
)

// Unit is a unit of time. The numbers are part of the encoding.
type Unit uint8

// For OpExtract, UnitWeek gives the day of the week, from 0 for Monday.
const (
	UnitMicrosecond Unit = iota
	UnitSecond
	UnitMinute
	UnitHour
	UnitDay
	UnitWeek
	UnitMonth
	UnitQuarter
	UnitYear
	unitCount
)

// UnitNames has the SQL keyword of each Unit.
var UnitNames = [unitCount]string{"MICROSECOND", "SECOND", "MINUTE", "HOUR", "DAY", "WEEK", "MONTH", "QUARTER", "YEAR"}

// unitLengths is in microseconds below UnitMonth, and from there on in months.
var unitLengths = [unitCount]int64{1, 1e6, 60e6, 3600e6, microsecondsPerDay, 7 * microsecondsPerDay, 1, 3, 12}

const (
	microsecondsPerDay  = 86_400e6
	workPerDateFunction = 128
	// The years 1 to 9999, in Unix microseconds.
	minDatetime, maxDatetime = -62_135_596_800e6, 253_402_300_800e6 - 1
)

// evaluateDatetime returns an operand that must be a valid datetime or NULL.
func (evaluator *Evaluator) evaluateDatetime(node *Node, operandIndex int) table.Value {
	operand := evaluator.evaluateNode(&node.Operands[operandIndex])
	if !operand.IsNull() && (operand.Kind() != table.KindDatetime || operand.Int() < minDatetime || operand.Int() > maxDatetime) {
		return evaluator.recordTypeError(node, operand)
	}
	return operand
}

func (evaluator *Evaluator) evaluateDateFunction(node *Node) table.Value {
	evaluator.chargeWork(workPerDateFunction)
	first, unit := evaluator.evaluateDatetime(node, 0), Unit(node.Slot)
	switch {
	case first.IsNull():
		return first
	case node.Operator == OpDate:
		return table.NewDatetime(truncateToDay(first))
	case node.Operator == OpExtract:
		return table.NewInt(int64(extractField(first.Datetime(), unit)))
	case node.Operator == OpAddInterval:
		if count, isNull := evaluator.evaluateInteger(node, 1); !isNull {
			return addInterval(first, count, unit)
		}
		return table.Value{}
	}
	switch second := evaluator.evaluateDatetime(node, 1); {
	case second.IsNull():
		return second
	case node.Operator == OpDateDifference:
		return table.NewInt((truncateToDay(first) - truncateToDay(second)) / microsecondsPerDay)
	case unit < UnitMonth:
		return table.NewInt((second.Int() - first.Int()) / unitLengths[unit])
	case second.Int() < first.Int():
		return table.NewInt(-countWholeMonths(second, first) / unitLengths[unit])
	default:
		return table.NewInt(countWholeMonths(first, second) / unitLengths[unit])
	}
}

func truncateToDay(datetime table.Value) int64 {
	return datetime.Int() - (datetime.Int()-minDatetime)%microsecondsPerDay
}

func extractField(instant time.Time, unit Unit) int {
	year, month, day := instant.Date()
	hour, minute, second := instant.Clock()
	return [unitCount]int{instant.Nanosecond() / 1e3, second, minute, hour, day, int(instant.Weekday()+6) % 7, int(month), int(month+2) / 3, year}[unit]
}

// splitMonths returns the months from the start of the year 0 to that of datetime, and the microseconds since that month began.
func splitMonths(datetime table.Value) (monthCount, microseconds int64) {
	year, month, day := datetime.Datetime().Date()
	return int64(year)*12 + int64(month) - 1, int64(day-1)*microsecondsPerDay + datetime.Int() - truncateToDay(datetime)
}

func countWholeMonths(earlier, later table.Value) int64 {
	startMonth, startOffset := splitMonths(earlier)
	endMonth, endOffset := splitMonths(later)
	if endOffset < startOffset {
		endMonth--
	}
	return endMonth - startMonth
}

// addInterval limits the day to the last one of the resulting month.
func addInterval(datetime table.Value, count int64, unit Unit) table.Value {
	const maxMonthCount = 10_000 * 12
	maxCount := int64(maxDatetime - minDatetime)
	if unit >= UnitMonth {
		maxCount = maxMonthCount
	}
	if max(count, -count) > maxCount/unitLengths[unit] {
		return table.Value{}
	}
	result := datetime.Int() + count*unitLengths[unit]
	if unit >= UnitMonth {
		monthCount, offset := splitMonths(datetime)
		getStart := func(month int64) int64 { return time.Date(0, time.Month(month+1), 1, 0, 0, 0, 0, time.UTC).UnixMicro() }
		monthCount += count * unitLengths[unit]
		result = min(getStart(monthCount)+offset, getStart(monthCount+1)-microsecondsPerDay+offset%microsecondsPerDay)
	}
	if result < minDatetime || result > maxDatetime {
		return table.Value{}
	}
	return table.NewDatetime(result)
}
