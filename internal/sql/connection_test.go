package sql_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	sqlserver "github.com/vinterhall/vinterdb/internal/sql"
	"github.com/vinterhall/vinterdb/internal/sql/engine"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

func TestConnectionsBeyondTheLimitAreRefused(t *testing.T) {
	limited := sqltest.NewNetwork(t, nil).StartNode(1, func(config *sqlserver.Config) { config.MaxConnections = 1 })
	first, second := limited.OpenDB(""), limited.OpenDB("")
	require.NoError(t, first.Ping())
	require.EqualValues(t, sqlerror.CodeTooManyConnections, sqlclient.GetErrorNumber(second.Ping()))
	require.NoError(t, first.Close())
	require.Eventually(t, func() bool { return second.Ping() == nil }, 30*time.Second, time.Millisecond)
}

func TestMultiStatementQueryStopsAtTheFirstError(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("multiStatements=true")
	_, err := db.Exec("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1); SELECT 1; INSERT INTO t VALUES (1); INSERT INTO t VALUES (2)")
	require.EqualValues(t, sqlerror.CodeDuplicateEntry, sqlclient.GetErrorNumber(err))
	var rowCount int
	require.NoError(t, db.QueryRow("SELECT COUNT(*) FROM t").Scan(&rowCount))
	require.Equal(t, 1, rowCount)
}

func TestServerDoesNotStartWithoutAPassword(t *testing.T) {
	_, err := sqlserver.NewServer(sqlserver.Config{Engine: engine.Config{AdminUser: "admin"}})
	require.ErrorContains(t, err, "password")
}

func TestFlushPrivilegesCommits(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	db.SetMaxOpenConns(1)
	sqltest.ExecuteAll(t, db, "CREATE TABLE items (id INT PRIMARY KEY)",
		"BEGIN", "INSERT INTO items VALUES (1)", "FLUSH PRIVILEGES", "ROLLBACK", "BEGIN", "INSERT INTO items VALUES (2)", "/* comment */", "ROLLBACK")
	require.Equal(t, "1", sqltest.QueryText(t, db, "SELECT id FROM items"))
}
