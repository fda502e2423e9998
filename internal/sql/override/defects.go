package override

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
)

// listNodes returns the nodes of type T below root. It enters subqueries only if entersSubqueries is set.
func listNodes[T ast.SQLNode](root ast.SQLNode, entersSubqueries bool) (found []T) {
	depth := 0
	_ = parse.Walk(&root, parse.Visitor{ // The visitor returns no error.
		Enter: func(node ast.SQLNode) error {
			if match, isMatch := node.(T); isMatch && (depth == 0 || entersSubqueries) {
				found = append(found, match)
			}
			if _, isSubquery := node.(*ast.Subquery); isSubquery {
				depth++
			}
			return nil
		},
		Leave: func(node ast.SQLNode) ast.SQLNode {
			if _, isSubquery := node.(*ast.Subquery); isSubquery {
				depth--
			}
			return node
		},
	})
	return found
}

func listAggregates(root ast.SQLNode, entersSubqueries bool) []*ast.FuncExpr {
	return slices.DeleteFunc(listNodes[*ast.FuncExpr](root, entersSubqueries), func(call *ast.FuncExpr) bool {
		isAggregate, _ := planbuilder.IsMySQLAggregateFuncName(nil, call.Name.Lowered())
		return !isAggregate || call.Over != nil
	})
}

// refuseDefectiveSyntax returns error 1235 for the forms that the library binds wrongly.
func refuseDefectiveSyntax(node ast.SQLNode) error {
	switch node := node.(type) {
	case *ast.Select:
		if node.QueryOpts.SQLCalcFoundRows && node.Limit != nil && (node.QueryOpts.Distinct || node.Limit.Offset != nil) {
			return wire.NewNotSupportedError("SQL_CALC_FOUND_ROWS with DISTINCT or OFFSET")
		}
		return cmp.Or(refuseFrames(node), refuseRepeatedAggregates(node))
	case *ast.JoinTableExpr:
		if right, isTable := node.RightExpr.(*ast.AliasedTableExpr); isTable && right.Lateral && node.Join != ast.JoinStr {
			return wire.NewNotSupportedError("LATERAL in an outer join")
		}
	case *ast.SetOp:
		return refuseConstantSortKey(node)
	}
	return nil
}

func refuseFrames(query *ast.Select) error {
	for _, window := range query.Window {
		if window.Frame != nil && window.Frame.Extent.Start.Type == ast.UnboundedPreceding {
			return wire.NewNotSupportedError("a named window whose frame starts at UNBOUNDED PRECEDING")
		}
	}
	framesByCall := map[string]string{}
	for _, call := range listNodes[*ast.FuncExpr](query, false) {
		if call.Over == nil || call.Over.Frame != nil && call.Over.Frame.Extent.Start.Type != ast.UnboundedPreceding {
			continue
		}
		key := strings.ToLower(call.Name.String() + ast.String(call.Exprs) + ast.String(call.Over.PartitionBy) + ast.String(call.Over.OrderBy))
		if frame, exists := framesByCall[key]; exists && frame != ast.String(call.Over) {
			return wire.NewNotSupportedError("two window calls that differ only in the end of their frames")
		}
		framesByCall[key] = ast.String(call.Over)
	}
	return nil
}

func refuseRepeatedAggregates(query *ast.Select) error {
	selected := listAggregates(query.SelectExprs, false)
	for _, subquery := range listNodes[*ast.Subquery](&ast.Select{SelectExprs: query.SelectExprs, Having: query.Having, OrderBy: query.OrderBy}, false) {
		for _, inner := range listAggregates(subquery, true) {
			if slices.ContainsFunc(selected, func(outer *ast.FuncExpr) bool { return strings.EqualFold(ast.String(outer), ast.String(inner)) }) {
				return wire.NewNotSupportedError("a subquery that repeats %s of the outer query; give its table an alias", ast.String(inner))
			}
		}
	}
	selectedColumns := listNodes[*ast.ColName](&ast.Select{SelectExprs: query.SelectExprs, GroupBy: query.GroupBy}, false)
	for _, column := range listNodes[*ast.ColName](&ast.Select{Having: query.Having}, false) {
		if !column.Qualifier.IsEmpty() && !slices.ContainsFunc(selectedColumns, column.Equal) &&
			slices.ContainsFunc(selectedColumns, func(other *ast.ColName) bool { return other.Name.Equal(column.Name) && !other.Qualifier.IsEmpty() }) {
			return wire.NewNotSupportedError("%s in HAVING beside a selected column of the same name", ast.String(column))
		}
	}
	return nil
}

func refuseConstantSortKey(operation *ast.SetOp) error {
	first := listNodes[*ast.Select](operation.Left, false)
	for index := 0; len(first) > 0 && index < len(first[0].SelectExprs); index++ {
		selected, isExpression := first[0].SelectExprs[index].(*ast.AliasedExpr)
		if isExpression && len(listNodes[*ast.ColName](selected.Expr, true))+len(listNodes[*ast.FuncExpr](selected.Expr, true)) == 0 &&
			slices.ContainsFunc(operation.OrderBy, func(key *ast.Order) bool {
				return ast.String(key.Expr) == strconv.Itoa(index+1) ||
					slices.ContainsFunc(listNodes[*ast.ColName](key.Expr, false), func(name *ast.ColName) bool { return name.Name.Equal(selected.As) })
			}) {
			return wire.NewNotSupportedError("ORDER BY of a set operation on a column that is a literal in its first query; use a derived table")
		}
	}
	return nil
}

// resolveHavingAliases replaces the names of the select list in HAVING. The library prefers a table's column.
func resolveHavingAliases(query *ast.Select) {
	if query.Having == nil || len(query.GroupBy)+len(listAggregates(query.SelectExprs, false)) == 0 {
		return
	}
	var arguments []*ast.ColName
	for _, call := range listAggregates(query.Having, false) {
		arguments = append(arguments, listNodes[*ast.ColName](call, false)...)
	}
	replacements := map[*ast.ColName]ast.Expr{}
	for _, name := range listNodes[*ast.ColName](query.Having, false) {
		isGrouped := slices.ContainsFunc(query.GroupBy, func(key ast.Expr) bool {
			column, isColumn := key.(*ast.ColName)
			return isColumn && column.Name.Equal(name.Name)
		})
		for _, element := range query.SelectExprs {
			if selected, isExpression := element.(*ast.AliasedExpr); isExpression && !isGrouped && name.Qualifier.IsEmpty() &&
				selected.As.Equal(name.Name) && !slices.Contains(arguments, name) {
				replacements[name] = selected.Expr
			}
		}
	}
	_ = parse.Walk(&query.Having, parse.Visitor{Leave: func(node ast.SQLNode) ast.SQLNode { // The visitor returns no error.
		if name, _ := node.(*ast.ColName); replacements[name] != nil {
			return replacements[name]
		}
		return node
	}})
}

// CorrectPlan protects a bound plan from the planner's defects, or returns error 1235.
// correlated holds the columns of enclosing queries, and is empty for a statement.
func CorrectPlan(ctx *sql.Context, root sql.Node, correlated sql.ColSet) (sql.Node, error) {
	root, _, err := transform.NodeWithOpaque(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		if err := refuseDefectiveNode(ctx, node, !correlated.Empty()); err != nil {
			return nil, transform.SameTree, err
		}
		if derived, isDerived := node.(*plan.SubqueryAlias); isDerived && !derived.Correlated.Empty() {
			child, err := CorrectPlan(ctx, derived.Child, derived.Correlated)
			return derived.WithChild(child), transform.NewTree, err
		}
		return transform.OneNodeExpressions(ctx, node, func(ctx *sql.Context, operand sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
			return correctCorrelation(ctx, operand, correlated)
		})
	})
	return root, err
}

func refuseDefectiveNode(ctx *sql.Context, node sql.Node, isCorrelated bool) (err error) {
	switch node := node.(type) {
	case *plan.RecursiveCte:
		for _, column := range slices.Concat(node.Schema(ctx), node.Union().Schema(ctx)) {
			if !types.IsInteger(column.Type) && (!types.IsText(column.Type) || node.Union().Distinct) {
				return wire.NewNotSupportedError("the column %s of type %s in this recursive query", column.Name, column.Type)
			}
		}
	case *plan.SubqueryAlias:
		transform.InspectWithOpaque(ctx, node.Child, func(_ *sql.Context, descendant sql.Node) bool {
			switch descendant.(type) {
			case *plan.Window, *plan.Limit:
				if isCorrelated {
					err = wire.NewNotSupportedError("a derived table with LIMIT or a window function in a correlated subquery")
				}
			}
			return isCorrelated
		})
	}
	return err
}

// correctCorrelation hides an outer column that is compared with constants, because the planner
// would derive a range for an inner column of the same name.
func correctCorrelation(ctx *sql.Context, operand sql.Expression, correlated sql.ColSet) (sql.Expression, transform.TreeIdentity, error) {
	readsColumn := func(isOuter bool) bool {
		return transform.InspectExpr(ctx, operand, func(_ *sql.Context, node sql.Expression) bool {
			field, isField := node.(*expression.GetField)
			return isField && correlated.Contains(field.Id()) == isOuter
		})
	}
	switch typed := operand.(type) {
	case *plan.Subquery:
		query, err := CorrectPlan(ctx, typed.Query, correlated.Union(typed.Correlated()))
		return typed.WithQuery(query), transform.NewTree, err
	case sql.Aggregation:
		if readsColumn(true) && !readsColumn(false) {
			return nil, transform.SameTree, wire.NewNotSupportedError("an aggregate of outer columns in a subquery")
		}
	case expression.Comparer, *expression.IsNull:
		children := slices.Clone(operand.Children())
		if field, isField := children[0].(*expression.GetField); isField && !readsColumn(false) {
			children[0] = &opaque{field}
			hidden, err := operand.WithChildren(ctx, children...)
			return hidden, transform.NewTree, err
		}
	}
	return operand, transform.SameTree, nil
}
