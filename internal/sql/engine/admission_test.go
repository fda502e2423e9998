package engine_test

import (
	"cmp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

const (
	refused           = "error 1637"
	failoverParameter = "connectionAttributes=vinterdb_failover:1"
)

// switchedAdmission refuses what the test selects.
type switchedAdmission struct{ isShedding, shedsOnce, refusesWrites, movesClients atomic.Bool }

func refuseIf(flag *atomic.Bool) error {
	if flag.Load() {
		return sqlerror.NewError(sqlerror.CodeOverloaded, "overloaded")
	}
	return nil
}

func (admission *switchedAdmission) AdmitTransaction(_, _ bool) error {
	defer admission.shedsOnce.Store(false)
	return cmp.Or(refuseIf(&admission.isShedding), refuseIf(&admission.shedsOnce))
}

func (admission *switchedAdmission) CheckClients() error { return refuseIf(&admission.movesClients) }

func (admission *switchedAdmission) AdmitWrite() error { return refuseIf(&admission.refusesWrites) }

func connectToSheddingServer(t *testing.T) (*client, *switchedAdmission) {
	admission := new(switchedAdmission)
	node := sqltest.NewNetwork(t, nil).StartNode(1, func(config *sql.Config) { config.Engine.Admission = admission })
	return (&server{Node: node, t: t}).connectClient("multiStatements=true", "CREATE TABLE items (id INT PRIMARY KEY, amount DOUBLE)"), admission
}

func TestOnlyNewTransactionsAreShed(t *testing.T) {
	client, admission := connectToSheddingServer(t)
	admission.isShedding.Store(true)
	for _, text := range []string{
		"BEGIN", "SET idempotency_key = 'k'", "SELECT * FROM items", "SELECT 1 UNION SELECT id FROM items", "INSERT INTO items VALUES (1, 1)",
		"UPDATE items SET amount = 1", "DELETE FROM items", "BEGIN; INSERT INTO items VALUES (1, 1); COMMIT",
	} {
		client.requireResult(refused, text)
	}
	client.requireResult("0", "SELECT LEDGER_IS_STALE()")
	for _, text := range []string{"SET @idempotency_key = 1", "SET time_zone = '+01:00'", "SHOW PROCESSLIST", "ROLLBACK"} {
		client.requireResult("affected 0", text)
	}
	admission.isShedding.Store(false)
	client.requireResult("0", "SELECT COUNT(*) FROM items")
}

func TestOpenTransactionIsFinishedWhileShedding(t *testing.T) {
	for _, start := range []string{"BEGIN", "SET autocommit = 0; SELECT * FROM items", "SET idempotency_key = 'k'"} {
		t.Run(start, func(t *testing.T) {
			client, admission := connectToSheddingServer(t)
			client.requireResult("affected 0", start)
			admission.isShedding.Store(true)
			client.requireResult("0", "SELECT COUNT(*) FROM items")
			client.requireResult("affected 1", "INSERT INTO items VALUES (1, 1)")
			client.requireResult("affected 0", "COMMIT")
			client.requireResult(refused, "SELECT COUNT(*) FROM items")
			admission.isShedding.Store(false)
			client.requireResult("1", "SELECT COUNT(*) FROM items")
		})
	}
}

func TestShedStatementLeavesTheSessionUnchanged(t *testing.T) {
	client, admission := connectToSheddingServer(t)
	insert, err := client.conn.PrepareContext(t.Context(), "INSERT INTO items VALUES (?, ?)")
	require.NoError(t, err)
	defer insert.Close()
	admission.isShedding.Store(true)
	client.requireResult(refused, "SET idempotency_key = 'k'")
	client.requireResult(refused, "BEGIN")
	_, err = insert.Exec(1, 7)
	require.ErrorContains(t, err, "1637")
	admission.isShedding.Store(false)
	_, err = insert.Exec(2, 41.5)
	require.NoError(t, err)
	client.requireResult("affected 0", "ROLLBACK")
	client.requireResult("2,41.5", "SELECT * FROM items")
	client.requireResult("affected 1", "SET idempotency_key = 'k'; INSERT INTO items VALUES (3, 0)")
}

func TestOnlyTheFirstWriteOfATransactionIsRefused(t *testing.T) {
	client, admission := connectToSheddingServer(t)
	client.requireResult("affected 1", "BEGIN; INSERT INTO items VALUES (1, 1)")
	admission.refusesWrites.Store(true)
	client.requireResult("affected 0", "INSERT INTO items VALUES (2, 1); COMMIT")
	client.requireResult(refused, "DELETE FROM items")
	client.requireResult(refused, "BEGIN; DELETE FROM items")
	client.requireResult("2", "SELECT COUNT(*) FROM items")
}

func TestMovingClientsLoseNoTransactionAndNoLock(t *testing.T) {
	plain, admission := connectToSheddingServer(t)
	silent, writer := plain.connectClient(""), plain.connectClient("multiStatements=true&"+failoverParameter)
	locker, probe := writer.connectClient(failoverParameter, "DO GET_LOCK('job', 0)"), writer.connectClient(failoverParameter)
	plain.requireResult("0", "SELECT LEDGER_IS_SLOW()")
	writer.connectClient(failoverParameter, "SELECT * FROM items") // It stays idle.
	writer.requireResult("affected 1", "BEGIN; INSERT INTO items VALUES (1, 1)")
	// The sweep may close the probe's connection first.
	admission.movesClients.Store(true)
	_, err := probe.conn.ExecContext(t.Context(), "SELECT 1")
	require.Error(t, err)
	require.ErrorContains(t, writer.OpenDB(failoverParameter).Ping(), "1637")
	require.Eventually(t, func() bool {
		return locker.runStatement("SELECT COUNT(*) FROM information_schema.processlist") == "4"
	}, time.Minute, 10*time.Millisecond)

	writer.requireResult("affected 0", "COMMIT")
	writer.requireResult("1", "SELECT LAST_RECEIPT() IS NOT NULL")
	writer.requireResult(refused, "INSERT INTO items VALUES (2, 1)")
	require.Error(t, writer.conn.PingContext(t.Context()))
	locker.requireResult("1", "SELECT COUNT(*) FROM items")

	// Clients that may know only this node keep their service.
	for id, served := range []*client{plain, silent, plain.connectClient("")} {
		served.requireResult("1", "SELECT LEDGER_IS_SLOW()")
		served.requireResult("affected 1", "INSERT INTO items VALUES (?, 1)", 2+id)
	}
}

func TestShedStatementEndsTheTransactionAndKeyOfItsHints(t *testing.T) {
	client, admission := connectToSheddingServer(t)
	for id, text := range []string{
		"SELECT /*+ START_TRANSACTION() IDEMPOTENCY_KEY('k') */ * FROM items", "DELETE /*+ START_TRANSACTION() IDEMPOTENCY_KEY('k') */ FROM items",
		"DELETE /*+ IDEMPOTENCY_KEY('k') */ FROM items", "BEGIN /*+ IDEMPOTENCY_KEY('k') */",
	} {
		admission.isShedding.Store(true)
		client.requireResult(refused, text)
		admission.isShedding.Store(false)
		client.requireResult("affected 1", "INSERT INTO items VALUES (?, 0)", id)
		client.requireResult("affected 0", "ROLLBACK")
	}
	client.requireResult("4", "SELECT COUNT(*) FROM items")
	client.requireResult("affected 4", "DELETE /*+ IDEMPOTENCY_KEY('k') */ FROM items")
}

func TestSheddingSplitsNoPipelinedTransaction(t *testing.T) {
	const firstInsert, secondInsert = "INSERT INTO items VALUES (1, 1)", "INSERT INTO items VALUES (2, 1)"
	for name, test := range map[string]struct {
		statements    []string
		expectedCount string
	}{
		"commit":     {[]string{"BEGIN", firstInsert, secondInsert, "COMMIT"}, "2"},
		"rollback":   {[]string{"BEGIN", firstInsert, secondInsert, "ROLLBACK"}, "0"},
		"key":        {[]string{"SET idempotency_key = 'k'", "BEGIN", firstInsert, secondInsert, "COMMIT"}, "2"},
		"hint":       {[]string{"INSERT /*+ START_TRANSACTION() */ INTO items VALUES (1, 1)", secondInsert, "ROLLBACK"}, "0"},
		"autocommit": {[]string{"SET autocommit = 0", firstInsert, secondInsert, "COMMIT"}, "2"},
	} {
		t.Run(name, func(t *testing.T) {
			client, admission := connectToSheddingServer(t)
			admission.shedsOnce.Store(true)
			client.runPipelined(test.statements...)
			admission.shedsOnce.Store(false)
			client.requireResult(test.expectedCount, "SELECT COUNT(*) FROM items")
		})
	}
}
