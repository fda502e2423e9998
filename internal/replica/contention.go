package replica

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/lease"
	"github.com/vinterhall/vinterdb/internal/sql/engine"
	"github.com/vinterhall/vinterdb/internal/txbody"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	maxContendedKeys = 1024
	// maxLeasesPerCommit bounds the round trips that a large transaction spends on shared leases.
	maxLeasesPerCommit = 8
	// handoverTimeout bounds the wait for the previous holder's write.
	handoverTimeout = 500 * time.Millisecond
)

// contentionTracker counts the aborts of all parties by key, since the node started. When it is full it
// keeps the half with the most aborts.
type contentionTracker struct {
	mutex sync.Mutex
	keys  map[lease.RowID]*engine.ContendedKey
}

func (tracker *contentionTracker) countAbort(row lease.RowID, outcome *proof.Outcome) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if tracker.keys[row] == nil {
		if len(tracker.keys) == maxContendedKeys {
			for _, evicted := range tracker.sortKeys()[maxContendedKeys/2:] {
				delete(tracker.keys, lease.NewRowID(evicted.Table, evicted.Key))
			}
		} else if tracker.keys == nil {
			tracker.keys = map[lease.RowID]*engine.ContendedKey{}
		}
		tracker.keys[row] = &engine.ContendedKey{Table: outcome.Table, Key: slices.Clone(outcome.Key)}
	}
	tracker.keys[row].AbortCount++
	tracker.keys[row].LastPosition = outcome.WinningPosition
}

func (tracker *contentionTracker) sortKeys() (sorted []engine.ContendedKey) {
	for _, key := range tracker.keys {
		sorted = append(sorted, *key)
	}
	slices.SortFunc(sorted, func(left, right engine.ContendedKey) int {
		return cmp.Or(cmp.Compare(right.AbortCount, left.AbortCount), cmp.Compare(right.LastPosition, left.LastPosition))
	})
	return sorted
}

func (r *replica) ListContendedKeys() []engine.ContendedKey {
	r.contention.mutex.Lock()
	defer r.contention.mutex.Unlock()
	return r.contention.sortKeys()
}

func (r *replica) observeConflicts(outcomes []proof.Outcome) {
	for index := range outcomes {
		if outcome := &outcomes[index]; outcome.Code == proof.OutcomeConflict {
			row := lease.NewRowID(outcome.Table, outcome.Key)
			r.contention.countAbort(row, outcome)
			r.leases.ObserveConflict(row)
		}
	}
}

func (r *replica) RowLocker() txn.RowLocker { return r }

// LockRow implements txn.RowLocker with an exclusive lease.
func (r *replica) LockRow(ctx context.Context, tableID table.ID, key []byte) (txn.RowLock, error) {
	granted := r.leases.AcquireExclusive(ctx, lease.NewRowID(tableID, key))
	if granted == nil {
		return nil, ctx.Err()
	}
	ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	// Without the previous holder's write the transaction may abort, which is always safe.
	_ = r.WaitForHeight(ctx, granted.WriteHeight)
	return granted, nil
}

// acquireWriteLeases returns the request's exclusive leases, and a shared lease for each other written
// row on which read-modify-writes are queueing. Without those, a stream of blind or deferred writes
// would abort every holder.
func (r *replica) acquireWriteLeases(ctx context.Context, request txn.CommitRequest) (leases []*lease.Lease) {
	for _, lock := range request.Locks {
		if held, isLease := lock.(*lease.Lease); isLease {
			leases = append(leases, held)
		}
	}
	if !r.leases.HasAnnouncedRows() {
		return leases
	}
	// Replay reports a malformed body.
	body, _ := txbody.Decode(request.Body)
	var rows []lease.RowID
	for _, access := range body.Tables {
		for _, write := range access.Writes {
			if key := r.getWrittenKey(access.ID, &write); key != nil {
				rows = append(rows, lease.NewRowID(access.ID, key))
			}
		}
	}
	// One order for all writers keeps them from waiting for each other in a cycle.
	slices.Sort(rows)
	for _, row := range rows {
		if len(leases) < maxLeasesPerCommit && !slices.ContainsFunc(leases, func(held *lease.Lease) bool { return held.Row == row }) {
			if granted := r.leases.AcquireShared(ctx, row); granted != nil {
				leases = append(leases, granted)
			}
		}
	}
	return leases
}

// getWrittenKey returns the key of a write that can change an existing row, or nil.
func (r *replica) getWrittenKey(tableID table.ID, write *txbody.Write) []byte {
	if write.Kind != txbody.Upsert {
		return write.Key
	}
	schema := r.Store().Snapshot().Catalog().GetSchema(tableID)
	if schema == nil {
		return nil
	}
	values := make([]table.Value, len(schema.Columns))
	if schema.DecodeRow(values, write.Row) != nil {
		return nil
	}
	return schema.AppendPrimaryKey(nil, values)
}
