package ddl

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/policycheck"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// compilePrintedCheck stores condition, whose literals are in zone, as a check of format version 4. The schema must be finalized.
func (editor *tableEditor) compilePrintedCheck(kind policy.CheckKind, condition ast.Expr, zone *time.Location) error {
	schema := editor.schema
	encoded, err := policycheck.Compile(policycheck.Environment{Cancel: editor.Cancel, Schema: schema, TimeZone: zone, FindSource: editor.findPolicySource}, kind, condition)
	switch {
	case err != nil:
		return err
	case kind == policy.TransactionCheck:
		schema.Policy.Transaction.Expression = encoded
	case kind == policy.ImportCheck:
		schema.Policy.Import.Expression = encoded
	default:
		schema.Policy.Checks[kind] = table.PolicyCheck{Expression: encoded, IsPrinted: true}
	}
	return schema.Finalize()
}

// findPolicySource resolves a name in the database of the policy's table. While foreign_key_checks is 0, as in a dump,
// the table may be created later.
func (editor *tableEditor) findPolicySource(tableName ast.TableName) (table.PolicySource, *table.Schema, error) {
	schema := editor.schema
	name, err := QualifyName(tableName, schema.Database)
	if err != nil || isSameName(name.Database, schema.Database) && isSameName(name.Table, schema.Name) {
		return table.PolicySource{}, schema, err
	}
	var existing *table.PolicySource
	if current := editor.Catalog.GetSchema(schema.ID); current != nil {
		existing = policy.FindSource(current, name.Database, name.Table)
	}
	if existing == nil || editor.statement.Policy != nil {
		if err := editor.User.CheckPrivileges(account.References, account.NewScope(name.Database, name.Table)); err != nil {
			return table.PolicySource{}, nil, err
		}
	}
	source, err := FindSchema(editor.Catalog, name)
	staysAbsent := existing != nil && existing.IsAbsent && editor.statement.Policy == nil
	if staysAbsent || err != nil && editor.DefersForeignKeys && !editor.isNameTaken(name) {
		return table.PolicySource{Database: name.Database, Table: name.Table, IsAbsent: true}, nil, nil
	} else if err != nil {
		return table.PolicySource{}, nil, err
	}
	return table.PolicySource{Database: source.Database, Table: source.Name}, source, nil
}

// followColumnChanges adapts the parts of format version 4 in the policy of an altered schema to its columns, and finalizes the schema.
func (editor *tableEditor) followColumnChanges(current *table.Schema) error {
	schema := editor.schema
	// renamed is current with the new names, so that its checks print as the altered table would declare them.
	renamed, isConverted := current.Clone(), false
	for ordinal, previous := range current.Columns {
		position := slices.IndexFunc(schema.Columns, func(column table.Column) bool { return column.ID == previous.ID })
		kind, isRead := findReadingCheck(current, &previous)
		switch {
		case position >= 0:
			renamed.Columns[ordinal].Name = schema.Columns[position].Name
			isConverted = isConverted || isRead && !previous.Type.CanWidenTo(&schema.Columns[position].Type)
		case isRead:
			return sqlerror.NewError(sqlerror.CodeColumnInUse, "Cannot drop column '%s': the policy's %v needs it", previous.Name, kind)
		default:
			permission := &schema.Policy.UpdateColumns
			permission.Columns = slices.DeleteFunc(permission.Columns, func(id table.ColumnID) bool { return id == previous.ID })
		}
	}
	for index, source := range current.Policy.Sources {
		for position := 0; position < len(source.Columns) && source.IsOwnTable(); position++ {
			name := renamed.Columns[current.FindOrdinal(source.Columns[position])].Name
			renamed.Policy.Sources[index].Columns[position], schema.Policy.Sources[index].Columns[position] = name, name
		}
	}
	editor.freezeAddedColumns(current)
	if err := schema.Finalize(); err != nil || !isConverted {
		return err
	}
	for kind := range policy.CheckKindCount {
		if stored := kind.GetStored(&renamed.Policy); stored.IsPrinted {
			condition, err := parse.ParseExpression(policycheck.Printer.PrintCondition(renamed, stored.Expression))
			if err == nil {
				err = editor.compilePrintedCheck(kind, condition, time.UTC)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// findReadingCheck returns a check of format version 4 that reads a column of schema.
func findReadingCheck(schema *table.Schema, column *table.Column) (_ policy.CheckKind, isFound bool) {
	ownIndex := slices.IndexFunc(schema.Policy.Sources, func(source table.PolicySource) bool {
		return source.IsOwnTable() && slices.Contains(source.Columns, column.Name)
	})
	for kind := range policy.CheckKindCount {
		stored := kind.GetStored(&schema.Policy)
		if !stored.IsPrinted {
			continue
		}
		isFound = kind == policy.TransactionCheck && slices.Contains(schema.Policy.Transaction.GroupBy, column.ID)
		if root, err := expr.DecodeCondition(schema, stored.Expression, kind == policy.TransactionCheck); err == nil {
			root.Walk(func(node *expr.Node) {
				isFound = isFound || node.Operator == expr.OpColumn && node.Column.ID/2 == column.ID || node.Operator.IsSubquery() && node.Slot == ownIndex
			})
		}
		if isFound {
			return kind, true
		}
	}
	return 0, ownIndex >= 0
}

// freezeAddedColumns keeps updates from changing a column that the UPDATE CHECK did not foresee.
func (editor *tableEditor) freezeAddedColumns(current *table.Schema) {
	schema, permission := editor.schema, &editor.schema.Policy.UpdateColumns
	isAdded := func(column table.Column) bool { return current.GetColumn(column.ID) == nil && !column.Hidden }
	if !slices.ContainsFunc(schema.Columns, isAdded) || !editor.Membership.Rules().ForbidsLoneTightening() ||
		!permission.Restricted && schema.Policy.Checks[table.WriteUpdate].Expression == "" {
		return
	}
	for _, column := range schema.Columns {
		if isAdded(column) {
			editor.Notes = append(editor.Notes, sqlerror.NewError(sqlerror.CodeUnknown,
				"The policy of table '%s' predates column '%s', so no update can change it until SET POLICY allows that", schema.Name, column.Name))
		} else if !permission.Restricted && !column.Hidden {
			permission.Columns = append(permission.Columns, column.ID)
		}
	}
	permission.Restricted = true
	slices.Sort(permission.Columns)
}

// checkPolicyReads refuses a definition whose subqueries replay could not evaluate, or that breaks those of another
// table's policy. current is the altered schema, or nil.
func (editor *tableEditor) checkPolicyReads(current *table.Schema) error {
	schema, findSource := editor.schema, editor.Catalog.FindSchema
	if forbidden := policy.FindForbiddenSource(current, schema, findSource); forbidden != nil {
		return sqlerror.NewError(sqlerror.CodeTableAccessDenied, "REFERENCES BY of table '%s' excludes the owner of table '%s', whose policy would read it", forbidden.Name, schema.Name)
	}
	if current != nil && policy.HasSameReads(&current.Policy, &schema.Policy) && len(schema.Policy.Sources) > 0 {
		if lost := policy.DescribeLostIndex(current, schema, findSource, findSource); lost != "" {
			return newPinError("alter", schema, schema, lost)
		}
	}
	_, err := policy.BuildPlans(schema, findSource)
	if planErr, isPlanError := errors.AsType[*policy.PlanError](err); isPlanError {
		return sqlerror.NewNotSupportedError("this %v, because one of its subqueries %s", planErr.Kind, planErr.Reason)
	} else if err != nil && schema.HasPolicySections() {
		return sqlerror.NewNotSupportedError("the %v", err)
	}
	for _, source := range schema.Policy.Sources {
		if source.IsAbsent {
			editor.Notes = append(editor.Notes, sqlerror.NewError(sqlerror.CodeUnknownTable, "%s", describeAbsentSource(schema, &source)))
		}
	}
	if current == nil {
		return nil
	}
	return editor.checkPins("alter", current, schema, nil)
}

func describeAbsentSource(schema *table.Schema, source *table.PolicySource) string {
	return fmt.Sprintf("The policy of table '%s' reads the absent table '%s.%s'. Its checks fail until the same party creates that table with the columns and indexes that they need",
		schema.Name, source.Database, source.Table)
}

// checkPins refuses to replace current with target, which is nil for a drop, if the policy of another table that is not in dropped needs it.
func (planner *planner) checkPins(verb string, current, target *table.Schema, dropped []table.ID) (err error) {
	for _, reader := range planner.Catalog.ListReaders(current.Database, current.Name) {
		if needed := policy.DescribeBrokenPin(reader, current, target, planner.Catalog.FindSchema); needed != "" && !slices.Contains(dropped, reader.ID) {
			err = cmp.Or(err, newPinError(verb, current, reader, needed))
		}
	}
	return err
}

// checkDatabasePins is checkPins for a drop of all tables of a database.
func (planner *planner) checkDatabasePins(name string) (err error) {
	var dropped []table.ID
	for _, stored := range planner.Catalog.ListTables(name) {
		dropped = append(dropped, stored.Schema.ID)
	}
	for _, id := range dropped {
		err = cmp.Or(err, planner.checkPins("drop", planner.Catalog.GetSchema(id), nil, dropped))
	}
	return err
}

func newPinError(verb string, changed, reader *table.Schema, needed string) error {
	return sqlerror.NewError(sqlerror.CodeRowIsReferenced, "Cannot %s table '%s': the policy of table '%s' needs %s", verb, changed.Name, reader.QualifiedName(), needed)
}
