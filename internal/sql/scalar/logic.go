package scalar

import "github.com/vinterhall/vinterdb/proof/table"

// IsTrue reports whether the expression is neither zero nor NULL.
func (node *Expr) IsTrue(ctx *Context) bool { return node.isTrueValue(ctx, node.EvaluateOperand(ctx)) }

func (node *Expr) isTrueValue(ctx *Context, value table.Value) bool {
	if value.Kind() <= table.KindDecimal {
		return value.Int() != 0
	} else if node.Type.Kind == table.TypeJSON {
		return node.Type.Compare(value, table.NewString("0")) != 0
	}
	return ctx.convertToFloat(value, &node.Type) != 0
}

// NewAnd returns the conjunction of conditions. It is TRUE for none, and the condition itself for one.
func NewAnd(conditions ...*Expr) *Expr { return newConnective(OpAnd, conditions) }

// NewOr returns the disjunction of conditions. It is FALSE for none, and the condition itself for one.
func NewOr(conditions ...*Expr) *Expr { return newConnective(OpOr, conditions) }

func newConnective(op Op, conditions []*Expr) *Expr {
	switch len(conditions) {
	case 0:
		return newBoolean(op == OpAnd)
	case 1:
		return conditions[0]
	}
	operands := make([]*Expr, 0, len(conditions))
	for _, condition := range conditions {
		if condition.Op == op {
			operands = append(operands, condition.Args...)
		} else {
			operands = append(operands, condition)
		}
	}
	node := Expr{Op: op, Type: BooleanType, Args: operands, compute: evaluateConnective}
	if op == OpOr && len(operands) > maxScannedDisjunctCount {
		node.compute = evaluateLongDisjunction
	}
	return newStrictNode(node)
}

func evaluateConnective(ctx *Context, node *Expr) table.Value {
	decidingTruth := node.Op == OpOr
	result := table.NewBool(!decidingTruth)
	for _, operand := range node.Args {
		if value := operand.EvaluateOperand(ctx); value.IsNull() {
			result = null
		} else if operand.isTrueValue(ctx, value) == decidingTruth {
			return table.NewBool(decidingTruth)
		}
	}
	return result
}

// NewNot negates a condition.
func NewNot(condition *Expr) *Expr {
	return newStrictNode(Expr{Op: OpNot, Type: BooleanType, Args: []*Expr{condition}, compute: func(ctx *Context, node *Expr) table.Value {
		value := node.Args[0].EvaluateOperand(ctx)
		if value.IsNull() {
			return null
		}
		return table.NewBool(!node.Args[0].isTrueValue(ctx, value))
	}})
}

// NewIsNull tests whether a value is NULL.
func NewIsNull(operand *Expr) *Expr {
	return newNode(Expr{Op: OpIsNull, Type: BooleanType, Args: []*Expr{operand}, compute: func(ctx *Context, node *Expr) table.Value {
		return table.NewBool(node.Args[0].EvaluateOperand(ctx).IsNull())
	}})
}
