package scalar

import (
	"slices"

	"github.com/vinterhall/vinterdb/proof/table"
)

var choiceFunctions = map[string]*function{
	"coalesce": {signature: "any...", bind: func(call *boundCall) (*Expr, error) { return NewCoalesce(call.args...) }},
	"ifnull":   {signature: "any any", bind: func(call *boundCall) (*Expr, error) { return NewCoalesce(call.args...) }},
	"if":       {signature: "any any any", bind: func(call *boundCall) (*Expr, error) { return NewCase(call.args[:1], call.args[1:]) }},
	"isnull":   {signature: "any", bind: func(call *boundCall) (*Expr, error) { return NewIsNull(call.args[0]), nil }},
	"nullif":   {signature: "any any", bind: bindNullIf},
	"greatest": {signature: "any any...", bind: bindExtremum},
	"least":    {signature: "any any...", bind: bindExtremum},
	"field":    {signature: "any any...", bind: bindField},
}

// newChoiceNode returns a node whose value is that of one of results.
func newChoiceNode(node Expr, results []*Expr) *Expr {
	for _, result := range results {
		node.guardScale = max(node.guardScale, result.guardScale)
	}
	return newNode(node)
}

// NewCoalesce returns the first operand that is not NULL.
func NewCoalesce(operands ...*Expr) (*Expr, error) {
	results, resultType, err := unifyResults(operands)
	if err != nil {
		return nil, err
	}
	resultType.Nullable = !slices.ContainsFunc(results, func(result *Expr) bool { return !result.Type.Nullable })
	return newChoiceNode(Expr{Op: OpCoalesce, Type: resultType, Args: results, compute: evaluateCoalesce}, results), nil
}

func evaluateCoalesce(ctx *Context, node *Expr) table.Value {
	for _, operand := range node.Args {
		if value := operand.EvaluateOperand(ctx); !value.IsNull() {
			return value
		}
	}
	return null
}

// NewCase returns the result of the first true condition. results has one more element, for ELSE.
func NewCase(conditions, results []*Expr) (*Expr, error) {
	results, resultType, err := unifyResults(results)
	if err != nil {
		return nil, err
	}
	var operands []*Expr
	for index, condition := range conditions {
		if condition.Type.Kind == table.TypeJSON {
			condition = toDouble(condition) // Here false is false. In WHERE, MySQL takes every JSON value but 0 as true.
		}
		operands = append(operands, condition, results[index])
	}
	operands = append(operands, results[len(conditions)])
	return newChoiceNode(Expr{Op: OpCase, Type: resultType, Args: operands, compute: evaluateCase}, results), nil
}

// newSimpleCase returns the result of the first candidate that equals value. results has one more element, for ELSE.
func (binder *Binder) newSimpleCase(value *Expr, candidates, results []*Expr) (*Expr, error) {
	return shareOperands([]*Expr{value}, func(shared []*Expr) (_ *Expr, err error) {
		conditions := make([]*Expr, len(candidates))
		for index, candidate := range candidates {
			pair := mapOperands(convertJSONOperands(shared[0], candidate), func(operand *Expr) *Expr {
				if operand.Type.Kind == table.TypeYear {
					return toNumber(operand) // Unlike =, CASE does not read 24 as the year 2024.
				}
				return operand
			})
			// Unlike =, CASE does not make a DOUBLE constant exact.
			if conditions[index], err = binder.expandLocalComparisons(compareValues(OpEqual, unwrapWholeDoubles(pair))); err != nil {
				return nil, err
			}
		}
		return NewCase(conditions, results)
	})
}

func evaluateCase(ctx *Context, node *Expr) table.Value {
	operands := node.Args
	for ; len(operands) > 1; operands = operands[2:] {
		if operands[0].IsTrue(ctx) {
			return operands[1].EvaluateOperand(ctx)
		}
	}
	return operands[0].EvaluateOperand(ctx)
}

func bindNullIf(call *boundCall) (*Expr, error) {
	return shareOperands(call.args[:1], func(shared []*Expr) (*Expr, error) {
		isEqual, err := call.binder.expandLocalComparisons(NewComparison(OpEqual, shared[0], call.args[1]))
		if err != nil {
			return nil, err
		}
		return NewCase([]*Expr{isEqual}, []*Expr{NewLiteral(null), shared[0]})
	})
}

func bindExtremum(call *boundCall) (*Expr, error) {
	operands := call.binder.convertDecimalStrings(call.args)
	families := collectFamilies(operands)
	if families&familyDatetime != 0 && !families.isWithin(familyTemporal) {
		return bindMixedDateExtremum(call)
	} else if families&familyJSON != 0 {
		operands = mapOperands(operands, toString)
	}
	operands, resultType, err := unifyResults(operands)
	if err != nil {
		return nil, err
	}
	node := Expr{Op: OpCall, Name: call.name, Type: resultType, Args: operands, Index: -1, compute: evaluateExtremum}
	node.comparator = Comparator{domain: resultType.getFamily(), Collation: resultType.Collation}
	if call.name == "greatest" {
		node.Index = 1
		if resultType.isIn(familyString) {
			slices.Reverse(node.Args) // Among equal strings, MySQL's GREATEST returns the last and LEAST the first.
		}
	}
	return newChoiceNode(node, operands), nil
}

// bindMixedDateExtremum compares dates with other types as dates. The result is text.
func bindMixedDateExtremum(call *boundCall) (*Expr, error) {
	target := dateType
	for _, operand := range call.args {
		if operand.Type.isIn(familyTemporal) && operand.Type.Kind != table.TypeDate {
			target = newTemporalType(table.TypeDatetime, max(target.Scale, operand.Type.Scale))
		}
	}
	call.args = mapOperands(call.args, func(operand *Expr) *Expr {
		if target.Kind == table.TypeDate {
			return Convert(operand, target)
		}
		return Convert(operand, newTemporalType(table.TypeDatetime, call.binder.countFractionDigits(operand)))
	})
	extremum, err := bindExtremum(call)
	if err != nil {
		return nil, err
	}
	return toString(extremum), nil
}

// evaluateExtremum keeps the operand whose order relative to the others is node.Index.
func evaluateExtremum(ctx *Context, node *Expr) table.Value {
	result := null
	for _, operand := range node.Args {
		value := ctx.evaluateHolding(result, operand)
		if value.IsNull() {
			return null
		} else if result.IsNull() || node.comparator.Compare(value, result) == node.Index {
			result = value
		}
	}
	return result
}

func bindField(call *boundCall) (*Expr, error) {
	call.args = convertJSONOperands(call.args...)
	domain := collectFamilies(call.args)
	if domain.isWithin(familyExact) {
		domain = familyExact
	} else if domain != familyString {
		domain = familyFloat
	}
	node, err := newComparisonNode(Expr{Op: OpCall, Name: call.name, Type: IntegerType, Args: call.args, compute: evaluateField}, domain)
	if err == nil {
		node.Type.Nullable = false
	}
	return node, err
}

func evaluateField(ctx *Context, node *Expr) table.Value {
	value := node.Args[0].EvaluateOperand(ctx)
	return table.NewInt(1 + int64(slices.IndexFunc(node.Args[1:], func(candidate *Expr) bool {
		return !value.IsNull() && node.comparator.Compare(value, ctx.evaluateHolding(value, candidate)) == 0
	})))
}
