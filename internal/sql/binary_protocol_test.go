package sql_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

func TestDoubleParameterWithoutAFraction(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	_, err := db.Exec("CREATE TABLE items (id BIGINT PRIMARY KEY, stock INT UNSIGNED, price DECIMAL(12,2))")
	require.NoError(t, err)
	require.Equal(t, "affected 1\n", formatResult(db.Exec("INSERT INTO items VALUES (?, ?, 2.50)", 7.0, 3.0)))
	require.Equal(t, "| -2 | 1e-05 | 3.7e+19 |\n", formatRows(db.Query("SELECT stock - ?, stock / ?, 37000000000000 * ? FROM items LIMIT ?", 5.0, 300000.0, 1e6, 1.0)))
	var height float64
	require.NoError(t, db.QueryRow("SELECT LEDGER_HEIGHT()").Scan(&height))
	require.Equal(t, "| 7 |\n", formatRows(db.Query("SELECT id FROM items AS OF ? WHERE id = ?", height, 7.0)))
	require.Equal(t, "| 7 |\n", formatRows(db.Query("SELECT id FROM LEDGER_HISTORY('items', ?)", 7.0)))
	require.Equal(t, "| 7 |\n", formatRows(db.Query("SELECT id FROM LEDGER_CHANGES('items', ?, ?)", 0.0, height)))
	const update = "EXPLAIN UPDATE items SET stock = stock - ?, price = ? * price WHERE id = ? AND stock >= ?"
	require.Equal(t, formatRows(db.Query(update, 1, 2, 7, 1)), formatRows(db.Query(update, 1.0, 2.0, 7.0, 1.0)))
}

func TestBinaryResultHasEveryBitOfAFloat(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	for _, expected := range []float32{12345.75, 1234567, -16777215, math.MaxFloat32} {
		var actual float32
		require.NoError(t, db.QueryRow("SELECT CAST(? AS FLOAT)", expected).Scan(&actual))
		require.Equal(t, math.Float32bits(expected), math.Float32bits(actual), expected)
	}
}
