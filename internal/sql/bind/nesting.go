package bind

import (
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// MaxExpandedDepth limits the sum of the depths of nested queries' syntax trees, after views, common table expressions
// and aliases are expanded. Binding, optimization and execution recurse that deep, and a stack overflow ends the process.
const MaxExpandedDepth = 10_000

// nesting enforces MaxExpandedDepth.
type nesting struct {
	// depth is the sum for the queries that are being bound, and innermostDepth the part of the innermost one.
	depth, innermostDepth int
	// maxDepth is the greatest depth since the start of the innermost measureDepth.
	maxDepth int
}

// enterQuery adds the depth of tree until the returned function is called. The caller checks it with checkDepth.
func (counter *nesting) enterQuery(tree ast.SQLNode) (leaveQuery func()) {
	previous := *counter
	counter.innermostDepth = measureTreeDepth(tree)
	counter.depth += counter.innermostDepth
	return func() { counter.depth, counter.innermostDepth = previous.depth, previous.innermostDepth }
}

// checkDepth records that the current query contains a bound part with addedDepth.
func (counter *nesting) checkDepth(addedDepth int) error {
	counter.maxDepth = max(counter.maxDepth, counter.depth+addedDepth)
	if counter.maxDepth > MaxExpandedDepth {
		return sqlerror.NewError(sqlerror.CodeNestingTooDeep, "With its views, common table expressions and aliases expanded, the statement is nested more than %d deep", MaxExpandedDepth)
	}
	return nil
}

// measureDepth returns the depth that bindPart adds to the current query.
func (counter *nesting) measureDepth(bindPart func() error) (addedDepth int, _ error) {
	previousMax := counter.maxDepth
	counter.maxDepth = counter.depth
	err := bindPart()
	addedDepth, counter.maxDepth = counter.maxDepth-counter.depth, max(counter.maxDepth, previousMax)
	return addedDepth, err
}

// measureTreeDepth returns the depth of root without the queries nested in it.
func measureTreeDepth(root ast.SQLNode) int {
	childDepth, isRoot := 0, true
	_ = parse.Walk(&root, parse.Visitor{Enter: func(node ast.SQLNode) error { // Enter returns no error.
		if isRoot {
			isRoot = false
			return nil
		}
		switch node.(type) {
		case *ast.Select, *ast.Subquery, *ast.SQLVal, *ast.ColName:
		default:
			childDepth = max(childDepth, measureTreeDepth(node))
		}
		return parse.ErrSkipChildren
	}})
	return childDepth + 1
}
