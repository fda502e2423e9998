package relation

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/memo"
	"github.com/dolthub/go-mysql-server/sql/sets"
)

// isReorderedWrongly recognizes the two kinds of invalid join order that the planner offers
// for a query with outer joins. The order that the query states is always among the valid ones.
func isReorderedWrongly(ctx *sql.Context, candidate memo.JoinRel) bool {
	join := candidate.JoinPrivate()
	requiredCount := countRequiredOuterJoins(join.Group())
	return requiredCount > 0 && (countOuterJoins(candidate) < requiredCount ||
		join.Op.IsLeftOuter() && losesCondition(ctx, join, join.Group(), map[*memo.ExprGroup]bool{}))
}

// countOuterJoins counts those of the best plan that has member as its root. The planner can
// connect an outer join's right side through a later inner join's condition instead, and
// then omits the outer join.
func countOuterJoins(member memo.RelExpr) (count int) {
	if member == nil {
		return 0
	}
	if join, isJoin := member.(memo.JoinRel); isJoin && join.JoinPrivate().Op.IsLeftOuter() {
		count++
	}
	for _, child := range member.Children() {
		count += countOuterJoins(child.Best)
	}
	return count
}

// countRequiredOuterJoins returns the most outer joins that any order of group's joins has.
func countRequiredOuterJoins(group *memo.ExprGroup) int {
	facts := getFacts(group)
	if facts.hasOuterJoinCount {
		return facts.outerJoinCount
	}
	facts.hasOuterJoinCount = true
	for member := range group.Iter() {
		if joined, isJoin := member.(memo.JoinRel); isJoin {
			join := joined.JoinPrivate()
			count := countRequiredOuterJoins(join.Left) + countRequiredOuterJoins(join.Right)
			if join.Op.IsLeftOuter() {
				count++
			}
			facts.outerJoinCount = max(facts.outerJoinCount, count)
		}
	}
	return facts.outerJoinCount
}

// losesCondition reports whether the planner moved an outer join above an inner join of
// group whose condition needs the outer join's right side. It drops that condition.
func losesCondition(ctx *sql.Context, outer *memo.JoinBase, group *memo.ExprGroup, isVisited map[*memo.ExprGroup]bool) bool {
	nullable := outer.Right.RelProps.OutputTables()
	if tables := group.RelProps.OutputTables(); isVisited[group] || tables.SubsetOf(nullable) || !tables.Intersects(nullable) {
		return false
	}
	isVisited[group] = true
	for member := range group.Iter() {
		if inner, isInner := member.(*memo.InnerJoin); isInner && needsTables(ctx, inner, nullable) {
			return true
		}
		if _, isJoin := member.(memo.JoinRel); isJoin && slices.ContainsFunc(member.Children(), func(child *memo.ExprGroup) bool {
			return losesCondition(ctx, outer, child, isVisited)
		}) {
			return true
		}
	}
	return false
}

// needsTables reports whether the planner applies a condition of join only after one of
// tables. A condition that reads nothing of one side waits for all of that side.
func needsTables(ctx *sql.Context, join *memo.InnerJoin, tables sets.FastIntSet) bool {
	side := join.Left.RelProps.OutputTables()
	if !side.Intersects(tables) {
		side = join.Right.RelProps.OutputTables()
	}
	return slices.ContainsFunc(join.Filter, func(condition sql.Expression) bool {
		var read sets.FastIntSet
		sql.Inspect(ctx, condition, func(_ *sql.Context, operand sql.Expression) bool {
			if field, isField := operand.(*expression.GetField); isField {
				read.Add(int(field.TableId()))
			}
			return true
		})
		return read.Intersects(tables) || !read.Intersects(side)
	})
}
