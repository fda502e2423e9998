package ddl

import (
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/lower"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

func (editor *tableEditor) addCheck(name string, condition ast.Expr) (err error) {
	check := table.Check{}
	check.Name, err = editor.chooseConstraintName(name, "chk", editor.findCheck)
	if err != nil {
		return err
	}
	if err := editor.compileCheck(&check, condition, editor.TimeZone); err != nil {
		return err
	}
	editor.schema.Checks = append(editor.schema.Checks, check)
	return nil
}

// compileCheck sets the text and the expression of check. zone is that of the literals in condition.
func (editor *tableEditor) compileCheck(check *table.Check, condition ast.Expr, zone *time.Location) error {
	if _, err := editor.normalizeComparedTimestamps(condition, zone); err != nil {
		return err
	}
	formatTree(condition) // The literals must be those of the stored text.
	encoded, err := lower.Check(editor.Cancel, editor.schema, condition)
	if err != nil {
		return sqlerror.NewNotSupportedError("the CHECK constraint '%s', which every party must evaluate identically: %v", check.Name, err)
	}
	if err := removeQualifiers(condition); err != nil {
		return err
	}
	check.Expression, check.SQL = encoded, parse.FormatNode(condition)
	return nil
}

// removeQualifiers removes the table name from each column reference, because a table can be renamed or copied.
func removeQualifiers(condition ast.Expr) error {
	return visitColumns(condition, func(reference *ast.ColName) { reference.Qualifier = ast.TableName{} })
}

// parseStoredCheck parses the text of a stored CHECK constraint, which may contain an earlier name of its table.
func parseStoredCheck(check *table.Check) (ast.Expr, error) {
	condition, err := parse.ParseExpression(check.SQL)
	if err != nil {
		return nil, err
	}
	return condition, removeQualifiers(condition)
}

// recompileChecks compiles each CHECK constraint again that reads a column whose type differs from that in current.
// The compiled form contains scales, collations and conversions that derive from those types.
func (editor *tableEditor) recompileChecks(current *table.Schema) error {
	schema := editor.schema
	for index := range schema.Checks {
		condition, err := parseStoredCheck(&schema.Checks[index])
		if err != nil {
			continue // ledger.suspect_checks lists it, and it must not block unrelated changes.
		}
		isAffected := false
		err = visitColumns(condition, func(reference *ast.ColName) {
			if ordinal := schema.FindOrdinal(reference.Name.String()); ordinal >= 0 {
				previous := current.GetColumn(schema.Columns[ordinal].ID)
				isAffected = isAffected || previous == nil || !previous.Type.Equal(&schema.Columns[ordinal].Type)
			}
		})
		if err == nil && isAffected {
			err = editor.compileCheck(&schema.Checks[index], condition, time.UTC)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func visitColumns(condition ast.Expr, visit func(*ast.ColName)) error {
	return parse.Walk(&condition, parse.Visitor{Enter: func(node ast.SQLNode) error {
		if reference, isColumn := node.(*ast.ColName); isColumn {
			visit(reference)
		}
		return nil
	}})
}

// visitCheckColumns calls visit for each column reference of a CHECK constraint,
// and stores the text with any changes that visit made.
func visitCheckColumns(check *table.Check, visit func(*ast.ColName)) error {
	condition, err := parse.ParseExpression(check.SQL)
	if err != nil {
		return err
	}
	err = visitColumns(condition, visit)
	check.SQL = parse.FormatNode(condition)
	return err
}
