package bench

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// test/mainjob injects the violations that SQL can produce in a running network. This file injects the others.

func TestLedgerChecksFindInjectedViolations(t *testing.T) {
	heights := heightInterval{5, 9}
	for expected, inject := range map[string]func(*ledgerSummary){
		"":                                func(*ledgerSummary) {},
		"ledger.batches differs":          func(v *ledgerSummary) { v.digests.hashSum++ },
		"expected 5 batches":              func(v *ledgerSummary) { v.digests.rowCount-- },
		"ledger.transactions differs":     func(v *ledgerSummary) { v.outcomes.hashSum++ },
		"from height 7, actual 8":         func(v *ledgerSummary) { v.countersigned[1].first = 8 },
		"from height 7, actual 6":         func(v *ledgerSummary) { v.countersigned[1].first = 6 },
		"from height 5, actual 7":         func(v *ledgerSummary) { v.countersigned = v.countersigned[1:] },
		"no countersignature for heights": func(v *ledgerSummary) { v.countersigned = v.countersigned[:1] },
	} {
		summaries := make([]ledgerSummary, 2)
		for index := range summaries {
			summaries[index] = ledgerSummary{digests: rowSummary{5, 1}, outcomes: rowSummary{20, 2}, countersigned: []heightInterval{{3, 6}, {7, 9}}}
		}
		inject(&summaries[1])
		var checks Checks
		checks.addResult("digests", checkDigests(summaries, heights), "")
		checks.addResult("aborts", checkOutcomes(summaries), "")
		checks.addResult("countersignatures", checkCountersignatures(summaries, heights, false), "")
		if expected == "" {
			require.NoError(t, checks.Err())
		} else {
			require.ErrorContains(t, checks.Err(), expected)
		}
	}
}

func TestInvalidReceiptsAreRejected(t *testing.T) {
	trust, err := proof.NewTrust(prooftest.NewGenesis(1, 1, 1))
	require.NoError(t, err)
	log := newReceiptLog(trust, NewOptions(Trade))
	addReceipt := func(receipt string) error {
		_, err := log.addReceipt([]byte(receipt), 0, rand.New(rand.NewPCG(1, 1)))
		return err
	}
	const unsigned = `{"transaction_hash":"ab","position":5000000000,"height":3,"outcome":"committed"}`
	require.NoError(t, addReceipt(unsigned))
	require.Error(t, verifyReceipts(trust, log.sample))
	require.ErrorContains(t, addReceipt(unsigned), "two commits got a receipt for position=5000000000")
	require.ErrorContains(t, addReceipt(`{"position":8,"height":3,"outcome":"aborted"}`), "expected the receipt of a committed")
	require.ErrorContains(t, addReceipt(""), "expected the receipt of a committed")
	log.verifiesAll = true
	require.Error(t, addReceipt(`{"position":9,"height":3,"outcome":"committed"}`))
}

func TestUnknownPriceWritesWidenOnlyTheirOwnRange(t *testing.T) {
	m := newModel()
	m.expected.prices[1] = priceRow{100, 50}
	m.applyEffect(&effect{priceID: 1, newPriceCents: 300}, 9)
	m.applyEffect(&effect{priceID: 1, newPriceCents: 200}, 8)
	m.addUnknownEffect(&effect{priceID: 1, quantityDelta: -5})
	m.addUnknownEffect(&effect{priceID: 1, newPriceCents: 400})
	require.NoError(t, m.resolveUnknownEffects(nil))
	for row, expected := range map[priceRow]bool{{300, 50}: true, {400, 45}: true, {200, 50}: false, {300, 51}: false, {300, 44}: false} {
		err := m.checkPrices(content{prices: map[int64]priceRow{1: row}}, true)
		require.Equal(t, expected, err == nil, "row=%+v: %v", row, err)
	}
}

func TestOrderCheckFindsInjectedViolations(t *testing.T) {
	m := newModel()
	m.expected.prices[1] = priceRow{cents: 100}
	m.recordInitialPrices()
	m.applyEffect(&effect{order: order{ID: 8, PriceID: 1}}, 12)
	m.applyEffect(&effect{priceID: 1, newPriceCents: 200}, 11)
	m.applyEffect(&effect{order: order{ID: 7, PriceID: 1, Cents: 100}}, 10)
	first := order{ID: 7, PriceID: 1, Cents: 100}
	require.NoError(t, m.checkOrders(map[int64]order{7: first, 8: {ID: 8, PriceID: 1, Cents: 200}}))
	require.ErrorContains(t, m.checkOrders(map[int64]order{7: first}), "expected 2 orders")
	require.ErrorContains(t, m.checkOrders(map[int64]order{7: first, 9: {ID: 9, PriceID: 1, Cents: 200}}), "expected the order")
	require.ErrorContains(t, m.checkOrders(map[int64]order{7: first, 8: {ID: 8, PriceID: 1, Cents: 100}}), "expected unit_price 2.00 from position=11")
	require.ErrorContains(t, m.checkOrders(map[int64]order{7: first, 8: {ID: 8, PriceID: 1, Cents: 150}}), "never had")
}
