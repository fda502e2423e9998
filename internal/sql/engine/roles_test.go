package engine_test

import (
	"context"
	"database/sql"
	"io"
	"net"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/proof"
)

// openResettableSession returns a pool of one connection, and a function that sends COM_RESET_CONNECTION on it.
func openResettableSession(t *testing.T, dsn string) (_ *sql.DB, resetConnection func()) {
	config, err := mysql.ParseDSN(dsn)
	require.NoError(t, err)
	var socket net.Conn
	config.DialFunc = func(ctx context.Context, network, address string) (_ net.Conn, err error) {
		socket, err = new(net.Dialer).DialContext(ctx, network, address)
		return socket, err
	}
	connector, err := mysql.NewConnector(config)
	require.NoError(t, err)
	db := sql.OpenDB(connector)
	db.SetMaxOpenConns(1)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	return db, func() {
		const resetCommand, markerOK = 0x1f, 0
		_, err := socket.Write([]byte{1, 0, 0, 0, resetCommand})
		require.NoError(t, err)
		var header [4]byte
		_, err = io.ReadFull(socket, header[:])
		require.NoError(t, err)
		payload := make([]byte, header[0])
		_, err = io.ReadFull(socket, payload)
		require.NoError(t, err)
		require.EqualValues(t, markerOK, payload[0], "%q", payload)
	}
}

func TestResetActivatesTheCurrentDefaultRoles(t *testing.T) {
	_, started, admin := startNode(t, nil)
	sqltest.ExecuteAll(t, admin, "CREATE ROLE reader, writer", "GRANT SELECT ON trade.* TO reader", "GRANT SELECT, DELETE ON trade.* TO writer",
		"CREATE USER clerk IDENTIFIED BY 'secret' DEFAULT ROLE writer", "GRANT reader TO clerk")
	clerk, resetConnection := openResettableSession(t, started.FormatDSN("clerk", "secret"))
	sqltest.ExecuteAll(t, clerk, "SET ROLE NONE")
	resetConnection()
	require.Equal(t, "`writer`@`%`", queryValue[string](t, clerk, "SELECT CURRENT_ROLE()"))

	sqltest.ExecuteAll(t, admin, "SET DEFAULT ROLE reader TO clerk")
	resetConnection()
	require.Equal(t, "`reader`@`%`", queryValue[string](t, clerk, "SELECT CURRENT_ROLE()"))
	requireCode(t, clerk, sqlerror.CodeTableAccessDenied, "DELETE FROM stock WHERE id = ?", 1)
}

func TestRepetitionByAnotherAccountNeedsAnActiveRole(t *testing.T) {
	_, admin := connectOrderClient(t, proof.FormatVersion)
	clerk := admin.connectUser("clerk", "SELECT")
	for _, statement := range []string{"CREATE ROLE writer", "GRANT UPDATE ON orders TO writer", "GRANT writer TO clerk"} {
		admin.requireResult("affected 0", statement)
	}
	const update = "UPDATE orders SET amount = LAST_INSERT_ID(amount + 41) WHERE id = 1"
	require.Equal(t, "affected 1, id 41", admin.runRequest("key", update))
	require.Equal(t, "error 1142", clerk.runRequest("key", update))
	clerk.requireResult("affected 0", "SET ROLE writer")
	require.Equal(t, "affected 1, id 41", clerk.runRequest("key", update))
}
