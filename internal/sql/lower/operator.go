package lower

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

func (lowering *Lowering) lowerComparison(node *scalar.Expr) expr.Node {
	collation, lowerOperand := node.Comparator().Collation, lowering.lowerValue
	if node.Comparator().ComparesJSON() && (!lowering.isPolicy || !isJSONColumnEquality(node)) {
		return lowering.refuse("a comparison of JSON values") // Replay would compare their text.
	} else if node.Comparator().IsApproximate() {
		lowerOperand = lowering.chooseApproximateLowering(node)
	} else if index := slices.IndexFunc(node.Args, isMemberNumber); index >= 0 {
		// Names stay valid if ALTER TABLE renumbers the members.
		collation, lowerOperand = node.Args[index].Type.Collation, lowering.lowerMemberName
	}
	lowered := lowerEach(node.Op.GetComparisonOperator(), node.Args, lowerOperand)
	lowered.Collation = collation
	for index, operand := range node.Args {
		// The binder reverses these operands to choose among equal strings, which this comparison cannot distinguish.
		// Stored constraints have them in the order of the text.
		if operand.Op == scalar.OpCall && operand.Name == "greatest" && isString(&operand.Type.Type) &&
			lowered.Operands[index].Operator == expr.OpGreatest && lowered.Operands[index].Collation == collation {
			slices.Reverse(lowered.Operands[index].Operands)
		}
	}
	if node.Op != scalar.OpBetween {
		return lowered
	}
	value, low, high := lowered.Operands[0], lowered.Operands[1], lowered.Operands[2]
	return expr.NewOperation(expr.OpAnd,
		expr.Node{Operator: expr.OpGreaterOrEqual, Collation: collation, Operands: []expr.Node{value, low}},
		expr.Node{Operator: expr.OpLessOrEqual, Collation: collation, Operands: []expr.Node{value, high}})
}

// isJSONColumnEquality reports whether node is =, <> or <=> of two JSON columns.
func isJSONColumnEquality(node *scalar.Expr) bool {
	isJSONColumn := func(operand *scalar.Expr) bool {
		return operand.Op == scalar.OpColumn && operand.Type.Kind == table.TypeJSON
	}
	testsEquality := node.Op == scalar.OpEqual || node.Op == scalar.OpNotEqual || node.Op == scalar.OpNullSafeEqual
	return testsEquality && isJSONColumn(node.Args[0]) && isJSONColumn(node.Args[1])
}

func isMemberNumber(operand *scalar.Expr) bool { return operand.Name == scalar.NameMemberNumber }

func (lowering *Lowering) lowerMemberName(operand *scalar.Expr) expr.Node {
	if isMemberNumber(operand) {
		return lowering.lowerValue(operand.Args[0])
	}
	return lowering.lowerValue(scalar.Convert(operand, scalar.TextType))
}

// chooseApproximateLowering makes the operands of a comparison all floats or all exact, as replay requires.
func (lowering *Lowering) chooseApproximateLowering(comparison *scalar.Expr) func(*scalar.Expr) expr.Node {
	// wideScale is the scale of an operand that can differ from a constant and still convert to the same DOUBLE.
	readsFloat, rowOperandCount, wideScale := false, 0, uint8(0)
	var rowOperand *scalar.Expr
	for _, operand := range comparison.Args {
		if operand.IsRowIndependent() {
			continue
		}
		rowOperand, rowOperandCount = operand, rowOperandCount+1
		if scale := operand.GetOperandScale(); exceedsFloatDigits(operand, scale) {
			wideScale = max(wideScale, scale)
		}
		operand.Walk(func(node *scalar.Expr) bool {
			readsFloat = readsFloat || (node.Op == scalar.OpColumn || node.Op == scalar.OpShared) && isFloat(&node.Type.Type)
			return isFloat(&node.Type.Type)
		})
	}
	return func(operand *scalar.Expr) expr.Node {
		switch {
		case readsFloat && isFloat(&operand.Type.Type):
			return lowering.lowerValue(operand)
		case readsFloat:
			return lowering.lowerValue(scalar.Convert(operand, scalar.DoubleType))
		case operand.IsRowIndependent():
			if rowOperandCount == 1 && isExact(&rowOperand.Type.Type) {
				return lowering.addFloatBound(operand, wideScale, rowOperand.GetOperandScale(), chooseBoundDirection(comparison, operand))
			}
			return lowering.addFloatInput(operand, wideScale, maxFloatDigits)
		case rowOperandCount == 1 && isExactOrCode(&operand.Type.Type):
			return lowering.lowerValue(operand)
		}
		return lowering.lowerOperandAsExact(comparison, operand, operand.GetOperandScale()) // A DOUBLE has scale 0: only integers add up without an error.
	}
}

func (lowering *Lowering) lowerArithmetic(node *scalar.Expr) expr.Node {
	switch {
	case !isExact(&node.Type.Type):
		return lowering.refuse("floating-point arithmetic")
	case node.Op == scalar.OpNegate:
		return lowerEach(expr.OpNegate, node.Args, lowering.lowerValue)
	case node.Op < scalar.OpDivide:
		return lowerEach(node.Op.GetExactOperator(), node.Args, lowering.lowerValue)
	}
	dividend := lowering.lowerValue(node.Args[0])
	divisor := lowering.lowerDivisor(dividend, node.Args[1])
	if node.Op != scalar.OpDivide {
		return expr.NewOperation(node.Op.GetExactOperator(), dividend, divisor)
	}
	scale := node.GetOperandScale()
	if scale+node.Args[1].GetOperandScale() >= table.MaxDecimalScale {
		return lowering.refuse("a division with over %d fraction digits", table.MaxDecimalScale)
	}
	// MySQL truncates a quotient, and expr.OpDivide rounds it. Without the remainder of the truncation, it is exact.
	step := expr.NewOperation(expr.OpMultiply, divisor, expr.NewConstant(table.NewDecimal(1, scale)))
	multiple := expr.NewOperation(expr.OpSubtract, dividend, expr.NewOperation(expr.OpModulo, dividend, step))
	return newDecimalCast(expr.NewOperation(expr.OpDivide, multiple, divisor), table.MaxDecimalPrecision, scale)
}

// lowerDivisor excludes zero in a write, where it is an error unless dividend is NULL. In replay the result is NULL.
func (lowering *Lowering) lowerDivisor(dividend expr.Node, divisor *scalar.Expr) expr.Node {
	switch {
	case lowering.isCheck:
		return lowering.lowerValue(divisor)
	case divisor.IsRowIndependent():
		return lowering.addInput(Input{Source: divisor, adapt: func(number table.Value) (table.Value, bool) { return number, number.Sign() != 0 }})
	}
	// A cast that always overflows makes the write fail.
	lowered, overflow := lowering.lowerValue(divisor), newDecimalCast(expr.NewConstant(table.NewInt(10)), 1, 0)
	isDefined := expr.NewOperation(expr.OpOr, lowered, expr.NewOperation(expr.OpIsNull, dividend))
	return expr.NewOperation(expr.OpCase, expr.NewOperation(expr.OpNot, isDefined), overflow, lowered)
}

func newDecimalCast(operand expr.Node, precision, scale uint8) expr.Node {
	return expr.NewOperation(expr.OpCastDecimal, operand, expr.NewConstant(table.NewInt(int64(precision))), expr.NewConstant(table.NewInt(int64(scale))))
}

func (lowering *Lowering) lowerConversion(operand *scalar.Expr, target *table.Type) expr.Node {
	const maxSignedLength = len("999999999999999999")
	lowered, source := lowering.lowerValue(operand), &operand.Type.Type
	switch isInteger := isExactOrCode(source) && source.Kind != table.TypeDecimal; {
	case isExactOrCode(source) && target.Kind == table.TypeDecimal:
		return newDecimalCast(lowered, table.MaxDecimalPrecision, target.Scale)
	case isInteger && target.IsInteger() && source.ValueKind() == target.ValueKind(),
		isString(source) && isString(target),
		isSameTemporal(source, target) && source.Scale <= target.Scale && target.Kind != table.TypeDate,
		isFloat(source) && target.Kind == table.TypeDouble && lowering.isCheck: // There a float is only compared.
		return lowered
	case isInteger && target.ValueKind() == table.KindInt && operand.Type.CountCharacters() <= maxSignedLength:
		return expr.NewOperation(expr.OpNegate, expr.NewOperation(expr.OpNegate, lowered)) // A negation is signed.
	case len(source.Members) > 0 && isString(target) && lowered.Column != nil:
		return expr.NewOperation(expr.OpMemberName, lowered)
	case source.Kind == table.TypeEnum && isString(target) && lowered.Operator == expr.OpLookup:
		return newMemberChoice(lowered, source.Members)
	}
	return lowering.refuse("a conversion from %s to %s", source, target)
}

// newMemberChoice is expr.OpMemberName for the value of a lookup, whose type replay does not know.
func newMemberChoice(number expr.Node, members []string) expr.Node {
	var operands []expr.Node
	for index, member := range members {
		isMember := expr.NewOperation(expr.OpEqual, number, expr.NewConstant(table.NewInt(int64(index+1))))
		operands = append(operands, isMember, expr.NewConstant(table.NewString(member)))
	}
	return expr.NewOperation(expr.OpCase, append(operands, expr.NewConstant(table.Value{}))...)
}

var stringOperators = map[string]expr.Operator{
	"concat": expr.OpConcat, "length": expr.OpByteLength, "octet_length": expr.OpByteLength,
	"char_length": expr.OpCharacterLength, "character_length": expr.OpCharacterLength,
}

var extremumOperators = map[string]expr.Operator{"greatest": expr.OpGreatest, "least": expr.OpLeast}

func (lowering *Lowering) lowerCall(node *scalar.Expr) expr.Node {
	if len(node.Args) == 0 {
		return lowering.refuse("%s", node.Name)
	}
	switch name, first := node.Name, &node.Args[0].Type.Type; {
	case name == scalar.NameUnrounded, name == scalar.NameCollate:
		return lowering.lowerValue(node.Args[0])
	case stringOperators[name] == expr.OpCharacterLength && first.IsBinaryString():
		return lowerEach(expr.OpByteLength, node.Args, lowering.lowerValue)
	case stringOperators[name] != 0:
		return lowerEach(stringOperators[name], node.Args, lowering.lowerValue)
	case extremumOperators[name] != 0:
		lowered := lowerEach(extremumOperators[name], node.Args, lowering.lowerValue)
		lowered.Collation = node.Comparator().Collation
		return lowered
	case name == "trim" && node.Args[1].Value == table.NewString(" "):
		return lowerEach(expr.OpTrim, node.Args[:1], lowering.lowerValue)
	case name == "json_valid" && (first.IsCharacterString() || first.Kind == table.TypeJSON):
		return lowerEach(expr.OpIsValidJSON, node.Args, lowering.lowerValue)
	case name == "abs" && isExact(first):
		return lowerEach(expr.OpAbsolute, node.Args, lowering.lowerValue)
	case name == scalar.NameDecimalCast && isExactOrCode(first):
		return newDecimalCast(lowering.lowerValue(node.Args[0]), node.Type.Precision, node.Type.Scale)
	case name == "round" && isExact(first):
		return lowering.lowerRounding(node)
	}
	return lowering.refuse("%s of a %s", node.Name, node.Args[0].Type.Type)
}

func (lowering *Lowering) lowerRounding(node *scalar.Expr) expr.Node {
	digits := expr.NewConstant(table.NewInt(0))
	if len(node.Args) == 2 && !node.Args[1].IsRowIndependent() {
		return lowering.refuse("a variable number of digits in ROUND")
	} else if len(node.Args) == 2 {
		digits = lowering.addInput(Input{Source: node.Args[1], adapt: func(count table.Value) (table.Value, bool) {
			return table.NewInt(min(count.Int(), int64(node.Type.Scale))), count.Int() >= 0
		}})
	}
	return expr.NewOperation(expr.OpRound, lowering.lowerValue(node.Args[0]), digits)
}
