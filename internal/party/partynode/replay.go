package partynode

import (
	"context"
	"errors"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/diskspace"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	repairPollInterval   = 200 * time.Millisecond
	minSlowBatchDuration = 250 * time.Millisecond
	// The batches that wait for replay take about three times their encoding. With the largest default cache, this share holds 4 s of 50,000 tx/s.
	cacheBytesPerUnreadByte = 64
)

// replayLedger applies every batch above the state's height.
func (partyNode *Node) replayLedger(ctx context.Context, onApplied func(*proof.Batch, *replay.Result) error) error {
	partyNode.State.SetFallbackSource(func(record state.SealedRecord) bool { return partyNode.fetchForReplay(ctx, record) })
	replayer, err := replay.New(partyNode.State, partyNode.runtime.Genesis, replay.Options{})
	if err != nil {
		return err
	}
	partyNode.replayer.Store(replayer)
	defer partyNode.replayer.Store(nil)
	limiter := partyNode.newReadAheadLimiter()
	readBatch := func(ctx context.Context, height proof.Height) (*proof.Batch, *proof.Membership, error) {
		if err := partyNode.runtime.Disk.WaitUntilBelow(ctx, diskspace.ReplayStopped); err != nil {
			return nil, nil, err
		}
		batch, err := partyNode.WaitForBatch(ctx, height)
		if err == nil {
			partyNode.Ledger.RetainBatchesAbove(height, int64(partyNode.runtime.Config.Storage.CacheMiB)<<20/cacheBytesPerUnreadByte)
			partyNode.Ledger.RestoreWitnesses(batch)
			err = limiter.addBatch(ctx, batch)
		}
		return batch, partyNode.Ledger.Membership().At(height), err
	}
	return replayer.Run(ctx, readBatch, func(batch *proof.Batch, result *replay.Result) error {
		partyNode.countOutcomes(result.Outcomes)
		partyNode.replayMeter.observeBatch(batch, result)
		if result.WasPreparedEarly {
			partyNode.earlyBatchCount.Add(1)
		}
		if result.WasExecutedEarly {
			partyNode.earlyExecutionCount.Add(1)
		}
		if result.FollowsRewind {
			partyNode.rewindCount.Add(1)
			partyNode.runtime.Logger.Info("undid early batches that the log has replaced", "height", batch.Header.Height)
		}
		if result.DiskWait > 0 {
			partyNode.stalledBatchCount.Add(1)
		}
		if durations := result.Durations; durations.Total() >= minSlowBatchDuration {
			partyNode.runtime.Logger.Info("slow batch", "height", batch.Header.Height, "transactions", len(result.Outcomes), "bytes", len(batch.Encoded),
				"prepare", durations.Prepare, "execute", durations.Execute, "commit", durations.Commit, "disk_wait", result.DiskWait)
		}
		if onApplied == nil {
			return nil
		}
		return onApplied(batch, result)
	})
}

// IsReplayLagging reports whether replay needs the CPU time of background work.
func (partyNode *Node) IsReplayLagging() bool {
	const maxDelay = 50 * time.Millisecond
	return partyNode.Subscriber.IsReplayDelayed(partyNode.State.Height(), maxDelay)
}

// offerEarlyBatch shortens the replay that commits wait for. None waits for a verifier.
func (partyNode *Node) offerEarlyBatch(batch *proof.Batch) {
	if replayer := partyNode.replayer.Load(); replayer != nil && partyNode.runtime.Self.Role == proof.RoleReplica {
		replayer.OfferEarlyBatch(batch, partyNode.Ledger.Membership().Latest())
	}
}

// WaitForBatch returns the batch at height once the ledger has it. If the stored copy is damaged, it
// waits for the repair that the failed read has triggered. During an outage of the archive it asks peers.
func (partyNode *Node) WaitForBatch(ctx context.Context, height proof.Height) (*proof.Batch, error) {
	if err := partyNode.Ledger.WaitForHeight(ctx, height); err != nil {
		return nil, err
	}
	for {
		batch, err := partyNode.Ledger.ReadBatch(height)
		if !errors.Is(err, durable.ErrCorrupt) && !errors.Is(err, archive.ErrUnavailable) {
			return batch, err
		}
		if canRetry := partyNode.FetchFallbackRecords(ctx, err); canRetry {
			continue
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(repairPollInterval):
		}
	}
}

func (partyNode *Node) countOutcomes(outcomes []proof.Outcome) {
	var committedCount uint64
	for index := range outcomes {
		if outcomes[index].IsCommitted() {
			committedCount++
		}
	}
	partyNode.committedCount.Add(committedCount)
	partyNode.abortedCount.Add(uint64(len(outcomes)) - committedCount)
}
