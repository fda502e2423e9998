package history

import "testing"

// buildPriceHistory sets the price twice, each time followed by an order. Only the first order's client saw the price.
func buildPriceHistory() *History {
	history := buildHistory(nil, nil, nil, nil)
	all := history.Transactions
	for index, access := range []PriceAccess{{SetsPrice: true}, {ReadPrice: &all[0].ID}, {ReadPrice: &all[0].ID, SetsPrice: true}, {}} {
		all[index].Price = &access
	}
	history.FinalOrders = map[int64]int64{all[1].ID: all[0].ID, all[3].ID: all[2].ID}
	return history
}

func TestInjectedPriceViolationsAreFound(t *testing.T) {
	requireInjectedViolations(t, buildPriceHistory, map[string]injectedViolation{
		"lost update":              {LedgerOrder, "read price=0", func(all []*Transaction) { all[2].Price.ReadPrice = new(int64) }},
		"lookup on the snapshot":   {LedgerOrder, "the order of", func(all []*Transaction) { all[2].Receipt, all[3].Receipt = all[3].Receipt, all[2].Receipt }},
		"early abort that commits": {TruthfulOutcome, "exists", func(all []*Transaction) { all[1].Outcome, all[1].Receipt = Aborted, nil }},
		"two lock holders": {LedgerOrder, "read price=0", func(all []*Transaction) {
			for _, transaction := range all {
				transaction.Price = &PriceAccess{ReadPrice: new(int64), SetsPrice: true, UsesNamedLock: true}
			}
		}},
		"retry without its write": {Saved, "no order", func(all []*Transaction) { all[0].Price.SetsPrice = false }},
	})
}
