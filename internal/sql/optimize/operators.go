package optimize

import (
	"slices"
	"strings"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/proof/table"
)

// planOperator plans the inputs of node. The conditions of needed are those that splitPushable has pushed.
func (optimizer *optimizer) planOperator(node plan.Node, needed request) candidate {
	unordered := request{conditions: needed.conditions, isRepeated: needed.isRepeated}
	switch node := node.(type) {
	case *plan.Project:
		return optimizer.planProject(node, needed)
	case *plan.Filter:
		volatile, stable := partitionConditions(node.Conditions, (*scalar.Expr).IsVolatile)
		needed.conditions = slices.Concat(stable, needed.conditions)
		return optimizer.addFilter(optimizer.planNode(node.Input, needed), volatile)
	case *plan.Distinct:
		input := optimizer.planNode(node.Input, needed)
		input.node, input.cost = &plan.Distinct{Input: input.node, Keys: node.Keys}, input.cost+storedRowCost*input.rowCount
		return input
	case *plan.Sort:
		return optimizer.planSort(node, unordered, plan.RowRange{})
	case *plan.Limit:
		return optimizer.planLimit(*node, unordered)
	case *plan.Aggregate:
		return optimizer.planAggregate(*node, unordered)
	case *plan.Window:
		input, window := optimizer.planNode(node.Input, unordered), *node
		window.Input = input.node
		return input.addBuffer(&window)
	case *plan.Materialize:
		input := optimizer.planNode(node.Input, unordered)
		return input.addBuffer(&plan.Materialize{Input: input.node})
	case *plan.CommonTableScan:
		return optimizer.planCommonTableScan(node, needed)
	case *plan.IterationScan:
		return candidate{node: node, estimate: estimate{rowCount: limitedRowCount, cost: storedRowCost * limitedRowCount}}
	default:
		return optimizer.planSetOperation(node, unordered)
	}
}

// addBuffer returns the candidate for an operator that stores all rows of input.
func (input candidate) addBuffer(node plan.Node) candidate {
	input.node, input.cost, input.isOrdered = node, input.cost+bufferCost*input.rowCount, false
	return input
}

func (optimizer *optimizer) planProject(node *plan.Project, needed request) candidate {
	order := substituteOrder(node, needed.order)
	keepsOrder := len(order) == len(needed.order)
	needed.order, needed.isLimited = order, needed.isLimited && keepsOrder
	input := optimizer.planNode(node.Input, needed)
	input.node, input.isOrdered = &plan.Project{Input: input.node, Slots: node.Slots, Values: node.Values}, input.isOrdered && keepsOrder
	return input
}

func (optimizer *optimizer) planSort(node *plan.Sort, needed request, topRows plan.RowRange) candidate {
	needed.order = node.Keys
	input := optimizer.planNode(node.Input, needed)
	if !input.isOrdered {
		return input.addBuffer(&plan.Sort{Input: input.node, Keys: node.Keys, TopRows: topRows})
	}
	input.isOrdered = false // The consumer may need another order.
	return input
}

func (optimizer *optimizer) planLimit(limit plan.Limit, needed request) (planned candidate) {
	needed.isLimited = !limit.CountsAllRows
	if sort, isSort := limit.Input.(*plan.Sort); isSort && needed.isLimited {
		planned = optimizer.planSort(sort, needed, limit.RowRange)
	} else {
		planned = optimizer.planNode(limit.Input, needed)
	}
	limit.Input = planned.node
	planned.node, planned.rowCount, planned.isOrdered = &limit, min(planned.rowCount, limitedRowCount), false
	return planned
}

func (optimizer *optimizer) planAggregate(aggregate plan.Aggregate, needed request) candidate {
	input, hasExtremes := optimizer.planExtremes(&aggregate, needed)
	if !hasExtremes {
		input = optimizer.planNode(aggregate.Input, needed)
	}
	aggregate.Input = input.node
	aggregate.ClusterKey, aggregate.CountedTable = findClusterKey(&aggregate), findCountedTable(&aggregate)
	if aggregate.ClusterKey != nil {
		plan.FindDrivingScan(aggregate.Input).IsUnordered = false
	}
	planned := input.addBuffer(&aggregate)
	planned.rowCount = optimizer.estimateGroups(input.rowCount, aggregate.Keys)
	return planned
}

// findClusterKey returns the key by which the index of the first table orders the input, or nil.
func findClusterKey(aggregate *plan.Aggregate) *scalar.Expr {
	scan := plan.FindDrivingScan(aggregate.Input)
	if scan == nil || len(scan.Paths) > 1 || aggregate.IsRollup {
		return nil
	}
	path, position := &scan.Paths[0], 0
	for position < min(len(path.Prefix), len(path.Ordinals)-1) && path.Prefix[position].IsSingleValue() {
		position++
	}
	for _, key := range aggregate.Keys {
		if scalar.Equal(key, scan.Table.NewColumnReference(path.Ordinals[position])) && !path.IsTruncated(position) {
			return key
		}
	}
	return nil
}

func findCountedTable(aggregate *plan.Aggregate) *plan.Table {
	scan, isScan := aggregate.Input.(*plan.Scan)
	if !isScan || !scan.Paths[0].IsFullScan() || len(scan.Conditions) > 0 || scan.Table.HasLock() || len(aggregate.GetParts().Expressions) > 0 {
		return nil
	}
	return scan.Table
}

// planExtremes returns an input with only the first row of an index for each call, if all are MIN or MAX of an indexed column.
func (optimizer *optimizer) planExtremes(aggregate *plan.Aggregate, needed request) (_ candidate, isPossible bool) {
	source, _ := removeFilter(aggregate.Input)
	const maxCallCount = 8
	if _, isScan := source.(*plan.Scan); !isScan || len(aggregate.Keys) > 0 || len(aggregate.Calls) > maxCallCount {
		return candidate{}, false
	}
	union := &plan.Union{}
	for _, call := range aggregate.Calls {
		isMaximum := strings.EqualFold(call.Name, "max")
		// MIN and MAX order an ENUM by its text, unlike an index.
		if !isMaximum && !strings.EqualFold(call.Name, "min") || call.Args[0].Op != scalar.OpColumn || call.Args[0].Type.Members != nil {
			return candidate{}, false
		}
		needed.conditions = []*scalar.Expr{scalar.NewNot(scalar.NewIsNull(call.Args[0]))}
		needed.order, needed.isLimited = []plan.SortKey{{Value: call.Args[0], IsDescending: isMaximum}}, true
		input := optimizer.planNode(aggregate.Input, needed)
		if !input.isOrdered || input.setupCost > 0 {
			return candidate{}, false
		}
		union.Inputs = append(union.Inputs, &plan.Limit{Input: input.node, RowRange: plan.RowRange{Count: scalar.NewLiteral(table.NewInt(1))}})
	}
	count := float64(len(union.Inputs))
	return candidate{node: union, estimate: estimate{rowCount: count, cost: seekCost * count}}, true
}

// planCommonTableScan puts the definition in place of a table's only reference.
func (optimizer *optimizer) planCommonTableScan(scan *plan.CommonTableScan, needed request) candidate {
	if scan.Table.ReferenceCount > 1 {
		return candidate{node: scan, estimate: estimate{rowCount: unknownRowCount, cost: storedRowCost * unknownRowCount}}
	}
	project := &plan.Project{Input: scan.Table.Input, Slots: plan.ListSlots(scan.Columns)}
	for index, column := range scan.Columns {
		project.Values = append(project.Values, scalar.NewColumn(scan.Table.Slots[index], column.Type))
	}
	return optimizer.planRelation(project, needed)
}

// planSetOperation plans a Union, an Intersect or a Recursion.
func (optimizer *optimizer) planSetOperation(node plan.Node, needed request) (planned candidate) {
	inputs := slices.Clone(node.GetParts().Inputs)
	recursion, isRecursion := node.(*plan.Recursion)
	for index := range inputs {
		needed.isRepeated = needed.isRepeated || isRecursion && inputs[index] == recursion.Step
		input := optimizer.planNode(inputs[index], needed)
		inputs[index] = input.node
		planned.estimate = estimate{planned.rowCount + input.rowCount, planned.cost + input.cost, planned.setupCost + input.setupCost}
	}
	switch node := node.(type) {
	case *plan.Intersect:
		intersect := *node
		intersect.Left, intersect.Right, planned.node = inputs[0], inputs[1], &intersect
	case *plan.Recursion:
		recursion := *node
		recursion.Anchor, recursion.Step, planned.node = inputs[0], inputs[1], &recursion
	default:
		planned.node = &plan.Union{Inputs: inputs}
	}
	return planned
}
