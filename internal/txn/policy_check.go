package txn

import (
	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// violatesPolicyCheck reports whether the table's policy would reject the predicted effect of a deferred write.
// A row is nil if it is absent. It records no read, because replay evaluates the check again.
func (transaction *Transaction) violatesPolicyCheck(schema *table.Schema, oldRow, newRow []byte, effect txbody.Effect) bool {
	// In autocommit the client gets replay's answer, which the snapshot must not anticipate.
	if transaction.options.IsAutocommit || transaction.options.PartyName == "" || effect == txbody.EffectNotMatched {
		return false
	}
	kind := table.WriteUpdate
	if oldRow == nil {
		kind = table.WriteInsert
	} else if newRow == nil {
		kind = table.WriteDelete
	}
	check, err := policy.DecodeCheck(schema, kind, transaction.Rules())
	if check == nil {
		return err != nil
	}
	inputs := make(policy.Inputs, len(schema.GetPolicyInputs().Columns))
	if oldRow != nil && schema.DecodeColumns(inputs.GetOldRow(), oldRow, check.Columns) != nil ||
		newRow != nil && schema.DecodeColumns(inputs.GetNewRow(), newRow, check.Columns) != nil {
		return true
	}
	isAllowed, err := check.AllowsWrite(&expr.Evaluator{Rules: transaction.Rules()}, inputs, transaction.options.PartyName)
	return !isAllowed || err != nil
}
