package override

import (
	"cmp"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
)

// The library converts one operand of a comparison to the type of the other, which
// rounds it, and its index lookups and hash joins each convert differently. The
// functions here therefore give both operands one type before the library sees
// them, and keep the library's own nodes so that it still selects indexes.

// mirroredOperators maps an operator to the one for swapped operands.
var mirroredOperators = map[string]string{
	ast.EqualStr: ast.EqualStr, ast.NullSafeEqualStr: ast.NullSafeEqualStr,
	ast.LessThanStr: ast.GreaterThanStr, ast.GreaterThanStr: ast.LessThanStr,
	ast.LessEqualStr: ast.GreaterEqualStr, ast.GreaterEqualStr: ast.LessEqualStr,
}

func newLibraryComparison(operator string, left, right sql.Expression) sql.Expression {
	switch operator {
	case ast.EqualStr:
		return expression.NewEquals(left, right)
	case ast.LessThanStr:
		return expression.NewLessThan(left, right)
	case ast.LessEqualStr:
		return expression.NewLessThanOrEqual(left, right)
	case ast.GreaterThanStr:
		return expression.NewGreaterThan(left, right)
	default:
		return expression.NewGreaterThanOrEqual(left, right)
	}
}

// isConstant reports whether operand has one value for the whole statement.
func isConstant(ctx *sql.Context, operand sql.Expression) bool {
	return !transform.InspectExpr(ctx, operand, func(_ *sql.Context, node sql.Expression) bool {
		switch node.(type) {
		case *expression.GetField, *expression.BindVar, *expression.Alias, *plan.Subquery, *plan.ExistsSubquery,
			sql.WindowAdaptableExpression, *function.Rand, *function.Sleep, *function.UUIDFunc, function.UUIDFunc:
			return true
		}
		return len(node.Children()) == 0 && !node.Resolved()
	})
}

func newComparison(ctx *sql.Context, operator string, left, right sql.Expression) (sql.Expression, error) {
	leftTuple, isLeftTuple := left.(expression.Tuple)
	if rightTuple, isRightTuple := right.(expression.Tuple); isLeftTuple && isRightTuple {
		return newRowComparison(ctx, operator, leftTuple, rightTuple)
	}
	left, leftErr := bindScalarSubquery(ctx, left)
	right, rightErr := bindScalarSubquery(ctx, right)
	if err := cmp.Or(leftErr, rightErr); err != nil {
		return nil, err
	}
	if operator == ast.NullSafeEqualStr {
		return newNullSafeEquals(ctx, left, right)
	}
	if _, isColumn := right.(*expression.GetField); isColumn && isConstant(ctx, left) {
		operator, left, right = mirroredOperators[operator], right, left
	}
	nearest, order, err := fitConstant(ctx, operator, left, right)
	switch {
	case err != nil:
		return nil, err
	case nearest == nil:
		left, right = coerceOperands(ctx, left, right)
		return newLibraryComparison(operator, left, right), nil
	case order == 0:
	case operator == ast.EqualStr:
		return newContradiction(left, nearest), nil
	case (order > 0) == (operator[0] == '>'):
		operator = operator[:1] + "="
	default:
		operator = operator[:1]
	}
	return newLibraryComparison(operator, left, nearest), nil
}

// newContradiction returns a condition that is NULL if column is, and otherwise false.
func newContradiction(column, value sql.Expression) sql.Expression {
	return expression.NewAnd(expression.NewLessThan(column, value), expression.NewGreaterThan(column, value))
}

func newNullSafeEquals(ctx *sql.Context, left, right sql.Expression) (sql.Expression, error) {
	isEqual, err := newComparison(ctx, ast.EqualStr, left, right)
	if err := cmp.Or(err, checkRepeatable(ctx, left, 3), checkRepeatable(ctx, right, 3)); err != nil {
		return nil, err
	}
	isLeftNull, isRightNull := expression.NewIsNull(left), expression.NewIsNull(right)
	hasNoNull := expression.NewAnd(expression.NewNot(isLeftNull), expression.NewNot(isRightNull))
	return expression.NewOr(expression.NewAnd(hasNoNull, isEqual), expression.NewAnd(isLeftNull, isRightNull)), nil
}

// newRowComparison expands a comparison of rows into one of their elements, which
// lets (a, b) > (1, 2) use an index.
func newRowComparison(ctx *sql.Context, operator string, left, right expression.Tuple) (sql.Expression, error) {
	if len(left) != len(right) || len(left) == 0 {
		return nil, sql.ErrInvalidOperandColumns.New(len(left), len(right))
	}
	if len(left) > parse.MaxExpressionDepth {
		return nil, wire.NewError(wire.CodeNestingTooDeep, "A row comparison has more than %d elements", parse.MaxExpressionDepth)
	}
	if len(left) == 1 {
		return newComparison(ctx, operator, left[0], right[0])
	}
	rest, err := newRowComparison(ctx, operator, left[1:], right[1:])
	if err != nil {
		return nil, err
	}
	if operator == mirroredOperators[operator] {
		first, err := newComparison(ctx, operator, left[0], right[0])
		return expression.NewAnd(first, rest), err
	}
	isDecided, strictErr := newComparison(ctx, operator[:1], left[0], right[0])
	isTied, equalErr := newComparison(ctx, ast.EqualStr, left[0], right[0])
	return expression.NewOr(isDecided, expression.NewAnd(isTied, rest)), cmp.Or(strictErr, equalErr)
}

// checkRepeatable refuses an operand that would have a different value in each of its copies,
// or whose copies would be too large. Nested copies grow exponentially.
func checkRepeatable(ctx *sql.Context, operand sql.Expression, copyCount int) error {
	const uncountedNodeCount, maxCopiedNodeCount = 100, 20_000
	nodeCount := 0
	if copyCount > 1 && transform.InspectExpr(ctx, operand, func(_ *sql.Context, node sql.Expression) bool {
		_, isRandom := node.(*function.Rand)
		nodeCount++
		return isRandom
	}) {
		return wire.NewNotSupportedError("RAND() in the first operand of CASE, NULLIF, FIELD, BETWEEN or IN, or beside <=>; use ELT or a single comparison")
	}
	if (nodeCount-uncountedNodeCount)*(copyCount-1) > maxCopiedNodeCount {
		return wire.NewError(wire.CodeNestingTooDeep, "An operand of %d operators is evaluated %d times; the limit is %d operators", nodeCount, copyCount, maxCopiedNodeCount)
	}
	return nil
}

func bindBetween(ctx *sql.Context, operands []sql.Expression) (sql.Expression, error) {
	if types.IsText(GetPlainType(ctx, operands[0])) && containsType(ctx, operands, types.IsNumber) {
		operands[0] = convertToDecimal(ctx, operands[0]) // All three operands are compared in one type.
	}
	lower, lowerErr := newComparison(ctx, ast.GreaterEqualStr, operands[0], operands[1])
	upper, upperErr := newComparison(ctx, ast.LessEqualStr, operands[0], operands[2])
	return expression.NewAnd(lower, upper), cmp.Or(lowerErr, upperErr, checkRepeatable(ctx, operands[0], 2))
}

func bindInList(ctx *sql.Context, operands []sql.Expression) (sql.Expression, error) {
	left := operands[0]
	var members expression.Tuple
	var alternatives []sql.Expression
	for _, candidate := range operands[1:] {
		nearest, order, err := fitConstant(ctx, ast.EqualStr, left, candidate)
		if err == nil && nearest != nil && order == 0 {
			members = append(members, nearest)
			continue
		}
		isEqual, err := newComparison(ctx, ast.EqualStr, left, candidate)
		if err != nil {
			return nil, err
		}
		alternatives = append(alternatives, isEqual)
	}
	if len(members) > 0 {
		alternatives = append(alternatives, expression.NewInTuple(left, members))
	}
	return joinAlternatives(alternatives), checkRepeatable(ctx, left, len(alternatives))
}

// joinAlternatives builds a balanced tree, so that a long list does not recurse deeply.
func joinAlternatives(conditions []sql.Expression) sql.Expression {
	if len(conditions) == 1 {
		return conditions[0]
	}
	return expression.NewOr(joinAlternatives(conditions[:len(conditions)/2]), joinAlternatives(conditions[len(conditions)/2:]))
}

// bindLike adds the range of a constant prefix, so that an index applies. The
// explicit escape character turns off the library's own rewriting of LIKE, which
// ignores escapes and has no upper bound under a case-insensitive collation.
func bindLike(ctx *sql.Context, operands []sql.Expression) (sql.Expression, error) {
	text, pattern := convertToString(ctx, operands[0]), convertToString(ctx, operands[1])
	if resolveCollation(ctx, text, pattern) == sql.Collation_binary {
		text, pattern = convertBytesToCharacters(text), convertBytesToCharacters(pattern)
	}
	if len(operands) == 3 {
		return expression.NewLike(text, pattern, operands[2]), nil
	}
	like := expression.NewLike(text, pattern, expression.NewLiteral(`\`, types.LongText))
	_, isColumn := text.(*expression.GetField)
	literal, isLiteral := pattern.(*expression.Literal)
	if !isColumn || !isLiteral || !types.IsTextOnly(text.Type(ctx)) {
		return like, nil
	}
	prefix, _ := literal.Value().(string)
	if end := strings.IndexAny(prefix, `%_\`); end >= 0 {
		prefix = prefix[:end]
	}
	if prefix == "" || !utf8.ValidString(prefix) {
		return like, nil
	}
	bounds, err := newComparison(ctx, ast.GreaterEqualStr, text, expression.NewLiteral(prefix, literal.Type(ctx)))
	if successor, exists := findPrefixSuccessor(prefix, text.Type(ctx).(sql.StringType).Collation()); exists && err == nil {
		var upper sql.Expression
		upper, err = newComparison(ctx, ast.LessThanStr, text, expression.NewLiteral(successor, literal.Type(ctx)))
		bounds = expression.NewAnd(bounds, upper)
	}
	return expression.NewAnd(bounds, like), err
}

// findPrefixSuccessor returns a string that sorts after every string with the
// prefix: its last character is replaced by the next heavier one among its neighbors.
func findPrefixSuccessor(prefix string, collation sql.CollationID) (successor string, exists bool) {
	const neighborCount = 64
	getWeight := collation.Sorter()
	last, size := utf8.DecodeLastRuneInString(prefix)
	var best rune
	for candidate := max(last-neighborCount, ' '); candidate <= last+neighborCount; candidate++ {
		if utf8.ValidRune(candidate) && getWeight(candidate) > getWeight(last) && (best == 0 || getWeight(candidate) < getWeight(best)) {
			best = candidate
		}
	}
	return prefix[:len(prefix)-size] + string(best), best != 0
}
