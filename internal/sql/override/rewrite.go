// Package override replaces the parts of the SQL library that give wrong results
// or use unbounded memory: arithmetic, comparisons between different types, SUM,
// AVG, DISTINCT, GROUP BY, casts and many functions. journal/sql-library.md lists the defects.
//
// The replacements enter through the library's extension points, so the library
// itself is not modified: RewriteTree before binding, LookUpFunction during
// binding, and InstallBuilder for execution.
package override

import (
	"context"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/compile"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
)

// BindFunc builds an expression from its bound operands.
type BindFunc func(ctx *sql.Context, operands []sql.Expression) (sql.Expression, error)

type injection struct {
	original ast.Expr
	bind     BindFunc
}

// Inject returns a syntax node that prints as original and is bound by bind.
func Inject(original ast.Expr, bind BindFunc, operands ...ast.Expr) ast.Expr {
	return ast.InjectedExpr{Expression: &injection{original: original, bind: bind}, Children: operands}
}

func (injection *injection) String() string { return ast.String(injection.original) }

func (injection *injection) WithResolvedChildren(ctx context.Context, children []any) (any, error) {
	operands := make([]sql.Expression, len(children))
	for index, child := range children {
		operands[index] = child.(sql.Expression)
	}
	return injection.bind(ctx.(*sql.Context), operands)
}

// RewriteTree replaces operators in the tree at *root. It must run before binding,
// because the binder derives the types of enclosing expressions from theirs.
func RewriteTree[T ast.SQLNode](root *T) error {
	return parse.Walk(root, parse.Visitor{Enter: refuseDefectiveSyntax, Leave: rewriteNode})
}

// dateFunctions replace the operators with an INTERVAL, which turn a DATE into a DATETIME.
var dateFunctions = map[string]string{ast.PlusStr: "date_add", ast.MinusStr: "date_sub"}

func rewriteNode(node ast.SQLNode) ast.SQLNode {
	switch node := node.(type) {
	case *ast.BinaryExpr:
		node.Left, node.Right = convertHexNumber(node.Left), convertHexNumber(node.Right)
		_, isLeftInterval := node.Left.(*ast.IntervalExpr)
		_, isRightInterval := node.Right.(*ast.IntervalExpr)
		if symbol := strings.ToLower(node.Operator); compile.ArithmeticOperators[symbol] != 0 && !isLeftInterval && !isRightInterval {
			return injectArithmetic(node, symbol, node.Left, node.Right)
		} else if name := dateFunctions[symbol]; name != "" && isRightInterval {
			return newCall(name, node.Left, node.Right)
		} else if symbol == ast.PlusStr && isLeftInterval {
			return newCall(name, node.Right, node.Left)
		} else if bitOperators[symbol] != nil {
			return injectBitOperation(node)
		} else if symbol == ast.JSONExtractOp {
			return newCall("json_extract", node.Left, node.Right)
		} else if symbol == ast.JSONUnquoteExtractOp {
			return newCall("json_unquote", newCall("json_extract", node.Left, node.Right))
		}
	case *ast.AndExpr:
		node.Left, node.Right = injectCondition(node.Left), injectCondition(node.Right)
	case *ast.OrExpr:
		node.Left, node.Right = injectCondition(node.Left), injectCondition(node.Right)
	case *ast.UnaryExpr:
		if _, isLiteral := node.Expr.(*ast.SQLVal); node.Operator == ast.MinusStr && !isLiteral {
			return Inject(node, bindNegation, node.Expr)
		} else if strings.EqualFold(node.Operator, ast.BinaryStr) {
			node.Expr = injectConversion(node.Expr, convertToString)
		}
	case *ast.ComparisonExpr:
		return rewriteComparison(node)
	case *ast.RangeCond:
		between := &ast.RangeCond{Operator: ast.BetweenStr, Left: node.Left, From: node.From, To: node.To}
		return negateIf(node.Operator == ast.NotBetweenStr, Inject(between, bindBetween, node.Left, node.From, node.To))
	case *ast.ExistsExpr:
		return Inject(node, bindExists, node)
	case *ast.CaseExpr:
		return Inject(node, bindCase, node)
	case *ast.SQLVal:
		return rewriteInteger(node)
	case *ast.Order:
		node.Expr = RestoreLiteral(node.Expr)
	case *ast.Select:
		for index, grouping := range node.GroupBy {
			node.GroupBy[index] = RestoreLiteral(grouping)
		}
		resolveHavingAliases(node)
		hideRepeatedCalls(node.SelectExprs)
	}
	return rewriteCall(node)
}

// rewriteCall also covers the functions with a syntax of their own, which the library binds without LookUpFunction.
func rewriteCall(node ast.SQLNode) ast.SQLNode {
	switch node := node.(type) {
	case *ast.FuncExpr:
		convertHexArguments(node)
		rewriteDistinctAggregate(node)
		if node.Name.EqualString("json_arrayagg") {
			return injectConversion(node, convertEmptyArrayToNull)
		}
	case *ast.ConvertExpr:
		return rewriteCast(node)
	case *ast.ConvertUsingExpr:
		node.Expr = injectEncoding(node.Expr, node.Type)
	case *ast.IntervalExpr:
		node.Expr = convertHexNumber(node.Expr)
	case *ast.GroupConcatExpr:
		return rewriteGroupConcat(node)
	case *ast.ExtractFuncExpr:
		return Inject(node, func(ctx *sql.Context, operands []sql.Expression) (sql.Expression, error) {
			return bindExtract(ctx, strings.ToLower(node.Unit), operands[0])
		}, node.Expr)
	case *ast.TimestampFuncExpr:
		if node.Name == "timestampadd" {
			return newCall("date_add", node.Expr2, &ast.IntervalExpr{Expr: node.Expr1, Unit: node.Unit})
		}
		node.Expr1, node.Expr2 = injectConversion(node.Expr1, convertToDate), injectConversion(node.Expr2, convertToDate)
	case *ast.TrimExpr:
		return Inject(node, func(ctx *sql.Context, operands []sql.Expression) (sql.Expression, error) {
			convertAll(ctx, operands, convertToString)
			return bindOnText(ctx, map[string]string{ast.Leading: "ltrim", ast.Trailing: "rtrim", ast.Both: "trim"}[node.Dir], operands)
		}, node.Str, node.Pattern)
	case *ast.SubstrExpr:
		if node.Name == nil {
			return newCall("substring", node.StrVal, node.From, node.To)
		}
		return newCall("substring", node.Name, node.From, node.To)
	case *ast.CharExpr:
		for _, argument := range node.Exprs {
			if aliased, isExpression := argument.(*ast.AliasedExpr); isExpression {
				aliased.Expr = injectBitOperation(&ast.BinaryExpr{Operator: ast.BitAndStr, Left: convertHexNumber(aliased.Expr), Right: ast.NewIntVal([]byte("4294967295"))})
			}
		}
		if node.Type == "" {
			return injectConversion(node, func(ctx *sql.Context, call sql.Expression) sql.Expression {
				return newCoercion(ctx, call, types.LongBlob)
			})
		}
	}
	return node
}

// convertHexArguments applies convertHexNumber to the numeric parameters of call.
func convertHexArguments(call *ast.FuncExpr) {
	name := call.Name.Lowered()
	for index, argument := range call.Exprs {
		isNumber := strings.IndexByte(numericParameterKinds, supportedFunctions[name].getParameterKind(index)) >= 0
		if aliased, isExpression := argument.(*ast.AliasedExpr); isExpression && (isNumber || name == "bin" || name == "oct" || name == "mod") {
			aliased.Expr = convertHexNumber(aliased.Expr)
		}
	}
}

// injectCondition converts an operand of AND or OR, which ignore the error for a type without a truth value.
func injectCondition(operand ast.Expr) ast.Expr {
	switch compile.RemoveParentheses(operand).(type) {
	case *ast.AndExpr, *ast.OrExpr, *ast.NotExpr, *ast.IsExpr:
		return operand
	}
	return injectConversion(operand, convertToCondition)
}

func newCall(name string, arguments ...ast.Expr) *ast.FuncExpr {
	call := &ast.FuncExpr{Name: ast.NewColIdent(name)}
	for _, argument := range arguments {
		call.Exprs = append(call.Exprs, &ast.AliasedExpr{Expr: argument})
	}
	return call
}

// injectConversion returns a node that prints as operand, and applies convert to it once it is bound.
func injectConversion(operand ast.Expr, convert conversion) ast.Expr {
	return Inject(operand, func(ctx *sql.Context, operands []sql.Expression) (sql.Expression, error) {
		return convert(ctx, operands[0]), nil
	}, operand)
}

// hideRepeatedCalls wraps each call that follows an unnamed call of the same aggregate function. The library
// refers to an aggregate by its text, and would take the repetition for a use of the first column's name.
func hideRepeatedCalls(selected ast.SelectExprs) {
	var unnamedFunctions []string
	for _, element := range selected {
		aliased, isExpression := element.(*ast.AliasedExpr)
		if !isExpression {
			continue
		}
		call, isCall := compile.RemoveParentheses(aliased.Expr).(*ast.FuncExpr)
		if !isCall {
			continue
		}
		name := call.Name.Lowered()
		if slices.Contains(unnamedFunctions, name) {
			aliased.Expr = injectConversion(call, func(_ *sql.Context, bound sql.Expression) sql.Expression { return &opaque{bound} })
		} else if isAggregate, _ := planbuilder.IsMySQLAggregateFuncName(nil, name); isAggregate && aliased.As.IsEmpty() {
			unnamedFunctions = append(unnamedFunctions, name)
		}
	}
}

// rewriteInteger makes a literal signed, as in MySQL. The library types 200 as
// unsigned, which would make 100 - 200 an overflow.
func rewriteInteger(literal *ast.SQLVal) ast.Expr {
	if literal.Type != ast.IntVal {
		return literal
	}
	value, err := strconv.ParseInt(string(literal.Val), 10, 64)
	if err != nil || value <= math.MaxInt8 {
		return literal
	}
	return Inject(literal, func(*sql.Context, []sql.Expression) (sql.Expression, error) {
		return expression.NewLiteral(value, types.Int64), nil
	})
}

// convertHexNumber returns the number that a literal such as 0x10 is next to another number.
// The library always reads it as a string.
func convertHexNumber(node ast.Expr) ast.Expr {
	if literal, isLiteral := node.(*ast.SQLVal); isLiteral && (literal.Type == ast.HexNum || literal.Type == ast.HexVal) {
		if value, err := strconv.ParseUint(strings.TrimPrefix(strings.ToLower(string(literal.Val)), "0x"), 16, 64); err == nil {
			return rewriteInteger(ast.NewIntVal(strconv.AppendUint(nil, value, 10)))
		}
	}
	return node
}

// RestoreLiteral returns the literal that RewriteTree replaced by node, or node.
func RestoreLiteral(node ast.Expr) ast.Expr {
	if injected, isInjected := node.(ast.InjectedExpr); isInjected && len(injected.Children) == 0 {
		return injected.Expression.(*injection).original
	}
	return node
}

func negateIf(isNegated bool, condition ast.Expr) ast.Expr {
	if isNegated {
		return &ast.NotExpr{Expr: &ast.ParenExpr{Expr: condition}}
	}
	return condition
}

func rewriteComparison(node *ast.ComparisonExpr) ast.Expr {
	operator, isNegated := strings.CutPrefix(strings.ToLower(node.Operator), "not ")
	if operator == ast.NotEqualStr {
		operator, isNegated = ast.EqualStr, true
	}
	positive := &ast.ComparisonExpr{Operator: operator, Left: node.Left, Right: node.Right}
	candidates, isList := node.Right.(ast.ValTuple)
	_, isSubquery := node.Right.(*ast.Subquery)
	switch {
	case operator == ast.InStr && isList:
		return negateIf(isNegated, Inject(positive, bindInList, append(ast.Exprs{node.Left}, candidates...)...))
	case operator == ast.InStr && isSubquery:
		bind := func(ctx *sql.Context, operands []sql.Expression) (sql.Expression, error) {
			return bindInSubquery(ctx, operands[0], operands[1], isNegated)
		}
		return negateIf(isNegated, Inject(positive, bind, node.Left, node.Right))
	case operator == ast.LikeStr && node.Escape == nil:
		return negateIf(isNegated, Inject(positive, bindLike, node.Left, node.Right))
	case operator == ast.LikeStr:
		positive.Escape = node.Escape
		return negateIf(isNegated, Inject(positive, bindLike, node.Left, node.Right, node.Escape))
	case operator == ast.RegexpStr:
		return negateIf(isNegated, newCall("regexp_like", node.Left, node.Right))
	case mirroredOperators[operator] != "":
		bind := func(ctx *sql.Context, operands []sql.Expression) (sql.Expression, error) {
			if types.IsNumber(operands[0].Type(ctx)) {
				operands[1] = operands[len(operands)-1]
			}
			return newComparison(ctx, operator, operands[0], operands[1])
		}
		operands := ast.Exprs{node.Left, node.Right}
		if literal, isLiteral := node.Right.(*ast.SQLVal); isLiteral && literal.Type == ast.HexNum {
			operands = append(operands, convertHexNumber(literal))
		}
		return negateIf(isNegated, Inject(positive, bind, operands...))
	}
	return node
}

func rewriteDistinctAggregate(call *ast.FuncExpr) {
	if name := call.Name.Lowered(); !call.Distinct || name != countName && name != sumName && name != averageName {
		return
	}
	var arguments ast.ValTuple
	for _, argument := range call.Exprs {
		aliased, isExpression := argument.(*ast.AliasedExpr)
		if !isExpression {
			return
		}
		arguments = append(arguments, aliased.Expr)
	}
	marked := Inject(&ast.UnaryExpr{Operator: "distinct ", Expr: arguments}, bindDistinctArguments, arguments...)
	call.Distinct, call.Exprs = false, ast.SelectExprs{&ast.AliasedExpr{Expr: marked}}
}
