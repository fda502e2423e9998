package dml

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// threshold is a literal of a deferred expression that may be a business secret, such as the limit in
// unit_price <= 33.10. Every party can read the ledger, so the literal travels only if it reveals nothing:
// if it is zero, equals the row's value, or follows from the write.
type threshold struct {
	// input is the literal's index in Execution.inputs.
	input int
	// writtenInputs follow from the writes to the columns that the literal's expression reads or, if it reads another row, from any write.
	writtenInputs []int
	// comparedValue is nil, or the column that the literal is tested for equality with.
	comparedValue *expr.Node
}

// listWrittenInputs returns the inputs that are terms of an assigned value, like the 5 in quantity - 5.
func listWrittenInputs(node *expr.Node) (inputs []int) {
	switch node.Operator {
	case expr.OpParameter:
		return []int{node.Slot}
	case expr.OpCoalesce:
		return listWrittenInputs(&node.Operands[0])
	case expr.OpAdd, expr.OpSubtract, expr.OpMultiply, expr.OpDivide, expr.OpIntegerDivide, expr.OpModulo, expr.OpNegate,
		expr.OpRound, expr.OpCastDecimal, expr.OpConcat:
		for index := range node.Operands {
			inputs = append(inputs, listWrittenInputs(&node.Operands[index])...)
		}
	}
	return inputs
}

// listThresholds returns the thresholds of a condition or an assigned value.
func listThresholds(root *expr.Node, assignments []txn.Assignment) (thresholds []threshold) {
	var writtenInputs []int
	readsLookup := false
	root.Walk(func(node *expr.Node) { readsLookup = readsLookup || node.Operator == expr.OpLookup })
	for index, columns := 0, root.CollectColumns(); index < len(assignments); index++ {
		if assignment := &assignments[index]; root == &assignment.Expression || readsLookup || columns.MayContain(assignment.Column.ID) {
			writtenInputs = append(writtenInputs, listWrittenInputs(&assignment.Expression)...)
		}
	}
	root.Walk(func(parent *expr.Node) {
		isEquality := slices.Contains([]expr.Operator{expr.OpEqual, expr.OpNotEqual, expr.OpNullSafeEqual, expr.OpIn}, parent.Operator)
		for position, operand := range parent.Operands {
			if operand.Operator != expr.OpParameter || slices.Contains(writtenInputs, operand.Slot) {
				continue
			}
			found := threshold{input: operand.Slot, writtenInputs: writtenInputs}
			if other := max(1-position, 0); isEquality && (parent.Operands[other].Operator == expr.OpColumn || parent.Operands[other].Operator == expr.OpMemberName) {
				found.comparedValue = &parent.Operands[other]
			}
			thresholds = append(thresholds, found)
		}
	})
	return thresholds
}

// thresholdCheck judges the literals of one execution on one row.
type thresholdCheck struct {
	execution *Execution
	source    *plan.Table
	// key is that of the existing row, or nil. insertedRow has the values that the origin computed for an INSERT.
	key         []byte
	insertedRow []table.Value
}

// revealsThreshold reports whether one of thresholds must stay at the origin.
func (check thresholdCheck) revealsThreshold(thresholds []threshold) bool {
	for index := range thresholds {
		if !check.execution.PublishesConditions && !check.isPublic(&thresholds[index]) {
			check.execution.HasWithheldThreshold = true
			return true
		}
	}
	return false
}

func (check thresholdCheck) revealsAnyThreshold(operation *deferredOperation) bool {
	return check.revealsThreshold(operation.thresholds) ||
		slices.ContainsFunc(operation.conditions, func(condition deferredCondition) bool { return check.revealsThreshold(condition.thresholds) })
}

func (check thresholdCheck) isPublic(candidate *threshold) bool {
	inputs := check.execution.inputs
	literal := inputs[candidate.input]
	if literal.IsNull() || literal == table.NewString("") || literal.IsExactNumber() && literal.Sign() == 0 {
		return true
	}
	for _, written := range candidate.writtenInputs {
		if isSameMagnitude(literal, inputs[written]) {
			return true
		}
	}
	for ordinal, value := range check.insertedRow {
		if schema := check.source.Schema; isSameValue(literal, value) && !schema.IsPrimaryKeyColumn(schema.Columns[ordinal].ID) {
			return true
		}
	}
	return candidate.comparedValue != nil && check.key != nil && check.equalsRowValue(literal, candidate.comparedValue)
}

func isSameValue(left, right table.Value) bool {
	return left == right || left.IsExactNumber() && right.IsExactNumber() && table.Compare(left, right, table.CollationBinary) == 0
}

func isSameMagnitude(left, right table.Value) bool {
	if !left.IsExactNumber() || !right.IsExactNumber() || left.Sign() == right.Sign() {
		return isSameValue(left, right)
	}
	sum, err := expr.ApplyArithmetic(expr.OpAdd, left, right)
	return err == nil && sum.Sign() == 0
}

// equalsRowValue returns false after an error, which the ordinary read then reports.
func (check thresholdCheck) equalsRowValue(literal table.Value, compared *expr.Node) bool {
	schema, evaluator := check.source.Schema, expr.Evaluator{Row: getSlots(&check.execution.ctx, check.source), Parameters: check.execution.inputs}
	row, err := check.execution.Transaction.PeekRow(schema, check.key)
	if err != nil || row == nil {
		return false
	}
	if schema.DecodeColumns(evaluator.Row, row, compared.CollectColumns()) != nil {
		return false
	}
	value, err := evaluator.Evaluate(compared)
	return err == nil && isSameValue(literal, value)
}
