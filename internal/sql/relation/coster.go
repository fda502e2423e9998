package relation

import (
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/memo"

	"github.com/vinterhall/vinterdb/internal/state"
)

// Costs are in units of one row of a table scan.
const (
	seekCost      = 4
	hashBuildCost = 2
	// maxHashRowCount keeps the planner from a hash table that would exceed the memory limit.
	maxHashRowCount = 1e6
	// rowsPerKey is assumed for a lookup in an index that is not unique.
	rowsPerKey = 10
	// filterSelectivity is assumed for conditions that no index serves.
	filterSelectivity = 0.5
	// maxCountedRows bounds the index entries that one estimate reads.
	maxCountedRows = 200
	forbiddenCost  = 1e300
)

// Coster chooses join orders and methods. The library's own assumes that any index range
// holds half of its table, and so scans whole tables to join a few rows.
type Coster struct{}

// EstimateCost implements memo.Coster. The planner adds the costs of the children.
func (coster Coster) EstimateCost(ctx *sql.Context, candidate memo.RelExpr, _ sql.StatsProvider) (float64, error) {
	joined, isJoin := candidate.(memo.JoinRel)
	if !isJoin {
		return coster.countRows(ctx, candidate.Children()[0]), nil
	}
	join := joined.JoinPrivate()
	if isReorderedWrongly(ctx, joined) {
		return forbiddenCost, nil
	}
	leftCount, rightCount := coster.countRows(ctx, join.Left), coster.countRows(ctx, join.Right)
	// The planner gives a plain table the cost 0.
	cost, rightCost := max(join.Left.Cost, leftCount), max(join.Right.Cost, rightCount)
	switch candidate := candidate.(type) {
	case *memo.LookupJoin:
		cost += leftCount * (seekCost + estimateMatches(ctx, candidate.Lookup))
	case *memo.ConcatJoin:
		for _, lookup := range candidate.Concat {
			cost += leftCount * (seekCost + estimateMatches(ctx, lookup))
		}
	case *memo.HashJoin:
		if cost += leftCount + rightCost + hashBuildCost*rightCount; rightCount > maxHashRowCount {
			cost *= seekCost + rowsPerKey
		}
	case *memo.MergeJoin:
		// A merge join reads both indexes completely, whatever the filters. A lookup join
		// on the same indexes is never much worse.
		cost += (seekCost + rowsPerKey) * (countTableRows(ctx, candidate.InnerScan) + countTableRows(ctx, candidate.OuterScan))
	case *memo.RangeHeapJoin:
		return forbiddenCost, nil // It drops the conditions that another index serves.
	default:
		cost += leftCount * (seekCost + rowsPerKey + rightCost)
	}
	return cost - join.Left.Cost - join.Right.Cost, nil
}

// groupFacts caches results for a group of equivalent plans in the group's statistics.
type groupFacts struct {
	sql.Statistic
	rowCount          float64 // 0 until it is computed
	outerJoinCount    int
	hasOuterJoinCount bool
}

func getFacts(group *memo.ExprGroup) *groupFacts {
	facts, isCached := group.RelProps.GetStats().(*groupFacts)
	if !isCached {
		if facts = (&groupFacts{Statistic: group.RelProps.GetStats()}); facts.Statistic != nil {
			group.RelProps.SetStats(facts)
		}
	}
	return facts
}

func (coster Coster) countRows(ctx *sql.Context, group *memo.ExprGroup) float64 {
	facts := getFacts(group)
	if facts.rowCount == 0 {
		facts.rowCount = math.Inf(1)
		for member := range group.Iter() {
			facts.rowCount = max(1, min(facts.rowCount, coster.countMemberRows(ctx, member)))
		}
	}
	return facts.rowCount
}

func (coster Coster) countMemberRows(ctx *sql.Context, member memo.RelExpr) float64 {
	switch member := member.(type) {
	case *memo.IndexScan:
		return estimateRange(ctx, member)
	case memo.SourceRel:
		if statistic := member.Group().RelProps.GetStats(); statistic != nil {
			return float64(statistic.RowCount())
		}
		return maxCountedRows
	case *memo.Filter:
		return filterSelectivity * coster.countRows(ctx, member.Child)
	case *memo.LookupJoin:
		matches := estimateMatches(ctx, member.Lookup) * min(1, coster.countRows(ctx, member.Right)/countTableRows(ctx, member.Lookup))
		if member.Op.IsLeftOuter() {
			matches = max(matches, 1)
		}
		return matches * coster.countRows(ctx, member.Left)
	case *memo.HashJoin:
		return max(coster.countRows(ctx, member.Left), coster.countRows(ctx, member.Right))
	}
	rowCount := 1.0
	for _, child := range member.Children() {
		rowCount *= coster.countRows(ctx, child)
	}
	return rowCount
}

func countTableRows(ctx *sql.Context, scan *memo.IndexScan) float64 {
	if counted, hasCount := scan.Table.UnderlyingTable().(sql.StatisticsTable); hasCount {
		if rowCount, _, err := counted.RowCount(ctx); err == nil {
			return max(1, float64(rowCount))
		}
	}
	return maxCountedRows
}

// estimateMatches prefers the lookup with the most key columns.
func estimateMatches(ctx *sql.Context, lookup *memo.IndexScan) float64 {
	index, keyCount := lookup.Table.Index(), len(lookup.Table.Expressions())
	if index.IsUnique() && keyCount == len(index.Expressions()) {
		return 1
	}
	// A key without a column of the outer row selects the same rows every time.
	if !slices.ContainsFunc(lookup.Table.Expressions(), func(key sql.Expression) bool {
		_, isLiteral := key.(*expression.Literal)
		return !isLiteral
	}) {
		return countTableRows(ctx, lookup)
	}
	return 1 + (rowsPerKey-1)/float64(keyCount)
}

// estimateRange counts a small index range in the snapshot, which records no read, and
// takes a larger one for a tenth of its table.
func estimateRange(ctx *sql.Context, scan *memo.IndexScan) float64 {
	source, isStored := scan.Table.UnderlyingTable().(*Table)
	lookup, _, err := scan.Table.GetLookup(ctx, nil)
	ranges, _ := lookup.Ranges.(sql.MySQLRangeCollection)
	if !isStored || err != nil {
		return maxCountedRows
	}
	index, rowCount := lookup.Index.(*Index).stored, 0
	spans, err := source.computeSpans(ctx, index, ranges)
	for _, counted := range spans {
		if rowCount++; !counted.isPoint && rowCount < maxCountedRows {
			rows := source.getTransaction(ctx).Snapshot().Scan(source.Definition.Schema.ID, state.Range{Index: index.ID, Lower: counted.lower, Upper: counted.upper})
			for rowCount < maxCountedRows && rows.Next() {
				rowCount++
			}
			rows.Close()
		}
	}
	if err != nil || rowCount >= maxCountedRows && !spans[0].isPoint {
		return max(maxCountedRows, countTableRows(ctx, scan)/10)
	}
	return float64(rowCount)
}
