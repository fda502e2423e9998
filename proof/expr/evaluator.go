package expr

import (
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/proof/format"
	"github.com/vinterhall/vinterdb/proof/table"
)

var (
	// ErrOverflow reports a result outside BIGINT, BIGINT UNSIGNED or DECIMAL(65): MySQL error 1690.
	ErrOverflow = errors.New("arithmetic overflow")
	// ErrType reports operands of the wrong kind. A compiled SQL expression never causes it.
	ErrType = errors.New("operand has the wrong type")
	// ErrNoEnvironment reports a node that needs Evaluator.Environment.
	ErrNoEnvironment = errors.New("expression needs the state at its ledger position")
	// ErrWorkLimit reports an evaluation that needs more than MaxWork units.
	ErrWorkLimit = errors.New("expression exceeds the work limit")
)

// Work is counted in units of roughly a nanosecond, from the expression and its operands alone.
const (
	MaxWork = 1 << 26

	workPerNode          = 16
	workPerBigNumber     = 2048
	workPerCollatedByte  = 16
	workPerPatternStep   = 64
	workPerScannedByte   = 4
	workPerByteOrderByte = 1
)

// Evaluator evaluates expressions over its exported inputs. The zero value is ready to use. It is not
// safe for concurrent use. Results may alias the inputs and the encoded expression.
type Evaluator struct {
	Row, Proposed, LookupValues, Parameters []table.Value
	// Environment evaluates OpLedgerTime, subqueries and totals. It may be nil.
	Environment Environment
	// Rules selects the accepted format versions and the work constants.
	Rules format.Rules
	// Work accumulates the cost of all evaluations. It is deterministic, so replay can charge it to a transaction.
	Work uint64
	// WorkCeiling, unless 0, is the value of Work above which an evaluation fails even within MaxWork.
	WorkCeiling uint64

	workLimit uint64
	// err is the first error of the current evaluation. Once it is set every node yields NULL.
	err     error
	decoder Decoder
}

// Environment evaluates the nodes that read more than the inputs of an Evaluator.
type Environment interface {
	// EvaluateNode may call Evaluator.EvaluateOperand.
	EvaluateNode(node *Node) (table.Value, error)
}

// EvaluateOperand is Evaluate within the current evaluation and its work limit.
func (evaluator *Evaluator) EvaluateOperand(node *Node) (table.Value, error) {
	value := evaluator.evaluateNode(node)
	return value, evaluator.err
}

// Evaluate returns the value of an expression.
func (evaluator *Evaluator) Evaluate(node *Node) (table.Value, error) {
	evaluator.err, evaluator.workLimit = nil, evaluator.Work+MaxWork
	if evaluator.WorkCeiling != 0 {
		evaluator.workLimit = min(evaluator.workLimit, evaluator.WorkCeiling)
	}
	if value := evaluator.evaluateNode(node); evaluator.err == nil {
		return value, nil
	}
	return table.Value{}, evaluator.err
}

// EvaluateEncoded decodes an untrusted expression and evaluates it. Row and Proposed are indexed by the
// ordinals of schema; Proposed may be nil.
func (evaluator *Evaluator) EvaluateEncoded(encoded []byte, schema *table.Schema) (table.Value, error) {
	evaluator.decoder.Rules = evaluator.Rules
	node, err := evaluator.decoder.Decode(encoded, schema)
	if err != nil {
		return table.Value{}, err
	}
	evaluator.Work += workPerNode * uint64(len(evaluator.decoder.nodes))
	return evaluator.Evaluate(node)
}

// IsTrue reports whether value is a nonzero number. A WHERE clause selects a row if its result is true.
func IsTrue(value table.Value) bool { return value.IsExactNumber() && value.Sign() != 0 }

// IsFalse reports whether value is neither NULL nor true. A CHECK constraint is violated if its result is false.
func IsFalse(value table.Value) bool { return !value.IsNull() && !IsTrue(value) }

func (evaluator *Evaluator) recordError(err error) table.Value {
	if evaluator.err == nil {
		evaluator.err = err
	}
	return table.Value{}
}

func (evaluator *Evaluator) recordTypeError(node *Node, operand table.Value) table.Value {
	return evaluator.recordError(fmt.Errorf("%w: operator %d cannot take %v", ErrType, node.Operator, operand))
}

// chargeWork reports whether the evaluation may continue.
func (evaluator *Evaluator) chargeWork(units int) bool {
	evaluator.Work += uint64(units)
	if evaluator.Work > evaluator.workLimit {
		evaluator.recordError(ErrWorkLimit)
	}
	return evaluator.err == nil
}

func (evaluator *Evaluator) evaluateNode(node *Node) table.Value {
	if !evaluator.chargeWork(workPerNode) {
		return table.Value{}
	}
	switch node.Operator {
	case OpConstant:
		return node.Value
	case OpColumn:
		return evaluator.Row[node.Slot]
	case OpParameter:
		return evaluator.Parameters[node.Slot]
	case OpLookup:
		if node.Slot >= len(evaluator.LookupValues) {
			return evaluator.recordError(fmt.Errorf("%w: lookup slot=%d, and the write has %d values", ErrType, node.Slot, len(evaluator.LookupValues)))
		}
		return evaluator.LookupValues[node.Slot]
	case OpProposed:
		if node.Slot >= len(evaluator.Proposed) {
			return evaluator.recordError(fmt.Errorf("%w: VALUES(%s) outside an upsert", ErrType, node.Column.Name))
		}
		return evaluator.Proposed[node.Slot]
	case OpAdd, OpSubtract, OpMultiply, OpDivide, OpIntegerDivide, OpModulo, OpNegate, OpAbsolute, OpRound, OpCastDecimal:
		return evaluator.evaluateArithmetic(node)
	case OpEqual, OpNotEqual, OpLess, OpLessOrEqual, OpGreater, OpGreaterOrEqual, OpNullSafeEqual:
		return evaluator.evaluateComparison(node)
	case OpIn:
		return evaluator.evaluateIn(node)
	case OpGreatest, OpLeast:
		return evaluator.evaluateExtremum(node)
	case OpAnd, OpOr:
		return evaluator.evaluateConnective(node)
	case OpNot:
		if operand := evaluator.evaluateNode(&node.Operands[0]); !operand.IsNull() {
			return table.NewBool(!IsTrue(operand))
		}
		return table.Value{}
	case OpIsNull:
		return table.NewBool(evaluator.evaluateNode(&node.Operands[0]).IsNull())
	case OpCase:
		return evaluator.evaluateCase(node.Operands)
	case OpCoalesce:
		for index := range node.Operands {
			if operand := evaluator.evaluateNode(&node.Operands[index]); !operand.IsNull() {
				return operand
			}
		}
		return table.Value{}
	case OpNumberText, OpHex, OpUnhex, OpSHA2, OpUpper, OpLower, OpLeft, OpRight, OpSubstring:
		return evaluator.evaluateTextFunction(node)
	case OpDate, OpDateDifference, OpAddInterval, OpTimeDifference, OpExtract:
		return evaluator.evaluateDateFunction(node)
	case OpLedgerTime, OpExists, OpSelect, OpCount, OpSum, OpMin, OpMax, OpTotal, OpTotalCount:
		if evaluator.Environment == nil {
			return evaluator.recordError(ErrNoEnvironment)
		}
		value, err := evaluator.Environment.EvaluateNode(node)
		if err != nil {
			return evaluator.recordError(err)
		}
		return value
	}
	return evaluator.evaluateStringOperation(node)
}

// CompareOperands orders two values that are not NULL under the collation of node, within the current evaluation.
func (evaluator *Evaluator) CompareOperands(node *Node, left, right table.Value) (int, error) {
	order := evaluator.compareValues(node, left, right)
	return order, evaluator.err
}

// compareValues orders two values that are not NULL. It returns 0 after an error.
func (evaluator *Evaluator) compareValues(node *Node, left, right table.Value) int {
	switch {
	case left.IsExactNumber() && right.IsExactNumber():
		evaluator.chargeNumber(left)
		evaluator.chargeNumber(right)
	case left.Kind() != right.Kind() && (!left.IsFloat() || !right.IsFloat()):
		evaluator.recordTypeError(node, right)
	case node.Collation.IsByteOrder():
		evaluator.chargeWork(workPerByteOrderByte * min(len(left.Text()), len(right.Text())))
	case node.Collation.HasExpansions(): // Ignorable characters make it read on after the shorter string has ended.
		evaluator.chargeWork(workPerCollatedByte * (len(left.Text()) + len(right.Text())))
	default:
		evaluator.chargeWork(workPerCollatedByte * min(len(left.Text()), len(right.Text())))
	}
	if evaluator.err != nil {
		return 0
	}
	return table.Compare(left, right, node.Collation)
}

func (evaluator *Evaluator) evaluateComparison(node *Node) table.Value {
	left, right := evaluator.evaluateNode(&node.Operands[0]), evaluator.evaluateNode(&node.Operands[1])
	if left.IsNull() || right.IsNull() {
		if node.Operator == OpNullSafeEqual {
			return table.NewBool(left.IsNull() && right.IsNull())
		}
		return table.Value{}
	}
	return table.NewBool(node.Operator.AcceptsOrder(evaluator.compareValues(node, left, right)))
}

// AcceptsOrder reports whether one of OpEqual to OpNullSafeEqual is true for the result of a three-way comparison.
func (operator Operator) AcceptsOrder(order int) bool {
	switch operator {
	case OpNotEqual:
		return order != 0
	case OpLess:
		return order < 0
	case OpLessOrEqual:
		return order <= 0
	case OpGreater:
		return order > 0
	case OpGreaterOrEqual:
		return order >= 0
	default:
		return order == 0
	}
}

func (evaluator *Evaluator) evaluateIn(node *Node) table.Value {
	value := evaluator.evaluateNode(&node.Operands[0])
	if value.IsNull() {
		return value
	}
	result := table.NewBool(false)
	for index := 1; index < len(node.Operands); index++ {
		if candidate := evaluator.evaluateNode(&node.Operands[index]); candidate.IsNull() {
			result = candidate
		} else if evaluator.compareValues(node, value, candidate) == 0 {
			return table.NewBool(true)
		}
	}
	return result
}

func (evaluator *Evaluator) evaluateExtremum(node *Node) table.Value {
	result := evaluator.evaluateNode(&node.Operands[0])
	for index := 1; index < len(node.Operands) && !result.IsNull(); index++ {
		candidate := evaluator.evaluateNode(&node.Operands[index])
		if candidate.IsNull() {
			return candidate
		}
		if order := evaluator.compareValues(node, candidate, result); order != 0 && (order > 0) == (node.Operator == OpGreatest) {
			result = candidate
		}
	}
	return result
}

func (evaluator *Evaluator) evaluateConnective(node *Node) table.Value {
	decidingTruth := node.Operator == OpOr
	result := table.NewBool(!decidingTruth)
	for index := range node.Operands {
		if operand := evaluator.evaluateNode(&node.Operands[index]); operand.IsNull() {
			result = operand
		} else if IsTrue(operand) == decidingTruth {
			return table.NewBool(decidingTruth)
		}
	}
	return result
}

func (evaluator *Evaluator) evaluateCase(operands []Node) table.Value {
	for ; len(operands) > 1; operands = operands[2:] {
		if IsTrue(evaluator.evaluateNode(&operands[0])) {
			return evaluator.evaluateNode(&operands[1])
		}
	}
	return evaluator.evaluateNode(&operands[0])
}
