package tpcc

import (
	"database/sql/driver"
	"fmt"
	"math/rand/v2"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
)

const (
	itemsPerChunk     = 500
	customersPerChunk = 100
	loadTime          = "2022-01-01 00:00:00"
)

// Rows holds rows by table name. Each has all columns in the order of Schema.
type Rows map[string][][]driver.Value

// loader generates the initial rows of one transaction.
type loader struct {
	valueSource
	rows Rows
}

// ListChunks returns functions that together generate the initial rows, about 200 KB each. They may run concurrently.
func ListChunks(scale Scale, seed uint64) (chunks []func() Rows) {
	addChunk := func(generate func(loader)) {
		stream := uint64(len(chunks))
		chunks = append(chunks, func() Rows {
			l := loader{valueSource{scale, rand.New(rand.NewPCG(seed, stream))}, Rows{}}
			generate(l)
			return l.rows
		})
	}
	addRange := func(count, chunkSize int64, generate func(l loader, id int64)) {
		for first := int64(1); first <= count; first += chunkSize {
			addChunk(func(l loader) {
				for id := first; id < first+chunkSize && id <= count; id++ {
					generate(l, id)
				}
			})
		}
	}
	addRange(scale.ItemCount, itemsPerChunk, loader.addItem)
	random := rand.New(rand.NewPCG(^seed, 0))
	for warehouse := int64(1); warehouse <= scale.WarehouseCount; warehouse++ {
		addChunk(func(l loader) { l.addWarehouse(warehouse) })
		addRange(scale.ItemCount, itemsPerChunk, func(l loader, item int64) { l.addStock(warehouse, item) })
		for district := int64(1); district <= districtsPerWarehouse; district++ {
			customerIndexes := random.Perm(int(scale.CustomersPerDistrict))
			addRange(scale.CustomersPerDistrict, customersPerChunk, func(l loader, id int64) {
				l.addCustomer(warehouse, district, id)
				l.addOrder(warehouse, district, id, int64(customerIndexes[id-1])+1)
			})
		}
	}
	return chunks
}

func (l loader) addRow(table string, values ...driver.Value) {
	l.rows[table] = append(l.rows[table], values)
}

func (l loader) addRowWithAddress(table string, values ...driver.Value) {
	zipCode := fmt.Sprintf("%04d11111", l.drawInt(0, 9999))
	l.addRow(table, append(values, l.drawText(10, 20), l.drawText(10, 20), l.drawText(10, 20), l.drawText(2, 2), zipCode)...)
}

func (l loader) addItem(item int64) {
	l.addRow("bench_tpcc_item", item, l.drawInt(1, 10_000), l.drawText(14, 24), sqlclient.FormatCents(l.drawInt(1_00, 100_00)), l.drawProductData())
}

func (l loader) addWarehouse(warehouse int64) {
	districtCents := l.scale.CustomersPerDistrict * initialPaymentCents
	l.addRowWithAddress("bench_tpcc_warehouse", warehouse, l.drawText(6, 10), l.drawRate(2000), sqlclient.FormatCents(districtsPerWarehouse*districtCents))
	for district := int64(1); district <= districtsPerWarehouse; district++ {
		l.addRowWithAddress("bench_tpcc_district",
			warehouse, district, l.drawText(6, 10), l.drawRate(2000), sqlclient.FormatCents(districtCents), l.scale.CustomersPerDistrict+1)
	}
}

// getInitialStock depends on the key alone, so that a check can find a lost update of s_quantity.
func getInitialStock(warehouse, item int64) int64 {
	return minimumStock + int64(rand.NewPCG(uint64(warehouse), uint64(item)).Uint64()%restockQuantity)
}

func (l loader) addStock(warehouse, item int64) {
	values := []driver.Value{warehouse, item, getInitialStock(warehouse, item), int64(0), int64(0), int64(0), l.drawProductData()}
	for range districtsPerWarehouse {
		values = append(values, l.drawText(24, 24))
	}
	l.addRow("bench_tpcc_stock", values...)
}

func (l loader) addCustomer(warehouse, district, customer int64) {
	lastName, credit, payment := l.drawLastName(loadNameOffset), "GC", sqlclient.FormatCents(initialPaymentCents)
	if customer <= lastNameCount {
		lastName = formatLastName(customer - 1)
	}
	if l.drawBool(10) {
		credit = badCredit
	}
	l.addRowWithAddress("bench_tpcc_customer", warehouse, district, customer, l.drawText(8, 16), "OE", lastName, fmt.Sprintf("%016d", l.drawInt(0, 1e16-1)),
		loadTime, credit, "50000.00", l.drawRate(5000), "-"+payment, payment, int64(1), int64(0), l.drawText(300, 500))
	l.addRow("bench_tpcc_history",
		warehouse, district*l.scale.CustomersPerDistrict+customer, district, warehouse, district, customer, loadTime, payment, l.drawText(12, 24))
}

func (l loader) addOrder(warehouse, district, order, customer int64) {
	var carrier, deliveryTime driver.Value
	isDelivered, lineCount := order <= l.scale.countInitialDeliveries(), l.drawInt(5, 15)
	if isDelivered {
		carrier, deliveryTime = l.drawInt(1, 10), loadTime
	} else {
		l.addRow("bench_tpcc_new_order", warehouse, district, order)
	}
	l.addRow("bench_tpcc_orders", warehouse, district, order, customer, loadTime, carrier, lineCount, int64(1))
	for number := int64(1); number <= lineCount; number++ {
		var cents int64
		if !isDelivered {
			cents = l.drawInt(1, 9999_99)
		}
		l.addRow("bench_tpcc_order_line",
			warehouse, district, order, number, l.drawInt(1, l.scale.ItemCount), warehouse, deliveryTime, int64(5), sqlclient.FormatCents(cents), l.drawText(24, 24))
	}
}
