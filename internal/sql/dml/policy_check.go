package dml

import (
	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// checkCondition evaluates the policy's check for a write, so that a violation fails its statement and stays out of
// the ledger. The row at key must still be the old one. key is nil for an insert, and values for a delete.
func (writer Writer) checkCondition(schema *table.Schema, kind table.WriteKind, key []byte, values []table.Value, assigned table.ColumnSet) error {
	check, err := policy.DecodeCheck(schema, kind, writer.Transaction.Rules())
	if check == nil {
		return err
	}
	inputs := make(policy.Inputs, len(schema.GetPolicyInputs().Columns))
	if key != nil {
		oldRow, err := writer.readRow(schema, key, check.Columns)
		if err != nil {
			return err
		}
		copy(inputs.GetOldRow(), oldRow)
	}
	for ordinal, value := range values {
		if !assigned.MayContain(schema.Columns[ordinal].ID) {
			value = inputs.GetOldRow()[ordinal]
		}
		inputs.GetNewRow()[ordinal] = value
	}
	if isAllowed, err := check.AllowsWrite(&expr.Evaluator{Rules: writer.Transaction.Rules()}, inputs, writer.PartyName); isAllowed || err != nil {
		return err
	}
	return sqlerror.NewError(sqlerror.CodeTableAccessDenied, "%v command denied to party '%s' by the %[1]v CHECK of table '%[3]s'", kind, writer.PartyName, schema.Name)
}
