package scalar

import "github.com/vinterhall/vinterdb/proof/table"

// UnifyTypes returns the type that holds the values of all types, as for the branches of CASE or UNION.
func UnifyTypes(types ...Type) (Type, error) {
	unified, isNullable := NullType, false
	for index := range types {
		next := &types[index]
		isNullable = isNullable || next.Nullable
		if next.isLongFraction {
			next = new(next.getNumericType())
		}
		if unified.Kind == 0 {
			unified = *next
		}
		if next.Kind != 0 {
			merged, err := unifyPair(&unified, next)
			if err != nil {
				return Type{}, err
			}
			unified = merged
		}
	}
	return unified.WithNullable(isNullable), nil
}

func unifyPair(left, right *Type) (Type, error) {
	isSameKind, scale := left.Kind == right.Kind, max(left.Scale, right.Scale)
	switch families := left.getFamily() | right.getFamily(); {
	case families == familyInteger:
		return unifyIntegers(left, right), nil
	case families.isWithin(familyExact):
		return newDecimalType(max(left.countIntegerDigits(), right.countIntegerDigits()), int(scale)), nil
	case families.isWithin(familyNumber) && fitsFloat(left) && fitsFloat(right):
		return Type{Type: table.Type{Kind: table.TypeFloat}}, nil
	case families.isWithin(familyNumber):
		return DoubleType, nil
	case families.isWithin(familyTemporal) && isSameKind:
		return newTemporalType(left.Kind, scale), nil
	case families.isWithin(familyTemporal):
		return newTemporalType(table.TypeDatetime, scale), nil
	case families == familyJSON:
		return JSONType, nil
	}
	collation, err := left.getCollation().merge(right.getCollation())
	unified := collation.newStringType(max(left.CountCharacters(), right.CountCharacters()))
	unified.IsIdentifier = left.IsIdentifier && right.IsIdentifier
	return unified, err
}

func fitsFloat(numberType *Type) bool {
	return numberType.Kind <= table.TypeMediumInt || numberType.Kind == table.TypeFloat || numberType.Kind == table.TypeYear
}

func unifyIntegers(left, right *Type) Type {
	if left.Kind == right.Kind && !left.IsInteger() {
		return Type{Type: table.Type{Kind: left.Kind, Length: max(left.Length, right.Length)}}
	}
	digitCount := max(left.countIntegerDigits(), right.countIntegerDigits())
	unified := newIntegerType(digitCount, left.isUnsignedInteger() && right.isUnsignedInteger())
	unified.Kind = table.TypeTinyInt
	for _, operand := range [...]*Type{left, right} {
		kind := min(operand.Kind, table.TypeBigInt)
		if operand.Kind == table.TypeYear {
			kind = table.TypeSmallInt
		} else if operand.isUnsignedInteger() && !unified.Unsigned {
			if operand.countIntegerDigits() >= integerDigitCounts[table.TypeBigInt] {
				return newDecimalType(digitCount, 0)
			}
			kind = min(kind+1, table.TypeBigInt)
		}
		unified.Kind = max(unified.Kind, kind)
	}
	return unified
}

// unifyResults converts operands to their unified type.
func unifyResults(operands []*Expr) ([]*Expr, Type, error) {
	types := make([]Type, len(operands))
	for index, operand := range operands {
		types[index] = operand.Type
	}
	unified, err := UnifyTypes(types...)
	if err != nil {
		return nil, Type{}, err
	}
	return mapOperands(operands, func(operand *Expr) *Expr {
		if unified.Kind == table.TypeDecimal && operand.guardScale > unified.Scale {
			return operand
		}
		return Convert(operand, unified)
	}), unified, nil
}
