package contention

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/lease"
	"github.com/vinterhall/vinterdb/proof/table"
)

// MaxExpectedWait is the longest expected wait for a row that a node accepts. It refuses further transactions at once.
const MaxExpectedWait = 2 * time.Second

var errQueueFull = errors.New("the lock's queue is full")

// lockTable queues this node's transactions by row and columns, in arrival order. Only the first of a queue asks
// the leader for a lease, so contention within one node needs no message. It is safe for concurrent use.
type lockTable struct {
	leader Leader
	mutex  sync.Mutex
	queues map[rowID]*lockQueue
}

type lockQueue struct {
	locks []*rowLock
	// holdDuration is a moving average of the time from acquisition to release, which includes the wait for a lease.
	holdDuration time.Duration
}

// rowLock is held or waits. The table's mutex protects the times and released.
type rowLock struct {
	row             rowID
	columns         table.ColumnSet
	owner           *Ticket
	acquisitionTime time.Time
	// expiry is zero until the owner has all that its statement waits for. After it, the lock makes nobody wait.
	expiry time.Time
	// released is created by the first waiter.
	released chan struct{}
	// isLeased says that the owner has also asked the leader for the row.
	isLeased bool
	// isExplicit is false for the lock of a plain read, which the client has not asked for, and for a shared lock.
	isExplicit bool
	// isClaimed says that NOWAIT or SKIP LOCKED granted the row. Any other lock can follow another transaction's claim.
	isClaimed bool
	// isBulk selects Leader.AddBulkLock.
	isBulk bool
	// isFirst says that the owner has no earlier lock of the row. It releases no lock before its later ones.
	isFirst bool
}

func (lock *rowLock) hasColumns() bool { return lock.columns != 0 }

func (lock *rowLock) excludes(owner *Ticket, columns table.ColumnSet) bool {
	return lock.owner != owner && lock.columns.Intersects(columns)
}

// acquireLock reports whether it had to wait. The caller must release lock, also after an error.
func (locks *lockTable) acquireLock(ctx context.Context, lock *rowLock, deadline time.Time) (hasWaited bool, _ error) {
	locks.mutex.Lock()
	defer locks.mutex.Unlock()
	queue := locks.appendLock(lock)
	for ; ctx.Err() == nil; hasWaited = true {
		now := time.Now()
		blocker, blockerCount := queue.findLastBlocker(lock, now)
		switch {
		case blocker == nil:
			lock.acquisitionTime = now
			return hasWaited, nil
		case !hasWaited && time.Duration(blockerCount-1)*queue.holdDuration > MaxExpectedWait:
			return false, errQueueFull
		case !now.Before(deadline):
			return true, context.DeadlineExceeded
		case blocker.released == nil:
			blocker.released = make(chan struct{})
		}
		released, timeout := blocker.released, lease.HoldTimeout
		if !blocker.expiry.IsZero() {
			timeout = blocker.expiry.Sub(now)
		}
		locks.mutex.Unlock()
		waitForSignal(ctx, released, min(timeout, deadline.Sub(now)))
		locks.mutex.Lock()
	}
	return hasWaited, ctx.Err()
}

func waitForSignal(ctx context.Context, signal <-chan struct{}, timeout time.Duration) {
	select {
	case <-signal:
	case <-ctx.Done():
	case <-time.After(timeout):
	}
}

// excludeClaims returns a lock without columns, which makes no transaction wait but counts for isLocked.
// It returns nil if owner has a sufficient lock.
func (locks *lockTable) excludeClaims(id rowID, owner *Ticket, isExplicit, isBulk bool) *rowLock {
	locks.mutex.Lock()
	defer locks.mutex.Unlock()
	isSufficient := func(lock *rowLock) bool {
		return lock.owner == owner && (lock.isExplicit || !isExplicit) && (isBulk || !lock.isBulk)
	}
	if queue := locks.queues[id]; queue != nil && slices.ContainsFunc(queue.locks, isSufficient) {
		return nil
	}
	lock := &rowLock{row: id, owner: owner, isExplicit: isExplicit, isBulk: isBulk}
	locks.appendLock(lock)
	return lock
}

// appendLock requires the mutex.
func (locks *lockTable) appendLock(lock *rowLock) *lockQueue {
	queue := locks.queues[lock.row]
	if queue == nil {
		queue = &lockQueue{}
		locks.queues[lock.row] = queue
	}
	if lock.isBulk && len(queue.locks) == 0 {
		locks.leader.AddBulkLock(lease.ID(lock.row))
	} else if !lock.isBulk && queue.hasOnlyBulkLocks() {
		locks.leader.SetLocked(lease.ID(lock.row), true)
	}
	lock.isFirst = !slices.ContainsFunc(queue.locks, func(earlier *rowLock) bool { return earlier.owner == lock.owner })
	queue.locks = append(queue.locks, lock)
	return queue
}

func (queue *lockQueue) hasOnlyBulkLocks() bool {
	return !slices.ContainsFunc(queue.locks, func(lock *rowLock) bool { return !lock.isBulk })
}

// findLastBlocker returns the last of the earlier locks that lock has to wait for, and their number.
func (queue *lockQueue) findLastBlocker(lock *rowLock, now time.Time) (blocker *rowLock, count int) {
	for _, earlier := range queue.locks[:slices.Index(queue.locks, lock)] {
		if earlier.excludes(lock.owner, lock.columns) && (earlier.expiry.IsZero() || now.Before(earlier.expiry)) {
			blocker, count = earlier, count+1
		}
	}
	return blocker, count
}

// isLocked reports whether another transaction than owner holds or waits for any lock of the row, expired or not,
// that does not follow an explicit lock of owner.
func (locks *lockTable) isLocked(id rowID, owner *Ticket) bool {
	locks.mutex.Lock()
	defer locks.mutex.Unlock()
	return locks.queues[id].refusesClaim(owner)
}

// isOwnedBy reports whether owner has claimed the row.
func (locks *lockTable) isOwnedBy(id rowID, owner *Ticket) bool {
	locks.mutex.Lock()
	defer locks.mutex.Unlock()
	queue := locks.queues[id]
	return queue != nil && slices.ContainsFunc(queue.locks, func(lock *rowLock) bool { return lock.owner == owner && lock.isClaimed })
}

func (queue *lockQueue) refusesClaim(owner *Ticket) bool {
	if queue == nil {
		return false
	}
	index := slices.IndexFunc(queue.locks, func(lock *rowLock) bool { return lock.owner != owner || lock.isExplicit })
	return index >= 0 && queue.locks[index].owner != owner
}

// hasWaiters reports whether another transaction needs the columns of one of held.
func (locks *lockTable) hasWaiters(held []*rowLock) bool {
	return slices.ContainsFunc(held, func(lock *rowLock) bool {
		locks.mutex.Lock()
		defer locks.mutex.Unlock()
		return slices.ContainsFunc(locks.queues[lock.row].locks, func(other *rowLock) bool { return other.excludes(lock.owner, lock.columns) })
	})
}

// tryLock acquires lock unless isLocked.
func (locks *lockTable) tryLock(lock *rowLock) bool {
	locks.mutex.Lock()
	defer locks.mutex.Unlock()
	if locks.queues[lock.row].refusesClaim(lock.owner) {
		return false
	}
	locks.appendLock(lock)
	lock.acquisitionTime = time.Now()
	lock.expiry = lock.acquisitionTime.Add(lease.HoldTimeout)
	return true
}

// startExpiry ends any cycle of waits: one statement takes its locks in ascending order, so a cycle has a lock of an earlier one.
func (locks *lockTable) startExpiry(held []*rowLock) {
	locks.mutex.Lock()
	defer locks.mutex.Unlock()
	expiry := time.Now().Add(lease.HoldTimeout)
	for _, lock := range held {
		lock.expiry = expiry
	}
}

func (locks *lockTable) releaseLocks(held []*rowLock) {
	if len(held) == 0 {
		return
	}
	locks.mutex.Lock()
	defer locks.mutex.Unlock()
	for _, lock := range held {
		queue := locks.queues[lock.row]
		queue.locks = slices.DeleteFunc(queue.locks, func(other *rowLock) bool { return other == lock })
		if len(queue.locks) == 0 {
			delete(locks.queues, lock.row)
			locks.leader.SetLocked(lease.ID(lock.row), false)
			continue
		}
		queue.wakeWaiters(lock)
		if !lock.isBulk && queue.hasOnlyBulkLocks() {
			locks.leader.AddBulkLock(lease.ID(lock.row))
		}
	}
}

// expireLeasedLocks lets the waiters of those locks proceed to the leader. The owner must still release them.
func (locks *lockTable) expireLeasedLocks(held []*rowLock) {
	locks.mutex.Lock()
	defer locks.mutex.Unlock()
	for _, lock := range held {
		if lock.isLeased {
			lock.expiry = time.Now()
			locks.queues[lock.row].wakeWaiters(lock)
		}
	}
}

// wakeWaiters requires the table's mutex. Further calls for one lock do nothing.
func (queue *lockQueue) wakeWaiters(lock *rowLock) {
	if !lock.acquisitionTime.IsZero() {
		queue.holdDuration += (time.Since(lock.acquisitionTime) - queue.holdDuration) / 2
	}
	if lock.released != nil {
		close(lock.released)
	}
	lock.acquisitionTime, lock.released = time.Time{}, nil
}
