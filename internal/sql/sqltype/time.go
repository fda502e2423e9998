package sqltype

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/vinterhall/vinterdb/proof/table"
)

// MaxFractionDigits is the largest number of fraction digits of a second.
const MaxFractionDigits = 6

// TimeType is TIME(Scale). The library's own type has no scale, and types.IsTimespan is false for this one.
type TimeType struct {
	types.TimespanType_
	Scale uint8
}

// Equals ignores the scale, because the library converts unequal types to text where it combines them.
func (TimeType) Equals(other sql.Type) bool { return IsTimeType(other) }

// Promote implements sql.Type.
func (timeType TimeType) Promote() sql.Type { return timeType }

func (timeType TimeType) String() string {
	return (&table.Type{Kind: table.TypeTime, Scale: timeType.Scale}).String()
}

// IsTimeType reports whether libraryType is a TIME, with or without a scale.
func IsTimeType(libraryType sql.Type) bool {
	_, isTime := libraryType.(types.TimeType)
	return isTime
}

// GetFractionDigits returns the declared fraction digits of a second. They are unknown unless the type is temporal.
func GetFractionDigits(libraryType sql.Type) (digitCount uint8, isKnown bool) {
	switch typed := libraryType.(type) {
	case TimeType:
		return typed.Scale, true
	case sql.DatetimeType:
		return uint8(typed.Precision()), true
	}
	return 0, false
}
