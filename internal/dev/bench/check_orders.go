package bench

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/proof"
)

const orderTableDefinition = tablePrefix + "orders (id BIGINT PRIMARY KEY, product_id BIGINT NOT NULL, unit_price DECIMAL(18,2) NOT NULL)"

// order is a row of bench_orders. Cents is 0 if the client did not see the price, and PriceID if no price was used.
type order struct {
	ID, PriceID, Cents int64
	// Position is 0 if it is unknown.
	Position proof.Position
}

// priceChange sets a price. The initial prices have Position 0.
type priceChange struct {
	PriceID, Cents int64
	Position       proof.Position
}

// checkOrders requires exactly the acknowledged orders, each with the price that was in force at its ledger position.
// If its position is unknown, any price that the product ever had is accepted.
func (m *model) checkOrders(actual map[int64]order) error {
	if len(actual) != len(m.orders) {
		return fmt.Errorf("expected %d orders, actual %d", len(m.orders), len(actual))
	}
	slices.SortStableFunc(m.priceChanges, func(left, right priceChange) int { return cmp.Compare(left.Position, right.Position) })
	changesByID, pastPrices := map[int64][]priceChange{}, map[priceChange]bool{}
	for _, change := range m.priceChanges {
		changesByID[change.PriceID] = append(changesByID[change.PriceID], change)
		pastPrices[priceChange{PriceID: change.PriceID, Cents: change.Cents}] = true
	}
	for _, placed := range m.orders {
		stored, exists := actual[placed.ID]
		if !exists || stored.PriceID != placed.PriceID || stored.Cents != cmp.Or(placed.Cents, stored.Cents) {
			return fmt.Errorf("expected the order %+v, actual %+v", placed, stored)
		}
		changes := changesByID[placed.PriceID]
		index, _ := slices.BinarySearchFunc(changes, placed.Position, func(change priceChange, position proof.Position) int {
			return cmp.Compare(change.Position, position)
		})
		switch {
		case placed.PriceID == 0 || slices.Contains(m.uncertainties[placed.PriceID].possibleCents, stored.Cents):
		case !pastPrices[priceChange{PriceID: placed.PriceID, Cents: stored.Cents}]:
			return fmt.Errorf("order id=%d has unit_price %s, which price id=%d never had", placed.ID, sqlclient.FormatCents(stored.Cents), placed.PriceID)
		case index > 0 && changes[index-1].Cents != stored.Cents:
			return fmt.Errorf("order id=%d at position=%d: expected unit_price %s from position=%d, actual %s",
				placed.ID, placed.Position, sqlclient.FormatCents(changes[index-1].Cents), changes[index-1].Position, sqlclient.FormatCents(stored.Cents))
		}
	}
	return nil
}

// recordInitialPrices runs before the first client.
func (m *model) recordInitialPrices() {
	for id, price := range m.expected.prices {
		m.priceChanges = append(m.priceChanges, priceChange{PriceID: id, Cents: price.cents})
	}
}
