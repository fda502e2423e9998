// Package optimize rewrites a bound plan into one that gives the same rows with less work.
//
// It makes one pass from the root down. Each operator is planned together with the conditions and the order that its
// consumer needs, and passes on to its input those that commute with it. The result depends only on the statement,
// the schemas and each table's size class, never on parameter values or on what a node has run before.
package optimize

import (
	"cmp"
	"context"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
)

// maxAlternativeWork is the number of planned operators from which on a derived table is planned in only one way.
// Otherwise the time would be exponential in the depth of nested joins.
const maxAlternativeWork = 20_000

type optimizer struct {
	ctx   context.Context
	query *plan.Query
	// slotTables has for each slot of a stored column its table.
	slotTables []*plan.Table
	// domainSizes has, for a slot that is equated with a unique column, that column's number of rows.
	domainSizes map[int]float64
	// valueSources has the result of planValueSource for each subquery so far.
	valueSources map[*plan.Subquery]*valueSource
	plannedCount int
}

// request is what a consumer needs from an operator.
type request struct {
	// conditions must all hold for each row. None is volatile.
	conditions []*scalar.Expr
	// order is useful but optional.
	order []plan.SortKey
	// isLimited says that only the first few rows in order are needed.
	isLimited bool
	// isRepeated says that the operator runs many times, with different outer columns.
	isRepeated bool
}

// candidate is a plan that satisfies a request.
type candidate struct {
	node plan.Node
	estimate
	// isOrdered says that the rows are in the request's order.
	isOrdered bool
}

// Optimize modifies query. After an error, such as that of ctx, query is unusable.
func Optimize(ctx context.Context, query *plan.Query) error {
	query.UsesRowCounts = len(query.Tables) > 1
	optimizer := newOptimizer(ctx, query)
	conditionSubqueries := findConditionSubqueries(query.Root)
	query.Root = optimizer.planNode(query.Root, request{}).node
	plan.WalkAll(query.Root, func(node plan.Node, parts plan.Parts) {
		if reference, isCommon := node.(*plan.CommonTableScan); isCommon && !reference.Table.IsOptimized {
			common := reference.Table
			common.Input, common.IsOptimized = optimizer.planNode(common.Input, request{isRepeated: len(common.OuterColumns) > 0}).node, true
		}
		for _, subquery := range plan.ListSubqueries(parts.Expressions...) {
			if subquery.BoundInput == nil {
				subquery.BoundInput = subquery.Input
				optimizer.planSubquery(subquery, conditionSubqueries[subquery])
			}
		}
	})
	return cmp.Or(ctx.Err(), checkScanKeys(query))
}

func newOptimizer(ctx context.Context, query *plan.Query) *optimizer {
	created := &optimizer{
		ctx: ctx, query: query, slotTables: make([]*plan.Table, query.SlotCount),
		domainSizes: map[int]float64{}, valueSources: map[*plan.Subquery]*valueSource{},
	}
	for _, source := range query.Tables {
		for slot := source.FirstSlot; slot < source.KeySlot; slot++ {
			created.slotTables[slot] = source
		}
	}
	return created
}

// planNode plans any operator.
func (optimizer *optimizer) planNode(node plan.Node, needed request) candidate {
	if optimizer.ctx.Err() != nil {
		return candidate{node: plan.SingleRow{}}
	}
	graph := optimizer.newJoinGraph(node, needed)
	return graph.addConfidentialConditions(graph.choosePlan())
}

// planRelation plans an operator that is not a join.
func (optimizer *optimizer) planRelation(node plan.Node, needed request) candidate {
	optimizer.plannedCount++
	switch node := node.(type) {
	case plan.SingleRow:
		return optimizer.addFilter(candidate{node: node, estimate: estimate{rowCount: 1}, isOrdered: true}, needed.conditions)
	case *plan.Scan:
		return optimizer.planScan(node.Table, needed)
	case *plan.VirtualScan:
		return optimizer.planVirtualScan(node, needed)
	}
	pushed, kept := splitPushable(node, needed.conditions)
	needed.conditions = pushed
	if !needed.isRepeated || !isInvariant(plan.AddFilter(node, pushed)) {
		return optimizer.addFilter(optimizer.planOperator(node, needed), kept)
	}
	needed.isRepeated = false
	local, correlated := splitLocal(plan.CollectWrittenSlots(node), kept)
	return optimizer.materialize(optimizer.addFilter(optimizer.planOperator(node, needed), local), correlated)
}

// isInvariant reports whether all runs of node in a statement produce the same rows.
func isInvariant(node plan.Node) bool {
	return len(plan.ListOuterColumns(node)) == 0 && !plan.IsVolatile(node)
}

func (optimizer *optimizer) addFilter(input candidate, conditions []*scalar.Expr) candidate {
	if len(conditions) > 0 {
		input.node = plan.AddFilter(input.node, orderByCost(conditions))
		input.rowCount *= optimizer.estimateSelectivity(conditions)
	}
	return input
}

// materialize stores the rows of input, and finds those that satisfy conditions through a hash table if possible.
func (optimizer *optimizer) materialize(input candidate, conditions []*scalar.Expr) candidate {
	keys, residual := extractHashKeys(plan.CollectWrittenSlots(input.node), conditions)
	stored := &plan.Materialize{Input: input.node, Keys: keys}
	equalities := make([]*scalar.Expr, len(keys))
	for index, key := range keys {
		equalities[index] = key.Equality
	}
	if _, isScan := input.node.(*plan.Scan); isScan {
		// A single run needs no memory.
		stored.Direct = plan.AddFilter(input.node, equalities)
	}
	matchCount := optimizer.estimateMatches(input.rowCount, equalities)
	return optimizer.addFilter(candidate{node: stored, isOrdered: input.isOrdered, estimate: estimate{
		rowCount: matchCount, cost: storedRowCost * (1 + matchCount), setupCost: input.setupCost + input.cost + estimateMaterializeCost(input.rowCount),
	}}, residual)
}
