package scalar

import (
	"cmp"
	"math"
	"math/big"
	"strconv"

	"github.com/vinterhall/vinterdb/internal/sql/scalar/jsondoc"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Comparator orders the operands of a comparison. Exact numbers of different kinds and scales compare without
// a conversion node, also with floats.
type Comparator struct {
	// domain is familyExact or a single other family.
	domain    family
	Collation table.Collation
	// comparesIdentifiers is Type.IsIdentifier for the operands.
	comparesIdentifiers bool
}

// Comparator returns the comparator of a node from OpEqual to OpLike, or of GREATEST or LEAST.
func (node *Expr) Comparator() Comparator { return node.comparator }

// IsApproximate reports whether numbers compare as DOUBLE.
func (comparator Comparator) IsApproximate() bool { return comparator.domain == familyFloat }

// ComparesJSON reports whether values compare as JSON documents.
func (comparator Comparator) ComparesJSON() bool { return comparator.domain == familyJSON }

// Compare orders two values, with NULL first.
func (comparator Comparator) Compare(left, right table.Value) int {
	switch kind := left.Kind(); {
	case kind == right.Kind() && left.Scale() == right.Scale() && len(left.Text())|len(right.Text()) == 0 && comparator.domain != familyFloat &&
		(kind == table.KindInt || kind == table.KindDecimal || kind == table.KindDatetime):
		return cmp.Compare(left.Int(), right.Int())
	case comparator.comparesIdentifiers:
		return compareIdentifiers(left, right, comparator.Collation)
	case comparator.domain&(familyFloat|familyJSON) == 0 || left.IsNull() || right.IsNull():
		return table.Compare(left, right, comparator.Collation)
	case comparator.domain == familyFloat:
		return cmp.Compare(getFloat(left), getFloat(right))
	}
	return jsondoc.Compare(jsondoc.Normalize(left.Text()), jsondoc.Normalize(right.Text()))
}

// AppendKey appends bytes that are equal exactly if the values are. They are not ordered.
func (comparator Comparator) AppendKey(buffer []byte, value table.Value) []byte {
	switch {
	case value.IsNull():
	case comparator.domain == familyFloat:
		value = table.NewFloat64(getFloat(value))
	case comparator.domain == familyJSON:
		return JSONType.AppendKey(buffer, value)
	case value.Scale() > 0:
		value = trimFractionZeros(value)
		if value.Scale() > 0 {
			const fractionTag = 1 // No key of a number starts with it.
			buffer = append(buffer, fractionTag, value.Scale())
		}
	}
	keyType := Type{Type: table.Type{Collation: comparator.Collation}, IsIdentifier: comparator.comparesIdentifiers}
	return keyType.AppendKey(buffer, value)
}

func compareIdentifiers(left, right table.Value, collation table.Collation) int {
	return cmp.Or(table.Compare(left, right, collation), cmp.Compare(table.FoldName(left.Text()), table.FoldName(right.Text())))
}

func trimFractionZeros(decimal table.Value) table.Value {
	for decimal.Scale() > 0 {
		shorter := decimal.Rescale(decimal.Scale() - 1)
		if shorter.Rescale(decimal.Scale()) != decimal {
			break
		}
		decimal = shorter
	}
	return decimal
}

// CanUseIndex reports whether the keys of a column that is an unconverted operand are in the comparator's order.
func (comparator Comparator) CanUseIndex(column *table.Type) bool {
	if comparator.domain == familyString {
		return column.Collation == comparator.Collation || column.Collation.IsByteOrder() && comparator.Collation.IsByteOrder()
	}
	return comparator.domain != familyJSON
}

// Compare orders two values of the type as ORDER BY does, with NULL first.
func (valueType *Type) Compare(left, right table.Value) int {
	if valueType.Kind == table.TypeJSON {
		return Comparator{domain: familyJSON}.Compare(left, right)
	} else if valueType.IsIdentifier {
		return compareIdentifiers(left, right, valueType.Collation)
	}
	return table.Compare(left, right, valueType.Collation)
}

// AppendKey appends bytes that order as Compare does. No key is a prefix of another.
func (valueType *Type) AppendKey(buffer []byte, value table.Value) []byte {
	if valueType.Kind == table.TypeJSON && !value.IsNull() {
		return jsondoc.Normalize(value.Text()).AppendKey(buffer)
	}
	buffer = valueType.AppendKeyValue(buffer, value)
	if valueType.IsIdentifier {
		buffer = new(table.Type).AppendKeyValue(buffer, table.NewString(table.FoldName(value.Text())))
	}
	return buffer
}

// FindKeyBounds converts the operand that a column is compared with to values for table.Type.AppendKeyValue.
// For each value x of the column, x >= value implies x >= low, and x <= value implies x <= high. So no x equals
// value if low exceeds high. If isExact is set, both bounds compare with every x as value does.
func FindKeyBounds(column *table.Type, value table.Value) (low, high table.Value, isExact bool) {
	switch kind := column.ValueKind(); {
	case !value.IsExactNumber() && !value.IsFloat(), value.Kind() == kind && value.Scale() == column.Scale:
		return value, value, true
	case kind == table.KindFloat64:
		value = table.NewFloat64(getFloat(value))
		return value, value, true
	case kind == table.KindFloat32:
		return findFloatBounds(getFloat(value))
	case value.IsFloat():
		return findApproximateBounds(column.Scale, value.Float64())
	}
	low, high = roundUp(value, column.Scale), roundDown(value, column.Scale)
	return low, high, low == high
}

func findFloatBounds(number float64) (low, high table.Value, isExact bool) {
	above, below := float32(number), float32(number)
	if float64(above) < number {
		above = math.Nextafter32(above, float32(math.Inf(1)))
	} else if float64(below) > number {
		below = math.Nextafter32(below, float32(math.Inf(-1)))
	}
	return table.NewFloat32(above), table.NewFloat32(below), above == below
}

// findApproximateBounds encloses the exact numbers that round to a DOUBLE.
func findApproximateBounds(scale uint8, number float64) (low, high table.Value, isExact bool) {
	convert := func(number float64) table.Value {
		decimal, _ := findNumericPrefix(strconv.FormatFloat(number, 'g', -1, 64)).toDecimal() // No column exceeds the limit.
		return decimal
	}
	low = roundUp(convert(math.Nextafter(number, -math.MaxFloat64)), scale)
	high = roundDown(convert(math.Nextafter(number, math.MaxFloat64)), scale)
	return low, high, low == high && getFloat(low) == number
}

// roundUp returns the least decimal with scale fraction digits that is not below an exact number.
func roundUp(number table.Value, scale uint8) table.Value { return roundToward(number, scale, 1) }

// roundDown returns the greatest decimal with scale fraction digits that is not above an exact number.
func roundDown(number table.Value, scale uint8) table.Value { return roundToward(number, scale, -1) }

func roundToward(number table.Value, scale uint8, direction int) table.Value {
	rounded := number.Rescale(scale)
	if table.Compare(number, rounded, table.CollationBinary) != direction {
		return rounded
	}
	coefficient := rounded.BigCoefficient()
	return table.NewBigDecimal(coefficient.Add(coefficient, big.NewInt(int64(direction))), scale)
}
