package scalar

import (
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Resolver binds the syntax whose meaning depends on the statement or the session: columns, variables,
// subqueries, aggregates, windows and session functions.
type Resolver interface {
	// Resolve is offered every node before the binder. It returns nil, nil to leave the node to the binder.
	Resolve(node ast.Expr) (*Expr, error)
}

// ResolverFunc is a function that implements Resolver.
type ResolverFunc func(node ast.Expr) (*Expr, error)

// Resolve calls the function.
func (resolve ResolverFunc) Resolve(node ast.Expr) (*Expr, error) { return resolve(node) }

// Binder translates syntax trees, whose depth the parser has limited, into typed trees. Every field is optional.
type Binder struct {
	Resolver  Resolver
	Signature *Signature
	// Collation is that of string literals. If it is nil, they have DefaultCollation.
	Collation *table.Collation
	// HasZoneTransitions says that a local time can occur twice in the time zone of the executions.
	HasZoneTransitions bool
}

// GetLiteralCollation returns the collation of string literals.
func (binder *Binder) GetLiteralCollation() table.Collation {
	if binder.Collation == nil {
		return DefaultCollation
	}
	return *binder.Collation
}

func (binder *Binder) getCollation() derivedCollation {
	return derivedCollation{binder.GetLiteralCollation(), CoercibilityLiteral}
}

func (binder *Binder) hasBinaryLiterals() bool {
	return binder.GetLiteralCollation() == table.CollationBinary
}

// BindDefault binds the default of a column. Its literals remain text on a binary connection.
func (binder *Binder) BindDefault(source ast.Expr) (*Expr, error) {
	if binder.hasBinaryLiterals() {
		defer func(previous *table.Collation) { binder.Collation = previous }(binder.Collation)
		binder.Collation = nil
	}
	return binder.Bind(source)
}

// Bind binds a single value.
func (binder *Binder) Bind(source ast.Expr) (*Expr, error) {
	node, err := binder.BindRow(source)
	if err == nil && node.Op == OpRow {
		return nil, newOperandCountError(1)
	}
	return node, err
}

// BindCondition is Bind: Expr.IsTrue accepts a value of any type.
func (binder *Binder) BindCondition(source ast.Expr) (*Expr, error) { return binder.Bind(source) }

// BindRow binds a value or a row of values.
func (binder *Binder) BindRow(source ast.Expr) (*Expr, error) {
	if binder.Resolver != nil {
		if node, err := binder.Resolver.Resolve(source); node != nil || err != nil {
			return node, err
		}
	}
	switch source := source.(type) {
	case *ast.ParenExpr:
		return binder.BindRow(source.Expr)
	case *ast.NullVal:
		return NewLiteral(null), nil
	case ast.BoolVal:
		return newBoolean(bool(source)), nil
	case *ast.SQLVal:
		return binder.bindLiteral(source)
	case *ast.ColName:
		return nil, sqlerror.NewError(sqlerror.CodeUnknownColumn, "Unknown column '%s' in 'field list'", source.Name.String())
	case ast.ValTuple:
		elements, err := bindEach(source, binder.BindRow)
		return NewRow(elements...), err
	case *ast.AndExpr:
		conditions, err := binder.bindAll(source.Left, source.Right)
		return NewAnd(conditions...), err
	case *ast.OrExpr:
		conditions, err := binder.bindAll(source.Left, source.Right)
		return NewOr(conditions...), err
	case *ast.XorExpr:
		conditions, err := binder.bindAll(source.Left, source.Right)
		if err != nil {
			return nil, err
		}
		return NewComparison(OpNotEqual, NewNot(conditions[0]), NewNot(conditions[1]))
	case *ast.NotExpr:
		return binder.bindUnary(&ast.UnaryExpr{Operator: ast.BangStr, Expr: source.Expr})
	case *ast.ComparisonExpr:
		return negateIf(strings.HasPrefix(source.Operator, "not "))(binder.bindComparison(source))
	case *ast.RangeCond:
		operands, err := binder.bindAll(source.Left, source.From, source.To)
		if err != nil {
			return nil, err
		}
		return negateIf(source.Operator == ast.NotBetweenStr)(binder.expandLocalComparisons(newBetween(operands)))
	case *ast.IsExpr:
		return negateIf(strings.HasPrefix(source.Operator, "is not "))(binder.bindIs(source))
	case *ast.BinaryExpr:
		return binder.bindBinary(source)
	case *ast.UnaryExpr:
		return binder.bindUnary(source)
	case *ast.CaseExpr:
		return binder.bindCase(source)
	}
	return binder.bindCallSyntax(source)
}

func bindEach(sources []ast.Expr, bind func(ast.Expr) (*Expr, error)) ([]*Expr, error) {
	nodes := make([]*Expr, len(sources))
	for index, source := range sources {
		node, err := bind(source)
		if err != nil {
			return nil, err
		}
		nodes[index] = node
	}
	return nodes, nil
}

func (binder *Binder) bindAll(sources ...ast.Expr) ([]*Expr, error) {
	return bindEach(sources, binder.Bind)
}

func negateIf(isNegated bool) func(*Expr, error) (*Expr, error) {
	return func(condition *Expr, err error) (*Expr, error) {
		if err != nil || !isNegated {
			return condition, err
		}
		return NewNot(condition), nil
	}
}

var comparisonOps = map[string]Op{
	ast.EqualStr: OpEqual, ast.NotEqualStr: OpNotEqual, ast.LessThanStr: OpLess, ast.LessEqualStr: OpLessOrEqual,
	ast.GreaterThanStr: OpGreater, ast.GreaterEqualStr: OpGreaterOrEqual, ast.NullSafeEqualStr: OpNullSafeEqual,
}

// bindComparison ignores NOT.
func (binder *Binder) bindComparison(source *ast.ComparisonExpr) (*Expr, error) {
	switch strings.TrimPrefix(source.Operator, "not ") {
	case ast.InStr:
		candidates, isList := source.Right.(ast.ValTuple)
		if !isList {
			return nil, newUnsupportedError(source.Right)
		}
		operands, err := bindEach(append([]ast.Expr{source.Left}, candidates...), binder.BindRow)
		if err != nil {
			return nil, err
		}
		return binder.expandLocalComparisons(NewIn(operands[0], operands[1:]...))
	case ast.LikeStr:
		return binder.bindLike(source)
	case ast.RegexpStr:
		return binder.bindNamedCall("regexp_like", source.Left, source.Right)
	}
	operands, err := bindEach([]ast.Expr{source.Left, source.Right}, binder.BindRow)
	if err != nil {
		return nil, err
	}
	return binder.expandLocalComparisons(NewComparison(comparisonOps[source.Operator], operands[0], operands[1]))
}

func (binder *Binder) bindLike(source *ast.ComparisonExpr) (*Expr, error) {
	text, err := binder.Bind(source.Left)
	if err != nil {
		return nil, err
	}
	var pattern *Expr
	if source.Escape == nil {
		pattern, err = binder.Bind(source.Right)
	} else {
		pattern, err = binder.bindCall("escape", likeEscape, source.Right, source.Escape)
	}
	if err != nil {
		return nil, err
	}
	return newLike(text, pattern)
}

// bindIs ignores NOT.
func (binder *Binder) bindIs(source *ast.IsExpr) (*Expr, error) {
	operand, err := binder.Bind(source.Expr)
	if err != nil {
		return nil, err
	} else if strings.HasSuffix(source.Operator, "null") {
		return NewIsNull(operand), nil
	}
	return NewComparison(OpNullSafeEqual, NewNot(operand), newBoolean(strings.HasSuffix(source.Operator, "false")))
}

func (binder *Binder) bindBinary(source *ast.BinaryExpr) (*Expr, error) {
	leftInterval, _ := source.Left.(*ast.IntervalExpr)
	rightInterval, _ := source.Right.(*ast.IntervalExpr)
	switch symbol := source.Operator; {
	case rightInterval != nil && (symbol == ast.PlusStr || symbol == ast.MinusStr):
		return binder.bindDateArithmetic(source.Left, rightInterval, symbol == ast.MinusStr)
	case leftInterval != nil && symbol == ast.PlusStr:
		return binder.bindDateArithmetic(source.Right, leftInterval, false)
	case bitOperators[symbol] != nil:
		return binder.bindCall(symbol, bitOperators[symbol], source.Left, source.Right)
	case symbol == ast.JSONExtractOp:
		return binder.bindNamedCall("json_extract", source.Left, source.Right)
	case symbol == ast.JSONUnquoteExtractOp:
		return binder.bindNamedCall("json_unquote", &ast.BinaryExpr{Operator: ast.JSONExtractOp, Left: source.Left, Right: source.Right})
	}
	operands, err := binder.bindAll(source.Left, source.Right)
	if err != nil {
		return nil, err
	}
	return binder.newArithmetic(Op(slices.Index(arithmeticSymbols[:], source.Operator)), operands)
}

func (binder *Binder) bindUnary(source *ast.UnaryExpr) (*Expr, error) {
	if characterSet, isIntroducer := strings.CutPrefix(source.Operator, "_"); isIntroducer {
		return binder.bindIntroducer(strings.TrimSpace(characterSet), source)
	}
	operand, err := binder.Bind(source.Expr)
	if err != nil {
		return nil, err
	}
	switch source.Operator {
	case ast.UMinusStr:
		return binder.newNegation(operand), nil
	case ast.BangStr:
		return NewNot(operand), nil
	case ast.TildaStr:
		return binder.newFunctionCall(source.Operator, bitOperators[source.Operator], operand)
	case ast.BinaryStr:
		return newStringCast(operand, table.CollationBinary, noLength), nil
	}
	return operand, nil
}

func (binder *Binder) bindCase(source *ast.CaseExpr) (*Expr, error) {
	var conditions, results []*Expr
	for _, when := range source.Whens {
		operands, err := binder.bindAll(when.Cond, when.Val)
		if err != nil {
			return nil, err
		}
		conditions, results = append(conditions, operands[0]), append(results, operands[1])
	}
	otherwise := source.Else
	if otherwise == nil {
		otherwise = &ast.NullVal{}
	}
	last, err := binder.Bind(otherwise)
	if err != nil {
		return nil, err
	}
	results = append(results, last)
	if source.Expr == nil {
		return NewCase(conditions, results)
	}
	value, err := binder.Bind(source.Expr)
	if err != nil {
		return nil, err
	}
	return binder.newSimpleCase(value, conditions, results)
}

func newUnsupportedError(source ast.Expr) error {
	return sqlerror.NewNotSupportedError("%.200s in this context", ast.String(source))
}
