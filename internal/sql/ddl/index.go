package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

var errSpecialIndex = sqlerror.NewNotSupportedError("FULLTEXT, SPATIAL and VECTOR indexes")

type indexDefinition struct {
	name                             string // empty for a generated name
	isPrimary, isUnique, ifNotExists bool
	fields                           []*ast.IndexField
	options                          []*ast.IndexOption
}

// findIndex returns the position of a secondary index in the schema, or -1.
func (editor *tableEditor) findIndex(name string) int {
	return slices.IndexFunc(editor.schema.Indexes, func(index table.Index) bool { return isSameName(index.Name, name) })
}

func (editor *tableEditor) isIndexNameTaken(name string) bool {
	return editor.findIndex(name) >= 0 || isSameName(name, ast.PrimaryStr)
}

func newDuplicateIndexError(name string) *sqlerror.Error {
	return sqlerror.NewError(sqlerror.CodeDuplicateIndexName, "Duplicate key name '%s'", name)
}

func (editor *tableEditor) addIndex(definition indexDefinition) error {
	index := table.Index{Name: definition.name, Unique: definition.isUnique}
	for _, field := range definition.fields {
		if err := editor.appendIndexField(&index, field); err != nil {
			return err
		}
	}
	if definition.isPrimary {
		return editor.setPrimaryKey(index)
	}
	for _, option := range definition.options {
		if strings.EqualFold(option.Name, "comment") {
			index.Comment = string(option.Value.Val)
		}
	}
	if index.Name == "" {
		index.Name = definition.fields[0].Column.String()
		for suffix := 2; editor.isIndexNameTaken(index.Name); suffix++ {
			index.Name = fmt.Sprintf("%s_%d", definition.fields[0].Column.String(), suffix)
		}
	} else if editor.isIndexNameTaken(index.Name) {
		return editor.tolerateIf(definition.ifNotExists, newDuplicateIndexError(index.Name))
	}
	editor.schema.AddIndex(index)
	return nil
}

func (editor *tableEditor) appendIndexField(index *table.Index, field *ast.IndexField) error {
	if field.Expression != nil {
		return sqlerror.NewNotSupportedError("indexes on expressions")
	}
	column, err := editor.findColumn(field.Column)
	if err != nil {
		return sqlerror.NewError(sqlerror.CodeUnknownKeyColumn, "Key column '%s' doesn't exist in table", field.Column.String())
	}
	var prefixLength uint64
	if field.Length != nil {
		if prefixLength, err = strconv.ParseUint(string(field.Length.Val), 10, 16); err != nil || prefixLength == 0 || prefixLength > table.MaxKeyLength {
			return sqlerror.NewError(sqlerror.CodeKeyTooLong, "The prefix length of column '%s' must be between 1 and %d", column.Name, table.MaxKeyLength)
		}
	}
	if prefixLength == uint64(column.Type.Length) && !isBlob(column) {
		prefixLength = 0
	}
	if strings.EqualFold(field.Order, ast.DescScr) {
		editor.Notes = append(editor.Notes, sqlerror.NewNotSupportedError("descending indexes; column '%s' is indexed in ascending order", column.Name))
	}
	index.Columns, index.PrefixLengths = append(index.Columns, column.ID), append(index.PrefixLengths, uint16(prefixLength))
	return nil
}

func (editor *tableEditor) isHiddenKey(column table.Column) bool {
	return column.Hidden && !editor.schema.IsCellColumn(column.ID)
}

func (editor *tableEditor) hasDeclaredPrimaryKey() bool {
	return len(editor.schema.PrimaryKey) > 0 && !slices.ContainsFunc(editor.schema.Columns, editor.isHiddenKey)
}

func (editor *tableEditor) setPrimaryKey(index table.Index) error {
	if editor.hasDeclaredPrimaryKey() {
		return sqlerror.NewError(sqlerror.CodeMultiplePrimaryKeys, "Multiple primary key defined")
	}
	if slices.Max(index.PrefixLengths) > 0 {
		return sqlerror.NewNotSupportedError("prefix lengths in a primary key")
	}
	editor.schema.PrimaryKey, editor.schema.Columns = index.Columns, slices.DeleteFunc(editor.schema.Columns, editor.isHiddenKey)
	return nil
}

// changeIndex accepts DISABLE KEYS and ENABLE KEYS, which InnoDB does not act on either.
func (editor *tableEditor) changeIndex(clause *ast.IndexSpec, isConditional bool) error {
	name, kind := clause.ToName.String(), strings.ToLower(clause.Type)
	switch strings.ToLower(clause.Action) {
	case ast.CreateStr:
		if kind != "" && kind != ast.PrimaryStr && kind != ast.UniqueStr {
			return errSpecialIndex
		}
		editor.indexes = append(editor.indexes, indexDefinition{
			name: name, isPrimary: kind == ast.PrimaryStr, isUnique: kind == ast.UniqueStr, ifNotExists: isConditional,
			fields: clause.Fields, options: clause.Options,
		})
	case ast.DropStr:
		if position := editor.findIndex(name); position >= 0 {
			editor.schema.Indexes = slices.Delete(editor.schema.Indexes, position, position+1)
		} else if name = cmp.Or(name, "PRIMARY"); isSameName(name, ast.PrimaryStr) && editor.hasDeclaredPrimaryKey() {
			editor.schema.PrimaryKey = nil
		} else {
			return editor.tolerateIf(isConditional, newCannotDropError(name))
		}
	case ast.RenameStr:
		position := editor.findIndex(clause.FromName.String())
		if position < 0 {
			return sqlerror.NewError(sqlerror.CodeUnknownIndex, "Key '%s' doesn't exist in table '%s'", clause.FromName.String(), editor.schema.Name)
		}
		if editor.isIndexNameTaken(name) && editor.findIndex(name) != position {
			return newDuplicateIndexError(name)
		}
		editor.schema.Indexes[position].Name = name
	}
	return nil
}

// FindIndexOn returns an index that starts with the whole values of columns, or nil.
func FindIndexOn(schema *table.Schema, columns []table.ColumnID) *table.Index {
	return findIndexWhere(schema, func(index *table.Index) bool {
		return len(index.Columns) >= len(columns) && slices.Equal(index.Columns[:len(columns)], columns)
	})
}

// FindUniqueIndexOn returns a primary key or unique index on exactly columns, or nil.
func FindUniqueIndexOn(schema *table.Schema, columns []table.ColumnID) *table.Index {
	return findIndexWhere(schema, func(index *table.Index) bool { return index.Unique && slices.Equal(index.Columns, columns) })
}

func findIndexWhere(schema *table.Schema, matches func(*table.Index) bool) *table.Index {
	if primary := schema.GetIndex(table.PrimaryIndex); primary.PrefixLengths == nil && matches(primary) {
		return primary // It saves the allocation of the list.
	}
	for _, index := range schema.ListIndexes() {
		if index.PrefixLengths == nil && matches(index) {
			return index
		}
	}
	return nil
}

// checkRequiredIndexes checks the finalized schema for the indexes that
// AUTO_INCREMENT and both sides of foreign keys need.
func (editor *tableEditor) checkRequiredIndexes() error {
	schema := editor.schema
	for _, column := range schema.Columns {
		if column.AutoIncrement && FindIndexOn(schema, []table.ColumnID{column.ID}) == nil {
			return sqlerror.NewError(sqlerror.CodeWrongAutoIncrementKey, "The AUTO_INCREMENT column '%s' must be the first column of a key", column.Name)
		}
	}
	newNeededError := func(key *table.ForeignKey) error {
		return sqlerror.NewError(sqlerror.CodeIndexNeededByForeignKey, "Cannot drop an index that the foreign key '%s' needs", key.Name)
	}
	for _, key := range schema.ForeignKeys {
		if FindIndexOn(schema, key.Columns) == nil || key.ParentTable == schema.ID && FindUniqueIndexOn(schema, key.ParentColumns) == nil {
			return newNeededError(&key)
		}
	}
	for _, reference := range editor.Catalog.ListReferences(schema.ID) {
		if reference.Child.ID != schema.ID && FindUniqueIndexOn(schema, reference.ForeignKey.ParentColumns) == nil {
			return newNeededError(reference.ForeignKey)
		}
	}
	return nil
}
