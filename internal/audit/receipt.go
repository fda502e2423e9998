package audit

import (
	"cmp"
	"context"
	"fmt"

	"github.com/vinterhall/vinterdb/proof"
)

// ProveReceipt returns the countersigned JSON receipt of the transaction at position. The receipt of an
// abort names a table and key; the caller checks grants.
func (prover *Prover) ProveReceipt(ctx context.Context, position proof.Position) ([]byte, error) {
	batches, store := prover.source.Ledger, prover.source.State
	height, err := batches.FindHeightByPosition(position)
	if err != nil {
		return nil, err
	}
	_, acquired, err := prover.waitForAnchor(ctx, &Query{Height: height})
	if err != nil {
		return nil, err
	}
	defer acquired.release()
	checkpoint := batches.Checkpoint()
	if checkpoint == nil || checkpoint.Height < height {
		return nil, fmt.Errorf("%w: no checkpoint covers height=%d", ErrUnavailable, height)
	}
	batch, batchErr := batches.ReadBatch(height)
	result, resultErr := store.ReadResult(height)
	if err := cmp.Or(batchErr, resultErr); err != nil {
		return nil, err
	}
	builder, err := proof.NewReceiptBuilder(proof.ReceiptSource{
		History: batches.Membership(), LogTree: batches.Tree(), Checkpoint: *checkpoint, Statement: &acquired.statement, ResultTree: store.ResultTree(),
		Header: batch.Header, TransactionHashes: batch.TransactionHashes, Outcomes: result.Outcomes, StateDigest: result.StateDigest,
	})
	if err != nil {
		return nil, err
	}
	return builder.Append(nil, position)
}
