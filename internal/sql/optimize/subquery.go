package optimize

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
)

// findConditionSubqueries returns the subqueries of which it only matters whether their value is true.
func findConditionSubqueries(root plan.Node) map[*plan.Subquery]bool {
	isCondition, referenceCounts := map[*plan.Subquery]bool{}, map[*plan.Subquery]int{}
	plan.WalkAll(root, func(node plan.Node, parts plan.Parts) {
		for _, subquery := range plan.ListSubqueries(parts.Expressions...) {
			referenceCounts[subquery]++
		}
		if filter, isFilter := node.(*plan.Filter); isFilter {
			markConditionSubqueries(isCondition, filter.Conditions)
		}
	})
	for subquery := range isCondition {
		isCondition[subquery] = referenceCounts[subquery] == 1
	}
	return isCondition
}

func markConditionSubqueries(isCondition map[*plan.Subquery]bool, conditions []*scalar.Expr) {
	mayBeNull := func(value *scalar.Expr) bool { return value.Op != scalar.OpColumn || value.Type.Nullable }
	for _, condition := range conditions {
		subquery := plan.GetSubquery(condition)
		switch condition.Op {
		case scalar.OpAnd, scalar.OpOr:
			markConditionSubqueries(isCondition, condition.Args)
		case scalar.OpNot:
			negated := plan.GetSubquery(condition.Args[0])
			if negated != nil && !slices.ContainsFunc(slices.Concat(negated.Columns, condition.Args[0].Args[:len(negated.OperandSlots)]), mayBeNull) {
				subquery = negated
			}
		}
		if subquery != nil {
			isCondition[subquery] = true
		}
	}
}

// planSubquery needs no rewrite into a join. In a plan that is repeated, a condition on an outer column already
// becomes an index lookup, or a lookup in a hash table that is built once.
func (optimizer *optimizer) planSubquery(subquery *plan.Subquery, isCondition bool) {
	needed := request{isRepeated: !isInvariant(subquery.Input), isLimited: subquery.Kind == plan.SubqueryExists}
	tests := scalar.SplitConjunction(subquery.Test)
	if len(tests) > 0 && isCondition && (needed.isRepeated || isSelectProjectJoin(subquery.Input)) {
		// Only the rows that pass the test matter. If the test has a constant instead of an operand's slot, the first result is cached.
		_, correlated := splitLocal(plan.CollectWrittenSlots(subquery.Input), tests)
		matches := optimizer.planNode(subquery.Input, request{conditions: tests, isRepeated: needed.isRepeated || len(correlated) > 0, isLimited: true})
		if needed.isRepeated || matches.setupCost == 0 && matches.cost < fullScanCost {
			subquery.Input = matches.node
			return
		}
	}
	if keys, residual := extractHashKeys(plan.CollectWrittenSlots(subquery.Input), tests); len(residual) == 0 && !needed.isRepeated {
		subquery.HashKeys = keys
	}
	subquery.Input = optimizer.planNode(subquery.Input, needed).node
	if len(tests) > 0 && subquery.HashKeys == nil && !needed.isRepeated {
		subquery.Input = &plan.Materialize{Input: subquery.Input}
	}
}

// isSelectProjectJoin reports whether node produces its first row without reading all of its input.
func isSelectProjectJoin(node plan.Node) bool {
	switch node.(type) {
	case *plan.Scan, *plan.Filter, *plan.Project, *plan.Join, *plan.Distinct, *plan.Union:
		return !slices.ContainsFunc(node.GetParts().Inputs, func(input plan.Node) bool { return !isSelectProjectJoin(input) })
	default:
		return false
	}
}
