package tpcc

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
)

// stockQueries is indexed by the district ID.
var stockQueries = func() (queries [districtsPerWarehouse + 1]string) {
	for district := range queries {
		queries[district] = fmt.Sprintf("SELECT s_quantity, s_data, s_dist_%02d FROM bench_tpcc_stock WHERE s_w_id = ? AND s_i_id = ? FOR UPDATE", district)
	}
	return queries
}()

type orderLine struct {
	item, supplyWarehouse, quantity int64
	// remoteCount is 1 if supplyWarehouse is not the terminal's, and otherwise 0.
	remoteCount  int64
	isUnusedItem bool
}

func (t *Terminal) drawOrderLines() []orderLine {
	lines := make([]orderLine, t.drawInt(5, 15))
	for index := range lines {
		lines[index] = orderLine{item: t.drawNonUniform(8191, itemOffset, 1, t.scale.ItemCount), supplyWarehouse: t.drawWarehouse(1), quantity: t.drawInt(1, 10)}
		if lines[index].supplyWarehouse != t.warehouse {
			lines[index].remoteCount = 1
		}
	}
	// Ascending keys avoid deadlocks.
	slices.SortFunc(lines, func(a, b orderLine) int {
		return cmp.Or(cmp.Compare(a.item, b.item), cmp.Compare(a.supplyWarehouse, b.supplyWarehouse))
	})
	if t.drawBool(1) {
		lines[len(lines)-1] = orderLine{item: t.scale.ItemCount + 1, isUnusedItem: true}
	}
	return lines
}

func (t *Terminal) drawNewOrder() func(*attempt) Totals {
	district, customer, lines := t.drawInt(1, districtsPerWarehouse), t.drawCustomerID(), t.drawOrderLines()
	allLocalFlag := int64(1)
	for _, line := range lines {
		allLocalFlag &^= line.remoteCount
	}
	return func(a *attempt) Totals {
		var order int64
		a.readRow("SELECT c_discount, c_last, c_credit, w_tax FROM bench_tpcc_customer, bench_tpcc_warehouse "+
			"WHERE w_id = ? AND c_w_id = w_id AND c_d_id = ? AND c_id = ?", ignoreRow, t.warehouse, district, customer)
		a.readRow("SELECT d_next_o_id, d_tax FROM bench_tpcc_district WHERE d_w_id = ? AND d_id = ? FOR UPDATE",
			func(row *sqlclient.Row) { order = row.Int(0) }, t.warehouse, district)
		a.writeRows(1, "UPDATE bench_tpcc_district SET d_next_o_id = ? WHERE d_w_id = ? AND d_id = ?", order+1, t.warehouse, district)
		a.writeRows(1, "INSERT INTO bench_tpcc_orders VALUES (?, ?, ?, ?, ?, NULL, ?, ?)",
			t.warehouse, district, order, customer, formatCurrentTime(), int64(len(lines)), allLocalFlag)
		a.writeRows(1, "INSERT INTO bench_tpcc_new_order VALUES (?, ?, ?)", t.warehouse, district, order)
		totals := Totals{OrderCount: 1}
		for index, line := range lines {
			cents, districtInformation := a.takeStock(line, district)
			a.writeRows(1, "INSERT INTO bench_tpcc_order_line VALUES (?, ?, ?, ?, ?, ?, NULL, ?, ?, ?)",
				t.warehouse, district, order, int64(index+1), line.item, line.supplyWarehouse, line.quantity, sqlclient.FormatCents(cents), districtInformation)
			totals.OrderedCents += cents
		}
		return totals
	}
}

// takeStock returns ol_amount and ol_dist_info.
func (a *attempt) takeStock(line orderLine, district int64) (cents int64, districtInformation string) {
	rowCount := a.readRows("SELECT i_price, i_name, i_data FROM bench_tpcc_item WHERE i_id = ?",
		func(row *sqlclient.Row) { cents = line.quantity * row.Cents(0) }, line.item)
	if rowCount == 0 && line.isUnusedItem {
		a.setError(ErrRollBack)
	} else if rowCount != 1 || line.isUnusedItem {
		a.reportWrongAnswer("i_id=%d has %d rows", line.item, rowCount)
	}
	var remainder int64
	a.readRow(stockQueries[district],
		func(row *sqlclient.Row) { remainder, districtInformation = row.Int(0)-line.quantity, row.Text(2) }, line.supplyWarehouse, line.item)
	if remainder < minimumStock {
		remainder += restockQuantity
	}
	a.writeRows(1, "UPDATE bench_tpcc_stock SET s_quantity = ?, s_ytd = s_ytd + ?, s_order_cnt = s_order_cnt + 1, s_remote_cnt = s_remote_cnt + ? "+
		"WHERE s_w_id = ? AND s_i_id = ?", remainder, line.quantity, line.remoteCount, line.supplyWarehouse, line.item)
	return cents, districtInformation
}
