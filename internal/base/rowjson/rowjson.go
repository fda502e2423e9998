// Package rowjson defines how the change feed, audit reports and SQL history show a row: as an object
// that maps column names to strings or null. No parser rounds a BIGINT or a DECIMAL in a string.
package rowjson

import (
	"encoding/json"
	"iter"
	"slices"

	"github.com/vinterhall/vinterdb/proof/table"
)

// Formatter reuses its buffers between rows. The zero value is ready, and is not safe for concurrent use.
type Formatter struct {
	values []table.Value
	text   []byte
}

// FormatFields yields each column with the text of its value, which is nil for NULL and valid until the
// next one. A binary string is 0x and hexadecimal digits.
func (formatter *Formatter) FormatFields(schema *table.Schema, values []table.Value) iter.Seq2[*table.Column, []byte] {
	return func(yield func(*table.Column, []byte) bool) {
		for ordinal, value := range values {
			var text []byte
			column := &schema.Columns[ordinal]
			if !value.IsNull() {
				text = column.Type.AppendPrintableText(slices.Grow(formatter.text[:0], 1), value) // Not nil even if empty.
				formatter.text = text
			}
			if !yield(column, text) {
				return
			}
		}
	}
}

// AppendObject appends an encoded row as a JSON object with all columns, in their order.
func (formatter *Formatter) AppendObject(buffer []byte, schema *table.Schema, row []byte) ([]byte, error) {
	formatter.values = slices.Grow(formatter.values[:0], len(schema.Columns))[:len(schema.Columns)]
	if err := schema.DecodeRow(formatter.values, row); err != nil {
		return buffer, err
	}
	separator := byte('{')
	for column, text := range formatter.FormatFields(schema, formatter.values) {
		buffer, separator = append(AppendString(append(buffer, separator), column.Name), ':'), ','
		if text == nil {
			buffer = append(buffer, "null"...)
		} else {
			buffer = AppendString(buffer, text)
		}
	}
	return append(buffer, '}'), nil
}

// AppendString appends what json.Marshal returns for text as a string.
func AppendString[Text string | []byte](buffer []byte, text Text) []byte {
	for index := range len(text) {
		const escapedBelow64 uint64 = 1<<' ' - 1 | 1<<'"' | 1<<'&' | 1<<'<' | 1<<'>'
		if character := text[index]; escapedBelow64>>character&1 != 0 || character == '\\' || character > '~' {
			escaped, _ := json.Marshal(string(text)) // Encoding a string cannot fail.
			return append(buffer, escaped...)
		}
	}
	return append(append(append(buffer, '"'), text...), '"')
}
