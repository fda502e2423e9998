// Package compile translates SQL expressions into the exact expressions of package expr.
//
// It accepts only what it can translate with MySQL's result. An expression that needs an implicit
// conversion of a column, floating-point arithmetic or a warning is refused with ErrUnsupported.
// Literals and placeholders are converted to the type that their context requires.
package compile

import (
	"errors"
	"fmt"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ErrUnsupported is wrapped by every error about an expression that cannot be compiled.
var ErrUnsupported = errors.New("unsupported expression")

// ErrUnknownColumn is wrapped by the error for a column name that matches no column, or several.
var ErrUnknownColumn = errors.New("unknown or ambiguous column")

// Table is a table whose columns expressions may name.
type Table struct {
	Schema *table.Schema
	// Alias, unless empty, replaces the table's name.
	Alias string
	// FirstSlot is the index in expr.Evaluator.Row of the table's first column.
	FirstSlot int
}

// Compiler compiles the expressions of one statement.
type Compiler struct {
	Tables []Table
	// AllowsProposed permits VALUES(column), which refers to the first table.
	AllowsProposed bool
	// ProposedAlias, unless empty, is a qualifier that names the proposed row.
	ProposedAlias string
	// ResolveValue, unless nil, is offered each subexpression first. It returns the expr.OpColumn that
	// holds the value, or nil to leave the subexpression to the compiler.
	ResolveValue func(ast.Expr) (*expr.Node, error)
	// Bindings has one element for each expr.OpParameter slot of the compiled expressions.
	Bindings []Binding

	// isCheck permits operators whose warnings and intermediate precision differ from those of a query.
	isCheck             bool
	depth, operandCount int
}

// Check compiles the condition of a CHECK constraint. schema need not be finalized.
func Check(schema *table.Schema, condition ast.Expr) ([]byte, error) {
	compiler := Compiler{Tables: []Table{{Schema: schema}}, isCheck: true}
	node, err := compiler.CompileCondition(condition)
	if err != nil {
		return nil, err
	}
	if len(compiler.Bindings) > 0 {
		return nil, newUnsupportedError(condition, "depends on more than the row")
	}
	encoded := node.AppendEncoding(nil, nil)
	if len(encoded) > expr.MaxEncodedLength {
		return nil, fmt.Errorf("%w: %d bytes exceed the limit of %d", ErrUnsupported, len(encoded), expr.MaxEncodedLength)
	}
	return encoded, nil
}

func newUnsupportedError(node ast.SQLNode, reason string) error {
	return fmt.Errorf("%w: %.200s %s", ErrUnsupported, ast.String(node), reason)
}

// CompileCondition compiles a predicate.
func (compiler *Compiler) CompileCondition(condition ast.Expr) (expr.Node, error) {
	compiled, err := compiler.compileOperand(condition)
	if err != nil {
		return expr.Node{}, err
	}
	return compiler.coerceOperand(compiled, Coercion{Target: integerType, RejectsText: true})
}

// CompileValue compiles an expression and returns its type. Of a computed number's type, only the family
// is meaningful.
func (compiler *Compiler) CompileValue(value ast.Expr) (expr.Node, *table.Type, error) {
	compiled, err := compiler.compileOperand(value)
	if err == nil && compiled.valueType == nil {
		err = newUnsupportedError(value, "has no type of its own")
	}
	return compiled.node, compiled.valueType, err
}

// CompileAssignment compiles the value for a column. Column.Convert completes the assignment.
func (compiler *Compiler) CompileAssignment(column *table.Column, value ast.Expr) (expr.Node, error) {
	compiled, err := compiler.compileOperand(value)
	if err != nil {
		return expr.Node{}, err
	}
	return compiler.coerceOperand(compiled, Coercion{Target: &column.Type, IsAssignment: true})
}

// ResolveColumn returns the index in Tables and the ordinal of a column.
func (compiler *Compiler) ResolveColumn(name *ast.ColName) (tableIndex, ordinal int, err error) {
	matchCount := 0
	for index, candidate := range compiler.Tables {
		if found := candidate.Schema.FindOrdinal(name.Name.String()); found >= 0 && !candidate.Schema.Columns[found].Hidden && candidate.MatchesQualifier(name.Qualifier) {
			tableIndex, ordinal = index, found
			matchCount++
		}
	}
	if matchCount != 1 {
		return 0, 0, fmt.Errorf("%w: %s", ErrUnknownColumn, ast.String(name))
	}
	return tableIndex, ordinal, nil
}

// MatchesQualifier reports whether qualifier is empty or names the table.
func (source Table) MatchesQualifier(qualifier ast.TableName) bool {
	name, database := table.FoldName(qualifier.Name.String()), table.FoldName(qualifier.DbQualifier.String())
	switch {
	case name == "":
		return true
	case source.Alias != "":
		return database == "" && name == table.FoldName(source.Alias)
	}
	return name == table.FoldName(source.Schema.Name) && (database == "" || database == table.FoldName(source.Schema.Database))
}

// operand is a compiled subexpression.
type operand struct {
	source ast.Expr
	node   expr.Node
	// valueType is nil for a literal or a placeholder, whose node is an OpConstant or an OpParameter with
	// the index of the statement's argument. coerceOperand gives it a type.
	valueType *table.Type
	// isNegated and isBinary record a minus sign or a binary introducer before an operand without a type.
	isNegated, isBinary bool
}

const (
	// maxDepth leaves room for syntax that compiles to three levels of nodes.
	maxDepth = expr.MaxDepth / 3
	// maxOperandCount bounds the work for a statement. BETWEEN and CASE compile their first operand
	// repeatedly, so nesting them takes exponential time.
	maxOperandCount = 1 << 17
)

func (compiler *Compiler) compileOperand(source ast.Expr) (operand, error) {
	if compiler.depth == maxDepth {
		return operand{}, newUnsupportedError(source, fmt.Sprintf("is nested more than %d deep", maxDepth))
	}
	if compiler.operandCount++; compiler.operandCount > maxOperandCount {
		return operand{}, fmt.Errorf("%w: more than %d operands", ErrUnsupported, maxOperandCount)
	}
	compiler.depth++
	compiled, err := compiler.dispatchSyntax(RemoveParentheses(source))
	compiler.depth--
	compiled.source = source
	return compiled, err
}

// RemoveParentheses returns the expression inside any number of parentheses.
func RemoveParentheses(source ast.Expr) ast.Expr {
	for {
		parenthesized, isParenthesized := source.(*ast.ParenExpr)
		if !isParenthesized {
			return source
		}
		source = parenthesized.Expr
	}
}

func (compiler *Compiler) dispatchSyntax(source ast.Expr) (operand, error) {
	if compiler.ResolveValue != nil {
		if node, err := compiler.ResolveValue(source); err != nil {
			return operand{}, err
		} else if node != nil {
			return operand{node: *node, valueType: &node.Column.Type}, nil
		}
	}
	switch source := source.(type) {
	case *ast.NullVal:
		return operand{node: expr.NewConstant(table.Value{})}, nil
	case ast.BoolVal:
		return operand{node: expr.NewConstant(table.NewBool(bool(source)))}, nil
	case *ast.SQLVal:
		return compileLiteral(source)
	case *ast.ColName:
		if compiler.ProposedAlias != "" && source.Qualifier.DbQualifier.IsEmpty() && source.Qualifier.Name.String() == compiler.ProposedAlias {
			return compiler.compileColumn(expr.OpProposed, &ast.ColName{Name: source.Name})
		}
		return compiler.compileColumn(expr.OpColumn, source)
	case *ast.ValuesFuncExpr:
		if compiler.AllowsProposed {
			return compiler.compileColumn(expr.OpProposed, source.Name)
		}
	case *ast.AndExpr:
		return compiler.compileConnective(expr.OpAnd, SplitConjunction(source))
	case *ast.OrExpr:
		return compiler.compileConnective(expr.OpOr, splitDisjunction(source))
	case *ast.XorExpr:
		return compiler.compileOperand(&ast.ComparisonExpr{Operator: ast.NotEqualStr, Left: &ast.NotExpr{Expr: source.Left}, Right: &ast.NotExpr{Expr: source.Right}})
	case *ast.NotExpr:
		return compiler.compileConnective(expr.OpNot, []ast.Expr{source.Expr})
	case *ast.ComparisonExpr:
		return compiler.compileComparison(source)
	case *ast.RangeCond:
		return compiler.compileBetween(source)
	case *ast.IsExpr:
		return compiler.compileIs(source)
	case *ast.BinaryExpr:
		return compiler.compileBinary(source)
	case *ast.UnaryExpr:
		return compiler.compileUnary(source)
	case *ast.ConvertExpr:
		return compiler.compileCast(source)
	case *ast.CaseExpr:
		return compiler.compileCase(source)
	case *ast.TrimExpr:
		if pattern, isLiteral := source.Pattern.(*ast.SQLVal); isLiteral && source.Dir == ast.Both && string(pattern.Val) == " " {
			return compiler.compileStringOperation(expr.OpTrim, source.Str)
		}
	case *ast.FuncExpr:
		return compiler.compileFunction(source)
	}
	return operand{}, newUnsupportedError(source, reasonNoImplementation)
}

const reasonNoImplementation = "has no exact implementation"

func (compiler *Compiler) compileColumn(operator expr.Operator, name *ast.ColName) (operand, error) {
	tableIndex, ordinal, err := compiler.ResolveColumn(name)
	if err != nil {
		return operand{}, err
	}
	source := compiler.Tables[tableIndex]
	column := &source.Schema.Columns[ordinal]
	return operand{node: expr.Node{Operator: operator, Slot: source.FirstSlot + ordinal, Column: column}, valueType: &column.Type}, nil
}

// SplitConjunction returns the operands of nested ANDs, or the condition alone.
func SplitConjunction(condition ast.Expr) []ast.Expr {
	if conjunction, isConjunction := RemoveParentheses(condition).(*ast.AndExpr); isConjunction {
		return append(SplitConjunction(conjunction.Left), SplitConjunction(conjunction.Right)...)
	}
	return []ast.Expr{condition}
}

func splitDisjunction(condition ast.Expr) []ast.Expr {
	if disjunction, isDisjunction := RemoveParentheses(condition).(*ast.OrExpr); isDisjunction {
		return append(splitDisjunction(disjunction.Left), splitDisjunction(disjunction.Right)...)
	}
	return []ast.Expr{condition}
}
