package bind

import (
	"slices"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

const anyValueName = "any_value"

// bindAnyValue returns a node with the value of its argument, which checkFullGroupBy does not enter.
func (block *Block) bindAnyValue(source ast.Expr) (*scalar.Expr, error) {
	arguments, err := block.bindArguments(source.(*ast.FuncExpr).Exprs)
	if err != nil {
		return nil, err
	}
	return scalar.ConvertMembersToText(plan.NewIdentityCall(anyValueName, arguments[0])), nil
}

// checkFullGroupBy enforces ONLY_FULL_GROUP_BY: each column must have one value in a group.
func (block *Block) checkFullGroupBy(isDistinct bool) error {
	if isDistinct {
		selected := result{columns: block.items}.listValues()
		for _, key := range block.order {
			if name := block.findUndeterminedColumn(key.Value, selected, nil); name != "" {
				return sqlerror.NewError(sqlerror.CodeOrderNotSelected, "ORDER BY references column '%s', which is not in the SELECT list; this is incompatible with DISTINCT", name)
			}
		}
	}
	if !block.isGrouped() {
		return nil
	}
	determined := block.collectDeterminedSlots()
	for _, expression := range block.listGroupedExpressions() {
		switch name := block.findUndeterminedColumn(*expression, block.groupKeys, determined); {
		case name == "":
		case len(block.groupKeys) == 0:
			return sqlerror.NewError(sqlerror.CodeAggregateWithoutGroupBy, "An aggregated query without GROUP BY contains nonaggregated column '%s'; this is incompatible with sql_mode=only_full_group_by", name)
		default:
			return sqlerror.NewError(sqlerror.CodeNotInGroupBy, "Nonaggregated column '%s' is not functionally dependent on the columns in GROUP BY; this is incompatible with sql_mode=only_full_group_by", name)
		}
	}
	return nil
}

// findUndeterminedColumn returns the name of a column of the block's tables that expression reads outside keys and
// that is not in determined, or an empty string.
func (block *Block) findUndeterminedColumn(expression *scalar.Expr, keys []*scalar.Expr, determined plan.SlotSet) (name string) {
	expression.Walk(func(node *scalar.Expr) bool {
		if name != "" || findValue(keys, node) >= 0 || node.Name == anyValueName {
			return false
		} else if node.Op != scalar.OpColumn || determined.Contains(node.Index) {
			return true
		}
		for _, named := range block.visible.tables {
			for _, column := range named.columns {
				if column.Value.Index == node.Index {
					name = named.alias + "." + column.Name
				}
			}
		}
		return false
	})
	return name
}

// dependency says that rows with equal determinants have equal dependents.
type dependency struct {
	determinants plan.SlotSet
	dependents   []int
}

// collectDeterminedSlots returns the slots that depend functionally on the group keys.
func (block *Block) collectDeterminedSlots() (determined plan.SlotSet) {
	if block.isRollup {
		return nil
	}
	for _, key := range block.groupKeys {
		if key.Op == scalar.OpColumn {
			determined.Add(key.Index)
		}
	}
	var pending []dependency
	plan.WalkAll(block.node, func(node plan.Node, parts plan.Parts) { pending = append(pending, listDependencies(node, parts)...) })
	for previousCount := -1; len(pending) != previousCount && block.binder.ctx.Err() == nil; {
		previousCount = len(pending)
		var remaining []dependency
		for _, candidate := range pending {
			if determined.ContainsAll(candidate.determinants) {
				determined.Add(candidate.dependents...)
			} else {
				remaining = append(remaining, candidate)
			}
		}
		pending = remaining
	}
	return determined
}

func listDependencies(node plan.Node, parts plan.Parts) (dependencies []dependency) {
	addDependency := func(dependents []int, determinants ...*scalar.Expr) {
		dependencies = append(dependencies, dependency{plan.CollectReadSlots(determinants...), dependents})
	}
	switch node := node.(type) {
	case *plan.Scan:
		for _, index := range node.Table.Schema.ListIndexes() {
			var columns []*scalar.Expr
			for _, ordinal := range index.Ordinals() {
				columns = append(columns, node.Table.NewColumnReference(ordinal))
			}
			if index.Unique && !slices.ContainsFunc(columns, func(column *scalar.Expr) bool { return column.Type.Nullable }) {
				addDependency(parts.Slots, columns...)
			}
		}
	case *plan.Filter:
		for _, condition := range node.Conditions {
			// As in MySQL, a local time counts as one value although it can occur twice.
			if condition.IsLocalTimeEquality() && condition.Args[0].Op == scalar.OpColumn {
				addDependency([]int{condition.Args[0].Index}, condition.Args[1])
			}
			for index, operand := range condition.Args {
				if condition.Op == scalar.OpEqual && operand.Op == scalar.OpColumn {
					addDependency([]int{operand.Index}, condition.Args[1-index])
				}
			}
		}
	case *plan.Project:
		for index, value := range node.Values {
			addDependency(node.Slots[index:index+1], value)
		}
	case *plan.CommonTableScan:
		for index, column := range node.Columns {
			addDependency(node.Table.Slots[index:index+1], column)
			addDependency([]int{column.Index}, scalar.NewColumn(node.Table.Slots[index], column.Type))
		}
	case *plan.Aggregate:
		var keySlots plan.SlotSet
		keySlots.Add(node.KeySlots...)
		dependencies = append(dependencies, dependency{keySlots, node.CallSlots})
	}
	return dependencies
}
