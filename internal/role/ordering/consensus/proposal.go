package consensus

import (
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/network/logclient"
	"github.com/vinterhall/vinterdb/proof"
)

const maxWaitingProposals = 64

type proposal struct {
	request
	change *proof.ConfigChange
}

// Propose orders a configuration change. client gets a reply when the change has a checkpoint, or is
// refused. After CodeNotLeader the change may still be ordered; proposing it again is harmless.
func (node *Node) Propose(client Client, requestID uint64, change *proof.ConfigChange) {
	node.handleInput(func() {
		waiting := proposal{request{client, requestID}, change}
		if !node.acceptsRequests() {
			waiting.reject(logclient.CodeNotLeader)
		} else if len(node.leadership.proposals) >= maxWaitingProposals {
			waiting.reject(logclient.CodeOverloaded)
		} else if !node.answerIfDecided(waiting) {
			// A waiting proposal drains the pipeline, which a repeated or invalid one must not cause.
			node.leadership.proposals = append(node.leadership.proposals, waiting)
		}
	})
}

// answerIfDecided replies to a proposal that is invalid or under a checkpoint, and reports whether it did.
func (node *Node) answerIfDecided(waiting proposal) bool {
	if height, found := findChange(node.log.Membership(), waiting.change); found {
		if height > node.log.CheckpointHeight() {
			return false
		}
		waiting.client.SendReply(logclient.Reply{RequestID: waiting.id, Code: logclient.CodeOrdered, Height: height})
		return true
	}
	err := node.validateChange(waiting.change)
	if err != nil {
		waiting.rejectAsInvalid(err)
	}
	return err != nil
}

// processProposal answers or appends the first proposal, or reports false if it has to wait. Every
// batch must have a checkpoint. An appended proposal stays first until the next call answers it.
func (node *Node) processProposal() bool {
	leadership := node.leadership
	first := leadership.proposals[0]
	if node.answerIfDecided(first) {
		leadership.proposals = leadership.proposals[1:]
		return true
	}
	if node.voters.isJoint() {
		return false
	}
	if replacement := first.change.Action.ReplaceLogNode; replacement != nil {
		if !node.hasMajorityWithout(replacement.Removed) {
			leadership.proposals = leadership.proposals[1:]
			first.reject(logclient.CodeNoMajority)
			return true
		}
		if replacement.Removed == node.config.Self {
			hasStartedHandover := node.startHandover()
			if hasStartedHandover {
				return true
			}
		}
	}
	node.logger.Info("ordering a configuration change", "proposal_hash", first.change.ProposalHash())
	node.proposeBatch(nil, first.change)
	return true
}

func findChange(history *proof.MembershipHistory, change *proof.ConfigChange) (proof.Height, bool) {
	proposalHash := change.ProposalHash()
	for _, applied := range history.Changes() {
		if applied.Change.Sequence == change.Sequence && applied.Change.ProposalHash() == proposalHash {
			return applied.Height, true
		}
	}
	return 0, false
}

func (node *Node) validateChange(change *proof.ConfigChange) error {
	membership := node.getMembership()
	next, err := membership.Apply(change)
	switch size := len(change.Append(nil)); {
	case err != nil:
		return err
	case change.Action.GetBranchChange() != nil:
		return errors.New("a fork recovery is not submitted to the forked log; install it with `vinterdb log rebuild`")
	case size+proof.BatchOverheadBytes > membership.Limits.MaxBatchBytes:
		return fmt.Errorf("the change has %d bytes and does not fit in max_batch_bytes=%d", size, membership.Limits.MaxBatchBytes)
	}
	if replacement := change.Action.ReplaceLogNode; replacement != nil {
		// Both nodes vote in the joint configuration, and connections identify a node by its key.
		if _, isReused := membership.FindNodeByKey(replacement.Added.PublicKey); isReused {
			return errors.New("the added log node has the key of the removed one")
		}
	}
	return errors.Join(logclient.CheckBatchLimit(next.Limits), node.checkFormatVersion(node.getLastEntry().Height+1))
}

// hasMajorityWithout reports whether the log can continue while the successor of removed catches up.
// A log of one or two nodes cannot in any case, and pauses instead.
func (node *Node) hasMajorityWithout(removed proof.NodeID) bool {
	activeCount := 0
	for _, voter := range node.voters.incoming {
		if voter.ID != removed && node.isActive(voter.ID) {
			activeCount++
		}
	}
	return activeCount >= min(node.getMembership().Majority(), len(node.voters.incoming)-1)
}
