package optimize

import (
	"cmp"
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
)

const (
	// The search extends about joinSearchSize orders in total, and keeps at least minBeamWidth of each length.
	// That is exhaustive for up to 7 relations.
	joinSearchSize, minBeamWidth = 4096, 4
	// maxJoinRowCount keeps the estimates of nested cross products finite.
	maxJoinRowCount = 1e18
)

// joinStep is one way to join a relation to the rows so far. Its estimate is for one of those.
type joinStep struct {
	candidate
	isOuter bool
	// filters follow an outer join.
	filters []*scalar.Expr
}

// joinOrder is a left-deep join of some of the relations.
type joinOrder struct {
	// previous is nil if step is the first relation.
	previous *joinOrder
	step     *joinStep
	joined   relationSet
	estimate
	isOrdered bool
}

// choosePlan is a beam search over join orders.
func (graph *joinGraph) choosePlan() candidate {
	var orders []*joinOrder
	for index, relation := range graph.relations {
		if relation.predecessors == 0 && !relation.isOuter {
			first := graph.planFirstRelation(index)
			orders = append(orders, &joinOrder{step: &joinStep{candidate: first}, joined: 1 << index, estimate: first.estimate, isOrdered: first.isOrdered})
		}
	}
	for range len(graph.relations) - 1 {
		var extended []*joinOrder
		for _, order := range graph.pruneOrders(orders) {
			for index, relation := range graph.relations {
				if order.joined&(1<<index) == 0 && relation.predecessors&^order.joined == 0 {
					extended = append(extended, graph.extendOrder(order, index))
				}
			}
		}
		orders = extended
	}
	best := slices.MinFunc(orders, func(left, right *joinOrder) int {
		return cmp.Compare(graph.computeFinalCost(left), graph.computeFinalCost(right))
	})
	planned := candidate{node: graph.buildJoins(best), estimate: best.estimate, isOrdered: best.isOrdered}
	if preconditions := graph.listConditions(0, 0); len(preconditions) > 0 {
		planned.node = &plan.Filter{Input: planned.node, Conditions: orderByCost(preconditions), IsPrecondition: true}
	}
	return planned
}

func (graph *joinGraph) estimateRunCount() float64 {
	if graph.needed.isRepeated {
		return repeatedRunCount
	}
	return 1
}

// computeFinalCost includes the sort, or what a limit saves.
func (graph *joinGraph) computeFinalCost(order *joinOrder) float64 {
	final := order.estimate
	if !order.isOrdered {
		final.cost += bufferCost * final.rowCount
	} else if graph.needed.isLimited && final.rowCount > limitedRowCount {
		final.cost *= limitedRowCount / final.rowCount
	}
	return final.computeTotalCost(graph.estimateRunCount())
}

// pruneOrders keeps the cheapest orders, one for each set of relations. Those that give the needed order compete separately.
func (graph *joinGraph) pruneOrders(orders []*joinOrder) (kept []*joinOrder) {
	runCount := graph.estimateRunCount()
	computeRank := func(order *joinOrder) float64 {
		return order.computeTotalCost(runCount) + runCount*seekCost*order.rowCount
	}
	slices.SortStableFunc(orders, func(left, right *joinOrder) int { return cmp.Compare(computeRank(left), computeRank(right)) })
	width := max(joinSearchSize/(len(graph.relations)*len(graph.relations)), minBeamWidth)
	keptSets := map[bool]map[relationSet]bool{false: {}, true: {}}
	for _, order := range orders {
		if isKept := keptSets[order.isOrdered]; len(isKept) < width && !isKept[order.joined] {
			kept, isKept[order.joined] = append(kept, order), true
		}
	}
	return kept
}

func (graph *joinGraph) extendOrder(order *joinOrder, index int) *joinOrder {
	relation := graph.relations[index]
	steps, isPlanned := relation.steps[order.joined&relation.neighbors]
	if !isPlanned {
		if relation.steps == nil {
			relation.steps = map[relationSet][]joinStep{}
		}
		steps = graph.planSteps(index, graph.listConditions(order.joined, 1<<index))
		relation.steps[order.joined&relation.neighbors] = steps
	}
	inputCount, best := max(order.rowCount, 1), &steps[0]
	if runCount := inputCount * graph.estimateRunCount(); len(steps) > 1 && steps[1].computeTotalCost(runCount) < best.computeTotalCost(runCount) {
		best = &steps[1]
	}
	return &joinOrder{previous: order, step: best, joined: order.joined | 1<<index, isOrdered: order.isOrdered, estimate: estimate{
		rowCount:  min(inputCount*best.rowCount, maxJoinRowCount),
		cost:      min(order.cost+inputCount*best.cost, maxJoinRowCount*maxJoinRowCount),
		setupCost: order.setupCost + best.setupCost,
	}}
}

// planJoined plans a relation, which is a join only if the graph is full or if it is the right side of an outer join.
func (graph *joinGraph) planJoined(relation *joinedRelation, needed request) candidate {
	if _, isJoin := relation.node.(*plan.Join); isJoin || relation.isOuter {
		return graph.planNode(relation.node, needed)
	}
	return graph.planRelation(relation.node, needed)
}

// allowsAlternatives reports whether relation may be planned with each set of conditions.
func (graph *joinGraph) allowsAlternatives(relation *joinedRelation) bool {
	_, isScan := relation.node.(*plan.Scan)
	return isScan || len(graph.relations) == 1 || graph.plannedCount < maxAlternativeWork
}

func (graph *joinGraph) planFirstRelation(index int) (first candidate) {
	relation, needed := graph.relations[index], graph.needed
	needed.conditions = graph.listConditions(0, 1<<index)
	values := plan.ListSortValues(needed.order)
	if graph.findRelations(values...)&^(1<<index) != 0 || slices.ContainsFunc(values, (*scalar.Expr).IsVolatile) || !graph.allowsAlternatives(relation) {
		needed.order, needed.isLimited = nil, false
	}
	if graph.allowsAlternatives(relation) {
		first = graph.planJoined(relation, needed)
	} else {
		first = graph.reuseStandalone(index, needed.conditions, needed.isRepeated)
	}
	first.isOrdered = len(graph.needed.order) == 0 || len(needed.order) > 0 && first.isOrdered
	return first
}

// planSteps returns one or two ways to join a relation under conditions: with them pushed into it, and with its rows stored.
func (graph *joinGraph) planSteps(index int, conditions []*scalar.Expr) (steps []joinStep) {
	relation := graph.relations[index]
	var filters []*scalar.Expr
	if relation.isOuter {
		conditions, filters = relation.outerConditions, conditions
	}
	addStep := func(planned candidate) {
		if relation.isOuter {
			planned.rowCount = max(planned.rowCount, 1) * graph.estimateSelectivity(filters)
		}
		steps = append(steps, joinStep{candidate: planned, isOuter: relation.isOuter, filters: filters})
	}
	if graph.allowsAlternatives(relation) {
		addStep(graph.planJoined(relation, request{conditions: conditions, isRepeated: true}))
	}
	if _, isScan := relation.node.(*plan.Scan); len(steps) == 0 || !isScan && !relation.isLateral {
		addStep(graph.reuseStandalone(index, conditions, true))
	}
	return steps
}

// reuseStandalone applies the conditions that read outer columns to the rows of the relation's standalone plan.
func (graph *joinGraph) reuseStandalone(index int, conditions []*scalar.Expr, isRepeated bool) candidate {
	relation := graph.relations[index]
	local, correlated := splitLocal(relation.slots, conditions)
	if relation.standalone == nil {
		relation.standalone = new(graph.planJoined(relation, request{conditions: local, isRepeated: !isInvariant(relation.node)}))
	}
	if !isRepeated || relation.isLateral || plan.IsVolatile(relation.node) {
		return graph.addFilter(*relation.standalone, correlated)
	}
	return graph.materialize(*relation.standalone, correlated)
}

func (graph *joinGraph) buildJoins(complete *joinOrder) (node plan.Node) {
	var prefixes []*joinOrder
	for order := complete; order != nil; order = order.previous {
		prefixes = append(prefixes, order)
	}
	postponed := map[*joinOrder][]*scalar.Expr{}
	for _, condition := range graph.conditions {
		smallest := complete
		for _, prefix := range prefixes {
			if condition.relations&^prefix.joined == 0 && prefix.rowCount <= smallest.rowCount {
				smallest = prefix
			}
		}
		if condition.isPostponed {
			postponed[smallest] = append(postponed[smallest], condition.Expr)
		}
	}
	for _, prefix := range slices.Backward(prefixes) {
		if prefix.previous == nil {
			node = prefix.step.node
		} else {
			node = &plan.Join{Left: node, Right: prefix.step.node, IsOuter: prefix.step.isOuter}
		}
		node = plan.AddFilter(node, orderByCost(slices.Concat(prefix.step.filters, postponed[prefix])))
	}
	return node
}
