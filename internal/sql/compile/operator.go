package compile

import (
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

var comparisonOperators = map[string]expr.Operator{
	ast.EqualStr: expr.OpEqual, ast.NotEqualStr: expr.OpNotEqual, ast.NullSafeEqualStr: expr.OpNullSafeEqual,
	ast.LessThanStr: expr.OpLess, ast.LessEqualStr: expr.OpLessOrEqual, ast.GreaterThanStr: expr.OpGreater,
	ast.GreaterEqualStr: expr.OpGreaterOrEqual, ast.InStr: expr.OpIn, ast.LikeStr: expr.OpLike,
}

// ArithmeticOperators maps the parser's symbols to operators. It must not be modified.
var ArithmeticOperators = map[string]expr.Operator{
	ast.PlusStr: expr.OpAdd, ast.MinusStr: expr.OpSubtract, ast.MultStr: expr.OpMultiply,
	ast.DivStr: expr.OpDivide, ast.IntDivStr: expr.OpIntegerDivide, ast.ModStr: expr.OpModulo,
}

func newPredicate(node expr.Node, isNegated bool) operand {
	if isNegated {
		node = expr.NewOperation(expr.OpNot, node)
	}
	return operand{node: node, valueType: integerType}
}

func (compiler *Compiler) compileConnective(operator expr.Operator, conditions []ast.Expr) (operand, error) {
	nodes := make([]expr.Node, len(conditions))
	for index, condition := range conditions {
		var err error
		if nodes[index], err = compiler.CompileCondition(condition); err != nil {
			return operand{}, err
		}
	}
	return newPredicate(expr.NewOperation(operator, nodes...), false), nil
}

// compileOperation applies operator to operands of one family. The result has their common type.
func (compiler *Compiler) compileOperation(operator expr.Operator, sources ...ast.Expr) (operand, error) {
	nodes, common, err := compiler.compileUnified(sources...)
	if err != nil {
		return operand{}, err
	}
	return operand{node: expr.Node{Operator: operator, Collation: common.Collation, Operands: nodes}, valueType: common}, nil
}

func (compiler *Compiler) compileArithmetic(operator expr.Operator, sources ...ast.Expr) (operand, error) {
	compiled, err := compiler.compileOperation(operator, sources...)
	if err == nil && getFamily(compiled.valueType) != familyExact {
		err = newUnsupportedError(ast.Exprs(sources), "must be integer or DECIMAL for arithmetic")
	}
	for _, operand := range compiled.node.Operands {
		if operand.Operator == expr.OpDivide {
			// MySQL keeps guard digits in a quotient that is computed further, so that 1 / 3 * 100 is 33.3333.
			operand.Operands[0] = expr.NewOperation(expr.OpMultiply, operand.Operands[0], expr.NewConstant(table.NewDecimal(1e5, 5)))
		}
	}
	return compiled, err
}

func (compiler *Compiler) compileStringOperation(operator expr.Operator, sources ...ast.Expr) (operand, error) {
	compiled, err := compiler.compileOperation(operator, sources...)
	if err == nil && getFamily(compiled.valueType) != familyString {
		err = newUnsupportedError(ast.Exprs(sources), "must be a string")
	}
	return compiled, err
}

func (compiler *Compiler) compileComparison(comparison *ast.ComparisonExpr) (operand, error) {
	symbol, isNegated := strings.CutPrefix(strings.ToLower(comparison.Operator), "not ")
	operator, sources, compileFunc := comparisonOperators[symbol], []ast.Expr{comparison.Left, comparison.Right}, compiler.compileOperation
	switch candidates, isList := comparison.Right.(ast.ValTuple); {
	case operator == 0 || comparison.Escape != nil || isList != (operator == expr.OpIn) || isList && len(candidates) == 0:
		return operand{}, newUnsupportedError(comparison, reasonNoImplementation)
	case isList:
		sources = append(sources[:1], candidates...)
	case operator == expr.OpLike:
		compileFunc = compiler.compileStringOperation
	}
	compiled, err := compileFunc(operator, sources...)
	return newPredicate(compiled.node, isNegated), err
}

func (compiler *Compiler) compileBetween(between *ast.RangeCond) (operand, error) {
	// All three operands must have one family, even if each pair could be compared alone.
	if _, _, err := compiler.compileUnified(between.Left, between.From, between.To); err != nil {
		return operand{}, err
	}
	compiled, err := compiler.compileConnective(expr.OpAnd, []ast.Expr{
		&ast.ComparisonExpr{Operator: ast.GreaterEqualStr, Left: between.Left, Right: between.From},
		&ast.ComparisonExpr{Operator: ast.LessEqualStr, Left: between.Left, Right: between.To},
	})
	return newPredicate(compiled.node, between.Operator == ast.NotBetweenStr), err
}

func (compiler *Compiler) compileIs(test *ast.IsExpr) (operand, error) {
	isNegated := strings.HasPrefix(test.Operator, "is not ")
	if test.Operator == ast.IsNullStr || test.Operator == ast.IsNotNullStr {
		node, _, err := compiler.CompileValue(test.Expr)
		return newPredicate(expr.NewOperation(expr.OpIsNull, node), isNegated), err
	}
	node, err := compiler.CompileCondition(test.Expr)
	testsFalse := test.Operator == ast.IsFalseStr || test.Operator == ast.IsNotFalseStr
	return newPredicate(expr.NewOperation(expr.OpNullSafeEqual, expr.NewOperation(expr.OpNot, node), expr.NewConstant(table.NewBool(testsFalse))), isNegated), err
}

func (compiler *Compiler) compileBinary(binary *ast.BinaryExpr) (operand, error) {
	operator := ArithmeticOperators[strings.ToLower(binary.Operator)]
	if operator == 0 || operator > expr.OpMultiply && !compiler.isCheck {
		return operand{}, newUnsupportedError(binary, reasonNoImplementation)
	}
	return compiler.compileArithmetic(operator, binary.Left, binary.Right)
}

func (compiler *Compiler) compileUnary(unary *ast.UnaryExpr) (operand, error) {
	_, isLiteral := RemoveParentheses(unary.Expr).(*ast.SQLVal)
	switch symbol := unary.Operator; {
	case symbol == ast.BangStr:
		return compiler.compileConnective(expr.OpNot, []ast.Expr{unary.Expr})
	case symbol == ast.UMinusStr && !isLiteral:
		return compiler.compileArithmetic(expr.OpNegate, unary.Expr)
	case isLiteral && (symbol == ast.UMinusStr || symbol == ast.UBinaryStr || symbol == ast.Utf8mb4Str || symbol == ast.Utf8mb3Str):
		compiled, err := compiler.compileOperand(unary.Expr)
		compiled.isNegated, compiled.isBinary = symbol == ast.UMinusStr, compiled.isBinary || symbol == ast.UBinaryStr
		return compiled, err
	}
	return operand{}, newUnsupportedError(unary, reasonNoImplementation)
}

func (compiler *Compiler) compileCase(source *ast.CaseExpr) (operand, error) {
	var conditions []expr.Node
	var resultSources []ast.Expr
	for _, when := range source.Whens {
		condition := when.Cond
		if source.Expr != nil {
			condition = &ast.ComparisonExpr{Operator: ast.EqualStr, Left: source.Expr, Right: condition}
		}
		node, err := compiler.CompileCondition(condition)
		if err != nil {
			return operand{}, err
		}
		conditions, resultSources = append(conditions, node), append(resultSources, when.Val)
	}
	otherwise := source.Else
	if otherwise == nil {
		otherwise = &ast.NullVal{}
	}
	compiled, err := compiler.compileChoice(expr.OpCase, append(resultSources, otherwise)...)
	if err != nil {
		return operand{}, err
	}
	results := compiled.node.Operands
	compiled.node.Operands = nil
	for index, condition := range conditions {
		compiled.node.Operands = append(compiled.node.Operands, condition, results[index])
	}
	compiled.node.Operands = append(compiled.node.Operands, results[len(conditions)])
	return compiled, nil
}

// compileChoice compiles an operator whose result is one of its operands. Floats are refused because the
// operands could mix FLOAT and DOUBLE.
func (compiler *Compiler) compileChoice(operator expr.Operator, sources ...ast.Expr) (operand, error) {
	compiled, err := compiler.compileOperation(operator, sources...)
	if err == nil && getFamily(compiled.valueType) == familyFloat && !compiler.isCheck {
		err = newUnsupportedError(ast.Exprs(sources), "must not be FLOAT or DOUBLE")
	}
	return compiled, err
}
