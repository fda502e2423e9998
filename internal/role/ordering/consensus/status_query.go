package consensus

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

const queryInterval = 100 * time.Millisecond

// peerStatusQuery collects the reports of the other nodes. A node queries them while it recovers, and while it
// has no leader: its log may then lack the batch that added the current leader.
//
// Whenever a report shows a new incarnation, a new round starts. All reports of one round thus come
// from processes that were running together at its start. One round would not do: a batch could move
// from a node that has yet to answer to one that has answered, before the former loses its disk.
type peerStatusQuery struct {
	nextQuery time.Duration
	round     uint64
	// reports holds the last report of each node, which may belong to an earlier round.
	reports map[proof.NodeID]*receivedReport
	// excluded are the voters that the operator has declared gone for good.
	excluded []proof.Node
}

type receivedReport struct {
	*report
	receivedAt time.Duration
}

func newPeerStatusQuery() peerStatusQuery {
	return peerStatusQuery{reports: map[proof.NodeID]*receivedReport{}}
}

func (node *Node) advanceStatusQuery() time.Duration {
	statusQuery := &node.statusQuery
	if node.election.leader != 0 {
		if len(statusQuery.reports) > 0 && node.hasCheckpointInTerm() {
			clear(statusQuery.reports)
			statusQuery.excluded = nil
			node.updatePeers()
		}
		return noDeadline
	}
	if node.now >= statusQuery.nextQuery {
		statusQuery.nextQuery = node.now + queryInterval
		node.broadcast(query{node.incarnation, statusQuery.round, node.raft == nil})
	}
	return statusQuery.nextQuery
}

func (request query) deliver(node *Node, sender proof.NodeID) {
	answer := &report{
		query: request, incarnation: node.incarnation, epoch: node.getMembership().Epoch, term: node.hardState.getLastVotingTerm(),
		last: node.getLastEntry(), checkpointHeight: node.log.CheckpointHeight(), voters: node.voters.listAll(),
	}
	if node.leadership != nil && request.isRecovering {
		answer.fence = node.assignFence(sender, request.incarnation)
	}
	if request.isRecovering {
		node.invalidateShares(sender, request.incarnation)
	}
	node.sendClockSample(sender)
	node.environment.Send(sender, answer)
}

func (answer *report) deliver(node *Node, sender proof.NodeID) {
	statusQuery := &node.statusQuery
	if answer.query.incarnation != node.incarnation || answer.epoch < max(node.getMembership().Epoch, node.config.Membership.Epoch) {
		return
	}
	previous := statusQuery.reports[sender]
	if previous != nil && answer.query.round < previous.query.round {
		return
	}
	if previous == nil || previous.incarnation != answer.incarnation {
		statusQuery.round++
		statusQuery.nextQuery = node.now
	}
	statusQuery.reports[sender] = &receivedReport{answer, node.now}
	node.updatePeers()
	if answer.fence != (EntryID{}) {
		node.recordFence(answer.fence)
	}
	node.refreshVoteFloor()
}

// listReportedVoters returns the voters of each reported log that is not behind the local checkpoint.
func (node *Node) listReportedVoters() (voters []proof.Node) {
	for _, sender := range slices.Sorted(maps.Keys(node.statusQuery.reports)) {
		if answer := node.statusQuery.reports[sender]; !answer.last.isOlderThan(node.getCheckpointEntry()) {
			voters = mergeNodes(voters, answer.voters)
		}
	}
	return voters
}

func (node *Node) getCheckpointEntry() EntryID {
	if checkpoint := node.log.Checkpoint(); checkpoint != nil {
		return EntryID{checkpoint.Term, checkpoint.Height}
	}
	return EntryID{}
}

// ListQueriedVoters returns the nodes whose reports make a status query complete.
func (node *Node) ListQueriedVoters() []proof.Node {
	return slices.DeleteFunc(mergeNodes(node.voters.listAll(), node.listReportedVoters()), func(voter proof.Node) bool {
		return voter.ID == node.config.Self || containsNode(node.statusQuery.excluded, voter.ID)
	})
}

// ListAwaitedVoters returns the names of the voters that have not answered the current query round.
func (node *Node) ListAwaitedVoters() (names []string) {
	for _, voter := range node.ListQueriedVoters() {
		if answer := node.statusQuery.reports[voter.ID]; answer == nil || answer.query.round != node.statusQuery.round {
			names = append(names, voter.Name)
		}
	}
	return names
}

// summarizeReports returns the highest term and the newest log of the other voters, if all have answered.
func (node *Node) summarizeReports() (term uint64, newest EntryID, isComplete bool) {
	if len(node.ListAwaitedVoters()) > 0 {
		return 0, EntryID{}, false
	}
	for _, voter := range node.ListQueriedVoters() {
		answer := node.statusQuery.reports[voter.ID]
		term = max(term, answer.term)
		if newest.isOlderThan(answer.last) {
			newest = answer.last
		}
	}
	return term, newest, true
}

// refreshVoteFloor lowers the floor if a later complete status query allows it. The newest log may have
// ended in unsynced batches that a power loss has since removed, and then no candidate would qualify.
func (node *Node) refreshVoteFloor() {
	if floor := node.election.voteFloor; floor != (EntryID{}) {
		if _, newest, isComplete := node.summarizeReports(); isComplete && newest.isOlderThan(floor) {
			node.setVoteFloor(newest)
		}
	}
}

// FindNewestEntry returns the end of the newest log of this node and of the voters that have answered, except the named ones.
func (node *Node) FindNewestEntry(excludedNames []string) EntryID {
	newest := node.getLastEntry()
	for _, voter := range node.ListQueriedVoters() {
		if answer := node.statusQuery.reports[voter.ID]; answer != nil && !slices.Contains(excludedNames, voter.Name) && newest.isOlderThan(answer.last) {
			newest = answer.last
		}
	}
	return newest
}

// ExcludeVoters ends the wait for the named voters, which must never run again with their data.
// If this node's disk is an old copy, batches that only they and this node held are lost.
func (node *Node) ExcludeVoters(names []string) error {
	if node.raft != nil && node.election.voteFloor == (EntryID{}) {
		return errors.New("this log node is not waiting for another one")
	}
	voters := mergeNodes(node.voters.listAll(), node.listReportedVoters())
	excluded := node.statusQuery.excluded
	for _, name := range names {
		index := slices.IndexFunc(voters, func(voter proof.Node) bool { return voter.Name == name && voter.ID != node.config.Self })
		if index < 0 {
			return fmt.Errorf("%q is not the name of another log node", name)
		}
		excluded = mergeNodes(excluded, voters[index:index+1])
	}
	if remainingCount, majority := len(voters)-len(excluded), node.getMembership().Majority(); remainingCount < majority {
		return fmt.Errorf("%d log nodes would remain, but a majority is %d; the parties must rebuild the log in a new epoch", remainingCount, majority)
	}
	node.handleInput(func() {
		node.logger.Warn("the operator declared log nodes gone for good", "names", names)
		node.statusQuery.excluded = excluded
		node.refreshVoteFloor()
	})
	return nil
}
