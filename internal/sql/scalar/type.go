package scalar

import (
	"math"
	"unicode/utf8"

	"github.com/vinterhall/vinterdb/internal/sql/scalar/temporal"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Type is the type of an expression. Its values have the representation of a column of that type: a TIMESTAMP
// is in UTC, an ENUM is its member's number, and JSON is text. Kind is 0 for the literal NULL.
//
// Unlike in a column, Precision can also count the digits of an integer, and any Length is valid.
type Type struct {
	table.Type
	Nullable     bool
	Coercibility Coercibility
	// IsIdentifier marks text that names objects. Two such values are equal only if table.FoldName makes them equal,
	// because no collation ignores case and distinguishes accents.
	IsIdentifier bool
	// AcceptsMixedCollations marks a column in a view of an earlier release. A comparison with it in which no
	// collation takes precedence uses that of the first operand, as that release did.
	AcceptsMixedCollations bool
	// IsOnlyDescribed marks such a column in a query that never runs, so that no comparison with it is refused.
	IsOnlyDescribed bool
	// isBoolean marks a truth value, which is true or false in JSON.
	isBoolean bool
	// isHexadecimal marks a literal such as 0x10, a binary string that is an integer in a numeric context.
	isHexadecimal bool
	// isLongFraction marks a DOUBLE of FormLongFraction.
	isLongFraction bool
}

// Common types. They must not be modified.
var (
	IntegerType  = Type{Type: table.Type{Kind: table.TypeBigInt}}
	UnsignedType = Type{Type: table.Type{Kind: table.TypeBigInt, Unsigned: true}}
	BooleanType  = Type{Type: table.Type{Kind: table.TypeBigInt, Precision: 1}, isBoolean: true}
	DoubleType   = Type{Type: table.Type{Kind: table.TypeDouble}}
	TextType     = NewStringType(table.LongBlobLength, DefaultCollation)
	JSONType     = Type{Type: table.Type{Kind: table.TypeJSON}}
	NullType     = Type{Nullable: true}

	dateType = newTemporalType(table.TypeDate, 0)
)

// NewColumnType returns the type of a stored column.
func NewColumnType(column *table.Column) Type {
	return Type{Type: column.Type, Nullable: column.Nullable}
}

// NewStringType returns the type of strings of at most length characters.
func NewStringType(length int, collation table.Collation) Type {
	stringType := table.Type{Kind: table.TypeVarChar, Length: uint32(min(max(length, 0), math.MaxUint32)), Collation: collation}
	switch isBinary := collation == table.CollationBinary; {
	case isBinary && length > table.BlobLength:
		stringType.Kind = table.TypeBlob
	case isBinary:
		stringType.Kind = table.TypeVarBinary
	case length > table.BlobLength/utf8.UTFMax:
		stringType.Kind = table.TypeText
	}
	return Type{Type: stringType}
}

const maxIntegerDigits = 20

func newIntegerType(digitCount int, isUnsigned bool) Type {
	return Type{Type: table.Type{Kind: table.TypeBigInt, Unsigned: isUnsigned, Precision: uint8(min(max(digitCount, 1), maxIntegerDigits))}}
}

func newDecimalType(integerDigits, scale int) Type {
	scale = min(scale, table.MaxDecimalScale)
	precision := min(max(integerDigits+scale, 1), table.MaxDecimalPrecision)
	return Type{Type: table.Type{Kind: table.TypeDecimal, Precision: uint8(precision), Scale: uint8(scale)}}
}

func newTemporalType(kind table.TypeKind, scale uint8) Type {
	return Type{Type: table.Type{Kind: kind, Scale: min(scale, temporal.MaxFractionDigits)}}
}

// WithNullable returns the type with Nullable replaced.
func (valueType Type) WithNullable(isNullable bool) Type {
	valueType.Nullable = isNullable
	return valueType
}

// WithoutDisplayWidth turns TINYINT(1), which drivers map to their boolean type, into TINYINT.
func (valueType Type) WithoutDisplayWidth() Type {
	if valueType.Kind == table.TypeTinyInt {
		valueType.Length = 0
	}
	return valueType
}

// WithoutBoolean returns the type of a value that has passed through a subquery, a derived table or a window function.
// In JSON, a truth value is then 1 or 0.
func (valueType Type) WithoutBoolean() Type {
	valueType.isBoolean = false
	return valueType
}

// family is a group of types that convert and compare alike. A set of families is their bitwise OR.
type family uint8

const (
	familyInteger family = 1 << iota // also YEAR and BIT
	familyDecimal
	familyFloat
	familyString // also ENUM and SET
	familyDatetime
	familyTime
	familyJSON

	familyNull     family = 0
	familyExact           = familyInteger | familyDecimal
	familyNumber          = familyExact | familyFloat
	familyTemporal        = familyDatetime | familyTime
)

func (families family) isWithin(allowed family) bool { return families&^allowed == 0 }

func getFamily(valueType *table.Type) family {
	switch valueType.Kind {
	case 0:
		return familyNull
	case table.TypeTinyInt, table.TypeSmallInt, table.TypeMediumInt, table.TypeInt, table.TypeBigInt, table.TypeYear, table.TypeBit:
		return familyInteger
	case table.TypeDecimal:
		return familyDecimal
	case table.TypeFloat, table.TypeDouble:
		return familyFloat
	case table.TypeDate, table.TypeDatetime, table.TypeTimestamp:
		return familyDatetime
	case table.TypeTime:
		return familyTime
	case table.TypeJSON:
		return familyJSON
	}
	return familyString
}

func (valueType *Type) getFamily() family { return getFamily(&valueType.Type) }

func (valueType *Type) isIn(families family) bool { return valueType.getFamily()&families != 0 }

func collectFamilies(operands []*Expr) (families family) {
	for _, operand := range operands {
		families |= operand.Type.getFamily()
	}
	return families
}

func (valueType *Type) hasMembers() bool {
	return valueType.Kind == table.TypeEnum || valueType.Kind == table.TypeSet
}

// integerDigitCounts has the digits before the point of a type's largest value as a number.
var integerDigitCounts = [table.TypeJSON + 1]int{
	table.TypeTinyInt: 3, table.TypeSmallInt: 5, table.TypeMediumInt: 8, table.TypeInt: 10, table.TypeBigInt: 19,
	table.TypeYear: 4, table.TypeDate: 8, table.TypeTime: 7, table.TypeDatetime: 14, table.TypeTimestamp: 14,
}

// countIntegerDigits applies to exact and temporal types.
func (valueType *Type) countIntegerDigits() int {
	switch {
	case valueType.Precision > 0:
		return int(valueType.Precision - valueType.Scale)
	case valueType.Kind == table.TypeBit:
		return min(int(valueType.Length), maxIntegerDigits)
	case valueType.Kind == table.TypeBigInt && valueType.Unsigned:
		return maxIntegerDigits
	}
	return integerDigitCounts[valueType.Kind]
}

// isUnsignedInteger is also true for YEAR and BIT.
func (valueType *Type) isUnsignedInteger() bool {
	return valueType.isIn(familyInteger) && valueType.ValueKind() == table.KindUint
}

// getNumericType returns the BIGINT, DECIMAL or DOUBLE type that arithmetic converts the type to.
func (valueType *Type) getNumericType() Type {
	switch {
	case valueType.isHexadecimal:
		return UnsignedType
	case valueType.isLongFraction:
		return newDecimalType(0, table.MaxDecimalScale)
	case !valueType.isIn(familyExact | familyTemporal):
		return DoubleType
	case valueType.Kind == table.TypeDecimal || valueType.Scale > 0:
		return newDecimalType(valueType.countIntegerDigits(), int(valueType.Scale))
	}
	return newIntegerType(valueType.countIntegerDigits(), valueType.isUnsignedInteger())
}

// CountCharacters returns the greatest length of a value's text.
func (valueType *Type) CountCharacters() (length int) {
	if valueType.Scale > 0 {
		length = len(".") + int(valueType.Scale)
	}
	switch valueType.Kind {
	case table.TypeFloat:
		return 12
	case table.TypeDouble:
		return 22
	case table.TypeDate:
		return len("YYYY-MM-DD")
	case table.TypeTime:
		return length + len("-hhh:mm:ss")
	case table.TypeDatetime, table.TypeTimestamp:
		return length + len("YYYY-MM-DD hh:mm:ss")
	case table.TypeJSON:
		return table.LongBlobLength
	case table.TypeEnum:
		for _, member := range valueType.Members {
			length = max(length, utf8.RuneCountInString(member))
		}
		return length
	case table.TypeSet:
		for _, member := range valueType.Members {
			length += utf8.RuneCountInString(member) + len(",")
		}
		return length - len(",")
	}
	if !valueType.isIn(familyExact) || valueType.Kind == table.TypeBit {
		return int(valueType.Length)
	} else if !valueType.Unsigned && !valueType.isBoolean && valueType.Kind != table.TypeYear {
		length += len("-")
	}
	return length + valueType.countIntegerDigits()
}
