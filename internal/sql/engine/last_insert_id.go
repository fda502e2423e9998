package engine

import (
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
)

// insertIDCalls describes the calls of LAST_INSERT_ID in one statement.
type insertIDCalls struct {
	// hasAssignment says that a call has an argument, so that the value can change from row to row.
	hasAssignment bool
	// isOutsideCondition has the calls outside WHERE, HAVING and joins. The others stay row-independent, for index lookups.
	isOutsideCondition map[*ast.FuncExpr]bool
	// isAlwaysVolatile overrides isOutsideCondition.
	isAlwaysVolatile bool
}

// recordInsertIDRead marks the plan as unbatchable if the statement also assigns LAST_INSERT_ID(). It returns the statement's calls.
func (planner *planner) recordInsertIDRead() *insertIDCalls {
	if planner.insertIDCalls == nil {
		planner.insertIDCalls = &insertIDCalls{isOutsideCondition: findInsertIDCalls(planner.tree, true)}
		for call := range findInsertIDCalls(planner.tree, false) {
			if len(call.Exprs) > 0 {
				planner.insertIDCalls.hasAssignment, planner.unbatchableCall = true, "both LAST_INSERT_ID(value) and LAST_INSERT_ID()"
			}
		}
	}
	return planner.insertIDCalls
}

func findInsertIDCalls(tree ast.Statement, skipsConditions bool) map[*ast.FuncExpr]bool {
	calls := map[*ast.FuncExpr]bool{}
	_ = parse.Walk(&tree, parse.Visitor{Enter: func(node ast.SQLNode) error { // Walk does not return ErrSkipChildren.
		switch node := node.(type) {
		case *ast.Where, *ast.JoinTableExpr:
			if skipsConditions {
				return parse.ErrSkipChildren
			}
		case *ast.Select:
			if skipsConditions && node != nil && hasConstantDistinctRow(node) {
				return parse.ErrSkipChildren
			}
		case *ast.FuncExpr:
			if node != nil && strings.EqualFold(node.Name.String(), "last_insert_id") {
				calls[node] = true
			}
		}
		return nil
	}})
	return calls
}

// hasConstantDistinctRow reports whether query is a SELECT DISTINCT whose list reads no column. MySQL evaluates that for one row.
func hasConstantDistinctRow(query *ast.Select) bool {
	isConstant := query.QueryOpts.Distinct
	_ = parse.Walk(&query.SelectExprs, parse.Visitor{Enter: func(node ast.SQLNode) error { // Enter returns no error.
		switch node := node.(type) {
		case *ast.ColName, *ast.StarExpr, *ast.Subquery:
			isConstant = false
		case *ast.FuncExpr:
			isConstant = isConstant && (node == nil || strings.EqualFold(node.Name.String(), "last_insert_id"))
		}
		return nil
	}})
	return isConstant
}
