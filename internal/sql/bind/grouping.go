package bind

import (
	"slices"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// grouping holds a block's GROUP BY, HAVING and aggregate functions.
type grouping struct {
	// isSelect is false for the blocks that can have neither aggregate nor window functions.
	isSelect  bool
	groupKeys []*scalar.Expr
	isRollup  bool
	having    []*scalar.Expr
	// dropsDisplayWidths is set in an outermost query without GROUP BY, whose aggregates MySQL widens in every plan.
	dropsDisplayWidths bool

	aggregates []*scalar.Aggregate
	callSlots  []int
	// aggregateSlots has callSlots and the slots of groupingCalls.
	aggregateSlots plan.SlotSet
	groupingCalls  []groupingCall
	// aggregateDepth counts the aggregate functions around the expression that is being bound.
	aggregateDepth int
}

// groupingCall is a call of GROUPING, which precedes the GROUP BY that its arguments refer to.
type groupingCall struct {
	arguments []*scalar.Expr
	slot      int
}

func (block *Block) isGrouped() bool { return len(block.groupKeys) > 0 || len(block.aggregates) > 0 }

func (block *Block) allowsAggregate() bool {
	return block.isSelect && block.clause.followsGrouping() && block.aggregateDepth == 0
}

func newInvalidAggregateError() error {
	return sqlerror.NewError(sqlerror.CodeInvalidAggregateUse, "Invalid use of group function")
}

func (block *Block) bindGrouping(keys ast.GroupBy, having *ast.Where) (err error) {
	if err := checkListLength(len(keys)); err != nil {
		return err
	}
	block.clause = clauseGroup
	for _, source := range keys {
		key, err := block.bindKey(source)
		if err != nil {
			return err
		}
		block.groupKeys = append(block.groupKeys, key)
	}
	if having != nil {
		block.having, err = block.bindConditions(clauseHaving, having.Expr)
	}
	return err
}

func (block *Block) bindAggregate(source ast.Expr) (*scalar.Expr, error) {
	block.aggregateDepth++
	call, err := block.binder.scalar.BindAggregate(source)
	block.aggregateDepth--
	if err != nil {
		return nil, err
	}
	owner := block.findAggregatingBlock(call)
	if owner == nil || plan.CollectReadSlots(call.Args...).Intersects(owner.aggregateSlots) {
		return nil, newInvalidAggregateError()
	}
	index := slices.IndexFunc(owner.aggregates, call.Equal)
	if index < 0 {
		index = len(owner.aggregates)
		owner.aggregates, owner.callSlots = append(owner.aggregates, call), append(owner.callSlots, block.binder.allocateSlots(owner, 1))
		owner.aggregateSlots.Add(owner.callSlots[index])
	}
	column := call.NewResultColumn(owner.callSlots[index])
	if owner.dropsDisplayWidths {
		column.Type = column.Type.WithoutDisplayWidth()
	}
	return column, checkListLength(len(owner.aggregates))
}

// findAggregatingBlock returns the outermost block that allows an aggregate function and can see all columns
// of call, or nil if there is none. A call without columns belongs to its own block.
func (block *Block) findAggregatingBlock(call *scalar.Aggregate) (found *Block) {
	var owners []*Block
	plan.VisitColumns(func(column *scalar.Expr) { owners = append(owners, block.binder.slotOwners[column.Index]) }, call.Args...)
	for candidate := block; candidate != nil; candidate = candidate.scope.outer {
		if candidate.allowsAggregate() {
			found = candidate
		}
		if len(owners) == 0 || slices.Contains(owners, candidate) {
			break
		}
	}
	return found
}

func (block *Block) bindGroupingCall(source ast.Expr) (*scalar.Expr, error) {
	const maxArgumentCount = 63
	sources := source.(*ast.FuncExpr).Exprs
	if !block.isRollup || !block.allowsAggregate() || len(sources) > maxArgumentCount {
		return nil, newInvalidAggregateError()
	}
	block.aggregateDepth++
	arguments, err := block.bindArguments(sources)
	block.aggregateDepth--
	column := block.binder.allocateColumn(block, scalar.IntegerType)
	block.groupingCalls = append(block.groupingCalls, groupingCall{arguments: arguments, slot: column.Index})
	block.aggregateSlots.Add(column.Index)
	return column, err
}

// addGrouping adds GROUP BY and HAVING to input.
func (block *Block) addGrouping(input plan.Node) (plan.Node, error) {
	if !block.isGrouped() {
		return plan.AddFilter(input, block.having), nil
	}
	aggregate := &plan.Aggregate{Input: input, Keys: block.groupKeys, Calls: block.aggregates, CallSlots: block.callSlots, IsRollup: block.isRollup}
	for _, key := range block.groupKeys {
		if block.isOwnColumn(key) {
			aggregate.KeySlots = append(aggregate.KeySlots, key.Index)
		} else {
			aggregate.KeySlots = append(aggregate.KeySlots, block.binder.allocateSlots(block, 1))
		}
	}
	block.replaceGroupKeys(aggregate.KeySlots)
	if !block.isRollup {
		return plan.AddFilter(aggregate, block.having), nil
	}
	level, project := block.binder.allocateColumn(block, scalar.IntegerType), &plan.Project{Input: aggregate}
	aggregate.LevelSlot = level.Index
	for _, call := range block.groupingCalls {
		mask, err := block.computeGroupingMask(call, level)
		if err != nil {
			return nil, err
		}
		project.Slots, project.Values = append(project.Slots, call.slot), append(project.Values, mask)
	}
	return plan.AddFilter(project, block.having), nil
}

// replaceGroupKeys makes the expressions that follow grouping read each computed key from its slot.
func (block *Block) replaceGroupKeys(keySlots []int) {
	if !slices.ContainsFunc(block.groupKeys, func(key *scalar.Expr) bool { return !block.isOwnColumn(key) }) {
		return
	}
	replaceKey := func(node *scalar.Expr) *scalar.Expr {
		index := findValue(block.groupKeys, node)
		if index < 0 {
			return nil
		}
		return scalar.NewColumn(keySlots[index], node.Type)
	}
	// A sort key that refers to an element of the select list must remain the same pointer.
	rewritten := map[*scalar.Expr]*scalar.Expr{}
	for _, expression := range block.listGroupedExpressions() {
		if rewritten[*expression] == nil {
			rewritten[*expression] = (*expression).Rewrite(replaceKey)
		}
		*expression = rewritten[*expression]
	}
}

// listGroupedExpressions returns the address of every expression that is evaluated on groups.
func (block *Block) listGroupedExpressions() (expressions []**scalar.Expr) {
	addKeys := func(keys []plan.SortKey) {
		for index := range keys {
			expressions = append(expressions, &keys[index].Value)
		}
	}
	addAll := func(values []*scalar.Expr) {
		for index := range values {
			expressions = append(expressions, &values[index])
		}
	}
	for index := range block.items {
		expressions = append(expressions, &block.items[index].Value)
	}
	addAll(block.having)
	addKeys(block.order)
	for _, window := range block.windows {
		addKeys(window.PartitionKeys)
		addKeys(window.Order)
		for index := range window.Calls {
			call := &window.Calls[index]
			expressions = append(expressions, &call.Value, &call.Default)
			if call.Aggregate != nil {
				addAll(call.Aggregate.Args)
			}
		}
	}
	return slices.DeleteFunc(expressions, func(expression **scalar.Expr) bool { return *expression == nil })
}

// computeGroupingMask returns the value of call, which has a bit for each argument that level has rolled up.
func (block *Block) computeGroupingMask(call groupingCall, level *scalar.Expr) (*scalar.Expr, error) {
	masks := make([]int64, len(block.groupKeys)+1)
	for argumentIndex, argument := range call.arguments {
		keyIndex := findValue(block.groupKeys, argument)
		if keyIndex < 0 {
			return nil, sqlerror.NewError(sqlerror.CodeGroupingArgumentNotKey, "Argument #%d of GROUPING function is not in GROUP BY", argumentIndex+1)
		}
		for keyCount := range keyIndex + 1 {
			masks[keyCount] |= 1 << (len(call.arguments) - 1 - argumentIndex)
		}
	}
	return scalar.NewCall(scalar.Call{
		Name: "grouping", Type: scalar.IntegerType, Args: []*scalar.Expr{level}, Data: call.slot,
		Evaluate: func(ctx *scalar.Context, node *scalar.Expr) table.Value {
			return table.NewInt(masks[node.Args[0].Evaluate(ctx).Int()])
		},
	}), nil
}

// isNullableByGrouping reports whether value reads a column that is NULL in a rolled-up group or a group without rows.
func (block *Block) isNullableByGrouping(value *scalar.Expr) bool {
	return (block.isRollup || block.isGrouped() && len(block.groupKeys) == 0) && !block.aggregateSlots.ContainsAll(plan.CollectReadSlots(value))
}
