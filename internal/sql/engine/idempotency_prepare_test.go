package engine_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
	for version := uint32(3); version <= proof.FormatVersion; version++ {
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
				retry.requireResult("affected 1", incrementText)
				retry.requireResult("affected 0", "COMMIT")
				require.Equal(t, "1", observer.runStatement(selectAmount), "version=%d mode=%q text=%q", version, mode, testCase.text)
			}
		}
	}
}

func TestKeyOfAFailedPrepareDoesNotConfirmAnotherWrite(t *testing.T) {
	_, client := connectOrderClient(t, proof.FormatVersion)
	require.Equal(t, "affected 1", client.runRequest("payment", incrementText))
	client.runRequest("payment")
	client.requireResult("error 1064", invalidIncrement, "2000-01-01")
	client.requireResult("error 1440", incrementAmount+"DATE '2001-01-01'")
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
	_, observer := connectOrderClient(t, proof.FormatVersion)
	client := observer.connectClient("multiStatements=true")
	for range 2 {
		client.runRequest("payment")
		_, err := client.conn.PrepareContext(t.Context(), incrementText+"; "+selectAmount)
		require.Error(t, err)
		require.NotContains(t, client.runStatement(incrementText+"; "+selectAmount), "error")
	}
	client.requireResult("1", selectAmount)
}

const unrelatedUpdate = "UPDATE orders SET amount = 7 WHERE id = 1"

func TestUnrelatedWriteDoesNotCommitTheKeyOfAFailedPrepare(t *testing.T) {
	for _, text := range []string{
		invalidIncrement, "UPDATE orders SET amount = 7 WHERE", selectAmount + "; " + incrementText,
		"DELETE FROM payments WHERE id IN (?" + strings.Repeat(",?", 1<<16) + ")",
	} {
		_, client := connectOrderClient(t, proof.FormatVersion)
		for _, testCase := range []struct{ setup, commit string }{{"", unrelatedUpdate}, {"BEGIN", "COMMIT"}, {"", "DROP TABLE payments"}} {
			client.runRequest("payment")
			_, err := client.conn.PrepareContext(t.Context(), text)
			require.Error(t, err)
			if testCase.setup != "" {
				client.requireResult("affected 0", testCase.setup)
				client.requireResult("affected 1", unrelatedUpdate)
			}
			client.requireResult("error 1568", testCase.commit)
			client.requireResult("0,", "SELECT amount, @@idempotency_key FROM orders WHERE id = 1")
		}
		client.requireResult("affected 1", unrelatedUpdate)
		require.Equal(t, "affected 1", client.runRequest("payment", incrementText))
		client.requireResult("8", selectAmount)
	}
}

func TestOtherWritesOfARequestKeepTheKeyOfItsFailedPrepare(t *testing.T) {
	for mode, lastStatement := range map[string]string{"BEGIN": "DO 1", "SET autocommit = 0": incrementText} {
		_, client := connectOrderClient(t, proof.FormatVersion)
		for range 2 {
			client.runRequest("payment", mode)
			client.requireResult("error 1064", invalidIncrement, "2000-01-01")
			client.requireResult("affected 1", "UPDATE orders SET amount = amount + 1 WHERE id = 2")
			require.NotContains(t, client.runStatement(lastStatement), "error")
			client.requireResult("affected 0", "COMMIT")
		}
		client.requireResult("1", "SELECT amount FROM orders WHERE id = 2")
	}
}

func TestUnrelatedWriteDoesNotCommitTheKeyOfAFailedNamedStatement(t *testing.T) {
	_, client := connectOrderClient(t, proof.FormatVersion)
	assert.Equal(t, "error 1064; error 1568", client.runRequest("prepare", "PREPARE deletion FROM 'DELETE FROM ?'", unrelatedUpdate))
	assert.Equal(t, "affected 0; error 1210; 0", client.runRequest("execute",
		"PREPARE deletion FROM 'DELETE FROM payments WHERE id = ?'", "EXECUTE deletion", "SELECT LENGTH(@@idempotency_key)"))
}

func TestRefusedPrepareDoesNotFenceItsOwnSession(t *testing.T) {
	for version := uint32(3); version <= proof.FormatVersion; version++ {
		network, first := connectOrderClient(t, version)
		require.NotContains(t, first.runRequest("payment", "BEGIN", oversizedInsert), "error")
		limited := connectLimitedSibling(t, network)
		// The padding makes the statement too long for the cache, so its plan counts toward the memory limit.
		fallback := incrementText + " AND id IN (1" + strings.Repeat(", 1", 300) + ")"
		limited.requireResult("affected 0", "SET @text = ?", fallback+strings.Repeat(" ", 90_000))
		require.Equal(t, "error 3170", limited.runRequest("payment", "PREPARE deletion FROM @text"))
		first.requireResult("error 1213", "COMMIT")
		limited.requireResult("affected 1", fallback)
	}
}

func TestSyntaxErrorInAWriteSentAsTextClearsTheKeyWithoutARollback(t *testing.T) {
	_, client := connectOrderClient(t, proof.FormatVersion)
	require.Equal(t, "error 1064", client.runRequest("payment", "UPDATE orders SET"))
	client.requireResult("1", "SELECT @@idempotency_key = ''")
	client.requireResult("affected 1", "INSERT INTO payments VALUES (1)")
}
