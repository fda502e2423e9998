package history

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/proof/table"
)

// Keys holds the encoding of one primary key in each table of a timeline that can have that key.
type Keys map[table.ID][]byte

// EncodeKeys parses the values of a primary key, in printable text form, for each table. So the history of
// a key continues when its type changes. It fails only if no table can have the key.
func (timeline *Timeline) EncodeKeys(texts []string) (Keys, error) {
	return timeline.EncodeKeysWith(func(schema *table.Schema) ([]byte, error) { return encodeKey(schema, texts) })
}

// EncodeKeysWith is EncodeKeys for values that encode converts.
func (timeline *Timeline) EncodeKeysWith(encode func(*table.Schema) ([]byte, error)) (Keys, error) {
	keys := Keys{}
	var newestErr error
	for _, span := range timeline.ListTables() {
		key, err := encode(span.Schema)
		if err == nil {
			keys[span.Schema.ID] = key
		}
		newestErr = cmp.Or(err, newestErr)
	}
	if len(keys) == 0 && newestErr != nil {
		return nil, newestErr
	}
	return keys, nil
}

func encodeKey(schema *table.Schema, texts []string) (key []byte, err error) {
	if len(texts) != len(schema.PrimaryKey) {
		return nil, fmt.Errorf("%d key values for the %d columns of the primary key", len(texts), len(schema.PrimaryKey))
	}
	for position, id := range schema.PrimaryKey {
		column := schema.GetColumn(id)
		value, err := column.Type.ParsePrintableText(texts[position])
		if err != nil {
			return nil, fmt.Errorf("key value %q for column %q of type %s: %w", texts[position], column.Name, column.Type, err)
		}
		key = column.Type.AppendKeyValue(key, value)
	}
	return key, nil
}

// FormatKeyValues returns the primary key of a decoded row, as EncodeKeys takes it.
func FormatKeyValues(schema *table.Schema, values []table.Value) (texts []string) {
	for _, ordinal := range schema.GetIndex(table.PrimaryIndex).Ordinals() {
		texts = append(texts, string(schema.Columns[ordinal].Type.AppendPrintableText(nil, values[ordinal])))
	}
	return texts
}

// HaveEqualKeyEncoding reports whether an encoded primary key has the same meaning in a replaced
// table as in its successor.
func HaveEqualKeyEncoding(replaced, successor *table.Schema) bool {
	return slices.EqualFunc(replaced.PrimaryKey, successor.PrimaryKey, func(oldID, newID table.ColumnID) bool {
		return oldID == newID && replaced.GetColumn(oldID).Type.CanWidenTo(&successor.GetColumn(newID).Type)
	})
}
