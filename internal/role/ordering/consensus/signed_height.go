package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/vinterhall/vinterdb/proof"
)

// Followers tell the leader how far they have signed, so that its heartbeats need not wait for a checkpoint that cannot exist yet.
// The report uses two fields that Raft leaves empty, and that the previous release ignores: a heartbeat has the leader's monotonic
// clock in RejectHint, and its response echoes that and has 1 plus the height in Index.

// signingReport says that at some time after requestTime, a follower had signed nothing above height in the leader's term.
type signingReport struct {
	requestTime time.Duration
	height      proof.Height
}

// addSigningReport completes the envelope of a heartbeat or of its response.
func (node *Node) addSigningReport(message *RaftMessage) {
	switch state := &node.checkpoints; {
	case message.Type == raftpb.MsgHeartbeat:
		message.RejectHint = uint64(node.now)
	case message.Type == raftpb.MsgHeartbeatResp && message.Term == state.heartbeatTerm:
		height := state.forgottenHeight
		if state.signedTerm == message.Term {
			height = max(height, state.lastSignature.height)
		}
		message.RejectHint, message.Index = state.heartbeatTime, uint64(height)+1
	}
}

// takeSigningReport is the counterpart of addSigningReport.
func (node *Node) takeSigningReport(sender proof.NodeID, message *RaftMessage) {
	switch {
	case message.Type == raftpb.MsgHeartbeat:
		node.checkpoints.heartbeatTerm, node.checkpoints.heartbeatTime = message.Term, message.RejectHint
	case message.Type == raftpb.MsgHeartbeatResp && message.Index > 0 && message.Term == node.hardState.Term && node.leadership != nil:
		node.leadership.getFollower(sender).signed = signingReport{time.Duration(message.RejectHint), proof.Height(message.Index - 1)}
		node.publishHeartbeats()
	}
}

// excludesCheckpointAbove reports whether, at requestTime, so few followers had signed above height that they and the leader were no majority.
func (node *Node) excludesCheckpointAbove(height proof.Height, requestTime time.Duration) bool {
	signerCount := 1
	for _, voter := range node.voters.incoming {
		if voter.ID == node.config.Self {
			continue
		}
		if report := node.leadership.getFollower(voter.ID).signed; report == (signingReport{}) || report.requestTime < requestTime || report.height > height {
			signerCount++
		}
	}
	return !node.voters.isJoint() && 2*signerCount <= len(node.voters.incoming)
}
