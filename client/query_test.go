package client

import (
	"database/sql"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

// staleFailureQuery returns 1 on a current node, and fails with subqueryRowCountNumber on a stale one.
const (
	staleFailureQuery      = "SELECT (SELECT 1 UNION SELECT 1 + LEDGER_IS_STALE()) AS n"
	subqueryRowCountNumber = 1242
)

func TestQueryThatFailsOnStaleNodeRunsOnCurrentOne(t *testing.T) {
	f := newFixture(t, 2)
	require.NoError(t, f.QueryRow(t.Context(), staleFailureQuery).Scan(new(int)))
	for index, stale := range f.servers {
		require.Eventually(t, f.monitor.Nodes[1-index].IsCurrent, clustertest.Timeout, 10*time.Millisecond)
		stale.IsStale.Store(true)
		require.NoError(t, f.QueryRow(t.Context(), staleFailureQuery).Scan(new(int)))
		stale.IsStale.Store(false)
	}

	for _, server := range f.servers {
		server.IsStale.Store(true)
	}
	err := f.QueryRow(t.Context(), staleFailureQuery).Scan(new(int))
	require.EqualValues(t, subqueryRowCountNumber, sqlclient.GetErrorNumber(err))
}

func TestTransactionWhoseQueryFailsOnStaleNodeRunsAgain(t *testing.T) {
	f, attemptCount := newFixture(t, 1), 0
	_, err := f.RunTransaction(t.Context(), func(transaction *Transaction) error {
		attemptCount++
		f.servers[0].IsStale.Store(attemptCount == 1)
		if err := transaction.QueryRow(t.Context(), staleFailureQuery).Scan(new(int)); err != nil {
			return err
		}
		// The error of a current node is final, and leaves the transaction open.
		require.EqualValues(t, 1146, sqlclient.GetErrorNumber(transaction.QueryRow(t.Context(), "SELECT n FROM missing").Scan(new(int))))
		return f.runIncrement(transaction)
	})
	require.NoError(t, err)
	require.Equal(t, 2, attemptCount)
	f.requireCounter(1)
}

func TestTransactionWhoseExecFailsOnStaleNodeRunsAgain(t *testing.T) {
	f, attemptCount := newFixture(t, 1), 0
	_, err := f.RunTransaction(t.Context(), func(transaction *Transaction) error {
		attemptCount++
		f.servers[0].IsStale.Store(attemptCount == 1)
		if _, err := transaction.Exec(t.Context(), staleFailureQuery); err != nil {
			return err
		}
		_, err := transaction.Exec(t.Context(), "DELETE FROM missing")
		require.EqualValues(t, 1146, sqlclient.GetErrorNumber(err))
		return f.runIncrement(transaction)
	})
	require.NoError(t, err)
	require.Equal(t, 2, attemptCount)
	f.requireCounter(1)
}

func TestFailureStaysStaleAfterNodeHasCaughtUp(t *testing.T) {
	f := newFixture(t, 1)
	conn, err := acquireSession(t.Context(), f.readPool)
	require.NoError(t, err)
	defer conn.Close()
	for _, query := range []string{"SELECT n FROM missing", "SELECT missing FROM counters", "SHOW CREATE TABLE missing"} {
		for _, isStale := range []bool{true, false} {
			f.servers[0].IsStale.Store(isStale)
			_, err := conn.queryWithLabel(t.Context(), query, nil)
			require.Error(t, err)
			f.servers[0].IsStale.Store(false)
			require.Equal(t, isStale, conn.rejectStaleFailure(t.Context(), err) != nil, query)
		}
	}
}

func TestRowRefusesRawBytes(t *testing.T) {
	f := newFixture(t, 1)
	require.ErrorContains(t, f.QueryRow(t.Context(), "SELECT id, 'text' FROM counters").Scan(new(int), new(sql.RawBytes)), "sql.RawBytes")
	f.requireCounter(0)
}
