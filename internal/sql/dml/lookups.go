package dml

import (
	"cmp"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/sql/optimize"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/proof/table"
)

// lookupPlanner turns the joins and subqueries of a write into lookups of single rows, which replay performs.
type lookupPlanner struct {
	// written is the table of an UPDATE or a DELETE, or nil.
	written *plan.Table
	// lookups is in an order in which each key reads only earlier rows.
	lookups []lookup
	// projections has the values of the slots that the query computes.
	projections map[int]*scalar.Expr
	// limits are the counts of LIMIT clauses. They have no effect on one row, unless they are 0.
	limits []*scalar.Expr
	// dependsOnOrder is set by ORDER BY and LIMIT.
	dependsOnOrder bool
	// isUnsupported is set once a part of the statement has no such form.
	isUnsupported bool
	nodeCount     int
}

type lookup struct {
	*plan.Table
	index      *table.Index
	key        []*scalar.Expr
	isRequired bool
}

// product is the rows of an inner join of tables that satisfy conditions, joined with each of outerJoins.
type product struct {
	tables     []*plan.Table
	conditions []*scalar.Expr
	outerJoins []product
}

func newLookupPlanner(written *plan.Table) *lookupPlanner {
	return &lookupPlanner{written: written, projections: map[int]*scalar.Expr{}}
}

// flattenQuery accepts a LIMIT only above all conditions, where the key has left at most one row.
func (planner *lookupPlanner) flattenQuery(node plan.Node) (joined product) {
	switch node := node.(type) {
	case *plan.Project:
		planner.addProjections(node)
		return planner.flattenQuery(node.Input)
	case *plan.Limit:
		planner.limits, planner.dependsOnOrder = append(planner.limits, node.Count), true
		planner.require(node.Offset == nil)
		return planner.flattenQuery(node.Input)
	}
	planner.flattenNode(&joined, node)
	return joined
}

func (planner *lookupPlanner) addProjections(node *plan.Project) {
	for index, slot := range node.Slots {
		planner.projections[slot] = node.Values[index]
	}
}

// flattenNode adds an unoptimized plan to joined.
func (planner *lookupPlanner) flattenNode(joined *product, node plan.Node) {
	switch node := node.(type) {
	case plan.SingleRow:
	case *plan.Scan:
		joined.tables, joined.conditions = append(joined.tables, node.Table), append(joined.conditions, node.Conditions...)
		planner.require(node.Table.AsOf == nil)
	case *plan.Filter:
		planner.flattenNode(joined, node.Input)
		joined.conditions = append(joined.conditions, node.Conditions...)
	case *plan.Project:
		planner.flattenNode(joined, node.Input)
		planner.addProjections(node)
	case *plan.Sort:
		planner.flattenNode(joined, node.Input)
		planner.dependsOnOrder = true
	case *plan.Join:
		planner.flattenNode(joined, node.Left)
		if !node.IsOuter {
			planner.flattenNode(joined, node.Right)
			break
		}
		var right product
		projectionCount := len(planner.projections)
		planner.flattenNode(&right, node.Right)
		joined.outerJoins = append(joined.outerJoins, right)
		// A computed column would not be NULL for a missing row.
		planner.require(len(planner.projections) == projectionCount)
	default:
		planner.require(false)
	}
}

func (planner *lookupPlanner) require(isSupported bool) {
	planner.isUnsupported = planner.isUnsupported || !isSupported
}

func (planner *lookupPlanner) findLookup(slot int) *lookup {
	if index := slices.IndexFunc(planner.lookups, func(found lookup) bool { return found.HasColumnSlot(slot) }); index >= 0 {
		return &planner.lookups[index]
	}
	return nil
}

func (planner *lookupPlanner) isKnownSlot(slot int) bool {
	return planner.written != nil && planner.written.HasColumnSlot(slot) || planner.findLookup(slot) != nil
}

// addLookup returns the conditions that the key does not enforce.
func (planner *lookupPlanner) addLookup(source *plan.Table, conditions []*scalar.Expr, isRequired bool) (residual []*scalar.Expr, isAdded bool) {
	found := optimize.FindKeyLookup(source, conditions, planner.isKnownSlot)
	if found == nil || !found.Path.IsSingleRow() || len(found.Path.Prefix) != len(found.Path.Index.Columns) ||
		source == planner.written || len(planner.lookups) == txbody.MaxLookups {
		return conditions, false
	}
	added := lookup{Table: source, index: found.Path.Index, isRequired: isRequired}
	for _, list := range found.Path.Prefix {
		added.key = append(added.key, list.Values[0])
	}
	planner.lookups = append(planner.lookups, added)
	return found.Residual, true
}

func (planner *lookupPlanner) addOptionalLookup(joined product) (residual []*scalar.Expr) {
	isAdded := false
	if len(joined.tables) == 1 && len(joined.outerJoins) == 0 {
		residual, isAdded = planner.addLookup(joined.tables[0], joined.conditions, false)
	}
	planner.require(isAdded)
	return residual
}

// addJoin adds a lookup for each table below root but the written one, and returns the remaining conditions.
func (planner *lookupPlanner) addJoin(root plan.Node) (conditions []*scalar.Expr) {
	joined := planner.flattenQuery(root)
	pending := slices.DeleteFunc(joined.tables, func(source *plan.Table) bool { return source == planner.written })
	for index := 0; index < len(pending); index++ {
		if residual, isAdded := planner.addLookup(pending[index], joined.conditions, true); isAdded {
			joined.conditions, pending, index = residual, slices.Delete(pending, index, index+1), -1
		}
	}
	planner.require(len(pending) == 0)
	for _, right := range joined.outerJoins {
		planner.require(len(planner.addOptionalLookup(right)) == 0)
	}
	for _, condition := range joined.conditions {
		conditions = append(conditions, planner.inlineExpression(condition))
	}
	return conditions
}

// inlineExpression returns an expression that reads only the written row and the rows of lookups.
func (planner *lookupPlanner) inlineExpression(root *scalar.Expr) *scalar.Expr {
	// A projection is copied for each of its uses, which nested views could make exponential.
	const maxInlinedNodeCount = 1 << 12
	return root.Rewrite(func(node *scalar.Expr) *scalar.Expr {
		planner.nodeCount++
		planner.require(planner.nodeCount <= maxInlinedNodeCount || len(planner.projections) == 0)
		switch reference, isSubquery := node.Data.(plan.SubqueryReference); {
		case planner.isUnsupported:
			return node
		case isSubquery:
			return cmp.Or(planner.inlineSubquery(reference), node)
		case node.Op == scalar.OpColumn && planner.projections[node.Index] != nil:
			return planner.inlineExpression(planner.projections[node.Index])
		}
		return nil
	})
}

// inlineSubquery returns nil if the subquery is not supported.
func (planner *lookupPlanner) inlineSubquery(subquery plan.SubqueryReference) *scalar.Expr {
	joined := planner.flattenQuery(subquery.Input)
	conditions := planner.addOptionalLookup(joined)
	planner.require(subquery.Kind != plan.SubqueryAny)
	if planner.isUnsupported {
		return nil
	}
	added := planner.lookups[len(planner.lookups)-1]
	keyColumn := added.NewColumnReference(added.index.Ordinals()[0])
	value := keyColumn
	if subquery.Kind == plan.SubqueryScalar {
		value = planner.inlineExpression(subquery.Columns[subquery.ColumnIndex])
	}
	if len(conditions) > 0 || !scalar.NewNot(scalar.NewIsNull(value)).RejectsNull(added.HasColumnSlot) {
		hasRow := planner.inlineExpression(scalar.NewAnd(append([]*scalar.Expr{scalar.NewNot(scalar.NewIsNull(keyColumn))}, conditions...)...))
		guarded, err := scalar.NewCase([]*scalar.Expr{hasRow}, []*scalar.Expr{value, scalar.NewLiteral(table.Value{})})
		planner.require(err == nil && guarded.Type.ValueKind() == value.Type.ValueKind())
		value = cmp.Or(guarded, value)
	}
	if subquery.Kind == plan.SubqueryExists {
		return scalar.NewNot(scalar.NewIsNull(value))
	}
	return value
}

// replaceKeyColumn returns the value that an integer column of a required lookup's key is equated with, or else value.
// The origin then knows the column, as it must for a key of the inserted row.
func (planner *lookupPlanner) replaceKeyColumn(value *scalar.Expr) *scalar.Expr {
	found := planner.findLookup(value.Index)
	if value.Op != scalar.OpColumn || found == nil || !found.isRequired || !value.Type.IsInteger() {
		return value
	} else if position := slices.Index(found.index.Ordinals(), value.Index-found.FirstSlot); position >= 0 && found.key[position].Type.IsInteger() {
		return planner.replaceKeyColumn(found.key[position])
	}
	return value
}

func (planner *lookupPlanner) readsLookup(expression *scalar.Expr) (isRead bool) {
	plan.VisitColumns(func(column *scalar.Expr) { isRead = isRead || planner.findLookup(column.Index) != nil }, expression)
	return isRead
}
