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
	// denied is the highest checkpoint of RecordDeniedCheckpoint, or nil.
	denied *proof.Checkpoint
}

// RecordDeniedCheckpoint takes an unverified checkpoint that another party has and that a later heartbeat denies. If it is
// authentic, neither this node nor a sibling that polls it is fresh before its ledger has reached that height.
func (subscriber *Subscriber) RecordDeniedCheckpoint(checkpoint *proof.Checkpoint) {
	membership, observations := subscriber.config.Endpoint.Membership(), &subscriber.freshness.checkpoints
	if denied := observations.getDenied(); denied != nil && checkpoint.Height <= denied.Height || !isAuthentic(checkpoint, membership) {
		return
	}
	observations.mutex.Lock()
	defer observations.mutex.Unlock()
	observations.selectQuorum(membership)
	observations.denied = checkpoint
	observations.addEntry(checkpoint.Height)
}

func (observations *checkpointObservations) getDenied() *proof.Checkpoint {
	observations.mutex.Lock()
	defer observations.mutex.Unlock()
	return observations.denied
}

// getDeniedCheckpoint returns nil unless the node knows of a denied checkpoint above its ledger.
func (server *Server) getDeniedCheckpoint() *proof.Checkpoint {
	if sources := server.sources.Load(); sources != nil {
		if denied := sources.subscriber.freshness.checkpoints.getDenied(); denied != nil && denied.Height > server.store.CheckpointHeight() {
			return denied
		}
	}
	return nil
}

func isAuthentic(checkpoint *proof.Checkpoint, membership *proof.Membership) bool {
	return checkpoint.Epoch == membership.Epoch && checkpoint.Verify(membership) == nil
}

// recordCheckpoints takes the height of the ledger's checkpoint, and a peer's unverified checkpoint.
func (observations *checkpointObservations) recordCheckpoints(membership *proof.Membership, ledgerHeight proof.Height, received *proof.Checkpoint) {
	observations.mutex.Lock()
	defer observations.mutex.Unlock()
	observations.selectQuorum(membership)
	height := ledgerHeight
	if received.Height > max(height, observations.getLastHeight()) && isAuthentic(received, membership) {
		height = received.Height
	}
	observations.addEntry(height)
}

// selectQuorum discards the checkpoints of other log keys. It and the next two methods need the mutex.
func (observations *checkpointObservations) selectQuorum(membership *proof.Membership) {
	if quorumHash := membership.GetQuorumHash(); quorumHash != observations.quorumHash {
		observations.quorumHash, observations.entries, observations.denied = quorumHash, nil, nil
	}
}

func (observations *checkpointObservations) addEntry(height proof.Height) {
	if height <= observations.getLastHeight() {
		return
	}
	entries, now := observations.entries, time.Now()
	for len(entries) > 1 && now.Sub(entries[1].observedAt) > MaxStaleness {
		entries = entries[1:]
	}
	observations.entries = append(entries, checkpointObservation{height, now})
}

func (observations *checkpointObservations) getLastHeight() proof.Height {
	if len(observations.entries) == 0 {
		return 0
	}
	return observations.entries[len(observations.entries)-1].height
}

// getNewestHeight returns the height of the highest recorded checkpoint, or 0.
func (observations *checkpointObservations) getNewestHeight() proof.Height {
	observations.mutex.Lock()
	defer observations.mutex.Unlock()
	return observations.getLastHeight()
}

// isRefuted reports whether a higher checkpoint was known before the time that confirmation claims.
func (observations *checkpointObservations) isRefuted(confirmation Confirmation) bool {
	observations.mutex.Lock()
	defer observations.mutex.Unlock()
	return slices.ContainsFunc(observations.entries, func(entry checkpointObservation) bool {
		return entry.height > confirmation.Height && entry.observedAt.Before(confirmation.ConfirmedAt)
	})
}
