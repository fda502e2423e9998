package reports

import (
	"database/sql"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

const (
	regionCount, nationCount, partyCount = 5, 25, 500
	suppliersPerPart                     = 4
	rowsPerInsert                        = 2000
	// Days count from 1992-01-01. currentDay is 1995-06-17.
	orderDayCount, currentDay = 2406, 1263
)

// loader inserts the same rows for the same rowCount.
type loader struct {
	*rand.Rand
	t  *testing.T
	db *sql.DB
	// rowCount is the approximate number of line items and of invoices.
	rowCount                                int
	supplierCount, customerCount, partCount int
	pendingRows                             map[string][]string
}

func loadData(t *testing.T, db *sql.DB, rowCount int) {
	data := &loader{
		Rand: rand.New(rand.NewPCG(1, 0)), t: t, db: db, rowCount: rowCount, pendingRows: map[string][]string{},
		supplierCount: max(rowCount/600, 2*nationCount), customerCount: rowCount / 40, partCount: rowCount / 30,
	}
	data.addCompanies()
	data.addParts()
	for key := range rowCount / 4 {
		data.addOrder(key)
	}
	data.addInvoices()
	for tableName := range data.pendingRows {
		data.flushRows(tableName)
	}
}

func (data *loader) addRow(tableName string, values ...any) {
	texts := make([]string, len(values))
	for index, value := range values {
		texts[index] = fmt.Sprint(value)
		if _, isString := value.(string); isString {
			texts[index] = "'" + texts[index] + "'"
		}
	}
	data.pendingRows[tableName] = append(data.pendingRows[tableName], "("+strings.Join(texts, ",")+")")
	if len(data.pendingRows[tableName]) == rowsPerInsert {
		data.flushRows(tableName)
	}
}

func (data *loader) flushRows(tableName string) {
	sqltest.ExecuteAll(data.t, data.db, "INSERT INTO "+tableName+" VALUES "+strings.Join(data.pendingRows[tableName], ","))
	delete(data.pendingRows, tableName)
}

// cents prints as a decimal literal.
type cents int

func (amount cents) String() string { return fmt.Sprintf("%.2f", float64(amount)/100) }

func formatDay(day int) string {
	return time.Date(1992, 1, 1+day, 0, 0, 0, 0, time.UTC).Format(time.DateOnly)
}

func (data *loader) chooseText(alternatives ...string) string {
	return alternatives[data.IntN(len(alternatives))]
}

// generateWords draws from 92 words, which include those that the queries search for.
func (data *loader) generateWords(count int) string {
	searched, words := []string{"green", "forest", "special", "requests", "customer", "complaints"}, make([]string, count)
	for index := range words {
		number := data.IntN(92)
		words[index] = fmt.Sprint("word", number)
		if number < len(searched) {
			words[index] = searched[number]
		}
	}
	return strings.Join(words, " ")
}

func (data *loader) addCompanies() {
	generateCompany := func(kind string, key int) []any {
		nation := data.IntN(nationCount)
		return []any{key, fmt.Sprintf("%s#%09d", kind, key), data.generateWords(3), nation, fmt.Sprintf("%d-%010d", 10+nation, data.IntN(1e9)), cents(data.IntN(1_100_000) - 100_000), data.generateWords(9)}
	}
	for key := range regionCount {
		data.addRow("region", key, fmt.Sprint("REGION ", key))
	}
	for key := range nationCount {
		data.addRow("nation", key, fmt.Sprint("NATION ", key), key%regionCount)
	}
	for key := range data.supplierCount {
		data.addRow("supplier", generateCompany("Supplier", key)...)
	}
	for key := range data.customerCount {
		data.addRow("customer", append(generateCompany("Customer", key), data.chooseText("AUTOMOBILE", "BUILDING", "FURNITURE", "MACHINERY", "HOUSEHOLD"))...)
	}
}

func computeRetailPrice(partKey int) cents {
	return cents(90_000 + partKey/10%20_001 + 100*(partKey%1000))
}

func (data *loader) computeSupplierKey(partKey, index int) int {
	return (partKey + index*(data.supplierCount/suppliersPerPart)) % data.supplierCount
}

func (data *loader) addParts() {
	for key := range data.partCount {
		manufacturer := 1 + data.IntN(5)
		partType := data.chooseText("STANDARD", "SMALL", "MEDIUM", "LARGE", "ECONOMY", "PROMO") + " " +
			data.chooseText("ANODIZED", "BURNISHED", "PLATED", "POLISHED", "BRUSHED") + " " + data.chooseText("TIN", "NICKEL", "BRASS", "STEEL", "COPPER")
		container := data.chooseText("SM", "LG", "MED", "JUMBO", "WRAP") + " " + data.chooseText("CASE", "BOX", "BAG", "JAR", "PKG", "PACK", "CAN", "DRUM")
		data.addRow("part", key, data.generateWords(5), fmt.Sprint("Manufacturer#", manufacturer), fmt.Sprint("Brand#", 10*manufacturer+1+data.IntN(5)),
			partType, 1+data.IntN(50), container, computeRetailPrice(key))
		for index := range suppliersPerPart {
			data.addRow("partsupp", key, data.computeSupplierKey(key, index), 1+data.IntN(9999), cents(100+data.IntN(99_900)), data.generateWords(17))
		}
	}
}

func (data *loader) addOrder(key int) {
	orderDay, status, total := data.IntN(orderDayCount), "", cents(0)
	for lineNumber := range 1 + data.IntN(7) {
		partKey, quantity, shipDay := data.IntN(data.partCount), cents(1+data.IntN(50)), orderDay+1+data.IntN(121)
		receiptDay, returnFlag, lineStatus := shipDay+1+data.IntN(30), "N", "O"
		if receiptDay <= currentDay {
			returnFlag = data.chooseText("R", "A")
		}
		if shipDay <= currentDay {
			lineStatus = "F"
		}
		if lineNumber == 0 {
			status = lineStatus
		} else if status != lineStatus {
			status = "P"
		}
		price := quantity * computeRetailPrice(partKey)
		total += price
		data.addRow("lineitem", key, partKey, data.computeSupplierKey(partKey, data.IntN(suppliersPerPart)), lineNumber, 100*quantity, price,
			cents(data.IntN(11)), cents(data.IntN(9)), returnFlag, lineStatus, formatDay(shipDay), formatDay(orderDay+30+data.IntN(61)), formatDay(receiptDay),
			data.chooseText("DELIVER IN PERSON", "COLLECT COD", "NONE", "TAKE BACK RETURN"), data.chooseText("REG AIR", "AIR", "RAIL", "SHIP", "TRUCK", "MAIL", "FOB"), data.generateWords(4))
	}
	// A third of the customers have no orders.
	customerKey := 3*data.IntN(data.customerCount/3) + data.IntN(2)
	data.addRow("orders", key, customerKey, status, total, formatDay(orderDay), data.chooseText("1-URGENT", "2-HIGH", "3-MEDIUM", "4-NOT SPECIFIED", "5-LOW"), 0, data.generateWords(7))
}

func (data *loader) addInvoices() {
	for id := range partyCount {
		data.addRow("parties", id, fmt.Sprint("party ", id), fmt.Sprint("region ", id%100))
	}
	paymentCount := 0
	for id := range data.rowCount {
		if data.IntN(1000) == 0 {
			continue
		}
		amount := cents(data.IntN(1_000_000))
		data.addRow("invoices", id, data.IntN(partyCount), data.IntN(partyCount), amount, data.chooseText("open", "paid", "paid", "disputed"), formatDay(data.IntN(orderDayCount)))
		if data.IntN(2) == 0 {
			paymentCount++
			data.addRow("payments", paymentCount, id, amount/cents(1+data.IntN(2)))
		}
	}
}
