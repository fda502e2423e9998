package relay

import (
	"context"
	"errors"

	"github.com/vinterhall/vinterdb/proof"
)

// peerCheckpoint is an unverified checkpoint and its sender.
type peerCheckpoint struct {
	peer       proof.Node
	checkpoint *proof.Checkpoint
}

// checkForFork compares received with the ledger. A pruned root comes from the verifier, for which a link must
// not wait, so that comparison runs in the background. If the queue is full, the peer's next status repeats received.
func (subscriber *Subscriber) checkForFork(received peerCheckpoint) {
	if received.checkpoint.Height >= subscriber.config.Store.PrunedHeight() {
		subscriber.compareCheckpoint(received)
		return
	}
	select {
	case subscriber.prunedCheckpoints <- received:
	default:
	}
}

func (subscriber *Subscriber) comparePrunedCheckpoints(ctx context.Context) error {
	for {
		select {
		case received := <-subscriber.prunedCheckpoints:
			subscriber.compareCheckpoint(received)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (subscriber *Subscriber) compareCheckpoint(received peerCheckpoint) {
	// Any other error means that the checkpoint proves nothing at the ledger's current height.
	evidence, err := subscriber.config.Store.CompareCheckpoint(received.checkpoint)
	if errors.Is(err, proof.ErrInvalid) {
		subscriber.config.Endpoint.ReportKeyMismatch(received.peer)
	}
	subscriber.reportEvidence(evidence)
}
