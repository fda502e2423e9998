package verifier

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/integrity"
	"github.com/vinterhall/vinterdb/internal/network/relay"
	"github.com/vinterhall/vinterdb/proof"
)

const maxPendingReceipts = 256

// observedHead is a checkpoint that has yet to be compared with the ledger or with the log's own claims.
type observedHead struct {
	// checkpoint has no key changes if it is from a report or from the ledger.
	checkpoint *proof.CheckpointProof
	seenAt     time.Time
	// receipt is set if a client handed the checkpoint in.
	receipt *proof.Receipt
}

// isDeniedBy reports whether the log, after the checkpoint was seen, claimed to be shorter than it.
// An honest log never does: during an outage it claims nothing.
func (observedHead observedHead) isDeniedBy(confirmation relay.Confirmation) bool {
	return confirmation.ConfirmedAt.After(observedHead.seenAt) &&
		confirmation.Epoch == observedHead.checkpoint.Epoch && confirmation.Height < observedHead.checkpoint.Height
}

// observedHeadKey gives each node one slot, so a node that sends forged checkpoints blocks only its own.
type observedHeadKey struct {
	node            proof.NodeID
	transactionHash proof.Hash
}

// witness checks that every checkpoint that it learns of lies on this node's ledger. It reads no
// replayed state, so lagging replay does not delay it.
type witness struct {
	*environment
	// recheckReceipt is called once the ledger has reached a pending receipt's checkpoint.
	recheckReceipt func(*proof.Receipt)
	// recordDenial makes the party's nodes stale if a checkpoint that the log denies is authentic.
	recordDenial func(*proof.Checkpoint)

	mutex         sync.Mutex
	observedHeads map[observedHeadKey]observedHead
	receiptCount  int

	probe *rollbackProbe // used by checkObservedHeads only
}

func (witness *witness) acceptReport(peer proof.Node, report integrity.Report) {
	if isAhead := witness.forkDetector.AcceptReport(peer, report); isAhead {
		witness.addObservedHead(observedHeadKey{node: peer.ID}, &proof.CheckpointProof{Checkpoint: *report.Checkpoint}, nil)
	}
}

// acceptCheckpointAhead takes a verified checkpoint from a comparison. None is forged, so all share one slot.
func (witness *witness) acceptCheckpointAhead(checkpoint *proof.CheckpointProof) {
	witness.addObservedHead(observedHeadKey{}, checkpoint, nil)
}

// addObservedHead keeps the oldest observed head of each key, because under load a newer one might always be
// ahead of the ledger. It returns false if too many receipts are pending.
func (witness *witness) addObservedHead(key observedHeadKey, checkpoint *proof.CheckpointProof, receipt *proof.Receipt) bool {
	witness.mutex.Lock()
	defer witness.mutex.Unlock()
	if _, found := witness.observedHeads[key]; found {
		return true
	}
	if receipt != nil {
		if witness.receiptCount == maxPendingReceipts {
			return false
		}
		witness.receiptCount++
	}
	witness.observedHeads[key] = observedHead{checkpoint, time.Now(), receipt}
	return true
}

func (witness *witness) removeObservedHead(key observedHeadKey) {
	witness.mutex.Lock()
	defer witness.mutex.Unlock()
	if witness.observedHeads[key].receipt != nil {
		witness.receiptCount--
	}
	delete(witness.observedHeads, key)
}

// checkObservedHeads compares the observed heads that the ledger has reached, and probes the log if the newest
// of confirmations denies an authentic one.
func (witness *witness) checkObservedHeads(confirmations ...relay.Confirmation) error {
	confirmation := slices.MaxFunc(confirmations, func(left, right relay.Confirmation) int { return left.ConfirmedAt.Compare(right.ConfirmedAt) })
	ownKey := observedHeadKey{node: witness.runtime.Self.ID}
	if checkpoint := witness.ledger.Checkpoint(); checkpoint != nil {
		witness.addObservedHead(ownKey, &proof.CheckpointProof{Checkpoint: *checkpoint}, nil)
	}
	witness.mutex.Lock()
	observedHeads := maps.Clone(witness.observedHeads)
	witness.mutex.Unlock()
	membership := witness.runtime.Endpoint.Membership()
	for key, observedHead := range observedHeads {
		isAhead := observedHead.checkpoint.Height > witness.ledger.CheckpointHeight()
		if !isAhead && observedHead.receipt != nil {
			witness.recheckReceipt(observedHead.receipt)
		} else if !isAhead {
			witness.forkDetector.CheckPeerCheckpoint(key.node, &observedHead.checkpoint.Checkpoint)
		}
		if isAhead && observedHead.isDeniedBy(confirmation) {
			witness.recordDenial(&observedHead.checkpoint.Checkpoint)
		}
		isPending := isAhead || key == ownKey && !confirmation.ConfirmedAt.After(observedHead.seenAt)
		if observedHead.isDeniedBy(confirmation) && witness.probe == nil && !witness.forkDetector.IsForked() {
			// The ledger's checkpoint is authentic even if its last batch replaces one of the signers.
			isPending = key == ownKey || observedHead.checkpoint.VerifyFrom(membership) == nil
			if sender, found := membership.FindNode(key.node); found && !isPending {
				witness.runtime.Endpoint.ReportKeyMismatch(sender)
			} else if isPending {
				witness.runtime.Logger.Warn("the log denies a checkpoint; submitting a probe", "height", observedHead.checkpoint.Height)
				witness.probe = &rollbackProbe{environment: witness.environment, observedHead: observedHead, startedAt: time.Now(), scannedHeight: witness.ledger.Height()}
			}
		}
		if !isPending || observedHead.checkpoint.Epoch < membership.Epoch {
			witness.removeObservedHead(key)
		}
	}
	if witness.probe == nil {
		return nil
	}
	isFinished, err := witness.probe.checkProgress(confirmation)
	if isFinished {
		witness.probe = nil
	}
	return err
}
