package ddl

import (
	"context"
	"slices"
	"strings"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/lower"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// parsePolicyCheck returns the SQL of a finalized schema's check as a condition over table.Schema.GetPolicyInputs.
func parsePolicyCheck(schema *table.Schema, kind table.WriteKind) (ast.Expr, error) {
	condition, err := parse.ParseExpression(schema.Policy.Checks[kind].SQL)
	if err != nil {
		return nil, err
	}
	err = parse.Walk(&condition, parse.Visitor{
		Enter: func(node ast.SQLNode) error {
			if reference, isColumn := node.(*ast.ColName); isColumn {
				return renameToPolicyInput(schema, kind, reference)
			}
			return nil
		},
		Leave: func(node ast.SQLNode) ast.SQLNode {
			if call, isCall := node.(*ast.FuncExpr); isCall && len(call.Exprs) == 0 && strings.EqualFold(ast.String(call), table.PartyInputName) {
				return &ast.ColName{Name: ast.NewColIdent(table.PartyInputName)}
			}
			return node
		},
	})
	return condition, err
}

// compilePolicyCheck sets the expression of a finalized schema's check from its SQL.
func compilePolicyCheck(ctx context.Context, schema *table.Schema, kind table.WriteKind) error {
	condition, err := parsePolicyCheck(schema, kind)
	if err != nil {
		return err
	}
	encoded, err := lower.EncodePolicyCheck(ctx, schema, condition)
	if err != nil {
		return sqlerror.NewNotSupportedError("this %v CHECK, which every party must evaluate identically: %v", kind, err)
	}
	schema.Policy.Checks[kind].Expression = string(encoded)
	return nil
}

// updatePolicyCheck is compilePolicyCheck for a text whose literals are in zone. It stores them with their offset.
func (editor *tableEditor) updatePolicyCheck(kind table.WriteKind, zone *time.Location) error {
	schema := editor.schema
	check := &schema.Policy.Checks[kind]
	if check.SQL == "" {
		return nil
	}
	condition, err := parse.ParseExpression(check.SQL)
	if err != nil {
		return err
	}
	if isChanged, err := editor.normalizeComparedTimestamps(condition, zone); err != nil {
		return err
	} else if isChanged {
		check.SQL = parse.FormatNode(condition)
	}
	return compilePolicyCheck(editor.Cancel, schema, kind)
}

// inputPrefixes lists the rows that each kind of write has.
var inputPrefixes = [table.WriteKindCount][]string{
	table.WriteInsert: {table.NewInputPrefix},
	table.WriteUpdate: {table.OldInputPrefix, table.NewInputPrefix},
	table.WriteDelete: {table.OldInputPrefix},
}

// renameToPolicyInput accepts an unqualified name if the kind of write has only one row.
func renameToPolicyInput(schema *table.Schema, kind table.WriteKind, reference *ast.ColName) error {
	name, prefixes := reference.Name.String(), inputPrefixes[kind]
	prefix := strings.ToUpper(reference.Qualifier.Name.String()) + "."
	if reference.Qualifier.IsEmpty() && len(prefixes) == 1 {
		prefix = prefixes[0]
	}
	if schema.FindOrdinal(name) < 0 || !slices.Contains(prefixes, prefix) || !reference.Qualifier.DbQualifier.IsEmpty() {
		return sqlerror.NewError(sqlerror.CodeUnknownColumn, "Unknown column '%s' in the %v CHECK of table '%s'; expected %scolumn",
			ast.String(reference), kind, schema.Name, strings.Join(prefixes, "column or "))
	}
	*reference = ast.ColName{Name: ast.NewColIdent(prefix + name)}
	return nil
}

// visitPolicyColumns calls visit for each reference to the named column in the policy's checks, and stores
// any change that visit makes.
func visitPolicyColumns(schema *table.Schema, name string, visit func(table.WriteKind, *ast.ColName)) error {
	for kind := range table.WriteKindCount {
		check, isReferenced := &table.Check{SQL: schema.Policy.Checks[kind].SQL}, false
		if check.SQL == "" {
			continue
		}
		err := visitCheckColumns(check, func(reference *ast.ColName) {
			if isSameName(reference.Name.String(), name) {
				isReferenced = true
				visit(kind, reference)
			}
		})
		if err != nil {
			return err
		}
		if isReferenced {
			schema.Policy.Checks[kind].SQL = check.SQL
		}
	}
	return nil
}

// updatePolicyChecks compiles those checks of an altered, finalized schema again that read a column whose
// type has changed. It fails if they read a dropped one.
func (editor *tableEditor) updatePolicyChecks() error {
	schema := editor.schema
	if !schema.Policy.HasChecks() {
		return nil
	}
	current := editor.Catalog.GetSchema(schema.ID).Clone()
	for _, previous := range current.Columns {
		column := schema.GetColumn(previous.ID)
		if column != nil && column.Type.Equal(&previous.Type) {
			continue
		}
		var kinds []table.WriteKind
		if err := visitPolicyColumns(current, previous.Name, func(kind table.WriteKind, _ *ast.ColName) { kinds = append(kinds, kind) }); err != nil {
			return err
		}
		for _, kind := range slices.Compact(kinds) {
			if column == nil {
				return sqlerror.NewError(sqlerror.CodeColumnInUse, "Cannot drop column '%s': the policy's %v CHECK needs it", previous.Name, kind)
			}
			if err := editor.updatePolicyCheck(kind, time.UTC); err != nil {
				return err
			}
		}
	}
	return nil
}
