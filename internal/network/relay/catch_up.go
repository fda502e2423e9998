package relay

import (
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// A node that is catching up has batches above its checkpoint, under one that it has not reached. It passes them on at once,
// and keeps the checkpoints ahead of it, because each range comes with a newer one and it would otherwise reach none.
const maxUpcomingCheckpoints = 64

// provenLog is the batches up to height, and what proves them to be under checkpoint.
type provenLog struct {
	height     proof.Height
	checkpoint *proof.Checkpoint
	// tree has the subtrees that cover the heights from any one up to height to that of checkpoint.
	tree    merkle.NodeReader
	history *proof.MembershipHistory
}

// getProvenLog returns all that the server can send. Its checkpoint is nil if that is nothing.
func (server *Server) getProvenLog() provenLog {
	stored := provenLog{checkpoint: server.store.Checkpoint(), tree: server.store.Tree(), history: server.store.Membership()}
	if stored.checkpoint != nil {
		stored.height = stored.checkpoint.Height
	}
	if catchUp := server.catchUp.Load(); catchUp != nil && catchUp.height > stored.height {
		return *catchUp
	}
	return stored
}

// recordCatchUp follows the append of a group. The ledger is verified to be under checkpoint, by coverHashes and history.
func (subscriber *Subscriber) recordCatchUp(checkpoint *proof.Checkpoint, coverHashes []proof.Hash, history *proof.MembershipHistory) {
	store, server := subscriber.config.Store, subscriber.config.Server
	if height := store.Height(); height < checkpoint.Height {
		if server != nil {
			server.catchUp.Store(&provenLog{height, checkpoint, extendTree(store, nil, coverHashes, checkpoint.Height), history})
			server.catchUpChanges.Broadcast()
		}
		if upcoming := subscriber.upcoming; len(upcoming) == 0 || upcoming[len(upcoming)-1].Height < checkpoint.Height {
			subscriber.upcoming = append(upcoming[:min(len(upcoming), maxUpcomingCheckpoints-1)], checkpoint)
		}
	}
	reachedCount := 0
	for reachedCount < len(subscriber.upcoming) && subscriber.upcoming[reachedCount].Height <= store.Height() {
		reachedCount++
	}
	if reachedCount > 0 {
		subscriber.adoptCheckpoint(subscriber.upcoming[reachedCount-1])
		subscriber.upcoming = slices.Delete(subscriber.upcoming, 0, reachedCount)
	}
}

// adoptCheckpoint verifies reached again, because the batches since its arrival may be of another branch.
func (subscriber *Subscriber) adoptCheckpoint(reached *proof.Checkpoint) {
	store := subscriber.config.Store
	if reached.Height <= store.CheckpointHeight() || reached.Verify(store.Membership().At(reached.Height)) != nil {
		return
	}
	if err := store.SetCheckpoint(reached); err != nil {
		// The polls of its source expose a fork, and the next append reports a failure of the store.
		subscriber.config.Logger.Warn("refused a checkpoint that the ledger has reached", "height", reached.Height, "error", err)
	}
}
