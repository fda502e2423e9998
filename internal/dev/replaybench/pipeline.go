package main

import (
	"context"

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
