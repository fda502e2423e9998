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
	return timeline.EncodeKeysWith(func(schema *table.Schema) ([]byte, error) { return EncodeKey(schema, texts) })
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

// EncodeKey is EncodeKeys for one table.
func EncodeKey(schema *table.Schema, texts []string) (key []byte, err error) {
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
	return matchKeyColumns(replaced, successor, (*table.Type).CanWidenTo)
}

func matchKeyColumns(replaced, successor *table.Schema, matchTypes func(oldType, newType *table.Type) bool) bool {
	return slices.EqualFunc(replaced.PrimaryKey, successor.PrimaryKey, func(oldID, newID table.ColumnID) bool {
		return oldID == newID && matchTypes(&replaced.GetColumn(oldID).Type, &successor.GetColumn(newID).Type)
	})
}

// ListKeyChanges returns the operations for which CanChangeKeys holds.
func (timeline *Timeline) ListKeyChanges() []Change {
	return slices.DeleteFunc(slices.Clone(timeline.events), func(event Change) bool { return !event.CanChangeKeys() })
}

// CanChangeKeys reports whether change is a rewrite after which a row can have a primary key with another
// text. The list of one key does not follow such a row.
func (change *Change) CanChangeKeys() bool {
	return change.IsRewrite && change.OldSchema != nil && change.Schema != nil &&
		!matchKeyColumns(change.OldSchema, change.Schema, func(oldType, newType *table.Type) bool {
			return oldType.CanWidenTo(newType) || oldType.IsInteger() && (newType.IsInteger() || newType.IsCharacterString())
		})
}

// ConvertsKeysByText reports whether a rewrite keeps the key's columns and converts each value as it would its
// text. A key that has a row both before and after the rewrite then has the same row.
func (change *Change) ConvertsKeysByText() bool {
	numberedKinds := []table.TypeKind{table.TypeEnum, table.TypeSet, table.TypeBit}
	return matchKeyColumns(change.OldSchema, change.Schema, func(oldType, newType *table.Type) bool {
		return !slices.Contains(numberedKinds, oldType.Kind) && !slices.Contains(numberedKinds, newType.Kind) && oldType.IsBinaryString() == newType.IsBinaryString()
	})
}

// changesKeySpelling reports whether change is an update to another primary key that is equal under its collation.
func (change *Change) changesKeySpelling() (bool, error) {
	if change.Operation != OperationUpdate {
		return false, nil
	}
	schema := change.Schema
	for _, ordinal := range schema.GetIndex(table.PrimaryIndex).Ordinals() {
		if !schema.Columns[ordinal].Type.IsCharacterString() {
			continue
		}
		oldValue, oldErr := schema.DecodeValue(change.OldRow, ordinal)
		newValue, newErr := schema.DecodeValue(change.Row, ordinal)
		if err := cmp.Or(oldErr, newErr); err != nil || oldValue.Text() != newValue.Text() {
			return true, err
		}
	}
	return false, nil
}
