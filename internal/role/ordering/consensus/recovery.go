package consensus

import (
	"fmt"
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

const (
	maxFetchBytes   = 4 << 20
	maxFetchBatches = 2048
	fetchTimeout    = time.Second
	// reportTimeout is how long a recovering node counts on a peer after its last report.
	reportTimeout = 500 * time.Millisecond
)

// recoveryState belongs to a node whose disk may be an old copy, so that it may have forgotten votes
// and acknowledgements. It copies checkpointed batches from its peers, and stays out of Raft until:
//
//  1. It holds a checkpoint over a fence: a batch that a leader appended after this node started, and
//     that a majority without this node therefore acknowledged. No forgotten vote can then complete an
//     election in a later term, and the log holds all that the node ever acknowledged to that leader.
//  2. Or there is no leader and all other voters have answered a status query. It resumes above their terms,
//     and votes only for a log as new as the newest that they reported.
//
// A node whose disk matches its HighWaterMark skips recovery. journal/ordering-restart-rule.md has the argument.
type recoveryState struct {
	fence              EntryID
	leaderPresentUntil time.Duration
	// fetchedHeight is the height up to which the log equals a peer's checkpointed batches.
	fetchedHeight proof.Height
	// fetchSource is the peer that has until fetchDeadline to answer.
	fetchSource   proof.NodeID
	fetchDeadline time.Duration
}

// isDiskCurrent reports whether the disk holds every promise in mark. The disk may be ahead, because
// the mark is stored after each sync.
func (node *Node) isDiskCurrent(mark HighWaterMark) bool {
	state, last := node.hardState, node.getLastEntry()
	holdsVote := state.Term > mark.Term || state.Term == mark.Term && (mark.Vote == 0 || state.Vote == mark.Vote)
	isReplacedByLeader := last.Term > mark.Last.Term && last.Term >= mark.Term
	return holdsVote && (isReplacedByLeader || node.containsEntry(mark.Last))
}

// raiseTerm moves a node without a Raft state machine to a term that already has a leader.
func (node *Node) raiseTerm(term uint64) {
	if state := node.hardState; term > state.Term || term == state.Term && term > 0 && state.Vote == 0 {
		node.setHardState(HardState{Term: term, Vote: node.config.Self})
	}
}

func (node *Node) endRecovery(reason string) {
	node.logger.Info("taking part in consensus", "reason", reason, "term", node.hardState.Term, "height", node.getLastEntry().Height)
	node.syncer.hasUnsyncedWrites = true
	node.startRaft()
	node.scheduleCampaign()
}

func (node *Node) advanceRecovery() time.Duration {
	if node.raft != nil {
		return noDeadline
	}
	recovery := &node.recovery
	if fence := recovery.fence; fence.Height > 0 && fence.Height <= node.log.CheckpointHeight() && node.containsEntry(fence) {
		node.endRecovery("a majority without this node signed a new batch")
		return noDeadline
	}
	// Resuming after a status query deposes the leader, so the node prefers the fence while there is one.
	sources := node.listFetchSources()
	term, newest, isComplete := node.summarizeReports()
	if isComplete && len(sources) == 0 && node.now >= recovery.leaderPresentUntil && !node.isInOldEpoch() {
		node.setHardState(HardState{Term: max(term, node.hardState.getLastVotingTerm()) + 1})
		node.setVoteFloor(newest)
		node.endRecovery("all other voters have answered")
		return noDeadline
	}
	if len(sources) > 0 && node.now >= recovery.fetchDeadline {
		recovery.fetchSource, recovery.fetchDeadline = sources[node.config.Random.IntN(len(sources))], node.now+fetchTimeout
		node.environment.Send(recovery.fetchSource, fetchRequest{max(recovery.fetchedHeight, node.log.CheckpointHeight()), node.getLastEntry()})
	}
	return node.now + queryInterval
}

// assignFence returns the fence of a recovering node, and has the leader append it if necessary.
func (node *Node) assignFence(recovering proof.NodeID, incarnation uint64) EntryID {
	follower := node.leadership.getFollower(recovering)
	if follower.fencedIncarnation != incarnation {
		follower.fencedIncarnation, follower.fenceHeight = incarnation, node.getLastEntry().Height+1
		follower.activeUntil = 0
		node.leadership.fenceHeight = follower.fenceHeight
		// This pauses the appends to it, which it would discard.
		node.raft.ReportUnreachable(uint64(recovering))
	}
	return EntryID{node.hardState.Term, follower.fenceHeight}
}

func (node *Node) recordFence(fence EntryID) {
	if recovery := &node.recovery; fence.Term >= recovery.fence.Term {
		recovery.fence, recovery.leaderPresentUntil = fence, node.now+reportTimeout
	}
}

// isInOldEpoch reports whether the log lacks a fork recovery that Config.Membership includes.
func (node *Node) isInOldEpoch() bool {
	return node.getMembership().Epoch < node.config.Membership.Epoch
}

// listFetchSources returns the peers with a newer checkpoint. It spares the leader if it can.
func (node *Node) listFetchSources() []proof.NodeID {
	var followers, leaders []proof.NodeID
	for _, peer := range node.voters.peers {
		switch answer := node.statusQuery.reports[peer.ID]; {
		case answer == nil || answer.checkpointHeight <= node.log.CheckpointHeight() || node.now >= answer.receivedAt+reportTimeout:
		case answer.fence == EntryID{}:
			followers = append(followers, peer.ID)
		default:
			leaders = append(leaders, peer.ID)
		}
	}
	if len(followers) > 0 {
		return followers
	}
	return leaders
}

func (request fetchRequest) deliver(node *Node, sender proof.NodeID) {
	checkpoint := node.log.Checkpoint()
	if checkpoint == nil {
		return
	}
	commonHeight := request.verifiedHeight
	// An unreadable header, which can be archived, only makes the reply start earlier.
	if header, err := node.config.CatchUpReader.ReadHeader(min(max(request.last.Height, 1), node.getLastEntry().Height)); err == nil && (EntryID{header.Term, header.Height}) == request.last {
		commonHeight = request.last.Height
	}
	batches, err := readEncodedBatches(node.config.CatchUpReader, min(commonHeight, checkpoint.Height)+1, min(commonHeight+maxFetchBatches, checkpoint.Height), maxFetchBytes)
	if err != nil {
		node.logger.Warn("cannot serve batches to a recovering node", "peer_id", sender, "error", err)
		return
	}
	node.environment.Send(sender, &fetchResponse{checkpoint, batchList{encodedBatches: batches}})
}

// deliver also uses a response that arrives after its timeout, so a slow link still makes progress.
func (response *fetchResponse) deliver(node *Node, sender proof.NodeID) {
	if node.raft != nil || !node.canStoreBatches(response.batches) {
		return
	}
	recovery := &node.recovery
	previousProgress := recovery.fetchedHeight + node.log.CheckpointHeight()
	if err := node.storeFetchedBatches(response.batches); err != nil {
		node.logger.Warn("refused fetched batches", "sender_id", sender, "error", err)
		recovery.fetchedHeight = 0
		return
	}
	node.offerCheckpoint(response.checkpoint)
	if sender == recovery.fetchSource && recovery.fetchedHeight+node.log.CheckpointHeight() > previousProgress {
		recovery.fetchDeadline = node.now
	}
}

// storeFetchedBatches keeps every local batch that does not conflict with batches: if the disk is
// current, the node may have acknowledged it.
func (node *Node) storeFetchedBatches(batches []*proof.Batch) error {
	if len(batches) == 0 {
		return nil
	}
	firstHeight, last := batches[0].Header.Height, &batches[len(batches)-1].Header
	if localHeight := node.getLastEntry().Height; firstHeight == 0 || firstHeight > localHeight+1 {
		return fmt.Errorf("the batches start at height=%d, but the log ends at height=%d", firstHeight, localHeight)
	}
	if err := node.validateSuccessors(firstHeight-1, batches); err != nil {
		return err
	}
	for _, batch := range batches {
		if local := node.getLastEntry(); batch.Header.Height <= local.Height {
			if readHeader(node.log, batch.Header.Height) == batch.Header {
				continue
			}
			// Only a later leader replaces batches. Leaving their term keeps a dishonest peer from obtaining
			// this node's signature on a second chain in it.
			node.raiseTerm(local.Term + 1)
		}
		node.storeBatch(batch)
	}
	node.raiseTerm(last.Term)
	node.recovery.fetchedHeight = max(node.recovery.fetchedHeight, last.Height)
	return nil
}
