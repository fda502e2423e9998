package sql_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

// MySQL 8.4 gives each expected total with tables of 1 to 1,000 rows.
func TestJoinedUpdateReadsEarlierAssignmentsOfItsFirstTable(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	sqltest.ExecuteAll(t, db, "CREATE TABLE orders (id INT PRIMARY KEY, product INT, price INT, total INT)", "CREATE TABLE prices (id INT PRIMARY KEY, price INT)")
	for clauses, expected := range map[string]string{
		"orders o LEFT JOIN prices p ON p.id = o.product SET *":                                                 "20 10",
		"orders o LEFT JOIN prices p ON p.id = o.product SET * WHERE o.id = 1":                                  "20 10",
		"orders o LEFT JOIN prices p ON p.id = o.product SET * WHERE o.price = 0":                               "20 10",
		"orders o STRAIGHT_JOIN prices p ON p.id = 1 SET *":                                                     "20 10",
		"prices p RIGHT JOIN orders o ON p.id = o.product SET *":                                                "20 10",
		"prices p JOIN orders o ON p.id = o.product SET * WHERE o.id = 1":                                       "20 10",
		"orders o JOIN prices p ON p.id = o.id SET * WHERE o.id = 1":                                            "20 10",
		"orders o LEFT JOIN (SELECT id, price FROM prices GROUP BY id) p ON p.id = o.product SET *":             "20 10",
		"orders o LEFT JOIN prices p ON p.id = o.product SET o.price = p.price, o.total = (SELECT o.price * 2)": "20 10",
		"orders o LEFT JOIN prices p ON p.id = o.product SET p.price = o.total, o.total = 20":                   "20 20",
		"orders o LEFT JOIN prices p ON p.id = o.product SET p.price = 77, o.total = p.price * 2":               "20 77",
		"prices p LEFT JOIN orders o ON p.id = o.product SET *":                                                 "0 10",
		"prices p STRAIGHT_JOIN orders o ON p.id = o.product SET *":                                             "0 10",
		"prices p JOIN orders o ON p.id = o.id SET * WHERE o.id = 1":                                            "0 10",
		"orders o JOIN prices p ON p.id = o.product SET * WHERE p.id = 1":                                       "0 10",
		"orders o LEFT JOIN prices p ON p.id = o.product SET *, o.id = o.id + 100":                              "0 10",
		"orders o LEFT JOIN orders p ON p.id = o.id SET o.price = 10, o.total = o.price * 2":                    "0 10",
	} {
		statement := "UPDATE " + strings.Replace(clauses, "SET *", "SET o.price = p.price, o.total = o.price * 2", 1)
		sqltest.ExecuteAll(t, db, "DELETE FROM orders", "INSERT INTO orders VALUES (1, 1, 0, 0), (2, 2, 0, 0)", "REPLACE INTO prices VALUES (1, 10), (2, 20)", statement)
		assert.Equal(t, expected, sqltest.QueryText(t, db, "SELECT total, (SELECT price FROM prices WHERE id = 1) FROM orders ORDER BY id LIMIT 1"), statement)
	}
}
