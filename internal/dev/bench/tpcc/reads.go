package tpcc

import "github.com/vinterhall/vinterdb/internal/base/sqlclient"

func (t *Terminal) drawOrderStatus() func(*attempt) Totals {
	choice := t.drawCustomer(t.warehouse, t.drawInt(1, districtsPerWarehouse))
	return func(a *attempt) Totals {
		var order, expectedCount, matchCount int64
		var isDelivered bool
		customer := a.findCustomer(choice)
		a.readRow("SELECT c_balance, c_first, c_middle, c_last FROM bench_tpcc_customer WHERE c_w_id = ? AND c_d_id = ? AND c_id = ?",
			ignoreRow, t.warehouse, choice.district, customer)
		a.readRow("SELECT o_id, o_ol_cnt, o_carrier_id, o_entry_d FROM bench_tpcc_orders WHERE o_w_id = ? AND o_d_id = ? AND o_c_id = ? ORDER BY o_id DESC LIMIT 1",
			func(row *sqlclient.Row) {
				order, expectedCount, isDelivered = row.Int(0), row.Int(1), row.Bytes(2) != nil
			}, t.warehouse, choice.district, customer)
		lineCount := a.readRows("SELECT ol_delivery_d, ol_i_id, ol_supply_w_id, ol_quantity, ol_amount FROM bench_tpcc_order_line "+
			"WHERE ol_w_id = ? AND ol_d_id = ? AND ol_o_id = ?", func(row *sqlclient.Row) {
			if isDelivered == (row.Bytes(0) != nil) {
				matchCount++
			}
		}, t.warehouse, choice.district, order)
		if int64(lineCount) != expectedCount || matchCount != expectedCount {
			a.reportWrongAnswer("order %+v: expected %d lines, actual %d, of which %d have the order's delivery state",
				rowKey{t.warehouse, choice.district, order}, expectedCount, lineCount, matchCount)
		}
		return Totals{}
	}
}

func (t *Terminal) drawStockLevel() func(*attempt) Totals {
	const orderCount, maxLineCount = 20, 20 * 15
	threshold := t.drawInt(10, 20)
	return func(a *attempt) Totals {
		var nextOrder, itemCount int64
		a.readRow("SELECT d_next_o_id FROM bench_tpcc_district WHERE d_w_id = ? AND d_id = ?",
			func(row *sqlclient.Row) { nextOrder = row.Int(0) }, t.warehouse, t.stockLevelDistrict)
		a.readRow("SELECT COUNT(DISTINCT s_i_id) FROM bench_tpcc_order_line, bench_tpcc_stock "+
			"WHERE ol_w_id = ? AND ol_d_id = ? AND ol_o_id < ? AND ol_o_id >= ? AND s_w_id = ? AND s_i_id = ol_i_id AND s_quantity < ?",
			func(row *sqlclient.Row) { itemCount = row.Int(0) }, t.warehouse, t.stockLevelDistrict, nextOrder, nextOrder-orderCount, t.warehouse, threshold)
		if itemCount > maxLineCount || threshold <= minimumStock && itemCount != 0 {
			a.reportWrongAnswer("%d items of %d orders have a stock below threshold=%d", itemCount, orderCount, threshold)
		}
		return Totals{}
	}
}
