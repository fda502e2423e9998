// Package table defines column types, values, schemas and the canonical encodings of rows and keys.
//
// Everything here is part of the state digest, so no result depends on floating-point arithmetic,
// the platform or the Unicode version of the Go release. docs/reference/row-format.md specifies the bytes.
package table

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
	"unsafe"
)

// Kind is the in-memory representation of a Value. Type.ValueKind maps each column type to one.
type Kind uint8

// The numbers are part of the expression encoding.
const (
	KindNull     Kind = 0
	KindInt      Kind = 1 // signed integer types
	KindUint     Kind = 2 // unsigned integer types, YEAR, BIT, ENUM (member index from 1), SET (bit mask)
	KindDecimal  Kind = 3
	KindFloat32  Kind = 4
	KindFloat64  Kind = 5
	KindString   Kind = 6 // character strings (UTF-8), binary strings and JSON text
	KindDatetime Kind = 7 // DATE, DATETIME and TIMESTAMP: microseconds since 1970-01-01 00:00:00
	KindTime     Kind = 8 // TIME: signed microseconds
	// KindSealed is what a decoded row has for a confidential column. No encoding has this kind.
	KindSealed Kind = 9
)

// Value is one SQL value. The zero Value is NULL. Two values are == exactly if they have the same
// representation, which for values of one column means that they are stored identically.
type Value struct {
	// text is the content of a string, or the big-endian magnitude of a decimal's coefficient if that
	// does not fit in an int64.
	text string
	// number is the integer, the float's bits or the decimal's coefficient. For a decimal with a
	// magnitude in text, it is the sign: 1 or -1.
	number int64
	kind   Kind
	scale  uint8
}

// NewInt returns a signed integer.
func NewInt(number int64) Value { return Value{kind: KindInt, number: number} }

// NewUint returns an unsigned integer.
func NewUint(number uint64) Value { return Value{kind: KindUint, number: int64(number)} }

// NewBool returns the integer 1 or 0.
func NewBool(isTrue bool) Value {
	if isTrue {
		return NewInt(1)
	}
	return NewInt(0)
}

// NewFloat32 returns a FLOAT value.
func NewFloat32(number float32) Value {
	return Value{kind: KindFloat32, number: int64(math.Float32bits(number))}
}

// NewFloat64 returns a DOUBLE value.
func NewFloat64(number float64) Value {
	return Value{kind: KindFloat64, number: int64(math.Float64bits(number))}
}

// NewString returns a character string, binary string or JSON text.
func NewString(text string) Value { return Value{kind: KindString, text: text} }

// NewBytes is NewString without a copy. content must not change while the value is in use.
func NewBytes(content []byte) Value { return NewString(aliasString(content)) }

// NewDatetime returns a DATE, DATETIME or TIMESTAMP value. A TIMESTAMP is in UTC.
func NewDatetime(unixMicroseconds int64) Value {
	return Value{kind: KindDatetime, number: unixMicroseconds}
}

// NewTime returns a TIME value.
func NewTime(microseconds int64) Value { return Value{kind: KindTime, number: microseconds} }

func aliasString(content []byte) string {
	return unsafe.String(unsafe.SliceData(content), len(content))
}

// Kind returns the value's representation.
func (value Value) Kind() Kind { return value.kind }

// IsNull reports whether the value is NULL.
func (value Value) IsNull() bool { return value.kind == KindNull }

// IsExactNumber reports whether the value is an integer or a decimal.
func (value Value) IsExactNumber() bool { return value.kind >= KindInt && value.kind <= KindDecimal }

// Int returns the number of a KindInt, or the microseconds of a KindDatetime or KindTime.
func (value Value) Int() int64 { return value.number }

// Uint returns the number of a KindUint.
func (value Value) Uint() uint64 { return uint64(value.number) }

// Float32 returns the number of a KindFloat32.
func (value Value) Float32() float32 { return math.Float32frombits(uint32(value.number)) }

// Float64 returns the number of a KindFloat64, or of a KindFloat32 widened exactly.
func (value Value) Float64() float64 {
	if value.kind == KindFloat32 {
		return float64(value.Float32())
	}
	return math.Float64frombits(uint64(value.number))
}

// Text returns the content of a KindString. It aliases the buffer that the value was decoded from.
func (value Value) Text() string { return value.text }

// Bytes returns the content of a KindString without a copy. The caller must not modify it.
func (value Value) Bytes() []byte {
	return unsafe.Slice(unsafe.StringData(value.text), len(value.text))
}

// Datetime returns a KindDatetime as a time in UTC.
func (value Value) Datetime() time.Time { return time.UnixMicro(value.number).UTC() }

// Clone returns a value that aliases no buffer.
func (value Value) Clone() Value {
	value.text = strings.Clone(value.text)
	return value
}

// String formats the value for diagnostics. Type.AppendText gives the form that SQL clients see.
func (value Value) String() string {
	if value.kind == KindString {
		const maxLength = 64
		if len(value.text) > maxLength {
			return fmt.Sprintf("%q... (%d bytes)", value.text[:maxLength], len(value.text))
		}
		return strconv.Quote(value.text)
	}
	return string(value.appendText(nil, maxFractionDigits))
}

// Compare orders two values as keys do, with NULL first. Integers and decimals compare exactly with
// each other, as do the two float kinds. Strings compare under collation. Other mixed kinds order by Kind.
func Compare(left, right Value, collation Collation) int {
	if left.kind == right.kind {
		switch left.kind {
		case KindNull, KindInt, KindDatetime, KindTime:
			return cmp.Compare(left.number, right.number)
		case KindUint:
			return cmp.Compare(left.Uint(), right.Uint())
		case KindString:
			return collation.Compare(left.text, right.text)
		}
	}
	if left.IsExactNumber() && right.IsExactNumber() {
		return compareDecimals(left.ToDecimal(), right.ToDecimal())
	}
	if left.IsFloat() && right.IsFloat() {
		return cmp.Compare(left.Float64(), right.Float64())
	}
	return cmp.Compare(left.kind, right.kind)
}

// IsFloat reports whether the value is a FLOAT or a DOUBLE.
func (value Value) IsFloat() bool { return value.kind == KindFloat32 || value.kind == KindFloat64 }
