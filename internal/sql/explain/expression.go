package explain

import (
	"cmp"
	"fmt"
	"strconv"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Longer lists, expressions and values are abbreviated.
const maxListLength, maxNodeCount, maxValueLength = 12, 64, 64

var infixOperators = map[scalar.Op]string{
	scalar.OpAnd: "AND", scalar.OpOr: "OR", scalar.OpEqual: "=", scalar.OpNotEqual: "<>", scalar.OpNullSafeEqual: "<=>", scalar.OpLike: "LIKE",
	scalar.OpLess: "<", scalar.OpLessOrEqual: "<=", scalar.OpGreater: ">", scalar.OpGreaterOrEqual: ">=",
	scalar.OpAdd: "+", scalar.OpSubtract: "-", scalar.OpMultiply: "*", scalar.OpDivide: "/", scalar.OpIntegerDivide: "DIV", scalar.OpModulo: "%",
}

// callNames has the operators that are printed like functions.
var callNames = map[scalar.Op]string{
	scalar.OpNot: "not", scalar.OpIsNull: "isnull", scalar.OpIn: "in", scalar.OpBetween: "between", scalar.OpNegate: "-",
	scalar.OpCase: "case", scalar.OpCoalesce: "coalesce", scalar.OpLet: "let", scalar.OpShared: "shared",
}

// formatExpression returns an empty string for nil.
func (printer *printer) formatExpression(expression *scalar.Expr) string {
	if expression == nil {
		return ""
	}
	remainingCount := maxNodeCount
	return printer.formatOperand(expression, expression.Op == scalar.OpOr, &remainingCount)
}

func (printer *printer) formatOperand(node *scalar.Expr, needsParentheses bool, remainingCount *int) string {
	*remainingCount--
	formatArgument := func(argument *scalar.Expr) string {
		return printer.formatOperand(argument, infixOperators[node.Op] != "", remainingCount)
	}
	switch subquery := plan.GetSubquery(node); {
	case *remainingCount < 0:
		return "..."
	case node.Op == scalar.OpColumn:
		return printer.formatSlot(node.Index)
	case plan.GetSealedColumn(node) != nil:
		return node.Name + "(" + printer.formatSlot(node.Args[0].Index) + ")"
	case node.Op == scalar.OpConstant:
		return formatValue(node.Type, node.Value)
	case node.Op == scalar.OpParameter:
		parameter := printer.parameters[node.Index]
		return formatValue(parameter.GetType(), parameter.Value)
	case subquery != nil:
		operands := formatList(node.Args[:len(subquery.OperandSlots)], ", ", formatArgument)
		prefix := [...]string{plan.SubqueryExists: "EXISTS ", plan.SubqueryAny: operands + chooseText(subquery.HashKeys != nil, " IN hashed ", " matches ANY ")}[subquery.Kind]
		return fmt.Sprintf("%s(subquery %d)", prefix, printer.getSubqueryNumber(subquery))
	case infixOperators[node.Op] != "":
		text := formatList(node.Args, " "+infixOperators[node.Op]+" ", formatArgument)
		return chooseText(needsParentheses, "("+text+")", text)
	default:
		return cmp.Or(callNames[node.Op], node.Name) + "(" + formatList(node.Args, ", ", formatArgument) + ")"
	}
}

func formatValue(valueType scalar.Type, value table.Value) string {
	if value.IsNull() || value.IsFloat() || value.IsExactNumber() && valueType.Members == nil {
		return value.String()
	}
	return parse.QuoteString(fmt.Sprintf("%.*s", maxValueLength, valueType.AppendPrintableText(nil, value)))
}

func (printer *printer) getSubqueryNumber(subquery *plan.Subquery) int {
	if printer.subqueryNumbers[subquery] == 0 {
		printer.subqueryNumbers[subquery] = len(printer.subqueryNumbers) + 1
	}
	return printer.subqueryNumbers[subquery]
}

func (printer *printer) formatSlot(slot int) string {
	return cmp.Or(printer.slotNames[slot], "#"+strconv.Itoa(slot))
}

func (printer *printer) formatSlots(slots []int) string {
	return formatList(slots, ", ", printer.formatSlot)
}

func (printer *printer) formatAggregate(call *scalar.Aggregate) string {
	return call.Name + "(" + chooseText(call.IsDistinct, "DISTINCT ", "") + cmp.Or(formatList(call.Args, ", ", printer.formatExpression), "*") + ")"
}

func (printer *printer) formatOrder(keys []plan.SortKey) string {
	return formatList(keys, ", ", func(key plan.SortKey) string {
		return printer.formatExpression(key.Value) + chooseText(key.IsDescending, " DESC", "")
	})
}
