package history

import "testing"

// buildRuleHistory fills the voyage, is denied one more unit at position 2, and moves money.
func buildRuleHistory() *History {
	history := buildHistory(nil, nil, nil, nil, nil)
	for index, statement := range []RuledStatement{
		{Action: BookUnits, ID: 1, Amount: InitialCapacity},
		{Action: BookUnits, ID: 2, Amount: 1, IsDenied: true, DeniedPosition: 2},
		{Action: SetCapacity, Amount: 3},
		{Action: MoveMoney, ID: 0, CreditedID: 1, Amount: 5, Credit: 5},
		{Action: ReadRuledRows, Result: RuledRows{Capacity: 3, Quantities: [BookingCount]int64{1: InitialCapacity}, Balances: [3]int64{-5, 5}}, Label: Label{Height: 5}},
	} {
		history.Transactions[index].RuledStatement, history.Transactions[index].Party = &statement, WalletOwners[0]
	}
	history.Transactions[1].Outcome, history.Transactions[1].Receipt = Abandoned, nil
	for _, replica := range history.Replicas {
		replica.Entries[1].IsCommitted = false
	}
	return history
}

func TestInjectedRuleViolationsAreFound(t *testing.T) {
	requireInjectedViolations(t, buildRuleHistory, map[string]injectedViolation{
		"booking above the capacity":  {Authorized, "T1(", func(all []*Transaction) { all[0].RuledStatement.Amount++ }},
		"denial within the capacity":  {Authorized, "T2(", func(all []*Transaction) { all[0].RuledStatement.Amount-- }},
		"denial outside the ledger":   {Authorized, "T2(", func(all []*Transaction) { all[1].RuledStatement.DeniedPosition = 0 }},
		"denial at a commit":          {TruthfulOutcome, "no abort", func(all []*Transaction) { all[1].RuledStatement.DeniedPosition = 3 }},
		"created money":               {Authorized, "T4(", func(all []*Transaction) { all[3].RuledStatement.Credit++ }},
		"debit of another's wallet":   {Authorized, "T4(", func(all []*Transaction) { all[3].Party = WalletOwners[1] }},
		"denied booking that is read": {Authorized, "T5(", func(all []*Transaction) { all[4].RuledStatement.Result.Quantities[2] = 1 }},
	})
}
