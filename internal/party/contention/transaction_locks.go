package contention

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/lease"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	// WaitTimeout bounds one statement's wait for locks and leases.
	WaitTimeout = 10 * time.Second
	// handoverTimeout bounds the wait for an earlier write. Without that write the transaction may abort, which is always safe.
	handoverTimeout = 500 * time.Millisecond
	// maxTrackedReads bounds the contended or locked rows of one transaction. Further ones cause no wait.
	maxTrackedReads = 1024
)

// TransactionLocks implements txn.TransactionLocks. It is not safe for concurrent use.
type TransactionLocks struct {
	scheduler *Scheduler
	// reads are those that were locked, contended or about to be overwritten. The ones from plannedIndex on are the running statement's.
	reads        []trackedRead
	plannedIndex int
	locks        []*rowLock
	leases       []*lease.Lease
	lockingStart statementStart
	tables       []tableLocks
	// hasExposedRead says that the transaction has read a contended column whose writers no lock excludes.
	hasExposedRead bool
	// windowTime is when the transaction first read a column that is written in slots, or zero.
	windowTime time.Time
	// hasFailed says that the scheduler itself ended a statement, so the transaction is no example for statementHistory.
	hasCommit, hasFailed bool
}

// statementStart is the state of a TransactionLocks before its last FOR UPDATE.
type statementStart struct {
	statementNumber, readCount, lockCount, leaseCount int
	locksSelection                                    bool
}

type trackedRead struct {
	txn.RowAccess
	id      rowID
	history *historyEntry
	// pendingCommit is nil, or is closed when this node's commit that writes Columns has ended.
	pendingCommit                                 chan struct{}
	isLocking, needsLock, needsWindow, isModified bool
	requiredLeaseCredit                           int
	// isSelection says that id is that of a txn.LockRequest.Selection. Its lease covers the rows with isInSelection.
	isSelection, isInSelection bool
}

// PlanReads implements txn.TransactionLocks.
func (txnLocks *TransactionLocks) PlanReads(progress txn.Progress, reads []txn.RowAccess) bool {
	needsWindow := false
	for _, read := range txnLocks.planReads(progress, reads, false) {
		if read.needsLock || read.pendingCommit != nil {
			return true
		}
		needsWindow = needsWindow || read.needsWindow
	}
	if needsWindow && txnLocks.scheduler.window.isOpen(progress.Height) {
		txnLocks.windowTime = time.Now()
		return false
	}
	return needsWindow
}

func (txnLocks *TransactionLocks) planReads(progress txn.Progress, reads []txn.RowAccess, isLocking bool) []trackedRead {
	scheduler := txnLocks.scheduler
	txnLocks.plannedIndex = len(txnLocks.reads)
	for _, access := range reads {
		access.Columns = normalizeColumns(access.Schema, access.Columns)
		read := trackedRead{RowAccess: access, id: newRowID(access.Schema.ID, access.Key), isLocking: isLocking}
		hot := scheduler.hot.getRow(read.id)
		read.pendingCommit = scheduler.pending.findNewest(read.id, read.Columns)
		isContended := read.pendingCommit != nil || hot.lostColumns.Intersects(read.Columns)
		if !isLocking && !isContended || len(txnLocks.reads) == maxTrackedReads || txnLocks.hasPlanned(&read, isLocking) {
			continue
		}
		read.history = scheduler.history.getEntry(access.Schema.ID, read.Columns, progress.StatementNumber, isLocking)
		txnLocks.chooseWaits(&read, &hot, isLocking)
		txnLocks.reads = append(txnLocks.reads, read)
	}
	return txnLocks.reads[txnLocks.plannedIndex:]
}

// hasPlanned reports whether the transaction has read the columns before. To wait now would only expose that read for longer.
func (txnLocks *TransactionLocks) hasPlanned(read *trackedRead, isLocking bool) bool {
	return txnLocks.hasClaimed(read.id) || slices.ContainsFunc(txnLocks.reads, func(earlier trackedRead) bool {
		return earlier.id == read.id && earlier.Columns.Intersects(read.Columns) && (earlier.needsLock || !isLocking)
	})
}

func (txnLocks *TransactionLocks) chooseWaits(read *trackedRead, hot *hotRow, isLocking bool) {
	if !isLocking && read.history.commitScore.Load() < 0 {
		read.pendingCommit = nil // A transaction without writes cannot conflict.
		return
	}
	score, isObserved := read.history.modificationScore.Load(), hot.observedColumns.Intersects(read.Columns)
	isModified := hot.modifiedColumns.Intersects(read.Columns)
	read.needsLock = isLocking && score >= 0 || isModified && (score > 0 || score == 0 && !isObserved)
	// A round trip under a lock also delays that lock's waiters, so it takes more than one conflict to justify it.
	read.requiredLeaseCredit = 1
	if slices.ContainsFunc(txnLocks.locks, (*rowLock).hasColumns) {
		read.requiredLeaseCredit += leaseCreditPerEvent
	}
	if hot.hasSlotWriters && hot.lostColumns.Intersects(read.Columns) || isObserved && !read.needsLock {
		txnLocks.hasExposedRead = true
		read.needsWindow = txnLocks.windowTime.IsZero() && txnLocks.scheduler.slots.usesSlots(read.Schema.ID)
	}
}

// LockRows implements txn.TransactionLocks.
func (txnLocks *TransactionLocks) LockRows(ctx context.Context, progress txn.Progress, request txn.LockRequest) ([]txn.RowAccess, error) {
	if request.Mode != txn.LockOrWait {
		return txnLocks.claimRows(ctx, progress, request)
	}
	// A further request of one statement replaces the previous one.
	if start := txnLocks.lockingStart; start.statementNumber == progress.StatementNumber {
		txnLocks.releaseFrom(start.lockCount, start.leaseCount)
		txnLocks.reads = txnLocks.reads[:start.readCount]
	} else {
		locksSelection := request.Selection != nil && !slices.ContainsFunc(request.Rows, txnLocks.isScheduledByKey)
		if locksSelection {
			if err := txnLocks.lockSelection(ctx, progress, request); err != nil {
				return nil, err
			}
		}
		txnLocks.lockingStart = statementStart{progress.StatementNumber, len(txnLocks.reads), len(txnLocks.locks), len(txnLocks.leases), locksSelection}
	}
	reads := txnLocks.planReads(progress, request.Rows, true)
	for index := range reads {
		reads[index].isInSelection = txnLocks.lockingStart.locksSelection
	}
	err := txnLocks.WaitForReads(ctx)
	if err == nil && len(reads) < len(request.Rows) {
		for _, row := range request.Rows {
			txnLocks.AddPassiveLock(row, false)
		}
	}
	return request.Rows, err
}

// lockSelection locks request.Selection as if it were a row. The head of a queue is another row after each
// holder, so waiting for the row itself would cost a lease request per holder.
func (txnLocks *TransactionLocks) lockSelection(ctx context.Context, progress txn.Progress, request txn.LockRequest) error {
	selection := request.Rows[0]
	selection.Key = request.Selection
	reads := txnLocks.planReads(progress, []txn.RowAccess{selection}, true)
	for index := range reads {
		reads[index].isSelection = true
		reads[index].Key = request.Rows[0].Key // for the message of a refusal
	}
	return txnLocks.WaitForReads(ctx)
}

// isScheduledByKey reports whether row has its own leases or is already locked. The selection's holder may then be waiting for it.
func (txnLocks *TransactionLocks) isScheduledByKey(row txn.RowAccess) bool {
	id := newRowID(row.Schema.ID, row.Key)
	return txnLocks.hasLocked(id) || txnLocks.scheduler.hot.getRow(id).hasLeases(normalizeColumns(row.Schema, row.Columns))
}

// WaitForReads implements txn.TransactionLocks.
func (txnLocks *TransactionLocks) WaitForReads(ctx context.Context) error {
	scheduler, reads, heldCount := txnLocks.scheduler, txnLocks.reads[txnLocks.plannedIndex:], len(txnLocks.locks)
	height, err := txnLocks.acquireLocks(ctx, reads)
	if err != nil {
		txnLocks.releaseFrom(heldCount, len(txnLocks.leases))
		txnLocks.reads, txnLocks.hasFailed = txnLocks.reads[:txnLocks.plannedIndex], true
		return err
	}
	scheduler.locks.startExpiry(txnLocks.locks[heldCount:])
	deadline := time.Now().Add(handoverTimeout)
	for _, read := range reads {
		if read.pendingCommit != nil {
			waitForSignal(ctx, read.pendingCommit, time.Until(deadline))
		}
	}
	if slices.ContainsFunc(reads, func(read trackedRead) bool { return read.needsWindow }) {
		height = max(height, scheduler.window.waitUntilOpen(ctx))
		txnLocks.windowTime = time.Now()
		deadline = txnLocks.windowTime.Add(handoverTimeout)
	}
	if height != 0 {
		waitContext, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		_ = scheduler.config.WaitForHeight(waitContext, height) // See handoverTimeout.
	}
	return ctx.Err()
}

// acquireLocks takes this node's locks, and then all leases with one message. It returns the previous holders' height.
func (txnLocks *TransactionLocks) acquireLocks(ctx context.Context, reads []trackedRead) (proof.Height, error) {
	scheduler := txnLocks.scheduler
	deadline := time.Now().Add(WaitTimeout)
	slices.SortFunc(reads, func(left, right trackedRead) int { return cmp.Compare(left.id, right.id) })
	var leaseIDs []lease.ID
	var leasedReads []trackedRead
	for index, read := range reads {
		if !read.needsLock {
			if read.isLocking {
				txnLocks.addPassiveLockByID(read.Schema.ID, read.id, false)
			}
			continue
		}
		lock := &rowLock{row: read.id, tableID: read.Schema.ID, columns: read.Columns, owner: txnLocks, isExplicit: read.isLocking}
		hasWaited, err := scheduler.locks.acquireLock(ctx, lock, deadline)
		txnLocks.addLock(lock)
		if err != nil {
			refusal := scheduler.refuseLock(read.RowAccess)
			return 0, cmp.Or(ctx.Err(), refusal)
		}
		if hasWaited {
			scheduler.hot.recordGrant(read.id, true, 0)
			reads[index].pendingCommit = scheduler.pending.findNewest(read.id, read.Columns)
		}
		// The row may have become contended during the wait.
		if columns := scheduler.selectLeasedColumns(&read); columns != 0 {
			lock.isLeased = true
			leaseIDs, leasedReads = read.id.appendColumnLeases(leaseIDs, columns), append(leasedReads, read)
		}
	}
	if len(leaseIDs) == 0 {
		return 0, nil
	}
	scheduler.Counters.LeaseRequests.Add(1)
	waitContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	granted, err := scheduler.config.Leader.Acquire(waitContext, leaseIDs)
	if errors.Is(err, lease.ErrDisconnected) {
		return 0, nil
	} else if err != nil {
		refusal := scheduler.refuseLock(leasedReads[0].RowAccess)
		return 0, cmp.Or(ctx.Err(), refusal)
	}
	txnLocks.leases = append(txnLocks.leases, granted)
	credit := -1
	if granted.HasWaited {
		credit = leaseCreditPerEvent
	}
	for _, read := range leasedReads {
		scheduler.hot.recordGrant(read.id, granted.HasWaited, credit)
		if !scheduler.hot.getRow(read.id).hasLeases(read.Columns) {
			read.history.addLeaseCredit(credit)
		}
	}
	return granted.WriteHeight, nil
}

func (scheduler *Scheduler) selectLeasedColumns(read *trackedRead) table.ColumnSet {
	if hot := scheduler.hot.getRow(read.id); hot.hasLeases(read.Columns) && hot.leaseCredit >= read.requiredLeaseCredit {
		return hot.modifiedColumns & read.Columns
	}
	if read.isInSelection {
		return 0
	}
	if int(read.history.leaseCredit.Load()) > 2*leaseCreditPerEvent {
		return read.Columns
	}
	read.history.addLeaseCredit(-1)
	return 0
}

func (scheduler *Scheduler) refuseLock(row txn.RowAccess) error {
	scheduler.Counters.LockRefusals.Add(1)
	return fmt.Errorf("%w: too many transactions wait to read and then write table %s, key %s; back off and retry, or use a relative UPDATE",
		txn.ErrOverloaded, row.Schema.QualifiedName(), row.Schema.FormatKey(table.PrimaryIndex, row.Key))
}

// addLock takes a lock that is already in the lock table.
func (txnLocks *TransactionLocks) addLock(lock *rowLock) {
	txnLocks.locks = append(txnLocks.locks, lock)
	if lock.isFirst {
		txnLocks.getTableLocks(lock.tableID).rowCount++
	}
}

// releaseFrom keeps the first lockCount locks and leaseCount leases.
func (txnLocks *TransactionLocks) releaseFrom(lockCount, leaseCount int) {
	for _, held := range txnLocks.leases[leaseCount:] {
		held.Release(0)
	}
	for _, lock := range txnLocks.locks[lockCount:] {
		if lock.isFirst {
			txnLocks.getTableLocks(lock.tableID).rowCount--
		}
	}
	txnLocks.scheduler.locks.releaseLocks(txnLocks.locks[lockCount:])
	txnLocks.locks, txnLocks.leases = txnLocks.locks[:lockCount], txnLocks.leases[:leaseCount]
}

// Release implements txn.TransactionLocks.
func (txnLocks *TransactionLocks) Release() {
	txnLocks.releaseFrom(0, 0)
	txnLocks.releaseTableLocks()
	for _, read := range txnLocks.reads {
		if !txnLocks.hasFailed && !read.isSelection {
			read.history.recordTransaction(txnLocks.hasCommit, read.isModified)
		}
	}
}
