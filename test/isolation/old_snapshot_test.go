package isolation_test

import (
	"database/sql"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

func TestWritesToAnotherTableAbortNoTransaction(t *testing.T) {
	const conflictCode = 1213
	network := clustertest.Start(t, cluster.Options{Topology: clustertest.SmallTopology})
	clustertest.RunSuccessfully(t, "vinterdb", network.ApproveProposal("party2-replica1", "set-limits", "conflict_window_writes=160", "max_transaction_reads=20")...)
	heavy, light := network.OpenDB("party1-replica1"), network.OpenDB("party2-replica1")
	require.NoError(t, newSQLJob("setup", 1,
		"CREATE TABLE items (id INT PRIMARY KEY, category INT, price INT, stock INT, KEY (category))",
		"INSERT INTO items VALUES "+formatList("({first}, {first} % 3, 10, 0)", 50),
		"CREATE TABLE results (id INT PRIMARY KEY, price INT)").run(light))
	cases := []struct {
		name, statement string
		expectedCode    int
	}{
		{"row", "SELECT price FROM items WHERE id = 1", 0},
		{"absent row", "SELECT price FROM items WHERE id = 100", 0},
		{"primary range", "SELECT SUM(price) FROM items WHERE id < 5", 0},
		{"secondary range", "SELECT SUM(price) FROM items WHERE category = 1", 0},
		{"merged reads", "SELECT SUM(price) FROM items WHERE id IN (" + formatList("{first}", 40) + ")", 0},
		{"deferred lookup", "INSERT INTO results SELECT 100, stock FROM items WHERE id = 1", 0},
		{"changed row", "SELECT stock FROM items WHERE id = 1", conflictCode},
		{"changed secondary range", "SELECT SUM(stock) FROM items WHERE category = 1", conflictCode},
	}
	var transactions []*sql.Tx
	for index, current := range cases {
		transaction, err := light.Begin()
		require.NoError(t, err)
		// After a savepoint, the server does not hide an abort by running the transaction again.
		for _, statement := range []string{"SAVEPOINT first", "SELECT price FROM items WHERE id = 200", current.statement, fmt.Sprintf("INSERT INTO results VALUES (%d, 0)", index)} {
			_, err := transaction.Exec(statement)
			require.NoError(t, err, "statement=%s", statement)
		}
		transactions = append(transactions, transaction)
	}
	require.NoError(t, newSQLJob("restock", 1, "UPDATE items SET stock = stock + 1 WHERE id = 1").run(light))
	require.NoError(t, newSQLJob("create", 1, "CREATE TABLE bulk (id INT PRIMARY KEY)").run(heavy))
	require.NoError(t, newSQLJob("insert", 1, formatRanges("INSERT INTO bulk SELECT id + {first} FROM items WHERE id < 10", 40, 10)...).run(heavy))
	clustertest.WaitUntil(t, func() error { return light.QueryRow("SELECT id FROM bulk WHERE id = 399").Scan(new(int)) })
	for index, current := range cases {
		if err := transactions[index].Commit(); current.expectedCode == 0 {
			require.NoError(t, err, "case=%s", current.name)
		} else {
			require.EqualValues(t, current.expectedCode, sqlclient.GetErrorNumber(err), "case=%s", current.name)
		}
	}
}
