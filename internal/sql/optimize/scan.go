package optimize

import (
	"math"
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	// maxDisjunctionCount limits the ORs of a scan that are tried as unions of paths, and maxInheritedCount the other
	// conditions that each of their alternatives is combined with.
	maxDisjunctionCount, maxInheritedCount = 4, 8
	// maxUnkeyedRowCount is the size up to which a table that has no usable index or hash key is stored for repeated runs.
	maxUnkeyedRowCount = 1 << 18
)

// access is one way to read a table.
type access struct {
	paths []plan.IndexPath
	// enforced are the conditions that hold for each row of paths, and used those that the estimate includes.
	enforced, used []*scalar.Expr
	estimate
	isOrdered, isReverse bool
}

// accessChooser compares the ways to read one table for one request.
type accessChooser struct {
	*optimizer
	source *plan.Table
	needed request
	// rowCount is at least unknownRowCount, so that a small table gets the same narrow reads as a large one.
	rowCount float64
}

func (optimizer *optimizer) planScan(source *plan.Table, needed request) candidate {
	direct, used := optimizer.planDirectScan(source, needed)
	if !needed.isRepeated {
		return direct
	}
	slots := plan.CollectWrittenSlots(direct.node)
	local, correlated := splitLocal(slots, needed.conditions)
	unusedKeys, _ := extractHashKeys(slots, removeConditions(correlated, used))
	// A lookup wins, unless it selects a large part of the table, as `b.id > a.id` does.
	if _, lookups := splitLocal(slots, used); len(lookups) > 0 && (len(unusedKeys) == 0 || optimizer.estimateSelectivity(used) < boundSelectivity) {
		return direct
	}
	input, _ := optimizer.planDirectScan(source, request{conditions: local, order: needed.order})
	if input.cost <= seekCost+secondaryRowCost || len(unusedKeys) == 0 && input.rowCount > maxUnkeyedRowCount {
		return direct
	}
	return optimizer.materialize(input, correlated)
}

// planDirectScan also returns the conditions that select the scan's ranges.
func (optimizer *optimizer) planDirectScan(source *plan.Table, needed request) (_ candidate, used []*scalar.Expr) {
	rowCount := optimizer.estimateTableRows(source)
	chooser := &accessChooser{optimizer: optimizer, source: source, needed: needed, rowCount: max(rowCount, unknownRowCount)}
	best := chooser.chooseAccess()
	if !best.paths[0].HasUniqueLookups() {
		shrunkCount := best.rowCount * rowCount / chooser.rowCount
		best.rowCount, best.cost = shrunkCount, best.cost-(best.rowCount-shrunkCount)*getRowCost(best.paths)
	}
	best.rowCount *= optimizer.estimateSelectivity(removeConditions(needed.conditions, best.used))
	enforced, remaining := partitionConditions(needed.conditions, func(condition *scalar.Expr) bool { return slices.Contains(best.enforced, condition) })
	scan := &plan.Scan{Table: source, Paths: best.paths, IsReverse: best.isReverse, Conditions: orderByCost(remaining), Rechecks: enforced}
	// A few rows without a condition are cheap in any order, and locks keep the order of the key.
	scan.IsUnordered = best.paths[0].IsFullScan() && best.paths[0].Index.ID == table.PrimaryIndex && len(best.paths) == 1 &&
		(len(needed.order) == 0 || !best.isOrdered) && (!needed.isLimited || len(remaining) > 0 || len(needed.order) > 0) &&
		!slices.ContainsFunc(optimizer.query.Tables, (*plan.Table).HasLock)
	return candidate{node: scan, estimate: best.estimate, isOrdered: best.isOrdered}, best.used
}

// getRowCost returns the least cost of a row of paths.
func getRowCost(paths []plan.IndexPath) float64 {
	if slices.ContainsFunc(paths, func(path plan.IndexPath) bool { return path.Index.ID == table.PrimaryIndex }) {
		return 1
	}
	return secondaryRowCost
}

func (chooser *accessChooser) listIndexes() []*table.Index {
	return slices.DeleteFunc(slices.Clone(chooser.source.Schema.ListIndexes()), func(index *table.Index) bool {
		return slices.Contains(chooser.source.IgnoredIndexes, index.ID)
	})
}

func (chooser *accessChooser) chooseAccess() access {
	schema := chooser.source.Schema
	found := newRestrictions(chooser.source.FirstSlot, schema.Columns)
	best := chooser.matchOrder(chooser.newAccess(found, schema.GetIndex(table.PrimaryIndex), 1), found)
	if !chooser.needed.isRepeated {
		found.findSource = chooser.chooseValueSource
	}
	found = found.collect(chooser.needed.conditions)
	var alternatives []access
	for _, index := range chooser.listIndexes() {
		alternatives = append(alternatives, chooser.newAccess(found, index, maxCombinationCount))
	}
	disjunctions, _ := partitionConditions(chooser.needed.conditions, func(condition *scalar.Expr) bool { return condition.Op == scalar.OpOr })
	for _, disjunction := range disjunctions[:min(len(disjunctions), maxDisjunctionCount)] {
		alternatives = append(alternatives, chooser.listUnions(disjunction)...)
	}
	for _, alternative := range alternatives {
		alternative = chooser.matchOrder(alternative, found)
		if chooser.isBetter(&alternative, &best) {
			best = alternative
		}
	}
	return best
}

// isBetter prefers any range to a full scan, because the estimate of a range is only a guess.
func (chooser *accessChooser) isBetter(alternative, best *access) bool {
	if isFullScan := alternative.paths[0].IsFullScan(); isFullScan != best.paths[0].IsFullScan() {
		return !isFullScan
	}
	computeCost := func(rated *access) float64 {
		if !rated.isOrdered {
			return rated.cost + secondaryRowCost*rated.rowCount // Unlike a sort, an index needs no memory.
		} else if chooser.needed.isLimited {
			return boundSelectivity * rated.cost
		}
		return rated.cost
	}
	return computeCost(alternative) < computeCost(best)
}

func (chooser *accessChooser) newAccess(found restrictions, index *table.Index, maxKeyCount float64) access {
	path, enforced := found.buildPath(chooser.source.Schema, index, maxKeyCount)
	keyCount, rowsPerKey, sourceCost, hasKnownDomain := 1.0, chooser.rowCount, 0.0, false
	for position := range path.Prefix {
		restricted := found.byOrdinal[path.Ordinals[position]]
		keyCount, sourceCost = keyCount*restricted.countValues(), sourceCost+restricted.source.computeTotalCost(1)
		rowsPerKey *= chooser.estimateEquality(restricted.listCondition)
		hasKnownDomain = hasKnownDomain || chooser.estimateEqualityDomain(restricted.listCondition) > 0
	}
	// Any key that is not unique is assumed to have a few duplicates.
	const duplicateCount = 5
	switch {
	case path.HasUniqueLookups():
		rowsPerKey = 1
	case len(path.Prefix) > 0 && !hasKnownDomain:
		// A column is indexed because it is selective.
		rowsPerKey = math.Sqrt(rowsPerKey) + duplicateCount
	default:
		rowsPerKey += duplicateCount
	}
	used := enforced
	if path.Like != nil {
		used = append(slices.Clip(used), path.Like)
	}
	rowsPerKey = 1 + (rowsPerKey-1)*chooser.estimateSelectivity(used[len(path.Prefix):])
	created := access{paths: []plan.IndexPath{path}, enforced: enforced, used: used}
	created.rowCount = min(keyCount*rowsPerKey, chooser.rowCount)
	created.cost = sourceCost + keyCount*seekCost + created.rowCount*getRowCost(created.paths)
	if path.IsFullScan() {
		created.cost += fullScanCost
	}
	return created
}

// listUnions returns accesses with a path for each alternative of disjunction: one for each index that restricts all of
// them, and one with the best index for each.
func (chooser *accessChooser) listUnions(disjunction *scalar.Expr) []access {
	inherited, _ := partitionConditions(chooser.needed.conditions, func(condition *scalar.Expr) bool {
		isComparison := isRangeOperator(condition.Op)
		return isComparison && hasAtMostNodes(condition, maxInheritedCount)
	})
	inherited = inherited[:min(len(inherited), maxInheritedCount)]
	indexes, empty := chooser.listIndexes(), newRestrictions(chooser.source.FirstSlot, chooser.source.Schema.Columns)
	unions := slices.Repeat([]access{{used: []*scalar.Expr{disjunction}, enforced: []*scalar.Expr{disjunction}}}, len(indexes)+1)
	for _, alternative := range disjunction.Args {
		conjuncts := scalar.SplitConjunction(alternative)
		found, cheapest := empty.collect(slices.Concat(conjuncts, inherited)), access{}
		for position, index := range indexes {
			single := chooser.newAccess(found, index, maxCombinationCount/float64(len(disjunction.Args)))
			if len(removeConditions(single.used, inherited)) == 0 {
				continue
			} else if cheapest.paths == nil || single.cost < cheapest.cost {
				cheapest = single
			}
			unions[position].addPaths(&single, conjuncts, inherited)
		}
		if cheapest.paths == nil || chooser.ctx.Err() != nil {
			return nil
		}
		unions[len(indexes)].addPaths(&cheapest, conjuncts, inherited)
	}
	return slices.DeleteFunc(unions, func(union access) bool { return len(union.paths) < len(disjunction.Args) })
}

// addPaths adds the access for the alternative that consists of conjuncts.
func (union *access) addPaths(added *access, conjuncts, inherited []*scalar.Expr) {
	if len(removeConditions(conjuncts, added.enforced)) > 0 {
		union.enforced = nil
	}
	union.paths, union.rowCount, union.cost = append(union.paths, added.paths...), union.rowCount+added.rowCount, union.cost+added.cost
	for _, condition := range added.used {
		if slices.Contains(inherited, condition) && !slices.Contains(union.used, condition) {
			union.used = append(union.used, condition)
		}
	}
}

// matchOrder sets isOrdered and isReverse. found has the restrictions that hold for all rows.
func (chooser *accessChooser) matchOrder(rated access, found restrictions) access {
	path := &rated.paths[0]
	isFixed := func(ordinal int) bool {
		list := found.byOrdinal[ordinal].list
		return list.IsSingleValue()
	}
	order := chooser.needed.order
	if len(rated.paths) == 1 && path.IsSingleRow() {
		order = nil
	}
	hasOneIndex, position, matchedCount, isReverse := (&plan.Scan{Paths: rated.paths}).HasOneIndex(), 0, 0, false
	for _, key := range order {
		if key.Value.IsRowIndependent() || found.isColumn(key.Value) && isFixed(key.Value.Index-found.firstSlot) {
			continue
		}
		for position < len(path.Ordinals) && isFixed(path.Ordinals[position]) {
			position++
		}
		if position == len(path.Ordinals) && hasOneIndex {
			break // The keys so far are unique.
		}
		if !hasOneIndex || !found.isColumn(key.Value) || path.Ordinals[position] != key.Value.Index-found.firstSlot || path.IsTruncated(position) ||
			matchedCount > 0 && key.IsDescending != isReverse {
			return rated
		}
		position, matchedCount, isReverse = position+1, matchedCount+1, key.IsDescending
	}
	rated.isOrdered, rated.isReverse = true, isReverse
	return rated
}
