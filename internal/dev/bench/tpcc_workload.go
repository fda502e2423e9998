package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/bench/tpcc"
)

// tpccOperations is indexed by tpcc.Kind.
var tpccOperations = []operationKind{tpccNewOrder, tpccPayment, tpccDelivery, tpccOrderStatus, tpccStockLevel}

// assignWarehouses gives each of partyCount parties one warehouse unless the options ask for more.
func (o *Options) assignWarehouses(partyCount int64) error {
	o.TPCCScale.WarehouseCount = cmp.Or(o.TPCCScale.WarehouseCount, partyCount)
	if o.Workload == TPCC && o.TPCCScale.WarehouseCount%partyCount != 0 {
		return fmt.Errorf("warehouses=%d, expected a multiple of the %d parties", o.TPCCScale.WarehouseCount, partyCount)
	}
	return nil
}

// attachTerminal assigns one of its party's warehouses to the client. Each warehouse gets clients on every node of the party.
func (c *client) attachTerminal(connectionCount int) {
	scale := c.benchmark.options.TPCCScale
	warehousesPerParty := scale.WarehouseCount / int64(len(c.benchmark.target.parties))
	c.warehouse = int64(c.partyIndex)*warehousesPerParty + int64(c.connectionIndex)*warehousesPerParty/int64(connectionCount) + 1
	c.terminal = tpcc.NewTerminal(scale, c.warehouse, c.random, func() int64 { return c.lastID.Add(1) })
}

func (c *client) drawTPCCTransaction(kind operationKind) tpcc.Transaction {
	return c.terminal.DrawTransaction(tpcc.Kind(slices.Index(tpccOperations, kind)))
}

// attemptTPCCWrite follows BEGIN.
func (c *client) attemptTPCCWrite(transaction tpcc.Transaction) error {
	totals, err := transaction.Run(c.conn)
	if errors.Is(err, tpcc.ErrRollBack) {
		return errNothingToDo
	} else if err != nil {
		return err
	}
	return c.commit(effect{warehouse: c.warehouse, totals: totals}, "COMMIT")
}

func (c *client) attemptTPCCRead(kind operationKind) error {
	if err := c.beginTransaction(); err != nil {
		return err
	}
	if _, err := c.drawTPCCTransaction(kind).Run(c.conn); err != nil {
		return err
	}
	_, _, err := c.conn.Commit("COMMIT")
	c.isInTransaction = err != nil
	return err
}

func (b *Benchmark) loadTPCC(ctx context.Context, conn *sqlclient.Conn) error {
	if b.options.ReuseData {
		return b.reuseTPCCTables(ctx, conn)
	}
	b.runNumber = 1
	if err := b.recreateTables(ctx, conn, sqlclient.SplitScript(strings.ReplaceAll(tpcc.Schema, "CREATE TABLE ", ""))...); err != nil {
		return err
	}
	if _, err := b.synchronizeReplicas(ctx); err != nil {
		return err
	}
	chunks := tpcc.ListChunks(b.options.TPCCScale, b.options.Seed)
	err := b.loadInParallel(ctx, 0, int64(len(chunks)), func(index int64, _ int) (tables []tableRows) {
		rows := chunks[index]()
		for _, name := range slices.Sorted(maps.Keys(rows)) {
			tables = append(tables, tableRows{name, len(rows[name][0]), slices.Concat(rows[name]...)})
		}
		return tables
	})
	if err == nil {
		_, err = b.synchronizeReplicas(ctx)
	}
	return err
}

// reuseTPCCTables takes the current totals as the expected ones, and finds unused IDs.
func (b *Benchmark) reuseTPCCTables(ctx context.Context, conn *sqlclient.Conn) error {
	dsns, err := b.synchronizeReplicas(ctx)
	if err != nil {
		return err
	}
	content, err := b.readTPCCContent(ctx, dsns)
	if err == nil {
		err = content.CheckConsistency()
	}
	if err != nil {
		return fmt.Errorf("reuse the tables of an earlier run: %w", err)
	}
	lastID, err := conn.QueryInt("SELECT MAX(h_id) FROM bench_tpcc_history")
	b.runNumber, b.model.warehouseTotals = lastID>>runNumberShift+1, content.ComputeTotals()
	return err
}

func (b *Benchmark) readTPCCContent(ctx context.Context, dsns []string) (*tpcc.Content, error) {
	content, scans := tpcc.NewContent(b.options.TPCCScale)
	return content, b.runQueryTasks(ctx, "rows", dsns, len(scans), func(index int, conn *sqlclient.Conn) error {
		_, err := conn.Query(scans[index].Query, scans[index].Visit)
		return err
	})
}

func (b *Benchmark) checkTPCCTables(ctx context.Context, dsns []string) (checks Checks) {
	content, err := b.readTPCCContent(ctx, dsns)
	if err != nil {
		checks.addResult("consistency", err, "")
		return checks
	}
	warehouseCount := b.options.TPCCScale.WarehouseCount
	checks.addResult("consistency", content.CheckConsistency(), "conditions 1 to 12 hold, and the stock and payment counters")
	checks.addResult("totals", b.model.checkWarehouseTotals(content.ComputeTotals(), warehouseCount),
		"%d warehouses have the acknowledged orders, payments and deliveries, and no others", warehouseCount)
	return checks
}

func (m *model) checkWarehouseTotals(actual map[int64]tpcc.Totals, warehouseCount int64) error {
	for id := int64(1); id <= warehouseCount; id++ {
		lowest, highest := m.warehouseTotals[id], m.warehouseTotals[id].Add(m.uncertainTotals[id])
		if lowest.Exceeds(actual[id]) || actual[id].Exceeds(highest) {
			return fmt.Errorf("warehouse id=%d: expected %+v to %+v, actual %+v", id, lowest, highest, actual[id])
		}
	}
	return nil
}
