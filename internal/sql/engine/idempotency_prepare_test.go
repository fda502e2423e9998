package engine_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	incrementAmount = "UPDATE orders SET amount = amount + 1 WHERE id = 1 AND created > "
	// incrementText is the text form of invalidIncrement, which has a placeholder where the grammar requires a literal.
	incrementText    = incrementAmount + "DATE '2000-01-01'"
	invalidIncrement = incrementAmount + "DATE ?"
	selectAmount     = "SELECT amount FROM orders WHERE id = 1"
)

func TestTextStatementAfterAFailedPrepareAppliesOnce(t *testing.T) {
	for version := uint32(1); version <= proof.FormatVersion; version++ {
		for _, testCase := range []struct {
			text, expected string
			openCount      int
		}{{invalidIncrement, "error 1064", 0}, {incrementAmount + "?", "error 1461", wire.MaxPreparedStatements}} {
			for _, mode := range []string{"SET autocommit = 1", "SET autocommit = 0", "BEGIN"} {
				_, observer := connectOrderClient(t, version)
				first := observer.connectClient("", mode, "SET idempotency_key = 'payment'")
				for range testCase.openCount {
					prepared, err := first.conn.PrepareContext(t.Context(), "DO 1")
					require.NoError(t, err)
					defer prepared.Close()
				}
				first.requireResult(testCase.expected, testCase.text, "2000-01-01")
				first.requireResult("affected 1", incrementText)
				first.requireResult("affected 0", "COMMIT")

				retry := observer.connectClient("", mode, "SET idempotency_key = 'payment'")
				retry.requireResult("error 1064", invalidIncrement, "2000-01-01")
				if version < 3 {
					retry.requireResult("error 1180", incrementText)
				} else {
					retry.requireResult("affected 1", incrementText)
					retry.requireResult("affected 0", "COMMIT")
				}
				require.Equal(t, "1", observer.runStatement(selectAmount), "version=%d mode=%q text=%q", version, mode, testCase.text)
			}
		}
	}
}

func TestKeyOfAFailedPrepareDoesNotConfirmAnotherWrite(t *testing.T) {
	for version, expected := range map[uint32]string{1: "error 1180", 2: "error 1180", 3: "error 1440"} {
		_, client := connectOrderClient(t, version)
		require.Equal(t, "affected 1", client.runRequest("payment", incrementText))
		client.runRequest("payment")
		client.requireResult("error 1064", invalidIncrement, "2000-01-01")
		client.requireResult(expected, incrementAmount+"DATE '2001-01-01'")
	}
}

func TestRollbackClearsTheKeyOfAFailedPrepare(t *testing.T) {
	_, client := connectOrderClient(t, proof.FormatVersion)
	require.Equal(t, "affected 1", client.runRequest("payment", incrementText))
	client.runRequest("payment", "BEGIN")
	client.requireResult("error 1064", invalidIncrement, "2000-01-01")
	client.requireResult("affected 0", "ROLLBACK")
	client.requireResult("affected 1", incrementText)
	client.requireResult("2", selectAmount)
}

func TestFailedPrepareOfSeveralStatementsKeepsTheKey(t *testing.T) {
	_, client := connectOrderClient(t, proof.FormatVersion)
	for range 2 {
		client.runRequest("payment")
		_, err := client.conn.PrepareContext(t.Context(), incrementText+"; "+selectAmount)
		require.Error(t, err)
		client.requireResult("affected 1", incrementText)
	}
	var violation error
	if amount := client.runStatement(selectAmount); amount != "1" {
		violation = fmt.Errorf("amount=%s, expected 1", amount)
	}
	bugtest.ExpectFailure(t, "journal/bugs/failed-prepare-clears-key.md", violation)
}

func TestUnrelatedWriteDoesNotCommitTheKeyOfAFailedPrepare(t *testing.T) {
	_, client := connectOrderClient(t, proof.FormatVersion)
	client.runRequest("payment")
	client.requireResult("error 1064", invalidIncrement, "2000-01-01")
	client.runStatement("UPDATE orders SET amount = 7 WHERE id = 1")
	var violation error
	if result := client.runRequest("payment", incrementText); result != "affected 1" {
		violation = fmt.Errorf("the request's retry returned %q", result)
	}
	bugtest.ExpectFailure(t, "journal/bugs/failed-prepare-clears-key.md", violation)
}

func TestRefusedPrepareDoesNotFenceItsOwnSession(t *testing.T) {
	for version := uint32(1); version <= proof.FormatVersion; version++ {
		network, first := connectOrderClient(t, version)
		require.NotContains(t, first.runRequest("payment", "BEGIN", oversizedInsert), "error")
		limited := connectLimitedSibling(t, network)
		limited.requireResult("affected 0", "SET @text = ?", "DELETE FROM payments WHERE id IN (1"+strings.Repeat(", 1", 30_000)+")")
		require.Equal(t, "error 3170", limited.runRequest("payment", "PREPARE deletion FROM @text"))
		first.requireResult("error 1213", "COMMIT")
		limited.requireResult("affected 1", incrementText)
	}
}
