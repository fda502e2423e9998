package contention

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/internal/network/lease"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

// claimRows implements NOWAIT and SKIP LOCKED. They lock whole rows, and always ask the leader, with one message for
// lease.MaxRequestSize rows. Without a leader they exclude only this node's transactions.
func (txnLocks *TransactionLocks) claimRows(ctx context.Context, progress txn.Progress, request txn.LockRequest) (claimed []txn.RowAccess, _ error) {
	lockCount, leaseCount := len(txnLocks.locks), len(txnLocks.leases)
	candidates := txnLocks.removeLockedRows(slices.Clone(request.Rows))
	requiredCount := 0
	if request.Mode == txn.LockOrFail {
		request.Count, requiredCount = len(request.Rows), len(request.Rows)
	}
	for len(candidates) > 0 && len(claimed) < request.Count && len(claimed)+len(candidates) >= requiredCount {
		missingCount := request.Count - len(claimed)
		chunk := txnLocks.selectChunk(candidates, missingCount)
		chunkLockCount, chunkLeaseCount := len(txnLocks.locks), len(txnLocks.leases)
		granted, err := txnLocks.leaseRows(ctx, progress, chunk, missingCount, request.Mode)
		if err != nil {
			txnLocks.releaseFrom(lockCount, leaseCount)
			return nil, err
		}
		if lockedID, isAcquired := txnLocks.tryLockRows(granted); !isAcquired {
			// Another transaction of this node locked the row during the request. A lease can be released only as a whole.
			txnLocks.releaseFrom(chunkLockCount, chunkLeaseCount)
			candidates = slices.DeleteFunc(txnLocks.removeLockedRows(candidates), func(row txn.RowAccess) bool { return newRowID(row.Schema.ID, row.Key) == lockedID })
			continue
		}
		claimed, candidates = append(claimed, granted...), candidates[len(chunk):]
	}
	if len(claimed) < requiredCount {
		txnLocks.releaseFrom(lockCount, leaseCount)
		return nil, txn.ErrLocked
	}
	return claimed, nil
}

func (txnLocks *TransactionLocks) removeLockedRows(rows []txn.RowAccess) []txn.RowAccess {
	return slices.DeleteFunc(rows, func(row txn.RowAccess) bool { return txnLocks.scheduler.locks.isLocked(newClaim(row, txnLocks)) })
}

func newClaim(row txn.RowAccess, owner *TransactionLocks) *rowLock {
	return &rowLock{row: newRowID(row.Schema.ID, row.Key), tableID: row.Schema.ID, columns: table.AllColumns, owner: owner, isExplicit: true, isClaimed: true}
}

func (txnLocks *TransactionLocks) ownsRow(row txn.RowAccess) bool {
	return txnLocks.scheduler.locks.isOwnedBy(newRowID(row.Schema.ID, row.Key), txnLocks)
}

// selectChunk returns the candidates for one request of count rows. It ends before the first owned row beyond
// count, because the grant decides whether that row is in the result.
func (txnLocks *TransactionLocks) selectChunk(candidates []txn.RowAccess, count int) []txn.RowAccess {
	chunk := candidates[:min(len(candidates), lease.MaxRequestSize)]
	if index := slices.IndexFunc(chunk[min(count, len(chunk)):], txnLocks.ownsRow); index >= 0 {
		return chunk[:count+index]
	}
	return chunk
}

// leaseRows returns at most count of rows: those that the transaction owns, and those whose lease it got.
func (txnLocks *TransactionLocks) leaseRows(ctx context.Context, progress txn.Progress, rows []txn.RowAccess, count int, mode txn.LockMode) ([]txn.RowAccess, error) {
	var ids []lease.ID
	for _, row := range rows {
		if txnLocks.ownsRow(row) {
			count--
		} else {
			ids = append(ids, lease.ID(newRowID(row.Schema.ID, row.Key)))
		}
	}
	if count = min(count, len(ids)); count > 0 && mode == txn.LockOrFail {
		count = lease.AllOrNone
	}
	grantedIDs, err := txnLocks.tryAcquireLeases(ctx, progress, ids, count)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(rows), func(row txn.RowAccess) bool {
		return !slices.Contains(grantedIDs, lease.ID(newRowID(row.Schema.ID, row.Key))) && !txnLocks.ownsRow(row)
	}), nil
}

// tryAcquireLeases returns the first count of ids that are free. Without a leader, all are.
func (txnLocks *TransactionLocks) tryAcquireLeases(ctx context.Context, progress txn.Progress, ids []lease.ID, count int) ([]lease.ID, error) {
	if count == 0 {
		return nil, nil
	}
	txnLocks.scheduler.Counters.LeaseRequests.Add(1)
	granted, err := txnLocks.scheduler.config.Leader.TryAcquire(ctx, ids, count, progress.Height)
	if errors.Is(err, lease.ErrDisconnected) {
		return ids[:min(count, len(ids))], nil
	} else if errors.Is(err, lease.ErrTooManyLeases) {
		return nil, fmt.Errorf("%w: %w", txn.ErrOverloaded, err)
	} else if err != nil {
		return nil, err
	}
	txnLocks.leases = append(txnLocks.leases, granted)
	return granted.IDs, nil
}

// tryLockRows stops at the first row that another transaction has locked, and returns its ID.
func (txnLocks *TransactionLocks) tryLockRows(rows []txn.RowAccess) (lockedID rowID, isAcquired bool) {
	for _, row := range rows {
		lock := newClaim(row, txnLocks)
		if !txnLocks.scheduler.locks.tryLock(lock) {
			return lock.row, false
		}
		txnLocks.addLock(lock)
	}
	return 0, true
}

func (txnLocks *TransactionLocks) hasClaimed(id rowID) bool {
	return slices.ContainsFunc(txnLocks.locks, func(lock *rowLock) bool { return lock.row == id && lock.columns == table.AllColumns })
}
