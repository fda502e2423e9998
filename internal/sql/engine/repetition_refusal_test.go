package engine_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof"
)

// oversizedInsert exceeds the memory limit of connectLimitedSibling before it is planned.
var oversizedInsert = "INSERT INTO orders (amount) VALUES (1)" + strings.Repeat(", (1)", 5000)

func connectLimitedSibling(t *testing.T, network *sqltest.Network) *client {
	sibling := &server{t: t}
	sibling.Node = network.StartNode(1, func(config *sql.Config) { config.Engine.QueryMemoryLimit = 128 << 10 })
	return sibling.connectClient("")
}

func TestMemoryLimitDoesNotReportACommittedRequestAsFailed(t *testing.T) {
	for _, version := range []uint32{3, proof.FormatVersion} {
		network, first := connectOrderClient(t, version)
		limited := connectLimitedSibling(t, network)
		require.Equal(t, "error 3170", limited.runRequest("uncommitted", oversizedInsert))

		require.NotContains(t, first.runRequest("autocommit", oversizedInsert), "error")
		require.Equal(t, "error 1180", limited.runRequest("autocommit", oversizedInsert))
		require.NotContains(t, first.runRequest("explicit", "BEGIN", oversizedInsert, "COMMIT"), "error")
		require.Equal(t, "affected 0; error 1180", connectLimitedSibling(t, network).runRequest("explicit", "BEGIN", oversizedInsert))

		preparedInsert := "INSERT INTO payments VALUES (? IN (1" + strings.Repeat(", 1", 30_000) + "))"
		first.runRequest("prepared")
		require.NotContains(t, first.runStatement(preparedInsert, 2), "error")
		limited = connectLimitedSibling(t, network) // The driver closes a connection after error 1180.
		limited.runRequest("prepared")
		require.Equal(t, "error 1180", limited.runStatement(preparedInsert, 2))
	}
}

func TestPreparedStatementLimitDoesNotReportACommittedRequestAsFailed(t *testing.T) {
	const insert = "INSERT INTO payments VALUES (?)"
	_, client := connectOrderClient(t, proof.FormatVersion)
	client.runRequest("payment")
	client.requireResult("affected 1", insert, 1)
	client.runRequest("payment")
	for range wire.MaxPreparedStatements {
		prepared, err := client.conn.PrepareContext(t.Context(), "SELECT 1")
		require.NoError(t, err)
		defer prepared.Close()
	}
	client.requireResult("error 1180", insert, 1)
}

func TestMemoryLimitFencesAnEarlierAttempt(t *testing.T) {
	network, first := connectOrderClient(t, proof.FormatVersion)
	require.NotContains(t, first.runRequest("order", "BEGIN", oversizedInsert), "error")
	require.Equal(t, "affected 0; error 3170; affected 0", connectLimitedSibling(t, network).runRequest("order", "BEGIN", oversizedInsert, "ROLLBACK"))
	first.requireResult("error 1213", "COMMIT")
}

func TestRepetitionOfAJobOverTheStorageQuotaHasAFinalError(t *testing.T) {
	const alteration = "ALTER TABLE orders MODIFY amount VARCHAR(9)"
	network := sqltest.NewNetwork(t, func(limits *proof.Limits) { limits.MaxPartyMiBPerHour = 2 })
	client := startServer(t, network, true).connectClient("", "CREATE TABLE orders (id INT PRIMARY KEY, amount INT)", "INSERT INTO orders VALUES (1, 1)")
	require.Equal(t, "error 1637", client.runRequest("migration", alteration))
	require.Equal(t, "error 1197", client.runRequest("migration", alteration))
}

func TestRepetitionAssignsTheIDOfAFailedStatement(t *testing.T) {
	for _, version := range []uint32{3, proof.FormatVersion} {
		_, first := connectOrderClient(t, version)
		for range 2 {
			require.Equal(t, "affected 0; error 1062; 77; affected 1; affected 0", first.connectClient("").runRequest("order", "BEGIN",
				"INSERT INTO orders (name, amount) VALUES ('oak', LAST_INSERT_ID(77))", "SELECT LAST_INSERT_ID()", "INSERT INTO payments VALUES (LAST_INSERT_ID())", "COMMIT"), "version=%d", version)
		}
	}
}
