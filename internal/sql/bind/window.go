package bind

import (
	"slices"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// maxWindowCount is MySQL's limit on the windows of a block.
const maxWindowCount = 127

// windowing holds a block's window functions.
type windowing struct {
	namedWindows ast.Window
	// windows have no inputs until addWindows. Calls with equal partitioning and order share one.
	windows     []*plan.Window
	windowSlots plan.SlotSet

	isInWindowCall bool
}

// windowFunctions has the functions that are not also aggregate functions.
var windowFunctions = map[string]struct {
	function                           plan.WindowFunction
	minArgumentCount, maxArgumentCount int
}{
	"row_number":   {plan.WindowRowNumber, 0, 0},
	"rank":         {plan.WindowRank, 0, 0},
	"dense_rank":   {plan.WindowDenseRank, 0, 0},
	"percent_rank": {plan.WindowPercentRank, 0, 0},
	"cume_dist":    {plan.WindowCumulativeDistribution, 0, 0},
	"ntile":        {plan.WindowNtile, 1, 1},
	"lag":          {plan.WindowLag, 1, 3},
	"lead":         {plan.WindowLead, 1, 3},
	"first_value":  {plan.WindowNthValue, 1, 1},
	"nth_value":    {plan.WindowNthValue, 2, 2},
	"last_value":   {plan.WindowLastValue, 1, 1},
}

func (block *Block) bindWindowCall(expression ast.Expr) (*scalar.Expr, error) {
	source := expression.(*ast.FuncExpr)
	if !block.allowsAggregate() || block.clause == clauseHaving || block.isInWindowCall {
		return nil, sqlerror.NewError(sqlerror.CodeInvalidWindowUse, "You cannot use the window function '%s' in this context", source.Name.Lowered())
	}
	block.isInWindowCall = true
	defer func() { block.isInWindowCall = false }()
	call, resultType, err := block.bindWindowFunction(source)
	if err != nil {
		return nil, err
	}
	definition, err := block.resolveWindow(ast.WindowDef(*source.Over), 0)
	if err != nil {
		return nil, err
	}
	window, err := block.findOrAddWindow(definition)
	if err != nil {
		return nil, err
	}
	call.Start, call.End, err = block.bindFrame(definition.Frame, window.Order)
	if err != nil {
		return nil, err
	}
	call.Slot = block.binder.allocateSlots(block, 1)
	window.Calls = append(window.Calls, call)
	block.windowSlots.Add(call.Slot)
	column := scalar.NewColumn(call.Slot, resultType.WithoutBoolean())
	if call.Aggregate != nil {
		column = call.Aggregate.NewResultColumn(call.Slot)
	}
	column.Type = column.Type.WithoutDisplayWidth()
	return scalar.ConvertMembersToText(column), checkListLength(len(window.Calls))
}

func (block *Block) bindWindowFunction(source *ast.FuncExpr) (call plan.WindowCall, resultType scalar.Type, err error) {
	name := source.Name.Lowered()
	signature, isWindowFunction := windowFunctions[name]
	if !isWindowFunction {
		if source.Distinct {
			return call, resultType, sqlerror.NewNotSupportedError("DISTINCT in a window function")
		}
		aggregate, err := block.binder.scalar.BindAggregate(source)
		if err != nil {
			return call, resultType, err
		}
		return plan.WindowCall{Function: plan.WindowAggregate, Aggregate: aggregate}, aggregate.Type, nil
	}
	if len(source.Exprs) < signature.minArgumentCount || len(source.Exprs) > signature.maxArgumentCount {
		return call, resultType, sqlerror.NewError(sqlerror.CodeSyntax, "Syntax error: %s cannot have %d arguments", name, len(source.Exprs))
	}
	arguments, err := block.bindArguments(source.Exprs)
	if err != nil {
		return call, resultType, err
	}
	call.Function, resultType = signature.function, scalar.UnsignedType
	switch call.Function {
	case plan.WindowPercentRank, plan.WindowCumulativeDistribution:
		resultType = scalar.DoubleType
	case plan.WindowNtile:
		call.Count = arguments[0]
	case plan.WindowLag, plan.WindowLead, plan.WindowNthValue, plan.WindowLastValue:
		resultType, err = setValueArguments(&call, arguments)
	}
	if call.Count != nil && !call.Count.IsRowIndependent() {
		err = sqlerror.NewError(sqlerror.CodeWrongArguments, "Incorrect arguments to %s: the count must be a constant", name)
	}
	return call, resultType, err
}

// setValueArguments takes the arguments (value, count, default), of which the last two are optional.
func setValueArguments(call *plan.WindowCall, arguments []*scalar.Expr) (resultType scalar.Type, err error) {
	call.Value, call.Count, resultType = arguments[0], scalar.NewLiteral(table.NewInt(1)), arguments[0].Type
	if len(arguments) > 1 {
		call.Count = arguments[1]
	}
	if len(arguments) < 3 {
		resultType.Nullable = true
		return resultType, nil
	}
	if resultType, err = scalar.UnifyTypes(resultType, arguments[2].Type); err == nil {
		call.Value, call.Default = scalar.Convert(call.Value, resultType), scalar.Convert(arguments[2], resultType)
	}
	return resultType, err
}

// resolveWindow returns definition with the parts that it inherits. depth is the number of windows that inherit from it.
func (block *Block) resolveWindow(definition ast.WindowDef, depth int) (ast.WindowDef, error) {
	name := definition.NameRef.String()
	if name == "" {
		return definition, nil
	}
	hasName := func(named *ast.WindowDef) bool { return isSameName(named.Name.String(), name) }
	index := slices.IndexFunc(block.namedWindows, hasName)
	switch {
	case index < 0:
		return definition, sqlerror.NewError(sqlerror.CodeUnknownWindow, "Window name '%s' is not defined", name)
	case slices.ContainsFunc(block.namedWindows[index+1:], hasName):
		return definition, sqlerror.NewError(sqlerror.CodeDuplicateWindow, "Window '%s' is defined twice", name)
	case depth > maxWindowCount:
		return definition, sqlerror.NewError(sqlerror.CodeCircularWindow, "There is a circularity in the window dependency graph")
	}
	base, err := block.resolveWindow(*block.namedWindows[index], depth+1)
	// OVER w is the window w itself, so it may have a frame.
	isPlainReference := depth == 0 && len(definition.OrderBy) == 0 && definition.Frame == nil
	switch {
	case err != nil:
	case len(definition.PartitionBy) > 0:
		err = sqlerror.NewError(sqlerror.CodeInheritedWindowPartition, "A window that depends on '%s' cannot define partitioning", name)
	case base.Frame != nil && !isPlainReference:
		err = sqlerror.NewError(sqlerror.CodeInheritedWindowFrame, "Window '%s' has a frame definition, so it cannot be referenced by another window", name)
	case len(definition.OrderBy) > 0 && len(base.OrderBy) > 0:
		err = sqlerror.NewError(sqlerror.CodeInheritedWindowOrder, "A window cannot inherit '%s', because both contain an ORDER BY clause", name)
	case !isPlainReference:
		base.OrderBy, base.Frame = slices.Concat(base.OrderBy, definition.OrderBy), definition.Frame
	}
	return base, err
}

func (block *Block) findOrAddWindow(definition ast.WindowDef) (*plan.Window, error) {
	var elements ast.OrderBy
	for _, source := range definition.PartitionBy {
		elements = append(elements, &ast.Order{Expr: source})
	}
	var keys []plan.SortKey
	for _, element := range append(elements, definition.OrderBy...) {
		if literal, isLiteral := element.Expr.(*ast.SQLVal); isLiteral && literal.Type == ast.IntVal && literal.Val[0] != '-' {
			return nil, sqlerror.NewError(sqlerror.CodeWindowPosition, "The position %s in a window's ORDER BY or PARTITION BY is not supported; use an expression", literal.Val)
		}
		value, err := block.BindExpression(element.Expr)
		if err != nil {
			return nil, err
		}
		keys = append(keys, plan.SortKey{Value: value, IsDescending: element.Direction == ast.DescScr})
	}
	window := &plan.Window{PartitionKeys: keys[:len(definition.PartitionBy)], Order: keys[len(definition.PartitionBy):]}
	isSameKey := func(left, right plan.SortKey) bool {
		return left.IsDescending == right.IsDescending && scalar.Equal(left.Value, right.Value)
	}
	for _, existing := range block.windows {
		if slices.EqualFunc(existing.PartitionKeys, window.PartitionKeys, isSameKey) && slices.EqualFunc(existing.Order, window.Order, isSameKey) {
			return existing, nil
		}
	}
	if len(block.windows) == maxWindowCount {
		return nil, sqlerror.NewError(sqlerror.CodeTooManyWindows, "A SELECT has more than %d windows", maxWindowCount)
	}
	block.windows = append(block.windows, window)
	return window, nil
}

func (block *Block) addWindows(node plan.Node) plan.Node {
	for _, window := range block.windows {
		window.Input, node = node, window
	}
	return node
}
