package execute_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

func TestRowOrderDoesNotDependOnCachedPlans(t *testing.T) {
	network := sqltest.NewNetwork(t, nil)
	cached, fresh := network.StartNode(1, nil).OpenDB(""), network.StartNode(2, nil).OpenDB("")
	const query = "SELECT a.id FROM a JOIN b ON a.id = b.k AND b.id = a.k"
	sqltest.ExecuteAll(t, cached, "CREATE TABLE a (id INT PRIMARY KEY, k INT)", "CREATE TABLE b LIKE a",
		"INSERT INTO a VALUES (-2, -1), (-1, -2)", "INSERT INTO b SELECT * FROM a")
	require.Equal(t, "-2,-1", sqltest.QueryText(t, cached, query))
	sqltest.ExecuteAll(t, cached, "INSERT INTO a VALUES "+repeatNumbered("(%[1]d, 0)", ",", 1000))
	require.Equal(t, "-1,-2", sqltest.QueryText(t, fresh, query), "the join must now start with b")
	require.Equal(t, "-1,-2", sqltest.QueryText(t, cached, query))
}

// TestLookupCacheKeepsRowOrder compares with a transaction that records its reads, which uses no cache.
func TestLookupCacheKeepsRowOrder(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	db.SetMaxOpenConns(1)
	sqltest.ExecuteAll(t, db, "CREATE TABLE t (a INT, b INT, name VARCHAR(9), PRIMARY KEY (a, b), KEY (name))",
		"INSERT INTO t VALUES "+repeatNumbered("(%[1]d % 97, -%[1]d, CONCAT(ELT(%[1]d % 3, 'n', 'N'), %[1]d % 101))", ",", 400))
	for _, query := range []string{
		"SELECT x.b, y.b FROM t x LEFT JOIN t y ON y.a = -x.b AND y.b < -50",
		"SELECT x.b, y.b, y.name FROM t x LEFT JOIN t y ON y.name <=> x.name",
		"SELECT (SELECT b FROM t y WHERE y.name IN (x.name, 'n7') LIMIT 1) FROM t x",
	} {
		actual := sqltest.QueryText(t, db, query)
		sqltest.ExecuteAll(t, db, "BEGIN")
		require.Equal(t, sqltest.QueryText(t, db, query), actual, query)
		sqltest.ExecuteAll(t, db, "ROLLBACK")
	}
}
