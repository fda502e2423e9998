package relay

import (
	"slices"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

// checkpointObservation says that a checkpoint at height existed at observedAt.
type checkpointObservation struct {
	height     proof.Height
	observedAt time.Time
}

// checkpointObservations checks heartbeats against checkpoints, which a lying majority or an unsigned heartbeat can contradict. It refutes no true heartbeat.
type checkpointObservations struct {
	mutex sync.Mutex
	// quorumHash identifies the log keys and the epoch of entries. A checkpoint of retired keys refutes nothing.
	quorumHash proof.Hash
	// entries ascends in both height and time.
	entries []checkpointObservation
}

// recordCheckpoints takes the height of the ledger's checkpoint, and a peer's unverified checkpoint.
func (observations *checkpointObservations) recordCheckpoints(membership *proof.Membership, ledgerHeight proof.Height, received *proof.Checkpoint) {
	observations.mutex.Lock()
	defer observations.mutex.Unlock()
	if quorumHash := membership.GetQuorumHash(); quorumHash != observations.quorumHash {
		observations.quorumHash, observations.entries = quorumHash, nil
	}
	entries, height, now := observations.entries, ledgerHeight, time.Now()
	var recordedHeight proof.Height
	if len(entries) > 0 {
		recordedHeight = entries[len(entries)-1].height
	}
	if received.Height > max(height, recordedHeight) && received.Epoch == membership.Epoch && received.Verify(membership) == nil {
		height = received.Height
	}
	if height <= recordedHeight {
		return
	}
	for len(entries) > 1 && now.Sub(entries[1].observedAt) > MaxStaleness {
		entries = entries[1:]
	}
	entries = append(entries, checkpointObservation{height, now})
	observations.entries = entries
}

// getNewestHeight returns the height of the highest recorded checkpoint, or 0.
func (observations *checkpointObservations) getNewestHeight() proof.Height {
	observations.mutex.Lock()
	defer observations.mutex.Unlock()
	if len(observations.entries) == 0 {
		return 0
	}
	return observations.entries[len(observations.entries)-1].height
}

// isRefuted reports whether a higher checkpoint was known before the time that confirmation claims.
func (observations *checkpointObservations) isRefuted(confirmation Confirmation) bool {
	observations.mutex.Lock()
	defer observations.mutex.Unlock()
	return slices.ContainsFunc(observations.entries, func(entry checkpointObservation) bool {
		return entry.height > confirmation.Height && entry.observedAt.Before(confirmation.ConfirmedAt)
	})
}
