package optimize

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/proof/table"
)

// maxSubstitutedNodeCount limits the size of a condition after substitution. Each nested projection can double it.
const maxSubstitutedNodeCount = 256

// splitPushable separates the conditions that select the same rows before node as after it. Those are rewritten
// for the input of node.
func splitPushable(node plan.Node, conditions []*scalar.Expr) (pushed, kept []*scalar.Expr) {
	var keys []*scalar.Expr
	switch node := node.(type) {
	case *plan.Project:
		return splitSubstitutable(node, conditions)
	case *plan.Filter, *plan.Sort, *plan.Union:
		return conditions, nil
	case *plan.CommonTableScan:
		if node.Table.ReferenceCount == 1 {
			return conditions, nil
		}
	case *plan.Distinct:
		keys = node.Keys
	case *plan.Intersect:
		keys = node.Columns
	case *plan.Window:
		keys = plan.ListSortValues(node.PartitionKeys)
	case *plan.Aggregate:
		if !node.IsRollup {
			keys = node.Keys
		}
	}
	if len(keys) == 0 || len(conditions) == 0 {
		return nil, conditions
	}
	written := plan.CollectWrittenSlots(node)
	return partitionConditions(conditions, func(condition *scalar.Expr) bool { return isUniformInGroups(condition, keys, written) })
}

// isUniformInGroups reports whether expression has one value for all rows with equal keys. Slots outside written are constant.
func isUniformInGroups(expression *scalar.Expr, keys []*scalar.Expr, written plan.SlotSet) bool {
	isKey := func(operand *scalar.Expr) bool {
		return operand.Op == scalar.OpColumn && slices.ContainsFunc(keys, func(key *scalar.Expr) bool { return scalar.Equal(key, operand) })
	}
	if expression.Op == scalar.OpColumn {
		// Equal strings need not be identical, and neither need equal JSON documents.
		return !written.Contains(expression.Index) || isKey(expression) && expression.Type.Collation.IsByteOrder() && expression.Type.Kind != table.TypeJSON
	}
	isComparison := expression.Op >= scalar.OpEqual && expression.Op <= scalar.OpBetween
	for _, operand := range expression.Args {
		comparesAsKey := isComparison && isKey(operand) && expression.Comparator().CanUseIndex(&operand.Type.Type)
		if !comparesAsKey && !isUniformInGroups(operand, keys, written) {
			return false
		}
	}
	return true
}

func splitSubstitutable(project *plan.Project, conditions []*scalar.Expr) (pushed, kept []*scalar.Expr) {
	for _, condition := range conditions {
		if substituted := substituteValues(project, condition); substituted != nil {
			pushed = append(pushed, substituted)
		} else {
			kept = append(kept, condition)
		}
	}
	return pushed, kept
}

// substituteValues returns expression with the values of project in place of its slots, or nil if that is not possible.
func substituteValues(project *plan.Project, expression *scalar.Expr) *scalar.Expr {
	isValid, hasGrown := true, false
	substituted := expression.Rewrite(func(node *scalar.Expr) *scalar.Expr {
		if subquery := plan.GetSubquery(node); subquery != nil {
			// The subquery's plan reads its outer columns from their slots.
			isValid = isValid && !slices.ContainsFunc(node.Args[len(subquery.OperandSlots):], func(outer *scalar.Expr) bool { return slices.Contains(project.Slots, outer.Index) })
		}
		if node.IsRowIndependent() {
			return node
		} else if node.Op != scalar.OpColumn {
			return nil
		}
		index := slices.Index(project.Slots, node.Index)
		if index < 0 {
			return node
		}
		value := project.Values[index]
		if value.Op == scalar.OpColumn && isKeyValue(value) {
			return node.NewReference(value.Index, node.Type.Nullable)
		}
		isValid, hasGrown = isValid && !node.HasGuardDigits() && !value.IsVolatile() && !hasSubquery(value), true
		return value
	})
	if !isValid || hasGrown && !hasAtMostNodes(substituted, maxSubstitutedNodeCount) {
		return nil
	}
	return substituted
}

func hasAtMostNodes(expression *scalar.Expr, maxCount int) bool {
	expression.Walk(func(*scalar.Expr) bool {
		maxCount--
		return maxCount >= 0
	})
	return maxCount >= 0
}

// substituteOrder returns order for the input of project, or nil if it cannot be expressed there.
func substituteOrder(project *plan.Project, order []plan.SortKey) []plan.SortKey {
	order = slices.Clone(order)
	for index := range order {
		value := substituteValues(project, order[index].Value)
		if value == nil {
			return nil
		}
		order[index].Value = value
	}
	return order
}
