package main

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/proof"
)

// replayLedger applies the batches up to lastHeight as the ledger receives them, in the pipeline of a party node.
func (node *partyNode) replayLedger(ctx context.Context, lastHeight proof.Height) error {
	const workerCount = 4
	firstHeight := node.store.Height() + 1
	group, ctx := errgroup.WithContext(ctx)
	var outputs [workerCount]chan *replay.Prepared
	for worker := range proof.Height(workerCount) {
		outputs[worker] = make(chan *replay.Prepared, 1)
		group.Go(func() error {
			for height := firstHeight + worker; height <= lastHeight; height += workerCount {
				if err := node.ledger.WaitForHeight(ctx, height); err != nil {
					return err
				}
				batch, err := node.ledger.ReadBatch(height)
				if err != nil {
					return err
				}
				select {
				case outputs[worker] <- node.replayer.Prepare(batch, node.ledger.Membership().At(height)):
				case <-ctx.Done():
					return ctx.Err()
				}
			}
			return nil
		})
	}
	group.Go(func() error {
		for height := firstHeight; height <= lastHeight; height++ {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case prepared := <-outputs[(height-firstHeight)%workerCount]:
				result, err := node.replayer.Apply(prepared)
				if err != nil {
					return err
				}
				node.totals.addBatch(prepared.Batch, result)
			}
		}
		return nil
	})
	return group.Wait()
}
