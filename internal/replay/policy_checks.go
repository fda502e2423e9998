package replay

import (
	"errors"

	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

func (change *rowChange) getCheckKind() policy.CheckKind {
	switch {
	case change.isImport():
		return policy.ImportCheck
	case change.oldRow == nil:
		return policy.InsertCheck
	case change.newRow == nil:
		return policy.DeleteCheck
	}
	return policy.UpdateCheck
}

// evaluatePolicyCheck aborts unless change satisfies the table's check for its kind. It leaves a check with
// operators of format version 4 to runFinalChecks.
func (executor *executor) evaluatePolicyCheck(change *rowChange) error {
	schema, kind := change.schema, change.getCheckKind()
	stored := kind.GetStored(&schema.Policy)
	if stored.Expression == "" || expr.HasPolicyOperators(stored.Expression) {
		return nil
	}
	checks, err := executor.checks.getChecks(schema, executor.rules)
	if err != nil {
		return err
	}
	if !stored.IsPrinted {
		executor.meter.used += uint64(workPerCheckByte * countCheckBytes(schema)) // checkRow charges this again.
	}
	inputs, err := executor.decodePolicyInputs(schema, change.oldRow, change.newRow, checks.policy[kind].Columns)
	if err != nil {
		return err
	}
	violation, err := checks.policy[kind].FindViolation(&executor.evaluator, inputs)
	return executor.concludeCheck(schema, change.key, violation, err)
}

// decodePolicyInputs returns inputs that are valid until the next use of executor.updated.
func (executor *executor) decodePolicyInputs(schema *table.Schema, oldRow, newRow []byte, columns table.ColumnSet) (policy.Inputs, error) {
	inputs := policy.Inputs(resizeValues(&executor.updated, schema.GetPolicyInputs()))
	if err := executor.chargeWork(workPerColumn * len(inputs)); err != nil {
		return nil, err
	}
	err := inputs.DecodeRows(schema, oldRow, newRow, columns)
	inputs.SetParty(executor.party.Name)
	return inputs, err
}

// concludeCheck charges the evaluation of a check for the row at key, and turns its result into an abort.
func (executor *executor) concludeCheck(schema *table.Schema, key []byte, violation *policy.Violation, evaluationErr error) error {
	switch err := executor.chargeExpressions(); {
	case err != nil:
		return err
	case violation != nil:
		return newPolicyAbort(schema, key, violation.FormatDetail())
	case errors.Is(evaluationErr, expr.ErrWorkLimit), errors.Is(evaluationErr, expr.ErrOverflow), errors.Is(evaluationErr, expr.ErrType):
		return newValueAbort(evaluationErr).withRow(schema.ID, key)
	}
	return evaluationErr // It is nil, or from the state.
}

// DetailUpdateColumns starts the detail of a violation of UPDATE COLUMNS. The name of the column follows.
const DetailUpdateColumns = "update columns: "

// checkUpdatedColumns aborts if change alters a column of an existing row that UPDATE COLUMNS excludes.
func (executor *executor) checkUpdatedColumns(change *rowChange) error {
	schema := change.schema
	if change.oldRow == nil || change.newRow == nil || !policy.MayChangeFrozenColumn(schema, change.columns) {
		return nil
	}
	oldValues, newValues := resizeValues(&executor.current, schema), resizeValues(&executor.updated, schema)
	if err := errors.Join(schema.DecodeColumns(oldValues, change.oldRow, change.columns), schema.DecodeColumns(newValues, change.newRow, change.columns)); err != nil {
		return err
	}
	if column := policy.FindFrozenColumn(schema, oldValues, newValues, change.columns); column != nil {
		return newPolicyAbort(schema, change.key, DetailUpdateColumns+column.Name)
	}
	return nil
}
