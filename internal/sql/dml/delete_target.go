package dml

import (
	"cmp"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/bind"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

var errUnstoredDeleteTarget = sqlerror.NewError(sqlerror.CodeNotUpdatable, "The target of the DELETE is not a stored table")

// findDeleteTarget returns the table of block that a target of a multi-table DELETE names. As in MySQL, the target
// is either an alias in from, or the name of a table without an alias, by default in the default database.
func (planner *Planner) findDeleteTarget(target ast.TableName, from ast.TableExprs, block *bind.Block) (*plan.Table, error) {
	name := target.Name.String()
	getDatabase := func(name ast.TableName) string { return cmp.Or(name.DbQualifier.String(), planner.Database) }
	var matchedDatabases []string
	_ = parse.Walk(&from, parse.Visitor{Enter: func(node ast.SQLNode) error { // Enter returns no other error.
		switch node := node.(type) {
		case *ast.AliasedTableExpr:
			source, _ := node.Expr.(ast.TableName)
			isNamed := node.As.IsEmpty() && isSameName(source.Name.String(), name) && isSameName(getDatabase(source), getDatabase(target))
			if isNamed || target.DbQualifier.IsEmpty() && isSameName(node.As.String(), name) {
				matchedDatabases = append(matchedDatabases, getDatabase(source))
			}
			return parse.ErrSkipChildren
		case *ast.Subquery:
			return parse.ErrSkipChildren
		}
		return nil
	}})
	if len(matchedDatabases) == 0 {
		return nil, sqlerror.NewError(sqlerror.CodeUnknownDeleteTarget, "Unknown table '%s' in MULTI DELETE", name)
	} else if len(matchedDatabases) > 1 {
		return nil, newDuplicateAliasError(target.Name)
	}
	for _, source := range block.Tables {
		if isSameName(source.Alias, name) && isSameName(source.Schema.Database, matchedDatabases[0]) {
			return source, nil
		}
	}
	return nil, errUnstoredDeleteTarget
}
