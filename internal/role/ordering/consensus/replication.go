package consensus

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vinterhall/vinterdb/proof"
)

// ErrInconsistent is wrapped by the error of a node whose log contradicts what the others know.
// The caller must discard the stored HighWaterMark, so that the next start goes through recovery.
var ErrInconsistent = errors.New("this node's log contradicts the other log nodes")

const maxMessagesAwaitingSync = 4096

// syncState pipelines disk syncs: one runs while the writes for the next accumulate.
type syncState struct {
	hasUnsyncedWrites bool
	isRunning         bool
	// afterRunning and afterNext hold the messages that wait for the running sync and the next one.
	afterRunning, afterNext []*raftpb.Message
}

// processRaftOutput performs everything that the Raft library has asked for.
func (node *Node) processRaftOutput() {
	for node.raft != nil && node.raft.HasReady() {
		ready := node.raft.Ready()
		if !raft.IsEmptyHardState(ready.HardState) {
			node.setHardState(HardState{ready.GetTerm(), proof.NodeID(ready.GetVote())})
		}
		if ready.SoftState != nil {
			node.handleRoleChange(*ready.SoftState)
		}
		for _, entry := range ready.Entries {
			node.storeBatch(node.findEntryBatch(entry))
		}
		for _, message := range ready.Messages {
			node.routeRaftOutput(message)
		}
		for _, confirmation := range ready.ReadStates {
			node.recordConfirmation(confirmation)
		}
	}
	node.stagedBatches = nil
}

// findEntryBatch returns the decoded form of a new entry.
func (node *Node) findEntryBatch(entry *raftpb.Entry) *proof.Batch {
	if len(entry.Data) == 0 {
		// The library starts each term with an entry without data, which becomes an empty batch.
		return node.buildBatch(nil, nil)
	}
	return node.stagedBatches[proof.Height(entry.GetIndex())-node.stagedBatches[0].Header.Height]
}

// storeBatch appends batch, which replaces all batches at or above its height.
func (node *Node) storeBatch(batch *proof.Batch) {
	height := batch.Header.Height
	if checkpointHeight := node.log.CheckpointHeight(); height <= checkpointHeight {
		stopOnError(fmt.Errorf("%w: received a different batch at height=%d, below the checkpoint at height=%d",
			ErrInconsistent, height, checkpointHeight))
	}
	replacesBatches := height <= node.getLastEntry().Height
	if replacesBatches {
		stopOnError(node.log.TruncateAfter(height - 1))
	}
	stopOnError(node.log.Append(batch))
	node.syncer.hasUnsyncedWrites = true
	node.sampleClocksFrequently()
	if replacesBatches || batch.ConfigChange != nil || node.voters.isJoint() {
		node.updateVoters()
	}
	node.setVoteFloor(node.election.voteFloor)
}

func (node *Node) setHardState(state HardState) {
	if state != node.hardState {
		node.postponeElection(state.Term > node.hardState.Term)
		node.hardState, node.syncer.hasUnsyncedWrites = state, true
	}
}

func (node *Node) routeRaftOutput(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgStorageAppend, raftpb.MsgStorageApply:
		for _, response := range message.Responses {
			if raft.IsLocalMsgTarget(response.GetFrom()) {
				// This only tells the library that it can read the entries from the Log. Votes and
				// acknowledgements, including its own, are separate responses.
				node.releaseMessage(response)
			} else {
				node.releaseAfterSync(response)
			}
		}
	case raftpb.MsgHeartbeat:
		// Once the leader confirms its quorum at each tick, the library's periodic heartbeat, which has
		// no context, would only double the idle traffic.
		if len(message.Context) > 0 || !node.hasCheckpointInTerm() {
			node.releaseMessage(message)
		}
	case raftpb.MsgApp:
		// The batch that ends a joint configuration must not reach the removed node. It could then have
		// the newest log without being able to campaign, and no candidate would meet a vote floor.
		destination := proof.NodeID(message.GetTo())
		if containsNode(node.voters.outgoing, destination) || containsNode(node.voters.incoming, destination) && !node.deferAnnouncement(message) {
			node.releaseMessage(message)
		}
	case raftpb.MsgVote:
		// Recovery relies on a candidate's disk holding every term in which it can have received votes.
		node.releaseAfterSync(message)
	default:
		node.releaseMessage(message)
	}
}

func (node *Node) releaseAfterSync(message *raftpb.Message) {
	switch syncer := &node.syncer; {
	case len(syncer.afterRunning)+len(syncer.afterNext) >= maxMessagesAwaitingSync:
		// The disk has stalled. Raft tolerates lost messages.
	case syncer.hasUnsyncedWrites:
		syncer.afterNext = append(syncer.afterNext, message)
	case syncer.isRunning:
		syncer.afterRunning = append(syncer.afterRunning, message)
	default:
		node.releaseMessage(message)
	}
}

func (node *Node) startSync() {
	syncer := &node.syncer
	if syncer.hasUnsyncedWrites && !syncer.isRunning {
		*syncer = syncState{isRunning: true, afterRunning: syncer.afterNext}
		node.environment.StartSync(HighWaterMark{node.hardState, node.getLastEntry(), node.election.voteFloor}, node.raft != nil)
	}
}

// CompleteSync reports the success of the last Environment.StartSync.
func (node *Node) CompleteSync() {
	node.handleInput(func() {
		messages := node.syncer.afterRunning
		node.syncer.isRunning, node.syncer.afterRunning = false, nil
		for _, message := range messages {
			node.releaseMessage(message)
			node.processRaftOutput()
		}
	})
}

// releaseMessage puts message in its envelope and delivers it to this node or to a peer.
func (node *Node) releaseMessage(message *raftpb.Message) {
	var signatures []headSignature
	if message.GetType() == raftpb.MsgAppResp && !message.GetReject() {
		signatures = node.signAcknowledged(message.GetTerm(), proof.Height(message.GetIndex()))
	}
	destination := proof.NodeID(message.GetTo())
	if destination == node.config.Self {
		node.shareSignatures(signatures)
		node.stepRaft(message, signatures)
		return
	}
	envelope := &RaftMessage{
		Type: message.GetType(), Term: message.GetTerm(), LogTerm: message.GetLogTerm(), Index: message.GetIndex(),
		Commit: message.GetCommit(), RejectHint: message.GetRejectHint(), Reject: message.GetReject(), Context: message.Context,
		epoch: node.getMembership().Epoch, signatures: signatures,
		checkpoint: node.selectCheckpointToSend(destination, message.GetType() == raftpb.MsgHeartbeat),
	}
	node.addSigningReport(envelope)
	if envelope.Type == raftpb.MsgVote || envelope.Type == raftpb.MsgPreVote {
		envelope.unconfirmedTime = node.getUnconfirmedTime()
	}
	for _, entry := range message.Entries {
		encoded := entry.Data
		if len(encoded) == 0 {
			encoded = getOrStop(node.log.ReadEncodedBatch(proof.Height(entry.GetIndex())))
		}
		envelope.encodedBatches = append(envelope.encodedBatches, encoded)
	}
	node.environment.Send(destination, envelope)
	node.shareSignatures(signatures)
}

func (node *Node) stepRaft(message *raftpb.Message, signatures []headSignature) {
	if err := node.raft.Step(message); errors.Is(err, raft.ErrStepPeerNotFound) {
		return
	} else if err != nil {
		stopOnError(fmt.Errorf("process %s from node=%d: %w", message.GetType(), message.GetFrom(), err))
	}
	if node.leadership != nil && message.GetType() == raftpb.MsgAppResp && message.GetTerm() == node.hardState.Term {
		node.collectSignatures(proof.NodeID(message.GetFrom()), signatures)
	}
}

func (message *RaftMessage) deliver(node *Node, sender proof.NodeID) {
	if node.raft == nil || message.epoch != node.getMembership().Epoch || !node.admitsRaftMessage(sender, message) || !node.canStoreBatches(message.batches) {
		return
	}
	if err := node.validateAppend(message); err != nil {
		node.ignoreLeader(sender, err)
		return
	}
	if message.Type == raftpb.MsgPreVote {
		node.yieldToCandidate(sender, message)
	}
	node.takeSigningReport(sender, message)
	unwrapped := &raftpb.Message{
		Type: &message.Type, From: new(uint64(sender)), To: new(uint64(node.config.Self)),
		Term: &message.Term, LogTerm: &message.LogTerm, Index: &message.Index, Commit: &message.Commit,
		RejectHint: &message.RejectHint, Reject: &message.Reject, Context: message.Context,
	}
	for _, batch := range message.batches {
		unwrapped.Entries = append(unwrapped.Entries, newRaftEntry(batch.Header, batch.EncodeWithContents()))
	}
	node.stagedBatches = message.batches
	node.stepRaft(unwrapped, message.signatures)
	node.processRaftOutput()
	if message.Term == node.hardState.Term {
		node.recordContact(sender, message.Type)
	}
	// The disk works while the checkpoint's signatures are verified.
	node.startSync()
	node.offerCheckpoint(message.checkpoint)
}

// validateAppend checks the batches of message, if Raft would append them.
func (node *Node) validateAppend(message *RaftMessage) error {
	previous := EntryID{message.LogTerm, proof.Height(message.Index)}
	if len(message.batches) == 0 || message.Term < node.hardState.Term || !node.containsEntry(previous) {
		return nil
	}
	last := &message.batches[len(message.batches)-1].Header
	if last.Term > message.Term {
		return fmt.Errorf("batch at height=%d has term=%d, above the leader's term=%d", last.Height, last.Term, message.Term)
	}
	for _, batch := range message.batches {
		// The leader may have deleted or lost the payloads of a batch that a majority has already stored.
		if header := &batch.Header; header.Term == message.Term && header.Height > proof.Height(message.Commit) && !batch.HasAllPayloads() {
			return fmt.Errorf("the uncommitted batch at height=%d lacks the content of a payload", header.Height)
		}
	}
	if err := node.validateReplacement(message); err != nil {
		return err
	}
	if err := node.validateTimestamps(previous.Height, message.batches, proof.Height(message.Commit)); err != nil {
		return err
	}
	return node.validateSuccessors(previous.Height, message.batches)
}

// validateReplacement refuses two appends that no honest leader sends and that Raft, which compares only
// terms, would accept: another batch for a known term and height, and the removal of batches of the leader's
// own term. This node may have signed those, and signatures on two chains in one term are evidence against it.
func (node *Node) validateReplacement(message *RaftMessage) error {
	last := node.getLastEntry()
	for _, batch := range message.batches {
		if batch.Header.Height > last.Height {
			break
		}
		stored := readHeader(node.log, batch.Header.Height)
		if stored == batch.Header {
			continue
		}
		if stored.Term == batch.Header.Term || last.Term == message.Term {
			return fmt.Errorf("the leader of term=%d replaces the batch at height=%d of term=%d, in a log that ends in term=%d",
				message.Term, stored.Height, stored.Term, last.Term)
		}
		break
	}
	return nil
}

// validateSuccessors checks that batches form a valid continuation of the log up to height.
func (node *Node) validateSuccessors(height proof.Height, batches []*proof.Batch) (err error) {
	previous := new(readHeader(node.log, height))
	history := node.log.Membership().TruncateAfter(height)
	for _, batch := range batches {
		if err := errors.Join(batch.Header.VerifyLink(history.Latest(), previous), batch.CheckLimits(history.Latest().Limits)); err != nil {
			return err
		}
		if history, err = history.Apply(batch.Header.Height, batch.ConfigChange); err != nil {
			return err
		}
		previous = &batch.Header
	}
	return nil
}
