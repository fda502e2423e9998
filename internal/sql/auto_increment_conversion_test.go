package sql_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

func TestAddingAutoIncrementRefusesAZeroID(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("multiStatements=true")
	const modify = "ALTER TABLE t MODIFY id INT AUTO_INCREMENT"
	for _, columnType := range []string{"INT", "VARCHAR(9)"} {
		_, err := db.Exec("CREATE TABLE t (id " + columnType + " PRIMARY KEY); INSERT INTO t VALUES (0), (5); " + modify)
		require.Regexp(t, "1235.*NO_AUTO_VALUE_ON_ZERO", err)
		sqltest.ExecuteAll(t, db, "UPDATE t SET id = 1 WHERE id = '0'", modify, "DROP TABLE t")
	}
	sqltest.ExecuteAll(t, db, "CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (0), (5); SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO'; "+modify)
	require.Equal(t, "0,5", sqltest.QueryText(t, db, "SELECT id FROM t ORDER BY id"))
}
