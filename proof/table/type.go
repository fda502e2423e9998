package table

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"
)

// TypeKind is a MySQL column type without its parameters.
type TypeKind uint8

// The numbers are part of the schema encoding.
const (
	TypeTinyInt TypeKind = iota + 1
	TypeSmallInt
	TypeMediumInt
	TypeInt
	TypeBigInt
	TypeDecimal
	TypeFloat
	TypeDouble
	TypeChar
	TypeVarChar
	TypeText
	TypeBinary
	TypeVarBinary
	TypeBlob
	TypeDate
	TypeTime
	TypeDatetime
	TypeTimestamp
	TypeYear
	TypeEnum
	TypeSet
	TypeBit
	TypeJSON
)

var typeNames = [...]string{
	"", "tinyint", "smallint", "mediumint", "int", "bigint", "decimal", "float", "double", "char", "varchar", "text",
	"binary", "varbinary", "blob", "date", "time", "datetime", "timestamp", "year", "enum", "set", "bit", "json",
}

// Values of Type.Length for the four sizes of TEXT and BLOB.
const (
	TinyBlobLength   = 1<<8 - 1
	BlobLength       = 1<<16 - 1
	MediumBlobLength = 1<<24 - 1
	LongBlobLength   = 1<<32 - 1
)

var blobSizeNames = map[uint32]string{TinyBlobLength: "tiny", BlobLength: "", MediumBlobLength: "medium", LongBlobLength: "long"}

const (
	maxFractionDigits = 6
	maxEnumMembers    = 4096
	maxSetMembers     = 64
	maxMemberLength   = 255
)

// Type is a column type. Fields that do not apply to Kind are zero.
type Type struct {
	Kind TypeKind
	// Unsigned applies to the integer types, DECIMAL, FLOAT and DOUBLE.
	Unsigned bool
	// Precision is the total number of digits of a DECIMAL.
	Precision uint8
	// Scale is the number of fraction digits of a DECIMAL, TIME, DATETIME or TIMESTAMP.
	Scale uint8
	// Collation applies to CHAR, VARCHAR, TEXT, ENUM and SET.
	Collation Collation
	// Length counts characters for CHAR and VARCHAR, bytes for TEXT and the binary types, and bits for BIT.
	// For an integer type it is the optional display width: drivers map TINYINT(1) to a boolean.
	Length uint32
	// Members lists the names of an ENUM or SET.
	Members []string
}

// IsInteger reports whether the type is one of TINYINT to BIGINT.
func (columnType *Type) IsInteger() bool {
	return columnType.Kind >= TypeTinyInt && columnType.Kind <= TypeBigInt
}

// IsCharacterString reports whether the type is CHAR, VARCHAR or TEXT.
func (columnType *Type) IsCharacterString() bool {
	return columnType.Kind >= TypeChar && columnType.Kind <= TypeText
}

// IsBinaryString reports whether the type is BINARY, VARBINARY or BLOB.
func (columnType *Type) IsBinaryString() bool {
	return columnType.Kind >= TypeBinary && columnType.Kind <= TypeBlob
}

// ValueKind returns the kind of the type's non-NULL values.
func (columnType *Type) ValueKind() Kind {
	switch columnType.Kind {
	case TypeTinyInt, TypeSmallInt, TypeMediumInt, TypeInt, TypeBigInt:
		if columnType.Unsigned {
			return KindUint
		}
		return KindInt
	case TypeYear, TypeEnum, TypeSet, TypeBit:
		return KindUint
	case TypeDecimal:
		return KindDecimal
	case TypeFloat:
		return KindFloat32
	case TypeDouble:
		return KindFloat64
	case TypeDate, TypeDatetime, TypeTimestamp:
		return KindDatetime
	case TypeTime:
		return KindTime
	}
	return KindString
}

// Equal reports whether both types have the same kind and parameters.
func (columnType *Type) Equal(other *Type) bool {
	return columnType.Kind == other.Kind && columnType.Unsigned == other.Unsigned && columnType.Precision == other.Precision &&
		columnType.Scale == other.Scale && columnType.Collation == other.Collation && columnType.Length == other.Length &&
		slices.Equal(columnType.Members, other.Members)
}

// CanWidenTo reports whether every value of the type is a value of wider with the same meaning, row
// encoding and key encoding. Such a type change needs no table rewrite.
func (columnType *Type) CanWidenTo(wider *Type) bool {
	if columnType.Equal(wider) {
		return true
	}
	if columnType.Unsigned != wider.Unsigned || columnType.Collation != wider.Collation {
		return false
	}
	isSameKind := columnType.Kind == wider.Kind
	switch columnType.Kind {
	case TypeTinyInt, TypeSmallInt, TypeMediumInt, TypeInt, TypeBigInt:
		return wider.IsInteger() && wider.Kind >= columnType.Kind
	case TypeDecimal:
		return isSameKind && wider.Scale == columnType.Scale && wider.Precision >= columnType.Precision
	case TypeChar, TypeVarChar:
		if wider.Kind == TypeText {
			return wider.Length >= columnType.Length*utf8.UTFMax
		}
		return (isSameKind || wider.Kind == TypeVarChar) && wider.Length >= columnType.Length
	case TypeBinary, TypeVarBinary, TypeBlob:
		return (wider.Kind == TypeVarBinary || wider.Kind == TypeBlob) && wider.Length >= columnType.Length
	case TypeText, TypeBit:
		return isSameKind && wider.Length >= columnType.Length
	case TypeTime, TypeDatetime, TypeTimestamp:
		return isSameKind && wider.Scale >= columnType.Scale
	case TypeEnum, TypeSet:
		count := len(columnType.Members)
		return isSameKind && len(wider.Members) >= count && slices.Equal(wider.Members[:count], columnType.Members)
	}
	return false
}

// Validate checks that the parameters are within MySQL's limits and that inapplicable fields are zero.
func (columnType *Type) Validate() error {
	normal := Type{Kind: columnType.Kind}
	isValid := true
	switch columnType.Kind {
	case TypeTinyInt, TypeSmallInt, TypeMediumInt, TypeInt, TypeBigInt:
		normal.Unsigned, normal.Length = columnType.Unsigned, min(columnType.Length, 255)
	case TypeDecimal:
		normal.Unsigned = columnType.Unsigned
		normal.Precision = min(max(columnType.Precision, 1), MaxDecimalPrecision)
		normal.Scale = min(columnType.Scale, columnType.Precision, MaxDecimalScale)
	case TypeFloat, TypeDouble:
		normal.Unsigned = columnType.Unsigned
	case TypeChar, TypeBinary:
		normal.Length = min(columnType.Length, 255)
	case TypeVarChar, TypeVarBinary:
		normal.Length = min(columnType.Length, BlobLength)
	case TypeText, TypeBlob:
		normal.Length = columnType.Length
		_, isValid = blobSizeNames[columnType.Length]
	case TypeTime, TypeDatetime, TypeTimestamp:
		normal.Scale = min(columnType.Scale, maxFractionDigits)
	case TypeBit:
		normal.Length = min(max(columnType.Length, 1), 64)
	case TypeEnum, TypeSet:
		normal.Members, normal.Collation = columnType.Members, columnType.Collation
		if err := columnType.validateMembers(); err != nil {
			return err
		}
	case TypeDate, TypeYear, TypeJSON:
	default:
		return fmt.Errorf("%w: unknown type kind %d", ErrInvalidSchema, columnType.Kind)
	}
	if columnType.IsCharacterString() {
		normal.Collation = columnType.Collation
		isValid = isValid && columnType.Collation.isKnown() && columnType.Collation != CollationBinary
	}
	if !isValid || !columnType.Equal(&normal) {
		return fmt.Errorf("%w: type %s with unsigned=%t, length=%d, precision=%d, scale=%d, collation=%v and %d members", ErrInvalidSchema,
			typeNames[columnType.Kind], columnType.Unsigned, columnType.Length, columnType.Precision, columnType.Scale, columnType.Collation, len(columnType.Members))
	}
	return nil
}

func (columnType *Type) validateMembers() error {
	limit := maxEnumMembers
	if columnType.Kind == TypeSet {
		limit = maxSetMembers
	}
	if count := len(columnType.Members); count == 0 || count > limit || !columnType.Collation.isKnown() {
		return fmt.Errorf("%w: %s with collation %v has %d members, expected 1 to %d", ErrInvalidSchema, typeNames[columnType.Kind], columnType.Collation, count, limit)
	}
	seen := make(map[string]bool, len(columnType.Members))
	for _, member := range columnType.Members {
		if !utf8.ValidString(member) || utf8.RuneCountInString(member) > maxMemberLength || columnType.Kind == TypeSet && strings.Contains(member, ",") {
			return fmt.Errorf("%w: invalid member %v", ErrInvalidSchema, NewString(member))
		}
		key := string(columnType.Collation.appendKey(nil, member))
		if seen[key] {
			return fmt.Errorf("%w: duplicate member %q", ErrInvalidSchema, member)
		}
		seen[key] = true
	}
	return nil
}

// String returns the type as in CREATE TABLE, without the collation.
func (columnType Type) String() string {
	if columnType.Kind == 0 || int(columnType.Kind) >= len(typeNames) {
		return fmt.Sprintf("type(%d)", columnType.Kind)
	}
	name := typeNames[columnType.Kind]
	switch {
	case columnType.Kind == TypeText || columnType.Kind == TypeBlob:
		name = blobSizeNames[columnType.Length] + name
	case columnType.Kind == TypeDecimal:
		name += fmt.Sprintf("(%d,%d)", columnType.Precision, columnType.Scale)
	case len(columnType.Members) > 0:
		quoted := make([]string, len(columnType.Members))
		for index, member := range columnType.Members {
			quoted[index] = "'" + strings.NewReplacer("'", "''", `\`, `\\`).Replace(member) + "'"
		}
		name += "(" + strings.Join(quoted, ",") + ")"
	case columnType.Length > 0 || columnType.IsCharacterString() || columnType.IsBinaryString():
		name += fmt.Sprintf("(%d)", columnType.Length)
	case columnType.Scale > 0:
		name += fmt.Sprintf("(%d)", columnType.Scale)
	}
	if columnType.Unsigned {
		name += " unsigned"
	}
	return name
}
