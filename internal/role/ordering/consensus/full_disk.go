package consensus

import (
	"github.com/vinterhall/vinterdb/internal/storage/diskspace"
	"github.com/vinterhall/vinterdb/proof"
)

// offerOfFullNode is the offered round trip of a node whose disk is full. The previous release reads it as no offer.
const offerOfFullNode = -1

// A log stops taking transactions before its disks run out, while a majority can still store the batches in flight and
// the empty ones that elections need. So the leader keeps confirming the ledger, and party nodes stay fresh.

func (node *Node) isDiskFull() bool { return node.environment.ReadDiskLevel() >= diskspace.Full }

// isLogFull reports whether a leader must refuse transactions: its own disk is full, or every running majority has a full one.
func (node *Node) isLogFull() bool {
	if node.leadership == nil {
		return false
	}
	fullCount, usableCount := 0, 0
	for _, voter := range node.voters.incoming {
		if peer, found := node.findRecentSample(voter.ID); found && peer.sample.offeredRoundTrip == offerOfFullNode {
			fullCount++
		} else if node.isActive(voter.ID) {
			usableCount++
		}
	}
	return node.isDiskFull() || fullCount > 0 && usableCount < node.getMembership().Majority()
}

// hasSpaceFor lets a full log take empty submissions for a while. An origin needs one to learn that its earlier ones are lost.
func (node *Node) hasSpaceFor(submission *proof.Submission) bool {
	return !node.isLogFull() || len(submission.Transactions) == 0 && node.environment.ReadDiskLevel() < diskspace.FetchingStopped
}

// canStoreBatches reports whether a node that does not lead may append batches.
func (node *Node) canStoreBatches(batches []*proof.Batch) bool {
	if node.environment.ReadDiskLevel() < diskspace.FetchingStopped {
		return true
	}
	for _, batch := range batches {
		if len(batch.Submissions) > 0 {
			return false
		}
	}
	return true
}

// handOverIfFull transfers the leadership to a follower with space.
func (node *Node) handOverIfFull() {
	if !node.isDiskFull() || !node.acceptsRequests() {
		return
	}
	if successors := node.listSuccessors(); len(successors) > 0 && node.handovers.addAttempt(node.now, node.hardState.Term, 0) {
		node.transferLeadership(successors[0])
	}
}
