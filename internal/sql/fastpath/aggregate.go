package fastpath

import (
	"slices"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/expr"
	"github.com/vinterhall/vinterdb/internal/sql/compile"
	"github.com/vinterhall/vinterdb/proof/table"
)

type aggregateKind uint8

const (
	aggregateCount aggregateKind = iota
	aggregateSum
	// aggregateAverage accumulates the sum. The aggregate before it is the count of the same argument.
	aggregateAverage
	aggregateMinimum
	aggregateMaximum
)

var aggregateKinds = map[string]aggregateKind{
	"count": aggregateCount, "sum": aggregateSum, "avg": aggregateAverage, "min": aggregateMinimum, "max": aggregateMaximum,
}

// aggregate is one call of an aggregate function.
type aggregate struct {
	kind      aggregateKind
	argument  expr.Node
	collation table.Collation
	// slot follows those of all tables, and receives the result for the current group.
	slot int
}

// grouping describes GROUP BY and the aggregates. A group holds the values of groupColumns in its first
// row, and then one total for each aggregate.
type grouping struct {
	groupColumns []expr.Node
	aggregates   []aggregate
}

func (grouping *grouping) isGrouped() bool {
	return len(grouping.groupColumns)+len(grouping.aggregates) > 0
}

// hasSlot reports whether a slot has a defined value after grouping.
func (grouping *grouping) hasSlot(slot int) bool {
	return !grouping.isGrouped() ||
		slices.ContainsFunc(grouping.groupColumns, func(column expr.Node) bool { return column.Slot == slot }) ||
		slices.ContainsFunc(grouping.aggregates, func(call aggregate) bool { return call.slot == slot })
}

// addAggregate returns the output that reads the result of call.
func (planner *planner) addAggregate(query *selectPlan, call *ast.FuncExpr) (output, error) {
	arguments, isPlain := compile.ListArguments(call)
	if isOneOf(ast.String(call), "count(*)") {
		arguments, isPlain = []ast.Expr{ast.NewIntVal([]byte("1"))}, true
	}
	kind, isAggregate := aggregateKinds[call.Name.Lowered()]
	if !isAggregate || !isPlain || len(arguments) != 1 {
		return output{}, errUnsupported
	}
	argument, valueType, err := planner.compileAggregateArgument(arguments[0], kind == aggregateSum || kind == aggregateAverage)
	if err != nil {
		return output{}, err
	}
	planner.addColumnReads(query.accesses, &argument)
	addTotal := func(kind aggregateKind, resultType *table.Type) output {
		added := aggregate{kind: kind, argument: argument, collation: resultType.Collation, slot: planner.plan.slotCount}
		query.aggregates, planner.plan.slotCount = append(query.aggregates, added), added.slot+1
		return output{slot: added.slot, valueType: resultType}
	}
	switch {
	case kind == aggregateCount:
		return addTotal(kind, signedType), nil
	case kind == aggregateSum && isExactNumber(valueType):
		return addTotal(kind, newDecimalType(valueType.Scale)), nil
	case kind == aggregateAverage && isExactNumber(valueType):
		addTotal(aggregateCount, signedType)
		return addTotal(kind, newDecimalType(valueType.Scale+expr.DivisionScaleIncrement)), nil
	case kind >= aggregateMinimum && len(valueType.Members) == 0 && valueType.Kind != table.TypeJSON:
		return addTotal(kind, valueType), nil
	}
	return output{}, errUnsupported
}

// compileAggregateArgument accepts a column, the literal 1 and, for a sum, arithmetic on columns.
func (planner *planner) compileAggregateArgument(source ast.Expr, isSum bool) (expr.Node, *table.Type, error) {
	if isLiteralOne(source) {
		return expr.NewConstant(table.NewInt(1)), literalOne.valueType, nil
	}
	node, valueType, err := planner.CompileValue(source)
	if _, isColumn := source.(*ast.ColName); isColumn || err != nil {
		return node, valueType, err
	}
	if scale, isArithmetic := computeScale(&node); isArithmetic && isSum {
		return node, newDecimalType(scale), nil
	}
	return expr.Node{}, nil, errUnsupported
}

// computeScale returns the scale of the results of node, if it only adds, subtracts and multiplies exact columns.
func computeScale(node *expr.Node) (scale uint8, isArithmetic bool) {
	switch node.Operator {
	case expr.OpColumn:
		return node.Column.Type.Scale, isExactNumber(&node.Column.Type)
	case expr.OpAdd, expr.OpSubtract, expr.OpMultiply:
		left, isLeftArithmetic := computeScale(&node.Operands[0])
		right, isRightArithmetic := computeScale(&node.Operands[1])
		if scale = max(left, right); node.Operator == expr.OpMultiply {
			scale = min(left+right, table.MaxDecimalScale)
		}
		return scale, isLeftArithmetic && isRightArithmetic
	}
	return 0, false
}

func isExactNumber(valueType *table.Type) bool {
	return valueType.IsInteger() || valueType.Kind == table.TypeDecimal
}

func newDecimalType(scale uint8) *table.Type {
	return &table.Type{Kind: table.TypeDecimal, Precision: table.MaxDecimalPrecision, Scale: min(scale, table.MaxDecimalScale)}
}

// addGroupColumns accepts columns that no other element of the select list has as its name.
func (planner *planner) addGroupColumns(query *selectPlan, sources ast.GroupBy) error {
	for _, source := range sources {
		name, isColumn := source.(*ast.ColName)
		if !isColumn {
			return errUnsupported
		}
		node, valueType, err := planner.CompileValue(name)
		if err != nil || node.Operator != expr.OpColumn || valueType.Kind == table.TypeJSON ||
			slices.ContainsFunc(query.findNamedOutputs(name), func(named output) bool { return !named.readsSlot(node.Slot) }) {
			return errUnsupported
		}
		planner.addColumnReads(query.accesses, &node)
		query.groupColumns = append(query.groupColumns, node)
	}
	for _, selected := range query.outputs {
		if selected.compute == nil && !query.hasSlot(selected.slot) {
			return errUnsupported
		}
	}
	return nil
}

// mayNeedNoScan reports whether the general path may answer the aggregates of a full scan from the
// table's row count or from one end of an index.
func (grouping *grouping) mayNeedNoScan(accessed *access) bool {
	if len(grouping.groupColumns) > 0 || len(grouping.aggregates) != 1 {
		return false
	}
	only := &grouping.aggregates[0]
	return only.kind == aggregateCount && len(accessed.filters) == 0 ||
		only.kind >= aggregateMinimum && only.argument.CollectColumns().Intersects(collectLeadingColumns(accessed.Schema))
}

// visitGroups calls visit for each group in the order of their first rows, after loading the group into its slots.
func (query *selectPlan) visitGroups(execution *execution, visit func() error) error {
	defer execution.groups.reset()
	err := query.accumulateGroups(execution)
	for group := range slices.Chunk(execution.groups.values, len(query.groupColumns)+len(query.aggregates)) {
		if err != nil {
			break
		}
		if err = query.loadGroup(execution.evaluator.Row, group); err == nil {
			err = visit()
		}
	}
	return err
}

// accumulateGroups adds each row to its group in execution.groups.
func (query *selectPlan) accumulateGroups(execution *execution) error {
	if len(query.groupColumns) == 0 {
		query.appendGroup(execution)
	}
	return query.visitJoinedRows(execution, 0, func() error {
		totals, err := query.findTotals(execution)
		for index := 0; index < len(query.aggregates) && err == nil; index++ {
			call := &query.aggregates[index]
			var value table.Value
			if value, err = execution.evaluator.Evaluate(&call.argument); value.IsNull() {
				continue
			} else if call.kind == aggregateCount {
				value = table.NewInt(1)
			}
			err = call.addValue(execution, &totals[index], value)
		}
		return err
	})
}

// mergeGroups adds the groups of later rows to execution.groups.
func (grouping *grouping) mergeGroups(execution *execution, groups []table.Value) error {
	columnCount := len(grouping.groupColumns)
	for group := range slices.Chunk(groups, columnCount+len(grouping.aggregates)) {
		grouping.loadGroupColumns(execution.evaluator.Row, group)
		totals, err := grouping.findTotals(execution)
		for index, subtotal := range group[columnCount:] {
			if err == nil && !subtotal.IsNull() {
				err = grouping.aggregates[index].addValue(execution, &totals[index], subtotal)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findTotals returns the totals of the current row's group, which it adds if necessary.
func (grouping *grouping) findTotals(execution *execution) (totals []table.Value, err error) {
	groups, key := &execution.groups, execution.scratch[:0]
	if len(grouping.groupColumns) == 0 {
		return groups.values, nil
	}
	for index := range grouping.groupColumns {
		column := &grouping.groupColumns[index]
		key = column.Column.Type.AppendKeyValue(key, execution.evaluator.Row[column.Slot])
	}
	execution.scratch = key
	offset, isNew := groups.addKey(key)
	if isNew {
		grouping.appendGroup(execution)
		err = execution.retainValues(groups, groups.values[offset:])
	}
	return groups.values[offset+len(grouping.groupColumns):], err
}

func (grouping *grouping) appendGroup(execution *execution) {
	values := execution.groups.values
	for index := range grouping.groupColumns {
		values = append(values, execution.evaluator.Row[grouping.groupColumns[index].Slot])
	}
	for index := range grouping.aggregates {
		var total table.Value
		if grouping.aggregates[index].kind == aggregateCount {
			total = table.NewInt(0)
		}
		values = append(values, total)
	}
	execution.groups.values = values
}

func (grouping *grouping) loadGroupColumns(row, group []table.Value) {
	for index := range grouping.groupColumns {
		row[grouping.groupColumns[index].Slot] = group[index]
	}
}

func (grouping *grouping) loadGroup(row, group []table.Value) (err error) {
	grouping.loadGroupColumns(row, group)
	totals := group[len(grouping.groupColumns):]
	for index := 0; index < len(totals) && err == nil; index++ {
		call := &grouping.aggregates[index]
		if row[call.slot] = totals[index]; call.kind == aggregateAverage && !totals[index].IsNull() {
			row[call.slot], err = expr.ApplyArithmetic(expr.OpDivide, totals[index], totals[index-1])
		}
	}
	return err
}

// addValue combines total with the value of a row or with the total of later rows. value is not NULL.
func (call *aggregate) addValue(execution *execution, total *table.Value, value table.Value) (err error) {
	switch {
	case call.kind == aggregateCount:
		*total = table.NewInt(total.Int() + value.Int())
	case call.kind < aggregateMinimum && total.IsNull():
		*total = value.ToDecimal()
	case call.kind < aggregateMinimum:
		*total, err = expr.ApplyArithmetic(expr.OpAdd, *total, value)
	default:
		if order := table.Compare(value, *total, call.collation); total.IsNull() || order != 0 && (order > 0) == (call.kind == aggregateMaximum) {
			err = execution.chargeBytes(&execution.groups, len(value.Text())-len(total.Text()))
			*total = execution.groups.detachValue(value)
		}
	}
	return err
}
