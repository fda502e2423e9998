package policy

import (
	"errors"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// A subquery that finds more than MaxSubqueryRows rows, or several of more than MaxSubqueryBytes in all, aborts its
// transaction. They bound what the rows of other parties can cost a writer, and are part of the format.
const (
	MaxSubqueryRows  = 1024
	MaxSubqueryBytes = 4 << 20
)

// In the units of expr.Evaluator.Work. They are part of the format.
const workPerKeyByte, workPerSkippedField, workPerMember = 16, 8, 8

var errAbsentSource = errors.New("the table of a subquery does not exist")

// RowReader reads the state at the end of a transaction.
type RowReader interface {
	// AppendRows appends the rows that have key in the columns of access. With needsOnlyOne it may stop after the first.
	AppendRows(rows [][]byte, access Access, key []byte, needsOnlyOne bool) ([][]byte, error)
}

// Runner evaluates plans for one transaction at a time. It is not safe for concurrent use.
type Runner struct {
	evaluator  *expr.Evaluator
	reader     RowReader
	ledgerTime table.Value
	// HasReadTime is set when a check evaluates LEDGER_TIME(). Only the caller resets it.
	HasReadTime bool
	// lookupValues is the evaluator's own buffer.
	lookupValues []table.Value
	// results is nil unless the transaction has several writes to check.
	results map[resultKey]table.Value

	plan *Plan
	// slots is the evaluator's LookupValues.
	slots      [expr.MaxLookupValues]table.Value
	frames     [expr.MaxSubqueryDepth]queryFrame
	invariants [MaxSubqueries]invariantResult
	groups     groupSet
	// totals are those of the group that is being checked.
	totals []table.Value
}

// resultKey does not identify a subquery by its plan: a node may evict and rebuild that within a transaction, and a
// miss costs work, which must be the same on every node.
type resultKey struct {
	schema   *table.Schema
	kind     CheckKind
	position int64
	key      string
}

// queryFrame has the buffers of the subquery that runs at one depth.
type queryFrame struct {
	key  []byte
	rows [][]byte
}

type invariantResult struct {
	value   table.Value
	isKnown bool
}

// Begin starts the checks of a transaction, and borrows evaluator until End. With cachesResults, a subquery runs
// once for each key if nothing else determines its result.
func (runner *Runner) Begin(evaluator *expr.Evaluator, reader RowReader, ledgerMicroseconds int64, cachesResults bool) {
	runner.evaluator, runner.reader, runner.ledgerTime = evaluator, reader, table.NewDatetime(ledgerMicroseconds)
	evaluator.Environment, evaluator.LookupValues, runner.lookupValues = runner, runner.slots[:], evaluator.LookupValues
	if cachesResults {
		runner.results = map[resultKey]table.Value{}
	}
}

// End returns the evaluator.
func (runner *Runner) End() {
	runner.evaluator.Environment, runner.evaluator.LookupValues, runner.results = nil, runner.lookupValues, nil
}

// FindViolation is Check.FindViolation with subqueries and the ledger's time. It returns an error of the RowReader unchanged.
func (runner *Runner) FindViolation(plan *Plan, inputs Inputs) (*Violation, error) {
	runner.plan = plan
	return plan.FindViolation(runner.evaluator, inputs)
}

// EvaluateNode implements expr.Environment.
func (runner *Runner) EvaluateNode(node *expr.Node) (_ table.Value, err error) {
	position := node.Value.Int()
	switch {
	case node.Operator == expr.OpLedgerTime:
		runner.HasReadTime = true
		return runner.ledgerTime, nil
	case node.Operator.IsTotal():
		return runner.totals[position], nil
	}
	planned, invariant := &runner.plan.queries[position], &runner.invariants[position]
	if !planned.isInvariant || !invariant.isKnown {
		invariant.value, err = runner.runQuery(planned)
		invariant.isKnown = true
	}
	return invariant.value, err
}

func (runner *Runner) runQuery(planned *query) (table.Value, error) {
	if planned.Schema == nil {
		return table.Value{}, errAbsentSource
	}
	for _, position := range planned.invariants {
		runner.invariants[position].isKnown = false
	}
	frame := &runner.frames[planned.depth]
	canMatch, err := runner.encodeKey(planned, frame)
	if err != nil {
		return table.Value{}, err
	} else if !canMatch {
		return runner.aggregateRows(planned, nil)
	}
	isCached := runner.results != nil && planned.dependsOnlyOnKey
	if isCached {
		if result, isKnown := runner.results[runner.newResultKey(planned, frame.key)]; isKnown {
			return result, nil
		}
	}
	needsOnlyOne := planned.IsUnique() || planned.node.Operator == expr.OpExists && len(planned.filters) == 0
	if frame.rows, err = runner.reader.AppendRows(frame.rows[:0], planned.Access, frame.key, needsOnlyOne); err != nil {
		return table.Value{}, err
	}
	result, err := runner.aggregateRows(planned, frame.rows)
	clear(frame.rows)
	if isCached && err == nil {
		runner.results[runner.newResultKey(planned, frame.key)] = result
	}
	return result, err
}

func (runner *Runner) newResultKey(planned *query, key []byte) resultKey {
	return resultKey{runner.plan.schema, runner.plan.Kind, planned.node.Value.Int(), string(key)}
}

var widestUnsignedType = table.Type{Kind: table.TypeBigInt, Unsigned: true}

// encodeKey sets frame.key. canMatch is false if no row can have the values.
func (runner *Runner) encodeKey(planned *query, frame *queryFrame) (canMatch bool, _ error) {
	frame.key = frame.key[:0]
	for position, source := range planned.key {
		value, err := runner.evaluator.EvaluateOperand(source)
		if err != nil || value.IsNull() {
			return false, err
		}
		column := &planned.Schema.Columns[planned.Index.Ordinals()[position]]
		runner.evaluator.Work += uint64(workPerKeyByte*len(value.Text()) + workPerMember*len(column.Type.Members))
		if value, err = convertKeyValue(column, value); err != nil || value.IsNull() {
			return false, err
		}
		frame.key = column.Type.AppendKeyValue(frame.key, value)
	}
	return len(frame.key) <= table.MaxKeyLength, nil
}

// convertKeyValue returns the value of column that equals value, or NULL if there is none.
func convertKeyValue(column *table.Column, value table.Value) (table.Value, error) {
	switch columnType, kind := &column.Type, value.Kind(); {
	case columnType.Kind == table.TypeEnum:
		if kind == table.KindString {
			return table.NewUint(uint64(slices.Index(columnType.Members, value.Text()) + 1)), nil // No row has the number 0.
		}
	case kind == columnType.ValueKind() && value.Scale() == 0 && kind != table.KindDecimal:
		return value, nil
	case value.IsExactNumber() && columnType.ValueKind() == table.KindUint:
		return widestUnsignedType.ConvertExactly(value), nil
	case value.IsExactNumber() && (columnType.IsInteger() || columnType.Kind == table.TypeDecimal):
		return columnType.ConvertExactly(value), nil
	}
	return table.Value{}, fmt.Errorf("%w: key value %v for column %q", expr.ErrType, value, column.Name)
}

func (runner *Runner) aggregateRows(planned *query, rows [][]byte) (result table.Value, _ error) {
	operator := planned.node.Operator
	if operator == expr.OpExists || operator == expr.OpCount {
		result = table.NewInt(0)
	}
	for _, row := range rows {
		isSelected, err := runner.selectRow(planned, row)
		switch {
		case err != nil:
			return result, err
		case !isSelected:
			continue
		case operator == expr.OpExists:
			return table.NewInt(1), nil
		}
		value, err := runner.evaluator.EvaluateOperand(&planned.node.Operands[1])
		if err == nil {
			result, err = accumulateValue(runner.evaluator, planned.node, result, value)
		}
		if err != nil {
			return result, err
		}
	}
	return result, nil
}

// selectRow loads the columns of row, and reports whether it passes the filters.
func (runner *Runner) selectRow(planned *query, row []byte) (bool, error) {
	schema := planned.Schema
	runner.evaluator.Work += uint64(workPerSkippedField * len(planned.loads) * len(schema.Columns))
	for _, load := range planned.loads {
		value, err := schema.DecodeValue(row, load.ordinal)
		if err != nil {
			return false, err
		}
		if columnType := &schema.Columns[load.ordinal].Type; len(columnType.Members) > 0 && !value.IsNull() {
			value = table.NewString(columnType.FormatValue(value))
			runner.evaluator.Work += uint64(workPerMember * len(value.Text()))
		}
		runner.slots[load.slot] = value
	}
	for _, filter := range planned.filters {
		if result, err := runner.evaluator.EvaluateOperand(filter); !expr.IsTrue(result) || err != nil {
			return false, err
		}
	}
	return true, nil
}

// accumulateValue returns the result of a subquery or a total after one more value.
func accumulateValue(evaluator *expr.Evaluator, node *expr.Node, result, value table.Value) (table.Value, error) {
	switch operator := node.Operator; {
	case value.IsNull():
		return result, nil
	case operator == expr.OpCount || operator == expr.OpTotalCount:
		return table.NewInt(result.Int() + 1), nil
	case operator == expr.OpSum && result.IsNull():
		return evaluator.AddToSum(table.NewInt(0), value)
	case operator == expr.OpSum || operator == expr.OpTotal:
		return evaluator.AddToSum(result, value)
	case result.IsNull():
		return value, nil
	}
	order, err := evaluator.CompareOperands(node, value, result)
	if order != 0 && (order > 0) == (node.Operator == expr.OpMax) {
		result = value
	}
	return result, err
}
