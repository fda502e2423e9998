package ddl

import (
	"cmp"
	"fmt"
	"slices"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

func (editor *tableEditor) findCheck(name string) int {
	return slices.IndexFunc(editor.schema.Checks, func(check table.Check) bool { return isSameName(check.Name, name) })
}

func (editor *tableEditor) findForeignKey(name string) int {
	return slices.IndexFunc(editor.schema.ForeignKeys, func(key table.ForeignKey) bool { return isSameName(key.Name, name) })
}

// chooseConstraintName returns name, or MySQL's generated name if it is empty.
func (editor *tableEditor) chooseConstraintName(name, infix string, find func(string) int) (string, error) {
	if find(name) >= 0 {
		return "", sqlerror.NewError(sqlerror.CodeDuplicateConstraintName, "Duplicate constraint name '%s'", name)
	}
	for number := 1; name == "" || find(name) >= 0; number++ {
		name = fmt.Sprintf("%.54s_%s_%d", editor.schema.Name, infix, number)
	}
	return name, nil
}

func (editor *tableEditor) addConstraint(constraint *ast.ConstraintDefinition) error {
	if definition, isForeignKey := constraint.Details.(*ast.ForeignKeyDefinition); isForeignKey {
		return editor.addForeignKey(constraint.Name, definition)
	}
	return editor.addCheck(constraint.Name, constraint.Details.(*ast.CheckConstraintDefinition).Expr)
}

func (editor *tableEditor) dropConstraint(constraint *ast.ConstraintDefinition) error {
	schema := editor.schema
	_, isCheck := constraint.Details.(*ast.CheckConstraintDefinition)
	_, isForeignKey := constraint.Details.(*ast.ForeignKeyDefinition)
	if position := editor.findCheck(constraint.Name); position >= 0 && !isForeignKey {
		schema.Checks = slices.Delete(schema.Checks, position, position+1)
	} else if position := editor.findForeignKey(constraint.Name); position >= 0 && !isCheck {
		schema.ForeignKeys = slices.Delete(schema.ForeignKeys, position, position+1)
	} else if position := editor.findIndex(constraint.Name); position >= 0 && constraint.Details == nil && schema.Indexes[position].Unique {
		schema.Indexes = slices.Delete(schema.Indexes, position, position+1)
	} else {
		return newCannotDropError(constraint.Name)
	}
	return nil
}

var referentialActions = map[ast.ReferenceAction]table.ReferentialAction{
	ast.Restrict: table.ActionRestrict, ast.NoAction: table.ActionNoAction, ast.Cascade: table.ActionCascade, ast.SetNull: table.ActionSetNull,
}

// foreignKeyDefinition is a foreign key by names instead of IDs.
type foreignKeyDefinition struct {
	name                   string
	parent                 Name
	columns, parentColumns []string
	onDelete, onUpdate     table.ReferentialAction
	isUnvalidated          bool
}

func listNames(columns ast.Columns) []string {
	names := make([]string, len(columns))
	for index, column := range columns {
		names[index] = column.String()
	}
	return names
}

func resolveColumns(schema *table.Schema, names []string) ([]table.ColumnID, error) {
	ids := make([]table.ColumnID, len(names))
	for index, name := range names {
		ordinal := schema.FindOrdinal(name)
		if ordinal < 0 || schema.Columns[ordinal].Hidden {
			return nil, sqlerror.NewError(sqlerror.CodeUnknownKeyColumn, "Key column '%s' doesn't exist in table '%s'", name, schema.Name)
		}
		ids[index] = schema.Columns[ordinal].ID
	}
	return ids, nil
}

func (editor *tableEditor) addForeignKey(name string, clause *ast.ForeignKeyDefinition) error {
	schema := editor.schema
	if clause.OnDelete == ast.SetDefault || clause.OnUpdate == ast.SetDefault {
		return sqlerror.NewNotSupportedError("the referential action SET DEFAULT")
	}
	parentName, nameErr := QualifyName(clause.ReferencedTable, schema.Database)
	definition := foreignKeyDefinition{
		name: name, parent: parentName, columns: listNames(clause.Source), parentColumns: listNames(clause.ReferencedColumns),
		onDelete: referentialActions[clause.OnDelete], onUpdate: referentialActions[clause.OnUpdate],
	}
	columns, err := resolveColumns(schema, definition.columns)
	if err = cmp.Or(nameErr, err, editor.User.CheckPrivileges(account.References, account.NewScope(parentName.Database, parentName.Table))); err != nil {
		return err
	}
	if FindIndexOn(schema, columns) == nil {
		index := indexDefinition{name: cmp.Or(name, clause.Index)}
		for _, column := range clause.Source {
			index.fields = append(index.fields, &ast.IndexField{Column: column})
		}
		if err := editor.addIndex(index); err != nil {
			return err
		}
		if err := schema.Finalize(); err != nil {
			return err
		}
	}
	key := table.ForeignKey{Columns: columns, OnDelete: definition.onDelete, OnUpdate: definition.onUpdate}
	key.Name, err = editor.chooseConstraintName(name, "ibfk", editor.findForeignKey)
	if err == nil {
		err = editor.completeForeignKey(&key, definition)
	}
	schema.ForeignKeys = append(schema.ForeignKeys, key)
	return err
}

// completeForeignKey sets the parent side of a new key.
func (editor *tableEditor) completeForeignKey(key *table.ForeignKey, definition foreignKeyDefinition) error {
	if editor.DefersForeignKeys && !editor.isOwnName(definition.parent) && !editor.isNameTaken(definition.parent) {
		definition.storeParentName(key)
		return nil
	}
	key.IsUnvalidated = editor.DefersForeignKeys
	return editor.linkForeignKey(key, definition.parent, definition.parentColumns)
}

func (editor *tableEditor) isOwnName(name Name) bool {
	return isSameName(name.String(), getName(editor.schema).String())
}

// linkForeignKey gives key the IDs of an existing parent.
func (editor *tableEditor) linkForeignKey(key *table.ForeignKey, parentName Name, parentColumns []string) (err error) {
	parent := editor.schema
	if !editor.isOwnName(parentName) {
		if parent, err = FindSchema(editor.Catalog, parentName); err != nil {
			return err
		}
	}
	key.ParentTable, key.AbsentParent = parent.ID, nil
	key.ParentColumns, err = resolveColumns(parent, parentColumns)
	if err != nil {
		return err
	}
	if len(key.ParentColumns) != len(key.Columns) || FindUniqueIndexOn(parent, key.ParentColumns) == nil {
		return sqlerror.NewError(sqlerror.CodeMissingReferencedIndex, "The foreign key '%s' must refer to a whole primary key or unique index of table '%s'", key.Name, parent.Name)
	}
	return nil
}
