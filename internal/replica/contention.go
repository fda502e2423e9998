package replica

import (
	"context"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/lease"
	"github.com/vinterhall/vinterdb/internal/sql/engine"
	"github.com/vinterhall/vinterdb/internal/txbody"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	// maxLeasesPerCommit bounds the round trips that a large transaction spends on shared leases.
	maxLeasesPerCommit = 8
	// handoverTimeout bounds the wait for the previous holder's write.
	handoverTimeout = 500 * time.Millisecond
)

func (r *replica) ListContendedKeys() (keys []engine.ContendedKey) {
	for _, key := range r.contention.ListKeys() {
		keys = append(keys, engine.ContendedKey(key))
	}
	return keys
}

func (r *replica) observeConflicts(outcomes []proof.Outcome) {
	r.contention.CountConflicts(outcomes)
	for index := range outcomes {
		if outcome := &outcomes[index]; outcome.Code == proof.OutcomeConflict {
			row := lease.NewRowID(outcome.Table, outcome.Key)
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
