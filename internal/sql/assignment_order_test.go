package sql_test

import (
	"fmt"
	"testing"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

func TestJoinedUpdateReadsEarlierAssignmentsOfItsFirstTable(t *testing.T) {
	for _, join := range []string{"LEFT JOIN", "STRAIGHT_JOIN"} {
		t.Run(join, func(t *testing.T) {
			db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
			sqltest.ExecuteAll(t, db, "CREATE TABLE orders (id INT PRIMARY KEY, price INT, total INT)", "INSERT INTO orders VALUES (1, 0, 0)",
				"CREATE TABLE prices (id INT PRIMARY KEY, price INT)", "INSERT INTO prices VALUES (1, 10)",
				"UPDATE orders o "+join+" prices p ON p.id = o.id SET o.price = p.price, o.total = o.price * 2")
			var violation error
			if total := sqltest.QueryText(t, db, "SELECT total FROM orders"); total != "20" {
				violation = fmt.Errorf("total is %s, expected 20", total)
			}
			bugtest.ExpectFailure(t, "journal/bugs/joined-update-reads-old-values.md", violation)
		})
	}
}
