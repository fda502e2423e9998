package namedlock_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/namedlock"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// newStore returns a store whose clock advances only through elapsed.
func newStore(node *sqltest.Node, leaseDuration time.Duration) (_ *namedlock.Store, elapsed *atomic.Int64) {
	elapsed = new(atomic.Int64)
	return &namedlock.Store{
		Party: node.Party(), LeaseDuration: leaseDuration, Now: func() time.Time { return time.Unix(0, elapsed.Load()) },
		RunTransaction: func(ctx context.Context, _ string, run func(*txn.Transaction) error) error {
			transaction := txn.Begin(node.Store(), txn.Options{})
			defer transaction.Close()
			if err := run(transaction); err != nil || !transaction.HasWrites() {
				return err
			}
			body, err := transaction.EncodeBody()
			if err != nil {
				return err
			}
			result, err := node.Commit(ctx, txn.CommitRequest{Body: body})
			if err == nil && result.Outcome.Code != proof.OutcomeCommitted {
				return fmt.Errorf("aborted: %v", result.Outcome.Code)
			}
			return err
		},
	}, elapsed
}

func newHolder(t *testing.T, store *namedlock.Store) *namedlock.Holder {
	holder := store.NewHolder(1, "")
	t.Cleanup(holder.Close)
	return holder
}

func tryAcquire(t *testing.T, holder *namedlock.Holder) bool {
	isAcquired, err := holder.Acquire(t.Context(), "migration", 0)
	require.NoError(t, err)
	return isAcquired
}

// commitWrite commits a write of the holder, and calls beforeCommit after it has verified its locks.
func commitWrite(t *testing.T, store *namedlock.Store, holder *namedlock.Holder, beforeCommit func()) error {
	return store.RunTransaction(t.Context(), "", func(transaction *txn.Transaction) error {
		defer beforeCommit()
		require.NoError(t, transaction.Insert(catalog.PartyRecords, []table.Value{table.NewUint(1), table.NewString("written"), table.NewString("")}))
		return holder.Verify(transaction)
	})
}

func TestFormerHolderCannotCommit(t *testing.T) {
	store, elapsed := newStore(sqltest.NewNetwork(t, nil).StartNode(1, nil), time.Hour)
	first, second := newHolder(t, store), newHolder(t, store)
	require.True(t, tryAcquire(t, first))
	require.False(t, tryAcquire(t, second))

	require.ErrorContains(t, commitWrite(t, store, first, func() {
		elapsed.Add(int64(2 * time.Hour))
		require.True(t, tryAcquire(t, second))
	}), "aborted")
	require.ErrorContains(t, commitWrite(t, store, first, func() {}), "another connection took it")

	isReleased, err := first.Release(t.Context(), "migration")
	require.NoError(t, err)
	require.False(t, isReleased)
	require.NoError(t, commitWrite(t, store, second, func() {}))
}

func TestReleaseReportsALostLockThatWasAcquiredTwice(t *testing.T) {
	store, elapsed := newStore(sqltest.NewNetwork(t, nil).StartNode(1, nil), time.Hour)
	first, second := newHolder(t, store), newHolder(t, store)
	releaseLock := func() bool {
		isReleased, err := first.Release(t.Context(), "migration")
		require.NoError(t, err)
		return isReleased
	}
	for range 3 {
		require.True(t, tryAcquire(t, first))
	}
	require.True(t, releaseLock())
	elapsed.Add(int64(2 * time.Hour))
	require.True(t, tryAcquire(t, second))
	require.False(t, releaseLock())
	require.NoError(t, commitWrite(t, store, first, func() {}))
}

func TestRenewalKeepsTheLockAndAbortsNoTransaction(t *testing.T) {
	node := sqltest.NewNetwork(t, nil).StartNode(1, nil)
	store, elapsed := newStore(node, 50*time.Millisecond)
	holder := newHolder(t, store)
	require.True(t, tryAcquire(t, holder))
	require.NoError(t, commitWrite(t, store, holder, func() {
		elapsed.Add(int64(time.Hour))
		require.Eventually(t, func() bool {
			_, isHeld, err := store.FindConnection(t.Context(), "Migration")
			return err == nil && isHeld
		}, time.Minute, time.Millisecond)
	}))
	require.False(t, tryAcquire(t, newHolder(t, store)))
}

func TestLockStaysExclusiveWhileTheSecretIsReplaced(t *testing.T) {
	oldStore, elapsed := newStore(sqltest.NewNetwork(t, nil).StartNode(1, nil), time.Hour)
	newStore := *oldStore
	newStore.Secret = []byte("new")
	first, second := newHolder(t, oldStore), newHolder(t, &newStore)
	require.True(t, tryAcquire(t, first))
	require.False(t, tryAcquire(t, second))
	elapsed.Add(int64(2 * time.Hour))
	require.True(t, tryAcquire(t, second))
	require.ErrorContains(t, commitWrite(t, oldStore, first, func() {}), "another connection took it")
	require.False(t, tryAcquire(t, newHolder(t, oldStore)))
}
