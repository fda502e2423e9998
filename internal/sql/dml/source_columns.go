package dml

import (
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/proof/table"
)

// selectSourceColumns returns the names in the assignments of INSERT ... SELECT ... ON DUPLICATE KEY UPDATE that refer to
// the tables of source, and a copy of source that also selects each of them. It ignores subqueries.
func selectSourceColumns(tree *ast.Insert, schema *table.Schema, source ast.SelectStatement) (names []*ast.ColName, _ ast.SelectStatement) {
	query, isSelect := source.(*ast.Select)
	if !isSelect || len(query.GroupBy) > 0 || query.QueryOpts.Distinct {
		return nil, source
	}
	extended := *query
	extended.SelectExprs = slices.Clip(query.SelectExprs)
	for _, assignment := range tree.OnDup {
		_ = parse.Walk(&assignment.Expr, parse.Visitor{Enter: func(node ast.SQLNode) error { // Enter returns no other error.
			switch node := node.(type) {
			case *ast.ValuesFuncExpr, *ast.Subquery:
				return parse.ErrSkipChildren
			case *ast.ColName:
				if isSourceColumn(node, schema) {
					names, extended.SelectExprs = append(names, node), append(extended.SelectExprs, &ast.AliasedExpr{Expr: node, As: ast.NewColIdent(" ")})
				}
			}
			return nil
		}})
	}
	return names, &extended
}

func isSourceColumn(name *ast.ColName, target *table.Schema) bool {
	if strings.HasPrefix(name.String(), "@") {
		return false
	} else if name.Qualifier.IsEmpty() {
		return target.FindOrdinal(name.Name.String()) < 0
	}
	return table.FoldName(name.Qualifier.Name.String()) != table.FoldName(target.Name)
}
