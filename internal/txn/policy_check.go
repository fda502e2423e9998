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
	kind := policy.UpdateCheck
	if oldRow == nil {
		kind = policy.InsertCheck
	} else if newRow == nil {
		kind = policy.DeleteCheck
	}
	check, err := transaction.GetPolicyCheck(schema, kind)
	if err != nil || check == nil && !schema.Policy.UpdateColumns.Restricted {
		return err != nil
	}
	evaluator, inputs := transaction.PreparePolicyCheck(schema)
	if inputs.DecodeRows(schema, oldRow, newRow, table.AllColumns) != nil ||
		kind == policy.UpdateCheck && policy.FindFrozenColumn(schema, inputs.GetOldRow(), inputs.GetNewRow(), table.AllColumns) != nil {
		return true
	} else if check == nil {
		return false
	}
	inputs.SetParty(transaction.options.PartyName)
	violation, err := check.FindViolation(evaluator, inputs)
	return violation != nil || err != nil
}

// PreparePolicyCheck returns an evaluator and empty inputs for a check of schema. Both are valid until the next call.
func (transaction *Transaction) PreparePolicyCheck(schema *table.Schema) (*expr.Evaluator, policy.Inputs) {
	transaction.policyEvaluator.Rules, transaction.policyEvaluator.Work = transaction.Rules(), 0
	transaction.policyInputs = append(transaction.policyInputs[:0], make(policy.Inputs, 2*len(schema.Columns)+1)...)
	return &transaction.policyEvaluator, transaction.policyInputs
}

// GetPolicyCheck returns the decoded check of a table's policy, or nil if it has none of that kind.
func (transaction *Transaction) GetPolicyCheck(schema *table.Schema, kind policy.CheckKind) (*policy.Check, error) {
	if kind.GetStored(&schema.Policy).Expression == "" {
		return nil, nil
	} else if stored := transaction.Catalog().GetTable(schema.ID); stored != nil && stored.Schema == schema {
		return stored.GetPolicyCheck(kind)
	}
	return policy.DecodeCheck(schema, kind, transaction.Rules())
}
