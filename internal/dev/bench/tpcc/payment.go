package tpcc

import (
	"fmt"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
)

const (
	badCredit             = "BC"
	maxCustomerDataLength = 500
)

// customerChoice selects a customer by lastName or, if that is empty, by id.
type customerChoice struct {
	warehouse, district, id int64
	lastName                string
}

func (t *Terminal) drawCustomerID() int64 {
	return t.drawNonUniform(1023, customerOffset, 1, t.scale.CustomersPerDistrict)
}

func (t *Terminal) drawCustomer(warehouse, district int64) customerChoice {
	if t.drawBool(60) {
		return customerChoice{warehouse: warehouse, district: district, lastName: t.drawLastName(runNameOffset)}
	}
	return customerChoice{warehouse: warehouse, district: district, id: t.drawCustomerID()}
}

// findCustomer returns the ID of the middle one among the customers of that name.
func (a *attempt) findCustomer(choice customerChoice) int64 {
	if choice.lastName == "" {
		return choice.id
	}
	var ids []int64
	a.readRows("SELECT c_id FROM bench_tpcc_customer WHERE c_w_id = ? AND c_d_id = ? AND c_last = ? ORDER BY c_first",
		func(row *sqlclient.Row) { ids = append(ids, row.Int(0)) }, choice.warehouse, choice.district, choice.lastName)
	if len(ids) == 0 {
		a.reportWrongAnswer("no customer matches %+v", choice)
		return 0
	}
	return ids[(len(ids)-1)/2]
}

func (t *Terminal) drawPayment() func(*attempt) Totals {
	district, cents := t.drawInt(1, districtsPerWarehouse), t.drawInt(1_00, 5000_00)
	choice, amount := t.drawCustomer(t.drawWarehouse(15), district), sqlclient.FormatCents(cents)
	if choice.warehouse != t.warehouse {
		choice.district = t.drawInt(1, districtsPerWarehouse)
	}
	return func(a *attempt) Totals {
		var warehouseName, districtName string
		a.writeRows(1, "UPDATE bench_tpcc_warehouse SET w_ytd = w_ytd + ? WHERE w_id = ?", amount, t.warehouse)
		a.readRow("SELECT w_name, w_street_1, w_street_2, w_city, w_state, w_zip FROM bench_tpcc_warehouse WHERE w_id = ?",
			func(row *sqlclient.Row) { warehouseName = row.Text(0) }, t.warehouse)
		a.writeRows(1, "UPDATE bench_tpcc_district SET d_ytd = d_ytd + ? WHERE d_w_id = ? AND d_id = ?", amount, t.warehouse, district)
		a.readRow("SELECT d_name, d_street_1, d_street_2, d_city, d_state, d_zip FROM bench_tpcc_district WHERE d_w_id = ? AND d_id = ?",
			func(row *sqlclient.Row) { districtName = row.Text(0) }, t.warehouse, district)
		customer := rowKey{choice.warehouse, choice.district, a.findCustomer(choice)}
		t.chargeCustomer(a, customer, district, cents)
		a.writeRows(1, "INSERT INTO bench_tpcc_history VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)",
			t.warehouse, t.generateID(), district, customer.Warehouse, customer.District, customer.ID, formatCurrentTime(), amount, warehouseName+"    "+districtName)
		return Totals{PaymentCents: cents}
	}
}

// chargeCustomer computes the new balance in the client, as the specification's sample program does.
func (t *Terminal) chargeCustomer(a *attempt, customer rowKey, district, cents int64) {
	const condition = " WHERE c_w_id = ? AND c_d_id = ? AND c_id = ?"
	const update = "UPDATE bench_tpcc_customer SET c_balance = ?, c_ytd_payment = c_ytd_payment + ?, c_payment_cnt = c_payment_cnt + 1"
	var credit, balance string
	a.readRow("SELECT c_credit, c_balance, c_first, c_middle, c_last, c_street_1, c_street_2, c_city, c_state, c_zip, c_phone, c_since, "+
		"c_credit_lim, c_discount FROM bench_tpcc_customer"+condition+" FOR UPDATE",
		func(row *sqlclient.Row) { credit, balance = row.Text(0), sqlclient.FormatCents(row.Cents(1)-cents) }, customer.Warehouse, customer.District, customer.ID)
	amount := sqlclient.FormatCents(cents)
	if credit != badCredit {
		a.writeRows(1, update+condition, balance, amount, customer.Warehouse, customer.District, customer.ID)
		return
	}
	data := fmt.Sprintf("%d %d %d %d %d %s|", customer.ID, customer.District, customer.Warehouse, district, t.warehouse, amount)
	a.readRow("SELECT c_data FROM bench_tpcc_customer"+condition, func(row *sqlclient.Row) { data += row.Text(0) }, customer.Warehouse, customer.District, customer.ID)
	a.writeRows(1, update+", c_data = ?"+condition, balance, amount, data[:min(len(data), maxCustomerDataLength)], customer.Warehouse, customer.District, customer.ID)
}
