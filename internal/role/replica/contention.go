package replica

import (
	"context"
	"time"

	"github.com/vinterhall/vinterdb/internal/sql/engine"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
)

// maxConflictAge keeps a node that is catching up from marking rows that were contended long ago.
const maxConflictAge = time.Minute

func (r *replica) ListContendedKeys() (keys []engine.ContendedKey) {
	for _, key := range r.contention.ListKeys() {
		keys = append(keys, engine.ContendedKey(key))
	}
	return keys
}

func (r *replica) observeConflicts(batch *proof.Batch, outcomes []proof.Outcome) {
	r.contention.CountConflicts(outcomes)
	if r.runtime.Now().Sub(batch.Header.Timestamp.Time()) < maxConflictAge {
		r.scheduler.ObserveBatch(batch, outcomes, r.Store().Snapshot().Catalog())
	}
}

func (r *replica) Scheduler() txn.Scheduler { return r.scheduler }

// SubmitAborted implements engine.Node.
func (r *replica) SubmitAborted(request txn.CommitRequest, conflict proof.Outcome) <-chan proof.Position {
	r.scheduler.ObserveEarlyAbort(r.Party(), &request, &conflict, r.Store().Snapshot().Catalog())
	position := make(chan proof.Position, 1)
	if request.SharesKeys {
		position <- 0
		return position
	}
	go func() {
		// The client has its answer, so a failure only leaves it without a receipt.
		result, _ := r.Commit(context.Background(), txn.CommitRequest{Body: request.Body, User: request.User, Expiry: request.Expiry})
		position <- result.Position
	}()
	return position
}

func (r *replica) registerContentionCounters() {
	counters := &r.scheduler.Counters
	r.runtime.RegisterCounter("slot_commits_total", "Commits that waited for a write slot.", counters.SlotCommits.Load)
	r.runtime.RegisterCounter("lease_requests_total", "Round trips to the log leader for leases.", counters.LeaseRequests.Load)
	r.runtime.RegisterCounter("lock_refusals_total", "Statements refused because too many transactions wait for a row.", counters.LockRefusals.Load)
	r.runtime.RegisterCounter("early_aborts_total", "Aborts that were known before their transaction was ordered.", counters.EarlyAborts.Load)
	r.runtime.RegisterCounter("server_retries_total", "Transactions that this node submitted again after an abort.", counters.Retries.Load)
}
