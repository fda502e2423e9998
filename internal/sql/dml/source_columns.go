package dml

import (
	"slices"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/proof/table"
)

// listUpsertColumns returns the column names in the values of ON DUPLICATE KEY UPDATE, outside VALUES() and subqueries.
func listUpsertColumns(tree *ast.Insert) (names []*ast.ColName) {
	for _, assignment := range tree.OnDup {
		_ = parse.Walk(&assignment.Expr, parse.Visitor{Enter: func(node ast.SQLNode) error { // Enter returns no other error.
			switch node := node.(type) {
			case *ast.ValuesFuncExpr, *ast.Subquery:
				return parse.ErrSkipChildren
			case *ast.ColName:
				if _, isVariable := parse.GetVariableName(node); !isVariable {
					names = append(names, node)
				}
			}
			return nil
		}})
	}
	return names
}

// selectSourceColumns returns those of listUpsertColumns that refer to the tables of source, and a copy of source
// that also selects each of them.
func selectSourceColumns(tree *ast.Insert, schema *table.Schema, source ast.SelectStatement) (names []*ast.ColName, _ ast.SelectStatement) {
	query, isSelect := source.(*ast.Select)
	if !isSelect || len(query.GroupBy) > 0 || query.QueryOpts.Distinct {
		return nil, source
	}
	extended := *query
	extended.SelectExprs = slices.Clip(query.SelectExprs)
	for _, name := range listUpsertColumns(tree) {
		if !isTargetColumn(name, schema) {
			names, extended.SelectExprs = append(names, name), append(extended.SelectExprs, &ast.AliasedExpr{Expr: name, As: ast.NewColIdent(" ")})
		}
	}
	return names, &extended
}

func isTargetColumn(name *ast.ColName, target *table.Schema) bool {
	return target.FindOrdinal(name.Name.String()) >= 0 &&
		(name.Qualifier.IsEmpty() || isSameName(name.Qualifier.Name.String(), target.Name))
}
