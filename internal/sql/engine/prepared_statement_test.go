package engine_test

import (
	"context"
	"database/sql"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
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

func TestSharedPreparedStatementFollowsEachSession(t *testing.T) {
	const query = `SELECT "label", created, ? FROM events`
	_, admin := connectOrderClient(t, proof.FormatVersion)
	sqltest.ExecuteAll(t, admin.OpenDB(""), "CREATE TABLE events (id INT PRIMARY KEY, label VARCHAR(9), created TIMESTAMP)",
		"INSERT INTO events VALUES (1, 'oak', '2026-01-01 10:00:00')", "CREATE DATABASE other POLICY (SELECT BY ALL)", "CREATE TABLE other.events (created INT PRIMARY KEY)",
		"INSERT INTO other.events VALUES (7)", "CREATE USER clerk IDENTIFIED BY 'x'", "GRANT SELECT ON trade.events TO clerk", "GRANT SELECT ON trade.orders TO clerk")
	clerk, err := sql.Open("mysql", admin.FormatDSN("clerk", "x"))
	require.NoError(t, err)
	defer clerk.Close()
	connections := []interface {
		PrepareContext(context.Context, string) (*sql.Stmt, error)
	}{clerk}
	for _, setup := range [][]string{
		nil, {"SET time_zone = '+02:00'"}, {"SET sql_mode = 'ANSI_QUOTES'"}, {"USE other"},
		{"CREATE TEMPORARY TABLE events (created INT PRIMARY KEY)", "INSERT INTO events VALUES (8)"},
	} {
		connections = append(connections, admin.connectClient("", setup...).conn)
	}
	var statements []*sql.Stmt
	for _, conn := range connections {
		statement, err := conn.PrepareContext(t.Context(), query)
		require.NoError(t, err)
		defer statement.Close()
		statements = append(statements, statement)
	}
	requireResults := func(expected ...string) {
		var executions sync.WaitGroup
		for index, statement := range statements {
			executions.Go(func() {
				for round := range 30 {
					parameter := []any{int64(round), "text", 1.5}[(index+round)%3]
					var label, created, echoed string
					if err := statement.QueryRow(parameter).Scan(&label, &created, &echoed); err != nil {
						assert.Equal(t, expected[index], fmt.Sprint("error ", sqlclient.GetErrorNumber(err)), "index=%d: %v", index, err)
					} else {
						assert.Equal(t, fmt.Sprint(expected[index], " ", parameter), label+" "+created+" "+echoed, "index=%d", index)
					}
				}
			})
		}
		executions.Wait()
	}
	requireResults("label 2026-01-01 10:00:00", "label 2026-01-01 10:00:00", "label 2026-01-01 12:00:00", "oak 2026-01-01 10:00:00", "label 7", "label 8")
	sqltest.ExecuteAll(t, admin.OpenDB(""), "REVOKE SELECT ON trade.events FROM clerk", "ALTER TABLE events DROP COLUMN label", "UPDATE events SET created = '2026-02-02 01:00:00'")
	requireResults("error 1142", "label 2026-02-02 01:00:00", "label 2026-02-02 03:00:00", "error 1054", "label 7", "label 8")
}
