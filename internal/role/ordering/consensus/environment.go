package consensus

import (
	"cmp"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/logclient"
	"github.com/vinterhall/vinterdb/internal/storage/diskspace"
	"github.com/vinterhall/vinterdb/proof"
)

// Log is the ledger, which is also the Raft log: the entry at index i is the batch at height i, and
// its term is in the header. Writes are visible at once and durable after the next sync.
// *ledger.Store implements it.
type Log interface {
	Append(batch *proof.Batch) error
	TruncateAfter(height proof.Height) error
	SetCheckpoint(checkpoint *proof.Checkpoint) error
	// Checkpoint returns nil if there is none.
	Checkpoint() *proof.Checkpoint
	CheckpointHeight() proof.Height
	// LastHeader returns the zero Header if the log is empty.
	LastHeader() proof.Header
	// Membership includes the changes in batches above the checkpoint.
	Membership() *proof.MembershipHistory
	BatchReader
	RootAt(height proof.Height) (proof.Hash, error)
}

// BatchReader reads the batches of a Log.
type BatchReader interface {
	ReadHeader(height proof.Height) (proof.Header, error)
	// ReadEncodedBatch may append the contents of attachments, as proof.Batch.EncodeWithContents does.
	ReadEncodedBatch(height proof.Height) ([]byte, error)
}

// Environment performs a Node's effects. No method may block or call back into the Node.
type Environment interface {
	// ReadMonotonicClock returns the time since an arbitrary instant before the Node was created.
	ReadMonotonicClock() time.Duration
	// ReadWallClock returns the local time, which may be wrong and may jump.
	ReadWallClock() proof.Timestamp
	// ReadDiskLevel returns how full the disk of the Log is.
	ReadDiskLevel() diskspace.Level
	// Send may lose, delay, duplicate and reorder messages.
	Send(destination proof.NodeID, message Message)
	// SetPeers names the log nodes with which messages must be exchanged from now on.
	SetPeers(peers []proof.Node)
	// StartSync makes mark.HardState and all earlier writes to the Log durable. If storesMark is set,
	// it then stores mark outside the disk. Finally it calls Node.CompleteSync. Calls never overlap.
	StartSync(mark HighWaterMark, storesMark bool)
	// PublishHeartbeat announces that a majority has confirmed this node as the leader.
	PublishHeartbeat(heartbeat Heartbeat)
}

// Heartbeat states that no checkpoint above Height existed at ConfirmedAt.
type Heartbeat struct {
	Term   uint64
	Height proof.Height
	// ConfirmedAt is the monotonic clock before the leader asked for the confirmation.
	ConfirmedAt time.Duration
}

// Client is the connection on which a request arrived.
type Client interface {
	// Peer returns the authenticated sender.
	Peer() proof.Node
	// SendReply must not block. If it cannot deliver reply, it must close the connection.
	SendReply(reply logclient.Reply)
}

// EntryID identifies a batch. Two logs that contain the same EntryID are equal up to it.
type EntryID struct {
	Term   uint64
	Height proof.Height
}

// isOlderThan orders logs by their last entries, as a Raft election does.
func (id EntryID) isOlderThan(other EntryID) bool {
	return cmp.Or(cmp.Compare(id.Term, other.Term), cmp.Compare(id.Height, other.Height)) < 0
}

// HardState is what a node stores on its disk beside the Log.
type HardState struct {
	Term uint64
	// Vote is the candidate that the node voted for in Term, or 0. A node that cannot know whether it
	// has voted names itself.
	Vote proof.NodeID
}

// getLastVotingTerm returns the highest term in which the node can have voted.
func (state HardState) getLastVotingTerm() uint64 {
	if state.Vote == 0 && state.Term > 0 {
		return state.Term - 1
	}
	return state.Term
}

// HighWaterMark is the high-water mark of everything that a node has promised to others. It is kept in storage
// that survives a process crash but neither a reboot nor a restore.
type HighWaterMark struct {
	HardState
	Last EntryID
	// VoteFloor is the oldest log for which the node may vote while its own log is older still.
	VoteFloor EntryID
}
