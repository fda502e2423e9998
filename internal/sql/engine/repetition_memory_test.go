package engine_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
)

func TestMemoryLimitSettlesTheKeyOfAWriteWithACommonTableExpression(t *testing.T) {
	update := "WITH one AS (SELECT 1) UPDATE orders SET amount = amount + 1 WHERE id IN (1" + strings.Repeat(", 1000", 60_000) + ")"
	network, first := connectOrderClient(t, proof.FormatVersion)
	require.Equal(t, "affected 1", first.runRequest("payment", update))
	require.Equal(t, "error 1180", connectLimitedSibling(t, network).runRequest("payment", update))
}

func TestRepetitionOfATransactionThatContinuedAfterTheMemoryLimit(t *testing.T) {
	const expected = "affected 0; error 3170; affected 1; affected 0"
	oversizedDelete := "DELETE FROM orders WHERE id IN (@id" + strings.Repeat(", 1", 60_000) + ");"
	for _, mode := range []string{"BEGIN", "SET autocommit = 0"} {
		for _, oversized := range []string{oversizedInsert, oversizedDelete} {
			statements := []string{mode, oversized, "INSERT INTO payments VALUES (1)", "COMMIT"}
			network, unlimited := connectOrderClient(t, proof.FormatVersion)
			require.Equal(t, expected, connectLimitedSibling(t, network).runRequest("payment", statements...))
			require.Equal(t, expected, unlimited.runRequest("payment", statements...), "mode=%q", mode)
			require.Equal(t, "affected 0; error 1440", unlimited.runRequest("payment", mode, strings.Replace(oversized, "1", "2", 1)))
		}
	}
}

func TestRepetitionOfATransactionThatContinuedAfterARefusedPrepare(t *testing.T) {
	deletion := "DELETE FROM orders WHERE id IN (?" + strings.Repeat(", 1", 30_000) + ")"
	network, unlimited := connectOrderClient(t, proof.FormatVersion)
	limited := connectLimitedSibling(t, network)
	limited.runRequest("payment", "BEGIN")
	limited.requireResult("error 3170", deletion, 2)
	limited.requireResult("affected 1", "INSERT INTO payments VALUES (1)")
	limited.requireResult("affected 0", "COMMIT")
	unlimited.runRequest("payment", "BEGIN")
	require.Equal(t, "error 1180", unlimited.runStatement(deletion, 2))
}

func TestRejectedFirstWriteKeepsTheKeyWithoutAutocommit(t *testing.T) {
	_, client := connectOrderClient(t, proof.FormatVersion)
	for range 2 {
		require.Equal(t, "affected 0; error 1064; affected 1; affected 0", client.runRequest("payment", "SET autocommit = 0", "UPDATE orders SET", incrementText, "COMMIT"))
	}
	require.Equal(t, "1", client.connectClient("").runStatement(selectAmount))
	for _, end := range []string{"ROLLBACK", "COMMIT", "SET autocommit = 1"} {
		require.Equal(t, "error 1064; affected 0; 0", client.runRequest(end, "UPDATE orders SET", end, "SELECT LENGTH(@@idempotency_key)"))
	}
}
