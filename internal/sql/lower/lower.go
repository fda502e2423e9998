// Package lower translates typed expressions into the subset that replay evaluates, package expr.
//
// It refuses what replay would not evaluate with the same result, such as floating-point arithmetic or a
// conversion that can raise a warning. Any part that does not depend on the row is evaluated at the origin.
package lower

import (
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ErrUnsupported is wrapped by every error about an expression that replay cannot evaluate.
var ErrUnsupported = errors.New("unsupported expression")

// Lowering translates the expressions of one statement.
type Lowering struct {
	// ResolveColumn returns the node for a scalar.OpColumn, or false if replay cannot read that column.
	ResolveColumn func(index int) (expr.Node, bool)
	// Inputs has one element for each expr.OpParameter slot of the translated expressions.
	Inputs Inputs

	// isCheck allows a division by zero to be NULL instead of an error.
	isCheck bool
	// isPolicy allows an equality of JSON columns, which compares their stored text.
	isPolicy bool
	// omitsRedundantLimits applies limitToFloatDigits only where the exact result could otherwise differ from a query's.
	omitsRedundantLimits bool
	// checkCondition is the whole condition of a check.
	checkCondition *scalar.Expr
	// shared holds the operands of the innermost scalar.OpLet.
	shared []*scalar.Expr
	// remainingNodeCount bounds the translation, which repeats shared operands.
	remainingNodeCount int
	// err is the first error of the current expression.
	err error
}

// LowerCondition translates a condition.
func (lowering *Lowering) LowerCondition(condition *scalar.Expr) (expr.Node, error) {
	return lowering.run(func() expr.Node { return lowering.lowerCondition(condition) })
}

// LowerAssignment translates the value for a column. table.Column.Convert completes the assignment.
func (lowering *Lowering) LowerAssignment(column *table.Column, value *scalar.Expr) (expr.Node, error) {
	return lowering.run(func() expr.Node {
		switch source, target := &value.Type.Type, &column.Type; {
		case value.IsRowIndependent():
			return lowering.addInput(Input{Source: value, column: column})
		case isExact(target) && isFloat(source):
			return lowering.lowerAsExact(value, target.Scale)
		case isExact(target) && isExact(source) && target.Unsigned && value.GetOperandScale() > target.Scale:
			// Subtracting 1 from a negative number keeps the column from rounding it to 0.
			number := lowering.lowerValue(value)
			return expr.NewOperation(expr.OpSubtract, number, expr.NewOperation(expr.OpLess, number, expr.NewConstant(table.NewInt(0))))
		case target.Kind == table.TypeDate && source.Scale > 0:
			return lowering.refuse("rounding %s to a second for a date", source)
		case isExact(target) && isExact(source), isString(target) && isString(source), isSameTemporal(source, target):
		case isString(target) && len(source.Members) > 0:
			value = scalar.Convert(value, scalar.TextType)
		case len(target.Members) > 0 && isString(source) && value.Op == scalar.OpConvert && value.Args[0].Type.Equal(target):
			value = value.Args[0] // The text of a member converts back to that member.
		case !source.Equal(target):
			return lowering.refuse("a conversion from %s to %s", source, target)
		}
		return lowering.lowerValue(value)
	})
}

func (lowering *Lowering) run(translate func() expr.Node) (expr.Node, error) {
	inputCount := len(lowering.Inputs)
	lowering.err, lowering.remainingNodeCount = nil, expr.MaxEncodedLength
	node := translate()
	lowering.remainingNodeCount = expr.MaxEncodedLength
	lowering.checkSize(&node, 1)
	if lowering.err != nil {
		lowering.Inputs = lowering.Inputs[:inputCount]
		return expr.Node{}, lowering.err
	}
	return node, nil
}

// countNode reports whether the translation may continue.
func (lowering *Lowering) countNode() bool {
	lowering.remainingNodeCount--
	if lowering.remainingNodeCount < 0 {
		lowering.refuse("more than %d operators", expr.MaxEncodedLength)
	}
	return lowering.err == nil
}

func (lowering *Lowering) checkSize(node *expr.Node, depth int) {
	if depth > expr.MaxDepth {
		lowering.refuse("more than %d levels of nesting", expr.MaxDepth)
	}
	for index := 0; index < len(node.Operands); index++ {
		if !lowering.countNode() {
			break
		}
		lowering.checkSize(&node.Operands[index], depth+1)
	}
}

func (lowering *Lowering) refuse(format string, arguments ...any) expr.Node {
	if lowering.err == nil {
		lowering.err = fmt.Errorf("%w: it needs %s", ErrUnsupported, fmt.Sprintf(format, arguments...))
	}
	return expr.NewConstant(table.Value{})
}

func isExact(valueType *table.Type) bool {
	return valueType.IsInteger() || valueType.Kind == table.TypeDecimal
}

// isExactOrCode includes the types that compare as unsigned integers.
func isExactOrCode(valueType *table.Type) bool {
	return isExact(valueType) || valueType.Kind == table.TypeYear || valueType.Kind == table.TypeBit
}

func isFloat(valueType *table.Type) bool {
	return valueType.Kind == table.TypeFloat || valueType.Kind == table.TypeDouble
}

func isString(valueType *table.Type) bool {
	return valueType.IsCharacterString() || valueType.IsBinaryString()
}

// isSameTemporal reports whether two types are temporal and count from the same origin.
func isSameTemporal(source, target *table.Type) bool {
	isSameZone := (source.Kind == table.TypeTimestamp) == (target.Kind == table.TypeTimestamp)
	return source.ValueKind() == target.ValueKind() && source.ValueKind() >= table.KindDatetime && isSameZone
}

func (lowering *Lowering) lowerCondition(condition *scalar.Expr) expr.Node {
	switch {
	case isExactOrCode(&condition.Type.Type):
		return lowering.lowerValue(condition)
	case condition.IsRowIndependent():
		return lowering.lowerValue(scalar.NewNot(scalar.NewNot(condition)))
	}
	return lowering.refuse("the truth value of a %s", condition.Type.Type)
}

func lowerEach(operator expr.Operator, operands []*scalar.Expr, lower func(*scalar.Expr) expr.Node) expr.Node {
	node := expr.Node{Operator: operator, Operands: make([]expr.Node, len(operands))}
	for index, operand := range operands {
		node.Operands[index] = lower(operand)
	}
	return node
}

var logicalOperators = map[scalar.Op]expr.Operator{scalar.OpAnd: expr.OpAnd, scalar.OpOr: expr.OpOr, scalar.OpNot: expr.OpNot}

func (lowering *Lowering) lowerValue(node *scalar.Expr) expr.Node {
	if !lowering.countNode() {
		return expr.NewConstant(table.Value{})
	} else if node.IsRowIndependent() {
		return lowering.addInput(Input{Source: node})
	}
	switch node.Op {
	case scalar.OpColumn:
		if column, isReadable := lowering.ResolveColumn(node.Index); isReadable {
			return column
		}
		return lowering.refuse("a column of another row")
	case scalar.OpAnd, scalar.OpOr, scalar.OpNot:
		return lowerEach(logicalOperators[node.Op], node.Args, lowering.lowerCondition)
	case scalar.OpIsNull:
		return lowerEach(expr.OpIsNull, node.Args, lowering.lowerValue)
	case scalar.OpCoalesce:
		return lowerEach(expr.OpCoalesce, node.Args, lowering.lowerValue)
	case scalar.OpCase:
		return lowering.lowerCase(node.Args)
	case scalar.OpAdd, scalar.OpSubtract, scalar.OpMultiply, scalar.OpDivide, scalar.OpIntegerDivide, scalar.OpModulo, scalar.OpNegate:
		return lowering.lowerArithmetic(node)
	case scalar.OpConvert:
		return lowering.lowerConversion(node.Args[0], &node.Type.Type)
	case scalar.OpLet:
		outer := lowering.shared
		defer func() { lowering.shared = outer }()
		lowering.shared = node.Args
		return lowering.lowerValue(node.Args[len(node.Args)-1])
	case scalar.OpShared:
		return lowering.lowerValue(lowering.shared[node.Index])
	case scalar.OpCall:
		return lowering.lowerCall(node)
	}
	return lowering.lowerComparison(node)
}

func (lowering *Lowering) lowerCase(operands []*scalar.Expr) expr.Node {
	var lowered []expr.Node
	for ; len(operands) > 1; operands = operands[2:] {
		lowered = append(lowered, lowering.lowerCondition(operands[0]), lowering.lowerValue(operands[1]))
	}
	return expr.NewOperation(expr.OpCase, append(lowered, lowering.lowerValue(operands[0]))...)
}
