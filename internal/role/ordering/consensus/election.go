package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vinterhall/vinterdb/proof"
)

const (
	// A follower that has heard nothing from its leader for leaderLease grants pre-votes to others,
	// and campaigns after a further random delay of at most maxCampaignDelay.
	leaderLease      = 500 * time.Millisecond
	minCampaignDelay = 10 * time.Millisecond
	maxCampaignDelay = 100 * time.Millisecond
	// campaignTimeout doubles with each term that produces no leader, at most maxCampaignBackoff times,
	// so that elections also complete on slow disks.
	campaignTimeout    = 150 * time.Millisecond
	maxCampaignBackoff = 5
	// yieldInterval keeps a candidate that can send but not receive from suppressing all others.
	yieldInterval = time.Second
	// faultyLeaderTimeout is how long a leader that sent an invalid batch, or that resigned, is kept
	// from being elected again.
	faultyLeaderTimeout = 2 * time.Second
)

// electionState holds the timers of a node that is not the leader. The library's own election timer
// draws from a random source that cannot be seeded, so such a node never ticks, and calls Campaign
// and ForgetLeader instead.
type electionState struct {
	leader proof.NodeID
	// deadline ends the lease if there is a leader, and starts a campaign otherwise.
	deadline            time.Duration
	leaderlessTermCount int
	// voteFloor is zero, or newer than this node's log. See HighWaterMark.
	voteFloor    EntryID
	ignoredUntil map[proof.NodeID]time.Duration
	isStopping   bool
	// hasYielded is set while the current pre-vote is abandoned in favor of another candidate.
	hasYielded bool
	nextYield  time.Duration
}

func (node *Node) advanceElection() time.Duration {
	election := &node.election
	if node.raft == nil || node.leadership != nil {
		return noDeadline
	}
	switch {
	case node.now < election.deadline:
	case election.leader != 0:
		node.forgetLeader()
	default:
		election.deadline = node.now + node.drawDuration(campaignTimeout, 2*campaignTimeout)
		if node.mayCampaign() && !node.syncer.isRunning {
			election.hasYielded = false
			stopOnError(node.raft.Campaign())
			node.processRaftOutput()
		}
	}
	return election.deadline
}

func (node *Node) mayCampaign() bool {
	election := &node.election
	return !election.isStopping && election.voteFloor == EntryID{} && node.now >= election.ignoredUntil[node.config.Self]
}

// postponeElection gives a campaign in which this node takes part the time to complete.
func (node *Node) postponeElection(isNewTerm bool) {
	election := &node.election
	if isNewTerm && node.raft != nil {
		election.leaderlessTermCount++
	}
	timeout := campaignTimeout << min(max(election.leaderlessTermCount-1, 0), maxCampaignBackoff)
	election.deadline = node.now + node.drawDuration(timeout, 2*timeout)
}

// yieldToCandidate avoids a split vote, which would double the failover time. A node postpones its
// campaign for a candidate that it can vote for. Of two that have started, the lower ID continues.
func (node *Node) yieldToCandidate(candidate proof.NodeID, request *RaftMessage) {
	election := &node.election
	if candidate == election.leader && request.Term > node.hardState.Term {
		// The leader has stepped down, so its lease protects nothing.
		node.forgetLeader()
	}
	if election.leader != 0 || node.now < election.nextYield || request.Term <= node.hardState.Term ||
		(EntryID{request.LogTerm, proof.Height(request.Index)}).isOlderThan(node.getLastEntry()) ||
		candidate > node.config.Self && node.raft.BasicStatus().RaftState == raft.StatePreCandidate {
		return
	}
	election.hasYielded, election.nextYield = true, node.now+yieldInterval
	node.postponeElection(false)
}

func (node *Node) forgetLeader() {
	stopOnError(node.raft.ForgetLeader())
	node.processRaftOutput()
	node.scheduleCampaign()
}

func (node *Node) scheduleCampaign() {
	node.election.deadline = node.now + node.drawDuration(minCampaignDelay, maxCampaignDelay)
}

func (node *Node) handleRoleChange(role raft.SoftState) {
	if leader := proof.NodeID(role.Lead); leader != node.election.leader {
		node.election.leader = leader
		node.logger.Info("leader changed", "leader_id", leader, "term", node.hardState.Term)
	}
	switch isLeader := role.RaftState == raft.StateLeader; {
	case isLeader && node.leadership == nil:
		node.election.leaderlessTermCount = 0
		node.beginLeadership()
	case !isLeader && node.leadership != nil:
		node.rejectWaitingRequests()
		node.leadership = nil
	}
}

// recordContact notes a message of the current term.
func (node *Node) recordContact(sender proof.NodeID, messageType raftpb.MessageType) {
	switch messageType {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		node.election.deadline, node.election.leaderlessTermCount = node.now+leaderLease, 0
	case raftpb.MsgForgetLeader:
		// An append that the resignation has overtaken must not renew the lease.
		node.election.ignoredUntil[sender] = max(node.election.ignoredUntil[sender], node.now+leaderLease)
		node.scheduleCampaign()
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if node.leadership != nil {
			node.leadership.getFollower(sender).activeUntil = node.now + followerActivityTimeout
		}
	}
}

// HandleDisconnect reports that a connection from peer has closed. If peer was the leader, its process
// has probably ended, so the node does not wait for the lease. Pre-voting makes a wrong guess harmless.
func (node *Node) HandleDisconnect(peer proof.NodeID) {
	node.handleInput(func() {
		if node.leadership != nil {
			node.leadership.getFollower(peer).activeUntil = 0
		} else if peer == node.election.leader {
			node.forgetLeader()
		}
	})
}

// ignoreLeader makes room for another leader after sender has sent an invalid batch.
func (node *Node) ignoreLeader(sender proof.NodeID, reason error) {
	node.logger.Warn("refused a batch", "leader_id", sender, "error", reason)
	node.election.ignoredUntil[sender] = node.now + faultyLeaderTimeout
	if sender == node.election.leader {
		node.forgetLeader()
	}
}

func (node *Node) admitsRaftMessage(sender proof.NodeID, message *RaftMessage) bool {
	isIgnored := node.now < node.election.ignoredUntil[sender]
	switch message.Type {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		return !isIgnored
	case raftpb.MsgVote, raftpb.MsgPreVote:
		return !isIgnored && !EntryID{message.LogTerm, proof.Height(message.Index)}.isOlderThan(node.election.voteFloor) &&
			message.unconfirmedTime <= max(node.getTimestampLimit(), node.log.LastHeader().Timestamp)
	case raftpb.MsgPreVoteResp:
		return message.Reject || !node.election.hasYielded
	case raftpb.MsgTimeoutNow:
		return node.mayCampaign()
	}
	return true
}

// setVoteFloor sets the floor, or clears it if Raft's own comparison with the local log is as strict.
func (node *Node) setVoteFloor(floor EntryID) {
	if !node.getLastEntry().isOlderThan(floor) {
		floor = EntryID{}
	}
	node.election.voteFloor = floor
}
