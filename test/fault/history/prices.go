package history

import (
	"cmp"
	"slices"
)

// PriceAccess describes a transaction on a price, which starts at 0.
type PriceAccess struct {
	// ReadPrice is nil if the client did not see the price.
	ReadPrice *int64 `json:",omitempty"`
	// With SetsPrice the transaction sets the price to its own ID. Otherwise it inserts an order with that ID at the current price.
	SetsPrice bool `json:",omitempty"`
	// UsesNamedLock selects a second price, which is read in autocommit, so that only GET_LOCK protects it.
	UsesNamedLock bool `json:",omitempty"`
}

// checkPrices executes the committed transactions serially in ledger order. Each must have read the price at its
// position, and exactly their orders must exist, with that price, whether or not the client saw it.
func (c *checker) checkPrices(usesNamedLock bool) {
	var committed []*Transaction
	for _, transaction := range c.Transactions {
		_, hasOrder := c.FinalOrders[transaction.ID]
		switch {
		case transaction.Price == nil || transaction.Price.UsesNamedLock != usesNamedLock:
		case transaction.Outcome == Unknown && !transaction.Price.SetsPrice:
		case transaction.Outcome == Unknown:
			c.reportUnsettled(transaction)
			return
		case transaction.Outcome != Committed && hasOrder:
			c.reportViolation(TruthfulOutcome, "the order of %v exists", transaction)
		case transaction.Outcome != Committed:
		case transaction.Receipt == nil || !hasOrder && !transaction.Price.SetsPrice:
			c.reportViolation(Saved, "%v has no receipt or no order", transaction)
		default:
			committed = append(committed, transaction)
		}
	}
	slices.SortFunc(committed, func(a, b *Transaction) int { return cmp.Compare(a.Receipt.Position, b.Receipt.Position) })
	var price int64
	for _, transaction := range committed {
		if read := transaction.Price.ReadPrice; read != nil && *read != price {
			c.reportViolation(LedgerOrder, "%v read price=%d, expected %d", transaction, *read, price)
		}
		if transaction.Price.SetsPrice {
			price = transaction.ID
		} else if actual := c.FinalOrders[transaction.ID]; actual != price {
			c.reportViolation(LedgerOrder, "the order of %v has price=%d, expected %d", transaction, actual, price)
		}
	}
}
