package client

import (
	"context"
	"database/sql/driver"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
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
	for supportsHints, expectedCounts := range map[bool][2]int64{true: {1, 3}, false: {2, 5}} {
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
		f.requireCounter(2)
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
