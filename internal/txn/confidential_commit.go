package txn

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/expr"
)

// FindRevealingAbort returns the outcome of a transaction that must not be submitted, or nil. request is its NewCommitRequest.
//
// The ledger keeps the body of an aborted transaction, whose cells give their keys to the readers that it names. So a
// rule that only replay evaluates, such as the deadline for opening a bid, would refuse the write and still reveal the value.
func (transaction *Transaction) FindRevealingAbort(request *CommitRequest) (*proof.Outcome, error) {
	if !request.SharesKeys || !slices.ContainsFunc(transaction.tables, (*tableState).hasFinalCheck) {
		return nil, nil
	}
	return transaction.keyring.PredictAbort(transaction.snapshot.GetContext(), request.Body, request.Attachments)
}

// hasFinalCheck reports whether the transaction has written to a table with a rule that no statement checks.
func (accessed *tableState) hasFinalCheck() bool {
	rules := &accessed.schema.Policy
	for kind := range policy.CheckKindCount {
		if expr.HasPolicyOperators(kind.GetStored(rules).Expression) {
			return len(accessed.writes) > 0
		}
	}
	return len(accessed.writes) > 0 && (rules.Transaction.Expression != "" || rules.UpdateColumns.Restricted || rules.Import.Party != 0)
}
