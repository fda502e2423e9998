package audit

import (
	"cmp"
	"context"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/state"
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
	source, err := LoadReceiptSource(batches, store, height, &acquired.statement)
	if err != nil {
		return nil, err
	}
	builder, err := proof.NewReceiptBuilder(source)
	if err != nil {
		return nil, err
	}
	return builder.Append(nil, position)
}

// LoadReceiptSource reads what the receipts of the applied batch at height need. If statement is nil, the
// caller adds the key that attests to the outcomes.
func LoadReceiptSource(batches *ledger.Store, store *state.Store, height proof.Height, statement *proof.QuorumStatement) (proof.ReceiptSource, error) {
	checkpoint := batches.Checkpoint()
	if checkpoint == nil || checkpoint.Height < height {
		return proof.ReceiptSource{}, fmt.Errorf("%w: no checkpoint covers height=%d", ErrUnavailable, height)
	}
	batch, batchErr := batches.ReadBatch(height)
	result, resultErr := store.ReadResult(height)
	if err := cmp.Or(batchErr, resultErr); err != nil {
		return proof.ReceiptSource{}, err
	}
	return proof.ReceiptSource{
		History: batches.Membership(), LogTree: batches.Tree(), Checkpoint: *checkpoint, Statement: statement, ResultTree: store.ResultTree(),
		Header: batch.Header, TransactionHashes: batch.TransactionHashes, Outcomes: result.Outcomes, StateDigest: result.StateDigest,
	}, nil
}
