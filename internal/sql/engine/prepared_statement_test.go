package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
)

func TestConnectionsThatPrepareOneTextKeepTheirOwnSessions(t *testing.T) {
	_, observer := connectOrderClient(t, proof.FormatVersion)
	first, second := observer.connectClient("", "SET @name = 'first'"), observer.connectClient("", "SET @name = 'second'")
	held, err := first.conn.PrepareContext(t.Context(), "SELECT CONCAT(@name, ?)")
	require.NoError(t, err)
	defer held.Close()
	second.requireResult("second2", "SELECT CONCAT(@name, ?)", 2)
	var actual string
	require.NoError(t, held.QueryRow("!").Scan(&actual))
	require.Equal(t, "first!", actual)
}

// All these texts have the same entry in the statement cache.
func TestPreparedStatementsKeepTheirOwnHintedKeys(t *testing.T) {
	_, client := connectOrderClient(t, proof.FormatVersion)
	formatIncrement := func(key string) string {
		return "UPDATE /*+ IDEMPOTENCY_KEY(" + key + ") */ orders SET amount = amount + ? WHERE id = 1"
	}
	for range 2 {
		client.requireResult("affected 1", formatIncrement("?"), "first", 1)
		client.requireResult("affected 1", formatIncrement("'second'"), 10)
		client.requireResult("affected 1", formatIncrement("'third'"), 100)
		client.requireResult("111", selectAmount)
	}
}
