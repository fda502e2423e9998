package engine_test

import (
	"bytes"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
)

// initDatabaseConn turns the COM_QUERY of "missing" into COM_INIT_DB, which the driver never sends.
type initDatabaseConn struct{ net.Conn }

func (conn initDatabaseConn) Write(packet []byte) (int, error) {
	return conn.Conn.Write(bytes.Replace(packet, []byte("\x03missing"), []byte("\x02missing"), 1))
}

func TestFailedInitDatabaseOnAStaleNodeIsLabeled(t *testing.T) {
	_, first := connectOrderClient(t, proof.FormatVersion)
	second := first.connectWrappedClient(func(socket net.Conn) net.Conn { return initDatabaseConn{socket} })
	require.Equal(t, "error 1049", second.runRequest("payment", "missing"))
	second.requireResult("1", "SELECT @@warning_count")
	second.requireResult("payment", "SELECT @@idempotency_key")
	first.IsStale.Store(true)
	require.Equal(t, "error 1049", second.runStatement("missing"))
	second.requireResult("2", "SELECT @@warning_count")
}
