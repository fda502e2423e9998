package consensus

import (
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

const (
	// A heartbeat waits for the checkpoints of the batches whose signatures the leader has shared. So the leader shares
	// none while more than maxSharedBytes have no checkpoint, or for slowCheckpointMemory after one took maxSharedDelay.
	maxSharedBytes       = 1 << 20
	maxSharedDelay       = 250 * time.Millisecond
	slowCheckpointMemory = 10 * time.Second
	// announcementDelay is how long the leader waits for a batch with which to send a checkpoint that the followers can form.
	announcementDelay = 15 * time.Millisecond
)

// shareState lets a follower form a checkpoint from the signatures that the nodes send each other, one hop before the
// leader's would arrive. A majority's signatures in one term make a batch final wherever they meet, with two conditions:
//
//  1. They include the leader's. It shares none in a joint configuration, where one majority is not enough, and it knows
//     the highest checkpoint that can exist, which its heartbeats must cover.
//  2. All were sent after this node last answered a new recovery. That recovery may have concluded, from this answer too,
//     that a batch which the signer had forgotten exists nowhere. A leader needs no such rule: it loses the signatures
//     that it has collected no later than the batch.
type shareState struct {
	// nonce must be echoed by each share that this node uses. It changes with each new recovery of a peer.
	nonce uint64
	// peerNonces has the nonces of the peers that have sent a share, and recoveries the incarnations that were answered last.
	peerNonces, recoveries map[proof.NodeID]uint64
	// batches holds the signatures of term. It is indexed by height, modulo its length.
	term    uint64
	batches [2 * maxUncheckpointedBatches]uncheckpointedBatch
	// lastSent is the newest batch whose signature this node has sent.
	lastSent EntryID
}

// signatureShare holds the sender's signatures in term. One without signatures only tells the sender's nonce.
type signatureShare struct {
	term               uint64
	nonce, echoedNonce uint64
	signatures         []headSignature
}

func (share *signatureShare) Encode() (byte, [][]byte) {
	buffer := canon.AppendUint64(canon.AppendUint64(canon.AppendUvarint(make([]byte, 0, 128), share.term), share.nonce), share.echoedNonce)
	return KindShare, [][]byte{appendSignatures(buffer, share.signatures)}
}

func readShare(reader *canon.Reader) *signatureShare {
	return &signatureShare{reader.ReadUvarint(), reader.ReadUint64(), reader.ReadUint64(), readSignatures(reader)}
}

// shareSignatures takes this node's signatures of durable batches in the current term, newest first.
func (node *Node) shareSignatures(signatures []headSignature) {
	state, leadership, term := &node.shares, node.leadership, node.hardState.Term
	if len(signatures) == 0 || !state.lastSent.isOlderThan(EntryID{term, signatures[0].height}) || signatures[0].height <= node.log.CheckpointHeight() {
		return
	}
	if leadership != nil {
		if node.voters.isJoint() || leadership.uncheckpointedBytes > maxSharedBytes || node.now < leadership.sharingResumeTime {
			return
		}
		leadership.sharedHeight = signatures[0].height
	}
	state.lastSent = EntryID{term, signatures[0].height}
	for _, voter := range node.voters.incoming {
		if voter.ID != node.config.Self && voter.ID != node.election.leader {
			node.sendShare(voter.ID, signatures)
		}
	}
	node.collectShare(node.config.Self, signatures)
}

func (node *Node) sendShare(destination proof.NodeID, signatures []headSignature) {
	node.environment.Send(destination, &signatureShare{node.hardState.Term, node.shares.nonce, node.shares.peerNonces[destination], signatures})
}

func (share *signatureShare) deliver(node *Node, sender proof.NodeID) {
	node.shares.peerNonces[sender] = share.nonce
	switch {
	case len(share.signatures) == 0 || node.raft == nil || share.term != node.hardState.Term:
	case share.echoedNonce != node.shares.nonce:
		node.sendShare(sender, nil)
	default:
		node.collectShare(sender, share.signatures)
	}
}

// invalidateShares precedes each answer to a recovering node.
func (node *Node) invalidateShares(recovering proof.NodeID, incarnation uint64) {
	if state := &node.shares; state.recoveries[recovering] != incarnation {
		state.recoveries[recovering], state.nonce = incarnation, state.nonce+1
		clear(state.batches[:])
	}
}

// collectShare records signatures of the current term at a follower, and forms the newest checkpoint that they complete.
func (node *Node) collectShare(signer proof.NodeID, signatures []headSignature) {
	state, leader := &node.shares, node.election.leader
	if node.leadership != nil || leader == 0 {
		return
	}
	if state.term != node.hardState.Term {
		state.term = node.hardState.Term
		clear(state.batches[:])
	}
	for _, signed := range signatures {
		batch := &state.batches[signed.height%proof.Height(len(state.batches))]
		if signed.height <= node.log.CheckpointHeight() {
			continue
		} else if batch.height != signed.height {
			*batch = uncheckpointedBatch{height: signed.height}
		}
		batch.addSignature(signer, signed.signature, signer == leader)
		if !batch.isSignedBy(leader) || !node.containsEntry(EntryID{state.term, batch.height}) {
			continue
		}
		// The leader's signature comes first, so the checkpoint has it unless it was invalid.
		if checkpoint := node.assembleCheckpoint(batch); checkpoint != nil && batch.isSignedBy(leader) {
			stopOnError(node.log.SetCheckpoint(checkpoint))
		}
	}
}

// canFollowersFormCheckpoint reports whether the leader's checkpoint needs no message of its own.
func (node *Node) canFollowersFormCheckpoint() bool {
	return node.leadership.sharedHeight >= node.log.CheckpointHeight() && !slices.ContainsFunc(node.voters.incoming, func(voter proof.Node) bool {
		return voter.ID != node.config.Self && node.shares.peerNonces[voter.ID] == 0 && node.isActive(voter.ID)
	})
}
