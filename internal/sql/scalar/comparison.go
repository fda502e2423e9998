package scalar

import (
	"cmp"
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// NewComparison compares two values or two rows with an operator from OpEqual to OpNullSafeEqual.
func NewComparison(op Op, left, right *Expr) (*Expr, error) {
	if left.Op == OpRow || right.Op == OpRow {
		return newRowComparison(op, left, right)
	}
	return compareValues(op, convertComparedDoubles(left, right))
}

// compareValues is NewComparison for two operands that are not rows, without convertComparedDoubles.
func compareValues(op Op, operands []*Expr) (*Expr, error) {
	return newComparisonNode(Expr{Op: op, Type: BooleanType, Args: operands, compute: evaluateComparison}, chooseDomain(operands[0], operands[1]))
}

func evaluateComparison(ctx *Context, node *Expr) table.Value {
	left := node.Args[0].EvaluateOperand(ctx)
	if left.IsNull() && node.Op != OpNullSafeEqual {
		return null
	}
	right := ctx.evaluateHolding(left, node.Args[1])
	if right.IsNull() && node.Op != OpNullSafeEqual {
		return null
	}
	return table.NewBool(node.Op.GetComparisonOperator().AcceptsOrder(node.comparator.Compare(left, right)))
}

var comparisonOperators = [...]expr.Operator{
	OpEqual: expr.OpEqual, OpNotEqual: expr.OpNotEqual, OpLess: expr.OpLess, OpLessOrEqual: expr.OpLessOrEqual, OpGreater: expr.OpGreater,
	OpGreaterOrEqual: expr.OpGreaterOrEqual, OpNullSafeEqual: expr.OpNullSafeEqual, OpIn: expr.OpIn, OpLike: expr.OpLike,
}

// GetComparisonOperator returns the operator of replay for OpLike or one of OpEqual to OpIn.
func (op Op) GetComparisonOperator() expr.Operator { return comparisonOperators[op] }

var mirroredOperators = map[Op]Op{OpLess: OpGreater, OpGreater: OpLess, OpLessOrEqual: OpGreaterOrEqual, OpGreaterOrEqual: OpLessOrEqual}

// Mirror returns the operator that gives the result of op, one of OpEqual to OpNullSafeEqual, for swapped operands.
func (op Op) Mirror() Op { return cmp.Or(mirroredOperators[op], op) }

// appendElementPairs appends the corresponding values of two rows of the same shape, alternately.
func appendElementPairs(pairs []*Expr, left, right *Expr) (_ []*Expr, err error) {
	switch {
	case left.Op != OpRow && right.Op != OpRow:
		return append(pairs, left, right), nil
	case left.Op != OpRow:
		return nil, newOperandCountError(1)
	case right.Op != OpRow || len(right.Args) != len(left.Args):
		return nil, newOperandCountError(len(left.Args))
	}
	for index := 0; index < len(left.Args) && err == nil; index++ {
		pairs, err = appendElementPairs(pairs, left.Args[index], right.Args[index])
	}
	return pairs, err
}

func comparePairs(op Op, pairs []*Expr) ([]*Expr, error) {
	comparisons := make([]*Expr, 0, len(pairs)/2)
	for pair := range slices.Chunk(pairs, 2) {
		comparison, err := NewComparison(op, pair[0], pair[1])
		if err != nil {
			return nil, err
		}
		comparisons = append(comparisons, comparison)
	}
	return comparisons, nil
}

func newRowComparison(op Op, left, right *Expr) (*Expr, error) {
	pairs, err := appendElementPairs(nil, left, right)
	if err != nil {
		return nil, err
	}
	if op >= OpLess && op <= OpGreaterOrEqual {
		return shareOperands(pairs, func(pairs []*Expr) (*Expr, error) { return newLexicographicComparison(op, pairs) })
	}
	comparisons, err := comparePairs(op, pairs)
	if op == OpNotEqual {
		return NewOr(comparisons...), err
	}
	return NewAnd(comparisons...), err
}

// maxOrderedRowLength bounds the depth of the tree that orders two rows.
const maxOrderedRowLength = 1000

// newLexicographicComparison expands (a, b) < (c, d) to a <= c AND (a < c OR b < d), which gives an index a range.
func newLexicographicComparison(op Op, pairs []*Expr) (*Expr, error) {
	if len(pairs) == 2 {
		return NewComparison(op, pairs[0], pairs[1])
	} else if len(pairs) > 2*maxOrderedRowLength {
		return nil, sqlerror.NewError(sqlerror.CodeTooManyColumns, "An ordered comparison of rows has more than %d columns", maxOrderedRowLength)
	}
	strictOp, inclusiveOp := OpLess, OpLessOrEqual
	if op >= OpGreater {
		strictOp, inclusiveOp = OpGreater, OpGreaterOrEqual
	}
	strict, err := NewComparison(strictOp, pairs[0], pairs[1])
	if err != nil {
		return nil, err
	}
	remaining, err := newLexicographicComparison(op, pairs[2:])
	if err != nil {
		return nil, err
	}
	inclusive := *strict
	inclusive.Op = inclusiveOp
	return NewAnd(&inclusive, NewOr(strict, remaining)), nil
}

// NewIn tests whether a value or row equals one of the candidates.
func NewIn(value *Expr, candidates ...*Expr) (*Expr, error) {
	if len(candidates) == 1 {
		return NewComparison(OpEqual, value, candidates[0])
	}
	operands := convertComparedDoubles(append([]*Expr{value}, candidates...)...)
	if !slices.ContainsFunc(operands, func(operand *Expr) bool { return operand.Op == OpRow }) && len(candidates) > 0 {
		if domain, isCommon := findCommonDomain(operands); isCommon {
			node := Expr{Op: OpIn, Type: BooleanType, Args: operands, compute: evaluateIn}
			const maxScannedCount = 8
			if len(candidates) > maxScannedCount && areRowIndependent(candidates) {
				node.compute = evaluateSortedIn
			}
			return newComparisonNode(node, domain)
		}
	}
	return compareWithEach(value, candidates)
}

// compareWithEach returns the disjunction of the equalities of a value or row with each candidate.
func compareWithEach(value *Expr, candidates []*Expr) (*Expr, error) {
	var elements []*Expr
	value.Walk(func(node *Expr) bool {
		if node.Op != OpRow {
			elements = append(elements, node)
		}
		return node.Op == OpRow
	})
	return shareOperands(elements, func(elements []*Expr) (*Expr, error) {
		comparisons := make([]*Expr, len(candidates))
		for candidateIndex, candidate := range candidates {
			pairs, err := appendElementPairs(nil, value, candidate)
			if err != nil {
				return nil, err
			}
			for index, element := range elements {
				pairs[2*index] = element
			}
			equalities, err := comparePairs(OpEqual, pairs)
			if err != nil {
				return nil, err
			}
			comparisons[candidateIndex] = NewAnd(equalities...)
		}
		return NewOr(comparisons...), nil
	})
}

func evaluateIn(ctx *Context, node *Expr) table.Value {
	value := node.Args[0].EvaluateOperand(ctx)
	if value.IsNull() {
		return null
	}
	result := table.NewBool(false)
	for _, operand := range node.Args[1:] {
		if candidate := ctx.evaluateHolding(value, operand); candidate.IsNull() {
			result = null
		} else if node.comparator.Compare(value, candidate) == 0 {
			return table.NewBool(true)
		}
	}
	return result
}

// valueSize is the size of a table.Value without its text.
const valueSize = 32

func evaluateSortedIn(ctx *Context, node *Expr) table.Value {
	entry := ctx.cache.getEntry(node)
	if entry.compiled == nil {
		candidates := make([]table.Value, len(node.Args)-1)
		for index, operand := range node.Args[1:] {
			candidates[index] = operand.compute(ctx, operand)
			if !ctx.reserveMemory(valueSize + len(candidates[index].Text())) {
				return null
			}
		}
		slices.SortFunc(candidates, node.comparator.Compare)
		entry.compiled = candidates
	}
	value, candidates := node.Args[0].EvaluateOperand(ctx), entry.compiled.([]table.Value)
	_, isFound := slices.BinarySearchFunc(candidates, value, node.comparator.Compare)
	if value.IsNull() || !isFound && candidates[0].IsNull() {
		return null
	}
	return table.NewBool(isFound)
}

func newBetween(operands []*Expr) (*Expr, error) {
	operands = convertJSONOperands(convertComparedDoubles(operands...)...)
	domain, isCommon := findCommonDomain(operands)
	if !isCommon {
		domain = familyFloat
		if families := collectFamilies(operands); families.isWithin(familyTime | familyString) {
			domain = familyTime
		} else if families.isWithin(familyTemporal | familyString) {
			domain = familyDatetime
		}
	}
	return newComparisonNode(Expr{Op: OpBetween, Type: BooleanType, Args: operands, compute: evaluateBetween}, domain)
}

func evaluateBetween(ctx *Context, node *Expr) table.Value {
	value := node.Args[0].EvaluateOperand(ctx)
	if value.IsNull() {
		return null
	}
	low := ctx.evaluateHolding(value, node.Args[1])
	if node.comparator.Compare(value, low) < 0 {
		return table.NewBool(false)
	}
	high := ctx.evaluateHolding(value, node.Args[2])
	isWithin := node.comparator.Compare(value, high) <= 0
	if high.IsNull() || isWithin && low.IsNull() {
		return null
	}
	return table.NewBool(isWithin)
}
