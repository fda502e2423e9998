package engine_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql"
	"github.com/vinterhall/vinterdb/proof"
)

func TestWriteWithARefusedEncodingEndsItsKey(t *testing.T) {
	_, observer := connectOrderClient(t, proof.FormatVersion)
	for _, mode := range []string{"SET autocommit = 1", "SET autocommit = 0", "BEGIN"} {
		client := observer.connectClient("collation=latin1_swedish_ci")
		for _, testCase := range []struct {
			text, expectedKey string
			arguments         []any
		}{
			{"UPDATE orders SET name = 'björk'", "", nil},
			{"UPDATE orders SET name = ?", "", []any{"björk"}},
			{"UPDATE orders SET name = 'björk' WHERE id = ?", "", []any{1}},
			{"DO 1; UPDATE orders SET name = 'björk'", "", nil},
			{"SELECT 'björk'", "payment", nil},
		} {
			client.runRequest("payment", mode)
			client.requireResult("error 1235", testCase.text, testCase.arguments...)
			client.requireResult("affected 0", "ROLLBACK")
			assert.Equal(t, testCase.expectedKey, client.runStatement("SELECT @@idempotency_key"), "mode=%q text=%q", mode, testCase.text)
		}
	}
}

func TestSkippedPacketDoesNotPassItsKeyToAnotherWrite(t *testing.T) {
	padding := "/*" + strings.Repeat("x", 1<<20) + "*/"
	for _, testCase := range []struct {
		text, expected string
		arguments      []any
		commitsKey     bool
	}{
		{text: incrementText + padding, expected: "affected 1"},
		{text: "UPDATE orders SET name = ?", arguments: []any{padding}, expected: "affected 1"},
		{text: padding + incrementText, expected: "error 1568"},
		{text: "SELECT 1" + padding, expected: "affected 1", commitsKey: true},
	} {
		network, _ := connectOrderClient(t, proof.FormatVersion)
		limited := &server{t: t, Node: network.StartNode(1, func(config *sql.Config) { config.Engine.MemoryPoolBytes = 1 << 20 })}
		client := limited.connectClient("", "SET idempotency_key = 'payment'")
		require.Equal(t, "error 1637", client.runStatement(testCase.text, testCase.arguments...))
		assert.Equal(t, testCase.expected, client.runStatement(unrelatedUpdate), "text=%.40q", testCase.text)
		assert.Equal(t, testCase.commitsKey, client.runStatement("SELECT LEDGER_OUTCOME('payment')") != "not_committed", "text=%.40q", testCase.text)
	}
}

func TestRepetitionOfATransactionThatContinuedAfterATransientError(t *testing.T) {
	network, unlimited := connectOrderClient(t, proof.FormatVersion)
	limited := &server{t: t, Node: network.StartNode(1, func(config *sql.Config) { config.Engine.MemoryPoolBytes = 1 << 20 })}
	for expected, text := range map[string]string{"error 1637": unrelatedUpdate + strings.Repeat(" ", 1<<20), "error 1290": unrelatedUpdate} {
		first := limited.connectClient("")
		first.runRequest(expected, "BEGIN", incrementText)
		limited.IsStale.Store(true)
		require.Equal(t, expected, first.runStatement(text))
		limited.IsStale.Store(false)
		first.requireResult("affected 0", "COMMIT")
		assert.Equal(t, "affected 0; affected 1; error 1180", unlimited.connectClient("").runRequest(expected, "BEGIN", incrementText, text))
	}
}
