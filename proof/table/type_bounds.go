package table

import (
	"math"
	"math/big"
)

// GetMinimum returns a value at or below every non-NULL value of the type, which AppendKeyValue accepts.
func (columnType *Type) GetMinimum() Value {
	zero := Value{kind: columnType.ValueKind()}
	switch kind := columnType.Kind; {
	case kind == TypeDecimal && columnType.Unsigned:
		return NewDecimal(0, columnType.Scale)
	case columnType.Unsigned:
		return zero
	case columnType.IsInteger():
		return NewInt(-1 << (integerBits[kind] - 1))
	case kind == TypeDecimal:
		return NewBigDecimal(new(big.Int).Sub(big.NewInt(1), ComputePowerOfTen(int(columnType.Precision))), columnType.Scale)
	case kind == TypeFloat:
		return NewFloat32(-math.MaxFloat32)
	case kind == TypeDouble:
		return NewFloat64(-math.MaxFloat64)
	case kind == TypeDate, kind == TypeDatetime:
		return NewDatetime(minDatetime)
	case kind == TypeTimestamp:
		return NewDatetime(minTimestamp)
	case kind == TypeTime:
		return NewTime(-maxTime)
	case kind == TypeEnum:
		return NewUint(1)
	}
	return zero
}

// GetIntegerMaximum returns the largest value of an integer type.
func (columnType *Type) GetIntegerMaximum() uint64 {
	maximum := uint64(math.MaxUint64) >> (64 - integerBits[columnType.Kind])
	if columnType.Unsigned {
		return maximum
	}
	return maximum >> 1
}

// GetEndOfDay returns the last value of a DATE, DATETIME or TIMESTAMP type on the day that starts at midnight.
func (columnType *Type) GetEndOfDay(midnight Value) Value {
	return NewDatetime(midnight.number + microsecondsPerDay - columnType.getTimeResolution())
}
