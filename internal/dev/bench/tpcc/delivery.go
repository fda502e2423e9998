package tpcc

import "github.com/vinterhall/vinterdb/internal/base/sqlclient"

func (t *Terminal) drawDelivery() func(*attempt) Totals {
	carrier := t.drawInt(1, 10)
	return func(a *attempt) (totals Totals) {
		for district := int64(1); district <= districtsPerWarehouse; district++ {
			order := rowKey{Warehouse: t.warehouse, District: district}
			rowCount := a.readRows("SELECT no_o_id FROM bench_tpcc_new_order WHERE no_w_id = ? AND no_d_id = ? ORDER BY no_o_id LIMIT 1 FOR UPDATE",
				func(row *sqlclient.Row) { order.ID = row.Int(0) }, t.warehouse, district)
			if rowCount > 0 {
				a.deliverOrder(order, carrier)
				totals.DeliveryCount++
			}
		}
		if totals.DeliveryCount == 0 {
			a.setError(ErrRollBack)
		}
		return totals
	}
}

func (a *attempt) deliverOrder(order rowKey, carrier int64) {
	const orderCondition, lineCondition = " WHERE o_w_id = ? AND o_d_id = ? AND o_id = ?", " WHERE ol_w_id = ? AND ol_d_id = ? AND ol_o_id = ?"
	var customer, lineCount int64
	var amount string
	warehouse, district := order.Warehouse, order.District
	a.writeRows(1, "DELETE FROM bench_tpcc_new_order WHERE no_w_id = ? AND no_d_id = ? AND no_o_id = ?", warehouse, district, order.ID)
	a.readRow("SELECT o_c_id, o_ol_cnt FROM bench_tpcc_orders"+orderCondition,
		func(row *sqlclient.Row) { customer, lineCount = row.Int(0), row.Int(1) }, warehouse, district, order.ID)
	a.writeRows(1, "UPDATE bench_tpcc_orders SET o_carrier_id = ?"+orderCondition, carrier, warehouse, district, order.ID)
	a.writeRows(lineCount, "UPDATE bench_tpcc_order_line SET ol_delivery_d = ?"+lineCondition, formatCurrentTime(), warehouse, district, order.ID)
	a.readRow("SELECT SUM(ol_amount) FROM bench_tpcc_order_line"+lineCondition, func(row *sqlclient.Row) { amount = row.Text(0) }, warehouse, district, order.ID)
	a.writeRows(1, "UPDATE bench_tpcc_customer SET c_balance = c_balance + ?, c_delivery_cnt = c_delivery_cnt + 1 WHERE c_w_id = ? AND c_d_id = ? AND c_id = ?",
		amount, warehouse, district, customer)
}
