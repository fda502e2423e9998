package table

import (
	"cmp"
	"fmt"
	"math"
	"math/big"
	"math/bits"
	"strconv"
	"strings"
)

// Limits of the DECIMAL type.
const (
	MaxDecimalPrecision = 65
	MaxDecimalScale     = 30
)

// maxSmallDigits is the number of decimal digits that always fit in an int64.
const maxSmallDigits = 18

// maxLiteralDigits bounds the digits on each side of the point that ParseDecimal accepts.
const maxLiteralDigits = 100

var powersOfTen = [maxSmallDigits + 1]int64{
	1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18,
}

// ComputePowerOfTen returns 10^exponent as a new number.
func ComputePowerOfTen(exponent int) *big.Int {
	if exponent <= maxSmallDigits {
		return big.NewInt(powersOfTen[exponent])
	}
	return new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(exponent)), nil)
}

// NewDecimal returns the decimal coefficient / 10^scale.
func NewDecimal(coefficient int64, scale uint8) Value {
	return Value{kind: KindDecimal, number: coefficient, scale: scale}
}

// NewBigDecimal returns the decimal coefficient / 10^scale. It does not retain coefficient.
func NewBigDecimal(coefficient *big.Int, scale uint8) Value {
	if coefficient.IsInt64() {
		return NewDecimal(coefficient.Int64(), scale)
	}
	return Value{kind: KindDecimal, number: int64(coefficient.Sign()), scale: scale, text: aliasString(coefficient.Bytes())}
}

// Scale returns the number of fraction digits of a KindDecimal, and 0 for other kinds.
func (value Value) Scale() uint8 { return value.scale }

// Coefficient returns the coefficient of a KindDecimal if it fits in an int64.
func (value Value) Coefficient() (coefficient int64, fits bool) {
	return value.number, value.text == ""
}

// BigCoefficient returns the coefficient of a KindDecimal as a new number.
func (value Value) BigCoefficient() *big.Int {
	if value.text == "" {
		return big.NewInt(value.number)
	}
	coefficient := new(big.Int).SetBytes(value.Bytes())
	if value.number < 0 {
		coefficient.Neg(coefficient)
	}
	return coefficient
}

// Sign returns -1, 0 or 1 for an integer or a decimal.
func (value Value) Sign() int {
	if value.kind == KindUint {
		return cmp.Compare(value.Uint(), 0)
	}
	return cmp.Compare(value.number, 0)
}

// ToDecimal converts an integer to a decimal of scale 0. It returns other values unchanged.
func (value Value) ToDecimal() Value {
	switch {
	case value.kind == KindUint && value.number < 0:
		return NewBigDecimal(new(big.Int).SetUint64(value.Uint()), 0)
	case value.kind == KindInt || value.kind == KindUint:
		return NewDecimal(value.number, 0)
	}
	return value
}

// Rescale returns an integer or decimal as a decimal with scale fraction digits, rounded half away from zero.
func (value Value) Rescale(scale uint8) Value {
	value = value.ToDecimal()
	if value.scale == scale {
		return value
	}
	if scale > value.scale {
		shift := int(scale - value.scale)
		if value.text == "" && shift <= maxSmallDigits {
			if high, low := bits.Mul64(getMagnitude(value.number), uint64(powersOfTen[shift])); high == 0 && low <= math.MaxInt64 {
				return NewDecimal(value.number*powersOfTen[shift], scale)
			}
		}
		coefficient := value.BigCoefficient()
		return NewBigDecimal(coefficient.Mul(coefficient, ComputePowerOfTen(shift)), scale)
	}
	shift := int(value.scale - scale)
	if value.text == "" && shift <= maxSmallDigits {
		return NewDecimal(divideRounded(value.number, powersOfTen[shift]), scale)
	}
	divisor := ComputePowerOfTen(shift)
	half := new(big.Int).Rsh(divisor, 1)
	if value.number < 0 {
		half.Neg(half)
	}
	coefficient := value.BigCoefficient()
	return NewBigDecimal(coefficient.Quo(coefficient.Add(coefficient, half), divisor), scale)
}

// divideRounded divides by a positive divisor and rounds half away from zero.
func divideRounded(dividend, divisor int64) int64 {
	quotient, remainder := dividend/divisor, dividend%divisor
	if 2*getMagnitude(remainder) >= uint64(divisor) {
		return quotient + int64(cmp.Compare(remainder, 0))
	}
	return quotient
}

func getMagnitude(number int64) uint64 {
	if number < 0 {
		return -uint64(number)
	}
	return uint64(number)
}

// FitsPrecision reports whether the coefficient of a KindDecimal has at most precision digits.
func (value Value) FitsPrecision(precision int) bool {
	if value.text == "" {
		return precision > maxSmallDigits || getMagnitude(value.number) < uint64(powersOfTen[precision])
	}
	// Each byte holds more than one digit, so the length test rejects a huge magnitude without parsing it.
	return len(value.text) <= precision && value.BigCoefficient().CmpAbs(ComputePowerOfTen(precision)) < 0
}

func compareDecimals(left, right Value) int {
	scale := max(left.scale, right.scale)
	left, right = left.Rescale(scale), right.Rescale(scale)
	if left.text == "" && right.text == "" {
		return cmp.Compare(left.number, right.number)
	}
	return left.BigCoefficient().Cmp(right.BigCoefficient())
}

// ParseDecimal parses an optional sign, digits and an optional fraction. The result's scale is the
// number of fraction digits in text. Exponents and spaces are errors that wrap ErrInvalidValue.
func ParseDecimal(text string) (Value, error) {
	digits, isNegative := strings.CutPrefix(text, "-")
	if !isNegative {
		digits = strings.TrimPrefix(digits, "+")
	}
	integer, fraction, _ := strings.Cut(digits, ".")
	if len(integer)+len(fraction) == 0 || !isDigits(integer) || !isDigits(fraction) {
		return Value{}, fmt.Errorf("%w: %v is not a decimal number", ErrInvalidValue, NewString(text))
	}
	if len(integer) > maxLiteralDigits || len(fraction) > maxLiteralDigits {
		return Value{}, fmt.Errorf("%w: %v has more than %d digits", ErrOutOfRange, NewString(text), maxLiteralDigits)
	}
	scale := uint8(len(fraction))
	if len(integer)+len(fraction) <= maxSmallDigits {
		coefficient := parseDigits(integer)*powersOfTen[scale] + parseDigits(fraction)
		if isNegative {
			coefficient = -coefficient
		}
		return NewDecimal(coefficient, scale), nil
	}
	coefficient, _ := new(big.Int).SetString(integer+fraction, 10)
	if isNegative {
		coefficient.Neg(coefficient)
	}
	return NewBigDecimal(coefficient, scale), nil
}

func isDigits(text string) bool {
	for index := range len(text) {
		if text[index] < '0' || text[index] > '9' {
			return false
		}
	}
	return true
}

// parseDigits converts at most maxSmallDigits digits.
func parseDigits(digits string) (number int64) {
	for index := range len(digits) {
		number = number*10 + int64(digits[index]-'0')
	}
	return number
}

func (value Value) appendDecimalText(buffer []byte) []byte {
	var scratch [20]byte
	var digits []byte
	if value.text == "" {
		digits = strconv.AppendUint(scratch[:0], getMagnitude(value.number), 10)
	} else {
		digits = new(big.Int).SetBytes(value.Bytes()).Append(nil, 10)
	}
	if value.number < 0 {
		buffer = append(buffer, '-')
	}
	integerLength := max(len(digits)-int(value.scale), 0)
	if integerLength == 0 {
		buffer = append(buffer, '0')
	}
	buffer = append(buffer, digits[:integerLength]...)
	if value.scale == 0 {
		return buffer
	}
	buffer = append(buffer, '.')
	for range int(value.scale) - len(digits) {
		buffer = append(buffer, '0')
	}
	return append(buffer, digits[integerLength:]...)
}
