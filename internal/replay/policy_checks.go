package replay

import (
	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/proof/table"
)

// evaluatePolicyCheck aborts unless change satisfies the table's check for kind, which must exist.
func (executor *executor) evaluatePolicyCheck(change *rowChange, kind table.WriteKind) error {
	schema := change.schema
	inputs := policy.Inputs(resizeValues(&executor.updated, schema.GetPolicyInputs()))
	if err := executor.chargeWork(workPerColumn*len(inputs) + workPerCheckByte*countCheckBytes(schema)); err != nil {
		return err
	}
	checks, err := executor.checks.getChecks(schema, executor.rules)
	if err != nil {
		return err
	}
	check := checks.policy[kind]
	clear(inputs)
	if change.oldRow != nil {
		err = schema.DecodeColumns(inputs.GetOldRow(), change.oldRow, check.Columns)
	}
	if err == nil && change.newRow != nil {
		err = schema.DecodeColumns(inputs.GetNewRow(), change.newRow, check.Columns)
	}
	if err != nil {
		return err
	}
	isAllowed, evaluationErr := check.AllowsWrite(&executor.evaluator, inputs, executor.party.Name)
	switch err := executor.chargeExpressions(); {
	case err != nil:
		return err
	case evaluationErr != nil:
		return newValueAbort(evaluationErr).withRow(schema.ID, change.key)
	case !isAllowed:
		return newPolicyAbort(change, check.Name)
	}
	return nil
}
