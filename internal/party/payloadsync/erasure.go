package payloadsync

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/party/verifierclient"
	"github.com/vinterhall/vinterdb/internal/storage/erasure"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	// erasureInterval collects requests, so that one write of a segment or an object serves several.
	erasureInterval   = 250 * time.Millisecond
	erasureRetryDelay = 2 * time.Second
	// statementTimeout is how long a request waits for the node's own source of quorum statements before other parties are asked.
	statementTimeout = 30 * time.Second
)

// SetState gives the keeper of a party node the results of replay. It must precede any other use.
func (keeper *Keeper) SetState(results *state.Store) {
	keeper.state, keeper.Erasures = results, erasure.NewTracker(results, keeper.Store, keeper.ledger.Membership)
	keeper.Erasures.Abandoned = keeper.abandoned
	keeper.runtime.RegisterGauge("erasure_backlog_batches", "Replayed batches from the first erasure request on that this node has not completed.", func() float64 {
		return max(0, float64(results.Height())-float64(keeper.GetErasureHeight()))
	})
	keeper.runtime.RegisterGauge("erased_payloads", "Payloads that this node has recorded as erased.", func() float64 { return float64(keeper.CountErasures()) })
}

// GetErasureHeight returns the height up to which every erased payload has left this node's files and the archive's objects.
func (keeper *Keeper) GetErasureHeight() proof.Height {
	// An erasure moves through these stages in this order.
	height := keeper.state.Height()
	if keeper.Erasures.CountUnderived() > 0 {
		height = proof.Height(keeper.derivedHeight.Load())
	}
	if unapplied := keeper.Erasures.FindUnappliedHeight(); unapplied > 0 {
		height = min(height, unapplied-1)
	}
	if undeleted := keeper.ListUndeleted(); len(undeleted) > 0 {
		height = min(height, undeleted[0].Height-1)
	}
	return height
}

// erasePeriodically only logs a failure, because pruned history or the archive can be unavailable. It sleeps while the ledger is idle.
func (keeper *Keeper) erasePeriodically(ctx context.Context) error {
	waiter := statementWaiter{keeper: keeper}
	for isFailing := false; ; {
		height, delay := keeper.state.Height(), erasureInterval
		err := errors.Join(keeper.applyErasures(ctx, &waiter), keeper.deleteErased(ctx))
		if err != nil && !isFailing && ctx.Err() == nil {
			keeper.runtime.Logger.Warn("an erasure is delayed", "erasure_height", keeper.GetErasureHeight(), "error", err)
		}
		if isFailing = err != nil; isFailing {
			delay = erasureRetryDelay
		} else if keeper.GetErasureHeight() >= height {
			if err := keeper.state.WaitForHeight(ctx, height+1); err != nil {
				return err
			}
		}
		if err := notify.Sleep(ctx, delay); err != nil {
			return err
		}
	}
}

func (keeper *Keeper) applyErasures(ctx context.Context, waiter *statementWaiter) error {
	derivedHeight, err := keeper.Erasures.Derive(ctx)
	if err == nil {
		keeper.derivedHeight.Store(uint64(derivedHeight))
	}
	unappliedHeight := keeper.Erasures.FindUnappliedHeight()
	if unappliedHeight == 0 {
		return err
	}
	confirmedHeight, confirmErr := waiter.findConfirmedHeight(ctx, unappliedHeight)
	erasures, applyErr := keeper.Erasures.Apply(ctx, confirmedHeight)
	keeper.reports.addErasures(erasures)
	return errors.Join(err, confirmErr, applyErr)
}

func (keeper *Keeper) deleteErased(ctx context.Context) error {
	undeleted := keeper.ListUndeleted()
	err := keeper.DeleteErased(ctx)
	if errors.Is(err, durable.ErrCorrupt) { // The scrub rebuilds the segment.
		sendIfEmpty(keeper.damageReports, undeleted[rand.N(len(undeleted))].Position)
	} else if err == nil && len(undeleted) > 0 {
		keeper.runtime.Logger.Info("erased payloads", "count", len(undeleted), "height", undeleted[len(undeleted)-1].Height)
	}
	return err
}

// statementWaiter keeps one quorum statement until replay reaches it, so that a node which always lags still erases.
type statementWaiter struct {
	keeper    *Keeper
	statement *proof.QuorumStatement
	// startTime is when the waiter began to lack a statement that covers the first request.
	startTime time.Time
}

// findConfirmedHeight returns a height from minHeight on whose results a quorum has countersigned as this node has them, or 0.
// A deletion is final, so neither an abandoned branch nor a damaged state may cause one.
func (waiter *statementWaiter) findConfirmedHeight(ctx context.Context, minHeight proof.Height) (proof.Height, error) {
	keeper := waiter.keeper
	isUseful := func() bool { return waiter.statement != nil && waiter.statement.LastHeight >= minHeight }
	if !isUseful() {
		waiter.statement = keeper.getStatement()
	}
	if !isUseful() && waiter.startTime.IsZero() {
		waiter.startTime = time.Now()
	} else if !isUseful() && time.Since(waiter.startTime) >= statementTimeout {
		waiter.statement, _ = verifierclient.FetchQuorumStatement(ctx, keeper.runtime, keeper.ledger) // An outage only delays the erasure.
		waiter.startTime = time.Now()
	}
	if !isUseful() || waiter.statement.LastHeight > keeper.state.Height() {
		return 0, nil
	}
	statement := waiter.statement
	waiter.statement, waiter.startTime = nil, time.Time{}
	if err := keeper.checkResultRoot(statement); err != nil {
		return 0, err
	}
	return statement.LastHeight, nil
}

func (keeper *Keeper) checkResultRoot(statement *proof.QuorumStatement) error {
	actual, err := keeper.state.ResultRootAt(statement.LastHeight)
	if err == nil && actual != statement.ResultRoot {
		return fmt.Errorf("result root at height=%d: a quorum has signed %s, this node has %s", statement.LastHeight, statement.ResultRoot, actual)
	}
	return err
}

// knowsAllErasures reports whether the node has deleted all that any other node can have erased before the call.
func (keeper *Keeper) knowsAllErasures(ctx context.Context) bool {
	if !keeper.deriveCurrentErasures(ctx) {
		return false
	}
	height := keeper.findCountersignedHeight(ctx)
	return height > 0 && keeper.GetErasureHeight() >= height
}

// deriveCurrentErasures reports whether Erasures knows the effect of every request that the log has ordered until shortly before the call.
func (keeper *Keeper) deriveCurrentErasures(ctx context.Context) bool {
	if keeper.isFresh == nil || !keeper.isFresh() {
		return false
	}
	_, err := keeper.Erasures.Derive(ctx)
	return err == nil
}

// checkTombstones makes the slots of records agree with the recorded erasures. It deletes a content that a lagging sibling has written
// to the shared object again, and marks a tombstone that no request explains as damaged.
func (keeper *Keeper) checkTombstones(ctx context.Context, records []payload.Record) error {
	// The records do not show what the objects of other nodes hold.
	hasUnreadObject := keeper.runtime.Archive != nil && keeper.runtime.Archive.IsRemote()
	var restored []payload.Reference
	var unconfirmed []*payload.Payload
	for recordIndex := range records {
		for index := range records[recordIndex].Payloads {
			slot := &records[recordIndex].Payloads[index]
			if _, isErased := keeper.FindErasure(slot.Reference); !isErased && slot.State == payload.StateErased {
				unconfirmed = append(unconfirmed, slot)
			} else if isErased {
				if hasUnreadObject || slot.State != payload.StateErased && slot.State != payload.StateLost {
					restored = append(restored, slot.Reference)
				}
				slot.State, slot.Content = payload.StateErased, nil
			}
		}
	}
	if len(unconfirmed) > 0 && keeper.knowsAllErasures(ctx) {
		for _, slot := range unconfirmed {
			if _, isErased := keeper.Erasures.FindErasure(slot.Reference); !isErased {
				slot.State = payload.StateDamaged
			}
		}
	}
	if len(restored) == 0 {
		return nil
	}
	return keeper.WriteTombstones(ctx, restored)
}
