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
	locks, lockCount, leaseCount := &ticket.scheduler.locks, len(ticket.locks), len(ticket.leases)
	candidates := slices.DeleteFunc(slices.Clone(request.Rows), func(row txn.RowAccess) bool { return locks.isLocked(newRowID(row.Schema.ID, row.Key), ticket) })
	if request.Mode == txn.LockOrFail {
		if len(candidates) < len(request.Rows) {
			return nil, txn.ErrLocked
		}
		request.Count = len(candidates)
	}
	// One poll finds every lock that is older than the statement.
	needsPoll := !request.IsContinuation
	for chunk := range slices.Chunk(candidates, lease.MaxRequestSize) {
		granted, err := ticket.leaseRows(ctx, progress, chunk, request.Count-len(claimed), needsPoll)
		needsPoll = false
		if err != nil {
			ticket.releaseFrom(lockCount, leaseCount)
			return nil, err
		}
		for _, row := range granted {
			lock := &rowLock{row: newRowID(row.Schema.ID, row.Key), columns: table.AllColumns, owner: ticket}
			if len(claimed) < request.Count {
				isAcquired := locks.tryLock(lock)
				if isAcquired {
					ticket.locks, claimed = append(ticket.locks, lock), append(claimed, row)
				}
			}
		}
		if len(claimed) == request.Count {
			return claimed, nil
		}
	}
	if request.Mode == txn.LockOrSkip {
		return claimed, nil
	}
	ticket.releaseFrom(lockCount, leaseCount)
	return nil, txn.ErrLocked
}

// leaseRows returns those of rows whose lease it got, or already had.
func (ticket *Ticket) leaseRows(ctx context.Context, progress txn.Progress, rows []txn.RowAccess, count int, needsPoll bool) ([]txn.RowAccess, error) {
	var ids []lease.ID
	for index, row := range rows {
		if id := newRowID(row.Schema.ID, row.Key); !ticket.hasClaimed(id) {
			ids = append(ids, lease.ID(id))
		} else if index < count {
			count--
		}
	}
	ticket.scheduler.Counters.LeaseRequests.Add(1)
	granted, err := ticket.scheduler.config.Leader.TryAcquire(ctx, ids, count, progress.Height, needsPoll)
	if errors.Is(err, lease.ErrDisconnected) {
		return rows, nil
	} else if errors.Is(err, lease.ErrTooManyLeases) {
		return nil, fmt.Errorf("%w: %w", txn.ErrOverloaded, err)
	} else if err != nil {
		return nil, err
	}
	ticket.leases = append(ticket.leases, granted)
	return slices.DeleteFunc(rows, func(row txn.RowAccess) bool { return !ticket.hasClaimed(newRowID(row.Schema.ID, row.Key)) }), nil
}

func (ticket *Ticket) hasClaimed(id rowID) bool {
	return slices.ContainsFunc(ticket.leases, func(held *lease.Lease) bool { return slices.Contains(held.IDs, lease.ID(id)) })
}
