package optimize

import (
	"math/bits"
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
)

// relationSet has a bit for each index in joinGraph.relations.
type relationSet uint64

const maxRelationCount = 64

// joinGraph is a tree of joins and filters as a list of relations and a list of conditions. The right side of an outer
// join stays one relation. Such a join commutes with all others, provided that it follows the relations that its
// condition reads, and precedes the other conditions on its columns.
type joinGraph struct {
	*optimizer
	needed     request
	relations  []*joinedRelation
	conditions []joinCondition
	// confidentialConditions are not among conditions.
	confidentialConditions []*scalar.Expr
	// splitCount is the number of relations so far, including those that addNode has yet to visit.
	splitCount int
}

type joinedRelation struct {
	node  plan.Node
	slots plan.SlotSet
	// isOuter marks the right side of an outer join, which has outerConditions.
	isOuter         bool
	outerConditions []*scalar.Expr
	// isLateral says that node reads the columns of other relations.
	isLateral bool
	// predecessors are the relations that node or outerConditions read, and neighbors those that share a condition with it.
	predecessors, neighbors relationSet
	// steps has the plans of the relation for each set of neighbors that precede it.
	steps map[relationSet][]joinStep
	// standalone is the plan with only the conditions on the relation alone, or nil until it is needed.
	standalone *candidate
}

type joinCondition struct {
	*scalar.Expr
	relations relationSet
	// isPostponed marks an expensive condition that no index can use. It is evaluated where the join has the fewest rows.
	isPostponed bool
	// class is nil, or has an equality for each pair of its members. One of those suffices to join a relation.
	class *equalityClass
}

func (optimizer *optimizer) newJoinGraph(node plan.Node, needed request) *joinGraph {
	graph := &joinGraph{optimizer: optimizer, needed: needed, splitCount: 1}
	graph.addConditions(needed.conditions)
	graph.addNode(node)
	for index, relation := range graph.relations {
		if len(graph.relations) > 1 {
			lateral := graph.findRelations(plan.ListOuterColumns(relation.node)...)
			relation.isLateral, relation.predecessors = lateral != 0, lateral|graph.findRelations(relation.outerConditions...)&^(1<<index)
		}
	}
	graph.postponeDecryptingRelations()
	for index := range graph.conditions {
		condition := &graph.conditions[index]
		condition.relations = graph.findRelations(condition.Expr)
		condition.isPostponed = len(graph.relations) > 1 && condition.relations != 0 && condition.Op != scalar.OpEqual && hasCorrelatedSubquery(condition.Expr)
	}
	graph.addImpliedConditions()
	// The conditions on one relation must be the same in every join order.
	slices.SortStableFunc(graph.conditions, func(left, right joinCondition) int {
		return bits.OnesCount64(uint64(left.relations)) - bits.OnesCount64(uint64(right.relations))
	})
	for _, condition := range graph.conditions {
		for relationIndex, relation := range graph.relations {
			if condition.relations&(1<<relationIndex) != 0 && !condition.isPostponed {
				relation.neighbors |= condition.relations
			}
		}
	}
	return graph
}

func hasCorrelatedSubquery(expression *scalar.Expr) (isFound bool) {
	expression.Walk(func(node *scalar.Expr) bool {
		subquery := plan.GetSubquery(node)
		isFound = isFound || subquery != nil && len(node.Args) > len(subquery.OperandSlots)
		return !isFound
	})
	return isFound
}

func (graph *joinGraph) addConditions(conditions []*scalar.Expr) {
	for _, condition := range conditions {
		for _, conjunct := range factorDisjunction(condition) {
			if graph.query.Taint.IsConfidentialCondition(conjunct) {
				graph.confidentialConditions = append(graph.confidentialConditions, conjunct)
				continue
			}
			graph.learnDomain(conjunct)
			graph.conditions = append(graph.conditions, joinCondition{Expr: conjunct})
		}
	}
}

// removeFilter returns the input and the conditions of a filter that is not volatile, and any other node as it is.
func removeFilter(node plan.Node) (plan.Node, []*scalar.Expr) {
	if filter, isFilter := node.(*plan.Filter); isFilter && !slices.ContainsFunc(filter.Conditions, (*scalar.Expr).IsVolatile) {
		input, conditions := removeFilter(filter.Input)
		return input, append(conditions, filter.Conditions...)
	}
	return node, nil
}

func (graph *joinGraph) addNode(node plan.Node) {
	node, conditions := removeFilter(node)
	graph.addConditions(conditions)
	if join, isJoin := node.(*plan.Join); isJoin && graph.splitCount < maxRelationCount {
		graph.splitCount++
		graph.addJoin(join)
	} else {
		graph.relations = append(graph.relations, &joinedRelation{node: node, slots: plan.CollectWrittenSlots(node)})
	}
}

func (graph *joinGraph) addJoin(join *plan.Join) {
	right, conditions := removeFilter(join.Right)
	if join.IsOuter {
		// An outer join is an inner join if a condition removes its rows of NULLs.
		slots := plan.CollectWrittenSlots(right)
		if !slices.ContainsFunc(graph.conditions, func(condition joinCondition) bool { return condition.RejectsNull(slots.Contains) }) {
			graph.addNode(join.Left)
			graph.relations = append(graph.relations, &joinedRelation{node: right, slots: slots, isOuter: true, outerConditions: conditions})
			return
		}
	}
	// The join's own conditions come first, because they can simplify the outer joins on its left.
	graph.addConditions(conditions)
	graph.addNode(join.Left)
	graph.addNode(right)
}

// findRelations returns the relations whose slots expressions read.
func (graph *joinGraph) findRelations(expressions ...*scalar.Expr) (found relationSet) {
	slots := plan.CollectReadSlots(expressions...)
	for index, relation := range graph.relations {
		if relation.slots.Intersects(slots) {
			found |= 1 << index
		}
	}
	return found
}

// listConditions returns the conditions that can be evaluated once added is joined to joined, but not before.
func (graph *joinGraph) listConditions(joined, added relationSet) (conditions []*scalar.Expr) {
	var usedClasses []*equalityClass
	for _, condition := range graph.conditions {
		if condition.isPostponed || condition.relations&^joined != added || slices.Contains(usedClasses, condition.class) {
			continue
		} else if condition.class != nil {
			usedClasses = append(usedClasses, condition.class)
		}
		conditions = append(conditions, condition.Expr)
	}
	return conditions
}
