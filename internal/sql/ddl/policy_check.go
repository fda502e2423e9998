package ddl

import (
	"cmp"
	"slices"
	"strings"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/policy"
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

// compilePolicyCheck sets a check of a finalized schema. The literals of condition are in zone.
func (editor *tableEditor) compilePolicyCheck(kind table.WriteKind, condition ast.Expr, zone *time.Location) error {
	rules := editor.Membership.Rules()
	if rules.HasRulesAcrossRows() {
		return editor.compilePrintedCheck(policy.CheckKind(kind), condition, zone)
	}
	err := editor.compileCheckWithText(kind, parse.FormatNode(condition), zone)
	if err != nil && editor.compilePrintedCheck(policy.CheckKind(kind), condition, zone) == nil {
		return rules.RequireVersion(4, "this "+kind.String()+" CHECK")
	}
	return err
}

// compileCheckWithText sets a check of format version 3. It stores the literals of text with the offset of zone.
func (editor *tableEditor) compileCheckWithText(kind table.WriteKind, text string, zone *time.Location) error {
	schema := editor.schema
	condition, err := parse.ParseExpression(text)
	if err != nil {
		return err
	}
	if _, err := editor.normalizeComparedTimestamps(condition, zone); err != nil {
		return err
	}
	schema.Policy.Checks[kind] = table.PolicyCheck{SQL: parse.FormatNode(condition)}
	if err := schema.Finalize(); err != nil {
		return err
	}
	if condition, err = parsePolicyCheck(schema, kind); err != nil {
		return err
	}
	encoded, err := lower.EncodePolicyCheck(editor.Cancel, schema, condition)
	if err != nil {
		return sqlerror.NewNotSupportedError("this %v CHECK, which every party must evaluate identically: %v", kind, err)
	}
	schema.Policy.Checks[kind].Expression = string(encoded)
	return nil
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

// updateChecksWithText compiles those checks of an altered, finalized schema again that store their text, and
// read a column whose name or type has changed. It fails if they read a dropped one.
func (editor *tableEditor) updateChecksWithText(current *table.Schema) error {
	schema := editor.schema
	var isAffected [table.WriteKindCount]bool
	for _, previous := range current.Columns {
		column := schema.GetColumn(previous.ID)
		if column != nil && column.Type.Equal(&previous.Type) {
			continue
		}
		var dropErr error
		err := visitPolicyColumns(current.Clone(), previous.Name, func(kind table.WriteKind, _ *ast.ColName) {
			if isAffected[kind] = true; column == nil {
				dropErr = cmp.Or(dropErr, error(sqlerror.NewError(sqlerror.CodeColumnInUse, "Cannot drop column '%s': the policy's %v CHECK needs it", previous.Name, kind)))
			}
		})
		if err = cmp.Or(err, dropErr); err != nil {
			return err
		}
	}
	for kind := range table.WriteKindCount {
		check := schema.Policy.Checks[kind]
		// Replay compares encodings, so a bound owner would need a quorum for another one.
		if check == current.Policy.Checks[kind] && (!isAffected[kind] || current.Policy.BindsOwner && DiagnosePolicyCheck(editor.Cancel, schema, kind) == "") || check.IsPrinted {
			continue
		}
		condition, err := parse.ParseExpression(check.SQL)
		if err == nil {
			err = editor.compilePolicyCheck(kind, condition, time.UTC)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
