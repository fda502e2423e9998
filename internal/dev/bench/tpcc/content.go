package tpcc

import "github.com/vinterhall/vinterdb/internal/base/sqlclient"

// rowKey identifies a warehouse, district, customer, order or stock row. Fields that its key lacks are 0.
type rowKey struct{ Warehouse, District, ID int64 }

func (k rowKey) getDistrict() rowKey  { return rowKey{Warehouse: k.Warehouse, District: k.District} }
func (k rowKey) getWarehouse() rowKey { return rowKey{Warehouse: k.Warehouse} }

func readKey(row *sqlclient.Row) rowKey { return rowKey{row.Int(0), row.Int(1), row.Int(2)} }

// column holds one number for each row. A missing key has the value 0.
type column map[rowKey]int64

func (c column) sumBy(getGroup func(rowKey) rowKey) column {
	sums := column{}
	for key, value := range c {
		sums[getGroup(key)] += value
	}
	return sums
}

func (c column) mapValues(compute func(key rowKey, value int64) int64) column {
	result := make(column, len(c))
	for key, value := range c {
		result[key] = compute(key, value)
	}
	return result
}

func (c column) countBy(getGroup func(rowKey) rowKey) column {
	counts := column{}
	for key := range c {
		counts[getGroup(key)]++
	}
	return counts
}

// Content holds the columns that the consistency conditions use. Amounts are in cents.
type Content struct {
	scale                                                   Scale
	warehouseYTD, districtYTD, nextOrderID                  column
	balance, ytdPayment, paymentCount, deliveryCount        column // by customer
	historyByDistrict, historyByCustomer, historyRowCount   column
	orderCustomer, declaredLineCount, lacksCarrier, isNew   column // by order
	lineCount, undeliveredLineCount, deliveredCents         column // by order
	stockQuantity, stockYTD, stockOrderCount, remoteCount   column
	orderedQuantity, orderedLineCount, orderedRemotelyCount column // by stock row, without the loaded orders
	orderedCents                                            column // by warehouse, without the loaded orders
}

// Scan is a query, and the function that adds each of its rows to a Content.
type Scan struct {
	Query string
	Visit func(*sqlclient.Row)
}

// NewContent returns an empty Content and the scans that fill it, which may run concurrently.
// They stream every row, so that the checks do not depend on the server's aggregates.
func NewContent(scale Scale) (*Content, []Scan) {
	c := &Content{scale: scale}
	return c, []Scan{
		scanColumns("SELECT w_id, 0, 0, w_ytd FROM bench_tpcc_warehouse", 1, &c.warehouseYTD),
		scanColumns("SELECT d_w_id, d_id, 0, d_ytd, d_next_o_id FROM bench_tpcc_district", 1, &c.districtYTD, &c.nextOrderID),
		scanColumns("SELECT c_w_id, c_d_id, c_id, c_balance, c_ytd_payment, c_payment_cnt, c_delivery_cnt FROM bench_tpcc_customer",
			2, &c.balance, &c.ytdPayment, &c.paymentCount, &c.deliveryCount),
		scanColumns("SELECT o_w_id, o_d_id, o_id, o_c_id, o_ol_cnt, o_carrier_id IS NULL FROM bench_tpcc_orders",
			0, &c.orderCustomer, &c.declaredLineCount, &c.lacksCarrier),
		scanColumns("SELECT no_w_id, no_d_id, no_o_id, 1 FROM bench_tpcc_new_order", 0, &c.isNew),
		scanColumns("SELECT s_w_id, 0, s_i_id, s_quantity, s_ytd, s_order_cnt, s_remote_cnt FROM bench_tpcc_stock",
			0, &c.stockQuantity, &c.stockYTD, &c.stockOrderCount, &c.remoteCount),
		c.scanHistory(), c.scanOrderLines(),
	}
}

func allocateColumns(columns ...*column) {
	for _, target := range columns {
		*target = column{}
	}
}

// scanColumns copies the columns after the three of a rowKey. The first amountCount of them are amounts.
func scanColumns(query string, amountCount int, columns ...*column) Scan {
	allocateColumns(columns...)
	return Scan{query, func(row *sqlclient.Row) {
		key := readKey(row)
		for index, target := range columns {
			if index < amountCount {
				(*target)[key] = row.Cents(3 + index)
			} else {
				(*target)[key] = row.Int(3 + index)
			}
		}
	}}
}

func (c *Content) scanHistory() Scan {
	allocateColumns(&c.historyByDistrict, &c.historyByCustomer, &c.historyRowCount)
	return Scan{"SELECT h_c_w_id, h_c_d_id, h_c_id, h_w_id, h_d_id, h_amount FROM bench_tpcc_history", func(row *sqlclient.Row) {
		c.historyByDistrict[rowKey{Warehouse: row.Int(3), District: row.Int(4)}] += row.Cents(5)
		c.historyByCustomer[readKey(row)] += row.Cents(5)
		c.historyRowCount[readKey(row)]++
	}}
}

func (c *Content) scanOrderLines() Scan {
	allocateColumns(&c.lineCount, &c.undeliveredLineCount, &c.deliveredCents, &c.orderedQuantity, &c.orderedLineCount, &c.orderedRemotelyCount, &c.orderedCents)
	const query = "SELECT ol_w_id, ol_d_id, ol_o_id, ol_delivery_d, ol_amount, ol_supply_w_id, ol_i_id, ol_quantity FROM bench_tpcc_order_line"
	return Scan{query, func(row *sqlclient.Row) {
		order, stock := readKey(row), rowKey{Warehouse: row.Int(5), ID: row.Int(6)}
		c.lineCount[order]++
		if row.Bytes(3) == nil {
			c.undeliveredLineCount[order]++
		} else {
			c.deliveredCents[order] += row.Cents(4)
		}
		if order.ID > c.scale.CustomersPerDistrict {
			c.orderedCents[order.getWarehouse()] += row.Cents(4)
			c.orderedQuantity[stock] += row.Int(7)
			c.orderedLineCount[stock]++
			if stock.Warehouse != order.Warehouse {
				c.orderedRemotelyCount[stock]++
			}
		}
	}}
}

// ComputeTotals returns the changes since the load, by warehouse ID.
func (c *Content) ComputeTotals() map[int64]Totals {
	totals, loadedCount := map[int64]Totals{}, districtsPerWarehouse*c.scale.CustomersPerDistrict
	orderCount, deliveryCount := c.orderCustomer.countBy(rowKey.getWarehouse), c.deliveryCount.sumBy(rowKey.getWarehouse)
	for key, cents := range c.warehouseYTD {
		totals[key.Warehouse] = Totals{orderCount[key] - loadedCount, c.orderedCents[key], cents - loadedCount*initialPaymentCents, deliveryCount[key]}
	}
	return totals
}
