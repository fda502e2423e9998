package dml

import (
	"errors"
	"slices"

	"github.com/vinterhall/vinterdb/internal/expr"
	"github.com/vinterhall/vinterdb/internal/sql/lower"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

// deferredOperation is the part of a statement that replay evaluates on each of its rows.
type deferredOperation struct {
	target      *target
	inputs      lower.Inputs
	assignments []txn.Assignment
	// thresholds are those of the assignments.
	thresholds []threshold
	conditions []deferredCondition
	// complete has all conditions that replay can evaluate.
	complete *txn.Operation
}

// deferredCondition is a conjunct of WHERE. The origin evaluates it if replay cannot, or if that would publish a threshold.
type deferredCondition struct {
	source *scalar.Expr
	// lowered is nil if replay cannot evaluate source.
	lowered    *expr.Node
	columns    table.ColumnSet
	thresholds []threshold
}

// planOperation returns nil unless replay can evaluate the target's assignments.
func (planner *Planner) planOperation(changed *target, proposed *plan.Table, conditions []*scalar.Expr) *deferredOperation {
	schema, operation := changed.Schema, &deferredOperation{target: changed}
	lowering := lower.Lowering{ResolveColumn: func(slot int) (expr.Node, bool) {
		if changed.HasColumnSlot(slot) {
			return expr.NewColumn(schema, slot-changed.FirstSlot), true
		} else if proposed != nil && proposed.HasColumnSlot(slot) {
			return expr.NewProposed(schema, slot-proposed.FirstSlot), true
		}
		return expr.Node{}, false
	}}
	for index, value := range slices.Concat(changed.assignments, changed.automaticAssignments) {
		if value.expression == nil || !planner.canDeferAssignment(schema, value.column.ID) {
			return nil
		}
		node, err := lowering.LowerAssignment(value.column, value.expression)
		if err != nil {
			return nil
		}
		operation.assignments = append(operation.assignments, txn.Assignment{Column: value.column, Expression: node, IsOnlyIfChanged: index >= len(changed.assignments)})
	}
	for index := range operation.assignments {
		operation.thresholds = append(operation.thresholds, listThresholds(&operation.assignments[index].Expression, operation.assignments)...)
	}
	var lowered []expr.Node
	for _, source := range conditions {
		condition := deferredCondition{source: source, columns: collectColumns(changed.Table, source)}
		if node, err := lowering.LowerCondition(source); err == nil && !source.IsRowIndependent() {
			condition.lowered, condition.thresholds, lowered = &node, listThresholds(&node, operation.assignments), append(lowered, node)
		}
		operation.conditions = append(operation.conditions, condition)
	}
	operation.inputs, operation.complete = lowering.Inputs, txn.NewOperation(joinConditions(lowered), operation.assignments)
	return operation
}

func joinConditions(conditions []expr.Node) *expr.Node {
	switch len(conditions) {
	case 0:
		return nil
	case 1:
		return &conditions[0]
	}
	return &expr.Node{Operator: expr.OpAnd, Operands: conditions}
}

// canDeferAssignment is false for a column whose new value the origin must know: one of the primary key,
// of either side of a foreign key, or the owner column.
func (planner *Planner) canDeferAssignment(schema *table.Schema, id table.ColumnID) bool {
	for _, key := range schema.ForeignKeys {
		if slices.Contains(key.Columns, id) {
			return false
		}
	}
	for _, reference := range planner.Catalog.ListReferences(schema.ID) {
		if slices.Contains(reference.ForeignKey.ParentColumns, id) {
			return false
		}
	}
	return !schema.IsPrimaryKeyColumn(id) && id != schema.Policy.OwnerColumn
}

// computeInputs sets execution.inputs, and prepares execution.ctx for the target's rows.
func (operation *deferredOperation) computeInputs(execution *Execution) (err error) {
	execution.inputs, err = operation.inputs.AppendValues(execution.resetContext(operation.target.KeySlot), execution.inputs[:0])
	if err != nil {
		return errNotDeferrable
	}
	return nil
}

// selectOperation returns the operation for the row at key, after applying the conditions that must stay at the
// origin. It returns nil if the row fails one of those.
func (operation *deferredOperation) selectOperation(execution *Execution, key []byte) (*txn.Operation, error) {
	check := thresholdCheck{execution: execution, source: operation.target.Table, key: key}
	if check.revealsThreshold(operation.thresholds) {
		return nil, errNotDeferrable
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
	return txn.NewOperation(joinConditions(published), operation.assignments), nil
}

func (operation *deferredOperation) testAtOrigin(execution *Execution, condition *deferredCondition, key []byte) (isMatch bool, _ error) {
	values, err := execution.Writer.readRow(operation.target.Schema, key, condition.columns)
	if errors.Is(err, txn.ErrRowNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	copy(getSlots(&execution.ctx, operation.target.Table), values)
	if isMatch = condition.source.IsTrue(&execution.ctx); execution.ctx.Err() != nil {
		return false, errNotDeferrable // An earlier condition may exclude the row.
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
		return errNotDeferrable
	}
	return err
}
