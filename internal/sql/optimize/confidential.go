package optimize

import (
	"errors"
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
)

// A join graph withholds its confidential conditions from its relations, and applies them to the finished join. So they are
// evaluated only on rows that satisfy all others, and no scan derives a key from them.

// postponeDecryptingRelations joins each relation that decrypts values for its outer rows after those that depend on nothing.
func (graph *joinGraph) postponeDecryptingRelations() {
	taint := graph.query.Taint
	if taint == nil {
		return
	}
	var independent relationSet
	for index, relation := range graph.relations {
		if relation.predecessors == 0 && !relation.isOuter {
			independent |= 1 << index
		}
	}
	for _, relation := range graph.relations {
		if (relation.isLateral || relation.isOuter) && (taint.DecryptsRows(relation.node) || slices.ContainsFunc(relation.outerConditions, taint.IsConfidentialCondition)) {
			relation.predecessors |= independent
		}
	}
}

// addConfidentialConditions completes the plan of the graph. If no public condition relates the last relation to the rows
// before it, a confidential equality can find its rows in a hash table.
func (graph *joinGraph) addConfidentialConditions(planned candidate) candidate {
	conditions := graph.confidentialConditions
	if len(conditions) == 0 {
		return planned
	}
	join, isJoin := planned.node.(*plan.Join)
	last := planned
	if isJoin {
		last = candidate{node: join.Right}
	}
	if stored, isStored := last.node.(*plan.Materialize); isStored && len(stored.Keys) == 0 {
		last.node = stored.Input
	}
	slots := plan.CollectWrittenSlots(last.node)
	keys, _ := extractHashKeys(slots, conditions)
	isCorrelated := slices.ContainsFunc(keys, func(key plan.HashKey) bool { return !readsNoSlot(key.Probe) && !readsNoSlot(key.Build) })
	switch {
	case !isCorrelated || !isInvariant(last.node) || isJoin && join.IsOuter || !isJoin && !graph.needed.isRepeated:
		return graph.addFilter(planned, conditions)
	case !isJoin:
		return graph.materialize(last, conditions)
	}
	planned.node = &plan.Join{Left: join.Left, Right: graph.materialize(last, conditions).node}
	planned.rowCount *= graph.estimateSelectivity(conditions)
	return planned
}

var errConfidentialKey = errors.New("the plan would look up a key that derives from a confidential column")

// checkScanKeys verifies that a plan cannot record a confidential value in the transaction's reads.
func checkScanKeys(query *plan.Query) (err error) {
	if query.Taint == nil {
		return nil
	}
	isConfidential := func(path plan.IndexPath) bool { return query.Taint.GetSecrecy(path.ListValues()...) != plan.Public }
	plan.WalkAll(query.Root, func(node plan.Node, _ plan.Parts) {
		if scan, isScan := node.(*plan.Scan); isScan && slices.ContainsFunc(scan.Paths, isConfidential) {
			err = errConfidentialKey
		}
	})
	return err
}
