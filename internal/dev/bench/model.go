package bench

import (
	"database/sql/driver"
	"slices"
	"sync"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/bench/tpcc"
	"github.com/vinterhall/vinterdb/proof"
)

type priceRow struct{ cents, quantity int64 }

// content summarizes the benchmark's tables. Its size does not depend on the number of trades.
type content struct {
	tables   [tableCount]rowSummary
	balances map[int64]int64
	prices   map[int64]priceRow
	// goods and orders are filled only when the content is read from the database.
	orders map[int64]order
	goods  map[goodsKey]goodsTotal
}

type goodsKey struct {
	table  tableID
	status string
}

type goodsTotal struct{ rowCount, quantity int64 }

func (t goodsTotal) add(other goodsTotal) goodsTotal {
	return goodsTotal{t.rowCount + other.rowCount, t.quantity + other.quantity}
}

func newContent() content {
	return content{balances: map[int64]int64{}, prices: map[int64]priceRow{}, goods: map[goodsKey]goodsTotal{}, orders: map[int64]order{}}
}

// effect is what one transaction changes if it commits. Exactly one of its five groups is set.
type effect struct {
	insertedKey driver.Value
	table       tableID
	rowHash     uint64

	paymentID, contractID, buyerID, sellerID, amountCents int64

	priceID, newPriceCents, quantityDelta int64

	order order

	warehouse int64
	totals    tpcc.Totals
}

// priceUncertainty bounds the effect of the writes to one price whose outcome is unknown. Unlike
// inserts and payments, they leave no key by which they could be looked up.
type priceUncertainty struct {
	quantityDecrease, quantityIncrease int64
	possibleCents                      []int64
}

// model tracks the content that the acknowledged transactions must have produced.
type model struct {
	mutex    sync.Mutex
	expected content
	// pricePositions holds the ledger position of the newest absolute write to each price.
	pricePositions map[int64]proof.Position
	unknownEffects []effect
	orders         []order
	priceChanges   []priceChange
	keyedCommits   []keyedCommit
	uncertainties  map[int64]priceUncertainty
	// uncertainTotals sums the transactions whose outcome is unknown. Both maps are by warehouse ID.
	warehouseTotals, uncertainTotals map[int64]tpcc.Totals
}

func newModel() *model {
	return &model{
		expected: newContent(), pricePositions: map[int64]proof.Position{}, uncertainties: map[int64]priceUncertainty{},
		warehouseTotals: map[int64]tpcc.Totals{}, uncertainTotals: map[int64]tpcc.Totals{},
	}
}

func (m *model) addLoadedRows(table tableID, rows tableRows) {
	var summary rowSummary
	for row := range slices.Chunk(rows.values, rows.columnCount) {
		summary.add(rowSummary{1, tableDefinitions[table].hashRow(row)})
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.expected.tables[table].add(summary)
}

// applyEffect records a committed transaction. position is 0 on a target without a ledger.
func (m *model) applyEffect(e *effect, position proof.Position) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case e.insertedKey != nil:
		m.expected.tables[e.table].add(rowSummary{1, e.rowHash})
	case e.paymentID != 0:
		m.expected.balances[e.buyerID] -= e.amountCents
		m.expected.balances[e.sellerID] += e.amountCents
	case e.order.ID != 0:
		e.order.Position = position
		m.orders = append(m.orders, e.order)
	case e.warehouse != 0:
		m.warehouseTotals[e.warehouse] = m.warehouseTotals[e.warehouse].Add(e.totals)
	default:
		if e.newPriceCents != 0 {
			m.priceChanges = append(m.priceChanges, priceChange{e.priceID, e.newPriceCents, position})
		}
		price := m.expected.prices[e.priceID]
		price.quantity += e.quantityDelta
		if e.newPriceCents != 0 && position >= m.pricePositions[e.priceID] {
			price.cents, m.pricePositions[e.priceID] = e.newPriceCents, position
		}
		m.expected.prices[e.priceID] = price
	}
}

func (m *model) addUnknownEffect(e *effect) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.unknownEffects = append(m.unknownEffects, *e)
}

// resolveUnknownEffects looks up which transactions without a reply have committed. No client may be running.
func (m *model) resolveUnknownEffects(conn *sqlclient.Conn) error {
	for ; len(m.unknownEffects) > 0; m.unknownEffects = m.unknownEffects[1:] {
		e := &m.unknownEffects[0]
		var rowCount int64
		var err error
		switch {
		case e.insertedKey != nil:
			rowCount, err = conn.QueryInt("SELECT COUNT(*) FROM "+tableDefinitions[e.table].name+" WHERE id = ?", e.insertedKey)
		case e.paymentID != 0:
			rowCount, err = conn.QueryInt("SELECT COUNT(*) FROM bench_contracts WHERE id = ? AND payment_id = ?", e.contractID, e.paymentID)
		case e.order.ID != 0:
			rowCount, err = conn.QueryInt("SELECT COUNT(*) FROM bench_orders WHERE id = ?", e.order.ID)
		case e.warehouse != 0:
			m.uncertainTotals[e.warehouse] = m.uncertainTotals[e.warehouse].Add(e.totals)
		default:
			uncertainty := m.uncertainties[e.priceID]
			uncertainty.quantityDecrease += max(0, -e.quantityDelta)
			uncertainty.quantityIncrease += max(0, e.quantityDelta)
			if e.newPriceCents != 0 {
				uncertainty.possibleCents = append(uncertainty.possibleCents, e.newPriceCents)
			}
			m.uncertainties[e.priceID] = uncertainty
		}
		if err != nil {
			return err
		}
		if rowCount > 0 {
			m.applyEffect(e, 0)
		}
	}
	return nil
}
