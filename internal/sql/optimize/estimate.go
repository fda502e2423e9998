package optimize

import (
	"math"
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Costs are in units of one row of a primary key scan.
const (
	seekCost         = 6
	secondaryRowCost = 5
	bufferCost       = 2
	storedRowCost    = 0.3
	// fullScanCost is added for a scan of a whole table, however small, because it conflicts with every insert.
	fullScanCost = 1000
)

// These are assumed where nothing better is known.
const (
	equalitySelectivity = 0.1
	boundSelectivity    = 0.3
	otherSelectivity    = 0.5
	// limitedRowCount is the count of LIMIT, which is usually a parameter.
	limitedRowCount = 20
	unknownRowCount = 10_000
	// repeatedRunCount is the number of runs of a correlated plan.
	repeatedRunCount = 1000
)

type estimate struct {
	// rowCount and cost are those of one run.
	rowCount, cost float64
	// setupCost is spent once for all runs.
	setupCost float64
}

func (estimated estimate) computeTotalCost(runCount float64) float64 {
	return estimated.setupCost + runCount*estimated.cost
}

func (optimizer *optimizer) estimateTableRows(source *plan.Table) float64 {
	if !optimizer.query.UsesRowCounts {
		return unknownRowCount
	}
	return math.Ldexp(0.75, source.SizeClass)
}

// estimateDomainSize returns the number of values that operand can have, or 0 if that is unknown.
func (optimizer *optimizer) estimateDomainSize(operand *scalar.Expr) float64 {
	if operand.Op != scalar.OpColumn {
		return 0
	} else if operand.Type.Kind == table.TypeEnum {
		return float64(len(operand.Type.Members))
	}
	source := optimizer.slotTables[operand.Index]
	if source != nil && slices.ContainsFunc(source.Schema.ListIndexes(), func(index *table.Index) bool {
		return index.Unique && len(index.Columns) == 1 && index.Ordinals()[0] == operand.Index-source.FirstSlot
	}) {
		return optimizer.estimateTableRows(source)
	}
	return optimizer.domainSizes[operand.Index]
}

// estimateEqualityDomain is estimateDomainSize for the first two operands of a comparison.
func (optimizer *optimizer) estimateEqualityDomain(equality *scalar.Expr) (size float64) {
	for _, operand := range equality.Args[:min(len(equality.Args), 2)] {
		size = max(size, optimizer.estimateDomainSize(operand))
	}
	return size
}

// learnDomain assumes that a column which condition equates with a unique column refers to it.
func (optimizer *optimizer) learnDomain(condition *scalar.Expr) {
	if condition.Op == scalar.OpEqual && condition.Args[0].Op == scalar.OpColumn && condition.Args[1].Op == scalar.OpColumn {
		size := optimizer.estimateEqualityDomain(condition)
		optimizer.domainSizes[condition.Args[0].Index], optimizer.domainSizes[condition.Args[1].Index] = size, size
	}
}

// estimateMatches returns how many of rowCount rows satisfy the equalities of a join.
func (optimizer *optimizer) estimateMatches(rowCount float64, equalities []*scalar.Expr) float64 {
	matchCount := rowCount
	for _, equality := range equalities {
		if size := optimizer.estimateEqualityDomain(equality); size > 0 {
			matchCount /= size
		} else {
			matchCount = min(matchCount, math.Sqrt(math.Sqrt(matchCount)))
		}
	}
	if len(equalities) > 1 {
		// The columns of a composite foreign key are not independent.
		return max(matchCount, min(rowCount, 1))
	}
	return matchCount
}

func (optimizer *optimizer) estimateGroups(rowCount float64, keys []*scalar.Expr) float64 {
	groupCount := 1.0
	for _, key := range keys {
		size := optimizer.estimateDomainSize(key)
		if size == 0 {
			size = max(equalitySelectivity*rowCount, 1)
		}
		groupCount = min(groupCount*size, rowCount)
	}
	return groupCount
}

// estimateSelectivity returns the fraction of rows that satisfy all conditions.
func (optimizer *optimizer) estimateSelectivity(conditions []*scalar.Expr) float64 {
	selectivity := 1.0
	for _, condition := range conditions {
		selectivity *= optimizer.estimateCondition(condition)
	}
	return selectivity
}

func (optimizer *optimizer) estimateCondition(condition *scalar.Expr) float64 {
	switch condition.Op {
	case scalar.OpAnd:
		return optimizer.estimateSelectivity(condition.Args)
	case scalar.OpOr:
		sum := 0.0
		for _, alternative := range condition.Args {
			sum += optimizer.estimateCondition(alternative)
		}
		return min(sum, 1)
	case scalar.OpNot:
		return max(1-optimizer.estimateCondition(condition.Args[0]), otherSelectivity)
	case scalar.OpEqual, scalar.OpNullSafeEqual, scalar.OpIn:
		return min(float64(len(condition.Args)-1)*optimizer.estimateEquality(condition), otherSelectivity)
	case scalar.OpNotEqual:
		return 1 - equalitySelectivity
	case scalar.OpLess, scalar.OpLessOrEqual, scalar.OpGreater, scalar.OpGreaterOrEqual:
		return boundSelectivity
	case scalar.OpBetween, scalar.OpLike, scalar.OpIsNull:
		return equalitySelectivity
	default:
		return otherSelectivity
	}
}

// estimateEquality returns the fraction of rows that equal one value of a comparison.
func (optimizer *optimizer) estimateEquality(equality *scalar.Expr) float64 {
	if size := optimizer.estimateEqualityDomain(equality); size > 0 {
		return 1 / size
	}
	return equalitySelectivity
}

// estimateMaterializeCost returns the cost of storing rowCount rows. One thread builds a hash table, and a large one
// misses the CPU caches and may exceed the statement's memory limit. So each row above maxCachedRowCount costs more
// than an index lookup for it in the other table, which runs in parallel.
func estimateMaterializeCost(rowCount float64) float64 {
	const maxCachedRowCount, uncachedRowPenalty = 1 << 18, 8
	return bufferCost*rowCount + uncachedRowPenalty*max(0, rowCount-maxCachedRowCount)
}
