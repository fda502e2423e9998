// Package rowjson defines how the change feed, audit reports and SQL history show a row: as an object
// that maps column names to strings or null. No parser rounds a BIGINT or a DECIMAL in a string.
package rowjson

import (
	"encoding/json"
	"slices"

	"github.com/vinterhall/vinterdb/proof/table"
)

// Formatter reuses its buffers between rows. The zero value is ready, and is not safe for concurrent use.
type Formatter struct {
	// OpenValue decrypts a confidential value, or returns the reason why that is impossible. If it is nil, the reason is "not_disclosed".
	OpenValue      func(schema *table.Schema, ordinal int, sealed table.Value) (value table.Value, reason string, err error)
	OmitsHiddenKey bool

	values []table.Value
	text   []byte
}

// AppendObject appends an encoded row as a JSON object with all columns, in their order. A binary string is 0x and
// hexadecimal digits. A confidential value that cannot be decrypted is the object {"unreadable": reason}.
func (formatter *Formatter) AppendObject(buffer []byte, schema *table.Schema, row []byte) ([]byte, error) {
	separator := byte('{')
	err := formatter.VisitValues(schema, row, func(column *table.Column, value table.Value, unreadableReason string) {
		buffer, separator = append(AppendString(append(buffer, separator), column.Name), ':'), ','
		switch {
		case unreadableReason != "":
			buffer = append(AppendString(append(buffer, `{"unreadable":`...), unreadableReason), '}')
		case value.IsNull():
			buffer = append(buffer, "null"...)
		default:
			formatter.text = column.Type.AppendPrintableText(formatter.text[:0], value)
			buffer = AppendString(buffer, formatter.text)
		}
	})
	return append(buffer, '}'), err
}

// VisitValues calls visit for each column that AppendObject shows. value is valid only if unreadableReason is empty.
func (formatter *Formatter) VisitValues(schema *table.Schema, row []byte, visit func(column *table.Column, value table.Value, unreadableReason string)) (err error) {
	formatter.values = slices.Grow(formatter.values[:0], len(schema.Columns))[:len(schema.Columns)]
	if err := schema.DecodeRow(formatter.values, row); err != nil {
		return err
	}
	for ordinal, value := range formatter.values {
		column, reason := &schema.Columns[ordinal], ""
		if column.Hidden && (formatter.OmitsHiddenKey || schema.IsCellColumn(column.ID)) {
			continue
		} else if value.IsSealed() && formatter.OpenValue == nil {
			reason = "not_disclosed"
		} else if value.IsSealed() {
			if value, reason, err = formatter.OpenValue(schema, ordinal, value); err != nil {
				return err
			}
		}
		visit(column, value, reason)
	}
	return nil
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
