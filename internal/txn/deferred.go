package txn

import (
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/proof/expr"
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
	lookups                       []Lookup
	initializers                  []Assignment
	initializedColumns            table.ColumnSet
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
	return transaction.deferRow(txbody.Upsert, schema, values, operation, parameters)
}

// DeferInsert is Insert for an operation with lookups. It inserts nothing unless they match and the condition holds.
func (transaction *Transaction) DeferInsert(schema *table.Schema, values []table.Value, operation *Operation, parameters []table.Value) (txbody.Effect, error) {
	return transaction.deferRow(txbody.DeferredInsert, schema, values, operation, parameters)
}

func (transaction *Transaction) deferRow(kind txbody.WriteKind, schema *table.Schema, values []table.Value, operation *Operation, parameters []table.Value) (txbody.Effect, error) {
	if schema.HasConfidentialColumns() {
		return 0, ErrNotDeferrable
	}
	write, err := transaction.startRowWrite(kind, schema, values)
	if err != nil {
		return 0, err
	}
	return transaction.deferWrite(write, operation, parameters)
}

func (transaction *Transaction) deferAtKey(kind txbody.WriteKind, schema *table.Schema, key []byte, operation *Operation, parameters []table.Value) (txbody.Effect, error) {
	if len(key) > table.MaxKeyLength {
		return txbody.EffectNotMatched, nil
	} else if !canDeferConfidential(schema, operation) {
		return 0, ErrNotDeferrable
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
	if err := transaction.checkLookups(operation); err != nil {
		return 0, err
	}
	effect, err := transaction.bufferDeferredWrite(write, operation)
	transaction.evaluator.LookupValues = nil
	if err != nil {
		transaction.recordLookups(write.lookups)
	}
	return effect, err
}

func (transaction *Transaction) bufferDeferredWrite(write *bufferedWrite, operation *Operation) (txbody.Effect, error) {
	data, effect, err := transaction.predictWrite(write, operation.lookups)
	if err == nil && transaction.violatesPolicyCheck(write.table.schema, write.data, data, effect) {
		err = ErrNotDeferrable // The origin reads the row, and fails the statement instead of the commit.
	}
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
		write.deferredColumns |= operation.initializedColumns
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
	write.Assignments = encodeAssignments(operation.assignments, encodeExpression)
	if len(operation.lookups)+len(operation.initializers) > 0 || operation.condition != nil && !write.Kind.HasKey() {
		operation.encodeSource(write, encodeExpression)
	}
	if longestLength > expr.MaxEncodedLength {
		return fmt.Errorf("%w: %d bytes exceed the limit of %d", ErrExpressionTooLong, longestLength, expr.MaxEncodedLength)
	}
	return nil
}

func encodeAssignments(assignments []Assignment, encodeExpression func(*expr.Node) []byte) []txbody.Assignment {
	encoded := make([]txbody.Assignment, len(assignments))
	for index := range assignments {
		assignment := &assignments[index]
		encoded[index] = txbody.Assignment{
			Column: assignment.Column.ID, IsOnlyIfChanged: assignment.IsOnlyIfChanged, Expression: encodeExpression(&assignment.Expression),
		}
	}
	return encoded
}

// predictWrite returns the row and the effect that a new deferred write has on the snapshot. lookups only select the rows to lock.
func (transaction *Transaction) predictWrite(write *bufferedWrite, lookups []Lookup) ([]byte, txbody.Effect, error) {
	resolved := write.Write
	if write.Source != nil {
		if isMatched, err := transaction.evaluateSource(write, &resolved, lookups); err != nil || !isMatched {
			return write.data, txbody.EffectNotMatched, err
		}
	}
	switch {
	case write.Kind == txbody.Replace:
		return resolved.Row, txbody.EffectInserted, nil
	case write.Kind == txbody.DeferredInsert && write.data != nil:
		return nil, 0, write.newDuplicateKeyError()
	case write.Kind == txbody.Merge && write.data == nil:
		if err := transaction.redirectToDuplicate(write, resolved.Row); err != nil {
			return nil, 0, err
		}
	}
	return transaction.applyWrite(write.table.schema, &resolved, write.data)
}

// applyWrite computes what replay does with write if the row is current, which is nil for an absent row.
// The effect is 0 if replay would abort.
func (transaction *Transaction) applyWrite(schema *table.Schema, write *txbody.Write, current []byte) ([]byte, txbody.Effect, error) {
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
	if !write.Kind.IsUpsert() {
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
