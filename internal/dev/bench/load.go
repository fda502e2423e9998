package bench

import (
	"context"
	"database/sql/driver"
	"fmt"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
)

// Loaded trade n has the ask, contract and shipment ID n and the offer IDs 2n and 2n+1. Trades come
// in groups of ten: one in each of the first four stages, and six that are settled. Group numbers
// start at 1. A row that a run inserts has the ID (run number, node index, counter).
const (
	tradesPerGroup       = 10
	eventsPerShipment    = 5
	rowsPerGroup         = 10 + 20 + 8 + 7 + 7*eventsPerShipment
	groupsPerTransaction = 8
	// minimumNewGroupCount gives a run on reused data its own open trades.
	minimumNewGroupCount = 1250

	nodeIndexShift = 36
	runNumberShift = 48

	initialBalanceCents  = 100_000_000_00
	initialStockQuantity = 500
)

// getLoadedID returns the ID of the row of a loaded group that is in stage s.
func getLoadedID(group int64, s stage) int64 {
	id := group*tradesPerGroup + int64(s)
	if s == awaitingAcceptance {
		return 2 * id
	}
	return id
}

// LoadData creates or reuses the tables, loads the initial rows, and fills the model and the pools.
func (b *Benchmark) LoadData(ctx context.Context) error {
	if b.target.manifest != nil { // A node may still be catching up with an earlier load.
		if _, err := b.synchronizeReplicas(ctx); err != nil {
			return err
		}
	}
	conn, err := dialForMaintenance(ctx, b.target.listDSNs()[0])
	if err != nil {
		return err
	}
	defer conn.Close()
	if err := b.target.identifyParties(ctx); err != nil {
		return err
	}
	if b.options.Workload == TPCC {
		return b.loadTPCC(ctx, conn)
	}
	if err := b.recreateTables(ctx, conn, orderTableDefinition); err != nil {
		return err
	}
	if b.options.ReuseData {
		err = b.reuseTables(ctx, conn)
	} else {
		err = b.createTables(ctx, conn)
	}
	if err != nil {
		return err
	}
	b.model.recordInitialPrices()
	b.firstGroup = b.groupCount + 1
	if _, err := b.synchronizeReplicas(ctx); err != nil || b.options.Workload == HotPrices {
		return err
	}
	requestedCount := b.options.RowCount / rowsPerGroup
	b.groupCount = max(requestedCount, b.groupCount+min(requestedCount, minimumNewGroupCount))
	if b.options.UseProduction { // Each party needs trades that it can read.
		b.groupCount = max(b.groupCount, int64(len(b.target.parties)+1)*groupsPerTransaction)
	}
	if err := b.loadGroups(ctx, b.firstGroup, b.groupCount); err != nil {
		return err
	}
	b.fillPools()
	_, err = b.synchronizeReplicas(ctx)
	return err
}

// fillPools adds the trades of the newest loaded groups. The workers divide them, and with Options.UseProduction each goes to the party that loaded it.
func (b *Benchmark) fillPools() {
	g := b.distributions.newGenerator(0, 0)
	firstGroup := max(b.firstGroup, b.groupCount-poolCapacity+1)
	for group := firstGroup; group <= b.groupCount; group++ {
		partyIndex, isOwn := 0, b.share == nil || int(group-firstGroup)%len(b.target.listDSNs()) == b.share.nodeIndex
		if g.readers != nil {
			partyIndex, _ = g.readers.getGroupReaders(group)
			isOwn = b.share == nil || partyIndex == b.share.partyIndex && int(group)%len(b.target.parties[partyIndex].dsns) == b.share.dsnIndex
		}
		for s := stage(0); s < stageCount && isOwn; s++ {
			b.getPools(partyIndex)[s].addID(g, getLoadedID(group, s))
		}
	}
}

func (b *Benchmark) createTables(ctx context.Context, conn *sqlclient.Conn) error {
	definitions := listTradeDefinitions(b.options.UseConstraints)
	if b.options.UseProduction {
		definitions = listProductionDefinitions(b.target.parties)
	}
	if err := b.recreateTables(ctx, conn, definitions...); err != nil {
		return err
	}
	b.runNumber = 1
	g := b.distributions.newGenerator(0, 0)
	var accounts, prices []driver.Value
	for id := int64(1); id <= int64(b.options.AccountCount); id++ {
		party := b.target.parties[int(id)%len(b.target.parties)].name
		accounts = append(accounts, id, party, fmt.Sprintf("account %d", id), sqlclient.FormatCents(initialBalanceCents))
		b.model.expected.balances[id] = initialBalanceCents
	}
	for id := int64(1); id <= int64(b.options.PriceCount); id++ {
		price := priceRow{g.drawPriceCents(), initialStockQuantity}
		prices = append(prices, id, fmt.Sprintf("product %d", id), sqlclient.FormatCents(price.cents), price.quantity)
		b.model.expected.prices[id] = price
	}
	if err := insertRows(conn, defineTable("accounts", "id, party, name, balance").describeRows(accounts)); err != nil {
		return err
	}
	if err := insertRows(conn, defineTable("prices", "id, product, unit_price, quantity").describeRows(prices)); err != nil || !b.options.UseProduction {
		return err
	}
	return addAccountRule(conn)
}

// reuseTables takes the current content as the expected one, and finds unused IDs.
func (b *Benchmark) reuseTables(ctx context.Context, conn *sqlclient.Conn) error {
	findLargestID := func(table tableID, limit int64) (id int64, err error) {
		query := "SELECT id FROM " + tableDefinitions[table].name + " WHERE id < ? ORDER BY id DESC LIMIT 1"
		if _, err = conn.Query(query, func(row *sqlclient.Row) { id = row.Int(0) }, limit); err != nil {
			err = fmt.Errorf("reuse the tables of an earlier run: %w", err)
		}
		return id, err
	}
	if _, err := b.synchronizeReplicas(ctx); err != nil {
		return err
	}
	for table := range shipmentEvents {
		id, err := findLargestID(table, 1<<62)
		if err != nil {
			return err
		}
		b.runNumber = max(b.runNumber, id>>runNumberShift+1)
	}
	lastTrade, err := findLargestID(asks, 1<<runNumberShift)
	if err != nil {
		return err
	}
	b.groupCount = lastTrade / tradesPerGroup
	if err := b.loadMissingGroups(ctx, conn); err != nil {
		return err
	}
	dsns, err := b.synchronizeReplicas(ctx)
	if err != nil {
		return err
	}
	if b.options.SkipsOldRows {
		if b.oldRows, err = findOldRowBounds(conn, b.groupCount); err != nil {
			return err
		}
	}
	b.model.expected, err = b.readContent(ctx, dsns)
	if err != nil {
		return err
	}
	if actual := b.model.expected; len(actual.prices) < b.options.PriceCount || len(actual.balances) < b.options.AccountCount {
		return fmt.Errorf("prices=%d and accounts=%d, but the reused tables have %d and %d",
			b.options.PriceCount, b.options.AccountCount, len(actual.prices), len(actual.balances))
	}
	return nil
}

// loadMissingGroups fills the gaps that an interrupted load has left below b.groupCount.
func (b *Benchmark) loadMissingGroups(ctx context.Context, conn *sqlclient.Conn) error {
	nextGroup := max(1, b.groupCount-(transactionsPerRound+1)*groupsPerTransaction)
	var gaps [][2]int64
	_, err := conn.Query("SELECT id FROM bench_asks WHERE id >= ? AND id < ? AND id % ? = 0 ORDER BY id", func(row *sqlclient.Row) {
		group := row.Int(0) / tradesPerGroup
		if group > nextGroup {
			gaps = append(gaps, [2]int64{nextGroup, group - 1})
		}
		nextGroup = group + 1
	}, nextGroup*tradesPerGroup, int64(1)<<runNumberShift, int64(tradesPerGroup))
	for index := 0; index < len(gaps) && err == nil; index++ {
		err = b.loadGroups(ctx, gaps[index][0], gaps[index][1])
	}
	return err
}

// loadGroups inserts the groups from firstGroup to lastGroup. Transaction n has the groups from n*groupsPerTransaction on.
func (b *Benchmark) loadGroups(ctx context.Context, firstGroup, lastGroup int64) error {
	return b.loadInParallel(ctx, firstGroup/groupsPerTransaction, lastGroup/groupsPerTransaction+1, func(index int64, partyIndex int) (tables []tableRows) {
		first := index * groupsPerTransaction
		for table, values := range b.generateGroups(max(first, firstGroup), min(first+groupsPerTransaction-1, lastGroup), partyIndex) {
			tables = append(tables, b.distributions.tables[table].describeRows(values))
			b.model.addLoadedRows(tableID(table), tables[table])
		}
		return tables
	})
}

func (b *Benchmark) generateGroups(first, last int64, partyIndex int) (rows [tableCount][]driver.Value) {
	g := b.distributions.newGenerator(uint64(first), partyIndex)
	g.setTime(time.Date(2022, time.January, 1, 0, 0, int(first), 0, time.UTC))
	for id := first * tradesPerGroup; id < (last+1)*tradesPerGroup; id++ {
		s := min(stage(id%tradesPerGroup), inTransit)
		terms := contractTerms{askID: id}
		askStatus := statusContracted
		if s < awaitingShipment {
			askStatus = statusOpen
		}
		rows[asks] = g.appendAsk(rows[asks], &terms, askStatus)
		losingReader, reader := g.listLoadedReaders(id)
		terms.offerID, terms.reader = 2*id+1, losingReader
		rows[offers] = g.appendOffer(rows[offers], &terms)
		terms.offerID, terms.reader = 2*id, reader
		rows[offers] = g.appendOffer(rows[offers], &terms)
		if s >= awaitingShipment {
			status := [...]string{awaitingShipment: statusSigned, awaitingSettlement: statusShipped, inTransit: statusSettled}[s]
			rows[contracts] = g.appendContract(rows[contracts], id, terms, status)
		}
		if s >= awaitingSettlement {
			rows[shipments] = g.appendShipment(rows[shipments], id, id, terms.quantity)
			for range eventsPerShipment {
				rows[shipmentEvents] = g.appendShipmentEvent(rows[shipmentEvents], id)
			}
		}
	}
	return rows
}
