package sql_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

// The expected values are those of MySQL 8.4.
func TestLastInsertIDReadsAssignmentsOfEarlierRows(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	db.SetMaxOpenConns(1)
	sqltest.ExecuteAll(t, db, "CREATE TABLE items (id INT PRIMARY KEY, n INT)")
	for statement, expected := range map[string]string{
		"UPDATE items SET n = LAST_INSERT_ID(LAST_INSERT_ID() + 1)":                                               "2,3,4",
		"UPDATE items SET n = LAST_INSERT_ID(LAST_INSERT_ID() + 1) WHERE id = LAST_INSERT_ID()":                   "2,0,0",
		"INSERT INTO items (id) VALUES (1), (3) ON DUPLICATE KEY UPDATE n = LAST_INSERT_ID(LAST_INSERT_ID() + 1)": "2,0,3",
	} {
		sqltest.ExecuteAll(t, db, "REPLACE INTO items VALUES (1, 0), (2, 0), (3, 0)", "DO LAST_INSERT_ID(1)", statement)
		require.Equal(t, expected, sqltest.QueryText(t, db, "SELECT n FROM items ORDER BY id"), statement)
	}
	require.Equal(t, "1 1,2 2,3 3", sqltest.QueryText(t, db, "SELECT LAST_INSERT_ID(id), LAST_INSERT_ID() FROM items"))
	for _, clause := range []string{"WHERE id = LAST_INSERT_ID()", "JOIN items other ON other.id = LAST_INSERT_ID() WHERE items.id = 1"} {
		require.NotContains(t, sqltest.QueryText(t, db, "EXPLAIN SELECT LAST_INSERT_ID(items.n) FROM items "+clause), "Full scan")
	}
}

func TestBatchRefusesToReadAnAssignedLastInsertID(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	sqltest.ExecuteAll(t, db, "CREATE TABLE items (id INT PRIMARY KEY, n INT)", "INSERT INTO items VALUES (1, 0), (2, 0), (3, 0)")
	for _, value := range []string{"LAST_INSERT_ID()", "@@last_insert_id", "@@SESSION.identity"} {
		assertStatementError(t, db, "BATCH LIMIT 2 UPDATE items SET n = LAST_INSERT_ID(id) WHERE n = "+value, "Error 1235")
	}
	sqltest.ExecuteAll(t, db, "BATCH LIMIT 2 UPDATE items SET n = id WHERE n = LAST_INSERT_ID()", "BATCH LIMIT 2 UPDATE items SET n = LAST_INSERT_ID(n + 1)")
	require.Equal(t, "2,3,4", sqltest.QueryText(t, db, "SELECT n FROM items ORDER BY id"))
}

func TestConditionsAndInsertedRowsReadAnAssignedLastInsertID(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	db.SetMaxOpenConns(1)
	sqltest.ExecuteAll(t, db, "CREATE TABLE items (id INT PRIMARY KEY, n INT)")
	for statement, expected := range map[string]string{
		"UPDATE items SET n = LAST_INSERT_ID(id + 10) WHERE n = LAST_INSERT_ID()":                                "11,1",
		"INSERT INTO items VALUES (2, 0), (3, LAST_INSERT_ID()) ON DUPLICATE KEY UPDATE id = LAST_INSERT_ID(id)": "1,1,2",
	} {
		sqltest.ExecuteAll(t, db, "DELETE FROM items", "INSERT INTO items VALUES (1, 1), (2, 1)", "DO LAST_INSERT_ID(1)", statement)
		var violation error
		if actual := sqltest.QueryText(t, db, "SELECT n FROM items ORDER BY id"); actual != expected {
			violation = fmt.Errorf("%s stored %s, expected %s", statement, actual, expected)
		}
		bugtest.ExpectFailure(t, "journal/bugs/last-insert-id-ignores-assignments.md", violation)
	}
	sqltest.ExecuteAll(t, db, "DO LAST_INSERT_ID(1)")
	var violation error
	if actual := sqltest.QueryText(t, db, "SELECT DISTINCT LAST_INSERT_ID(), LAST_INSERT_ID(7) FROM items"); actual != "1 7" {
		violation = fmt.Errorf("SELECT DISTINCT returned %s, expected 1 7", actual)
	}
	bugtest.ExpectFailure(t, "journal/bugs/last-insert-id-ignores-assignments.md", violation)
}
