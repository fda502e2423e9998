package contention

import (
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
)

// Commit is a transaction between its submission and its outcome.
type Commit struct {
	// UsesSlot says that the transaction belongs in the submission sequence that the leader orders in write slots.
	UsesSlot bool

	scheduler *Scheduler
	// txnLocks is nil for a transaction without reads.
	txnLocks *TransactionLocks
	writes   []txn.RowWrite
	// done is nil unless the writes are in Scheduler.pending.
	done chan struct{}
}

// BeginCommit must be followed by Commit.Finish. allowsSlot says that the network's format version has write slots.
func (scheduler *Scheduler) BeginCommit(request *txn.CommitRequest, allowsSlot bool) Commit {
	commit := Commit{scheduler: scheduler, writes: request.Writes}
	commit.txnLocks, _ = request.TransactionLocks.(*TransactionLocks)
	if commit.txnLocks != nil {
		commit.txnLocks.recordWrites(request.Writes)
	}
	// The transaction's own reads, and the waiters for its locks, must not wait for the slot.
	bypassesSlot := commit.txnLocks != nil && (commit.txnLocks.hasExposedRead || len(commit.txnLocks.leases) > 0 || scheduler.locks.hasWaiters(commit.txnLocks.locks))
	for _, write := range commit.writes {
		id := newRowID(write.Schema.ID, write.Key)
		hot := scheduler.hot.getRow(id)
		// Read-modify-writes exclude each other by locks, so only other readers make them wait.
		if write.IsRead || commit.txnLocks.hasLocked(id) {
			hot.lostColumns = hot.observedColumns
		}
		if allowsSlot && hot.lostColumns.Intersects(write.Columns) {
			scheduler.slots.recordWrite(write.Schema.ID, bypassesSlot)
			commit.UsesSlot = commit.UsesSlot || !bypassesSlot && scheduler.slots.usesSlots(write.Schema.ID)
		}
	}
	if request.IsRetry {
		scheduler.Counters.Retries.Add(1)
	}
	if commit.UsesSlot {
		scheduler.Counters.SlotCommits.Add(1)
	} else if len(commit.writes) > 0 {
		commit.done = make(chan struct{})
		for _, write := range commit.writes {
			scheduler.pending.addWrite(newRowID(write.Schema.ID, write.Key), pendingWrite{columns: write.Columns, done: commit.done})
		}
	}
	return commit
}

func (txnLocks *TransactionLocks) recordWrites(writes []txn.RowWrite) {
	txnLocks.hasCommit = true
	for _, write := range writes {
		id := newRowID(write.Schema.ID, write.Key)
		for index := range txnLocks.reads {
			if txnLocks.reads[index].id == id {
				txnLocks.reads[index].isModified = true
			}
		}
	}
}

// hasLocked accepts a nil txnLocks.
func (txnLocks *TransactionLocks) hasLocked(id rowID) bool {
	return txnLocks != nil && slices.ContainsFunc(txnLocks.locks, func(lock *rowLock) bool { return lock.row == id && lock.hasColumns() })
}

// AnnounceHash lets the leader pass the transaction's leases on as soon as it is in a batch. Call it before the submission.
func (commit *Commit) AnnounceHash(transactionHash proof.Hash) {
	if commit.txnLocks == nil || len(commit.txnLocks.leases) == 0 {
		return
	}
	for _, held := range commit.txnLocks.leases {
		held.ReleaseWhenOrdered(transactionHash)
	}
	// The request of this node's next waiter then travels with the commit, instead of a round trip later.
	if commit.done != nil {
		commit.scheduler.locks.expireLeasedLocks(commit.txnLocks.locks)
	}
}

// ObserveEarlyAbort is called for a transaction of party that has lost conflict before it is ordered. It marks the
// row at once, because the client's retry will not wait for the ledger.
func (scheduler *Scheduler) ObserveEarlyAbort(party proof.PartyID, request *txn.CommitRequest, conflict *proof.Outcome, objects *catalog.Catalog) {
	scheduler.Counters.EarlyAborts.Add(1)
	scheduler.observeConflict(&proof.Transaction{Party: party, Body: request.Body}, conflict, objects, true)
	if txnLocks, hasLocks := request.TransactionLocks.(*TransactionLocks); hasLocks {
		txnLocks.recordWrites(request.Writes)
		txnLocks.observeOutcome(conflict)
	}
}

// observeOutcome notes a lock that did not protect its row from another node.
func (txnLocks *TransactionLocks) observeOutcome(outcome *proof.Outcome) {
	if outcome.Code != proof.OutcomeConflict {
		return
	}
	id, winner := newRowID(outcome.Table, outcome.Key), txnLocks.scheduler.findSubmission(outcome.WinningPosition)
	for _, read := range txnLocks.reads {
		if read.id == id && read.needsLock && !winner.isOwn && !winner.isInSlot {
			read.history.addLeaseCredit(leaseCreditPerEvent)
		}
	}
}

// Finish takes the result of the transaction, which is zero if it was not ordered.
func (commit *Commit) Finish(result *txn.CommitResult) {
	if commit.done != nil {
		for _, write := range commit.writes {
			commit.scheduler.pending.removeWrites(newRowID(write.Schema.ID, write.Key), commit.done)
		}
		close(commit.done)
	}
	if commit.txnLocks == nil {
		return
	}
	for _, held := range commit.txnLocks.leases {
		held.Release(result.Height)
	}
	commit.txnLocks.observeOutcome(&result.Outcome)
	if result.Height != 0 && !commit.txnLocks.windowTime.IsZero() {
		commit.scheduler.window.recordExposure(time.Since(commit.txnLocks.windowTime))
	}
}
