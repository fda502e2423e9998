package main

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/proof"
)

// replayLedger applies the batches up to lastHeight as the ledger receives them, in the pipeline of a party node.
func (node *partyNode) replayLedger(ctx context.Context, lastHeight proof.Height) error {
	readBatch := func(ctx context.Context, height proof.Height) (*proof.Batch, *proof.Membership, error) {
		if height > lastHeight {
			return nil, nil, nil
		}
		if err := node.ledger.WaitForHeight(ctx, height); err != nil {
			return nil, nil, err
		}
		batch, err := node.ledger.ReadBatch(height)
		return batch, node.ledger.Membership().At(height), err
	}
	return node.replayer.Run(ctx, readBatch, func(batch *proof.Batch, result *replay.Result) error {
		node.totals.addBatch(batch, result)
		return nil
	})
}

// replayInRealTime applies the stored batches up to lastHeight. Each one arrives at its ledger time, and gets its checkpoint
// checkpointDelay later. It returns the microseconds from each checkpoint to the end of that batch's commit.
func (node *partyNode) replayInRealTime(ctx context.Context, lastHeight proof.Height, checkpointDelay time.Duration) (delays []int64, _ error) {
	firstHeight := node.store.Height() + 1
	firstHeader, err := node.ledger.ReadHeader(firstHeight)
	if err != nil {
		return nil, err
	}
	start, lastHeight := time.Now(), min(lastHeight, node.ledger.Height())
	getArrivalTime := func(batch *proof.Batch) time.Time {
		return start.Add(batch.Header.Timestamp.Time().Sub(firstHeader.Timestamp.Time()))
	}
	arrivals := make(chan *proof.Batch, lastHeight-firstHeight+1)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		defer close(arrivals)
		for height := firstHeight; height <= lastHeight; height++ {
			batch, err := node.ledger.ReadBatch(height)
			if err == nil {
				err = notify.Sleep(ctx, time.Until(getArrivalTime(batch)))
			}
			if err != nil {
				return err
			}
			node.replayer.OfferEarlyBatch(batch, node.ledger.Membership().At(height))
			arrivals <- batch
		}
		return nil
	})
	readBatch := func(ctx context.Context, height proof.Height) (*proof.Batch, *proof.Membership, error) {
		batch := <-arrivals
		if batch == nil {
			return nil, nil, nil
		}
		return batch, node.ledger.Membership().At(height), notify.Sleep(ctx, time.Until(getArrivalTime(batch))+checkpointDelay)
	}
	tasks.Go(func() error {
		return node.replayer.Run(ctx, readBatch, func(batch *proof.Batch, result *replay.Result) error {
			node.totals.addBatch(batch, result)
			delays = append(delays, (time.Since(getArrivalTime(batch)) - checkpointDelay).Microseconds())
			return nil
		})
	})
	err = tasks.Wait()
	return delays, err
}
