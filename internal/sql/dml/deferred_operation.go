package dml

import (
	"errors"
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/lower"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// deferredOperation is the part of a statement that replay evaluates on each of its rows.
type deferredOperation struct {
	// source has the slots of the existing row, if the statement reads one.
	source *plan.Table
	inputs lower.Inputs
	// limits are counts that must not be 0.
	limits                    []*scalar.Expr
	lookups                   []txn.Lookup
	assignments, initializers []txn.Assignment
	// thresholds are those of the assignments and initializers.
	thresholds []threshold
	conditions []deferredCondition
	// complete has all conditions that replay can evaluate.
	complete *txn.Operation
}

// deferredCondition is a conjunct of WHERE. The origin evaluates it if replay cannot, or if that would publish a threshold.
type deferredCondition struct {
	source *scalar.Expr
	// lowered is nil if replay cannot evaluate source.
	lowered *expr.Node
	// columns are those that it reads of the existing row.
	columns     table.ColumnSet
	readsLookup bool
	thresholds  []threshold
}

func (operation *deferredOperation) buildOperation(conditions []expr.Node) *txn.Operation {
	var condition *expr.Node
	if len(conditions) == 1 {
		condition = &conditions[0]
	} else if len(conditions) > 1 {
		condition = &expr.Node{Operator: expr.OpAnd, Operands: conditions}
	}
	return txn.NewOperation(condition, operation.assignments).WithLookups(operation.lookups, operation.initializers)
}

// computeInputs sets execution.inputs, and prepares execution.ctx for the target's rows.
func (operation *deferredOperation) computeInputs(execution *Execution) (err error) {
	execution.inputs, err = operation.inputs.AppendValues(execution.resetContext(operation.source.KeySlot), execution.inputs[:0])
	if err != nil {
		return txn.ErrNotDeferrable
	}
	for _, limit := range operation.limits {
		if count := limit.Evaluate(&execution.ctx); count.Kind() != table.KindInt || count.Int() < 1 {
			return txn.ErrNotDeferrable
		}
	}
	return nil
}

// selectOperation returns the operation for the row at key, after applying the conditions that must stay at the
// origin. It returns nil if the row fails one of those.
func (operation *deferredOperation) selectOperation(execution *Execution, key []byte) (*txn.Operation, error) {
	check := thresholdCheck{execution: execution, source: operation.source, key: key}
	if check.revealsThreshold(operation.thresholds) {
		return nil, txn.ErrNotDeferrable
	}
	var withheld []*deferredCondition
	for index := range operation.conditions {
		if condition := &operation.conditions[index]; condition.lowered == nil || check.revealsThreshold(condition.thresholds) {
			withheld = append(withheld, condition)
		}
	}
	if withheld == nil {
		return operation.complete, nil
	}
	var published []expr.Node
	for index := range operation.conditions {
		if condition := &operation.conditions[index]; !slices.Contains(withheld, condition) {
			published = append(published, *condition.lowered)
		} else if isMatch, err := operation.testAtOrigin(execution, condition, key); !isMatch || err != nil {
			return nil, err
		}
	}
	return operation.buildOperation(published), nil
}

func (operation *deferredOperation) testAtOrigin(execution *Execution, condition *deferredCondition, key []byte) (isMatch bool, _ error) {
	if condition.readsLookup {
		return false, txn.ErrNotDeferrable
	}
	values, err := execution.Writer.readRow(operation.source.Schema, key, condition.columns)
	if errors.Is(err, txn.ErrRowNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	copy(getSlots(&execution.ctx, operation.source), values)
	isMatch = condition.source.IsTrue(&execution.ctx)
	if execution.ctx.Err() != nil {
		return false, txn.ErrNotDeferrable // An earlier condition may exclude the row.
	}
	return isMatch, nil
}

// checkExistingOwner refuses deferral if the row at key belongs to another party. Whether that is an error
// depends on the statement's condition.
func (writer Writer) checkExistingOwner(schema *table.Schema, key []byte) error {
	id := schema.Policy.OwnerColumn
	if id == 0 {
		return nil
	}
	row, err := writer.Transaction.Get(schema, key, table.NewColumnSet(id))
	if row == nil {
		return err
	}
	owner, err := schema.DecodeValue(row, schema.GetOrdinal(id))
	if err == nil && owner.Text() != writer.PartyName {
		return txn.ErrNotDeferrable
	}
	return err
}
