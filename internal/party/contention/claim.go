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
func (ticket *Ticket) claimRows(ctx context.Context, progress txn.Progress, request txn.LockRequest) (claimed []txn.RowAccess, _ error) {
	lockCount, leaseCount := len(ticket.locks), len(ticket.leases)
	candidates := ticket.removeLockedRows(slices.Clone(request.Rows))
	requiredCount := 0
	if request.Mode == txn.LockOrFail {
		request.Count, requiredCount = len(request.Rows), len(request.Rows)
	}
	for len(candidates) > 0 && len(claimed) < request.Count && len(claimed)+len(candidates) >= requiredCount {
		missingCount := request.Count - len(claimed)
		chunk := ticket.selectChunk(candidates, missingCount)
		chunkLockCount, chunkLeaseCount := len(ticket.locks), len(ticket.leases)
		granted, err := ticket.leaseRows(ctx, progress, chunk, missingCount, request.Mode)
		if err != nil {
			ticket.releaseFrom(lockCount, leaseCount)
			return nil, err
		}
		if lockedID, isAcquired := ticket.tryLockRows(granted); !isAcquired {
			// Another transaction of this node locked the row during the request. A lease can be released only as a whole.
			ticket.releaseFrom(chunkLockCount, chunkLeaseCount)
			candidates = slices.DeleteFunc(ticket.removeLockedRows(candidates), func(row txn.RowAccess) bool { return newRowID(row.Schema.ID, row.Key) == lockedID })
			continue
		}
		claimed, candidates = append(claimed, granted...), candidates[len(chunk):]
	}
	if len(claimed) < requiredCount {
		ticket.releaseFrom(lockCount, leaseCount)
		return nil, txn.ErrLocked
	}
	return claimed, nil
}

func (ticket *Ticket) removeLockedRows(rows []txn.RowAccess) []txn.RowAccess {
	return slices.DeleteFunc(rows, func(row txn.RowAccess) bool { return ticket.scheduler.locks.isLocked(newClaim(row, ticket)) })
}

func newClaim(row txn.RowAccess, owner *Ticket) *rowLock {
	return &rowLock{row: newRowID(row.Schema.ID, row.Key), tableID: row.Schema.ID, columns: table.AllColumns, owner: owner, isExplicit: true, isClaimed: true}
}

func (ticket *Ticket) ownsRow(row txn.RowAccess) bool {
	return ticket.scheduler.locks.isOwnedBy(newRowID(row.Schema.ID, row.Key), ticket)
}

// selectChunk returns the candidates for one request of count rows. It ends before the first owned row beyond
// count, because the grant decides whether that row is in the result.
func (ticket *Ticket) selectChunk(candidates []txn.RowAccess, count int) []txn.RowAccess {
	chunk := candidates[:min(len(candidates), lease.MaxRequestSize)]
	if index := slices.IndexFunc(chunk[min(count, len(chunk)):], ticket.ownsRow); index >= 0 {
		return chunk[:count+index]
	}
	return chunk
}

// leaseRows returns at most count of rows: those that the transaction owns, and those whose lease it got.
func (ticket *Ticket) leaseRows(ctx context.Context, progress txn.Progress, rows []txn.RowAccess, count int, mode txn.LockMode) ([]txn.RowAccess, error) {
	var ids []lease.ID
	for _, row := range rows {
		if ticket.ownsRow(row) {
			count--
		} else {
			ids = append(ids, lease.ID(newRowID(row.Schema.ID, row.Key)))
		}
	}
	if count = min(count, len(ids)); count > 0 && mode == txn.LockOrFail {
		count = lease.AllOrNone
	}
	grantedIDs, err := ticket.tryAcquireLeases(ctx, progress, ids, count)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(rows), func(row txn.RowAccess) bool {
		return !slices.Contains(grantedIDs, lease.ID(newRowID(row.Schema.ID, row.Key))) && !ticket.ownsRow(row)
	}), nil
}

// tryAcquireLeases returns the first count of ids that are free. Without a leader, all are.
func (ticket *Ticket) tryAcquireLeases(ctx context.Context, progress txn.Progress, ids []lease.ID, count int) ([]lease.ID, error) {
	if count == 0 {
		return nil, nil
	}
	ticket.scheduler.Counters.LeaseRequests.Add(1)
	granted, err := ticket.scheduler.config.Leader.TryAcquire(ctx, ids, count, progress.Height)
	if errors.Is(err, lease.ErrDisconnected) {
		return ids[:min(count, len(ids))], nil
	} else if errors.Is(err, lease.ErrTooManyLeases) {
		return nil, fmt.Errorf("%w: %w", txn.ErrOverloaded, err)
	} else if err != nil {
		return nil, err
	}
	ticket.leases = append(ticket.leases, granted)
	return granted.IDs, nil
}

// tryLockRows stops at the first row that another transaction has locked, and returns its ID.
func (ticket *Ticket) tryLockRows(rows []txn.RowAccess) (lockedID rowID, isAcquired bool) {
	for _, row := range rows {
		lock := newClaim(row, ticket)
		if !ticket.scheduler.locks.tryLock(lock) {
			return lock.row, false
		}
		ticket.addLock(lock)
	}
	return 0, true
}

func (ticket *Ticket) hasClaimed(id rowID) bool {
	return slices.ContainsFunc(ticket.locks, func(lock *rowLock) bool { return lock.row == id && lock.columns == table.AllColumns })
}
