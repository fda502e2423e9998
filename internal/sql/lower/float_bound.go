package lower

import (
	"math"
	"math/big"

	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// chooseBoundDirection takes a comparison of one exact value with DOUBLE constants. Several exact numbers can convert to
// the constant bound. It returns -1 if the least of them is the equivalent exact bound, 1 for the greatest, and 0 for neither.
func chooseBoundDirection(comparison, bound *scalar.Expr) (direction int) {
	switch comparison.Op {
	case scalar.OpLess, scalar.OpGreaterOrEqual:
		direction = -1
	case scalar.OpGreater, scalar.OpLessOrEqual:
		direction = 1
	case scalar.OpBetween:
		switch {
		case comparison.Args[0].IsRowIndependent():
		case bound == comparison.Args[1]:
			direction = -1
		default:
			direction = 1
		}
	}
	if bound == comparison.Args[0] {
		return -direction
	}
	return direction
}

// addFloatBound is addFloatInput for a bound of a value with scale fraction digits. It has no limit of maxFloatDigits,
// but with the direction 0 only one value may convert to bound.
func (lowering *Lowering) addFloatBound(bound *scalar.Expr, minScale, scale uint8, direction int) expr.Node {
	return lowering.addInput(Input{Source: scalar.Convert(bound, scalar.DoubleType), adapt: func(number table.Value) (table.Value, bool) {
		if decimal, isValid := convertShortFloat(number, minScale, maxFloatDigits); isValid {
			return decimal, true
		}
		if direction != 0 {
			return findExactBound(number.Float64(), scale, direction)
		}
		low, hasLow := findExactBound(number.Float64(), scale, -1)
		high, hasHigh := findExactBound(number.Float64(), scale, 1)
		return low, hasLow && hasHigh && low == high
	}})
}

// findExactBound returns the last decimal with scale fraction digits, in direction, whose DOUBLE is not beyond number.
func findExactBound(number float64, scale uint8, direction int) (_ table.Value, isValid bool) {
	neighbor := new(big.Rat).SetFloat64(math.Nextafter(number, math.Inf(direction)))
	if neighbor == nil {
		return table.Value{}, false
	}
	bound := new(big.Rat).SetFloat64(number)
	bound.Add(bound, neighbor).Mul(bound, big.NewRat(1, 2))
	bound.SetString(bound.FloatString(int(scale)))
	if converted, _ := bound.Float64(); (converted-number)*float64(direction) > 0 {
		denominator := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(scale)), nil)
		bound.Sub(bound, new(big.Rat).SetFrac(big.NewInt(int64(direction)), denominator))
	}
	decimal, err := table.ParseDecimal(bound.FloatString(int(scale)))
	return decimal, err == nil
}
