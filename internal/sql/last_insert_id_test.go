package sql_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
		"UPDATE items SET n = LAST_INSERT_ID(id + 10) WHERE n = LAST_INSERT_ID()":                                "11,1,13",
		"UPDATE items SET n = LAST_INSERT_ID(id + 10) WHERE id > 1 AND n = (SELECT LAST_INSERT_ID())":            "1,12,11",
		"UPDATE items SET n = LAST_INSERT_ID(id + 10) WHERE n = LAST_INSERT_ID() ORDER BY id":                    "11,12,11",
		"INSERT INTO items VALUES (2, 0), (4, LAST_INSERT_ID()) ON DUPLICATE KEY UPDATE id = LAST_INSERT_ID(id)": "1,1,11,2",
		"INSERT INTO items SELECT DISTINCT id + 3, LAST_INSERT_ID(LAST_INSERT_ID() + 1) FROM items":              "1,1,11,2,3,4",
	} {
		sqltest.ExecuteAll(t, db, "DELETE FROM items", "INSERT INTO items VALUES (1, 1), (2, 1), (3, 11)", "DO LAST_INSERT_ID(1)", statement)
		assert.Equal(t, expected, sqltest.QueryText(t, db, "SELECT n FROM items ORDER BY id"), statement)
	}
	for list, expected := range map[string]string{"LAST_INSERT_ID(), LAST_INSERT_ID(7)": "1 7", "LAST_INSERT_ID(7), LAST_INSERT_ID()": "7 7"} {
		sqltest.ExecuteAll(t, db, "DO LAST_INSERT_ID(1)")
		assert.Equal(t, expected, sqltest.QueryText(t, db, "SELECT DISTINCT "+list+" FROM items"))
	}
	assertStatementError(t, db, "UPDATE items SET n = LAST_INSERT_ID(id) WHERE n = LAST_INSERT_ID() LIMIT 2", "Error 1235")
	assertStatementError(t, db, "INSERT INTO items SELECT 2, LAST_INSERT_ID() ON DUPLICATE KEY UPDATE n = LAST_INSERT_ID(7)", "Error 1235")
}
