package bind

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
)

// checkViewCollations refuses the query of a view without resolved names if it groups, sorts or searches text of two
// collations. The releases that stored such views differ in those results.
func checkViewCollations(root plan.Node) error {
	isMixed := false
	plan.WalkAll(root, func(node plan.Node, parts plan.Parts) {
		isMixed = isMixed || slices.ContainsFunc(listComparedValues(node), (*scalar.Expr).HasMixedCollation)
		for _, expression := range parts.Expressions {
			expression.Walk(func(operator *scalar.Expr) bool {
				isMixed = isMixed || operator.SearchesMixedCollations()
				return !isMixed
			})
		}
	})
	if isMixed {
		return scalar.NewMixedViewError()
	}
	return nil
}

// listComparedValues returns the expressions whose values node compares between rows.
func listComparedValues(node plan.Node) (values []*scalar.Expr) {
	switch node := node.(type) {
	case *plan.Distinct, *plan.Sort, *plan.Intersect:
		return node.GetParts().Expressions
	case *plan.Aggregate:
		values = slices.Clone(node.Keys)
		for _, call := range node.Calls {
			values = append(values, call.ListComparedArguments()...)
		}
	case *plan.Window:
		values = plan.ListSortValues(slices.Concat(node.PartitionKeys, node.Order))
		for _, call := range node.Calls {
			if call.Aggregate != nil {
				values = append(values, call.Aggregate.ListComparedArguments()...)
			}
		}
	}
	return values
}
