package engine_test

import (
	"bytes"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
)

// initDatabaseConn turns the COM_QUERY of "COM_INIT_DB name" into COM_INIT_DB, which the driver never sends.
type initDatabaseConn struct{ net.Conn }

func (conn initDatabaseConn) Write(packet []byte) (int, error) {
	_, name, isInitDatabase := bytes.Cut(packet, []byte("\x03COM_INIT_DB "))
	if !isInitDatabase {
		return conn.Conn.Write(packet)
	}
	_, err := conn.Conn.Write(append([]byte{byte(1 + len(name)), 0, 0, 0, 0x02}, name...))
	return len(packet), err
}

func TestFailedInitDatabaseOnAStaleNodeIsLabeled(t *testing.T) {
	_, first := connectOrderClient(t, proof.FormatVersion)
	second := first.connectWrappedClient(func(socket net.Conn) net.Conn { return initDatabaseConn{socket} })
	require.Equal(t, "error 1049", second.runRequest("payment", "COM_INIT_DB missing"))
	second.requireResult("1", "SELECT @@warning_count")
	second.requireResult("payment", "SELECT @@idempotency_key")
	first.IsStale.Store(true)
	require.Equal(t, "error 1049", second.runStatement("COM_INIT_DB missing"))
	second.requireResult("2", "SELECT @@warning_count")
}

func TestSuccessfulInitDatabaseKeepsTheWarnings(t *testing.T) {
	_, first := connectOrderClient(t, proof.FormatVersion)
	second := first.connectWrappedClient(func(socket net.Conn) net.Conn { return initDatabaseConn{socket} })
	second.requireResult("1", "SELECT CAST('1x' AS SIGNED)")
	second.requireResult("affected 0", "COM_INIT_DB information_schema")
	second.requireResult("1", "SELECT @@warning_count")
}

func TestCommitDoesNotRepeatStatementsInALaterDatabase(t *testing.T) {
	_, first := connectOrderClient(t, proof.FormatVersion)
	second := first.connectWrappedClient(func(socket net.Conn) net.Conn { return initDatabaseConn{socket} })
	require.NotContains(t, second.runRequest("", "BEGIN", "INSERT INTO orders (id, name) VALUES (9, DATABASE())",
		"UPDATE orders SET amount = amount * 2 + 1 WHERE amount >= 0 LIMIT 1", "COM_INIT_DB information_schema"), "error")
	first.requireResult("affected 1", "UPDATE orders SET amount = 5 WHERE id = 1")
	second.requireResult("error 1213", "COMMIT")
}
