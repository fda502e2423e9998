package verifier

import (
	"maps"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/integrity"
	"github.com/vinterhall/vinterdb/internal/relay"
	"github.com/vinterhall/vinterdb/proof"
)

const maxPendingReceipts = 256

// sighting is a checkpoint that has yet to be compared with the ledger or with the log's own claims.
type sighting struct {
	checkpoint *proof.Checkpoint
	seenAt     time.Time
	// receipt is set if a client handed the checkpoint in.
	receipt *proof.Receipt
}

// isDeniedBy reports whether the log, after the checkpoint was seen, claimed to be shorter than it.
// An honest log never does: during an outage it claims nothing.
func (sighting sighting) isDeniedBy(confirmation relay.Confirmation) bool {
	return confirmation.ConfirmedAt.After(sighting.seenAt) &&
		confirmation.Epoch == sighting.checkpoint.Epoch && confirmation.Height < sighting.checkpoint.Height
}

// sightingKey gives each node one slot, so a node that sends forged checkpoints blocks only its own.
type sightingKey struct {
	node            proof.NodeID
	transactionHash proof.Hash
}

// witness checks that every checkpoint that it learns of lies on this node's ledger. It reads no
// replayed state, so lagging replay does not delay it.
type witness struct {
	*environment
	// recheckReceipt is called once the ledger has reached a pending receipt's checkpoint.
	recheckReceipt func(*proof.Receipt)

	mutex        sync.Mutex
	sightings    map[sightingKey]sighting
	receiptCount int

	probe *rollbackProbe // used by checkSightings only
}

func (witness *witness) acceptReport(peer proof.Node, report integrity.Report) {
	if isAhead := witness.guard.AcceptReport(peer, report); isAhead {
		witness.addSighting(sightingKey{node: peer.ID}, report.Checkpoint, nil)
	}
}

// addSighting keeps the oldest sighting of each key, because under load a newer one might always be
// ahead of the ledger. It returns false if too many receipts are pending.
func (witness *witness) addSighting(key sightingKey, checkpoint *proof.Checkpoint, receipt *proof.Receipt) bool {
	witness.mutex.Lock()
	defer witness.mutex.Unlock()
	if _, found := witness.sightings[key]; found {
		return true
	}
	if receipt != nil {
		if witness.receiptCount == maxPendingReceipts {
			return false
		}
		witness.receiptCount++
	}
	witness.sightings[key] = sighting{checkpoint, time.Now(), receipt}
	return true
}

func (witness *witness) removeSighting(key sightingKey) {
	witness.mutex.Lock()
	defer witness.mutex.Unlock()
	if witness.sightings[key].receipt != nil {
		witness.receiptCount--
	}
	delete(witness.sightings, key)
}

// checkSightings compares the sightings that the ledger has reached, and probes the log if its newest
// confirmation denies an authentic one.
func (witness *witness) checkSightings(confirmation relay.Confirmation) error {
	ownKey := sightingKey{node: witness.runtime.Self.ID}
	if checkpoint := witness.ledger.Checkpoint(); checkpoint != nil {
		witness.addSighting(ownKey, checkpoint, nil)
	}
	witness.mutex.Lock()
	sightings := maps.Clone(witness.sightings)
	witness.mutex.Unlock()
	membership := witness.runtime.Endpoint.Membership()
	for key, sighting := range sightings {
		isAhead := sighting.checkpoint.Height > witness.ledger.CheckpointHeight()
		if !isAhead && sighting.receipt != nil {
			witness.recheckReceipt(sighting.receipt)
		} else if !isAhead {
			witness.guard.CheckCheckpoint(sighting.checkpoint)
		}
		isPending := isAhead || key == ownKey && !confirmation.ConfirmedAt.After(sighting.seenAt)
		if sighting.isDeniedBy(confirmation) && witness.probe == nil && !witness.guard.IsForked() {
			if isPending = sighting.checkpoint.Verify(membership) == nil; isPending {
				witness.runtime.Logger.Warn("the log denies a checkpoint; submitting a probe", "height", sighting.checkpoint.Height)
				witness.probe = &rollbackProbe{environment: witness.environment, sighting: sighting, startedAt: time.Now(), scannedHeight: witness.ledger.Height()}
			}
		}
		if !isPending || sighting.checkpoint.Epoch < membership.Epoch {
			witness.removeSighting(key)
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
