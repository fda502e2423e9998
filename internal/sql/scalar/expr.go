// Package scalar is the typed expression tree of the SQL engine, with its binder, evaluator, conversions,
// functions and aggregates. It follows MySQL 8.4.
//
// Constructors derive each node's type and convert its operands, so evaluation makes no decision about types.
package scalar

import (
	"slices"

	"github.com/vinterhall/vinterdb/proof/table"
)

// Op identifies the nodes that the planner or package lower inspect. All others are OpCall.
type Op uint8

// The comments list the operands.
const (
	OpConstant  Op = iota
	OpColumn       // Context.Row[Index]
	OpParameter    // Context.Parameters[Index]
	OpRow          // (element...): only the constructors of comparisons accept it, and it cannot be evaluated
	OpAnd          // two or more conditions, none of them an OpAnd
	OpOr           // likewise
	OpNot
	OpIsNull
	OpEqual
	OpNotEqual
	OpLess
	OpLessOrEqual
	OpGreater
	OpGreaterOrEqual
	OpNullSafeEqual
	OpIn      // (value, candidate...)
	OpBetween // (value, low, high)
	OpLike    // (text, pattern), with a backslash as the escape character
	OpAdd
	OpSubtract
	OpMultiply
	OpDivide
	OpIntegerDivide
	OpModulo
	OpNegate
	OpCase // (condition, result)..., else result
	OpCoalesce
	OpConvert // the operand converted to the node's type
	OpLet     // (operand..., body): evaluates each operand once for the body's OpShared nodes
	OpShared  // operand number Index of the OpLet whose body contains it
	OpCall
)

// Stability says what a node's value depends on besides its operands.
type Stability uint8

// Each level includes those before it.
const (
	Immutable    Stability = iota
	PerStatement           // a parameter or a setting
	PerRow                 // the current row
	Volatile               // each evaluation has its own result or an effect
)

// Expr is a node of an expression tree. It is immutable, so plans and goroutines can share it.
type Expr struct {
	Op    Op
	Type  Type
	Args  []*Expr
	Index int
	// Value belongs to an OpConstant.
	Value table.Value
	// Name is the name of an OpCall, or the symbol of an arithmetic operator.
	Name string
	// Data holds further attributes. Its type must be comparable.
	Data any

	// compute returns the node's value. evaluate is compute, or a function that caches its result.
	compute, evaluate evaluateFunc
	comparator        Comparator
	// guardScale, unless 0, is the scale of a DECIMAL that has more digits than its type. As in MySQL, those
	// digits of a quotient take part in further arithmetic and in comparisons.
	guardScale uint8
	// ownStability describes the node, and stability the whole subtree.
	ownStability, stability Stability
	// isExternal marks a node of NewCall, and hasExternal a subtree that contains one.
	isExternal, hasExternal bool
	// isLocalClock marks NOW() and its synonyms.
	isLocalClock bool
	// isColumnCall marks a node of NewColumnCall.
	isColumnCall bool
	nodeCount    int
}

type evaluateFunc = func(*Context, *Expr) table.Value

// null is the SQL value NULL.
var null table.Value

// Evaluate returns the expression's value. It may alias the row, a parameter or a constant. The value is
// meaningless once ctx.Err is set.
func (node *Expr) Evaluate(ctx *Context) table.Value {
	value := node.evaluate(ctx, node)
	if node.guardScale != 0 && !value.IsNull() {
		return value.Rescale(node.Type.Scale)
	}
	return value
}

// EvaluateOperand is Evaluate without the removal of guard digits.
func (node *Expr) EvaluateOperand(ctx *Context) table.Value { return node.evaluate(ctx, node) }

// GetOperandScale returns the number of fraction digits that an exact number has as an operand.
func (node *Expr) GetOperandScale() uint8 { return max(node.guardScale, node.Type.Scale) }

// newNode derives the attributes of a subtree. It takes ownership of node.Args.
func newNode(node Expr) *Expr {
	node.stability, node.hasExternal, node.nodeCount, node.evaluate = node.ownStability, node.isExternal, 1, node.compute
	for _, operand := range node.Args {
		node.stability = max(node.stability, operand.stability)
		node.hasExternal = node.hasExternal || operand.hasExternal
		node.nodeCount += operand.nodeCount
	}
	if node.IsRowIndependent() {
		if node.isExternal {
			node.evaluate = evaluateCached
		}
		return &node
	}
	for index, operand := range node.Args {
		if operand.IsRowIndependent() && len(operand.Args) > 0 && !operand.isExternal {
			cached := *operand
			cached.evaluate = evaluateCached
			node.Args[index] = &cached
		}
	}
	return &node
}

// newStrictNode returns a node that is NULL if an operand is.
func newStrictNode(node Expr) *Expr {
	node.Type.Nullable = node.Type.Nullable || hasNullable(node.Args)
	return newNode(node)
}

// newUnaryCall returns an OpCall that applies apply to an operand that is not NULL.
func newUnaryCall(name string, resultType Type, operand *Expr, apply func(*Context, *Expr, table.Value) table.Value) *Expr {
	return newStrictNode(Expr{Op: OpCall, Name: name, Type: resultType, Args: []*Expr{operand}, compute: func(ctx *Context, node *Expr) table.Value {
		value := node.Args[0].EvaluateOperand(ctx)
		if value.IsNull() {
			return null
		}
		return apply(ctx, node, value)
	}})
}

func hasNullable(operands []*Expr) bool {
	return slices.ContainsFunc(operands, func(operand *Expr) bool { return operand.Type.Nullable })
}

func mapOperands(operands []*Expr, convert func(*Expr) *Expr) []*Expr {
	converted := make([]*Expr, len(operands))
	for index, operand := range operands {
		converted[index] = convert(operand)
	}
	return converted
}

// NewConstant returns a node that yields value, which must be of valueType.
func NewConstant(value table.Value, valueType Type) *Expr {
	return newNode(Expr{Op: OpConstant, Type: valueType.WithNullable(value.IsNull()), Value: value, compute: evaluateConstant})
}

func evaluateConstant(_ *Context, node *Expr) table.Value { return node.Value }

// NewColumn returns a node that reads Context.Row[index].
func NewColumn(index int, valueType Type) *Expr {
	valueType.isHexadecimal = false
	return newNode(Expr{Op: OpColumn, Type: valueType, Index: index, ownStability: PerRow, compute: evaluateColumn})
}

// HasGuardDigits reports whether the node has more fraction digits as an operand than its type.
func (node *Expr) HasGuardDigits() bool { return node.guardScale > node.Type.Scale }

// ExposeGuardDigits returns the node with a type that includes its guard digits.
func (node *Expr) ExposeGuardDigits() *Expr {
	widened := node.Type
	widened.Scale = node.GetOperandScale()
	widened.Precision = min(widened.Precision+widened.Scale-node.Type.Scale, table.MaxDecimalPrecision)
	return Convert(node, widened)
}

// NewReference returns a column that behaves like the node if Context.Row[index] holds the value of ExposeGuardDigits.
func (node *Expr) NewReference(index int, isNullable bool) *Expr {
	column := NewColumn(index, node.Type.WithNullable(isNullable).WithoutBoolean())
	column.guardScale = node.guardScale
	return column
}

func evaluateColumn(ctx *Context, node *Expr) table.Value { return ctx.Row[node.Index] }

// NewRow returns a row of values, or the only element.
func NewRow(elements ...*Expr) *Expr {
	if len(elements) == 1 {
		return elements[0]
	}
	return newNode(Expr{Op: OpRow, Args: slices.Clone(elements), compute: func(ctx *Context, _ *Expr) table.Value {
		return ctx.Fail(newOperandCountError(1))
	}})
}

// Call describes a node that another package evaluates, such as a subquery or a variable.
type Call struct {
	Name string
	Type Type
	Args []*Expr
	// Data must be comparable. Calls with equal names, operands and data are Equal.
	Data any
	// GuardScale, unless 0, is the scale of a DECIMAL result that has guard digits.
	GuardScale uint8
	// Stability below PerRow makes a call with row-independent operands run once per execution.
	Stability Stability
	// Evaluate must read the operands from its node, because Rewrite replaces them.
	Evaluate func(*Context, *Expr) table.Value
}

// HasExternalCall reports whether the subtree has a node of NewCall.
func (node *Expr) HasExternalCall() bool { return node.hasExternal }

// NewCall returns the node that call describes.
func NewCall(call Call) *Expr {
	return newNode(Expr{
		Op: OpCall, Name: call.Name, Type: call.Type, Args: slices.Clone(call.Args), Data: call.Data, guardScale: call.GuardScale,
		ownStability: max(call.Stability, PerStatement), isExternal: true, compute: call.Evaluate,
	})
}
