package ddl

import (
	"cmp"
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

func newColumnInUseError(columnName, constraintName string) error {
	return sqlerror.NewError(sqlerror.CodeColumnInUse, "Cannot drop column '%s': '%s' needs it", columnName, constraintName)
}

// removeFromKeys also drops the keys that have no other column. It never narrows a unique key, which
// would silently make a stricter constraint.
func (editor *tableEditor) removeFromKeys(column *table.Column) error {
	schema, id := editor.schema, column.ID
	if slices.Equal(schema.PrimaryKey, []table.ColumnID{id}) {
		schema.PrimaryKey = nil
	} else if slices.Contains(schema.PrimaryKey, id) {
		return newColumnInUseError(column.Name, "PRIMARY")
	}
	for position := range schema.Indexes {
		index := &schema.Indexes[position]
		if offset := slices.Index(index.Columns, id); offset >= 0 && index.Unique && len(index.Columns) > 1 {
			return newColumnInUseError(column.Name, index.Name)
		} else if offset >= 0 {
			index.Columns = slices.Delete(index.Columns, offset, offset+1)
			if index.PrefixLengths != nil {
				index.PrefixLengths = slices.Delete(index.PrefixLengths, offset, offset+1)
			}
		}
	}
	schema.Indexes = slices.DeleteFunc(schema.Indexes, func(index table.Index) bool { return len(index.Columns) == 0 })
	return nil
}

func addsColumn(clauses []*ast.DDL, name ast.ColIdent) bool {
	return slices.ContainsFunc(clauses, func(clause *ast.DDL) bool {
		return strings.EqualFold(clause.ColumnAction, ast.AddStr) && isSameName(clause.TableSpec.Columns[0].Name.String(), name.String())
	})
}

// transferKeys gives the keys of each dropped column of current to the added column of its name, as MySQL does.
// Such an index gets a new ID, so that replay builds it again.
func (editor *tableEditor) transferKeys(current *table.Schema) {
	schema := editor.schema
	editor.replaceDroppedColumns(current, schema.PrimaryKey)
	var transferred []table.Index
	schema.Indexes = slices.DeleteFunc(schema.Indexes, func(index table.Index) bool {
		isChanged := editor.replaceDroppedColumns(current, index.Columns)
		if isChanged {
			transferred = append(transferred, index)
		}
		return isChanged
	})
	for _, index := range transferred {
		editor.addRequiredPrefixes(current, &index)
		schema.AddIndex(index)
	}
}

// addRequiredPrefixes indexes each added BLOB or TEXT column by the length of the dropped column of its name.
func (editor *tableEditor) addRequiredPrefixes(current *table.Schema, index *table.Index) {
	// For a dropped number, MySQL takes its storage size, which makes nearly all text a duplicate.
	const defaultPrefixLength = 255
	for _, column := range editor.schema.Columns {
		position := slices.Index(index.Columns, column.ID)
		if position < 0 || !isBlob(&column) || current.GetColumn(column.ID) != nil {
			continue
		}
		length := uint16(defaultPrefixLength)
		if dropped := current.GetColumn(current.GetIndex(index.ID).Columns[position]); dropped.Type.ValueKind() == table.KindString && !isBlob(dropped) {
			length = uint16(min(dropped.Type.Length, table.MaxKeyLength))
		}
		if index.PrefixLengths == nil {
			index.PrefixLengths = make([]uint16, len(index.Columns))
		}
		index.PrefixLengths[position] = cmp.Or(index.PrefixLengths[position], length)
	}
}

func (editor *tableEditor) replaceDroppedColumns(current *table.Schema, ids []table.ColumnID) (isChanged bool) {
	columns := editor.schema.Columns
	for position, id := range ids {
		if slices.ContainsFunc(columns, func(column table.Column) bool { return column.ID == id }) {
			continue
		}
		if ordinal := editor.schema.FindOrdinal(current.GetColumn(id).Name); ordinal >= 0 {
			ids[position], isChanged = columns[ordinal].ID, true
		}
	}
	return isChanged
}
