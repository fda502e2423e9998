package bench

import (
	"database/sql/driver"
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/bench/tpcc"
)

// operationKind is one type of transaction or read.
type operationKind int

const (
	postAsk operationKind = iota
	makeOffer
	acceptOffer
	shipContract
	settleContract
	addShipmentEvent
	setPrice
	addStock
	takeStock
	lockAndAddStock
	readAndAddStock
	orderAtReadPrice
	orderInOneStatement
	orderAtAggregatedPrice
	orderWithoutPrice
	tpccNewOrder
	tpccPayment
	tpccDelivery
	pointRead
	rangeRead
	joinRead
	tpccOrderStatus
	tpccStockLevel
	operationKindCount
)

var operationNames = [operationKindCount]string{
	"post_ask", "make_offer", "accept_offer", "ship_contract", "settle_contract", "add_shipment_event",
	"price_absolute", "price_relative", "price_guarded", "price_for_update", "price_read_update",
	"order_read_insert", "order_insert_select", "order_aggregate", "order_uncontended", "new_order", "payment", "delivery",
	"point_read", "range_read", "join_read", "order_status", "stock_level",
}

// writeShares holds the share of each kind among the writes of the trade workload. Each stage
// produces slightly more trades than the next one consumes, so that no pool runs empty.
var writeShares = [...]float64{
	postAsk: 0.10, makeOffer: 0.20,
	acceptOffer: 0.070, shipContract: 0.067, settleContract: 0.063,
	addShipmentEvent: 0.35,
	setPrice:         0.05, addStock: 0.05, takeStock: 0.05,
}

// finalOfferShare of the offers for recent asks are the last one for their ask and can be accepted.
const finalOfferShare = 0.42

// errNothingToDo means that the chosen row does not permit the transaction: another client was
// first, the stock is too low, or the node has not applied the row yet.
var errNothingToDo = errors.New("transaction changed no row")

// write is the choice that stays the same over the retries of one transaction.
type write struct {
	kind  operationKind
	rowID int64
	// sourcePool is nil unless rowID was taken from it.
	sourcePool *recentPool
	// advancesStage adds the transaction's result to the pool of the next stage.
	advancesStage   bool
	tpccTransaction tpcc.Transaction
}

func (g *generator) drawWriteKind(workload Workload) operationKind {
	if workload == TPCC {
		return tpccOperations[tpcc.DrawKind(g.random)]
	}
	if workload == HotPrices {
		return setPrice + operationKind(g.random.IntN(3))
	}
	remainder := g.random.Float64()
	for kind, share := range writeShares {
		remainder -= share
		if remainder < 0 {
			return operationKind(kind)
		}
	}
	return takeStock
}

// drawLoadedGroup is uniform over the groups that the party can read.
func (c *client) drawLoadedGroup() int64 {
	c.accessesOldRow = true
	for {
		if group := 1 + c.random.Int64N(c.benchmark.groupCount); c.canReadGroup(group) {
			return group
		}
	}
}

// drawLoadedTrade returns a uniformly chosen loaded trade that has reached at least stage s.
func (c *client) drawLoadedTrade(s stage) int64 {
	return c.drawLoadedGroup()*tradesPerGroup + int64(s) + c.random.Int64N(tradesPerGroup-int64(s))
}

// drawRowID returns a recent ID of stage s without consuming it, or at times any loaded trade
// that has reached minimumStage.
func (c *client) drawRowID(s, minimumStage stage) int64 {
	if id := c.pools[s].peekID(c.generator); id != 0 && !c.drawBool(uniformAccessShare) {
		return id
	}
	return c.drawLoadedTrade(minimumStage)
}

func (c *client) drawWrite(kind operationKind) write {
	w := write{kind: kind, advancesStage: true}
	switch kind {
	case postAsk:
	case makeOffer, acceptOffer, shipContract, settleContract:
		s := awaitingOffers + stage(kind-makeOffer)
		switch {
		case c.drawBool(uniformAccessShare):
			w.rowID, w.advancesStage = getLoadedID(c.drawLoadedGroup(), s), kind != makeOffer
		case kind == makeOffer && !c.drawBool(finalOfferShare):
			w.rowID, w.advancesStage = c.pools[s].peekID(c.generator), false
		default:
			w.sourcePool = &c.pools[s]
			w.rowID = w.sourcePool.takeID(c.generator)
		}
		if w.rowID == 0 {
			return c.drawWrite(kind - 1) // The previous kind refills the empty pool.
		}
	case addShipmentEvent:
		w.rowID = c.drawRowID(inTransit, awaitingSettlement)
	case tpccNewOrder, tpccPayment, tpccDelivery:
		w.tpccTransaction = c.drawTPCCTransaction(kind)
	default:
		w.rowID = c.drawSkewedID(c.prices)
	}
	return w
}

// attemptWrite runs w once. Each attempt inserts under new keys, so the rows of an aborted attempt
// cannot be mistaken for those of its retry.
func (c *client) attemptWrite(w write) error {
	if err := c.conn.SetHints(sqlclient.Hints{Key: c.idempotencyKey}); err != nil {
		return err
	}
	switch w.kind {
	case addShipmentEvent:
		return c.addShipmentEvent(w.rowID)
	case orderInOneStatement:
		return c.orderInOneStatement(w.rowID)
	case orderWithoutPrice:
		return c.orderWithoutPrice()
	case setPrice:
		cents := c.drawPriceCents()
		return c.commit(effect{priceID: w.rowID, newPriceCents: cents},
			"UPDATE bench_prices SET unit_price = ? WHERE id = ?", sqlclient.FormatCents(cents), w.rowID)
	case addStock:
		quantity := 1 + c.random.Int64N(20)
		return c.commit(effect{priceID: w.rowID, quantityDelta: quantity},
			"UPDATE bench_prices SET quantity = quantity + ? WHERE id = ?", quantity, w.rowID)
	case takeStock:
		quantity := 1 + c.random.Int64N(20)
		return c.commit(effect{priceID: w.rowID, quantityDelta: -quantity},
			"UPDATE bench_prices SET quantity = quantity - ? WHERE id = ? AND quantity >= ?", quantity, w.rowID, quantity)
	}
	if err := c.beginTransaction(); err != nil {
		return err
	}
	switch w.kind {
	case tpccNewOrder, tpccPayment, tpccDelivery:
		return c.attemptTPCCWrite(w.tpccTransaction)
	case postAsk:
		return c.postAsk()
	case makeOffer:
		return c.makeOffer(w.rowID, w.advancesStage)
	case acceptOffer:
		return c.acceptOffer(w.rowID)
	case shipContract:
		return c.shipContract(w.rowID)
	case settleContract:
		return c.settleContract(w.rowID)
	case orderAtAggregatedPrice:
		return c.orderAtAggregatedPrice(w.rowID)
	case orderAtReadPrice:
		return c.orderAtReadPrice(w.rowID)
	case readAndAddStock:
		return c.readAndAddStock(w.rowID, "")
	}
	return c.readAndAddStock(w.rowID, " FOR UPDATE")
}

// addShipmentEvent accepts a missing shipment only if another party inserted it: a party reads its own commits at once.
func (c *client) addShipmentEvent(shipmentID int64) error {
	c.values = c.appendShipmentEvent(c.values[:0], shipmentID)
	err := c.commit(c.describeInsert(shipmentEvents), c.tables[shipmentEvents].insertOne, c.values...)
	if sqlclient.GetErrorNumber(err) == missingParentNumber && c.isInsertedByAnotherParty(shipmentID) {
		return errNothingToDo
	}
	return err
}

func (c *client) isInsertedByAnotherParty(rowID int64) bool {
	if rowID>>runNumberShift != c.benchmark.runNumber {
		return false
	}
	target, nodeIndex := c.benchmark.target, rowID%(1<<runNumberShift)>>nodeIndexShift
	return target.findPartyIndex(target.listDSNs()[nodeIndex]) != c.partyIndex
}

func (c *client) describeInsert(table tableID) effect {
	return effect{insertedKey: c.values[0], table: table, rowHash: c.tables[table].hashRow(c.values)}
}

// pooledID is a row that enters a stage when its transaction commits.
type pooledID struct {
	stage stage
	id    int64
}

// insertAndCommit ends a transaction with the insert of c.values.
func (c *client) insertAndCommit(table tableID, results ...pooledID) error {
	if err := c.commitAfter(c.describeInsert(table), c.tables[table].insertOne, c.values...); err != nil {
		return err
	}
	for _, result := range results {
		c.pools[result.stage].addID(c.generator, result.id)
	}
	return nil
}

// readRow reads the row with the key id. Unless status is empty, the first column must equal it.
func (c *client) readRow(query string, id int64, status string, visit func(*sqlclient.Row)) error {
	isUsable := false
	_, err := c.conn.Query(query, func(row *sqlclient.Row) {
		isUsable = status == "" || string(row.Bytes(0)) == status
		visit(row)
	}, id)
	if err == nil && !isUsable {
		return errNothingToDo
	}
	return err
}

func (c *client) writeRow(query string, arguments ...driver.Value) error {
	affectedRows, err := c.conn.Exec(query, arguments...)
	if err != nil {
		return err
	}
	return checkAffectedRows(query, affectedRows)
}

func checkAffectedRows(query string, affectedRows int64) error {
	switch affectedRows {
	case 0:
		return errNothingToDo
	case 1:
		return nil
	}
	return fmt.Errorf("%s: %w: expected at most 1 affected row, actual %d", query, sqlclient.ErrUnexpectedResult, affectedRows)
}

func (c *client) postAsk() error {
	terms := contractTerms{askID: c.lastID.Add(1)}
	c.values = c.appendAsk(c.values[:0], &terms, statusOpen)
	return c.insertAndCommit(asks, pooledID{awaitingOffers, terms.askID})
}

func (c *client) readOpenAsk(terms *contractTerms) error {
	return c.readRow("SELECT status, buyer_id, quantity, price_limit FROM bench_asks WHERE id = ?", terms.askID, statusOpen,
		func(row *sqlclient.Row) { terms.buyerID, terms.quantity = row.Int(1), row.Int(2) })
}

func (c *client) makeOffer(askID int64, isFinal bool) error {
	terms := contractTerms{askID: askID, offerID: c.lastID.Add(1), reader: c.drawReader()}
	if err := c.readOpenAsk(&terms); err != nil {
		return err
	}
	c.values = c.appendOffer(c.values[:0], &terms)
	if !isFinal {
		return c.insertAndCommit(offers)
	}
	return c.insertAndCommit(offers, pooledID{awaitingAcceptance, terms.offerID})
}

// Status changes repeat the status in their condition, so that they are also correct on a peer
// that is not serializable.
func (c *client) acceptOffer(offerID int64) error {
	terms := contractTerms{offerID: offerID, reader: c.drawReader()}
	err := c.readRow("SELECT ask_id, seller_id, unit_price FROM bench_offers WHERE id = ?", offerID, "", func(row *sqlclient.Row) {
		terms.askID, terms.sellerID, terms.priceCents = row.Int(0), row.Int(1), row.Cents(2)
	})
	if err != nil {
		return err
	}
	if err := c.readOpenAsk(&terms); err != nil {
		return err
	}
	if err := c.writeRow("UPDATE bench_asks SET status = 'contracted' WHERE id = ? AND status = 'open'", terms.askID); err != nil {
		return err
	}
	contractID := c.lastID.Add(1)
	c.values = c.appendContract(c.values[:0], contractID, terms, statusSigned)
	return c.insertAndCommit(contracts, pooledID{awaitingShipment, contractID})
}

func (c *client) shipContract(contractID int64) error {
	var quantity int64
	err := c.readRow("SELECT status, quantity FROM bench_contracts WHERE id = ?", contractID, statusSigned,
		func(row *sqlclient.Row) { quantity = row.Int(1) })
	if err != nil {
		return err
	}
	if err := c.writeRow("UPDATE bench_contracts SET status = 'shipped' WHERE id = ? AND status = 'signed'", contractID); err != nil {
		return err
	}
	shipmentID := c.lastID.Add(1)
	c.values = c.appendShipment(c.values[:0], shipmentID, contractID, quantity)
	return c.insertAndCommit(shipments, pooledID{awaitingSettlement, contractID}, pooledID{inTransit, shipmentID})
}

func (c *client) settleContract(contractID int64) error {
	payment := effect{paymentID: c.lastID.Add(1), contractID: contractID}
	err := c.readRow("SELECT status, buyer_id, seller_id, amount FROM bench_contracts WHERE id = ?", contractID, statusShipped,
		func(row *sqlclient.Row) {
			payment.buyerID, payment.sellerID, payment.amountCents = row.Int(1), row.Int(2), row.Cents(3)
		})
	if err != nil {
		return err
	}
	err = c.writeRow("UPDATE bench_contracts SET status = 'settled', payment_id = ? WHERE id = ? AND status = 'shipped'",
		payment.paymentID, contractID)
	if err != nil {
		return err
	}
	changes := [2]struct{ accountID, cents int64 }{{payment.buyerID, -payment.amountCents}, {payment.sellerID, payment.amountCents}}
	if changes[0].accountID > changes[1].accountID { // Ascending keys avoid deadlocks on a peer that locks rows.
		changes[0], changes[1] = changes[1], changes[0]
	}
	// Without the cast, MySQL adds a text argument as a floating-point number.
	const query = "UPDATE bench_accounts SET balance = balance + CAST(? AS DECIMAL(18,2)) WHERE id = ?"
	if err := c.writeRow(query, sqlclient.FormatCents(changes[0].cents), changes[0].accountID); err != nil {
		return err
	}
	return c.commitAfter(payment, query, sqlclient.FormatCents(changes[1].cents), changes[1].accountID)
}
