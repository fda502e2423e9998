package ddl

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

func (planner *planner) alterTable(tree *ast.AlterTable) error {
	required := account.Index
	for _, clause := range tree.Statements {
		if clause.Action == ast.RenameStr && len(tree.Statements) > 1 {
			return sqlerror.NewNotSupportedError("RENAME together with other changes in one ALTER TABLE")
		} else if clause.Action == ast.RenameStr {
			return planner.renameTables(clause)
		} else if clause.IndexSpec == nil || clause.IndexSpec.Type == ast.PrimaryStr {
			required = account.Alter
		}
	}
	name, err := planner.authorizeName(tree.Table, required)
	if err != nil && !planner.allowsKeySwitch(tree) {
		return err
	}
	current, err := FindSchema(planner.Catalog, name)
	if err != nil {
		return err
	}
	editor := &tableEditor{planner: planner, schema: current.Clone()}
	if err := editor.applyClauses(current, tree.Statements); err != nil {
		return err
	}
	if err := editor.finishSchema(); err != nil {
		return err
	}
	editor.keepEquivalentChecks(current)
	if slices.ContainsFunc(tree.Statements, func(clause *ast.DDL) bool {
		return clause.IndexSpec != nil && strings.EqualFold(clause.IndexSpec.Action, "enable")
	}) {
		if err := editor.validateForeignKeys(); err != nil {
			return err
		}
	}
	if err := editor.checkDefinition(current); err != nil {
		return err
	}
	if next := editor.getAtomicAutoIncrement(); next != 0 || !bytes.Equal(editor.schema.AppendEncoding(nil), current.AppendEncoding(nil)) {
		planner.addCommand(txbody.AlterTable{Schema: editor.schema, NextAutoIncrement: next})
	} else if planner.NextAutoIncrement == 0 && len(planner.Notes) == 0 {
		planner.Notes = append(planner.Notes, sqlerror.NewError(sqlerror.CodeUnknown, "The statement does not change table '%s'", name.Table))
	}
	return nil
}

// allowsKeySwitch reports whether tree is only DISABLE KEYS or ENABLE KEYS, and the user may create its table.
// A dump runs those after it has dropped the table, so they must not fail for a privilege.
func (planner *planner) allowsKeySwitch(tree *ast.AlterTable) bool {
	_, err := planner.authorizeName(tree.Table, account.Create)
	return err == nil && len(tree.Statements) == 1 && tree.Statements[0].IndexSpec != nil && planner.statement.Policy == nil &&
		slices.Contains([]string{"disable", "enable"}, strings.ToLower(tree.Statements[0].IndexSpec.Action))
}

// applyClauses applies a new default collation before the other clauses and CONVERT TO after them, as MySQL does.
func (editor *tableEditor) applyClauses(current *table.Schema, clauses []*ast.DDL) error {
	if err := editor.changeDefaultCollation(clauses); err != nil {
		return err
	}
	for index, clause := range clauses {
		if err := editor.applyClause(clause, clauses[index+1:]); err != nil {
			return err
		}
	}
	editor.transferKeys(current)
	if err := editor.convertCollations(); err != nil {
		return err
	}
	if err := editor.checkTimestampConversions(current); err != nil {
		return err
	}
	return editor.recompileChecks(current)
}

// applyClause accepts clauses that only tune MySQL's storage, such as ALGORITHM,
// and which the parser leaves empty.
func (editor *tableEditor) applyClause(clause *ast.DDL, laterClauses []*ast.DDL) error {
	switch action := strings.ToLower(clause.ColumnAction); {
	case action == ast.AddStr:
		editor.addConstraints(clause.TableSpec.Constraints...)
		return editor.addColumn(clause.TableSpec.Columns[0], clause.ColumnOrder)
	case action == ast.ModifyStr || action == ast.ChangeStr:
		editor.addConstraints(clause.TableSpec.Constraints...)
		return editor.modifyColumn(clause)
	case action == ast.RenameStr:
		return editor.renameColumn(clause.Column, clause.ToColumn.String())
	case action == ast.DropStr:
		return editor.dropColumn(clause.Column, addsColumn(laterClauses, clause.Column))
	case clause.ConstraintAction == ast.AddStr:
		editor.addConstraints(clause.TableSpec.Constraints...)
	case clause.ConstraintAction == ast.DropStr:
		return editor.dropConstraint(clause.TableSpec.Constraints[0])
	case clause.ConstraintAction != "":
		return sqlerror.NewNotSupportedError("RENAME CONSTRAINT")
	case clause.IndexSpec != nil:
		return editor.changeIndex(clause.IndexSpec, clause.IfExists || clause.IfNotExists)
	case clause.DefaultSpec != nil:
		column, err := editor.findColumn(clause.DefaultSpec.Column)
		if err != nil {
			return err
		}
		return editor.setDefault(column, clause.DefaultSpec.Value)
	case clause.AutoIncSpec != nil:
		return editor.setNextAutoIncrement(ast.String(clause.AutoIncSpec.Value))
	case clause.AlterCommentSpec != nil:
		editor.schema.Comment = clause.AlterCommentSpec.Comment
	}
	return nil
}

func (editor *tableEditor) modifyColumn(clause *ast.DDL) error {
	column, err := editor.findColumn(clause.Column)
	if err != nil {
		return err
	}
	modified, err := editor.defineColumn(clause.TableSpec.Columns[0])
	if err != nil {
		return err
	}
	if err := editor.renameColumn(clause.Column, modified.Name); err != nil {
		return err
	}
	if err := editor.changeType(column, modified.Type); err != nil {
		return err
	}
	modified.ID, modified.Fill = column.ID, column.Fill
	*column = modified
	return editor.moveColumn(modified.Name, clause.ColumnOrder)
}

func (editor *tableEditor) changeType(column *table.Column, target table.Type) (err error) {
	keepsValues := column.Type.CanWidenTo(&target)
	column.Type = target
	switch isAdded := editor.Catalog.GetSchema(editor.schema.ID).GetColumn(column.ID) == nil; {
	case keepsValues:
	case isAdded:
		column.Fill, err = editor.computeFill(column)
	default:
		column.Fill = table.Value{} // The table is rewritten, after which every row stores the column.
	}
	return err
}

func isSameName(left, right string) bool { return table.FoldName(left) == table.FoldName(right) }

func (editor *tableEditor) renameColumn(from ast.ColIdent, to string) error {
	column, err := editor.findColumn(from)
	if err != nil || column.Name == to {
		return err
	}
	if err := editor.checkColumnName(to, column.ID); err != nil {
		return err
	}
	for index := range editor.schema.Checks {
		err := visitCheckColumns(&editor.schema.Checks[index], func(reference *ast.ColName) {
			if isSameName(reference.Name.String(), column.Name) {
				parse.RenameColumn(reference, to)
			}
		})
		if err != nil {
			return err
		}
	}
	err = visitPolicyColumns(editor.schema, column.Name, func(_ table.WriteKind, reference *ast.ColName) { parse.RenameColumn(reference, to) })
	column.Name = to
	return err
}

func newCannotDropError(name string) *sqlerror.Error {
	return sqlerror.NewError(sqlerror.CodeDropUnknownColumnOrKey, "Can't DROP '%s'; check that it exists", name)
}

// dropColumn also drops the CHECK constraints that have no other column. keepsKeys leaves the keys to transferKeys.
func (editor *tableEditor) dropColumn(name ast.ColIdent, keepsKeys bool) error {
	schema := editor.schema
	column, err := editor.findColumn(name)
	if err != nil {
		return newCannotDropError(name.String())
	}
	id := column.ID
	for _, key := range schema.ForeignKeys {
		if slices.Contains(key.Columns, id) {
			return newColumnInUseError(name.String(), key.Name)
		}
	}
	if !keepsKeys {
		if err := editor.removeFromKeys(column); err != nil {
			return err
		}
	}
	schema.Checks = slices.DeleteFunc(schema.Checks, func(check table.Check) bool {
		var usesColumn, usesOthers bool
		visitErr := visitCheckColumns(&check, func(reference *ast.ColName) {
			isDropped := isSameName(reference.Name.String(), name.String())
			usesColumn, usesOthers = usesColumn || isDropped, usesOthers || !isDropped
		})
		err = cmp.Or(err, visitErr)
		if usesColumn && usesOthers {
			err = newColumnInUseError(name.String(), check.Name)
		}
		return usesColumn
	})
	err = cmp.Or(err, editor.removeFromConfidentialRules(*column))
	schema.Columns = slices.DeleteFunc(schema.Columns, func(column table.Column) bool { return column.ID == id })
	if !slices.ContainsFunc(schema.Columns, func(column table.Column) bool { return !column.Hidden }) {
		return sqlerror.NewError(sqlerror.CodeDropAllColumns, "You can't delete all columns with ALTER TABLE; use DROP TABLE instead")
	}
	return err
}

func (editor *tableEditor) resolveCollationClause(clause ast.AlterCollationSpec) (table.Collation, error) {
	named, err := ResolveCollation(clause.CharacterSet, clause.Collation, editor.schema.Collation)
	return editor.chooseRevision(named, table.CollationBinary), err
}

// changeDefaultCollation applies the options CHARACTER SET and COLLATE, or a CONVERT TO that none of them follows.
func (editor *tableEditor) changeDefaultCollation(clauses []*ast.DDL) (err error) {
	var options, conversion ast.AlterCollationSpec
	for _, clause := range clauses {
		switch option := clause.AlterCollationSpec; option {
		case nil:
		case editor.statement.Conversion:
			options, conversion = ast.AlterCollationSpec{}, *option
		default:
			options.CharacterSet, options.Collation = cmp.Or(option.CharacterSet, options.CharacterSet), cmp.Or(option.Collation, options.Collation)
		}
	}
	if options = cmp.Or(options, conversion); options != (ast.AlterCollationSpec{}) {
		editor.schema.Collation, err = editor.resolveCollationClause(options)
	}
	return err
}

func (editor *tableEditor) convertCollations() error {
	if editor.statement.Conversion == nil {
		return nil
	}
	collation, err := editor.resolveCollationClause(*editor.statement.Conversion)
	if err != nil {
		return err
	}
	for ordinal := range editor.schema.Columns {
		if converted := editor.schema.Columns[ordinal].Type; converted.IsCharacterString() || converted.Members != nil {
			converted.Collation = collation
			if err := editor.changeType(&editor.schema.Columns[ordinal], converted); err != nil {
				return err
			}
		}
	}
	return nil
}
