package orm

import (
	"database/sql"
	_ "embed"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
)

//go:embed testdata/schema.sql
var schema string

const (
	productsPerCategory, ordersPerCustomer, itemsPerOrder = 100, 4, 3
	initialStock                                          = 1_000_000
	// firstOrderID has more digits than any other number in a statement, so that a replay can find and replace an order's ID.
	firstOrderID = 7_000_000_000
)

func formatEmail(customerID int) string { return fmt.Sprintf("customer%d@example.com", customerID) }

// formatProductName does not follow the order of the IDs.
func formatProductName(id int) string { return fmt.Sprintf("Part %06d", id*7919%1_000_000) }

func formatPrice(productID int) string { return fmt.Sprintf("%d.50", 1+productID%90) }

func loadShop(t *testing.T, db *sql.DB) {
	for _, statement := range sqlclient.SplitScript(schema) {
		_, err := db.Exec(statement)
		require.NoError(t, err, statement)
	}
	insertRows := func(tableName string, rowCount int, formatRow func(index int) string) {
		for first := 0; first < rowCount; first += 1000 {
			var rows []string
			for index := first; index < min(first+1000, rowCount); index++ {
				rows = append(rows, formatRow(index))
			}
			_, err := db.Exec("INSERT INTO " + tableName + " VALUES (" + strings.Join(rows, "), (") + ")")
			require.NoError(t, err, tableName)
		}
	}
	size := *productCount
	insertRows("customers", size, func(index int) string {
		return fmt.Sprintf("%d, '%s', 'A customer', '2026-01-01'", index+1, formatEmail(index+1))
	})
	insertRows("categories", size/productsPerCategory, func(index int) string { return fmt.Sprintf("%d, 'Category %[1]d'", index+1) })
	insertRows("products", size, func(index int) string {
		return fmt.Sprintf("%d, %d, '%s', '%s', %s, %d, %t", index+1, 1+index%(size/productsPerCategory), formatProductName(index+1),
			strings.Repeat("A description. ", 10), formatPrice(index+1), initialStock, index%11 != 0)
	})
	insertRows("orders", size*ordersPerCustomer, func(index int) string {
		return fmt.Sprintf("%d, %d, %d, '2026-01-01'", firstOrderID+index, 1+index%size, 10*itemsPerOrder)
	})
	random := rand.New(rand.NewPCG(1, 0))
	insertRows("order_items", size*ordersPerCustomer*itemsPerOrder, func(index int) string {
		return fmt.Sprintf("%d, %d, %d, 10", index+1, firstOrderID+index/itemsPerOrder, 1+random.IntN(size))
	})
}

// checkShop confirms that exactly placedOrderCount orders were added, whole and with their changes of stock.
func checkShop(t *testing.T, db *sql.DB, placedOrderCount int) {
	for query, expected := range map[string]int{
		"SELECT COUNT(*) FROM orders": *productCount*ordersPerCustomer + placedOrderCount,
		"SELECT (SELECT SUM(stock) FROM products) + (SELECT COUNT(*) FROM order_items)":                                   *productCount * (initialStock + ordersPerCustomer*itemsPerOrder),
		"SELECT COUNT(*) FROM orders WHERE NOT total <=> (SELECT SUM(price) FROM order_items WHERE order_id = orders.id)": 0,
	} {
		var actual int
		require.NoError(t, db.QueryRow(query).Scan(&actual), query)
		require.Equal(t, expected, actual, query)
	}
}

// actions are the functions of each program in testdata, as often as they occur in the mix.
var actions = []string{
	"list_category", "list_category", "show_product", "show_product", "show_product", "search_products", "list_orders", "rename_customer", "place_order", "place_order",
}

// requestInput is a line of a program's standard input.
type requestInput struct {
	Action   string `json:"action"`
	Email    string `json:"email"`
	Category int    `json:"category"`
	Page     int    `json:"page"`
	Products []int  `json:"products"`
	Text     string `json:"text"`
}

// drawInput follows a Zipf distribution for products.
func drawInput(random *rand.Rand, action string) requestInput {
	size, name := *productCount, formatProductName(1+random.IntN(*productCount))
	input := requestInput{
		Action: action, Email: formatEmail(1 + random.IntN(size)), Category: 1 + random.IntN(size/productsPerCategory), Page: 1 + random.IntN(3), Text: name[:len(name)-3],
	}
	for range 1 + random.IntN(2*itemsPerOrder-1) {
		input.Products = append(input.Products, 1+int(rand.NewZipf(random, 1.01, 20, uint64(size-1)).Uint64()))
	}
	return input
}
