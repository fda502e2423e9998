package bind

import (
	"slices"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// quantifiedOperators has for each comparison its operator and the negation of that.
var quantifiedOperators = map[string]struct{ operator, negation scalar.Op }{
	ast.EqualStr:        {scalar.OpEqual, scalar.OpNotEqual},
	ast.NotEqualStr:     {scalar.OpNotEqual, scalar.OpEqual},
	ast.LessThanStr:     {scalar.OpLess, scalar.OpGreaterOrEqual},
	ast.LessEqualStr:    {scalar.OpLessOrEqual, scalar.OpGreater},
	ast.GreaterThanStr:  {scalar.OpGreater, scalar.OpLessOrEqual},
	ast.GreaterEqualStr: {scalar.OpGreaterOrEqual, scalar.OpLess},
}

// splitQuantifiedComparison writes source as `left operator ANY (query)` or `left operator ALL (query)`.
// query is nil if source is another comparison.
func splitQuantifiedComparison(source *ast.ComparisonExpr) (operator string, isAll bool, query *ast.Subquery) {
	if source.Operator != ast.InStr && source.Operator != ast.NotInStr {
		query, isAll = parse.SplitQuantifier(source.Right)
		return source.Operator, isAll, query
	}
	candidates := source.Right
	if tuple, isTuple := candidates.(ast.ValTuple); isTuple && len(tuple) == 1 {
		candidates = parse.StripParentheses(tuple[0]) // IN ((query)) is IN (query).
	}
	query, _ = candidates.(*ast.Subquery)
	if source.Operator == ast.InStr {
		return ast.EqualStr, false, query
	}
	return ast.NotEqualStr, true, query
}

func isSubqueryExpression(source ast.Expr) bool {
	switch source := source.(type) {
	case *ast.Subquery, *ast.ExistsExpr:
		return true
	case *ast.ComparisonExpr:
		_, _, query := splitQuantifiedComparison(source)
		return query != nil
	default:
		return false
	}
}

func (block *Block) bindSubqueryExpression(source ast.Expr) (*scalar.Expr, error) {
	switch source := source.(type) {
	case *ast.ExistsExpr:
		bound, err := block.binder.bindQuery(block.getInnerScope(), source.Subquery.Select)
		if err != nil {
			return nil, err
		}
		block.binder.recorder.keepExistenceStar(source.Subquery.Select)
		return (&plan.Subquery{Kind: plan.SubqueryExists, Input: bound.node}).NewExpressions()[0], nil
	case *ast.ComparisonExpr:
		return block.bindQuantifiedComparison(source)
	default:
		return block.bindScalarSubquery(source.(*ast.Subquery))
	}
}

func (block *Block) bindScalarSubquery(source *ast.Subquery) (*scalar.Expr, error) {
	bound, err := block.binder.bindQuery(block.getInnerScope(), source.Select)
	if err != nil {
		return nil, err
	}
	if constant := findSelectedString(source, bound); constant != nil {
		return constant, nil
	}
	subquery := &plan.Subquery{Kind: plan.SubqueryScalar, Input: bound.node, Columns: bound.listValues()}
	values := subquery.NewExpressions()
	// MySQL replaces a query that has only a select list by its expression, so an ENUM or SET keeps its number, and a boolean its type.
	if len(values) > 1 || findTablelessSelect(source) == nil {
		for index, value := range values {
			values[index] = scalar.ConvertMembersToText(value)
		}
	} else if selected := bound.onlyItem; selected != nil && !selected.HasGuardDigits() {
		values[0].Type = selected.Type.WithNullable(true)
	}
	return scalar.NewRow(values...), nil
}

// findTablelessSelect returns the query of source if it has no FROM, WHERE or HAVING, and otherwise nil.
func findTablelessSelect(source *ast.Subquery) *ast.Select {
	if tree, isSelect := source.Select.(*ast.Select); isSelect && len(tree.From) == 0 && tree.Where == nil && tree.Having == nil {
		return tree
	}
	return nil
}

// findSelectedString returns the row-independent string that is the whole result of source, or nil.
func findSelectedString(source *ast.Subquery, bound result) *scalar.Expr {
	tree := findTablelessSelect(source)
	if tree != nil && tree.Limit == nil && len(tree.GroupBy)+len(tree.OrderBy) == 0 && bound.onlyItem != nil && isRowIndependentString(bound.onlyItem) {
		return bound.onlyItem
	}
	return nil
}

// isRowIndependentString reports whether value is a string that compares exactly with a number. A slot with that string does not.
func isRowIndependentString(value *scalar.Expr) bool {
	return (value.Type.IsCharacterString() || value.Type.IsBinaryString()) && value.IsRowIndependent()
}

// needsExactEquality reports whether `operator ANY` must not compare value with a string constant as doubles. MySQL does so for other operators and expressions.
func needsExactEquality(operator scalar.Op, value *scalar.Expr) bool {
	return operator == scalar.OpEqual && value.IsColumn() && value.Type.ExceedsDoubleDigits()
}

func (block *Block) bindQuantifiedComparison(source *ast.ComparisonExpr) (*scalar.Expr, error) {
	operatorText, isAll, query := splitQuantifiedComparison(source)
	operators, isQuantifiable := quantifiedOperators[operatorText]
	if !isQuantifiable {
		return nil, sqlerror.NewError(sqlerror.CodeSyntax, "Syntax error: the operator %s cannot precede ANY or ALL", operatorText)
	}
	operator := operators.operator
	if isAll {
		operator = operators.negation
	}
	left, err := block.binder.scalar.BindRow(source.Left)
	if err != nil {
		return nil, err
	}
	bound, err := block.binder.bindQuery(block.getInnerScope(), query.Select)
	if err != nil {
		return nil, err
	}
	if constant := findSelectedString(query, bound); constant != nil && needsExactEquality(operator, left) {
		return scalar.NewComparison(operators.operator, left, constant)
	}
	var comparison *scalar.Expr
	if constant := bound.onlyItem; constant != nil && isRowIndependentString(constant) && needsExactEquality(operator, left) {
		// Every row has the same value, which a slot would make a double.
		if comparison, err = scalar.NewComparison(operator, left, constant); err == nil {
			comparison = scalar.NewAnd((&plan.Subquery{Kind: plan.SubqueryExists, Input: bound.node}).NewExpressions()[0], comparison)
		}
	} else {
		comparison, err = block.binder.compareWithAny(left, operator, bound)
	}
	if err == nil && isAll {
		comparison = scalar.NewNot(comparison)
	}
	return comparison, err
}

func (binder *Binder) compareWithAny(left *scalar.Expr, operator scalar.Op, bound result) (*scalar.Expr, error) {
	operands := []*scalar.Expr{left}
	if left.Op == scalar.OpRow && operator == scalar.OpEqual {
		operands = slices.Clone(left.Args)
	}
	operandColumns := make([]*scalar.Expr, len(operands))
	for index, operand := range operands {
		if operand.Op == scalar.OpRow || len(operands) != len(bound.columns) {
			return nil, sqlerror.NewError(sqlerror.CodeOperandColumns, "Operand should contain %d column(s)", len(operands))
		}
		operands[index], operandColumns[index] = operand.ExposeGuardDigits(), binder.allocateReference(nil, operand)
	}
	tested, columns := scalar.NewRow(operandColumns...), bound.listValues()
	if left.Type.IsCharacterString() && left.IsRowIndependent() && bound.onlyItem != nil && needsExactEquality(operator, bound.onlyItem) {
		tested = left
	}
	test, err := scalar.NewComparison(operator, tested, scalar.NewRow(columns...))
	if err != nil {
		return nil, err
	}
	subquery := &plan.Subquery{Kind: plan.SubqueryAny, Input: bound.node, Columns: columns, OperandSlots: plan.ListSlots(operandColumns), Test: test}
	return subquery.NewExpressions(operands...)[0], nil
}
