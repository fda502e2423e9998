// Package policycheck compiles the conditions of a policy for format version 4.
//
// Each SQL operator becomes the one operator of package expr that expr.Printer prints as it, and only constants are
// converted implicitly. So the printed text of a condition compiles to the same tree, apart from folded constants.
package policycheck

import (
	"context"
	"slices"
	"strings"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/display"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Printer is the inverse of Compile.
var Printer = expr.Printer{QuoteIdentifier: func(name string) string {
	// The library quotes keywords, and names that start with a digit. An underscore can start a character set's name.
	if display.IsPlainName(name) && ast.String(ast.NewColIdent(name)) == name && name[0] != '_' {
		return name
	}
	return parse.QuoteIdentifier(name)
}}

// Environment is what the conditions of one policy depend on.
type Environment struct {
	// Cancel ends the evaluation of constants.
	Cancel context.Context
	// Schema must be finalized, and have the GROUP BY of its transaction check. Compile adds to its Policy.Sources.
	Schema *table.Schema
	// TimeZone is that of a constant that is compared with a TIMESTAMP column.
	TimeZone *time.Location
	// FindSource returns a source without columns for a table's name, and the table unless it is absent.
	FindSource func(ast.TableName) (table.PolicySource, *table.Schema, error)
}

// Compile returns the encoding of a condition. The caller must still plan its subqueries.
func Compile(environment Environment, kind policy.CheckKind, source ast.Expr) (string, error) {
	compiler := &compiler{Environment: environment, kind: kind, inputs: environment.Schema.BuildPolicyInputs()}
	root := compiler.compileCondition(source)
	if compiler.err != nil {
		return "", compiler.err
	}
	encoded := root.AppendEncoding(nil, nil)
	if len(encoded) > expr.MaxEncodedLength {
		compiler.refuse("has %d bytes, and the limit is %d", len(encoded), expr.MaxEncodedLength)
	}
	return string(encoded), compiler.err
}

type compiler struct {
	Environment
	kind   policy.CheckKind
	inputs *table.Schema
	// scopes are the enclosing subqueries, outermost first.
	scopes []scope
	// aggregated is the subquery whose select list is being compiled, outside its aggregates, or nil.
	aggregated    *ast.Select
	isInTotal     bool
	depth         int
	constantBytes int
	// err is the first error. Once it is set, the results are meaningless.
	err error
}

func (compiler *compiler) fail(err error) operand {
	if compiler.err == nil {
		compiler.err = err
	}
	return newLiteral(table.Value{})
}

func (compiler *compiler) refuse(format string, arguments ...any) operand {
	return compiler.fail(sqlerror.NewNotSupportedError("this %v, which "+format, append([]any{compiler.kind}, arguments...)...))
}

func (compiler *compiler) refuseSyntax(source ast.SQLNode) operand {
	return compiler.refuse("every party must evaluate identically, but it has %.100s", parse.FormatNode(source))
}

func (compiler *compiler) compileCondition(source ast.Expr) operand {
	return compiler.convert(compiler.compile(source), familyNumber)
}

func (compiler *compiler) compileAll(sources ...ast.Expr) []operand {
	operands := make([]operand, len(sources))
	for index, source := range sources {
		operands[index] = compiler.compile(source)
	}
	return operands
}

func (compiler *compiler) compile(source ast.Expr) operand {
	compiler.depth++
	defer func() { compiler.depth-- }()
	switch source = parse.StripParentheses(source); {
	case compiler.err != nil:
		return compiler.fail(nil)
	case compiler.depth > expr.MaxDepth:
		return compiler.refuse("has more than %d levels of nesting", expr.MaxDepth)
	case isConstant(source):
		return compiler.compileConstant(source)
	}
	switch source := source.(type) {
	case *ast.ColName:
		return compiler.compileColumn(source)
	case *ast.AndExpr:
		return compiler.compileChain(expr.OpAnd, source)
	case *ast.OrExpr:
		return compiler.compileChain(expr.OpOr, source)
	case *ast.XorExpr:
		return compiler.build(expr.OpNotEqual, familyNumber, compiler.negate(compiler.compile(source.Left)), compiler.negate(compiler.compile(source.Right)))
	case *ast.NotExpr:
		return compiler.negate(compiler.compile(source.Expr))
	case *ast.ComparisonExpr:
		return compiler.compileComparison(source)
	case *ast.RangeCond:
		operands := compiler.compileAll(source.Left, source.From, source.To)
		within := compiler.build(expr.OpAnd, familyNumber,
			compiler.compare(expr.OpGreaterOrEqual, operands[0], operands[1]), compiler.compare(expr.OpLessOrEqual, operands[0], operands[2]))
		return compiler.negateIf(source.Operator == ast.NotBetweenStr, within)
	case *ast.IsExpr:
		return compiler.compileIs(source)
	case *ast.BinaryExpr:
		return compiler.compileArithmetic(source)
	case *ast.UnaryExpr:
		return compiler.compileUnary(source)
	case *ast.CaseExpr:
		return compiler.compileCase(source)
	case *ast.Subquery:
		return compiler.compileScalarSubquery(source)
	case *ast.ExistsExpr:
		return compiler.compileSubquery(expr.OpExists, compiler.getSelect(source.Subquery), nil)
	}
	return compiler.compileCallSyntax(source)
}

// compileChain makes one node of a sequence of AND or OR. It keeps the nesting that parentheses show.
func (compiler *compiler) compileChain(operator expr.Operator, source ast.Expr) operand {
	var sources []ast.Expr
	for {
		if and, isAnd := source.(*ast.AndExpr); isAnd && operator == expr.OpAnd {
			source, sources = and.Left, append(sources, and.Right)
		} else if or, isOr := source.(*ast.OrExpr); isOr && operator == expr.OpOr {
			source, sources = or.Left, append(sources, or.Right)
		} else {
			break
		}
	}
	var operands []operand
	for _, conjunct := range slices.Backward(append(sources, source)) {
		operands = append(operands, compiler.compileCondition(conjunct))
	}
	return compiler.build(operator, familyNumber, operands...)
}

func (compiler *compiler) negate(condition operand) operand {
	return compiler.build(expr.OpNot, familyNumber, compiler.convert(condition, familyNumber))
}

func (compiler *compiler) negateIf(isNegated bool, condition operand) operand {
	if isNegated {
		return compiler.negate(condition)
	}
	return condition
}

func (compiler *compiler) compileIs(source *ast.IsExpr) operand {
	tested, isFalse := compiler.compile(source.Expr), newLiteral(table.NewInt(0))
	switch source.Operator {
	case ast.IsNullStr, ast.IsNotNullStr:
		tested = compiler.build(expr.OpIsNull, familyNumber, tested)
	case ast.IsTrueStr, ast.IsNotTrueStr:
		tested = compiler.build(expr.OpCoalesce, familyNumber, compiler.negate(compiler.negate(tested)), isFalse)
	default:
		tested = compiler.build(expr.OpCoalesce, familyNumber, compiler.negate(tested), isFalse)
	}
	return compiler.negateIf(strings.HasPrefix(source.Operator, "is not"), tested)
}

var comparisonOperators = map[string]expr.Operator{
	ast.EqualStr: expr.OpEqual, ast.NotEqualStr: expr.OpNotEqual, ast.LessThanStr: expr.OpLess, ast.LessEqualStr: expr.OpLessOrEqual,
	ast.GreaterThanStr: expr.OpGreater, ast.GreaterEqualStr: expr.OpGreaterOrEqual, ast.NullSafeEqualStr: expr.OpNullSafeEqual,
}

func (compiler *compiler) compileComparison(source *ast.ComparisonExpr) operand {
	symbol, isNegated := strings.CutPrefix(source.Operator, "not ")
	candidates, isList := source.Right.(ast.ValTuple)
	_, isRow := source.Left.(ast.ValTuple)
	switch {
	case comparisonOperators[symbol] != 0:
		return compiler.compareRows(comparisonOperators[symbol], source.Left, source.Right)
	case symbol == ast.LikeStr && source.Escape == nil:
		operands := compiler.convertAll(familyText, compiler.compileAll(source.Left, source.Right))
		return compiler.negateIf(isNegated, compiler.buildCollated(expr.OpLike, familyNumber, operands...))
	case symbol != ast.InStr:
		return compiler.refuseSyntax(source)
	case !isList:
		return compiler.refuse("has IN with a subquery; use EXISTS")
	case !isRow:
		return compiler.negateIf(isNegated, compiler.compare(expr.OpIn, compiler.compileAll(slices.Concat(ast.ValTuple{source.Left}, candidates)...)...))
	}
	var equalities []operand
	for _, candidate := range candidates {
		equalities = append(equalities, compiler.compareRows(expr.OpEqual, source.Left, candidate))
	}
	return compiler.negateIf(isNegated, compiler.connect(expr.OpOr, equalities))
}

func (compiler *compiler) connect(operator expr.Operator, conditions []operand) operand {
	if len(conditions) == 1 {
		return conditions[0]
	}
	return compiler.build(operator, familyNumber, conditions...)
}

// compareRows compares two values, or two lists of values.
func (compiler *compiler) compareRows(operator expr.Operator, left, right ast.Expr) operand {
	leftRow, isLeftRow := left.(ast.ValTuple)
	rightRow, isRightRow := right.(ast.ValTuple)
	switch {
	case !isLeftRow && !isRightRow:
		if operator == expr.OpNullSafeEqual {
			if comparison, isComparison := compiler.compilePayloadComparison(left, right); isComparison {
				return comparison
			}
		}
		return compiler.compare(operator, compiler.compileAll(left, right)...)
	case len(leftRow) != len(rightRow):
		return compiler.fail(sqlerror.NewError(sqlerror.CodeOperandColumns, "Operand should contain %d column(s)", max(len(leftRow), 1)))
	case operator == expr.OpNotEqual:
		return compiler.negate(compiler.compareRows(expr.OpEqual, left, right))
	case operator != expr.OpEqual && operator != expr.OpNullSafeEqual:
		return compiler.refuse("orders rows of several values")
	}
	equalities := make([]operand, len(leftRow))
	for index := range leftRow {
		equalities[index] = compiler.compareRows(operator, leftRow[index], rightRow[index])
	}
	return compiler.connect(expr.OpAnd, equalities)
}

func (compiler *compiler) compare(operator expr.Operator, operands ...operand) operand {
	isEquality := operator == expr.OpEqual || operator == expr.OpNotEqual || operator == expr.OpNullSafeEqual
	if slices.ContainsFunc(operands, operand.isJSON) && (!isEquality || slices.ContainsFunc(operands, operand.isKnownNonJSON)) {
		return compiler.refuse("compares JSON values, except two columns with =, <> or <=>") // Replay would compare their text.
	}
	compiler.unify(operands)
	return compiler.buildCollated(operator, familyNumber, operands...)
}

var arithmeticOperators = map[string]expr.Operator{
	ast.PlusStr: expr.OpAdd, ast.MinusStr: expr.OpSubtract, ast.MultStr: expr.OpMultiply, ast.DivStr: expr.OpDivide,
	ast.IntDivStr: expr.OpIntegerDivide, ast.ModStr: expr.OpModulo,
}

func (compiler *compiler) compileArithmetic(source *ast.BinaryExpr) operand {
	operator := arithmeticOperators[source.Operator]
	leftInterval, _ := source.Left.(*ast.IntervalExpr)
	rightInterval, _ := source.Right.(*ast.IntervalExpr)
	switch {
	case operator == 0:
		return compiler.refuseSyntax(source)
	case rightInterval != nil && (operator == expr.OpAdd || operator == expr.OpSubtract):
		return compiler.addInterval(source.Left, rightInterval, operator == expr.OpSubtract)
	case leftInterval != nil && operator == expr.OpAdd:
		return compiler.addInterval(source.Right, leftInterval, false)
	}
	return compiler.build(operator, familyNumber, compiler.convertAll(familyNumber, compiler.compileAll(source.Left, source.Right))...)
}

func (compiler *compiler) compileUnary(source *ast.UnaryExpr) operand {
	switch value := compiler.compile(source.Expr); source.Operator {
	case ast.UPlusStr:
		return value
	case ast.UMinusStr:
		return compiler.build(expr.OpNegate, familyNumber, compiler.convert(value, familyNumber))
	case ast.BangStr:
		return compiler.negate(value)
	case ast.BinaryStr:
		return compiler.convertToString(value, true)
	}
	return compiler.refuseSyntax(source)
}

func (compiler *compiler) compileCase(source *ast.CaseExpr) operand {
	var conditions, results []operand
	for _, when := range source.Whens {
		if source.Expr == nil {
			conditions = append(conditions, compiler.compileCondition(when.Cond))
		} else {
			conditions = append(conditions, compiler.compareRows(expr.OpEqual, source.Expr, when.Cond))
		}
		results = append(results, compiler.compile(when.Val))
	}
	if source.Else == nil {
		return compiler.buildCase(conditions, append(results, newLiteral(table.Value{})))
	}
	return compiler.buildCase(conditions, append(results, compiler.compile(source.Else)))
}

// buildCase takes one more result than conditions.
func (compiler *compiler) buildCase(conditions, results []operand) operand {
	common := compiler.unify(results)
	var operands []operand
	for index, condition := range conditions {
		operands = append(operands, condition, results[index])
	}
	return compiler.build(expr.OpCase, familyAny, append(operands, results[len(conditions)])...).withType(common)
}
