package bench

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
)

const (
	parallelQueryCount = 12
	scanSplitCount     = 8
	// From minLargeRowCount rows on, a table may exceed a node's cache of archived rows.
	minLargeRowCount = 5_000_000
)

// runQueryTasks calls run for each index below taskCount, in parallel, on connections to dsns[index % len(dsns)].
func (b *Benchmark) runQueryTasks(ctx context.Context, subject string, dsns []string, taskCount int, run func(index int, conn *sqlclient.Conn) error) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(parallelQueryCount)
	for index := range taskCount {
		if index > parallelQueryCount {
			b.progress.Printf("reading %s: %d%%", subject, 100*(index-parallelQueryCount)/taskCount)
		}
		tasks.Go(func() error {
			conn, err := dialForMaintenance(ctx, dsns[index%len(dsns)])
			if err != nil {
				return err
			}
			defer conn.Close()
			return run(index, conn)
		})
	}
	return tasks.Wait()
}

// shareQueryTasks is runQueryTasks for tasks that any node can run. A slow node takes fewer of them.
func (b *Benchmark) shareQueryTasks(ctx context.Context, subject string, dsns []string, taskCount int, run func(index int, conn *sqlclient.Conn) error) error {
	var nextIndex atomic.Int64
	return b.runQueryTasks(ctx, subject, dsns, min(taskCount, parallelQueryCount), func(_ int, conn *sqlclient.Conn) error {
		for index := int(nextIndex.Add(1) - 1); index < taskCount; index = int(nextIndex.Add(1) - 1) {
			b.progress.Printf("reading %s: %d%%", subject, 100*index/taskCount)
			if err := run(index, conn); err != nil {
				return err
			}
		}
		return nil
	})
}

// listKeyRanges returns conditions that cover every possible key of table exactly once.
func (b *Benchmark) listKeyRanges(table tableID) []string {
	var bounds []string
	for part := int64(1); part < scanSplitCount; part++ {
		if table == shipmentEvents {
			bounds = append(bounds, fmt.Sprintf("x'%02x%030x'", part*256/scanSplitCount, 0))
		} else {
			bounds = append(bounds, fmt.Sprint(part*(b.groupCount+1)*tradesPerGroup/scanSplitCount))
		}
	}
	if table != shipmentEvents {
		for nodeIndex := range int64(min(len(b.target.listDSNs()), scanSplitCount)) {
			bounds = append(bounds, fmt.Sprint(b.runNumber<<runNumberShift|nodeIndex<<nodeIndexShift))
		}
	}
	conditions := []string{"id < " + bounds[0], "id >= " + bounds[len(bounds)-1]}
	for index := range len(bounds) - 1 {
		conditions = append(conditions, fmt.Sprintf("id >= %s AND id < %s", bounds[index], bounds[index+1]))
	}
	return conditions
}

// listRowSources returns what follows FROM in queries that together return each row of table once.
func (b *Benchmark) listRowSources(ctx context.Context, dsns []string, table tableID) (sources []string, _ error) {
	name := b.distributions.tables[table].name
	if table == shipmentEvents && b.oldRows != nil {
		return listChangeSources(ctx, dsns, name, b.oldRows.height+1)
	}
	if table == shipmentEvents && b.target.isVinterDB && b.options.RowCount >= minLargeRowCount {
		return listChangeSources(ctx, dsns, name, 0)
	}
	conditions := b.listKeyRanges(table)
	if b.oldRows != nil {
		conditions = b.oldRows.listNewKeyRanges(table, b.runNumber, len(b.target.listDSNs()))
	}
	for _, condition := range conditions {
		sources = append(sources, name+" WHERE "+condition)
	}
	return sources, nil
}

// listChangeSources reads a table whose rows never change in the order of their insertion. In the order of a random key, each row that
// a node has evicted would take a request to its archive.
// A firstHeight of 0 stands for the table's creation.
func listChangeSources(ctx context.Context, dsns []string, name string, firstHeight int64) (sources []string, _ error) {
	const partCount = 8 * scanSplitCount
	lastHeight := int64(math.MaxInt64)
	for _, dsn := range dsns {
		conn, err := dialForMaintenance(ctx, dsn)
		if err != nil {
			return nil, err
		}
		// The history of an unused key has the operations on the table, such as its replacement by this run.
		query := "SELECT COALESCE(MAX(ledger_height), 1), LEDGER_HEIGHT() FROM LEDGER_HISTORY('" + name + "', x'00000000000000000000000000000000') WHERE ledger_operation = 'create_table'"
		_, err = conn.Query(query, func(row *sqlclient.Row) {
			firstHeight, lastHeight = max(firstHeight, row.Int(0)), min(lastHeight, row.Int(1))
		})
		if conn.Close(); err != nil {
			return nil, err
		}
	}
	const format = "LEDGER_CHANGES('%s', %s) WHERE id IS NOT NULL"
	for step := (lastHeight-firstHeight)/partCount + 1; firstHeight+step <= lastHeight; firstHeight += step {
		sources = append(sources, fmt.Sprintf(format, name, fmt.Sprint(firstHeight, ", ", firstHeight+step-1)))
	}
	return append(sources, fmt.Sprintf(format, name, fmt.Sprint(firstHeight))), nil
}

// readContent streams every row to the client, so that the checks do not depend on the server's aggregates.
func (b *Benchmark) readContent(ctx context.Context, dsns []string) (content, error) {
	actual := newContent()
	var mutex sync.Mutex // protects actual.tables and actual.goods
	tasks := []func(*sqlclient.Conn) (int, error){
		func(conn *sqlclient.Conn) (int, error) {
			return conn.Query("SELECT id, balance FROM bench_accounts", func(row *sqlclient.Row) { actual.balances[row.Int(0)] = row.Cents(1) })
		},
		func(conn *sqlclient.Conn) (int, error) {
			return conn.Query("SELECT id, unit_price, quantity FROM bench_prices",
				func(row *sqlclient.Row) { actual.prices[row.Int(0)] = priceRow{row.Cents(1), row.Int(2)} })
		},
		func(conn *sqlclient.Conn) (int, error) {
			return conn.Query("SELECT id, product_id, unit_price FROM bench_orders",
				func(row *sqlclient.Row) {
					actual.orders[row.Int(0)] = order{ID: row.Int(0), PriceID: row.Int(1), Cents: row.Cents(2)}
				})
		},
	}
	for table := range tableCount {
		if b.options.UseProduction && (table == offers || table == contracts) {
			continue
		}
		sources, err := b.listRowSources(ctx, dsns, table)
		if err != nil {
			return actual, err
		}
		for _, source := range sources {
			tasks = append(tasks, func(conn *sqlclient.Conn) (int, error) {
				summary, goods, err := b.summarizeRows(conn, table, source)
				mutex.Lock()
				defer mutex.Unlock()
				actual.addRows(table, summary, goods)
				return int(summary.rowCount), err
			})
		}
	}
	err := b.shareQueryTasks(ctx, "rows", dsns, len(tasks), func(index int, conn *sqlclient.Conn) error {
		_, err := tasks[index](conn)
		return err
	})
	if err == nil && b.options.UseProduction {
		err = b.summarizeConfidentialRows(ctx, dsns, &actual, func(c confidentialTable) string { return c.writer })
	}
	return actual, err
}

func (c *content) addRows(table tableID, summary rowSummary, goods map[goodsKey]goodsTotal) {
	c.tables[table].add(summary)
	for key, total := range goods {
		c.goods[key] = c.goods[key].add(total)
	}
}

// summarizeRows takes what follows FROM.
func (b *Benchmark) summarizeRows(conn *sqlclient.Conn, table tableID, source string) (summary rowSummary, goods map[goodsKey]goodsTotal, err error) {
	definition := &b.distributions.tables[table]
	goods = map[goodsKey]goodsTotal{}
	_, err = conn.Query(fmt.Sprintf("SELECT %s FROM %s", definition.columns, source), func(row *sqlclient.Row) {
		summary.add(rowSummary{1, definition.hashRow(row.Values())})
		key := goodsKey{table: table}
		if definition.hasStatus {
			key.status = row.Text(len(row.Values()) - 1)
		}
		if definition.hasQuantity {
			goods[key] = goods[key].add(goodsTotal{1, row.Int(1)})
		}
	})
	return summary, goods, err
}

func (b *Benchmark) checkTradeTables(ctx context.Context, dsns []string) (checks Checks) {
	actual, err := b.readContent(ctx, dsns)
	if err == nil && b.oldRows != nil {
		err = b.addOldRowChanges(ctx, dsns, &actual)
	}
	if err != nil {
		checks.addResult("rows", err, "")
		return checks
	}
	return b.model.checkContent(actual, b.receipts != nil)
}

// checkContent compares actual with the model. hasPositions says whether the order of commits is known.
func (m *model) checkContent(actual content, hasPositions bool) Checks {
	var total rowSummary
	for _, summary := range actual.tables {
		total.add(summary)
	}
	var checks Checks
	checks.addResult("rows", m.checkRows(actual), "%d rows: every acknowledged one with its values, and no other", total.rowCount)
	checks.addResult("money", m.checkBalances(actual), "%d balances equal the acknowledged payments", len(actual.balances))
	checks.addResult("goods", checkGoods(actual.goods), "quantities agree between asks, contracts and shipments")
	checks.addResult("prices", m.checkPrices(actual, hasPositions), "%d rows without a lost update or negative stock", len(actual.prices))
	checks.addResult("orders", m.checkOrders(actual.orders), "%d orders have the price of their ledger position", len(actual.orders))
	return checks
}

func (m *model) checkRows(actual content) error {
	for table, expected := range m.expected.tables {
		if actual.tables[table] != expected {
			return fmt.Errorf("%s: expected %v, actual %v", tableDefinitions[table].name, expected, actual.tables[table])
		}
	}
	return nil
}

// checkBalances implies that money is conserved, because every payment in the model sums to zero.
func (m *model) checkBalances(actual content) error {
	if len(actual.balances) != len(m.expected.balances) {
		return fmt.Errorf("expected %d accounts, actual %d", len(m.expected.balances), len(actual.balances))
	}
	for _, id := range slices.Sorted(maps.Keys(m.expected.balances)) {
		if expected := m.expected.balances[id]; actual.balances[id] != expected {
			return fmt.Errorf("account id=%d: expected balance %s, actual %s", id, sqlclient.FormatCents(expected), sqlclient.FormatCents(actual.balances[id]))
		}
	}
	return nil
}

func checkGoods(goods map[goodsKey]goodsTotal) error {
	shipped := goods[goodsKey{contracts, statusShipped}].add(goods[goodsKey{contracts, statusSettled}])
	if actual := goods[goodsKey{table: shipments}]; actual != shipped {
		return fmt.Errorf("shipped and settled contracts total %+v, but shipments total %+v", shipped, actual)
	}
	contracted := shipped.add(goods[goodsKey{contracts, statusSigned}])
	if actual := goods[goodsKey{asks, statusContracted}]; actual != contracted {
		return fmt.Errorf("contracts total %+v, but contracted asks total %+v", contracted, actual)
	}
	return nil
}

func (m *model) checkPrices(actual content, hasPositions bool) error {
	if len(actual.prices) != len(m.expected.prices) {
		return fmt.Errorf("expected %d prices, actual %d", len(m.expected.prices), len(actual.prices))
	}
	for _, id := range slices.Sorted(maps.Keys(m.expected.prices)) {
		expected, actual, uncertainty := m.expected.prices[id], actual.prices[id], m.uncertainties[id]
		lowest, highest := max(0, expected.quantity-uncertainty.quantityDecrease), expected.quantity+uncertainty.quantityIncrease
		if actual.quantity < lowest || actual.quantity > highest {
			return fmt.Errorf("price id=%d: expected quantity %d to %d, actual %d", id, lowest, highest, actual.quantity)
		}
		if hasPositions && actual.cents != expected.cents && !slices.Contains(uncertainty.possibleCents, actual.cents) {
			return fmt.Errorf("price id=%d: expected unit_price %s from position=%d, actual %s",
				id, sqlclient.FormatCents(expected.cents), m.pricePositions[id], sqlclient.FormatCents(actual.cents))
		}
	}
	return nil
}
