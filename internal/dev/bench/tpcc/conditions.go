package tpcc

import (
	"cmp"
	"errors"
	"fmt"
)

// equation holds if both sides have the same value for every key.
type equation struct {
	text        string
	left, right column
}

func (e equation) checkRows() error {
	for _, side := range []column{e.left, e.right} {
		for key := range side {
			if e.left[key] != e.right[key] {
				return fmt.Errorf("%s does not hold for %+v: %d and %d", e.text, key, e.left[key], e.right[key])
			}
		}
	}
	return nil
}

// CheckConsistency checks the table sizes, the specification's consistency conditions 1 to 12, and the
// counters that those leave out. The error names one row for each equation that does not hold.
func (c *Content) CheckConsistency() error {
	warehouseCount, districtCount := c.scale.WarehouseCount, c.scale.WarehouseCount*districtsPerWarehouse
	expected := [...]int64{warehouseCount, districtCount, districtCount * c.scale.CustomersPerDistrict, warehouseCount * c.scale.ItemCount}
	actual := [...]int64{int64(len(c.warehouseYTD)), int64(len(c.districtYTD)), int64(len(c.balance)), int64(len(c.stockYTD))}
	if actual != expected {
		return fmt.Errorf("expected %v rows of warehouses, districts, customers and stock, actual %v", expected, actual)
	}
	var violations []error
	for _, condition := range c.listEquations() {
		violations = append(violations, condition.checkRows())
	}
	return errors.Join(violations...)
}

// findIDRanges returns the lowest and the highest ID of each district.
func findIDRanges(rows column) (lowest, highest column) {
	lowest, highest = column{}, column{}
	for key := range rows {
		district := key.getDistrict()
		lowest[district], highest[district] = min(cmp.Or(lowest[district], key.ID), key.ID), max(highest[district], key.ID)
	}
	return lowest, highest
}

func (c *Content) listEquations() []equation {
	_, lastOrder := findIDRanges(c.orderCustomer)
	firstNewOrder, lastNewOrder := findIDRanges(c.isNew)
	getLastOrderID := func(district rowKey, _ int64) int64 { return c.nextOrderID[district] - 1 }
	newOrderCount, deliveryCount := c.isNew.countBy(rowKey.getDistrict), c.deliveryCount.sumBy(rowKey.getDistrict)
	deliveredCents := c.deliveredCents.sumBy(func(order rowKey) rowKey { return rowKey{order.Warehouse, order.District, c.orderCustomer[order]} })
	return []equation{
		{"condition 1: w_ytd = sum(d_ytd)", c.warehouseYTD, c.districtYTD.sumBy(rowKey.getWarehouse)},
		{"condition 2: d_next_o_id - 1 = max(o_id)", c.nextOrderID.mapValues(getLastOrderID), lastOrder},
		{"condition 2: d_next_o_id - 1 = max(no_o_id)", lastNewOrder.mapValues(getLastOrderID), lastNewOrder},
		{"condition 3: max(no_o_id) - min(no_o_id) + 1 = count(new_order)",
			lastNewOrder.mapValues(func(key rowKey, last int64) int64 { return last - firstNewOrder[key] + 1 }), newOrderCount},
		{"condition 4: sum(o_ol_cnt) = count(order_line)", c.declaredLineCount.sumBy(rowKey.getDistrict), c.lineCount.sumBy(rowKey.getDistrict)},
		{"condition 5: o_carrier_id IS NULL = count(new_order)", c.lacksCarrier, c.isNew},
		{"condition 6: o_ol_cnt = count(order_line)", c.declaredLineCount, c.lineCount},
		{"condition 7: count(ol_delivery_d IS NULL) = count(order_line) * (o_carrier_id IS NULL)",
			c.undeliveredLineCount, c.lineCount.mapValues(func(key rowKey, count int64) int64 { return count * c.lacksCarrier[key] })},
		{"condition 8: w_ytd = sum(h_amount)", c.warehouseYTD, c.historyByDistrict.sumBy(rowKey.getWarehouse)},
		{"condition 9: d_ytd = sum(h_amount)", c.districtYTD, c.historyByDistrict},
		{"condition 10: c_balance + sum(h_amount) = sum(delivered ol_amount)",
			c.balance.mapValues(func(key rowKey, cents int64) int64 { return cents + c.historyByCustomer[key] }), deliveredCents},
		// The specification states the difference before any Delivery.
		{"condition 11: count(orders) - count(new_order) - loaded deliveries = sum(c_delivery_cnt)",
			c.orderCustomer.countBy(rowKey.getDistrict).mapValues(func(key rowKey, count int64) int64 {
				return count - newOrderCount[key] - c.scale.countInitialDeliveries()
			}), deliveryCount},
		{"condition 12: c_balance + c_ytd_payment = sum(delivered ol_amount)",
			c.balance.mapValues(func(key rowKey, cents int64) int64 { return cents + c.ytdPayment[key] }), deliveredCents},
		{"c_payment_cnt = count(history)", c.paymentCount, c.historyRowCount},
		{"s_ytd = sum(ol_quantity)", c.stockYTD, c.orderedQuantity},
		{"s_order_cnt = count(order_line)", c.stockOrderCount, c.orderedLineCount},
		{"s_remote_cnt = count(remote order_line)", c.remoteCount, c.orderedRemotelyCount},
		{"s_quantity = initial quantity - sum(ol_quantity) + restocks", c.stockQuantity, c.stockQuantity.mapValues(c.computeExpectedStock)},
	}
}

func (c *Content) computeExpectedStock(key rowKey, _ int64) int64 {
	offset := (getInitialStock(key.Warehouse, key.ID) - c.orderedQuantity[key] - minimumStock) % restockQuantity
	return minimumStock + (offset+restockQuantity)%restockQuantity
}
