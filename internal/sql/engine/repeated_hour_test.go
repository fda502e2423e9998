package engine_test

import (
	"fmt"
	"testing"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

func TestTimestampRangeCoversTheRepeatedHour(t *testing.T) {
	_, _, db := startNode(t, nil)
	sqltest.ExecuteAll(t, db, "CREATE TABLE arrivals (id INT PRIMARY KEY, arrived_at TIMESTAMP NULL)",
		"INSERT INTO arrivals VALUES (1, '2026-10-25 00:30:00'), (2, '2026-10-25 01:30:00')", "SET time_zone = 'Europe/Stockholm'")
	var violation error
	if rowCount := queryValue[int](t, db, "SELECT COUNT(*) FROM arrivals WHERE arrived_at BETWEEN '2026-10-25 02:00:00' AND '2026-10-25 02:59:59'"); rowCount != 2 {
		violation = fmt.Errorf("expected 2 rows, actual %d", rowCount)
	}
	bugtest.ExpectFailure(t, "journal/bugs/timestamp-range-omits-repeated-hour.md", violation)
}
