package consensus

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

// formatStopDelay is how long a node keeps distributing the checkpoint that activates a format version
// which it does not support.
const formatStopDelay = 2 * time.Second

// maxFollowerLag is how long a follower may take to reach an announced checkpoint and still count as caught up.
const maxFollowerLag = 2 * time.Second

// checkpointState is every node's part in checkpoints. The leader's part is in leadership.
type checkpointState struct {
	// lastSignature is this node's newest one. It belongs to signedTerm.
	lastSignature headSignature
	signedTerm    uint64
	// forgottenHeight bounds what the node may have signed before Raft started.
	forgottenHeight proof.Height
	// heartbeatTime is the leader's clock in the last heartbeat, which belongs to heartbeatTerm.
	heartbeatTerm, heartbeatTime uint64
	// pending is an unverified checkpoint that the log has not reached. It is not replaced by newer
	// ones, or a node that lags under constant load would never reach any.
	pending *proof.Checkpoint
	// announcedHeight is that of the last checkpoint received. Batches up to it need no signature.
	announcedHeight proof.Height
	// pendingSince is when pending arrived. The log counts as caught up until caughtUpUntil.
	pendingSince, caughtUpUntil time.Duration
	stopDeadline                time.Duration
}

// uncheckpointedBatch collects the signatures for one batch.
type uncheckpointedBatch struct {
	height     proof.Height
	size       int
	appendTime time.Duration
	signatures []proof.NodeSignature
}

func (batch *uncheckpointedBatch) isSignedBy(signer proof.NodeID) bool {
	return slices.ContainsFunc(batch.signatures, func(known proof.NodeSignature) bool { return known.Node == signer })
}

// addSignature ignores a second signature of signer. assembleCheckpoint takes the signatures in order.
func (batch *uncheckpointedBatch) addSignature(signer proof.NodeID, signature proof.Signature, isFirst bool) {
	index := len(batch.signatures)
	if isFirst {
		index = 0
	}
	if !batch.isSignedBy(signer) {
		batch.signatures = slices.Insert(batch.signatures, index, proof.NodeSignature{Node: signer, Signature: signature})
	}
}

func (node *Node) getLogHead(height proof.Height) proof.LogHead {
	header := readHeader(node.log, height)
	return proof.LogHead{Epoch: header.Epoch, Term: header.Term, Height: height, Root: getOrStop(node.log.RootAt(height))}
}

func (node *Node) hasCheckpointInTerm() bool {
	checkpoint := node.log.Checkpoint()
	return checkpoint != nil && checkpoint.Term == node.hardState.Term
}

// signAcknowledged returns the signatures for an acknowledgement, in term, of the durable batches up
// to height. It signs every batch of the current term, because nodes sync different groups of batches
// and a checkpoint needs a common one. It signs no batch of an earlier term, because a majority
// holding such a batch does not make it final. Without a new batch it repeats the last signature, so
// Raft's retransmissions also retransmit signatures.
func (node *Node) signAcknowledged(term uint64, height proof.Height) (signatures []headSignature) {
	state := &node.checkpoints
	if term != node.hardState.Term {
		return nil
	}
	if state.signedTerm != term {
		state.signedTerm, state.lastSignature = term, headSignature{}
	}
	finalHeight := node.log.CheckpointHeight()
	if node.leadership == nil {
		// The leader may still need signatures below a checkpoint that this node has formed.
		finalHeight = max(finalHeight, maxUncheckpointedBatches) - maxUncheckpointedBatches
	}
	finalHeight = max(finalHeight, state.announcedHeight)
	for next := height; next > max(state.lastSignature.height, finalHeight); next-- {
		head, membership := node.getLogHead(next), node.log.Membership().At(next)
		if head.Term != term {
			break
		}
		if containsNode(membership.LogNodes, node.config.Self) {
			signed := head.Sign(membership.GetSigningID(), node.config.Self, node.config.PrivateKey)
			signatures = append(signatures, headSignature{next, signed.Signature})
		}
	}
	if len(signatures) > 0 {
		state.lastSignature = signatures[0]
	} else if state.lastSignature.height > finalHeight {
		signatures = []headSignature{state.lastSignature}
	}
	return signatures
}

// collectSignatures records an acknowledgement's signatures and forms the newest possible checkpoint.
func (node *Node) collectSignatures(signer proof.NodeID, signatures []headSignature) {
	batches := node.leadership.uncheckpointed
	if len(batches) == 0 {
		return
	}
	for _, signed := range signatures {
		if signed.height < batches[0].height || signed.height > batches[len(batches)-1].height {
			continue
		}
		batches[signed.height-batches[0].height].addSignature(signer, signed.signature, false)
	}
	// While a log node is being replaced, one majority signs a batch but Raft needs both to commit it.
	commitHeight := proof.Height(node.raft.BasicStatus().GetCommit())
	for index := len(batches) - 1; index >= 0; index-- {
		if batches[index].height > commitHeight {
			continue
		}
		if checkpoint := node.assembleCheckpoint(&batches[index]); checkpoint != nil {
			node.completeBatches(index+1, checkpoint)
			return
		}
	}
}

// assembleCheckpoint returns a checkpoint with exactly a majority of valid signatures, or nil.
func (node *Node) assembleCheckpoint(batch *uncheckpointedBatch) *proof.Checkpoint {
	membership := node.log.Membership().At(batch.height)
	majority := membership.Majority()
	if len(batch.signatures) < majority {
		return nil
	}
	head := node.getLogHead(batch.height)
	for validCount := 0; len(batch.signatures) >= majority; {
		if validCount == majority {
			return new(proof.NewCheckpoint(head, batch.signatures[:majority]))
		}
		signature := batch.signatures[validCount]
		if signature.Node == node.config.Self || signature.IsPortable(membership) && head.VerifySignature(membership, signature) == nil {
			validCount++
			continue
		}
		node.logger.Warn("a log node signed a different root", "signer_id", signature.Node, "height", head.Height, "expected_root", head.Root)
		batch.signatures = slices.Delete(batch.signatures, validCount, validCount+1)
	}
	return nil
}

// completeBatches publishes checkpoint, which covers the first batchCount uncheckpointed batches.
func (node *Node) completeBatches(batchCount int, checkpoint *proof.Checkpoint) {
	leadership := node.leadership
	isFirstInTerm := !node.hasCheckpointInTerm()
	stopOnError(node.log.SetCheckpoint(checkpoint))
	if node.now-leadership.uncheckpointed[0].appendTime >= maxSharedDelay {
		leadership.sharingResumeTime = node.now + slowCheckpointMemory
	}
	for _, batch := range leadership.uncheckpointed[:batchCount] {
		leadership.uncheckpointedBytes -= batch.size
	}
	leadership.uncheckpointed = slices.Delete(leadership.uncheckpointed, 0, batchCount)
	leadership.progressDeadline = node.now + checkpointTimeout
	if isFirstInTerm {
		node.requestConfirmation()
	}
	node.publishHeartbeats()
}

// selectCheckpointToSend returns the leader's checkpoint once per follower, and with each heartbeat.
func (node *Node) selectCheckpointToSend(destination proof.NodeID, isHeartbeat bool) *proof.Checkpoint {
	checkpoint := node.log.Checkpoint()
	if node.leadership == nil || checkpoint == nil {
		return nil
	}
	follower := node.leadership.getFollower(destination)
	if follower.sentCheckpointHeight == checkpoint.Height && !isHeartbeat {
		return nil
	}
	follower.sentCheckpointHeight = checkpoint.Height
	return checkpoint
}

// offerCheckpoint stores received, which may be nil, or an earlier one that the log has now reached.
func (node *Node) offerCheckpoint(received *proof.Checkpoint) {
	state := &node.checkpoints
	lastHeight := node.getLastEntry().Height
	if received != nil {
		state.announcedHeight = received.Height
		if state.pending == nil || received.Height <= lastHeight {
			state.pending, state.pendingSince = received, node.now
		}
	}
	checkpoint := state.pending
	if checkpoint == nil || checkpoint.Height > lastHeight {
		return
	}
	state.pending = nil
	isKnown := checkpoint.Height <= node.log.CheckpointHeight()
	if !isKnown && !node.containsEntry(EntryID{checkpoint.Term, checkpoint.Height}) {
		return
	}
	if state.caughtUpUntil = state.pendingSince + maxFollowerLag; isKnown {
		return
	}
	if err := checkpoint.Verify(node.log.Membership().At(checkpoint.Height)); err != nil {
		node.logger.Warn("refused a checkpoint", "error", err)
		return
	}
	if head := node.getLogHead(checkpoint.Height); head != checkpoint.LogHead {
		stopOnError(fmt.Errorf("%w: the checkpoint at height=%d has root=%s, the local log has root=%s",
			ErrInconsistent, checkpoint.Height, checkpoint.Root, head.Root))
	}
	stopOnError(node.log.SetCheckpoint(checkpoint))
}

// checkFormatVersion returns an error if this release cannot build or read the batch at height.
func (node *Node) checkFormatVersion(height proof.Height) error {
	if version := node.log.Membership().At(height).FormatVersion; version > proof.FormatVersion {
		return proof.CheckVersion(fmt.Sprintf("the ledger from height=%d", height), version)
	}
	return nil
}

func (node *Node) enforceFormatVersion() time.Duration {
	state := &node.checkpoints
	if err := node.checkFormatVersion(node.log.CheckpointHeight() + 1); err != nil {
		state.stopDeadline = min(state.stopDeadline, node.now+formatStopDelay)
		if node.now >= state.stopDeadline {
			stopOnError(err)
		}
	}
	return state.stopDeadline
}

// HandleDecodeError processes an error of DecodeMessage. A batch in a format that the log has activated
// stops the node, which can no longer receive the checkpoint for enforceFormatVersion.
func (node *Node) HandleDecodeError(err error) {
	node.handleInput(func() {
		if errors.Is(err, proof.ErrUnsupportedVersion) {
			stopOnError(node.checkFormatVersion(node.getLastEntry().Height + 1))
		}
	})
}
