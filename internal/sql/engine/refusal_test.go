package engine_test

import (
	"strconv"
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

// unclassifiedTexts fail on a latin1 connection. Each may write, but does not start with the keyword of a write.
var unclassifiedTexts = []string{
	"BEGIN; " + incrementText + "; COMMIT", "SET @name = 'o'brien'; DELETE FROM orders", "EXECUTE missing", "GRANT SELECT ON",
	"WITH one AS (SELECT 1 " + incrementText, `PREPARE deletion FROM 'DELETE FROM orders WHERE name = "ö"'`,
	"PREPARE deletion FROM 'DELETE FROM'", "UPDAT orders SET amount = 1",
}

func TestFailedTextThatMayWriteSuspendsTheKey(t *testing.T) {
	_, observer := connectOrderClient(t, proof.FormatVersion)
	client := observer.connectClient("collation=latin1_swedish_ci")
	for index, text := range unclassifiedTexts {
		key := strconv.Itoa(index)
		assert.Regexp(t, `^(error \d+; ){2}error 1568$`, client.runRequest(key, text, text, incrementText), "text=%q", text)
		assert.Regexp(t, `^error \d+; affected 0; affected 1$`, client.runRequest(key, text, "ROLLBACK", incrementText), "text=%q", text)
		assert.Equal(t, "not_committed", client.runStatement("SELECT LEFT(LEDGER_OUTCOME(?), 20)", key), "text=%q", text)
	}
}

func TestTransactionWithoutAutocommitOwnsTheKeyOfItsFailedFirstText(t *testing.T) {
	_, observer := connectOrderClient(t, proof.FormatVersion)
	for index, text := range unclassifiedTexts {
		client, key := observer.connectClient("collation=latin1_swedish_ci", "SET autocommit = 0"), strconv.Itoa(index)
		for range 2 {
			assert.Regexp(t, `^error \d+; affected 1; affected 0$`, client.runRequest(key, text, incrementText, "COMMIT"), "text=%q", text)
		}
		assert.Regexp(t, `error 1568$`, client.runRequest("abandoned", text, "SET autocommit = 1", incrementText), "text=%q", text)
	}
	observer.requireResult(strconv.Itoa(len(unclassifiedTexts)), selectAmount)
}

func TestFailedFallbackLeavesTheKeySuspended(t *testing.T) {
	const text = selectAmount + "; " + incrementText
	_, client := connectOrderClient(t, proof.FormatVersion)
	client.runRequest("payment")
	_, err := client.conn.PrepareContext(t.Context(), text)
	require.Error(t, err)
	client.requireResult("error 1064", text)
	client.requireResult("error 1568", unrelatedUpdate)
}

func TestRefusedKeyAssignmentEndsTheEarlierKey(t *testing.T) {
	_, observer := connectOrderClient(t, proof.FormatVersion)
	client := observer.connectClient("collation=latin1_swedish_ci")
	for _, text := range []string{"SET idempotency_key = 'ö'", "SET SESSION idempotency_key = 'o'brien'", "SET @a = IF(1, 2, 3), @@local.`Idempotency_Key` := 'ö'"} {
		assert.Regexp(t, `^error \d+; 0$`, client.runRequest("earlier", text, "SELECT LENGTH(@@idempotency_key)"), "text=%q", text)
	}
	assert.Equal(t, "affected 0; error 1064; affected 1; error 1568",
		client.runRequest("earlier", "BEGIN", "DO 1; SET idempotency_key = 'next'", incrementText, "COMMIT"))
}

func TestFailedTextThatCannotWriteKeepsTheKey(t *testing.T) {
	_, observer := connectOrderClient(t, proof.FormatVersion)
	client := observer.connectClient("multiStatements=true", "PREPARE selection FROM 'SELECT ?'")
	for _, text := range []string{
		"EXECUTE selection", "PREPARE invalid FROM 'SELECT FROM';", "(SELECT * FROM missing); SHOW TABLES;", "SELECT 'o'brien'", "USE missing",
		"SET @idempotency_key = IF(1, @@idempotency_key, missing)", "ROLLBACK TO missing",
	} {
		assert.Regexp(t, `^error \d+; affected 0; payment$`, client.runRequest("payment", text, "ROLLBACK", "SELECT @@idempotency_key"), "text=%q", text)
	}
}

func TestStatementsAfterAFailedReadDoNotAffectTheKey(t *testing.T) {
	_, observer := connectOrderClient(t, proof.FormatVersion)
	client := observer.connectClient("multiStatements=true&collation=latin1_swedish_ci", "PREPARE selection FROM 'SELECT ?'")
	for _, text := range []string{
		"BEGIN; SELECT * FROM missing; " + incrementText + "; COMMIT", "EXECUTE selection; " + incrementText,
		"SELECT * FROM missing; SET idempotency_key = ''", "PREPARE invalid FROM 'SELECT * FROM missing'; EXECUTE invalid",
	} {
		assert.Regexp(t, `^error \d+; affected 0; payment$`, client.runRequest("payment", text, "ROLLBACK", "SELECT @@idempotency_key"), "text=%q", text)
	}
	// The encoding error applies to the whole text, including its write.
	assert.Equal(t, "error 1235; error 1568", client.runRequest("payment", "DO 1; UPDATE orders SET name = 'björk'", unrelatedUpdate))
}

func TestFailedMaintenanceOrSessionStatementKeepsTheKey(t *testing.T) {
	_, client := connectOrderClient(t, proof.FormatVersion)
	for _, text := range []string{
		"CHECKSUM TABLE orders", "CHECK TABLE orders", "OPTIMIZE TABLE orders", "REPAIR TABLE orders", "HELP 'select'", "HANDLER orders OPEN", "XA RECOVER",
		"DROP PREPARE missing", "DROP TEMPORARY TABLE missing", "CREATE TEMPORARY TABLE copies (id INT, id INT)",
	} {
		assert.Regexp(t, `^error \d+; affected 0; payment$`, client.runRequest("payment", text, "ROLLBACK", "SELECT @@idempotency_key"), "text=%q", text)
	}
}
