package fastpath

import (
	"slices"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/expr"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof/table"
)

// selectPlan joins its tables by nested index lookups in the order of the FROM clause.
type selectPlan struct {
	accesses []*access
	// isOuter marks the right tables of LEFT JOINs. Their conjuncts of WHERE are in postFilters, because
	// they apply after a missing row has been replaced by NULLs.
	isOuter     []bool
	postFilters [][]expr.Node

	grouping
	outputs    []output
	columns    []wire.Column
	isDistinct bool

	// sortKeys is empty if the first table's index, scanned in the direction of isReverse, gives the order.
	sortKeys  []orderKey
	isReverse bool
	limit     limitClause
	locksRows bool
	// alternativeFirstTables could start the join in place of a scan of the first table.
	alternativeFirstTables []table.ID
}

func (planner *planner) planSelect(tree *ast.Select, locksRows bool) error {
	if tree.Into != nil || tree.With != nil || len(tree.Window) > 0 ||
		tree.QueryOpts.SQLCalcFoundRows || len(tree.QueryOpts.DistinctOn) > 0 || tree.Lock != nil && len(tree.Lock.Tables) > 0 {
		return errUnsupported
	}
	query := &selectPlan{isDistinct: tree.QueryOpts.Distinct, locksRows: locksRows}
	planner.plan.run = query.run
	for _, source := range tree.From {
		if _, isJoin := source.(*ast.JoinTableExpr); isJoin && len(tree.From) > 1 {
			return errUnsupported
		}
		if err := planner.addSource(query, source); err != nil {
			return err
		}
	}
	if err := planner.addCondition(query, getCondition(tree.Where)); err != nil {
		return err
	}
	if err := planner.addOutputs(query, tree.SelectExprs); err != nil {
		return err
	}
	if err := planner.addGroupColumns(query, tree.GroupBy); err != nil {
		return err
	}
	if err := planner.addGroupFilters(query, getCondition(tree.Having)); err != nil {
		return err
	}
	order, err := planner.resolveOrder(query, tree.OrderBy)
	if err != nil {
		return err
	}
	if query.limit, err = planner.compileLimit(tree.Limit); err != nil {
		return err
	}
	planner.plan.columns = query.columns
	return planner.choosePaths(query, order)
}

func (planner *planner) addSource(query *selectPlan, source ast.TableExpr) error {
	join, isJoin := source.(*ast.JoinTableExpr)
	if !isJoin {
		join = &ast.JoinTableExpr{RightExpr: source}
	} else if len(join.Condition.Using) > 0 || join.Join != ast.JoinStr && join.Join != ast.LeftJoinStr {
		return errUnsupported
	} else if err := planner.addSource(query, join.LeftExpr); err != nil {
		return err
	}
	added, err := planner.addTable(join.RightExpr, account.Select)
	if err != nil {
		return err
	}
	accessed, isOuter := &access{Table: added}, join.Join == ast.LeftJoinStr
	query.accesses, query.isOuter, query.postFilters = append(query.accesses, accessed), append(query.isOuter, isOuter), append(query.postFilters, nil)
	if isOuter {
		accessed.filters, err = planner.compileConjuncts(join.Condition.On)
		return err
	}
	return planner.addCondition(query, join.Condition.On)
}

// addCondition gives each conjunct to the first table at which all of its columns are available.
func (planner *planner) addCondition(query *selectPlan, condition ast.Expr) error {
	conjuncts, err := planner.compileConjuncts(condition)
	for _, conjunct := range conjuncts {
		switch index := max(planner.findLastTable(&conjunct), 0); {
		case len(query.accesses) == 0:
			return errUnsupported
		case query.isOuter[index]:
			query.postFilters[index] = append(query.postFilters[index], conjunct)
		default:
			query.accesses[index].filters = append(query.accesses[index].filters, conjunct)
		}
	}
	return err
}

// findNamedOutputs returns the elements of the select list that an unqualified name refers to.
func (query *selectPlan) findNamedOutputs(source ast.Expr) (matches []output) {
	name, isColumn := source.(*ast.ColName)
	for index, column := range query.columns {
		if isColumn && name.Qualifier.IsEmpty() && table.FoldName(column.Name) == table.FoldName(name.Name.String()) {
			matches = append(matches, query.outputs[index])
		}
	}
	return matches
}

func (planner *planner) resolveOrder(query *selectPlan, clauses ast.OrderBy) (order []orderKey, _ error) {
	isGrouped := query.isGrouped()
	for _, clause := range clauses {
		// A name of the select list takes precedence over a column.
		matches := query.findNamedOutputs(clause.Expr)
		if len(matches) == 0 {
			compiled, err := planner.compileOutput(query, clause.Expr)
			if err != nil || query.isGrouped() != isGrouped {
				return nil, errUnsupported
			}
			matches = append(matches, compiled)
		}
		key := matches[0]
		isSelected := slices.ContainsFunc(query.outputs, func(selected output) bool { return selected.readsSlot(key.slot) })
		if len(matches) > 1 || key.compute != nil || !query.hasSlot(key.slot) || key.valueType.Kind == table.TypeJSON || query.isDistinct && !isSelected {
			return nil, errUnsupported
		}
		order = append(order, orderKey{slot: key.slot, valueType: key.valueType, isDescending: clause.Direction == ast.DescScr})
	}
	return order, nil
}

func (planner *planner) choosePaths(query *selectPlan, order []orderKey) error {
	if query.isGrouped() {
		query.sortKeys, order = order, nil
	}
	for index, accessed := range query.accesses {
		preferredOrder := order
		if index > 0 {
			preferredOrder = nil
		}
		if err := planner.choosePath(accessed, preferredOrder); err != nil {
			return err
		}
		// Without a lookup by an earlier table's column, another join order or a hash join may be far better.
		if index > 0 && !slices.ContainsFunc(accessed.equalities, func(equality restriction) bool { return planner.findLastTable(&equality.values[0]) >= 0 }) {
			return errUnsupported
		}
		for _, filter := range slices.Concat(accessed.filters, query.postFilters[index]) {
			planner.addColumnReads(query.accesses, &filter)
		}
	}
	if query.locksRows && (len(planner.plan.asOfArguments) > 0 || len(query.accesses) != 1 || !query.accesses[0].hasPrimaryKeyLookups()) {
		return errUnsupported
	}
	if len(query.accesses) == 0 {
		return nil
	}
	first := query.accesses[0]
	if first.isFullScan() && query.mayNeedNoScan(first) && len(query.accesses) == 1 {
		return errUnsupported
	}
	isOrdered, isReverse := first.matchOrder(order)
	if query.isReverse = isReverse; !isOrdered {
		query.sortKeys = order
	}
	if first.countFixedColumns() == 0 {
		// Another table's index may give the order, so that LIMIT ends the scan.
		if err := planner.checkScannedJoin(query, !isOrdered && query.limit.rowCount != nil); err != nil {
			return err
		}
	}
	for _, accessed := range query.accesses {
		accessed.dropEnforcedFilters()
	}
	if query.allowsParallelScan() {
		first.parallelQuery = query
	}
	return nil
}
