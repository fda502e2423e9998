package sql_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/proof"
)

func TestOnlyARealConflictAbortsATransactionOlderThanTheWindow(t *testing.T) {
	t.Parallel()
	network := sqltest.NewNetwork(t, func(limits *proof.Limits) { limits.ConflictWindowWrites = 16 })
	db := network.StartNode(1, nil).OpenDB("")
	other := network.StartNode(2, nil).OpenDB("")
	sqltest.ExecuteAll(t, other, "CREATE TABLE bulk (id INT)", "CREATE TABLE totals (total INT)", "CREATE TABLE items (id INT PRIMARY KEY, amount INT, KEY (amount))",
		"INSERT INTO items VALUES "+formatTuples("(%d0, %[1]d0)", 400))
	for index, test := range []struct{ condition, conflictingWrite string }{
		{"id = 5", "INSERT INTO items VALUES (5, 5)"},
		{"id < 3000", "DELETE FROM items WHERE id = 20"},
		{"amount < 500", "UPDATE items SET amount = 9000 WHERE id = 30"},
	} {
		for _, write := range []string{fmt.Sprintf("INSERT INTO items VALUES (900%d, 9000)", index), test.conflictingWrite} {
			transaction, err := db.Begin()
			require.NoError(t, err)
			_, err = transaction.Exec("SAVEPOINT prevents_server_retry")
			require.NoError(t, err)
			var rowCount int
			require.NoError(t, transaction.QueryRow("SELECT COUNT(*) FROM items WHERE "+test.condition).Scan(&rowCount))
			_, err = transaction.Exec("INSERT INTO totals VALUES (?)", rowCount)
			require.NoError(t, err)
			sqltest.ExecuteAll(t, other, write)
			for range 40 {
				sqltest.ExecuteAll(t, other, "INSERT INTO bulk VALUES (1)")
			}
			if err := transaction.Commit(); write == test.conflictingWrite {
				require.ErrorContains(t, err, "1213", test.condition)
			} else {
				require.NoError(t, err, test.condition)
			}
		}
	}
}

func TestUpdateOfManyLargeRowsNeedsBatches(t *testing.T) {
	t.Parallel()
	db := sqltest.NewNetwork(t, func(limits *proof.Limits) { limits.MaxTransactionBytes, limits.MaxRowBytes = 100_000, 50_000 }).StartNode(1, nil).OpenDB("")
	sqltest.ExecuteAll(t, db, "CREATE TABLE documents (id INT PRIMARY KEY, status INT, content BLOB)")
	for id := range 13 {
		sqltest.ExecuteAll(t, db, fmt.Sprintf("INSERT INTO documents VALUES (%d, 0, REPEAT('x', 49000))", id))
	}
	_, err := db.Exec("UPDATE documents SET status = status + 1")
	require.Regexp(t, "1197.*size of the accessed rows.*600000 bytes.*BATCH LIMIT", err)
	sqltest.ExecuteAll(t, db, "BATCH LIMIT 12 UPDATE documents SET status = status + 1")
	require.Equal(t, "13", sqltest.QueryText(t, db, "SELECT SUM(status) FROM documents WHERE content = REPEAT('x', 49000)"))
}
