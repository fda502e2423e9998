package replay

import (
	"context"
	"errors"

	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
)

// unusedPosition is the position of a transaction that is not ordered yet.
const unusedPosition = 1 << 62

// PredictAbort returns the outcome of transaction if its writes would abort in the next batch, whose time is now, or nil.
// It changes nothing and is safe for concurrent use. It does not find a conflict that is the only reason for an abort.
// dependsOnTime says that a nil outcome holds only for that value of now.
func PredictAbort(
	ctx context.Context, store *state.Store, membership *proof.Membership, now proof.Timestamp, transaction *proof.Transaction,
) (_ *proof.Outcome, dependsOnTime bool, _ error) {
	body, err := txbody.Decode(transaction.Body)
	party, isMember := membership.FindParty(transaction.Party)
	if err != nil || !isMember {
		return nil, false, err
	}
	snapshot := store.Snapshot().WithContext(ctx)
	for index := range body.Tables {
		if access := &body.Tables[index]; len(access.Writes) > 0 && hasSchemaChanged(snapshot.Catalog().GetTable(access.ID), access, body.SnapshotHeight) {
			return &newAbort(proof.OutcomeSchemaChanged, "").withTable(access.ID).outcome, false, nil
		}
	}
	executor := speculativeExecutorPool.Get().(*executor)
	defer speculativeExecutorPool.Put(executor)
	header := proof.Header{FormatVersion: membership.FormatVersion, Height: snapshot.Height() + 1, Timestamp: now}
	executor.store, executor.isPredicting = store, true
	executor.beginReading(state.SpeculativeReader{Snapshot: snapshot}, snapshot.Catalog(), &Prepared{Batch: &proof.Batch{Header: header}, membership: membership, assumedCatalog: snapshot.Catalog()})
	executor.beginChanges(unusedPosition)
	maxWork := computeAllowance(len(transaction.Body)) + uint64(membership.Limits.MaxTransactionWorkBytes)
	executor.party, executor.meter = &party, workMeter{allowance: maxWork, limit: maxWork, hasFullBudget: true}
	executor.cells.beginTransaction(transaction)
	if executor.finalChecks.runner == nil {
		executor.finalChecks.runner = new(policy.Runner)
	}
	executor.finalChecks.runner.HasReadTime = false
	_, err = executor.stageWrites(&body, nil)
	executor.discardChanges()
	executor.isPredicting = false
	abort, isAbort := errors.AsType[*abortError](err)
	if !isAbort {
		return nil, executor.finalChecks.runner.HasReadTime, err
	}
	// Replay would report a stale read first, and a retry may then succeed.
	if isCurrent, err := CanAdvanceSnapshot(ctx, store, &body, snapshot); err != nil || !isCurrent {
		return &proof.Outcome{Code: proof.OutcomeConflict}, false, err
	}
	abort.outcome.WinningPosition %= unusedPosition
	return &abort.outcome, false, nil
}
