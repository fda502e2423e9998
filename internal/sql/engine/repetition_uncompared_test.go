package engine_test

import (
	"bytes"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
)

// stateHidingConn replaces each SQLSTATE of class 08, after which the driver would close its connection.
type stateHidingConn struct{ net.Conn }

func hideConnectionState(socket net.Conn) net.Conn { return stateHidingConn{socket} }

func (conn stateHidingConn) Read(buffer []byte) (int, error) {
	size, err := conn.Conn.Read(buffer)
	return copy(buffer, bytes.ReplaceAll(buffer[:size], []byte("#08"), []byte("#HY"))), err
}

func TestCommitWithoutARecordNamesItsPositionAndConfirmsNothing(t *testing.T) {
	const insert = "INSERT INTO payments VALUES (1)"
	_, first := connectOrderClient(t, proof.FormatVersion)
	first.OmitsRequestRecords.Store(true)
	require.Equal(t, "affected 1", first.runRequest("payment", insert))
	position, height := first.runStatement("SELECT MAX(position) FROM ledger.transactions"), first.Store().Height()
	for _, text := range []string{insert, "INSERT INTO payments VALUES (2)", "DROP TABLE payments"} {
		client := first.connectClient("", "SET idempotency_key = 'payment'")
		_, err := client.conn.ExecContext(t.Context(), text)
		require.ErrorContains(t, err, "Error 1180 (08007): The idempotency key already committed at position "+position+",")
	}
	for _, mode := range []string{"BEGIN", "SET autocommit = 0"} {
		require.Equal(t, "affected 0; error 1180; error 1180", first.connectWrappedClient(hideConnectionState).runRequest("payment", mode, insert, "COMMIT"))
	}
	require.Equal(t, height, first.Store().Height())
	require.Contains(t, first.runStatement("SELECT LEDGER_OUTCOME('payment')"), `"committed"`)
}

func TestLateKeyCommitsOnceAndItsRetryIsNotCalledAnotherRequest(t *testing.T) {
	const update, setKey = "UPDATE orders SET amount = amount + 1 WHERE id = 1", "SET idempotency_key = 'payment'"
	_, client := connectOrderClient(t, proof.FormatVersion)
	client.connectClient("", "BEGIN", update, setKey, "COMMIT")
	client.connectClient("", "BEGIN", update, setKey).requireResult("error 1180", "COMMIT")
	client.connectClient("", setKey, "BEGIN").requireResult("error 1180", update)
	client.requireResult("1", "SELECT amount FROM orders WHERE id = 1")
}
