package relation

import (
	"errors"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/vinterhall/vinterdb/internal/sql/ddl"
)

// UseIndexOrder returns an analyzed plan in which ORDER BY ... LIMIT reads only the first
// rows of an index range that has that order after its constant columns, as in
// WHERE ask_id = 7 ORDER BY price LIMIT 10. The library would read and sort the whole
// range, and the transaction would conflict with every write in it.
func UseIndexOrder(ctx *sql.Context, root sql.Node) (sql.Node, error) {
	if explained, isExplain := root.(*plan.DescribeQuery); isExplain {
		query, err := UseIndexOrder(ctx, explained.Query())
		return explained.WithQuery(query), err
	}
	root, _, err := transform.NodeWithOpaque(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		top, isTop := node.(*plan.TopN)
		if !isTop || top.CalcFoundRows {
			return node, transform.SameTree, nil
		}
		ordered, err := orderByIndex(ctx, top.Child, top.SortConditions)
		if ordered == nil || err != nil {
			return node, transform.SameTree, err
		}
		return plan.NewLimit(top.Limit, ordered), transform.NewTree, nil
	})
	return root, err
}

// orderByIndex returns node with its rows in the order of conditions, or nil.
func orderByIndex(ctx *sql.Context, node sql.Node, conditions sql.SortConditions) (sql.Node, error) {
	switch node := node.(type) {
	case *plan.Project, *plan.Filter, *plan.TableAlias:
		child, err := orderByIndex(ctx, node.Children()[0], conditions)
		if child == nil || err != nil {
			return nil, err
		}
		return node.WithChildren(ctx, child)
	case *plan.IndexedTableAccess:
		source, isStored := node.UnderlyingTable().(*Table)
		if !isStored || !node.IsStatic() {
			return nil, nil
		}
		lookup, _, err := node.GetLookup(ctx, nil)
		if err != nil || !matchesOrder(conditions, node.Columns(), source.listOrderedColumns(ctx, lookup)) {
			return nil, err
		}
		lookup.IsReverse = conditions[0].Order == sql.Descending
		return plan.NewStaticIndexedAccessForTableNode(ctx, node.TableNode, lookup)
	default:
		return nil, nil
	}
}

// listOrderedColumns returns the names of the columns by which a lookup's rows are ordered.
func (source *Table) listOrderedColumns(ctx *sql.Context, lookup sql.IndexLookup) []string {
	schema, index := source.Definition.Schema, lookup.Index.(*Index).stored
	ranges, _ := lookup.Ranges.(sql.MySQLRangeCollection)
	if len(ranges) != 1 || index.PrefixLengths != nil {
		return nil
	}
	constantCount := 0
	for _, columnRange := range ranges[0] {
		if columnRange.Type() != sql.RangeType_ClosedClosed {
			break
		}
		lower, upper := sql.GetMySQLRangeCutKey(columnRange.LowerBound), sql.GetMySQLRangeCutKey(columnRange.UpperBound)
		if order, err := columnRange.Typ.Compare(ctx, lower, upper); order != 0 || err != nil {
			break
		}
		constantCount++
	}
	// The entries of a secondary index end with the primary key.
	return ddl.ListColumnNames(schema, slices.Concat(index.Columns[constantCount:], schema.PrimaryKey))
}

func matchesOrder(conditions sql.SortConditions, tableColumns sql.ColSet, names []string) bool {
	for position, condition := range conditions {
		field, isField := condition.Expr.(*expression.GetField)
		if !isField || position >= len(names) || condition.Order != conditions[0].Order ||
			!tableColumns.Contains(field.Id()) || !strings.EqualFold(field.Name(), names[position]) {
			return false
		}
	}
	return true
}

// RestrictSortRemoval changes the planner's rule that replaces a sort by an index scan. Above
// a join, the rule also accepts an index of the inner side, which does not order the result.
// Here it sees only the table that drives the join.
func RestrictSortRemoval(planner *analyzer.Analyzer) error {
	for _, batch := range planner.Batches {
		if index := slices.IndexFunc(batch.Rules, func(rule analyzer.Rule) bool { return rule.Id.String() == "replaceIdxSort" }); index >= 0 {
			batch.Rules = slices.Clone(batch.Rules)
			batch.Rules[index].Apply = restrictToDrivingTable(batch.Rules[index].Apply)
			return nil
		}
	}
	return errors.New("the SQL library has no rule replaceIdxSort")
}

func restrictToDrivingTable(original analyzer.RuleFunc) analyzer.RuleFunc {
	return func(ctx *sql.Context, planner *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector, flags *sql.QueryFlags) (sql.Node, transform.TreeIdentity, error) {
		removeSort := func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
			return original(ctx, planner, node, scope, selector, flags)
		}
		if !containsNode[*plan.JoinNode](ctx, root) {
			return removeSort(ctx, root)
		}
		return transform.Node(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
			if sorted, isSort := node.(*plan.Sort); isSort {
				if ordered, err := orderDrivingTable(ctx, sorted.Child, sorted.SortConditions, removeSort); ordered != nil || err != nil {
					return ordered, transform.NewTree, err
				}
			}
			return node, transform.SameTree, nil
		})
	}
}

func containsNode[T sql.Node](ctx *sql.Context, root sql.Node) (isFound bool) {
	transform.InspectWithOpaque(ctx, root, func(_ *sql.Context, node sql.Node) bool {
		_, isMatch := node.(T)
		isFound = isFound || isMatch
		return !isFound
	})
	return isFound
}

// orderDrivingTable returns node with its leftmost table read in the order of conditions, or nil.
func orderDrivingTable(ctx *sql.Context, node sql.Node, conditions sql.SortConditions, removeSort transform.NodeFunc) (sql.Node, error) {
	switch typed := node.(type) {
	case *plan.Project, *plan.Filter:
	case *plan.JoinNode:
		if typed.Op.IsMerge() || typed.Op.IsRange() || typed.Op.IsFullOuter() {
			return nil, nil
		}
	case *plan.ResolvedTable, *plan.IndexedTableAccess, *plan.TableAlias:
		if slices.ContainsFunc(conditions, func(condition sql.SortCondition) bool {
			field, isField := condition.Expr.(*expression.GetField)
			return !isField || !node.(plan.TableIdNode).Columns().Contains(field.Id())
		}) {
			return nil, nil
		}
		ordered, _, err := removeSort(ctx, plan.NewSort(conditions, node))
		if err != nil || containsNode[*plan.Sort](ctx, ordered) {
			return nil, err
		}
		return ordered, nil
	default:
		return nil, nil
	}
	children := slices.Clone(node.Children())
	ordered, err := orderDrivingTable(ctx, children[0], conditions, removeSort)
	if children[0] = ordered; ordered == nil {
		return nil, err
	}
	return node.WithChildren(ctx, children...)
}
