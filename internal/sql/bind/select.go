package bind

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// MaxListLength limits the elements of a select list, GROUP BY or ORDER BY, and the aggregates or window calls of a block.
const MaxListLength = 4096

// selectItem is one element of a select list. Its Value is any expression.
type selectItem = plan.Column

func (binder *Binder) bindSelect(enclosing scope, tree *ast.Select) (result, error) {
	if len(tree.QueryOpts.DistinctOn) > 0 {
		return result{}, sqlerror.NewNotSupportedError("DISTINCT ON")
	}
	skipsBeforeLimit := !binder.isInView && tree.Lock != nil && strings.HasSuffix(tree.Lock.Type, " skip locked")
	if enclosing.isLocked && tree.Limit != nil && !skipsBeforeLimit {
		binder.query.LocksLimitedTable = true
	}
	block := binder.newBlock(enclosing)
	groupBy, isRollup := parse.SplitRollup(tree.GroupBy)
	block.isSelect, block.isRollup, block.namedWindows = true, isRollup, tree.Window
	block.dropsDisplayWidths = binder.queryDepth == 1 && len(groupBy) == 0
	if err := block.bindSource(tree.With, tree.From, tree.Where, tree.Lock); err != nil {
		return result{}, err
	} else if err := block.bindSelectList(tree.SelectExprs); err != nil {
		return result{}, err
	} else if err := block.bindGrouping(groupBy, tree.Having); err != nil {
		return result{}, err
	}
	wasGrouped := block.isGrouped()
	if err := block.bindOrderAndLimit(tree.OrderBy, tree.Limit, tree.QueryOpts.SQLCalcFoundRows); err != nil {
		return result{}, err
	} else if block.isGrouped() && !wasGrouped {
		return result{}, sqlerror.NewError(sqlerror.CodeAggregateInOrder, "ORDER BY contains an aggregate function and applies to the result of a non-aggregated query")
	}
	if binder.options.RequiresFullGroupBy {
		if err := block.checkFullGroupBy(tree.QueryOpts.Distinct); err != nil {
			return result{}, err
		}
	}
	var onlyItem *scalar.Expr
	if len(block.items) == 1 && len(block.aggregates) == 0 && len(block.windows) == 0 {
		onlyItem = block.items[0].Value
	}
	grouped, err := block.addGrouping(block.node)
	if err != nil {
		return result{}, err
	}
	bound := block.addOutput(block.addWindows(grouped), tree.QueryOpts.Distinct)
	bound.onlyItem = onlyItem
	bound.isMergeable = grouped == block.node && len(block.windows) == 0 && !tree.QueryOpts.Distinct && tree.Limit == nil && len(tree.From) > 0
	if !block.isGrouped() {
		bound.sourceNames = block.visible
	}
	return bound, nil
}

// addOutput adds the select list, DISTINCT, ORDER BY and LIMIT. An element that neither DISTINCT nor ORDER BY needs
// is computed only for the rows within the limit.
func (block *Block) addOutput(input plan.Node, isDistinct bool) result {
	bound, sortValues := result{columns: slices.Clone(block.items)}, plan.ListSortValues(block.order)
	bound.node = block.projectColumns(input, bound.columns, func(value *scalar.Expr) bool { return isDistinct || slices.Contains(sortValues, value) })
	for index, key := range block.order {
		if itemIndex := slices.IndexFunc(block.items, func(item selectItem) bool { return item.Value == key.Value }); itemIndex >= 0 {
			block.order[index].Value = bound.columns[itemIndex].Value
		}
	}
	if isDistinct {
		bound.node = &plan.Distinct{Input: bound.node, Keys: bound.listValues()}
	}
	bound.node = block.projectColumns(addOrderAndLimit(bound.node, block.order, block.limit), bound.columns, func(*scalar.Expr) bool { return true })
	for index, item := range block.items {
		if block.isNullableByGrouping(item.Value) {
			bound.columns[index].Value = makeNullable(bound.columns[index].Value)
		}
	}
	return bound
}

func checkListLength(length int) error {
	if length > MaxListLength {
		return sqlerror.NewError(sqlerror.CodeTooManyColumns, "A query has more than %d columns, keys or aggregate functions", MaxListLength)
	}
	return nil
}

func (block *Block) bindSelectList(sources ast.SelectExprs) (err error) {
	block.clause = clauseSelect
	for _, source := range sources {
		switch source := source.(type) {
		case *ast.StarExpr:
			err = cmp.Or(block.addAllColumns(source.TableName), block.binder.recorder.recordStar(source, block.visible))
		case *ast.AliasedExpr:
			err = block.addItem(source)
		default:
			err = sqlerror.NewNotSupportedError("%s in a select list", ast.String(source))
		}
		if err = cmp.Or(err, checkListLength(len(block.items))); err != nil {
			return err
		}
	}
	return nil
}

func (block *Block) addAllColumns(qualifier ast.TableName) error {
	columns := block.visible.listColumns(qualifier)
	if len(columns) == 0 && qualifier.IsEmpty() {
		return sqlerror.NewError(sqlerror.CodeNoTablesUsed, "No tables used")
	} else if len(columns) == 0 {
		return sqlerror.NewError(sqlerror.CodeDropUnknownTable, "Unknown table '%s'", qualifier.Name.String())
	}
	block.items = append(block.items, columns...)
	return nil
}

func (block *Block) addItem(source *ast.AliasedExpr) error {
	var value *scalar.Expr
	addedDepth, err := block.binder.measureDepth(func() (err error) {
		value, err = block.BindExpression(source.Expr)
		return err
	})
	if err != nil {
		return err
	} else if addedDepth > 0 {
		block.binder.itemDepths[value] = block.binder.innermostDepth + addedDepth
	}
	var item selectItem
	if name, isColumn := parse.StripParentheses(source.Expr).(*ast.ColName); isColumn {
		if column, _ := block.visible.findColumn(name, clauseSelect); column != nil {
			item = *column
		}
	}
	item.Name, item.Value = NameColumn(source), value
	block.items = append(block.items, item)
	return nil
}

// NameColumn returns the name of the result column for an element of a select list.
func NameColumn(source *ast.AliasedExpr) string {
	if !source.As.IsEmpty() {
		return source.As.String()
	}
	switch operand := parse.StripParentheses(source.Expr).(type) {
	case *ast.ColName:
		return operand.Name.String()
	case *ast.NullVal:
		return "NULL"
	case *ast.SQLVal:
		if operand.Type == ast.StrVal || operand.Type == ast.IntVal && operand.Val[0] != '-' {
			return string(operand.Val)
		}
	}
	text := strings.TrimLeft(source.InputExpression, ", \t\r\n") // The library includes a preceding comma that follows a space.
	if text == "" {
		text = ast.String(source.Expr)
	}
	return parse.RestoreQuerySyntax(text)
}

// findItemByPosition returns nil unless source is an unsigned integer literal.
func (block *Block) findItemByPosition(source ast.Expr) (*scalar.Expr, error) {
	literal, isLiteral := parse.StripParentheses(source).(*ast.SQLVal)
	if !isLiteral || literal.Type != ast.IntVal || literal.Val[0] == '-' {
		return nil, nil
	}
	position, _ := strconv.Atoi(string(literal.Val))
	if position < 1 || position > len(block.items) {
		return nil, newUnknownColumnError(ast.NewColName(string(literal.Val)), block.clause)
	}
	return block.referToItem(&block.items[position-1])
}

// bindKey binds an element of GROUP BY or ORDER BY. A name of the select list takes precedence over a column in
// ORDER BY, and in GROUP BY only if the column is ambiguous.
func (block *Block) bindKey(source ast.Expr) (*scalar.Expr, error) {
	value, err := block.findItemByPosition(source)
	if name, isColumn := parse.StripParentheses(source).(*ast.ColName); isColumn {
		if column, _ := block.visible.findColumn(name, block.clause); column == nil || block.clause == clauseOrder {
			value, err = block.findItem(name)
		}
		if block.clause == clauseGroup {
			block.binder.recorder.recordGroupKey(name, value, block.items)
		}
	}
	if value != nil || err != nil {
		return value, err
	}
	return block.BindExpression(source)
}

func (block *Block) bindOrderAndLimit(order ast.OrderBy, limit *ast.Limit, countsAllRows bool) (err error) {
	if err := checkListLength(len(order)); err != nil {
		return err
	}
	block.clause = clauseOrder
	for _, element := range order {
		value, err := block.bindKey(element.Expr)
		if err != nil {
			return err
		}
		block.order = append(block.order, plan.SortKey{Value: value, IsDescending: element.Direction == ast.DescScr})
	}
	block.limit, err = block.binder.bindLimit(limit, countsAllRows)
	return err
}
