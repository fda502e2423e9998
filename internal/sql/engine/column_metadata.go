package engine

import (
	"math"
	"unicode/utf8"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof/table"
)

// variableScale says that the number of fraction digits is not fixed.
const variableScale = 31

var protocolTypes = [...]struct {
	code  wire.ColumnType
	flags wire.ColumnFlags
}{
	0:                   {wire.TypeNull, wire.FlagBinary},
	table.TypeTinyInt:   {wire.TypeTinyInt, 0},
	table.TypeSmallInt:  {wire.TypeSmallInt, 0},
	table.TypeMediumInt: {wire.TypeMediumInt, 0},
	table.TypeInt:       {wire.TypeInt, 0},
	table.TypeBigInt:    {wire.TypeBigInt, 0},
	table.TypeDecimal:   {wire.TypeDecimal, 0},
	table.TypeFloat:     {wire.TypeFloat, 0},
	table.TypeDouble:    {wire.TypeDouble, 0},
	table.TypeChar:      {wire.TypeString, 0},
	table.TypeVarChar:   {wire.TypeVarString, 0},
	table.TypeText:      {wire.TypeBlob, wire.FlagBlob},
	table.TypeBinary:    {wire.TypeString, wire.FlagBinary},
	table.TypeVarBinary: {wire.TypeVarString, wire.FlagBinary},
	table.TypeBlob:      {wire.TypeBlob, wire.FlagBlob | wire.FlagBinary},
	table.TypeDate:      {wire.TypeDate, wire.FlagBinary},
	table.TypeTime:      {wire.TypeTime, wire.FlagBinary},
	table.TypeDatetime:  {wire.TypeDateTime, wire.FlagBinary},
	table.TypeTimestamp: {wire.TypeTimestamp, wire.FlagBinary},
	table.TypeYear:      {wire.TypeYear, wire.FlagUnsigned | wire.FlagZeroFill},
	table.TypeEnum:      {wire.TypeString, wire.FlagEnum},
	table.TypeSet:       {wire.TypeString, wire.FlagSet},
	table.TypeBit:       {wire.TypeBit, wire.FlagUnsigned},
	table.TypeJSON:      {wire.TypeJSON, wire.FlagBlob},
}

// describeType returns the protocol's description of a result column of valueType, without names and key flags.
func describeType(valueType *scalar.Type) wire.Column {
	protocolType, length := protocolTypes[valueType.Kind], valueType.CountCharacters()
	column := wire.Column{Type: protocolType.code, Flags: protocolType.flags, Scale: valueType.Scale, CollationID: wire.CollationBinary}
	switch {
	case valueType.IsInteger() && valueType.Length > 0:
		length = int(valueType.Length)
	case valueType.Kind == table.TypeFloat || valueType.Kind == table.TypeDouble:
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

func describeColumns(columns []plan.Column) []wire.Column {
	described := make([]wire.Column, len(columns))
	for index, column := range columns {
		result := describeType(&column.Value.Type)
		result.Name, result.Table = column.Name, column.Table
		if stored := column.Stored; stored != nil {
			result.Database, result.OriginalTable, result.OriginalName = column.Schema.Database, column.Schema.Name, stored.Name
			if column.Schema.IsPrimaryKeyColumn(stored.ID) {
				result.Flags |= wire.FlagPrimaryKey
			}
			if stored.AutoIncrement {
				result.Flags |= wire.FlagAutoIncrement
			}
		}
		described[index] = result
	}
	return described
}
