package bench

import (
	"context"
	"database/sql/driver"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/examples/trade"
	"github.com/vinterhall/vinterdb/internal/sqlclient"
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

	loadConnectionCount  = 24
	maintenanceTimeout   = 5 * time.Minute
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

func dialForMaintenance(ctx context.Context, dsn string) (*sqlclient.Conn, error) {
	conn, err := sqlclient.Dial(ctx, dsn, sqlclient.Options{Timeout: maintenanceTimeout, UseTextProtocol: true, CloseWithContext: true})
	if err == nil {
		// Galera then waits for earlier commits of other nodes. Other servers reject the variable.
		_, _ = conn.Exec("SET SESSION wsrep_sync_wait = 7")
	}
	return conn, err
}

// loadData creates or reuses the tables, loads the initial rows, and fills the model and the pools.
func (b *Benchmark) loadData(ctx context.Context) error {
	conn, err := dialForMaintenance(ctx, b.target.listDSNs()[0])
	if err != nil {
		return err
	}
	defer conn.Close()
	if err := recreateTable(conn, orderTableDefinition); err != nil {
		return err
	}
	if b.options.ReuseData {
		err = b.reuseTables(ctx, conn)
	} else {
		err = b.createTables(conn)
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
	if err := b.loadGroups(ctx, b.firstGroup); err != nil {
		return err
	}
	b.fillPools(0, 1)
	_, err = b.synchronizeReplicas(ctx)
	return err
}

// fillPools adds the trades of every stride-th of the newest loaded groups, starting at offset.
func (b *Benchmark) fillPools(offset, stride int64) {
	g := b.distributions.newGenerator(0, "")
	for group := max(b.firstGroup, b.groupCount-poolCapacity+1) + offset; group <= b.groupCount; group += stride {
		for s := range stageCount {
			b.pools[s].addID(g, getLoadedID(group, s))
		}
	}
}

// recreateTable replaces the table whose name starts definition.
func recreateTable(conn *sqlclient.Conn, definition string) error {
	name, _, _ := strings.Cut(definition, " ")
	for _, query := range []string{"DROP TABLE IF EXISTS " + name, "CREATE TABLE " + definition} {
		if _, err := conn.Exec(query); err != nil {
			return fmt.Errorf("recreate table %s: %w", name, err)
		}
	}
	return nil
}

func (b *Benchmark) createTables(conn *sqlclient.Conn) error {
	for _, statement := range sqlclient.SplitScript(trade.Schema) {
		// The policies would keep a later run from dropping the tables.
		definition, _, _ := strings.Cut(tablePrefix+strings.TrimPrefix(statement, "CREATE TABLE "), "/*!99999 POLICY")
		if err := recreateTable(conn, definition); err != nil {
			return err
		}
	}
	b.runNumber = 1
	g := b.distributions.newGenerator(0, "")
	var accounts, prices []driver.Value
	for id := int64(1); id <= int64(b.options.AccountCount); id++ {
		party := b.target.parties[int(id)%len(b.target.parties)].name
		accounts = append(accounts, id, party, fmt.Sprintf("account %d", id), formatCents(initialBalanceCents))
		b.model.expected.balances[id] = initialBalanceCents
	}
	for id := int64(1); id <= int64(b.options.PriceCount); id++ {
		price := priceRow{g.drawPriceCents(), initialStockQuantity}
		prices = append(prices, id, fmt.Sprintf("product %d", id), formatCents(price.cents), price.quantity)
		b.model.expected.prices[id] = price
	}
	if err := insertRows(conn, defineTable("accounts", "id, party, name, balance"), accounts); err != nil {
		return err
	}
	return insertRows(conn, defineTable("prices", "id, product, unit_price, quantity"), prices)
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
	dsns, err := b.synchronizeReplicas(ctx)
	if err != nil {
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
	if b.model.expected, err = b.readContent(ctx, dsns); err != nil {
		return err
	}
	if actual := b.model.expected; len(actual.prices) < b.options.PriceCount || len(actual.balances) < b.options.AccountCount {
		return fmt.Errorf("prices=%d and accounts=%d, but the reused tables have %d and %d",
			b.options.PriceCount, b.options.AccountCount, len(actual.prices), len(actual.balances))
	}
	return nil
}

func insertRows(conn *sqlclient.Conn, definition tableDefinition, values []driver.Value) error {
	const rowsPerStatement = 500
	columnCount := definition.countColumns()
	for chunk := range slices.Chunk(values, rowsPerStatement*columnCount) {
		if _, err := conn.Exec(definition.formatInsert(len(chunk)/columnCount), chunk...); err != nil {
			return fmt.Errorf("insert into %s: %w", definition.name, err)
		}
	}
	return nil
}

// loadGroups inserts the groups from firstGroup to b.groupCount over parallel connections.
func (b *Benchmark) loadGroups(ctx context.Context, firstGroup int64) error {
	var nextGroup atomic.Int64
	nextGroup.Store(firstGroup)
	dsns := b.target.listDSNs()
	workers, ctx := errgroup.WithContext(ctx)
	for index := range loadConnectionCount {
		workers.Go(func() error {
			conn, err := dialForMaintenance(ctx, dsns[index%len(dsns)])
			if err != nil {
				return err
			}
			defer conn.Close()
			for ctx.Err() == nil {
				first := nextGroup.Add(groupsPerTransaction) - groupsPerTransaction
				if first > b.groupCount {
					return nil
				}
				rows := b.generateGroups(first, min(first+groupsPerTransaction-1, b.groupCount))
				if err := b.commitLoadedRows(ctx, conn, rows); err != nil {
					return err
				}
				b.progress.Printf("loading: %d of %d rows", first*rowsPerGroup, b.groupCount*rowsPerGroup)
			}
			return ctx.Err()
		})
	}
	return workers.Wait()
}

func (b *Benchmark) generateGroups(first, last int64) (rows [tableCount][]driver.Value) {
	g := b.distributions.newGenerator(uint64(first), b.target.parties[int(first/groupsPerTransaction)%len(b.target.parties)].name)
	g.setTime(time.Date(2022, time.January, 1, 0, 0, int(first), 0, time.UTC))
	for id := first * tradesPerGroup; id < (last+1)*tradesPerGroup; id++ {
		s := min(stage(id%tradesPerGroup), inTransit)
		terms := contractTerms{askID: id}
		askStatus := statusContracted
		if s < awaitingShipment {
			askStatus = statusOpen
		}
		rows[asks] = g.appendAsk(rows[asks], &terms, askStatus)
		for _, terms.offerID = range []int64{2*id + 1, 2 * id} {
			rows[offers] = g.appendOffer(rows[offers], &terms)
		}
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

// commitLoadedRows inserts rows in one transaction, which it repeats while nothing was committed.
func (b *Benchmark) commitLoadedRows(ctx context.Context, conn *sqlclient.Conn, rows [tableCount][]driver.Value) error {
	for deadline := time.Now().Add(maintenanceTimeout); ; {
		_, err := conn.Exec("BEGIN")
		for table := range tableCount {
			if err == nil {
				err = insertRows(conn, tableDefinitions[table], rows[table])
			}
		}
		if err == nil {
			if _, err = conn.Exec("COMMIT"); err == nil {
				b.model.addLoadedRows(rows)
				return nil
			}
		}
		class := sqlclient.ClassifyError(err)
		isRetryable := class == sqlclient.Conflict || class == sqlclient.Unavailable || class == sqlclient.Overloaded
		if !isRetryable || time.Now().After(deadline) || ctx.Err() != nil {
			return err
		}
		if _, err := conn.Exec("ROLLBACK"); err != nil {
			return err
		}
		time.Sleep(maximumBackoff)
	}
}
