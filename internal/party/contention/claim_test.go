package contention

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/lease"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
)

// refusingLeader refuses the claims of remoteLocks. It calls beforeGrant once, unless that is nil.
type refusingLeader struct {
	*fakeLeader
	remoteLocks []txn.RowAccess
	beforeGrant func()
}

func (leader *refusingLeader) TryAcquire(ctx context.Context, ids []lease.ID, count int, height proof.Height) (*lease.Lease, error) {
	if beforeGrant := leader.beforeGrant; beforeGrant != nil {
		leader.beforeGrant = nil
		beforeGrant()
	}
	ids = slices.DeleteFunc(ids, func(id lease.ID) bool { return slices.Contains(listLeaseIDs(leader.remoteLocks), id) })
	return leader.fakeLeader.TryAcquire(ctx, ids, count, height)
}

func listLeaseIDs(rows []txn.RowAccess) (ids []lease.ID) {
	for _, row := range rows {
		ids = append(ids, lease.ID(newRowID(row.Schema.ID, row.Key)))
	}
	return ids
}

func listHeldLeases(txnLocks txn.TransactionLocks) (ids []lease.ID) {
	for _, held := range txnLocks.(*TransactionLocks).leases {
		ids = append(ids, held.IDs...)
	}
	return ids
}

func TestClaimAcceptsTheTransactionsOwnLock(t *testing.T) {
	for _, firstMode := range []txn.LockMode{txn.LockOrWait, txn.LockOrFail} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			rows := f.listRows(stockColumn, 1)
			holder, _, err := f.lockRows(txn.LockRequest{Rows: rows, Mode: firstMode})
			require.NoError(t, err)
			defer holder.Release()
			if firstMode == txn.LockOrFail {
				f.config.Leader = &refusingLeader{fakeLeader: &f.leader, remoteLocks: rows}
			}
			go func() { _, _, _ = f.lockRows(txn.LockRequest{Rows: rows}) }()
			synctest.Wait()
			for index, mode := range []txn.LockMode{txn.LockOrFail, txn.LockOrSkip} {
				actual, err := holder.LockRows(t.Context(), txn.Progress{StatementNumber: 2 + index}, txn.LockRequest{Rows: rows, Mode: mode, Count: 1})
				require.NoError(t, err)
				require.Equal(t, rows, actual)
			}
		})
	}
}

func TestLaterLockDoesNotSatisfyAClaim(t *testing.T) {
	for _, isRemote := range []bool{false, true} {
		for _, statement := range []string{"UPDATE", "FOR SHARE", "FOR UPDATE"} {
			t.Run(fmt.Sprintf("%s, isRemote=%t", statement, isRemote), func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					rows := f.listRows(stockColumn, 1, 2, 3)
					claimant, _, err := f.lockRows(txn.LockRequest{Rows: rows[2:]})
					require.NoError(t, err)
					if isRemote {
						f.config.Leader = &refusingLeader{fakeLeader: &f.leader, remoteLocks: rows[:1]}
					} else {
						_, _, err = f.lockRows(txn.LockRequest{Rows: rows[:1], Mode: txn.LockOrFail})
						require.NoError(t, err)
					}
					if statement == "FOR UPDATE" {
						_, err = claimant.LockRows(t.Context(), txn.Progress{StatementNumber: 2}, txn.LockRequest{Rows: rows[:1]})
						require.NoError(t, err)
					} else {
						claimant.AddPassiveLock(rows[0], statement == "FOR SHARE")
					}
					actual, err := claimant.LockRows(t.Context(), txn.Progress{StatementNumber: 3}, txn.LockRequest{Rows: rows, Mode: txn.LockOrSkip, Count: 1})
					require.NoError(t, err)
					require.Equal(t, rows[1:2], actual)
					_, err = claimant.LockRows(t.Context(), txn.Progress{StatementNumber: 4}, txn.LockRequest{Rows: rows[:1], Mode: txn.LockOrFail})
					require.ErrorIs(t, err, txn.ErrLocked)
				})
			})
		}
	}
}

func TestLockOfAPlainReadDoesNotSatisfyAClaim(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		rows := f.listRows(stockColumn, 1)
		f.markRows(conflict{modifiedColumns: stockColumn, isLocal: true}, rows)
		f.config.Leader = &refusingLeader{fakeLeader: &f.leader, remoteLocks: rows}
		reader, _ := f.readRows(rows)
		_, err := reader.LockRows(t.Context(), txn.Progress{StatementNumber: 2}, txn.LockRequest{Rows: rows, Mode: txn.LockOrFail})
		require.ErrorIs(t, err, txn.ErrLocked)
	})
}

func TestClaimLeasesOnlyTheRowsThatItReturns(t *testing.T) {
	for _, testCase := range []struct{ ownIDs, remoteIDs, expectedIDs []int64 }{
		{[]int64{1, 2}, nil, []int64{1, 2}},
		{[]int64{2}, []int64{1}, []int64{2}},
		{[]int64{2, 4}, []int64{1, 3}, []int64{2, 4, 5}},
	} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.config.Leader = &refusingLeader{fakeLeader: &f.leader, remoteLocks: f.listRows(stockColumn, testCase.remoteIDs...)}
			txnLocks, _, err := f.lockRows(txn.LockRequest{Rows: f.listRows(stockColumn, testCase.ownIDs...), Mode: txn.LockOrFail})
			require.NoError(t, err)
			request := txn.LockRequest{Rows: f.listRows(stockColumn, 1, 2, 3, 4, 5, 6), Mode: txn.LockOrSkip, Count: len(testCase.expectedIDs)}
			actual, err := txnLocks.LockRows(t.Context(), txn.Progress{StatementNumber: 2}, request)
			require.NoError(t, err)
			require.Equal(t, f.listRows(stockColumn, testCase.expectedIDs...), actual)
			require.ElementsMatch(t, listLeaseIDs(actual), listHeldLeases(txnLocks))
		})
	}
}

func TestClaimReplacesARowThatWasLockedDuringItsRequest(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		rows := f.listRows(stockColumn, 1, 2, 3)
		f.config.Leader = &refusingLeader{fakeLeader: &f.leader, beforeGrant: func() {
			_, _, err := f.lockRows(txn.LockRequest{Rows: rows[:1]})
			require.NoError(t, err)
		}}
		txnLocks, actual, err := f.lockRows(txn.LockRequest{Rows: rows, Mode: txn.LockOrSkip, Count: 2})
		require.NoError(t, err)
		require.Equal(t, rows[1:], actual)
		require.ElementsMatch(t, listLeaseIDs(actual), listHeldLeases(txnLocks))
	})
}

func TestLocksEscalateToTheTableBeyondMaxRowLocks(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		claimRow := func(txnLocks txn.TransactionLocks, id int64) error {
			_, err := txnLocks.LockRows(t.Context(), txn.Progress{}, txn.LockRequest{Rows: f.listRows(stockColumn, id), Mode: txn.LockOrFail})
			return err
		}
		holder, claimant := f.NewTransactionLocks(), f.NewTransactionLocks()
		for id := range int64(txn.MaxRowLocks) { // Repeated and upgraded locks of a row count once.
			for _, isShared := range []bool{true, false, false} {
				holder.AddPassiveLock(f.listRows(stockColumn, id)[0], isShared)
			}
		}
		require.ErrorIs(t, claimRow(claimant, txn.MaxRowLocks-1), txn.ErrLocked)
		require.NoError(t, claimRow(claimant, -1))

		holder.AddPassiveLock(f.listRows(stockColumn, txn.MaxRowLocks)[0], false)
		require.ErrorIs(t, claimRow(claimant, -2), txn.ErrLocked)
		require.NoError(t, claimRow(claimant, -1), "the claimant had this row first")
		require.NoError(t, claimRow(holder, -3))
		holder.Release()
		require.NoError(t, claimRow(claimant, -2))
	})
}
