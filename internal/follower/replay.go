package follower

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/durable"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	// prepareWorkerCount is the number of batches that are read, decoded and checked concurrently.
	prepareWorkerCount = 4
	repairPollInterval = 200 * time.Millisecond
)

// replayLedger applies every batch above the state's height. Worker i prepares the heights that are
// congruent to i, so receiving from the workers in turn restores the order.
func (follower *Follower) replayLedger(ctx context.Context, onApplied func(*proof.Batch, *replay.Result) error) error {
	replayer, err := replay.New(follower.State, follower.runtime.Genesis, replay.Options{})
	if err != nil {
		return err
	}
	firstHeight := follower.State.Height() + 1
	group, ctx := errgroup.WithContext(ctx)
	var outputs [prepareWorkerCount]chan *replay.Prepared
	for worker := range outputs {
		output := make(chan *replay.Prepared, 1)
		outputs[worker] = output
		group.Go(func() error {
			for height := firstHeight + proof.Height(worker); ; height += prepareWorkerCount {
				batch, err := follower.WaitForBatch(ctx, height)
				if err != nil {
					return err
				}
				select {
				case output <- replayer.Prepare(batch, follower.Ledger.Membership().At(height)):
				case <-ctx.Done():
					return ctx.Err()
				}
			}
		})
	}
	group.Go(func() error {
		for worker := 0; ; worker = (worker + 1) % prepareWorkerCount {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case prepared := <-outputs[worker]:
				result, err := replayer.Apply(prepared)
				if err != nil {
					return err
				}
				follower.countOutcomes(result.Outcomes)
				if onApplied != nil {
					if err := onApplied(prepared.Batch, result); err != nil {
						return err
					}
				}
			}
		}
	})
	return group.Wait()
}

// WaitForBatch returns the batch at height once the ledger has it. If the stored copy is damaged, it
// waits for the repair that the failed read has triggered.
func (follower *Follower) WaitForBatch(ctx context.Context, height proof.Height) (*proof.Batch, error) {
	if err := follower.Ledger.WaitForHeight(ctx, height); err != nil {
		return nil, err
	}
	for {
		batch, err := follower.Ledger.ReadBatch(height)
		if !errors.Is(err, durable.ErrCorrupt) {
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
