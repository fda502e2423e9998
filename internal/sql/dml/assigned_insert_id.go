package dml

import (
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/bind"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// A write selects or computes all its rows before it evaluates an assignment. MySQL alternates between the two, which shows
// if an assignment calls LAST_INSERT_ID(value) and the other part reads that. This file plans such statements row by row.

// callsLastInsertID reports whether the syntax tree at root calls LAST_INSERT_ID with argumentCount arguments.
func callsLastInsertID[T ast.SQLNode](root *T, argumentCount int) (isFound bool) {
	_ = parse.Walk(root, parse.Visitor{Enter: func(node ast.SQLNode) error { // Enter returns no error.
		call, _ := node.(*ast.FuncExpr)
		isFound = isFound || call != nil && len(call.Exprs) == argumentCount && strings.EqualFold(call.Name.String(), "last_insert_id")
		return nil
	}})
	return isFound
}

func newAssignedInsertIDError(form string) error {
	return sqlerror.NewNotSupportedError("LAST_INSERT_ID() in %s that also assigns LAST_INSERT_ID(value); copy it to a user variable first", form)
}

// bindUpdatedRows binds the clauses that select the rows of tree. condition is nil, or a part of WHERE that the block
// lacks, because it must be evaluated between the assignments to two rows.
func (planner *Planner) bindUpdatedRows(tree *ast.Update, resolver *columnResolver, isSingle bool) (_ *bind.Block, condition *scalar.Expr, _ error) {
	block, err := planner.NewBinder(resolver.resolveExpression).BindRows(tree.With, tree.TableExprs, tree.Where, tree.OrderBy, tree.Limit)
	// With ORDER BY, MySQL too selects the rows first.
	if err != nil || !isSingle || tree.Where == nil || len(tree.OrderBy) > 0 || !callsLastInsertID(&tree.Exprs, 1) || !callsLastInsertID(&tree.Where.Expr, 0) ||
		selectsSingleRow(block.Tables[0], block.Conditions, plan.SlotSet{}) {
		return block, nil, err
	} else if tree.Limit != nil {
		return nil, nil, newAssignedInsertIDError("the condition of an UPDATE with LIMIT")
	}
	independent, dependent := splitByLastInsertID(tree.Where.Expr)
	if block, err = planner.NewBinder(resolver.resolveExpression).BindRows(tree.With, tree.TableExprs, ast.NewWhere(ast.WhereStr, independent), nil, nil); err != nil {
		return nil, nil, err
	}
	planner.ReadInsertIDPerRow()
	condition, err = block.BindCondition(dependent)
	return block, condition, err
}

// splitByLastInsertID returns the conjunctions of the conjuncts without and with a call of LAST_INSERT_ID(). Each may be nil.
func splitByLastInsertID(source ast.Expr) (independent, dependent ast.Expr) {
	if conjunction, isConjunction := source.(*ast.AndExpr); isConjunction {
		leftIndependent, leftDependent := splitByLastInsertID(conjunction.Left)
		rightIndependent, rightDependent := splitByLastInsertID(conjunction.Right)
		return joinConjuncts(leftIndependent, rightIndependent), joinConjuncts(leftDependent, rightDependent)
	} else if callsLastInsertID(&source, 0) {
		return nil, source
	}
	return source, nil
}

func joinConjuncts(left, right ast.Expr) ast.Expr {
	if left == nil {
		return right
	} else if right == nil {
		return left
	}
	return &ast.AndExpr{Left: left, Right: right}
}

// needsRowByRowInsert reports whether the rows of tree read a value that its ON DUPLICATE KEY UPDATE assigns.
func needsRowByRowInsert(tree *ast.Insert) bool {
	return len(tree.OnDup) > 0 && callsLastInsertID(&tree.OnDup, 1) && callsLastInsertID(&tree.Rows, 0)
}

// insertRowByRow writes each row of VALUES before it computes the next one.
func (insert *insertPlan) insertRowByRow(execution *Execution) error {
	var written [][]table.Value
	defer func() { execution.rows = written }()
	return insert.visitValueRows(execution, func(cells []columnValue, placeholders []scalar.Parameter) error {
		execution.rows, execution.ids = nil, execution.ids[:0]
		err := execution.enterScope(insert.scope, func(ctx *scalar.Context) error { return insert.computeRow(execution, ctx, cells, placeholders) })
		if written = append(written, execution.rows...); err != nil {
			return err
		}
		return insert.writeRows(execution)
	})
}
