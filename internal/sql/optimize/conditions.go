package optimize

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
)

// partitionConditions keeps the order within both results.
func partitionConditions(conditions []*scalar.Expr, isSelected func(*scalar.Expr) bool) (selected, others []*scalar.Expr) {
	for _, condition := range conditions {
		if isSelected(condition) {
			selected = append(selected, condition)
		} else {
			others = append(others, condition)
		}
	}
	return selected, others
}

// splitLocal separates the conditions that read only slots from those that also read an outer column.
func splitLocal(slots plan.SlotSet, conditions []*scalar.Expr) (local, correlated []*scalar.Expr) {
	return partitionConditions(conditions, func(condition *scalar.Expr) bool { return readsOnly(condition, slots.Contains) })
}

// readsOnly reports whether isAllowed holds for every slot that expression reads.
func readsOnly(expression *scalar.Expr, isAllowed func(slot int) bool) bool {
	isValid := true
	expression.Walk(func(node *scalar.Expr) bool {
		isValid = isValid && (node.Op != scalar.OpColumn || isAllowed(node.Index))
		return isValid && !node.IsRowIndependent()
	})
	return isValid
}

func readsNoSlot(expression *scalar.Expr) bool {
	return readsOnly(expression, func(int) bool { return false })
}

func hasSubquery(expression *scalar.Expr) bool { return len(plan.ListSubqueries(expression)) > 0 }

// orderByCost moves the conditions with subqueries to the end.
func orderByCost(conditions []*scalar.Expr) []*scalar.Expr {
	expensive, cheap := partitionConditions(conditions, hasSubquery)
	return append(cheap, expensive...)
}

// isKeyValue reports whether a comparison sees the value that evaluating operand gives. It sees more digits of a quotient.
func isKeyValue(operand *scalar.Expr) bool {
	return !operand.HasGuardDigits() && !operand.IsVolatile()
}

// extractHashKeys returns the equalities that have one side within slots and the other outside, and the other conditions.
func extractHashKeys(slots plan.SlotSet, conditions []*scalar.Expr) (keys []plan.HashKey, residual []*scalar.Expr) {
	isOuter := func(slot int) bool { return !slots.Contains(slot) }
	_, residual = partitionConditions(conditions, func(condition *scalar.Expr) bool {
		if condition.Op != scalar.OpEqual && condition.Op != scalar.OpNullSafeEqual {
			return false
		}
		for index, build := range condition.Args {
			if probe := condition.Args[1-index]; isKeyValue(build) && isKeyValue(probe) && readsOnly(build, slots.Contains) && readsOnly(probe, isOuter) {
				keys = append(keys, plan.HashKey{Equality: condition, Build: build, Probe: probe})
				return true
			}
		}
		return false
	})
	return keys, residual
}

// maxFactoredCount limits the conjuncts that factorDisjunction searches for in all alternatives.
const maxFactoredCount = 16

// factorDisjunction rewrites (a AND b) OR (a AND c) as the conjuncts a and b OR c, so that a can serve a join.
// It returns any other condition as the only conjunct.
func factorDisjunction(condition *scalar.Expr) []*scalar.Expr {
	if condition.Op != scalar.OpOr {
		return scalar.SplitConjunction(condition)
	}
	isAmong := func(conjuncts []*scalar.Expr) func(*scalar.Expr) bool {
		return func(sought *scalar.Expr) bool {
			return slices.ContainsFunc(conjuncts, func(conjunct *scalar.Expr) bool { return scalar.Equal(conjunct, sought) })
		}
	}
	common := scalar.SplitConjunction(condition.Args[0])
	common = common[:min(len(common), maxFactoredCount)]
	for _, alternative := range condition.Args[1:] {
		common, _ = partitionConditions(common, isAmong(scalar.SplitConjunction(alternative)))
		if len(common) == 0 {
			return []*scalar.Expr{condition}
		}
	}
	alternatives := make([]*scalar.Expr, len(condition.Args))
	for index, alternative := range condition.Args {
		_, remaining := partitionConditions(scalar.SplitConjunction(alternative), isAmong(common))
		alternatives[index] = scalar.NewAnd(remaining...)
	}
	return append(common, scalar.NewOr(alternatives...))
}
