package override

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/iters"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/rowexec"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
)

// builder creates the iterators of the plan nodes that this package replaces or
// meters. For any other node it returns nil, and the library creates the iterator.
type builder struct{ library *rowexec.BaseBuilder }

// InstallBuilder makes library use this package's iterators.
func InstallBuilder(library *rowexec.BaseBuilder) {
	library.PriorityBuilder = builder{library: library}
}

// meteredNode marks the input of a node that buffers its rows.
type meteredNode struct {
	sql.Node
	isCached bool
}

func isMetered(node sql.Node) bool {
	_, isMetered := node.(*meteredNode)
	return isMetered
}

func (builder builder) Build(ctx *sql.Context, node sql.Node, row sql.Row) (sql.RowIter, error) {
	// A join builds its inner side for each outer row, so this stops a killed join.
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	switch node := node.(type) {
	case *meteredNode:
		child, err := builder.library.Build(ctx, node.Node, row)
		return &meteredIterator{RowIter: child, isCached: node.isCached}, err
	case *plan.Distinct:
		child, err := builder.library.Build(ctx, node.Child, row)
		return &distinctIterator{child: child, collations: listCollations(ctx, node.Child)}, err
	case *plan.GroupBy:
		if buffersGroupRows(node) && !isMetered(node.Child) {
			return builder.buildWithMeteredInput(ctx, node, row)
		} else if len(node.GroupByExprs) > 0 {
			child, err := builder.library.Build(ctx, node.Child, row)
			return &groupIterator{node: node, child: child}, err
		}
	case *plan.Window:
		if err := correctFrames(ctx, node); err != nil {
			return nil, err
		}
		return builder.buildWithMeteredInput(ctx, node, row)
	case *plan.Sort:
		applyCollations(ctx, node.SortConditions)
		return builder.buildWithMeteredInput(ctx, node, row)
	case *plan.TopN:
		applyCollations(ctx, node.SortConditions)
		const maxUnmeteredRowCount = 10_000
		if limit, err := iters.GetInt64Value(ctx, node.Limit); err == nil && limit > maxUnmeteredRowCount {
			return builder.buildWithMeteredInput(ctx, node, row)
		}
	case *plan.SetOp:
		return builder.buildSetOperation(ctx, node, row)
	case *plan.HashLookup:
		// The node holds the hash table, so it is changed in place.
		if !isMetered(node.Child) {
			node.Child = &meteredNode{Node: node.Child, isCached: true}
			node.LeftProbeKey, node.RightEntryKey, node.CompareType = &joinKey{node.LeftProbeKey}, &joinKey{node.RightEntryKey}, types.LongBlob
		}
	case *plan.RecursiveCte:
		if union := node.Union(); union.Right() != nil && !isMetered(union.Right()) {
			metered, err := node.WithChildren(ctx, union.Left(), &meteredNode{Node: union.Right(), isCached: true})
			if err != nil {
				return nil, err
			}
			return builder.library.Build(ctx, metered, row)
		}
	case *plan.ShowColumns:
		rows, err := rowexec.NewBuilder(nil, builder.library.EngineOverrides).Build(ctx, node, row)
		return showColumnsIterator{RowIter: rows, defaultIndex: node.Schema(ctx).IndexOfColName("Default")}, err
	case *plan.CachedResults:
		if !isMetered(node.Child) {
			node.Child = &meteredNode{Node: node.Child, isCached: true}
		}
	}
	return nil, nil
}

func (builder builder) buildWithMeteredInput(ctx *sql.Context, node sql.Node, row sql.Row) (sql.RowIter, error) {
	input := node.Children()[0]
	if isMetered(input) {
		return nil, nil
	}
	metered, err := node.WithChildren(ctx, &meteredNode{Node: input})
	if err != nil {
		return nil, err
	}
	return builder.library.Build(ctx, metered, row)
}

// applyCollations makes a computed string sort under the collation of its operands. The
// library gives the result of every string function a binary collation.
func applyCollations(ctx *sql.Context, conditions sql.SortConditions) {
	for index, condition := range conditions {
		if collation, _ := sql.GetCoercibility(ctx, condition.Expr); types.IsTextOnly(condition.Expr.Type(ctx)) && collation != condition.Expr.Type(ctx).(sql.StringType).Collation() {
			conditions[index].Expr = newCoercion(ctx, condition.Expr, newTextType(collation))
		}
	}
}

// listCollations returns the collation of each column of node, from the expression that computes it.
func listCollations(ctx *sql.Context, node sql.Node) (collations []sql.CollationID) {
	switch node := node.(type) {
	case *plan.SetOp:
		return listCollations(ctx, node.Left())
	case *plan.Project:
		for _, projection := range node.Projections {
			if alias, isAlias := projection.(*expression.Alias); isAlias {
				projection = alias.Child
			}
			// A UNION converts its columns to a common type.
			if converted, isConverted := projection.(*expression.Convert); isConverted && types.IsTextOnly(converted.Child.Type(ctx)) {
				projection = converted.Child
			}
			collation, _ := sql.GetCoercibility(ctx, projection)
			collations = append(collations, collation)
		}
	default:
		for _, column := range node.Schema(ctx) {
			collation, _ := column.Type.CollationCoercibility(ctx)
			collations = append(collations, collation)
		}
	}
	return collations
}

func buffersGroupRows(node *plan.GroupBy) bool {
	return slices.ContainsFunc(node.SelectDeps, func(selected sql.Expression) bool {
		switch selected.(type) {
		case *aggregation.JsonArray, *aggregation.JSONObjectAgg:
			return true
		}
		return false
	})
}

// buildSetOperation applies DISTINCT, ORDER BY, OFFSET and LIMIT in that order. The
// library skips the offset before it sorts.
func (builder builder) buildSetOperation(ctx *sql.Context, node *plan.SetOp, row sql.Row) (sql.RowIter, error) {
	isDistinctUnion := node.Distinct && node.SetOpType == plan.UnionType
	if !isDistinctUnion && len(node.SortConditions) == 0 && node.Offset == nil && node.Limit == nil {
		return builder.buildMembership(ctx, node, row)
	}
	plain := node.WithDistinct(node.Distinct && !isDistinctUnion)
	plain.SortConditions, plain.Offset, plain.Limit = nil, nil, nil
	var result sql.Node = plain
	if isDistinctUnion {
		result = plan.NewDistinct(result)
	}
	if len(node.SortConditions) > 0 {
		result = plan.NewSort(node.SortConditions, result)
	}
	if node.Offset != nil {
		result = plan.NewOffset(node.Offset, result)
	}
	if node.Limit != nil {
		result = plan.NewLimit(node.Limit, result)
	}
	return builder.library.Build(ctx, result, row)
}

// buildMembership returns nil for UNION ALL.
func (builder builder) buildMembership(ctx *sql.Context, node *plan.SetOp, row sql.Row) (sql.RowIter, error) {
	if node.SetOpType == plan.UnionType {
		return nil, nil
	}
	collations := listCollations(ctx, node)
	left, leftErr := builder.library.Build(ctx, node.Left(), row)
	right, rightErr := builder.library.Build(ctx, node.Right(), row)
	if node.Distinct {
		left = &distinctIterator{child: left, collations: collations}
	}
	return &membershipIterator{node: node, left: left, right: right, collations: collations}, cmp.Or(leftErr, rightErr)
}

// joinKey is the key of a hash join as bytes. The library hashes strings of
// different lengths without their collation, and so misses matches.
type joinKey struct{ sql.Expression }

func (key *joinKey) Type(*sql.Context) sql.Type { return types.LongBlob }

func (key *joinKey) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	encoded, _, err := appendExpressionKey(ctx, nil, []sql.Expression{key.Expression}, row)
	return encoded, err
}

// subqueryBuilder meters the result of a subquery, which the library collects in memory.
type subqueryBuilder struct{ library *rowexec.BaseBuilder }

func (builder subqueryBuilder) Build(ctx *sql.Context, node sql.Node, row sql.Row) (sql.RowIter, error) {
	return builder.library.Build(ctx, &meteredNode{Node: node}, row)
}

// MeterSubqueries returns an analyzed plan in which the results of subqueries count
// against the statement's budget.
func MeterSubqueries(ctx *sql.Context, library *rowexec.BaseBuilder, root sql.Node) (sql.Node, error) {
	root, _, err := transform.NodeWithOpaque(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		return transform.OneNodeExpressions(ctx, node, func(ctx *sql.Context, operand sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
			subquery, isSubquery := operand.(*plan.Subquery)
			if !isSubquery {
				return operand, transform.SameTree, nil
			}
			query, err := MeterSubqueries(ctx, library, subquery.Query)
			return subquery.WithQuery(query).WithExecBuilder(subqueryBuilder{library}), transform.NewTree, err
		})
	})
	return root, err
}

// showColumnsIterator gives SHOW COLUMNS the form that ORMs parse: a type without its
// collation, and a default without quotes.
type showColumnsIterator struct {
	sql.RowIter
	defaultIndex int
}

var collationSuffix = regexp.MustCompile(`( CHARACTER SET \w+)?( COLLATE \w+)?$`)

func (iterator showColumnsIterator) Next(ctx *sql.Context) (sql.Row, error) {
	row, err := iterator.RowIter.Next(ctx)
	if err != nil {
		return nil, err
	}
	row[1] = collationSuffix.ReplaceAllString(fmt.Sprint(row[1]), "")
	if text, _ := row[iterator.defaultIndex].(string); strings.HasPrefix(text, "'") {
		parsed, _ := parse.ParseExpression(text) // Anything but a string literal stays as it is.
		if literal, isLiteral := parsed.(*ast.SQLVal); isLiteral {
			row[iterator.defaultIndex] = string(literal.Val)
		}
	}
	return row, nil
}
