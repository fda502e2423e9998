package scalar

import (
	"math"
	"unicode/utf8"

	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	typeVarChar wire.ColumnType = 15
	typeJSON    wire.ColumnType = 245
	typeString  wire.ColumnType = 254

	flagZeroFill wire.ColumnFlags = 1 << 6
	flagBinary   wire.ColumnFlags = 1 << 7
	flagEnum     wire.ColumnFlags = 1 << 8
	flagSet      wire.ColumnFlags = 1 << 11

	// variableScale says that the number of fraction digits is not fixed.
	variableScale = 31
)

var protocolTypes = [...]struct {
	code  wire.ColumnType
	flags wire.ColumnFlags
}{
	0:                   {wire.TypeNull, flagBinary},
	table.TypeTinyInt:   {wire.TypeTinyInt, 0},
	table.TypeSmallInt:  {wire.TypeSmallInt, 0},
	table.TypeMediumInt: {wire.TypeMediumInt, 0},
	table.TypeInt:       {wire.TypeInt, 0},
	table.TypeBigInt:    {wire.TypeBigInt, 0},
	table.TypeDecimal:   {wire.TypeDecimal, 0},
	table.TypeFloat:     {wire.TypeFloat, 0},
	table.TypeDouble:    {wire.TypeDouble, 0},
	table.TypeChar:      {typeString, 0},
	table.TypeVarChar:   {wire.TypeVarString, 0},
	table.TypeText:      {wire.TypeBlob, wire.FlagBlob},
	table.TypeBinary:    {typeString, flagBinary},
	table.TypeVarBinary: {wire.TypeVarString, flagBinary},
	table.TypeBlob:      {wire.TypeBlob, wire.FlagBlob | flagBinary},
	table.TypeDate:      {wire.TypeDate, flagBinary},
	table.TypeTime:      {wire.TypeTime, flagBinary},
	table.TypeDatetime:  {wire.TypeDateTime, flagBinary},
	table.TypeTimestamp: {wire.TypeTimestamp, flagBinary},
	table.TypeYear:      {wire.TypeYear, wire.FlagUnsigned | flagZeroFill},
	table.TypeEnum:      {typeString, flagEnum},
	table.TypeSet:       {typeString, flagSet},
	table.TypeBit:       {wire.TypeBit, wire.FlagUnsigned},
	table.TypeJSON:      {typeJSON, wire.FlagBlob},
}

// DescribeColumn returns the protocol's description of a result column of the type, without names and key flags.
func (valueType *Type) DescribeColumn() wire.Column {
	protocolType, length := protocolTypes[valueType.Kind], valueType.CountCharacters()
	column := wire.Column{Type: protocolType.code, Flags: protocolType.flags, Scale: valueType.Scale, CollationID: wire.CollationBinary}
	switch {
	case valueType.IsInteger() && valueType.Length > 0:
		length = int(valueType.Length)
	case valueType.isIn(familyFloat):
		column.Scale = variableScale
	case valueType.Collation != table.CollationBinary || valueType.Kind == table.TypeJSON:
		column.CollationID, length = wire.CollationUTF8, length*utf8.UTFMax
	}
	column.MaxLength = uint32(min(length, math.MaxUint32))
	if valueType.Unsigned {
		column.Flags |= wire.FlagUnsigned
	}
	if !valueType.Nullable {
		column.Flags |= wire.FlagNotNull
	}
	return column
}
