package contention

import (
	"time"

	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
)

// Commit is a transaction between its submission and its outcome.
type Commit struct {
	// UsesSlot says that the transaction belongs in the submission sequence that the leader orders in write slots.
	UsesSlot bool

	scheduler *Scheduler
	// ticket is nil for a transaction without reads.
	ticket *Ticket
	writes []txn.RowWrite
	// done is nil unless the writes are in Scheduler.pending.
	done chan struct{}
}

// BeginCommit must be followed by Commit.Finish. allowsSlot says that the network's format version has write slots.
func (scheduler *Scheduler) BeginCommit(request *txn.CommitRequest, allowsSlot bool) Commit {
	commit := Commit{scheduler: scheduler, writes: request.Writes}
	commit.ticket, _ = request.Ticket.(*Ticket)
	if commit.ticket != nil {
		commit.ticket.hasCommit = true
		// The transaction's own read must not wait for the slot.
		allowsSlot = allowsSlot && commit.ticket.windowTime.IsZero()
	}
	for _, write := range commit.writes {
		id := newRowID(write.Schema.ID, write.Key)
		hot := scheduler.hot.getRow(id)
		// Read-modify-writes exclude each other by locks, so only other readers make them wait.
		if commit.ticket.markModified(id) || write.IsRead {
			hot.lostColumns = hot.observedColumns
		}
		commit.UsesSlot = commit.UsesSlot || allowsSlot && hot.lostColumns.Intersects(write.Columns)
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

// markModified reports whether the transaction has a tracked read of a row that it writes. ticket may be nil.
func (ticket *Ticket) markModified(id rowID) (isModified bool) {
	for index := 0; ticket != nil && index < len(ticket.reads); index++ {
		if read := &ticket.reads[index]; read.id == id {
			read.isModified, isModified = true, true
		}
	}
	return isModified
}

// AnnounceHash lets the leader pass the transaction's leases on as soon as it is in a batch. Call it before the submission.
func (commit *Commit) AnnounceHash(transactionHash proof.Hash) {
	if commit.ticket != nil {
		for _, held := range commit.ticket.leases {
			held.ReleaseWhenOrdered(transactionHash)
		}
	}
}

// Finish takes the height of the transaction, or 0 if it has none.
func (commit *Commit) Finish(height proof.Height) {
	if commit.done != nil {
		for _, write := range commit.writes {
			commit.scheduler.pending.removeWrites(newRowID(write.Schema.ID, write.Key), commit.done)
		}
		close(commit.done)
	}
	if commit.ticket == nil {
		return
	}
	for _, held := range commit.ticket.leases {
		held.Release(height)
	}
	if height != 0 && !commit.ticket.windowTime.IsZero() {
		commit.scheduler.window.recordExposure(time.Since(commit.ticket.windowTime))
	}
}
