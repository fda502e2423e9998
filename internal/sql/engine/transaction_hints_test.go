package engine_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/engine"
	"github.com/vinterhall/vinterdb/proof"
)

const hintedIncrement, commitHint = " orders SET amount = amount + 1 WHERE id = 1", "/*+ COMMIT_TRANSACTION() */"

func (client *client) runStatements(statements ...string) string {
	results := make([]string, len(statements))
	for index, text := range statements {
		results[index] = client.runStatement(text)
	}
	return strings.Join(results, "; ")
}

func TestHintedKeyIsTheSameRequestAsAnAssignedOne(t *testing.T) {
	const hint, update = "/*+ IDEMPOTENCY_KEY('it''s') */", "UPDATE" + hintedIncrement
	for _, test := range []struct{ hinted, plain []string }{
		{[]string{"UPDATE " + hint + hintedIncrement}, []string{update}},
		{[]string{"/* trace */ update/*+ NO_ICP(orders) idempotency_key( \"it's\" ) */" + hintedIncrement}, []string{"update" + hintedIncrement}},
		{[]string{"WITH " + hint + " one AS (SELECT 1) " + update}, []string{"WITH one AS (SELECT 1) " + update}},
		{[]string{"BEGIN " + hint, update, "COMMIT"}, []string{"BEGIN", update, "COMMIT"}},
		{[]string{"START " + hint + " TRANSACTION", update, "COMMIT"}, []string{"BEGIN", update, "COMMIT"}},
		{[]string{"START TRANSACTION " + hint, "UPDATE " + hint + hintedIncrement, "COMMIT"}, []string{"BEGIN", update, "COMMIT"}},
		{[]string{"SET autocommit = 0", "UPDATE " + hint + hintedIncrement, "COMMIT"}, []string{"BEGIN", update, "COMMIT"}},
		{[]string{"DO /*+ START_TRANSACTION() IDEMPOTENCY_KEY('it''s') */ 0", update, "COMMIT"}, []string{"BEGIN", update, "COMMIT"}},
		{[]string{"UPDATE /*+ START_TRANSACTION() IDEMPOTENCY_KEY('it''s') commit_transaction() */" + hintedIncrement}, []string{"BEGIN", update, "COMMIT"}},
		{[]string{"BEGIN " + hint, "UPDATE " + commitHint + hintedIncrement}, []string{"BEGIN", update, "COMMIT"}},
		{[]string{"SET autocommit = 0", "UPDATE /*+ COMMIT_TRANSACTION() IDEMPOTENCY_KEY('it''s') */" + hintedIncrement}, []string{"BEGIN", update, "COMMIT"}},
		{[]string{"UPDATE /*+ COMMIT_TRANSACTION() IDEMPOTENCY_KEY('it''s') */" + hintedIncrement}, []string{update}},
		{[]string{"PREPARE s FROM \"UPDATE /*+ IDEMPOTENCY_KEY(?) */" + hintedIncrement + "\"", "SET @k = 'it''s'", "EXECUTE s USING @k"}, []string{update}},
	} {
		_, observer := connectOrderClient(t, proof.FormatVersion)
		for range 2 {
			client := observer.connectClient("", test.hinted...)
			client.requireResult("", "SELECT @@idempotency_key")
		}
		require.NotContains(t, observer.connectClient("").runRequest("it's", test.plain...), "error", test.hinted)
		assert.Equal(t, "1", observer.runStatement(selectAmount), test.hinted)
		observer.requireResult("error 1440", "DELETE "+hint+" FROM orders")
	}
}

func TestHintedKeysShareOnePlan(t *testing.T) {
	_, client := connectOrderClient(t, proof.FormatVersion)
	for _, run := range []func(key string) string{
		func(key string) string {
			return client.runStatement("UPDATE /*+ IDEMPOTENCY_KEY('text" + key + "') */" + hintedIncrement)
		},
		func(key string) string { // An executable comment prevents a template.
			return client.runStatement("UPDATE /*+ IDEMPOTENCY_KEY('plain" + key + "') */" + hintedIncrement + " /*! AND TRUE */")
		},
		func(key string) string {
			return client.runStatement("UPDATE /*+ IDEMPOTENCY_KEY('literal"+key+"') */ orders SET amount = 1 + amount WHERE id = ?", 1)
		},
		func(key string) string {
			return client.runStatement("UPDATE /*+ IDEMPOTENCY_KEY(?) */ orders SET amount = amount + ? WHERE id = ?", "parameter"+key, 1, 1)
		},
	} {
		initialCount := client.plannedStatements.Load()
		for index := range 20 {
			require.Equal(t, "affected 1", run(fmt.Sprint(index/2)))
		}
		require.Equal(t, initialCount+1, client.plannedStatements.Load())
	}
	client.requireResult("40", selectAmount)
}

func TestHintThatWouldBeIgnoredIsRefused(t *testing.T) {
	const hint = "/*+ IDEMPOTENCY_KEY('k') */"
	_, client := connectOrderClient(t, proof.FormatVersion)
	for _, text := range []string{
		hint + " UPDATE" + hintedIncrement, "UPDATE" + hintedIncrement + hint, "UPDATE /* first */" + hint + hintedIncrement, "UPDATE " + hint + hint + hintedIncrement,
		"UPDATE /*+ IDEMPOTENCY_KEY('a') IDEMPOTENCY_KEY('b') */" + hintedIncrement, "UPDATE /*+ IDEMPOTENCY_KEY(k) */" + hintedIncrement,
		"UPDATE /*+ IDEMPOTENCY_KEY('a*/b') */" + hintedIncrement, "UPDATE /*+ IDEMPOTENCY_KEY(?) */" + hintedIncrement, "UPDATE /*+ IDEMPOTENCY_KEYS('a') */" + hintedIncrement,
		"SELECT " + hint + " 1", "COMMIT " + hint, "BATCH LIMIT 1 " + hint + " DELETE FROM orders", "BATCH LIMIT 1 DELETE " + hint + " FROM orders",
		"UPDATE" + hintedIncrement + commitHint, "UPDATE /*+ COMMIT_TRANSACTION */" + hintedIncrement, "SELECT /*+ START_TRANSACTION() COMMIT_TRANSACTION() */ 1", "BEGIN " + commitHint,
		"DROP " + commitHint + " TABLE orders", "LOAD " + commitHint + " DATA LOCAL INFILE 'f' INTO TABLE orders",
		"DROP /*+ START_TRANSACTION() */ TABLE orders", "PREPARE s FROM \"DELETE FROM orders " + hint + "\"",
	} {
		assert.Equal(t, "error 1064", client.connectClient("").runStatement(text), text)
	}
	client.requireResult("error 1231", "UPDATE /*+ IDEMPOTENCY_KEY(?) */"+hintedIncrement, nil)
	client.requireResult("error 1231", "UPDATE /*+ IDEMPOTENCY_KEY(?) */"+hintedIncrement, strings.Repeat("k", 256))
	client.requireResult("0", selectAmount)
}

func TestHintedKeyBelongsOnlyToItsTransaction(t *testing.T) {
	const update = "UPDATE" + hintedIncrement
	_, client := connectOrderClient(t, proof.FormatVersion)
	for _, statements := range [][]string{
		{"BEGIN /*+ IDEMPOTENCY_KEY('k') */", selectAmount, "COMMIT"}, {"BEGIN /*+ IDEMPOTENCY_KEY('k') */", "ROLLBACK"}, {"UPDATE /*+ IDEMPOTENCY_KEY('k') */ SET"},
	} {
		client.runStatements(statements...)
		client.requireResult("", "SELECT @@idempotency_key")
	}
	require.Equal(t, "affected 0; affected 1; error 1568; error 1568; affected 0; 0", client.runStatements(
		"BEGIN", update, "BEGIN /*+ IDEMPOTENCY_KEY('k') */", "DROP /*+ IDEMPOTENCY_KEY('k') */ TABLE payments", "ROLLBACK", selectAmount))
	for range 2 {
		require.Equal(t, "affected 0; 0; affected 0", client.runStatements("BEGIN", selectAmount, "DROP /*+ IDEMPOTENCY_KEY('k') */ TABLE payments"))
	}
}

func TestTransactionStartsEvenIfItsFirstStatementFails(t *testing.T) {
	const hints, update = "/*+ START_TRANSACTION() IDEMPOTENCY_KEY('k') */", "UPDATE" + hintedIncrement
	oversized := "UPDATE " + hints + hintedIncrement + strings.Repeat(" ", engine.MaxPacketSize)
	_, client := connectOrderClient(t, proof.FormatVersion)
	client = client.connectWrappedClient(hideConnectionState)
	require.Equal(t, "error 1153; affected 1; error 1568; 0", client.runStatements(oversized, update, "COMMIT", selectAmount))
	require.Equal(t, "error 1064; affected 1; affected 0; 0", client.runStatements("SELECT "+hints+" FROM", update, "ROLLBACK", selectAmount))
	for range 2 {
		require.Equal(t, "error 1153; affected 1; affected 0; 1", client.runStatements(oversized, "UPDATE "+hints+hintedIncrement, "COMMIT", selectAmount))
	}
}

func TestHintedWriteThatMayPrecedeAFenceDoesNotCommit(t *testing.T) {
	for _, otherHints := range []string{"", "START_TRANSACTION() COMMIT_TRANSACTION()"} {
		update := "UPDATE /*+ IDEMPOTENCY_KEY('k') " + otherHints + " */" + hintedIncrement
		_, client := connectOrderClient(t, proof.FormatVersion)
		client.FencesLookedUpKeys.Store(true)
		client.connectClient("").requireResult("not_committed", "SELECT LEDGER_OUTCOME('k')")
		require.Equal(t, "error 1213; affected 1; 1", client.runStatements(update, update, selectAmount))
	}
}

func TestHintedCommitAfterAFenceDoesNotCommit(t *testing.T) {
	_, client := connectOrderClient(t, proof.FormatVersion)
	client.FencesLookedUpKeys.Store(true)
	client.requireResult("0", "SELECT /*+ START_TRANSACTION() IDEMPOTENCY_KEY('k') */ amount FROM orders WHERE id = 1")
	client.connectClient("").requireResult("not_committed", "SELECT LEDGER_OUTCOME('k')")
	require.Equal(t, "error 1213; 0", client.runStatements("UPDATE "+commitHint+hintedIncrement, selectAmount))
}

func TestHintedCommitFollowsOnlyAWriteThatSucceeds(t *testing.T) {
	const update = "UPDATE" + hintedIncrement
	_, observer := connectOrderClient(t, proof.FormatVersion)
	client := observer.connectClient("", "BEGIN", update)
	client.requireResult("error 1062", "INSERT "+commitHint+" INTO orders (id, amount) VALUES (?, 0)", 1)
	require.Equal(t, "affected 1; 2", client.runStatements(update, selectAmount), "the transaction stays open")
	observer.requireResult("0", selectAmount)
	client.requireResult("affected 0", "INSERT "+commitHint+" IGNORE INTO orders (id, amount) VALUES (?, 0)", 1)
	client.requireResult("1", "SELECT @@warning_count")
	observer.requireResult("2", selectAmount)
	require.Equal(t, "affected 1; affected 0; 3", client.runStatements(update, "ROLLBACK", selectAmount), "the session is in autocommit mode again")
}

func TestHintedCommitIsValidatedAndRetriedLikeCommit(t *testing.T) {
	for read, expected := range map[string]string{"amount": "error 1213; 1", "amount >= 0": "affected 1; 2"} {
		_, other := connectOrderClient(t, proof.FormatVersion)
		client := other.connectClient("", "BEGIN", "SELECT "+read+" FROM orders WHERE id = 1")
		other.requireResult("affected 1", "UPDATE"+hintedIncrement)
		require.Equal(t, expected, client.runStatements("UPDATE "+commitHint+hintedIncrement, selectAmount))
	}
}
