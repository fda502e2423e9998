package changefeed

import (
	"encoding/json"
	"slices"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/proof/table"
)

func formatRow(schema *table.Schema, row []byte) (json.RawMessage, error) {
	if row == nil {
		return nil, nil
	}
	values := make([]table.Value, len(schema.Columns))
	if err := schema.DecodeRow(values, row); err != nil {
		return nil, err
	}
	var text []byte
	object, separator := make([]byte, 0, 2*len(row)+16*len(values)), byte('{')
	for ordinal, value := range values {
		column := &schema.Columns[ordinal]
		object, separator = append(appendJSONString(append(object, separator), []byte(column.Name)), ':'), ','
		if value.IsNull() {
			object = append(object, "null"...)
		} else {
			text = audit.AppendValue(text[:0], &column.Type, value)
			object = appendJSONString(object, text)
		}
	}
	return append(object, '}'), nil
}

func appendJSONString(buffer, text []byte) []byte {
	if slices.ContainsFunc(text, func(character byte) bool {
		return character < ' ' || character > '~' || character == '"' || character == '\\'
	}) {
		escaped, _ := json.Marshal(string(text)) // encoding a string cannot fail
		return append(buffer, escaped...)
	}
	return append(append(append(buffer, '"'), text...), '"')
}
