package ddl

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// The library does not export the values of ast.ColumnKeyOption.
const (
	columnKeyNone ast.ColumnKeyOption = iota
	columnKeyPrimary
	_ // SPATIAL KEY
	columnKeyUnique
	columnKeyUniqueKey
	columnKeyPlain
)

// tableEditor applies the clauses of CREATE TABLE or ALTER TABLE to a schema that
// is not finalized. Keys and constraints are collected and added at the end,
// because they may name columns that a later clause adds.
type tableEditor struct {
	*planner
	schema      *table.Schema
	indexes     []indexDefinition
	constraints []*ast.ConstraintDefinition
}

func (planner *planner) createTable(tree *ast.DDL) error {
	name, err := planner.authorizeNewName(tree.Table, account.Create)
	if err != nil {
		return err
	}
	editor := &tableEditor{planner: planner}
	switch {
	case planner.isNameTaken(name) && !planner.isRecreation:
		return planner.tolerateIf(tree.IfNotExists, newExistsError(name))
	case tree.OptSelect != nil:
		return sqlerror.NewNotSupportedError("CREATE TABLE ... SELECT; use CREATE TABLE and then INSERT ... SELECT")
	case tree.OptLike != nil:
		err = editor.copyDefinition(tree.OptLike.LikeTables[0])
	default:
		editor.schema = &table.Schema{Collation: planner.Catalog.FindDatabase(name.Database).Collation}
		err = editor.applyDefinition(tree.TableSpec)
	}
	if err != nil {
		return err
	}
	editor.schema.Database, editor.schema.Name, editor.schema.Owner = name.Database, name.Table, planner.Party
	planner.addCommand(txbody.CreateTable{Schema: editor.schema, NextAutoIncrement: editor.getAtomicAutoIncrement()})
	if err := editor.finishSchema(); err != nil {
		return err
	}
	return editor.checkDefinition(nil)
}

// copyDefinition implements CREATE TABLE ... LIKE, which copies no foreign keys, and of the policy only the confidential columns.
func (editor *tableEditor) copyDefinition(sourceName ast.TableName) error {
	name, err := editor.authorizeName(sourceName, account.Select)
	if err != nil {
		return err
	}
	source, err := FindSchema(editor.Catalog, name)
	if err != nil {
		return err
	}
	editor.schema, editor.CopiedSchema = source.Clone(), source
	editor.schema.ID, editor.schema.Version, editor.schema.ForeignKeys, editor.schema.Policy = 0, 0, nil, copyConfidentialRules(editor.schema.Policy)
	return editor.recompileChecks(&table.Schema{}) // The source's compiled forms may differ from their text.
}

func (editor *tableEditor) applyDefinition(definition *ast.TableSpec) (err error) {
	var characterSet, collation string
	for _, option := range definition.TableOpts {
		switch name := strings.ToUpper(option.Name); {
		case name == "CHARACTER SET":
			characterSet = option.Value
		case name == "COLLATE":
			collation = option.Value
		case name == "COMMENT":
			editor.schema.Comment = option.Value
		case name == "AUTO_INCREMENT":
			if err := editor.setNextAutoIncrement(option.Value); err != nil {
				return err
			}
		case name == "ENGINE" && !editor.isTemporary && parse.IsMemoryEngine(option.Value):
			return parse.ErrMemoryEngine
		case name != "ENGINE" || !strings.EqualFold(option.Value, "InnoDB"):
			editor.Notes = append(editor.Notes, sqlerror.NewNotSupportedError("the storage option %s=%s; it has no effect", name, option.Value))
		}
	}
	named, err := ResolveCollation(characterSet, collation, editor.schema.Collation)
	editor.schema.Collation = editor.chooseRevision(named, editor.schema.Collation)
	if err != nil {
		return err
	}
	for _, column := range definition.Columns {
		if err := editor.addColumn(column, nil); err != nil {
			return err
		}
	}
	for _, index := range definition.Indexes {
		if index.Info.Fulltext || index.Info.Spatial || index.Info.Vector {
			return errSpecialIndex
		}
		editor.indexes = append(editor.indexes, indexDefinition{
			name: index.Info.Name.String(), isPrimary: index.Info.Primary, isUnique: index.Info.Unique, fields: index.Fields, options: index.Options,
		})
	}
	editor.addConstraints(definition.Constraints...)
	return nil
}

func (editor *tableEditor) setNextAutoIncrement(text string) error {
	next, err := strconv.ParseUint(text, 10, 64)
	if err != nil || next > catalog.MaxAutoIncrement {
		return sqlerror.NewError(sqlerror.CodeOutOfRange, "AUTO_INCREMENT is %s, expected an integer of at most %d", text, catalog.MaxAutoIncrement)
	}
	editor.NextAutoIncrement = max(next, 1)
	return nil
}

// addConstraints skips repetitions, because the parser lists some constraints of a
// column with the table's as well.
func (editor *tableEditor) addConstraints(constraints ...*ast.ConstraintDefinition) {
	for _, constraint := range constraints {
		if constraint != nil && !slices.ContainsFunc(editor.constraints, func(added *ast.ConstraintDefinition) bool { return added.Details == constraint.Details }) {
			editor.constraints = append(editor.constraints, constraint)
		}
	}
}

// defineColumn converts a column and collects the keys and constraints declared with it.
func (editor *tableEditor) defineColumn(definition *ast.ColumnDefinition) (table.Column, error) {
	fields := []*ast.IndexField{{Column: definition.Name}}
	switch definition.Type.KeyOpt {
	case columnKeyNone:
	case columnKeyPrimary, columnKeyPlain:
		editor.indexes = append(editor.indexes, indexDefinition{isPrimary: true, fields: fields})
	case columnKeyUnique, columnKeyUniqueKey:
		editor.indexes = append(editor.indexes, indexDefinition{isUnique: true, fields: fields})
	default:
		return table.Column{}, errSpecialIndex
	}
	editor.addConstraints(definition.Type.Constraint)
	if reference := definition.Type.ForeignKeyDef; reference != nil {
		reference.Source = ast.Columns{definition.Name}
		editor.addConstraints(&ast.ConstraintDefinition{Details: reference})
	}
	return editor.convertColumn(definition, editor.schema.Collation)
}

func (editor *tableEditor) findColumn(name ast.ColIdent) (*table.Column, error) {
	if ordinal := editor.schema.FindOrdinal(name.String()); ordinal >= 0 && !editor.schema.Columns[ordinal].Hidden {
		return &editor.schema.Columns[ordinal], nil
	}
	return nil, sqlerror.NewError(sqlerror.CodeUnknownColumn, "Unknown column '%s' in '%s'", name.String(), editor.schema.Name)
}

func (editor *tableEditor) checkColumnName(name string, owner table.ColumnID) error {
	if ordinal := editor.schema.FindOrdinal(name); ordinal >= 0 && editor.schema.Columns[ordinal].ID != owner {
		return sqlerror.NewError(sqlerror.CodeDuplicateColumn, "Duplicate column name '%s'", name)
	}
	return nil
}

func (editor *tableEditor) addColumn(definition *ast.ColumnDefinition, order *ast.ColumnOrder) error {
	if len(editor.schema.Columns) >= table.MaxColumns {
		return sqlerror.NewError(sqlerror.CodeTooManyColumns, "A table can have at most %d columns", table.MaxColumns)
	}
	column, err := editor.defineColumn(definition)
	if isExistingTable := editor.schema.ID != 0; err == nil && isExistingTable {
		column.Fill, err = editor.computeFill(&column)
	}
	if err = cmp.Or(err, editor.checkColumnName(column.Name, 0)); err != nil {
		return err
	}
	editor.schema.AddColumn(column)
	return editor.moveColumn(column.Name, order)
}

func (editor *tableEditor) moveColumn(name string, order *ast.ColumnOrder) error {
	if order == nil {
		return nil
	}
	schema := editor.schema
	from, to := schema.FindOrdinal(name), 0
	column := schema.Columns[from]
	schema.Columns = slices.Delete(schema.Columns, from, from+1)
	if !order.First {
		if _, err := editor.findColumn(order.AfterColumn); err != nil {
			return err
		}
		to = schema.FindOrdinal(order.AfterColumn.String()) + 1
	}
	schema.Columns = slices.Insert(schema.Columns, to, column)
	return nil
}

func (editor *tableEditor) finishSchema() error {
	schema := editor.schema
	editor.Table = getName(schema)
	if len(editor.indexes) > table.MaxIndexes+1 {
		return sqlerror.NewError(sqlerror.CodeTooManyIndexes, "A table can have at most %d secondary indexes", table.MaxIndexes)
	}
	for _, definition := range editor.indexes {
		if err := editor.addIndex(definition); err != nil {
			return err
		}
	}
	if len(schema.PrimaryKey) == 0 {
		schema.AddHiddenPrimaryKey()
	}
	for ordinal := range schema.Columns {
		column := &schema.Columns[ordinal]
		column.Nullable = column.Nullable && !slices.Contains(schema.PrimaryKey, column.ID)
	}
	if err := editor.finishPolicy(); err != nil {
		return err
	}
	for _, constraint := range editor.constraints {
		if err := editor.addConstraint(constraint); err != nil {
			return err
		}
		if err := schema.Finalize(); err != nil {
			return err
		}
	}
	return editor.checkRequiredIndexes()
}

// finishPolicy finalizes the schema.
func (editor *tableEditor) finishPolicy() error {
	if editor.isTemporary {
		return editor.schema.Finalize()
	} else if definition := editor.statement.Policy; definition != nil || editor.schema.ID == 0 {
		return editor.applyPolicy(cmp.Or(definition, &parse.Policy{}))
	}
	current := editor.Catalog.GetSchema(editor.schema.ID)
	if err := editor.followColumnChanges(current); err != nil {
		return err
	}
	return editor.updateChecksWithText(current)
}
