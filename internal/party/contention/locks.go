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
const MaxExpectedWait = WaitTimeout / 2

// holdSampleCount is about the number of holders that the expected wait depends on, so that one slow commit refuses nobody.
const holdSampleCount = 16

var errQueueFull = errors.New("the lock's queue is full")

// lockTable queues this node's transactions by row and columns, in arrival order. Only the first of a queue asks
// the leader for a lease, so contention within one node needs no message. It is safe for concurrent use.
type lockTable struct {
	mutex  sync.Mutex
	queues map[rowID]*lockQueue
	// tableLockCounts counts the transactions that have locked each whole table.
	tableLockCounts map[table.ID]int
}

type lockQueue struct {
	locks []*rowLock
	// holdDuration is a moving average of the time from acquisition to release, which includes the wait for a lease.
	holdDuration time.Duration
	holderCount  int
}

// rowLock is held or waits. The table's mutex protects the times and released.
type rowLock struct {
	row             rowID
	tableID         table.ID
	columns         table.ColumnSet
	owner           *TransactionLocks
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
	// isFirst says that the owner has no earlier lock of the row. It releases no lock before its later ones.
	isFirst bool
}

func (lock *rowLock) hasColumns() bool { return lock.columns != 0 }

func (lock *rowLock) excludes(owner *TransactionLocks, columns table.ColumnSet) bool {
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

// addPassiveLock returns a lock without columns, which makes no transaction wait but counts for isLocked.
// It returns nil if owner has a sufficient lock.
func (locks *lockTable) addPassiveLock(tableID table.ID, id rowID, owner *TransactionLocks, isExplicit bool) *rowLock {
	locks.mutex.Lock()
	defer locks.mutex.Unlock()
	isSufficient := func(lock *rowLock) bool { return lock.owner == owner && (lock.isExplicit || !isExplicit) }
	if queue := locks.queues[id]; queue != nil && slices.ContainsFunc(queue.locks, isSufficient) {
		return nil
	}
	lock := &rowLock{row: id, tableID: tableID, owner: owner, isExplicit: isExplicit}
	locks.appendLock(lock)
	return lock
}

func (locks *lockTable) countTableLock(id table.ID, increase int) {
	locks.mutex.Lock()
	defer locks.mutex.Unlock()
	if locks.tableLockCounts[id] += increase; locks.tableLockCounts[id] == 0 {
		delete(locks.tableLockCounts, id)
	}
}

// appendLock requires the mutex.
func (locks *lockTable) appendLock(lock *rowLock) *lockQueue {
	queue := locks.queues[lock.row]
	if queue == nil {
		queue = &lockQueue{}
		locks.queues[lock.row] = queue
	}
	lock.isFirst = !slices.ContainsFunc(queue.locks, func(earlier *rowLock) bool { return earlier.owner == lock.owner })
	queue.locks = append(queue.locks, lock)
	return queue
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

// isLocked reports whether another transaction holds or waits for any lock of the claim's row, expired or not, or has locked its table.
// A lock that follows an explicit one of the claim's owner does not count.
func (locks *lockTable) isLocked(claim *rowLock) bool {
	locks.mutex.Lock()
	defer locks.mutex.Unlock()
	return locks.refusesClaim(claim)
}

// isOwnedBy reports whether owner has claimed the row.
func (locks *lockTable) isOwnedBy(id rowID, owner *TransactionLocks) bool {
	locks.mutex.Lock()
	defer locks.mutex.Unlock()
	queue := locks.queues[id]
	return queue != nil && slices.ContainsFunc(queue.locks, func(lock *rowLock) bool { return lock.owner == owner && lock.isClaimed })
}

// refusesClaim requires the mutex.
func (locks *lockTable) refusesClaim(claim *rowLock) bool {
	if queue := locks.queues[claim.row]; queue != nil {
		if index := slices.IndexFunc(queue.locks, func(lock *rowLock) bool { return lock.owner != claim.owner || lock.isExplicit }); index >= 0 {
			return queue.locks[index].owner != claim.owner
		}
	}
	holderCount := locks.tableLockCounts[claim.tableID]
	return holderCount > 1 || holderCount == 1 && !claim.owner.HasTableLock(claim.tableID)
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
	if locks.refusesClaim(lock) {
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
			continue
		}
		queue.wakeWaiters(lock)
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
		queue.holderCount++
		queue.holdDuration += (time.Since(lock.acquisitionTime) - queue.holdDuration) / time.Duration(min(queue.holderCount+1, holdSampleCount))
	}
	if lock.released != nil {
		close(lock.released)
	}
	lock.acquisitionTime, lock.released = time.Time{}, nil
}
