package ddl

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ResolveCollation returns inherited if both characterSet and name are empty.
func ResolveCollation(characterSet, name string, inherited table.Collation) (collation table.Collation, err error) {
	collation = inherited
	if characterSet != "" {
		collation, err = scalar.LookUpCharacterSet(characterSet)
	}
	if name != "" && err == nil {
		expectedSet := scalar.GetCharacterSet(collation)
		collation, err = scalar.LookUpCollation(name)
		if err == nil && characterSet != "" && scalar.GetCharacterSet(collation) != expectedSet {
			return 0, sqlerror.NewError(sqlerror.CodeCollationNotInCharacterSet, "COLLATION '%s' is not valid for CHARACTER SET '%s'", name, characterSet)
		}
	}
	if err != nil {
		return 0, sqlerror.NewNotSupportedError("the character set or collation '%s'; the collations are %v",
			strings.TrimSpace(characterSet+" "+name), table.ListCollations())
	}
	return collation, nil
}

// namedTypes has for each type its names, separated by commas, and its attributes when none are declared.
var namedTypes = map[string]table.Type{
	"bool,boolean": {Kind: table.TypeTinyInt, Length: 1}, "tinyint": {Kind: table.TypeTinyInt}, "smallint": {Kind: table.TypeSmallInt},
	"mediumint": {Kind: table.TypeMediumInt}, "int,integer": {Kind: table.TypeInt}, "bigint": {Kind: table.TypeBigInt},
	"decimal,dec,fixed,numeric": {Kind: table.TypeDecimal, Precision: 10},
	"float":                     {Kind: table.TypeFloat}, "double,double precision,real": {Kind: table.TypeDouble},

	"char,character,nchar,national char,national character": {Kind: table.TypeChar, Length: 1},
	"varchar,char varying,character varying,nvarchar,nchar varchar,nchar varying,national varchar,national char varying,national character varying": {Kind: table.TypeVarChar},

	"binary": {Kind: table.TypeBinary, Length: 1}, "varbinary": {Kind: table.TypeVarBinary},
	"tinytext": {Kind: table.TypeText, Length: table.TinyBlobLength}, "tinyblob": {Kind: table.TypeBlob, Length: table.TinyBlobLength},
	"text": {Kind: table.TypeText, Length: table.BlobLength}, "blob": {Kind: table.TypeBlob, Length: table.BlobLength},
	"mediumtext,long,long varchar": {Kind: table.TypeText, Length: table.MediumBlobLength}, "mediumblob": {Kind: table.TypeBlob, Length: table.MediumBlobLength},
	"longtext": {Kind: table.TypeText, Length: table.LongBlobLength}, "longblob": {Kind: table.TypeBlob, Length: table.LongBlobLength},

	"date": {Kind: table.TypeDate}, "time": {Kind: table.TypeTime}, "datetime": {Kind: table.TypeDatetime}, "timestamp": {Kind: table.TypeTimestamp},
	"year": {Kind: table.TypeYear}, "bit": {Kind: table.TypeBit, Length: 1}, "enum": {Kind: table.TypeEnum}, "set": {Kind: table.TypeSet},
	"json": {Kind: table.TypeJSON},
}

// binaryKinds are what the character types become with CHARACTER SET binary.
var binaryKinds = map[table.TypeKind]table.TypeKind{table.TypeChar: table.TypeBinary, table.TypeVarChar: table.TypeVarBinary, table.TypeText: table.TypeBlob}

var maxCharacterSizes = map[string]uint64{"binary": 1, "ascii": 1, "utf8mb3": 3, "utf8mb4": 4}

// ConvertType returns the type that a column definition declares. inherited is the default collation.
func ConvertType(definition *ast.ColumnType, inherited table.Collation) (converted table.Type, _ error) {
	name := strings.ToLower(definition.Type)
	for names, named := range namedTypes {
		if slices.Contains(strings.Split(names, ","), name) {
			converted = named
		}
	}
	if converted.Kind == 0 {
		return converted, sqlerror.NewNotSupportedError("the type %s", strings.ToUpper(name))
	}
	collation, err := ResolveCollation(definition.Charset, definition.Collate, inherited)
	if err == nil && definition.BinaryCollate && collation != table.CollationBinary {
		collation, err = ResolveCollation("", scalar.GetCharacterSet(collation)+"_bin", 0)
	}
	if err != nil {
		return converted, err
	}
	converted.Unsigned = bool(definition.Unsigned)
	for _, member := range definition.EnumValues {
		converted.Members = append(converted.Members, strings.TrimRight(member, " "))
	}
	if converted.IsCharacterString() && collation == table.CollationBinary {
		converted.Kind = binaryKinds[converted.Kind]
	} else if converted.IsCharacterString() || converted.Members != nil {
		converted.Collation = collation
	}
	if definition.Length != nil {
		err = applyDeclaredSize(&converted, definition)
	} else if converted.Kind == table.TypeVarChar || converted.Kind == table.TypeVarBinary {
		err = sqlerror.NewError(sqlerror.CodeSyntax, "The type %s needs a length", strings.ToUpper(name))
	}
	return converted, cmp.Or(err, converted.Validate())
}

func applyDeclaredSize(converted *table.Type, definition *ast.ColumnType) error {
	const maxFloatBits = 24
	length, lengthErr := strconv.ParseUint(string(definition.Length.Val), 10, 32)
	scale, scaleErr := strconv.ParseUint(string(cmp.Or(definition.Scale, ast.NewIntVal([]byte("0"))).Val), 10, 8)
	switch digitCount := uint8(min(length, math.MaxUint8)); converted.Kind {
	case table.TypeTinyInt:
		if length == 1 {
			converted.Length = 1
		}
	case table.TypeDecimal:
		converted.Precision, converted.Scale = cmp.Or(digitCount, converted.Precision), uint8(scale)
	case table.TypeFloat, table.TypeDouble:
		if name := strings.ToUpper(definition.Type); definition.Scale != nil {
			return sqlerror.NewNotSupportedError("%s(%d,%d); use DECIMAL(%[2]d,%[3]d) to round values, or %[1]s to keep them", name, length, scale)
		} else if length > maxFloatBits {
			converted.Kind = table.TypeDouble
		}
	case table.TypeChar, table.TypeVarChar, table.TypeBinary, table.TypeVarBinary, table.TypeBit:
		converted.Length = uint32(length)
	case table.TypeText, table.TypeBlob:
		converted.Length = table.TinyBlobLength
		for uint64(converted.Length) < length*maxCharacterSizes[scalar.GetCharacterSet(converted.Collation)] && converted.Length < table.LongBlobLength {
			converted.Length = converted.Length<<8 | table.TinyBlobLength
		}
	case table.TypeTime, table.TypeDatetime, table.TypeTimestamp:
		converted.Scale = digitCount
	}
	return cmp.Or(lengthErr, scaleErr)
}

// chooseRevision selects among the collations that share a name. It keeps the inherited one, so that the columns
// of a table compare alike, and otherwise takes the newest that the network's format version has.
func (planner *planner) chooseRevision(named, inherited table.Collation) table.Collation {
	if named.String() == inherited.String() {
		return inherited
	} else if planner.Membership == nil {
		return named
	}
	return named.ConvertToVersion(planner.Membership.Rules().Version())
}
