package table

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"unicode/utf8"
)

// Errors for a value that its column cannot store, with the MySQL error that each corresponds to.
var (
	ErrOutOfRange   = errors.New("value out of range")  // 1264
	ErrTooLong      = errors.New("value too long")      // 1406
	ErrInvalidValue = errors.New("invalid value")       // 1366, or 1292 for a temporal type
	ErrNull         = errors.New("NULL is not allowed") // 1048
)

// ColumnError names the column that rejected a value.
type ColumnError struct {
	Column *Column
	Err    error
}

func (err *ColumnError) Error() string { return fmt.Sprintf("column %q: %v", err.Column.Name, err.Err) }

func (err *ColumnError) Unwrap() error { return err.Err }

const (
	microsecondsPerSecond = 1_000_000
	microsecondsPerDay    = 86_400 * microsecondsPerSecond
	minDatetime           = -62_135_596_800 * microsecondsPerSecond         // 0001-01-01 00:00:00
	maxDatetime           = 253_402_300_800*microsecondsPerSecond - 1       // 9999-12-31 23:59:59.999999
	minTimestamp          = microsecondsPerSecond                           // 1970-01-01 00:00:01
	maxTimestamp          = (1<<32)*microsecondsPerSecond - 1               // 2106-02-07 06:28:15.999999
	maxTime               = (838*3600 + 59*60 + 59) * microsecondsPerSecond // 838:59:59
	minYear, maxYear      = 1901, 2155

	// MaxJSONDepth is the deepest nesting of arrays and objects in a JSON value, as in MySQL.
	MaxJSONDepth = 100
)

var integerBits = [...]uint8{TypeTinyInt: 8, TypeSmallInt: 16, TypeMediumInt: 24, TypeInt: 32, TypeBigInt: 64}

// ValidateValue checks that value is NULL or exactly a value of the type: it has the right kind, range,
// scale, length and character set. The error wraps ErrOutOfRange, ErrTooLong or ErrInvalidValue.
func (columnType *Type) ValidateValue(value Value) error {
	if value.IsNull() {
		return nil
	}
	if cause := columnType.findViolation(value); cause != nil {
		return columnType.newValueError(cause, value)
	}
	return nil
}

func (columnType *Type) newValueError(cause error, value Value) error {
	return &valueError{cause, value.String(), *columnType}
}

// valueError formats its type only on demand: the members can take a megabyte, and replay needs only the cause.
type valueError struct {
	cause      error
	valueText  string
	columnType Type
}

func (err *valueError) Error() string {
	return fmt.Sprintf("%v: %s for type %s", err.cause, err.valueText, err.columnType)
}

func (err *valueError) Unwrap() error { return err.cause }

func (columnType *Type) findViolation(value Value) error {
	if value.kind != columnType.ValueKind() {
		return ErrInvalidValue
	}
	isInRange, isValid := true, true
	switch columnType.Kind {
	case TypeTinyInt, TypeSmallInt, TypeMediumInt, TypeInt, TypeBigInt:
		bitCount := integerBits[columnType.Kind]
		if columnType.Unsigned {
			isInRange = value.Uint()>>bitCount == 0
		} else {
			isInRange = value.number>>(bitCount-1) == value.number>>63
		}
	case TypeDecimal:
		isValid = value.scale == columnType.Scale
		isInRange = value.FitsPrecision(int(columnType.Precision)) && (value.number >= 0 || !columnType.Unsigned)
	case TypeFloat, TypeDouble:
		number := value.Float64()
		isInRange = !math.IsNaN(number) && !math.IsInf(number, 0) && (number >= 0 || !columnType.Unsigned)
	case TypeDate, TypeDatetime:
		isValid = value.number%columnType.getTimeResolution() == 0
		isInRange = value.number >= minDatetime && value.number <= maxDatetime
	case TypeTimestamp:
		isValid = value.number%columnType.getTimeResolution() == 0
		isInRange = value.number >= minTimestamp && value.number <= maxTimestamp
	case TypeTime:
		isValid = value.number%columnType.getTimeResolution() == 0
		isInRange = getMagnitude(value.number) <= maxTime
	case TypeYear:
		isInRange = value.number == 0 || value.number >= minYear && value.number <= maxYear
	case TypeEnum:
		isValid = value.number >= 1 && value.number <= int64(len(columnType.Members))
	case TypeSet:
		isValid = value.Uint()>>len(columnType.Members) == 0
	case TypeBit:
		if value.Uint()>>columnType.Length != 0 {
			return ErrTooLong
		}
	case TypeJSON:
		isValid = isValidJSON(value.text)
	default:
		if columnType.isTooLong(value.text) {
			return ErrTooLong
		}
		isValid = columnType.Collation.canStore(value.text) &&
			(columnType.Kind != TypeChar || !strings.HasSuffix(value.text, " ")) &&
			(columnType.Kind != TypeBinary || len(value.text) == int(columnType.Length))
	}
	if !isValid {
		return ErrInvalidValue
	}
	if !isInRange {
		return ErrOutOfRange
	}
	return nil
}

func (columnType *Type) isTooLong(text string) bool {
	if uint64(len(text)) <= uint64(columnType.Length) {
		return false
	}
	countsCharacters := columnType.Kind == TypeChar || columnType.Kind == TypeVarChar
	return !countsCharacters || utf8.RuneCountInString(text) > int(columnType.Length)
}

// getTimeResolution returns the microseconds between adjacent values of a temporal type.
func (columnType *Type) getTimeResolution() int64 {
	if columnType.Kind == TypeDate {
		return microsecondsPerDay
	}
	return powersOfTen[maxFractionDigits-columnType.Scale]
}

// Convert applies the conversions of an assignment in MySQL's strict mode that stay within one family
// of kinds, then validates the result. It rounds exact numbers to the type's scale and temporal values to
// its fraction digits, drops the time of day for DATE, trims CHAR and pads BINARY. Parse converts text.
func (columnType *Type) Convert(value Value) (Value, error) {
	switch {
	case value.IsExactNumber() && columnType.Kind == TypeDecimal:
		value = value.Rescale(columnType.Scale)
	case value.IsExactNumber() && columnType.IsInteger():
		integer, fits := convertToInteger(value, columnType.ValueKind())
		if !fits {
			return Value{}, columnType.newValueError(ErrOutOfRange, value)
		}
		value = integer
	case value.kind != columnType.ValueKind():
	case value.kind == KindTime && getMagnitude(value.number) <= maxTime:
		resolution := columnType.getTimeResolution()
		value.number = divideRounded(value.number, resolution) * resolution
	case value.kind == KindDatetime && value.number >= minDatetime && value.number <= maxDatetime:
		resolution := columnType.getTimeResolution()
		if columnType.Kind != TypeDate {
			value.number += resolution / 2
		}
		value.number -= (value.number - minDatetime) % resolution
	case columnType.Kind == TypeChar:
		value.text = strings.TrimRight(value.text, " ")
	case columnType.Kind == TypeBinary && len(value.text) < int(columnType.Length):
		value.text += strings.Repeat("\x00", int(columnType.Length)-len(value.text))
	}
	return value, columnType.ValidateValue(value)
}

// ConvertExactly returns the value of the type that equals an exact number, or NULL if there is none.
func (columnType *Type) ConvertExactly(number Value) Value {
	if converted, err := columnType.Convert(number); err == nil && Compare(converted, number, CollationBinary) == 0 {
		return converted
	}
	return Value{}
}

func convertToInteger(value Value, kind Kind) (integer Value, fits bool) {
	if value.kind == kind {
		return value, true
	}
	rounded := value.Rescale(0)
	if rounded.text == "" {
		return Value{kind: kind, number: rounded.number}, kind == KindInt || rounded.number >= 0
	}
	coefficient := rounded.BigCoefficient()
	return NewUint(coefficient.Uint64()), kind == KindUint && coefficient.IsUint64()
}

// ValidateValue is Type.ValidateValue plus the NOT NULL constraint. The error is a *ColumnError.
func (column *Column) ValidateValue(value Value) error {
	return column.wrapError(value, column.Type.ValidateValue(value))
}

// Convert is Type.Convert plus the NOT NULL constraint. The error is a *ColumnError.
func (column *Column) Convert(value Value) (Value, error) {
	converted, err := column.Type.Convert(value)
	return converted, column.wrapError(value, err)
}

func (column *Column) wrapError(value Value, typeErr error) error {
	if typeErr != nil {
		return &ColumnError{Column: column, Err: typeErr}
	}
	if value.IsNull() && !column.Nullable {
		return &ColumnError{Column: column, Err: ErrNull}
	}
	return nil
}
