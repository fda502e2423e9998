package ddl

import (
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/proof/table"
)

// PlanAutoIncrement returns a plan with only the Table and NextAutoIncrement of a schema statement. It needs
// no catalog, so it also works after the statement has committed.
func PlanAutoIncrement(statement ast.Statement, defaultDatabase string) (_ *Plan, err error) {
	var name ast.TableName
	var clauses []*ast.DDL
	switch tree := statement.(type) {
	case *ast.DDL:
		name, clauses = tree.Table, []*ast.DDL{tree}
	case *ast.AlterTable:
		name, clauses = tree.Table, tree.Statements
	}
	var text string
	for _, clause := range clauses {
		if clause.AutoIncSpec != nil {
			text = ast.String(clause.AutoIncSpec.Value)
		} else if clause.TableSpec != nil {
			for _, option := range clause.TableSpec.TableOpts {
				if strings.EqualFold(option.Name, "AUTO_INCREMENT") {
					text = option.Value
				}
			}
		}
	}
	editor := &tableEditor{planner: &planner{}}
	if text == "" {
		return &editor.Plan, nil
	}
	if editor.Table, err = QualifyName(name, defaultDatabase); err != nil {
		return nil, err
	}
	return &editor.Plan, editor.setNextAutoIncrement(text)
}

// getAtomicAutoIncrement returns the NextAutoIncrement of the command for the edited schema. The origin applies
// the option after the commit if this is 0.
func (editor *tableEditor) getAtomicAutoIncrement() uint64 {
	hasCounter := slices.ContainsFunc(editor.schema.Columns, func(column table.Column) bool { return column.AutoIncrement })
	if !hasCounter || editor.NextAutoIncrement == 1 || !editor.Membership.Rules().HasAtomicAutoIncrement() {
		return 0
	}
	return editor.NextAutoIncrement
}
