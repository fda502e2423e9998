package changefeed

import (
	"encoding/base64"
	"encoding/binary"
	"slices"
	"strconv"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/rowjson"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Columns have the representations of Debezium's MySQL connector with decimal.handling.mode=string, and otherwise its defaults.

const millisecondScale = 3

// appendRow is rowjson.Formatter.AppendObject. It omits an unreadable value, which no type of Kafka Connect could describe.
func (encoder *debeziumEncoder) appendRow(formatter *rowjson.Formatter, buffer []byte, schema *table.Schema, row []byte) ([]byte, error) {
	separator := byte('{')
	err := formatter.VisitValues(schema, row, func(column *table.Column, value table.Value, unreadableReason string) {
		if unreadableReason == "" {
			buffer, separator = append(rowjson.AppendString(append(buffer, separator), column.Name), ':'), ','
			buffer = appendDebeziumValue(buffer, &column.Type, value)
		} else if !slices.Contains(encoder.unreadable, column.Name) {
			encoder.unreadable = append(encoder.unreadable, column.Name)
		}
	})
	return append(buffer, '}'), err
}

func appendDebeziumValue(buffer []byte, columnType *table.Type, value table.Value) []byte {
	var scratch [96]byte
	switch kind := columnType.Kind; {
	case value.IsNull():
		return append(buffer, "null"...)
	case columnType.IsInteger():
		return columnType.AppendText(buffer, value)
	case kind == table.TypeYear:
		return strconv.AppendUint(buffer, value.Uint(), 10)
	case kind == table.TypeFloat:
		return strconv.AppendFloat(buffer, value.Float64(), 'g', -1, 32)
	case kind == table.TypeDouble:
		return strconv.AppendFloat(buffer, value.Float64(), 'g', -1, 64)
	case kind == table.TypeDate:
		return strconv.AppendInt(buffer, value.Int()/(24*time.Hour).Microseconds(), 10)
	case kind == table.TypeDatetime && columnType.Scale <= millisecondScale:
		return strconv.AppendInt(buffer, value.Int()/1000, 10)
	case kind == table.TypeDatetime || kind == table.TypeTime:
		return strconv.AppendInt(buffer, value.Int(), 10)
	case kind == table.TypeTimestamp:
		return append(time.UnixMicro(value.Int()).UTC().AppendFormat(append(buffer, '"'), time.RFC3339Nano), '"')
	case kind == table.TypeBit && columnType.Length == 1:
		return strconv.AppendBool(buffer, value.Uint() == 1)
	case kind == table.TypeBit:
		return appendBase64(buffer, binary.LittleEndian.AppendUint64(scratch[:0], value.Uint())[:(columnType.Length+7)/8])
	case columnType.IsBinaryString():
		return appendBase64(buffer, value.Bytes())
	}
	return rowjson.AppendString(buffer, columnType.AppendText(scratch[:0], value))
}

func appendBase64(buffer, content []byte) []byte {
	return append(base64.StdEncoding.AppendEncode(append(buffer, '"'), content), '"')
}

// connectSchema is a schema of Kafka Connect, in the form of its JSON converter.
type connectSchema struct {
	Type       string            `json:"type"`
	Fields     []connectSchema   `json:"fields,omitempty"`
	Items      *connectSchema    `json:"items,omitempty"`
	IsOptional bool              `json:"optional"`
	Name       string            `json:"name,omitempty"`
	Parameters map[string]string `json:"parameters,omitempty"`
	Field      string            `json:"field,omitempty"`
}

func describeEnvelope(schema *table.Schema) connectSchema {
	prefix := "vinterdb." + schema.Database + "." + schema.Name
	before := connectSchema{Type: "struct", IsOptional: true, Name: prefix + ".Value", Field: "before"}
	for _, column := range schema.Columns {
		if !schema.IsCellColumn(column.ID) {
			field := describeType(&column.Type)
			field.Field, field.IsOptional = column.Name, column.Nullable || !schema.IsPublicColumn(column.ID)
			before.Fields = append(before.Fields, field)
		}
	}
	after := before
	after.Field = "after"
	return connectSchema{Type: "struct", Name: prefix + ".Envelope", Fields: []connectSchema{
		before, after, sourceSchema, {Type: "string", Field: "op"}, {Type: "int64", IsOptional: true, Field: "ts_ms"},
	}}
}

var sourceSchema = connectSchema{Type: "struct", Name: "vinterdb.Source", Field: "source", Fields: []connectSchema{
	{Type: "string", Field: "cursor"}, {Type: "string", Field: "connector"}, {Type: "string", Field: "name"},
	{Type: "string", Field: "db"}, {Type: "string", Field: "table"}, {Type: "array", Items: &connectSchema{Type: "string"}, Field: "primary_key"},
	{Type: "int64", Field: "ts_ms"}, {Type: "int64", Field: "ts_us"}, {Type: "string", Field: "snapshot"}, {Type: "int64", Field: "height"},
	{Type: "int64", IsOptional: true, Field: "position"}, {Type: "string", IsOptional: true, Field: "party"},
	{Type: "string", IsOptional: true, Field: "user"}, {Type: "string", IsOptional: true, Field: "transaction_hash"},
	{Type: "boolean", IsOptional: true, Field: "imported"}, {Type: "array", Items: &connectSchema{Type: "string"}, IsOptional: true, Field: "unreadable"},
}}

// connectTypes has the kinds of columns that are not plain strings, without the exceptions of describeType.
var connectTypes = map[table.TypeKind]connectSchema{
	table.TypeTinyInt: {Type: "int16"}, table.TypeSmallInt: {Type: "int16"}, table.TypeMediumInt: {Type: "int32"}, table.TypeInt: {Type: "int32"},
	table.TypeBigInt: {Type: "int64"}, table.TypeFloat: {Type: "float"}, table.TypeDouble: {Type: "double"},
	table.TypeBinary: {Type: "bytes"}, table.TypeVarBinary: {Type: "bytes"}, table.TypeBlob: {Type: "bytes"}, table.TypeBit: {Type: "boolean"},
	table.TypeDate: {Type: "int32", Name: "io.debezium.time.Date"}, table.TypeTime: {Type: "int64", Name: "io.debezium.time.MicroTime"},
	table.TypeDatetime: {Type: "int64", Name: "io.debezium.time.Timestamp"}, table.TypeTimestamp: {Type: "string", Name: "io.debezium.time.ZonedTimestamp"},
	table.TypeYear: {Type: "int32", Name: "io.debezium.time.Year"}, table.TypeJSON: {Type: "string", Name: "io.debezium.data.Json"},
}

func describeType(columnType *table.Type) connectSchema {
	described, isListed := connectTypes[columnType.Kind]
	switch kind := columnType.Kind; {
	case !isListed:
		described.Type = "string"
	case kind == table.TypeSmallInt && columnType.Unsigned:
		described.Type = "int32"
	case kind == table.TypeInt && columnType.Unsigned:
		described.Type = "int64"
	case kind == table.TypeDatetime && columnType.Scale > millisecondScale:
		described.Name = "io.debezium.time.MicroTimestamp"
	case kind == table.TypeBit && columnType.Length > 1:
		return connectSchema{Type: "bytes", Name: "io.debezium.data.Bits", Parameters: map[string]string{"length": strconv.Itoa(int(columnType.Length))}}
	}
	return described
}
