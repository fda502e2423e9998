package sql_test

import (
	databasesql "database/sql"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

const createDrivers = "CREATE TABLE drivers (id INT PRIMARY KEY, status INT, phone VARCHAR(20)) POLICY (SELECT (phone) BY ALL ERASE BY ('party1'))"

func TestRepetitionConfirmsNoGuessOfAnErasedValue(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	writes := []string{
		"INSERT /*+ IDEMPOTENCY_KEY('attaches') */ INTO drivers VALUES (1, 0, '555-1')",
		"UPDATE /*+ IDEMPOTENCY_KEY('keeps') */ drivers SET status = 1, phone = '555-1' WHERE id = 1",
	}
	sqltest.ExecuteAll(t, db, createDrivers, writes[0], writes[1], "DELETE FROM drivers", writes[0], writes[1])
	_, err := db.Exec("ERASE HISTORY (phone) FROM drivers WHERE id = ?", 1)
	require.NoError(t, err)
	for _, write := range writes {
		_, err := db.Exec(write)
		require.ErrorContains(t, err, "Error 1180")
	}
}

func TestErasureNeedsTheDeletePrivilege(t *testing.T) {
	node := sqltest.NewNetwork(t, nil).StartNode(1, nil)
	admin := node.OpenDB("")
	sqltest.ExecuteAll(t, admin, createDrivers, "CREATE USER clerk IDENTIFIED BY 'clerk password'", "GRANT SELECT, INSERT, UPDATE ON trade.* TO clerk")
	clerk, err := databasesql.Open("mysql", node.FormatDSN("clerk", "clerk password"))
	require.NoError(t, err)
	defer clerk.Close()
	_, err = clerk.Exec("ERASE HISTORY (phone) FROM drivers WHERE id = 1")
	require.ErrorContains(t, err, "Error 1142")
	sqltest.ExecuteAll(t, admin, "GRANT DELETE ON trade.drivers TO clerk")
	sqltest.ExecuteAll(t, clerk, "ERASE HISTORY (phone) FROM drivers WHERE id = 1")
}
