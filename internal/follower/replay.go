package follower

import (
	"context"
	"errors"
	"time"

	"github.com/vinterhall/vinterdb/internal/archive"
	"github.com/vinterhall/vinterdb/internal/durable"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/proof"
)

const repairPollInterval = 200 * time.Millisecond

// replayLedger applies every batch above the state's height.
func (follower *Follower) replayLedger(ctx context.Context, onApplied func(*proof.Batch, *replay.Result) error) error {
	replayer, err := replay.New(follower.State, follower.runtime.Genesis, replay.Options{})
	if err != nil {
		return err
	}
	follower.replayer.Store(replayer)
	defer follower.replayer.Store(nil)
	readBatch := func(ctx context.Context, height proof.Height) (*proof.Batch, *proof.Membership, error) {
		batch, err := follower.WaitForBatch(ctx, height)
		return batch, follower.Ledger.Membership().At(height), err
	}
	return replayer.Run(ctx, readBatch, func(batch *proof.Batch, result *replay.Result) error {
		follower.countOutcomes(result.Outcomes)
		if onApplied == nil {
			return nil
		}
		return onApplied(batch, result)
	})
}

// prepareEarly shortens the replay that commits wait for. None waits for a verifier.
func (follower *Follower) prepareEarly(batch *proof.Batch) {
	if replayer := follower.replayer.Load(); replayer != nil && follower.runtime.Self.Role == proof.RoleReplica {
		replayer.PrepareEarly(batch, follower.Ledger.Membership().Latest())
	}
}

// WaitForBatch returns the batch at height once the ledger has it. If the stored copy is damaged, it
// waits for the repair that the failed read has triggered. It also waits for the archive.
func (follower *Follower) WaitForBatch(ctx context.Context, height proof.Height) (*proof.Batch, error) {
	if err := follower.Ledger.WaitForHeight(ctx, height); err != nil {
		return nil, err
	}
	for {
		batch, err := follower.Ledger.ReadBatch(height)
		if !errors.Is(err, durable.ErrCorrupt) && !errors.Is(err, archive.ErrUnavailable) {
			return batch, err
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(repairPollInterval):
		}
	}
}

func (follower *Follower) countOutcomes(outcomes []proof.Outcome) {
	var committedCount uint64
	for index := range outcomes {
		if outcomes[index].IsCommitted() {
			committedCount++
		}
	}
	follower.committedCount.Add(committedCount)
	follower.abortedCount.Add(uint64(len(outcomes)) - committedCount)
}
