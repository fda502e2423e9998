package wire

import "unicode/utf8"

// ColumnType is the protocol's type code of a column or parameter.
type ColumnType uint8

// Column types. ENUM and SET columns are sent as TypeString with a flag, and all
// TEXT and BLOB sizes as TypeBlob.
const (
	typeOldDecimal ColumnType = 0
	TypeTinyInt    ColumnType = 1
	TypeSmallInt   ColumnType = 2
	TypeInt        ColumnType = 3
	TypeFloat      ColumnType = 4
	TypeDouble     ColumnType = 5
	TypeNull       ColumnType = 6
	TypeTimestamp  ColumnType = 7
	TypeBigInt     ColumnType = 8
	TypeMediumInt  ColumnType = 9
	TypeDate       ColumnType = 10
	TypeTime       ColumnType = 11
	TypeDateTime   ColumnType = 12
	TypeYear       ColumnType = 13
	TypeBit        ColumnType = 16
	TypeJSON       ColumnType = 245
	TypeDecimal    ColumnType = 246
	typeTinyBlob   ColumnType = 249
	typeMediumBlob ColumnType = 250
	typeLongBlob   ColumnType = 251
	TypeBlob       ColumnType = 252
	TypeVarString  ColumnType = 253
	TypeString     ColumnType = 254
)

// getIntegerSize returns the size of the type's binary form, or 0 if the type is
// not an integer.
func (columnType ColumnType) getIntegerSize() int {
	switch columnType {
	case TypeTinyInt:
		return 1
	case TypeSmallInt, TypeYear:
		return 2
	case TypeMediumInt, TypeInt:
		return 4
	case TypeBigInt:
		return 8
	default:
		return 0
	}
}

// ColumnFlags are the attributes of a column.
type ColumnFlags uint16

// Column flags.
const (
	FlagNotNull       ColumnFlags = 1 << 0
	FlagPrimaryKey    ColumnFlags = 1 << 1
	FlagBlob          ColumnFlags = 1 << 4
	FlagUnsigned      ColumnFlags = 1 << 5
	FlagZeroFill      ColumnFlags = 1 << 6
	FlagBinary        ColumnFlags = 1 << 7
	FlagEnum          ColumnFlags = 1 << 8
	FlagAutoIncrement ColumnFlags = 1 << 9
	FlagSet           ColumnFlags = 1 << 11
)

// Collation IDs that MySQL and MariaDB clients both know. Clients use a column's
// collation only to choose its character set.
const (
	CollationUTF8   = 45
	CollationBinary = 63
)

// Column describes one column of a result set.
type Column struct {
	Database      string
	Table         string
	OriginalTable string
	Name          string
	OriginalName  string
	// MaxLength is the longest text form of a value, in bytes.
	MaxLength   uint32
	CollationID uint16
	Flags       ColumnFlags
	Type        ColumnType
	// Scale is the number of fractional digits; 31 means that it is not fixed.
	Scale uint8
}

// LabelField selects one of the names in a column's description.
type LabelField uint8

// The fields that can carry a label, in the order in which they are sent.
const (
	LabelNone LabelField = iota
	LabelCatalog
	LabelDatabase
	LabelTable
)

// Label is text that is appended to one name of every column of a result set.
type Label struct {
	Field  LabelField
	Suffix []byte
}

// writeColumns describes the parameters or the result of a prepared statement.
func (conn *Conn) writeColumns(columns []Column) {
	for index := range columns {
		conn.writeColumn(&columns[index], Label{})
	}
	if len(columns) > 0 {
		conn.writeEOF()
	}
}

// writeColumn returns the offset of the label's suffix in the output.
func (conn *Conn) writeColumn(column *Column, label Label) (suffixOffset int) {
	const fixedFieldsSize = 12
	conn.beginPacket()
	output := conn.output
	for position, name := range [...]string{"def", column.Database, column.Table, column.OriginalTable, column.Name, column.OriginalName} {
		name, _ = conn.ResultEncoding.encodeText(name)
		if label.Field != LabelField(position+1) {
			output = appendLengthPrefixed(output, name)
			continue
		}
		output = append(appendLength(output, uint64(len(name)+len(label.Suffix))), name...)
		suffixOffset = len(output)
		output = append(output, label.Suffix...)
	}
	collationID, maxLength := column.CollationID, column.MaxLength
	if conn.HasBinaryResults {
		collationID = CollationBinary
	} else if conn.ResultEncoding == EncodingLatin1 && collationID != CollationBinary {
		collationID, maxLength = collationLatin1, maxLength/utf8.UTFMax
	}
	output = appendFixed(append(output, fixedFieldsSize), uint64(collationID), 2)
	output = appendFixed(output, uint64(maxLength), 4)
	output = appendFixed(append(output, byte(column.Type)), uint64(column.Flags), 2)
	conn.output = append(output, column.Scale, 0, 0)
	conn.endPacket()
	return suffixOffset
}
