package engine_test

import (
	databasesql "database/sql"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// connectUser creates an account with privileges on orders, and with SELECT on payments.
func (admin *client) connectUser(name, privileges string) *client {
	const password = "password of the account"
	admin.connectClient("", fmt.Sprintf("CREATE USER %s IDENTIFIED BY '%s'", name, password), "GRANT SELECT ON payments TO "+name, "GRANT "+privileges+" ON orders TO "+name)
	db, err := databasesql.Open("mysql", admin.FormatDSN(name, password))
	require.NoError(admin.t, err)
	admin.t.Cleanup(func() { require.NoError(admin.t, db.Close()) })
	conn, err := db.Conn(admin.t.Context())
	require.NoError(admin.t, err)
	return &client{server: admin.server, conn: conn}
}

func TestRepetitionByAnotherAccountNeedsItsPrivileges(t *testing.T) {
	_, admin := connectOrderClient(t, proof.FormatVersion)
	clerk, guest := admin.connectUser("clerk", "SELECT, UPDATE"), admin.connectUser("guest", "DELETE")
	registerFile(t, "amounts", "1\n")
	const update = "UPDATE orders SET amount = LAST_INSERT_ID(amount + 41) WHERE id = 1"
	for _, test := range []struct{ text, expected string }{
		{update, "error 1142"},
		{"ALTER TABLE orders ADD fee INT", "error 1142"},
		{"CREATE USER auditor IDENTIFIED BY 'password of the auditor'", "error 1227"},
		// The driver closes its connection after this error.
		{"LOAD DATA LOCAL INFILE 'Reader::amounts' INTO TABLE orders (amount)", "error 1142"},
	} {
		require.NotContains(t, admin.runRequest(test.text, test.text), "error")
		assert.Equal(t, test.expected, guest.runRequest(test.text, test.text), test.text)
	}
	require.Equal(t, "affected 1, id 41", clerk.runRequest(update, update))

	require.Equal(t, "affected 1, id 82", clerk.runRequest("own", update))
	admin.requireResult("affected 0", "REVOKE UPDATE ON orders FROM clerk")
	require.Equal(t, "affected 1, id 82", clerk.runRequest("own", update))
}

func TestWhiteSpaceInRowsIsNotPartOfTheRequest(t *testing.T) {
	_, client := connectOrderClient(t, proof.FormatVersion)
	for _, rows := range [][2]string{{"(-1)", "(- 1)"}, {"(-2),(-3)", "( -/* a */2 ) , (-\n3 # b\n)"}, {"(4),(5)", "(4),(5 )"}} {
		expected := client.runRequest(rows[0], "INSERT INTO payments VALUES "+rows[0])
		assert.Equal(t, expected, client.runRequest(rows[0], "INSERT INTO payments VALUES "+rows[1]), rows[1])
	}
	require.Equal(t, "error 1440", client.runRequest("(-1)", "INSERT INTO payments VALUES (1)"))
}

func TestRequestRecordCountsTowardTheTransactionSize(t *testing.T) {
	genesis := prooftest.NewGenesis(3, 1, 3)
	genesis.Limits.MaxTransactionBytes, genesis.Limits.MaxRowBytes = 64<<10, 1<<10
	client := startServer(t, sqltest.NewNetworkFromGenesis(t, genesis), true).connectClient("",
		"CREATE TABLE notes (id INT PRIMARY KEY, content TEXT)", "SET idempotency_key = 'notes'", "BEGIN")
	rowCount := 0
	for id := range 1000 {
		if actual := client.runStatement("INSERT INTO notes VALUES (?, ?)", id, strings.Repeat("a", 100)); actual != "error 1197" {
			require.Equal(t, "affected 1", actual)
			rowCount++
		}
	}
	require.InDelta(t, 450, rowCount, 50)
	client.requireResult("affected 0", "COMMIT")
	client.requireResult(fmt.Sprint(rowCount), "SELECT COUNT(*) FROM notes")
}

func TestFencedAttemptWaitsForTheOneThatFencedIt(t *testing.T) {
	_, first := connectOrderClient(t, proof.FormatVersion)
	second := first.connectClient("")
	statements := []string{"BEGIN", "INSERT INTO orders (id) VALUES (1)", "INSERT INTO payments VALUES (1)"}
	require.Equal(t, "affected 0; error 1062; affected 1", first.runRequest("order", statements...))
	const workDuration = 200 * time.Millisecond
	first.requireResult("0", "SELECT SLEEP(?)", workDuration.Seconds())
	require.Equal(t, "affected 0; error 1062; affected 1", second.runRequest("order", statements...))
	start := time.Now()
	first.requireResult("error 1213", "COMMIT")
	require.GreaterOrEqual(t, time.Since(start), workDuration)
	second.requireResult("affected 0", "COMMIT")
}

func TestRepetitionHasTheRefusalsOfAFullRecord(t *testing.T) {
	genesis := prooftest.NewGenesis(3, 1, 3)
	genesis.Limits.MaxTransactionBytes, genesis.Limits.MaxRowBytes = 64<<10, 1<<10
	client := startServer(t, sqltest.NewNetworkFromGenesis(t, genesis), true).connectClient("", "CREATE TABLE notes (id INT PRIMARY KEY, content TEXT)")
	var inserts []string
	for id := range 400 {
		inserts = append(inserts, fmt.Sprintf("INSERT INTO notes VALUES (%d, REPEAT('a', 900))", id))
	}
	// The last INSERT is refused, and succeeds after the rollback. The record then fills again.
	statements := slices.Concat([]string{"BEGIN", "SAVEPOINT initial"}, inserts, []string{"ROLLBACK TO initial", inserts[len(inserts)-1]}, inserts[:len(inserts)-1])
	expected := client.runRequest("notes", append(statements, "COMMIT")...)
	require.Contains(t, expected, "error 1197; affected 0; affected 1")
	require.True(t, strings.HasSuffix(expected, "error 1197; affected 0"), expected)
	require.Equal(t, expected, client.runRequest("notes", append(statements, "COMMIT")...))

	actual := client.runRequest("notes", append(statements, "DELETE FROM notes", "COMMIT")...)
	require.True(t, strings.HasSuffix(actual, "error 1197; error 1440; error 1440"), actual)
}

func TestRepetitionByAnotherAccountNeedsItsPrivilegesAfterASchemaChange(t *testing.T) {
	const update = "UPDATE orders SET amount = LAST_INSERT_ID(id + 41) WHERE name = 'oak'"
	statements := []string{"BEGIN", "DELETE FROM orders WHERE missing_column = 1", update, "COMMIT"}
	for _, change := range []string{"RENAME TABLE orders TO old_orders", "DROP TABLE orders", "ALTER TABLE orders RENAME COLUMN amount TO total"} {
		_, admin := connectOrderClient(t, proof.FormatVersion)
		clerk, guest := admin.connectUser("clerk", "SELECT, UPDATE, DELETE"), admin.connectUser("guest", "UPDATE")
		expected := admin.runRequest("transaction", statements...)
		require.Equal(t, "affected 0; error 1054; affected 1, id 42; affected 0", expected)
		expectedUpdate := admin.runRequest("update", update)
		admin.requireResult("affected 0", change)
		assert.Equal(t, "error 1142", guest.runRequest("update", update), change)
		assert.Equal(t, expectedUpdate, clerk.runRequest("update", update), change)
		assert.Equal(t, expected, clerk.runRequest("transaction", statements...), change)
	}
}
