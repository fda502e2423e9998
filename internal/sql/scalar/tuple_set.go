package scalar

import (
	"slices"

	"github.com/vinterhall/vinterdb/proof/table"
)

// maxScannedDisjunctCount is the length up to which a disjunction is always evaluated operand by operand.
const maxScannedDisjunctCount = 32

// tupleSet evaluates the expansion of (a, b) IN ((1, 2), (3, 4), ...) by binary search.
type tupleSet struct {
	// pattern has the equalities of the first disjunct. It is nil if the disjunction has another form.
	pattern []*Expr
	// tuples is sorted, and has no NULL.
	tuples [][]table.Value
}

func newTupleSet(ctx *Context, disjunction *Expr) *tupleSet {
	set := &tupleSet{pattern: listEqualities(disjunction, 0)}
	for disjunctIndex := range disjunction.Args {
		if !slices.EqualFunc(listEqualities(disjunction, disjunctIndex), set.pattern, hasSameLeftOperand) {
			return &tupleSet{}
		}
	}
	for disjunctIndex := range disjunction.Args {
		tuple := make([]table.Value, len(set.pattern))
		for index, equality := range listEqualities(disjunction, disjunctIndex) {
			tuple[index] = equality.Args[1].EvaluateOperand(ctx)
			if tuple[index].IsNull() {
				return &tupleSet{}
			}
			if !ctx.reserveMemory(valueSize) {
				return &tupleSet{}
			}
		}
		set.tuples = append(set.tuples, tuple)
	}
	slices.SortFunc(set.tuples, set.compareTuples)
	return set
}

// listEqualities returns the conditions of one disjunct. The optimizer can have factored out all but one.
func listEqualities(disjunction *Expr, index int) []*Expr {
	if disjunct := disjunction.Args[index]; disjunct.Op == OpAnd {
		return disjunct.Args
	}
	return disjunction.Args[index : index+1]
}

// hasSameLeftOperand reports whether equality compares the column of pattern, in the same way, with a fixed value.
func hasSameLeftOperand(equality, pattern *Expr) bool {
	return equality.Op == OpEqual && equality.Args[0].Op == OpColumn && equality.Args[1].IsRowIndependent() && !equality.Args[1].hasExternal &&
		equality.comparator == pattern.comparator && Equal(equality.Args[0], pattern.Args[0])
}

func (set *tupleSet) compareTuples(left, right []table.Value) int {
	for index, equality := range set.pattern {
		if order := equality.comparator.Compare(left[index], right[index]); order != 0 {
			return order
		}
	}
	return 0
}

func evaluateLongDisjunction(ctx *Context, node *Expr) table.Value {
	entry := ctx.cache.getEntry(node)
	if entry.compiled == nil {
		entry.compiled = newTupleSet(ctx, node)
	}
	set := entry.compiled.(*tupleSet)
	values := make([]table.Value, 0, 4)
	for _, equality := range set.pattern {
		values = append(values, equality.Args[0].EvaluateOperand(ctx))
	}
	if set.pattern == nil || slices.ContainsFunc(values, table.Value.IsNull) {
		return evaluateConnective(ctx, node)
	}
	_, isFound := slices.BinarySearchFunc(set.tuples, values, set.compareTuples)
	return table.NewBool(isFound)
}
