package consensus

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/vinterhall/vinterdb/internal/network/admission"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	// At each tick the leader sends a round of heartbeats, whose answers confirm its quorum.
	tickInterval = 200 * time.Millisecond
	// quorumCheckTicks is the period in which a leader must hear from a majority, or it steps down.
	quorumCheckTicks        = 5
	followerActivityTimeout = leaderLease
	// maxUnconfirmedTicks ends the term of a leader that can send but not receive. Its heartbeats renew
	// the followers' leases, and the library's check can take two periods.
	maxUnconfirmedTicks = 4
	// HandoverTimeout bounds one attempt to transfer the leadership.
	HandoverTimeout = quorumCheckTicks * tickInterval
	// checkpointTimeout is how long a leader whose followers answer may fail to produce a checkpoint.
	// The transfer time of the oldest batch without one is added.
	checkpointTimeout = 5 * time.Second
	// minLinkBytesPerSecond is the lowest rate between two log nodes at which a batch of any size commits.
	minLinkBytesPerSecond = 1 << 20
)

// GetMaxTransferTime returns the time that byteCount bytes may take from one log node to another.
func GetMaxTransferTime(byteCount int) time.Duration {
	return time.Duration(byteCount) * time.Second / minLinkBytesPerSecond
}

// leadership is the state of a leader in one term.
type leadership struct {
	nextTick  time.Duration
	followers map[proof.NodeID]*follower
	// unconfirmedTickCount is the number of rounds of heartbeats since the last confirmation.
	unconfirmedTickCount int
	// lastRoundHeight is the checkpoint at the end of the last round of round trips.
	lastRoundHeight proof.Height
	// transferee is the node to which the leadership is being transferred, or 0.
	transferee proof.NodeID
	// uncheckpointed holds the batches of this term above the checkpoint, in order.
	uncheckpointed      []uncheckpointedBatch
	uncheckpointedBytes int
	// progressDeadline applies while uncheckpointed is not empty.
	progressDeadline time.Duration

	// sharedHeight is the last batch whose signature the followers have got from this node. It sends none before sharingResumeTime.
	sharedHeight      proof.Height
	sharingResumeTime time.Duration
	// heartbeats are confirmed, and wait for a checkpoint at their height. The oldest is first.
	heartbeats []Heartbeat

	queue     fairQueue
	proposals []proposal
	pacer     batchPacer
	admission *admission.Controller
	// fenceHeight is a height that the log must reach, because a recovering node waits for it.
	fenceHeight proof.Height
}

// follower is what a leader knows about another node, beyond Raft's progress tracking.
type follower struct {
	activeUntil          time.Duration
	sentCheckpointHeight proof.Height
	signed               signingReport
	// announcement is an append without batches that is due at announcementTime, or nil.
	announcement     *raftpb.Message
	announcementTime time.Duration
	// fenceHeight is the first height that was appended after the leader learned of fencedIncarnation.
	fencedIncarnation uint64
	fenceHeight       proof.Height
	// rounds holds the newest comparisons with the leader, oldest first.
	rounds []comparedRound
}

func (node *Node) beginLeadership() {
	node.leadership = &leadership{nextTick: node.now + tickInterval, followers: map[proof.NodeID]*follower{}, admission: admission.NewController()}
}

func (leadership *leadership) getFollower(id proof.NodeID) *follower {
	if leadership.followers[id] == nil {
		leadership.followers[id] = &follower{}
	}
	return leadership.followers[id]
}

func (node *Node) isActive(id proof.NodeID) bool {
	return id == node.config.Self || node.now < node.leadership.getFollower(id).activeUntil
}

func (node *Node) acceptsRequests() bool {
	return node.err == nil && node.leadership != nil && node.leadership.transferee == 0 && !node.election.isStopping
}

func (node *Node) advanceLeadership() time.Duration {
	if node.leadership != nil && node.now >= node.leadership.nextTick {
		node.tickLeader()
	}
	if node.leadership == nil {
		return noDeadline
	}
	leadership := node.leadership
	deadline := min(leadership.admission.Advance(node.now, node.getMembership()), node.advanceBatching(), leadership.nextTick)
	if node.leadership == nil {
		return noDeadline
	}
	return min(deadline, node.sendAnnouncements())
}

// deferAnnouncement holds back an append that only carries the checkpoint, which would double the leader's messages.
// It reports false for any other append, which replaces the one held back.
func (node *Node) deferAnnouncement(message *raftpb.Message) bool {
	if node.leadership == nil {
		return false
	}
	follower := node.leadership.getFollower(proof.NodeID(message.GetTo()))
	if len(message.Entries) > 0 || !node.canFollowersFormCheckpoint() {
		follower.announcement = nil
		return false
	}
	if follower.announcement == nil {
		follower.announcementTime = node.now + announcementDelay
	}
	follower.announcement = message
	return true
}

func (node *Node) sendAnnouncements() time.Duration {
	deadline := noDeadline
	for _, voter := range node.voters.incoming {
		switch follower := node.leadership.getFollower(voter.ID); {
		case follower.announcement == nil:
		case node.now < follower.announcementTime:
			deadline = min(deadline, follower.announcementTime)
		default:
			node.releaseMessage(follower.announcement)
			follower.announcement = nil
		}
	}
	return deadline
}

func (node *Node) tickLeader() {
	leadership := node.leadership
	if len(leadership.uncheckpointed) > 0 && len(node.voters.peers) > 0 &&
		node.now >= leadership.progressDeadline+GetMaxTransferTime(leadership.uncheckpointed[0].size).Truncate(tickInterval) {
		node.stepDown("no checkpoint was formed", faultyLeaderTimeout)
		return
	}
	if leadership.unconfirmedTickCount >= maxUnconfirmedTicks {
		node.stepDown("no majority answers", leaderLease)
		return
	}
	if leadership.unconfirmedTickCount > 0 {
		node.sampleClocksFrequently()
	}
	leadership.nextTick = node.now + tickInterval
	node.raft.Tick()
	leadership.transferee = proof.NodeID(node.raft.BasicStatus().LeadTransferee)
	node.processRaftOutput()
	if node.leadership != nil && node.hasCheckpointInTerm() {
		leadership.unconfirmedTickCount++
		node.requestConfirmation()
		node.processRaftOutput()
		node.handOverIfFull()
	}
}

// stepDown makes the leader a follower that does not campaign for campaignDelay, and ends its leases.
func (node *Node) stepDown(reason string, campaignDelay time.Duration) {
	node.logger.Warn("resigning as the leader", "reason", reason, "height", node.log.CheckpointHeight())
	node.election.ignoredUntil[node.config.Self] = node.now + campaignDelay
	node.broadcast(&RaftMessage{Type: raftpb.MsgForgetLeader, Term: node.hardState.Term, epoch: node.getMembership().Epoch})
	node.startRaft()
}

// requestConfirmation starts a round of heartbeats that ends in recordConfirmation.
func (node *Node) requestConfirmation() {
	node.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, uint64(node.now)))
}

func (node *Node) recordConfirmation(confirmation raft.ReadState) {
	if leadership := node.leadership; leadership != nil {
		leadership.unconfirmedTickCount = 0
		requestTime := time.Duration(binary.BigEndian.Uint64(confirmation.RequestCtx))
		// A follower may already have formed a checkpoint that this node lacks.
		leadership.heartbeats = append(leadership.heartbeats, Heartbeat{node.hardState.Term, leadership.sharedHeight, requestTime})
		node.publishHeartbeats()
	}
}

// publishHeartbeats publishes the newest heartbeat at whose time no checkpoint above the current one can have existed.
func (node *Node) publishHeartbeats() {
	leadership, height := node.leadership, node.log.CheckpointHeight()
	for index, heartbeat := range slices.Backward(leadership.heartbeats) {
		if heartbeat.Height <= height || node.excludesCheckpointAbove(height, heartbeat.ConfirmedAt) {
			heartbeat.Height, leadership.heartbeats = height, slices.Delete(leadership.heartbeats, 0, index+1)
			node.environment.PublishHeartbeat(heartbeat)
			return
		}
	}
}

// PrepareStop begins a planned stop: the node no longer campaigns or takes requests. It reports
// whether a transfer of the leadership has started. The caller should then keep the node running
// until Status names another leader, or for HandoverTimeout.
func (node *Node) PrepareStop() (isHandingOver bool) {
	node.handleInput(func() {
		node.election.isStopping = true
		if node.leadership != nil {
			isHandingOver = node.startHandover()
		}
	})
	return isHandingOver
}

// IsHandoverPending reports whether a node that PrepareStop found leading should still wait.
func (node *Node) IsHandoverPending() bool {
	if node.leadership != nil {
		return node.leadership.transferee != 0 && node.isActive(node.leadership.transferee)
	}
	return node.election.leader == 0
}

// startHandover transfers the leadership to the active follower with the longest log, if there is one.
func (node *Node) startHandover() bool {
	var transferee proof.NodeID
	var longestMatch uint64
	node.raft.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id := proof.NodeID(raftID); id != node.config.Self && node.isActive(id) && progress.Match > longestMatch {
			transferee, longestMatch = id, progress.Match
		}
	})
	if transferee == 0 {
		return false
	}
	node.transferLeadership(transferee)
	return true
}

func (node *Node) transferLeadership(transferee proof.NodeID) {
	node.logger.Info("handing over the leadership", "transferee_id", transferee)
	node.leadership.transferee = transferee
	node.rejectWaitingRequests()
	node.raft.TransferLeader(uint64(transferee))
	node.processRaftOutput()
}
