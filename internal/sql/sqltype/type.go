// Package sqltype converts types and values between their three forms: stored
// (package table), in the SQL library, and in the MySQL protocol.
package sqltype

import (
	"fmt"
	"math"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof/table"
)

// DefaultCollation is the collation of connections and new databases, as in MySQL 8.
const DefaultCollation = table.Collation0900AICIV1

// LookUpCollation finds the collation that compares as the library's of the same name, which expands no character.
func LookUpCollation(name string) (table.Collation, bool) {
	collation, isSupported := table.LookUpCollation(name)
	return collation.ConvertToVersion(1), isSupported
}

// ToLibraryCollation returns the library's collation of the same name.
func ToLibraryCollation(collation table.Collation) sql.CollationID {
	id, err := sql.ParseCollation("", collation.String(), false)
	if err != nil {
		panic(fmt.Sprintf("the SQL library lacks the supported collation %s: %v", collation, err))
	}
	return id
}

var integerTypes = map[table.TypeKind]struct{ signed, unsigned sql.Type }{
	table.TypeTinyInt:   {types.Int8, types.Uint8},
	table.TypeSmallInt:  {types.Int16, types.Uint16},
	table.TypeMediumInt: {types.Int24, types.Uint24},
	table.TypeInt:       {types.Int32, types.Uint32},
	table.TypeBigInt:    {types.Int64, types.Uint64},
}

// ToLibraryType returns the library's form of a column type.
func ToLibraryType(columnType *table.Type) (sql.Type, error) {
	collation, length := ToLibraryCollation(columnType.Collation), int64(columnType.Length)
	switch columnType.Kind {
	case table.TypeTinyInt, table.TypeSmallInt, table.TypeMediumInt, table.TypeInt, table.TypeBigInt:
		if columnType.Unsigned {
			return integerTypes[columnType.Kind].unsigned, nil
		} else if columnType.Kind == table.TypeTinyInt && length == 1 {
			return types.Boolean, nil
		}
		return integerTypes[columnType.Kind].signed, nil
	case table.TypeDecimal:
		return types.CreateColumnDecimalType(columnType.Precision, columnType.Scale)
	case table.TypeFloat:
		return types.Float32, nil
	case table.TypeDouble:
		return types.Float64, nil
	case table.TypeChar:
		return types.CreateString(sqltypes.Char, length, collation)
	case table.TypeVarChar:
		return types.CreateString(sqltypes.VarChar, length, collation)
	case table.TypeText:
		return types.CreateString(sqltypes.Text, length/collation.CharacterSet().MaxLength(), collation)
	case table.TypeBinary:
		return types.CreateBinary(sqltypes.Binary, length)
	case table.TypeVarBinary:
		return types.CreateBinary(sqltypes.VarBinary, length)
	case table.TypeBlob:
		return types.CreateBinary(sqltypes.Blob, length)
	case table.TypeDate:
		return types.Date, nil
	case table.TypeTime:
		return TimeType{Scale: columnType.Scale}, nil
	case table.TypeDatetime:
		return types.CreateDatetimeType(sqltypes.Datetime, int(columnType.Scale))
	case table.TypeTimestamp:
		return types.CreateDatetimeType(sqltypes.Timestamp, int(columnType.Scale))
	case table.TypeYear:
		return types.Year, nil
	case table.TypeEnum:
		return types.CreateEnumType(append([]string(nil), columnType.Members...), collation)
	case table.TypeSet:
		return types.CreateSetType(append([]string(nil), columnType.Members...), collation)
	case table.TypeBit:
		return types.CreateBitType(uint8(length))
	case table.TypeJSON:
		return types.JSON, nil
	default:
		return nil, fmt.Errorf("unknown column type %v", columnType)
	}
}

// DescribeColumn returns the protocol's description of a result column.
func DescribeColumn(ctx *sql.Context, column *sql.Column) wire.Column {
	const variableScale = 31
	libraryType := column.Type
	if variableType, isVariable := libraryType.(sql.SystemVariableType); isVariable {
		libraryType = variableType.UnderlyingType()
	}
	code, flags := sqltypes.TypeToMySQL(libraryType.Type())
	described := wire.Column{
		Database: column.DatabaseSource, Table: column.Source, OriginalTable: column.Source,
		Name: column.Name, OriginalName: column.Name,
		Type: wire.ColumnType(code), Flags: wire.ColumnFlags(flags), CollationID: wire.CollationBinary,
		MaxLength: libraryType.MaxTextResponseByteLength(ctx),
	}
	switch typed := libraryType.(type) {
	case sql.DeferredType:
		described.Type = wire.TypeVarString
	case sql.DecimalType:
		described.Scale = typed.Scale()
	case sql.DatetimeType, TimeType:
		described.Scale, _ = GetFractionDigits(typed)
	case sql.StringType:
		described.MaxLength = uint32(min(typed.MaxByteLength(), math.MaxUint32))
	}
	if types.IsBoolean(libraryType) {
		described.MaxLength = 1 // Drivers map TINYINT(1) to their boolean type.
	} else if types.IsFloat(libraryType) {
		described.Scale = variableScale
	}
	if types.IsTextOnly(libraryType) || types.IsEnum(libraryType) || types.IsSet(libraryType) || types.IsJSON(libraryType) {
		described.CollationID = wire.CollationUTF8
	}
	for _, attribute := range [...]struct {
		flag  wire.ColumnFlags
		isSet bool
	}{
		{wire.FlagNotNull, !column.Nullable && column.Source != ""},
		{wire.FlagPrimaryKey, column.PrimaryKey},
		{wire.FlagAutoIncrement, column.AutoIncrement},
		{wire.FlagBlob, described.Type == wire.TypeBlob},
	} {
		if attribute.isSet {
			described.Flags |= attribute.flag
		}
	}
	return described
}
