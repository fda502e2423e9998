package client

import (
	"context"
	"database/sql/driver"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/txn"
)

// countingConn counts the statements that a pooled connection sends.
type countingConn struct {
	driverConn
	count *atomic.Int64
}

func (conn countingConn) ExecContext(ctx context.Context, query string, arguments []driver.NamedValue) (driver.Result, error) {
	conn.count.Add(1)
	return conn.driverConn.ExecContext(ctx, query, arguments)
}

func (conn countingConn) QueryContext(ctx context.Context, query string, arguments []driver.NamedValue) (driver.Rows, error) {
	conn.count.Add(1)
	return conn.driverConn.QueryContext(ctx, query, arguments)
}

func TestKeyAndBeginNeedNoRoundTripIfTheNodeAppliesHints(t *testing.T) {
	for supportsHints, expectedCounts := range map[bool][3]int64{true: {1, 3, 2}, false: {2, 5, 5}} {
		f, ctx := newFixture(t, 1), t.Context()
		var count atomic.Int64
		pooled, err := f.writePool.Conn(ctx)
		require.NoError(t, err)
		require.NoError(t, pooled.Raw(func(raw any) error {
			conn := raw.(*connection)
			require.True(t, conn.supportsHints)
			conn.driverConn, conn.supportsHints = countingConn{conn.driverConn, &count}, supportsHints
			return nil
		}))
		require.NoError(t, pooled.Close())
		runIncrement := func(transaction *Transaction) error {
			var key string
			require.NoError(t, transaction.QueryRow(ctx, "SELECT @@idempotency_key AS k FROM counters").Scan(&key))
			require.NotEmpty(t, key)
			_, err := transaction.Exec(ctx, increment)
			return err
		}
		_, err = f.Exec(ctx, increment)
		require.NoError(t, err)
		require.Equal(t, expectedCounts[0], count.Swap(0))
		_, err = f.RunTransaction(ctx, runIncrement)
		require.NoError(t, err)
		require.Equal(t, expectedCounts[1], count.Swap(0))
		result, err := f.RunTransaction(ctx, func(transaction *Transaction) error {
			return errors.Join(transaction.ExecLater(ctx, increment), transaction.ExecLater(ctx, "UPDATE counters SET n = n * ?", 10))
		})
		require.NoError(t, err)
		require.NotNil(t, result.Receipt)
		require.Equal(t, expectedCounts[2], count.Swap(0))
		f.requireCounter(30)
	}
}

func TestTransactionIsAtomicWhateverItsFirstStatement(t *testing.T) {
	f, ctx, errCanceled := newFixture(t, 1), t.Context(), errors.New("canceled")
	for _, first := range []string{"SELECT FROM", "(SELECT 1)", "/* trace */ " + increment, "SAVEPOINT s", "UPDATE /*+ NO_ICP(counters) */ counters SET n = 7", "SELECT ?"} {
		_, err := f.RunTransaction(ctx, func(transaction *Transaction) error {
			_, _ = transaction.Exec(ctx, first) // Some fail.
			_, err := transaction.Exec(ctx, "/* trace */ "+increment)
			require.NoError(t, err, first)
			return errCanceled
		})
		require.ErrorIs(t, err, errCanceled)
		f.requireCounter(0)
	}
}

func TestEmptyTransactionIgnoresAnEarlierKeyOfItsConnection(t *testing.T) {
	f, ctx := newFixture(t, 1), t.Context()
	_, err := f.ExecWithKey(ctx, "order", increment)
	require.NoError(t, err)
	_, err = f.FindReceipt(ctx, "order")
	require.NoError(t, err)
	result, err := f.RunTransaction(ctx, func(*Transaction) error { return nil })
	require.NoError(t, err)
	require.Nil(t, result.Receipt)
}

func TestFailureOfAQueuedWriteCommitsNothing(t *testing.T) {
	const duplicate = "INSERT INTO counters VALUES (1, 0)"
	f, ctx := newFixture(t, 1), t.Context()
	for _, statements := range [][]string{{duplicate}, {increment, duplicate}, {increment, "/* trace */ " + duplicate}, {duplicate, increment}} {
		_, err := f.RunTransaction(ctx, func(transaction *Transaction) error {
			for _, statement := range statements {
				_ = transaction.ExecLater(ctx, statement) // Ignoring the error must not commit the other writes.
			}
			return nil
		})
		require.EqualValues(t, 1062, sqlclient.GetErrorNumber(err), statements)
		result, err := f.RunTransaction(ctx, func(*Transaction) error { return nil })
		require.NoError(t, err)
		require.Nil(t, result.Receipt, "the connection has no open transaction")
		f.requireCounter(0)
	}
}

func TestQueuedWriteCommitsOnceAndOnlyIfTheFunctionSucceeds(t *testing.T) {
	f, ctx, errCanceled := newFixture(t, 1), t.Context(), errors.New("canceled")
	_, err := f.RunTransaction(ctx, func(transaction *Transaction) error {
		return errors.Join(transaction.ExecLater(ctx, increment), errCanceled)
	})
	require.ErrorIs(t, err, errCanceled)
	f.requireCounter(0)
	for index, failure := range []error{txn.ErrOverloaded, &txn.UnknownOutcomeError{}} {
		f.servers[0].FencesLookedUpKeys.Store(true)
		f.interceptNextCommit(func() error { return failure })
		attemptCount := 0
		_, err = f.RunTransaction(ctx, func(transaction *Transaction) error {
			attemptCount++
			return transaction.ExecLater(ctx, increment)
		})
		require.NoError(t, err)
		require.Equal(t, 2, attemptCount)
		f.requireCounter(index + 1)
	}
}

func TestQueryReadsTheQueuedWrite(t *testing.T) {
	f, ctx, actual := newFixture(t, 1), t.Context(), 0
	_, err := f.RunTransaction(ctx, func(transaction *Transaction) error {
		return errors.Join(transaction.ExecLater(ctx, increment), transaction.QueryRow(ctx, "SELECT n FROM counters").Scan(&actual))
	})
	require.NoError(t, err)
	require.Equal(t, 1, actual)
	f.requireCounter(1)
}

func TestRefusedQueuedWriteEndsTheTransaction(t *testing.T) {
	f, ctx := newFixture(t, 1), t.Context()
	for expected, queueWrite := range map[string]func(*Transaction){
		"still open": func(transaction *Transaction) {
			rows, err := transaction.Query(ctx, "SELECT id FROM counters")
			require.NoError(t, err)
			defer rows.Close()
			_ = transaction.ExecLater(ctx, increment)
		},
		"argument 1": func(transaction *Transaction) {
			_ = transaction.ExecLater(ctx, "UPDATE counters SET n = ?", struct{}{})
		},
	} {
		_, err := f.RunTransaction(ctx, func(transaction *Transaction) error {
			require.NoError(t, transaction.ExecLater(ctx, increment))
			queueWrite(transaction) // Ignoring the error must not commit the other write.
			return nil
		})
		require.ErrorContains(t, err, expected)
		f.requireCounter(0)
	}
}

func TestQueuedWriteKeepsItsArguments(t *testing.T) {
	f, ctx := newFixture(t, 1), t.Context()
	result, err := f.RunTransaction(ctx, func(transaction *Transaction) error {
		hundreds, digit := 0, []byte{0}
		arguments := []any{&hundreds, 0, digit, []byte(nil)}
		for index := range 3 {
			hundreds, arguments[1], digit[0] = 100*index, 10*index, '1'+byte(index)
			require.NoError(t, transaction.ExecLater(ctx, "INSERT INTO counters (n) VALUES (? + ? + CAST(? AS SIGNED) + (? IS NOT NULL))", arguments...))
		}
		return nil
	})
	require.NoError(t, err)
	var actual string
	require.NoError(t, f.QueryRow(ctx, "SELECT GROUP_CONCAT(n ORDER BY id) AS n FROM counters").Scan(&actual))
	require.Equal(t, "0,1,112,223", actual)
	require.Zero(t, result.LastInsertID, "it would be missing after a lost reply, and on a node without hints")
}
