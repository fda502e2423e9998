package lower

import (
	"cmp"
	"fmt"
	"strconv"

	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Input is a value that the origin computes for each execution.
type Input struct {
	Source *scalar.Expr
	// column is set if the value is assigned to it as it is.
	column *table.Column
	// adapt, unless nil, converts a value that is not NULL, and reports whether the translation holds for it.
	adapt func(table.Value) (table.Value, bool)
}

// Inputs are the values of the expr.OpParameter slots.
type Inputs []Input

// AppendValues appends the values for expr.Evaluator.Parameters. After an error, reset ctx and evaluate the
// original expressions: they may not need the value that failed.
func (inputs Inputs) AppendValues(ctx *scalar.Context, values []table.Value) ([]table.Value, error) {
	for index := range inputs {
		value, err := inputs[index].evaluate(ctx)
		value = ctx.RetainValue(&inputs[index], value)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return values, nil
}

func (input *Input) evaluate(ctx *scalar.Context) (table.Value, error) {
	if input.column != nil {
		return scalar.EvaluateAssignment(ctx, input.column, input.Source)
	}
	value, isValid := input.Source.EvaluateOperand(ctx), true
	if input.adapt != nil && !value.IsNull() {
		value, isValid = input.adapt(value)
	}
	if !isValid || value.Kind() == table.KindDecimal && !expr.IsWithinDecimalLimits(value) {
		return value, fmt.Errorf("%w: it has the operand %v", ErrUnsupported, value)
	}
	return value, ctx.Err()
}

func (lowering *Lowering) addInput(input Input) expr.Node {
	lowering.Inputs = append(lowering.Inputs, input)
	return expr.Node{Operator: expr.OpParameter, Slot: len(lowering.Inputs) - 1}
}

const maxFloatDigits = scalar.MaxDoubleDigits

// exceedsFloatDigits reports whether a value of an exact operand, written with scale fraction digits, can have more
// than maxFloatDigits digits.
func exceedsFloatDigits(operand *scalar.Expr, scale uint8) bool {
	return operand.Type.CountCharacters()-int(operand.Type.Scale)+int(scale) > maxFloatDigits
}

// addFloatInput adds a row-independent operand as the decimal that its DOUBLE prints as. That must have at most
// maxScale fraction digits, and at most maxFloatDigits digits when it is extended to minScale.
func (lowering *Lowering) addFloatInput(node *scalar.Expr, minScale, maxScale uint8) expr.Node {
	return lowering.addInput(Input{Source: scalar.Convert(node, scalar.DoubleType), adapt: func(number table.Value) (table.Value, bool) {
		return convertShortFloat(number, minScale, maxScale)
	}})
}

func convertShortFloat(number table.Value, minScale, maxScale uint8) (_ table.Value, isValid bool) {
	decimal, err := table.ParseDecimal(strconv.FormatFloat(number.Float64(), 'f', -1, 64))
	return decimal, err == nil && decimal.Scale() <= maxScale && decimal.Rescale(max(decimal.Scale(), minScale)).FitsPrecision(maxFloatDigits)
}

// limitToFloatDigits makes replay fail with an overflow if a number with scale fraction digits has more than maxFloatDigits digits.
func (lowering *Lowering) limitToFloatDigits(number expr.Node, scale uint8) expr.Node {
	if scale > maxFloatDigits {
		return lowering.refuse("floating-point arithmetic on %d fraction digits", scale)
	}
	return newDecimalCast(number, maxFloatDigits, scale)
}

// lowerAsExact translates floating-point sums and products of numbers that have at most scale fraction digits.
// JavaScript drivers send every number as a DOUBLE. The exact result equals the floating-point one rounded to scale
// only up to maxFloatDigits digits, so each operand and result is limited to those.
func (lowering *Lowering) lowerAsExact(node *scalar.Expr, scale uint8) expr.Node {
	switch {
	case node.IsRowIndependent():
		return lowering.addFloatInput(node, scale, scale)
	case isExactOrCode(&node.Type.Type) && node.GetOperandScale() <= scale:
		if exceedsFloatDigits(node, scale) {
			return lowering.limitToFloatDigits(lowering.lowerValue(node), scale)
		}
		return lowering.lowerValue(node)
	case node.Op == scalar.OpConvert && node.Type.Kind == table.TypeDouble:
		return lowering.lowerAsExact(node.Args[0], scale)
	case node.Op == scalar.OpAdd || node.Op == scalar.OpSubtract:
		sum := expr.NewOperation(node.Op.GetExactOperator(), lowering.lowerOperandAsExact(node, node.Args[0], scale), lowering.lowerOperandAsExact(node, node.Args[1], scale))
		return lowering.limitResult(node, sum, scale)
	case node.Op == scalar.OpMultiply:
		number, integer := node.Args[0], node.Args[1]
		if number.UnwrapWholeDouble() != number {
			number, integer = integer, number
		}
		product := expr.NewOperation(expr.OpMultiply, lowering.lowerOperandAsExact(node, number, scale), lowering.lowerOperandAsExact(node, integer, 0))
		return lowering.limitResult(node, product, scale)
	}
	return lowering.refuse("floating-point arithmetic")
}
