package catalog

import (
	"errors"
	"fmt"
	"math"
	"strconv"

	"github.com/vinterhall/vinterdb/proof/format"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ErrAmbiguousConversion reports a change of a column's type that has two plausible results.
var ErrAmbiguousConversion = errors.New("ambiguous conversion")

// ConvertValue converts a stored value when ALTER TABLE changes its column's type. Between families of types,
// and for the members of an ENUM or SET, it goes through the value's text.
func ConvertValue(rules format.Rules, value table.Value, from, to *table.Type) (table.Value, error) {
	switch {
	case value.IsNull(), from.CanWidenTo(to):
		return value, nil
	case to.Kind == table.TypeDate && rules.RoundsConvertedDates():
		rounded, err := ConvertValue(rules, value, from, &table.Type{Kind: table.TypeDatetime})
		if err != nil {
			return table.Value{}, err
		}
		return to.Convert(rounded)
	case value.IsExactNumber() && isExactType(to), value.Kind() == to.ValueKind() && len(to.Members) == 0:
		return to.Convert(value)
	case rules.ConvertsNumbersByValue() && differsFromText(from, to):
		return convertByValue(value, to)
	}
	return to.Parse(string(from.AppendText(nil, value)))
}

func isExactType(columnType *table.Type) bool {
	return columnType.IsInteger() || columnType.Kind == table.TypeDecimal
}

func isFloatType(columnType *table.Type) bool {
	return columnType.Kind == table.TypeFloat || columnType.Kind == table.TypeDouble
}

// differsFromText reports whether parsing a value's text can give another result than MySQL's conversion.
func differsFromText(from, to *table.Type) bool {
	switch {
	case isFloatType(to):
		return len(from.Members) > 0 || isFloatType(from) && from.Kind != to.Kind
	case to.Kind == table.TypeYear:
		return from.ValueKind() == table.KindString && from.Kind != table.TypeJSON
	}
	return isFloatType(from) && to.IsInteger() || from.Kind == table.TypeFloat && to.Kind == table.TypeDecimal
}

func convertByValue(value table.Value, to *table.Type) (table.Value, error) {
	switch {
	case value == table.NewString("0"), value == table.NewString("00"):
		return to.Parse("2000")
	case value.Kind() == table.KindString:
		return to.Parse(value.Text())
	case value.Kind() == table.KindUint:
		return to.Parse(strconv.FormatUint(value.Uint(), 10))
	case to.Kind == table.TypeDouble:
		return to.Convert(table.NewFloat64(value.Float64()))
	case to.Kind == table.TypeFloat && math.Abs(value.Float64()) > math.MaxFloat32:
		return table.Value{}, table.ErrOutOfRange
	case to.Kind == table.TypeFloat:
		return to.Convert(table.NewFloat32(float32(value.Float64())))
	case to.IsInteger():
		return to.Parse(strconv.FormatFloat(math.RoundToEven(value.Float64()), 'f', 0, 64))
	}
	return to.Parse(strconv.FormatFloat(value.Float64(), 'f', -1, 64))
}

// CheckConversions returns an error if changing current to target could store other values than MySQL's ALTER
// TABLE or an assignment would. The origin calls it.
func CheckConversions(rules format.Rules, current, target *table.Schema) error {
	for ordinal := range target.Columns {
		column := &target.Columns[ordinal]
		source := current.GetColumn(column.ID)
		if source == nil {
			continue
		}
		from, to := &source.Type, &column.Type
		if len(to.Members) > 0 && (isExactType(from) || isFloatType(from) || from.Kind == table.TypeBit || from.Kind == table.TypeYear) {
			return fmt.Errorf("%w: a number in column %q can be a member's name or its index; convert the column to VARCHAR first to use the name",
				ErrAmbiguousConversion, column.Name)
		}
		if differsFromText(from, to) && !rules.ConvertsNumbersByValue() {
			return rules.RequireVersion(2, fmt.Sprintf("converting column %q from %s to %s", column.Name, from, to))
		}
	}
	return nil
}
