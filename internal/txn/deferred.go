package txn

import (
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/internal/expr"
	"github.com/vinterhall/vinterdb/internal/txbody"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Assignment sets a column outside the primary key. It sees the assignments before it.
type Assignment struct {
	Column     *table.Column
	Expression expr.Node
	// IsOnlyIfChanged skips the assignment unless the earlier ones changed the row, as ON UPDATE does.
	IsOnlyIfChanged bool
}

// Operation is the reusable part of a deferred write, which replay evaluates on the row as it is at the
// transaction's ledger position. It records no read, so concurrent operations on one row all commit.
//
// The methods that defer an operation return its effect on the snapshot. Outside autocommit, replay aborts
// the transaction unless the effect at the ledger position gives the same affected-row count.
type Operation struct {
	condition                     *expr.Node
	assignments                   []Assignment
	inputColumns, assignedColumns table.ColumnSet
}

// NewOperation returns an immutable operation. condition may be nil. The expressions read one table.
func NewOperation(condition *expr.Node, assignments []Assignment) *Operation {
	operation := &Operation{condition: condition, assignments: assignments}
	if condition != nil {
		operation.inputColumns = condition.CollectColumns()
	}
	for index := range assignments {
		operation.assignedColumns = operation.assignedColumns.With(assignments[index].Column.ID)
		operation.inputColumns |= assignments[index].Expression.CollectColumns()
	}
	// The old values of the assigned columns decide between EffectChanged and EffectUnchanged.
	operation.inputColumns |= operation.assignedColumns
	return operation
}

// DeferUpdate runs the operation's assignments on the row at key, if it exists and satisfies the condition.
func (transaction *Transaction) DeferUpdate(schema *table.Schema, key []byte, operation *Operation, parameters []table.Value) (txbody.Effect, error) {
	return transaction.deferAtKey(txbody.DeferredUpdate, schema, key, operation, parameters)
}

// DeferDelete removes the row at key, if it exists and satisfies the operation's condition.
func (transaction *Transaction) DeferDelete(schema *table.Schema, key []byte, operation *Operation, parameters []table.Value) (txbody.Effect, error) {
	return transaction.deferAtKey(txbody.DeferredDelete, schema, key, operation, parameters)
}

// DeferUpsert inserts values or, if their primary key exists, runs the operation's assignments on that row.
// A duplicate in a secondary unique index is an error.
func (transaction *Transaction) DeferUpsert(schema *table.Schema, values []table.Value, operation *Operation, parameters []table.Value) (txbody.Effect, error) {
	write, err := transaction.startRowWrite(txbody.Upsert, schema, values)
	if err != nil {
		return 0, err
	}
	return transaction.deferWrite(write, operation, parameters)
}

func (transaction *Transaction) deferAtKey(kind txbody.WriteKind, schema *table.Schema, key []byte, operation *Operation, parameters []table.Value) (txbody.Effect, error) {
	if len(key) > table.MaxKeyLength {
		return txbody.EffectNotMatched, nil
	}
	write, err := transaction.startWrite(kind, schema, key)
	if err != nil {
		return 0, err
	}
	return transaction.deferWrite(write, operation, parameters)
}

func (transaction *Transaction) deferWrite(write *bufferedWrite, operation *Operation, parameters []table.Value) (txbody.Effect, error) {
	if err := operation.encodeInto(&write.Write, parameters); err != nil {
		return 0, err
	}
	data, effect, err := transaction.applyWrite(write, write.data)
	if err != nil {
		transaction.recordRead(write.table, write.row, write.previous, operation.inputColumns)
		return 0, err
	}
	write.data, write.inputColumns = data, operation.inputColumns
	if !transaction.options.IsAutocommit {
		write.Allowed = effect
		if transaction.options.CountsMatchedRows && write.Kind == txbody.DeferredUpdate && effect != txbody.EffectNotMatched {
			write.Allowed = txbody.EffectChanged | txbody.EffectUnchanged
		}
	}
	var assigned table.ColumnSet
	switch {
	case effect == txbody.EffectNotMatched:
	case effect == txbody.EffectInserted || write.Kind == txbody.DeferredDelete:
		write.isReplaced, assigned = true, table.AllColumns
	default:
		assigned = operation.assignedColumns
		write.deferredInputs |= write.resolveColumns(operation.inputColumns)
		write.deferredColumns |= assigned
	}
	return effect, transaction.finishWrite(write, nil, assigned)
}

func (operation *Operation) encodeInto(write *txbody.Write, parameters []table.Value) error {
	const typicalLength = 64
	buffer, longestLength := make([]byte, 0, typicalLength), 0
	encodeExpression := func(node *expr.Node) []byte {
		start := len(buffer)
		buffer = node.AppendEncoding(buffer, parameters)
		longestLength = max(longestLength, len(buffer)-start)
		return slices.Clip(buffer[start:])
	}
	if operation.condition != nil {
		write.Condition = encodeExpression(operation.condition)
	}
	write.Assignments = make([]txbody.Assignment, len(operation.assignments))
	for index := range operation.assignments {
		assignment := &operation.assignments[index]
		write.Assignments[index] = txbody.Assignment{
			Column: assignment.Column.ID, IsOnlyIfChanged: assignment.IsOnlyIfChanged, Expression: encodeExpression(&assignment.Expression),
		}
	}
	if longestLength > expr.MaxEncodedLength {
		return fmt.Errorf("%w: %d bytes exceed the limit of %d", ErrExpressionTooLong, longestLength, expr.MaxEncodedLength)
	}
	return nil
}

// applyWrite computes what replay does with write if the row is current, which is nil for an absent row.
// The effect is 0 if replay would abort.
func (transaction *Transaction) applyWrite(write *bufferedWrite, current []byte) ([]byte, txbody.Effect, error) {
	schema := write.table.schema
	switch {
	case current == nil && !write.Kind.HasKey():
		return write.Row, txbody.EffectInserted, nil
	case current == nil && write.Kind.IsDeferred():
		return nil, txbody.EffectNotMatched, nil
	case current == nil || write.Kind == txbody.Insert:
		return nil, 0, nil
	case write.Kind == txbody.Delete:
		return nil, txbody.EffectChanged, nil
	case write.Kind == txbody.Update:
		merged, err := schema.AppendMergedRow(make([]byte, 0, len(current)+len(write.Row)), current, write.Row)
		return merged, txbody.EffectChanged, err
	}
	values, updated, proposed := transaction.getScratchRows(schema)
	if err := schema.DecodeRow(values, current); err != nil {
		return nil, 0, err
	}
	if write.Kind != txbody.Upsert {
		proposed = nil
	} else if err := schema.DecodeRow(proposed, write.Row); err != nil {
		return nil, 0, err
	}
	effect, _, err := write.EvaluateDeferred(&transaction.evaluator, schema, values, proposed, updated)
	switch {
	case err != nil || effect != txbody.EffectChanged:
		return current, effect, err
	case write.Kind == txbody.DeferredDelete:
		return nil, effect, nil
	}
	return schema.AppendRow(make([]byte, 0, len(current)+operationOverhead), updated), effect, nil
}
