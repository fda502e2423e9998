package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/vinterhall/vinterdb/proof"
)

// voterState is the Raft configuration. It is a function of the log, so it needs no entries or storage
// of its own. As in the Raft paper, and unlike in the library's own scheme, it changes when a batch is
// appended and changes back if that batch is truncated.
//
// A batch that replaces a log node starts a joint configuration, in which elections and commits need
// the old and the new majority. A leader in a joint configuration appends a batch of its own accord
// only when its whole log has a checkpoint. The first later batch that does not start a term therefore
// shows that both majorities hold the change, and ends the joint configuration.
type voterState struct {
	incoming []proof.Node
	// outgoing is empty unless the configuration is joint.
	outgoing []proof.Node
	// peers are the other nodes with which this one exchanges messages.
	peers []proof.Node
	// successor is the argument of SetSuccessor, or nil.
	successor *proof.Membership
	// joinHeight is that of the batch that ended the joint configuration which added this node, or 0.
	joinHeight proof.Height
}

func (voters *voterState) isJoint() bool { return len(voters.outgoing) > 0 }

func (voters *voterState) isAdding(id proof.NodeID) bool {
	return voters.isJoint() && !containsNode(voters.outgoing, id)
}

func (voters *voterState) listAll() []proof.Node { return mergeNodes(voters.incoming, voters.outgoing) }

// updateVoters derives the configuration from the log.
func (node *Node) updateVoters() {
	voters := &node.voters
	incoming, outgoing := node.getMembership().LogNodes, node.findOutgoingVoters()
	if node.raft != nil && (!slices.Equal(incoming, voters.incoming) || !slices.Equal(outgoing, voters.outgoing)) {
		node.reconfigureRaft(incoming, outgoing)
	}
	if height := node.getLastEntry().Height; voters.isAdding(node.config.Self) || height < voters.joinHeight {
		voters.joinHeight = height
	}
	voters.incoming, voters.outgoing = incoming, outgoing
	node.updatePeers()
}

// isJoining reports whether an election can still need the vote of the node that this one replaces.
func (node *Node) isJoining() bool {
	if node.voters.isJoint() {
		return node.voters.isAdding(node.config.Self)
	}
	return !containsNode(node.voters.incoming, node.config.Self) || node.log.CheckpointHeight() < node.voters.joinHeight
}

func (node *Node) findOutgoingVoters() []proof.Node {
	history := node.log.Membership()
	changes := history.Changes()
	if len(changes) == 0 || changes[len(changes)-1].Change.Action.ReplaceLogNode == nil {
		return nil
	}
	changeHeight := changes[len(changes)-1].Height
	for height := node.getLastEntry().Height; height > changeHeight; height-- { // Newest first: changeHeight can be archived.
		if readHeader(node.log, height).Term == readHeader(node.log, height-1).Term {
			return nil
		}
	}
	return history.At(changeHeight).LogNodes
}

// reconfigureRaft moves the library from node.voters to the given configuration. A leader needs one
// step. Only a follower that truncates its log passes through intermediate configurations.
func (node *Node) reconfigureRaft(incoming, outgoing []proof.Node) {
	leaveJoint := &raftpb.ConfChangeV2{}
	if node.voters.isJoint() {
		node.raft.ApplyConfChange(leaveJoint)
	}
	base := incoming
	if len(outgoing) > 0 {
		base = outgoing
	}
	if !slices.Equal(node.voters.incoming, base) {
		node.raft.ApplyConfChange(buildJointChange(node.voters.incoming, base))
		node.raft.ApplyConfChange(leaveJoint)
	}
	if len(outgoing) > 0 {
		node.raft.ApplyConfChange(buildJointChange(outgoing, incoming))
	}
}

func buildJointChange(outgoing, incoming []proof.Node) *raftpb.ConfChangeV2 {
	change := &raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum()}
	for _, voter := range mergeNodes(incoming, outgoing) {
		changeType := raftpb.ConfChangeRemoveNode
		if containsNode(incoming, voter.ID) {
			changeType = raftpb.ConfChangeAddNode
		}
		change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: &changeType, NodeId: new(uint64(voter.ID))})
	}
	return change
}

// SetSuccessor makes the log nodes of membership peers until the log has the replacement that leads to it.
// The caller must have verified that the quorum approved that replacement.
func (node *Node) SetSuccessor(membership *proof.Membership) {
	node.handleInput(func() {
		node.voters.successor = membership
		node.updatePeers()
	})
}

// updatePeers combines the voters with those that a newer log than this node's may have.
func (node *Node) updatePeers() {
	peers := mergeNodes(node.voters.listAll(), node.listReportedVoters())
	if configured := node.config.Membership; configured.Sequence > node.getMembership().Sequence {
		peers = mergeNodes(mergeNodes(configured.LogNodes, node.config.Predecessors), peers)
	}
	if successor, current := node.voters.successor, node.getMembership(); successor != nil &&
		successor.Epoch >= current.Epoch && !current.HasQuorumHash(successor.GetQuorumHash()) {
		peers = mergeNodes(peers, successor.LogNodes)
	}
	peers = slices.DeleteFunc(peers, func(peer proof.Node) bool { return peer.ID == node.config.Self })
	if !slices.Equal(peers, node.voters.peers) {
		node.voters.peers = peers
		node.environment.SetPeers(peers)
	}
}

func (node *Node) broadcast(message Message) {
	for _, peer := range node.voters.peers {
		node.environment.Send(peer.ID, message)
	}
}

func containsNode(nodes []proof.Node, id proof.NodeID) bool {
	return slices.ContainsFunc(nodes, func(node proof.Node) bool { return node.ID == id })
}

// mergeNodes returns a new slice with first, followed by the elements of second that have other IDs.
func mergeNodes(first, second []proof.Node) []proof.Node {
	merged := slices.Clone(first)
	for _, node := range second {
		if !containsNode(merged, node.ID) {
			merged = append(merged, node)
		}
	}
	return merged
}

func listRaftIDs(nodes []proof.Node) (ids []uint64) {
	for _, node := range nodes {
		ids = append(ids, uint64(node.ID))
	}
	return ids
}
