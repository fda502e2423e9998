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
	// groupFilters are the conjuncts of HAVING.
	groupFilters []expr.Node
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

// addGroupFilters compiles HAVING, which may be nil, for a query that is grouped without it.
func (planner *planner) addGroupFilters(query *selectPlan, condition ast.Expr) (err error) {
	if condition != nil && !query.isGrouped() {
		return errUnsupported
	}
	isResolving := false // An aggregate's argument reads rows, not groups.
	planner.ResolveValue = func(source ast.Expr) (*expr.Node, error) {
		if isResolving {
			return nil, nil
		}
		isResolving = true
		defer func() { isResolving = false }()
		return planner.resolveGroupValue(query, source)
	}
	query.groupFilters, err = planner.compileConjuncts(condition)
	planner.ResolveValue = nil
	return err
}

// resolveGroupValue resolves an aggregate, a name of the select list or a group column. It returns nil for other syntax.
func (planner *planner) resolveGroupValue(query *selectPlan, source ast.Expr) (*expr.Node, error) {
	_, isGroupValue := source.(*ast.ColName)
	if call, isCall := source.(*ast.FuncExpr); isCall {
		_, isGroupValue = aggregateKinds[call.Name.Lowered()]
	}
	if !isGroupValue {
		return nil, nil
	}
	matches := query.findNamedOutputs(source)
	if compiled, err := planner.compileOutput(query, source); err == nil && query.hasSlot(compiled.slot) {
		matches = append(matches, compiled)
	}
	if len(matches) == 0 || slices.ContainsFunc(matches, func(match output) bool { return !match.readsSlot(matches[0].slot) }) {
		return nil, errUnsupported
	}
	return &expr.Node{Operator: expr.OpColumn, Slot: matches[0].slot, Column: &table.Column{Type: *matches[0].valueType, Nullable: true}}, nil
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
