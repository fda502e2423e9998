package relay

import (
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

// A current replica node takes a second stream and uses whichever copy arrives first, so that a pause of one
// log node or one sibling delays nothing. A party's first two replica nodes follow different log nodes and each
// other, and the remaining ones follow those two. The second source has no part in the selection of the first.

// selectSecondSource returns the second source, if one is usable, and the peers whose links that choice needs.
// candidates has the existing links.
func selectSecondSource(membership *proof.Membership, self, first proof.Node, candidates map[proof.Node]candidate, now time.Time) (second proof.Node, peers []proof.Node) {
	party, _ := membership.FindParty(self.Party)
	hasLeader := false
	for _, source := range candidates {
		hasLeader = hasLeader || source.hasRecentHeartbeat(now)
	}
	for _, sibling := range party.Nodes {
		if sibling.Role != proof.RoleReplica || sibling.ID == self.ID || sibling == first || sibling.ID > self.ID && first.Role != proof.RoleLog {
			continue
		}
		peers = append(peers, sibling)
		// While the log has no leader, no sibling has heartbeats, but its stream will resume by itself.
		if source := candidates[sibling]; source.hasRecentHeartbeat(now) || source.isSecondSource && !hasLeader && source.isCurrent(now) {
			return sibling, peers
		}
	}
	if first.Role == proof.RoleLog {
		return proof.Node{}, peers
	}
	peers = append(peers, membership.LogNodes...)
	for _, logNode := range listSecondLogNodes(membership, self.Party, findLeader(candidates)) {
		if candidates[logNode].isCurrent(now) {
			return logNode, peers
		}
	}
	return proof.Node{}, peers
}

// listSecondLogNodes moves the party's assigned log node to the end of its preferences.
func listSecondLogNodes(membership *proof.Membership, party proof.PartyID, leader proof.Node) []proof.Node {
	nodes := listLogNodesByPreference(membership, party, leader)
	if assigned, isAssigned := findAssignedLogNode(membership, party, leader); isAssigned {
		return append(nodes[1:], assigned)
	}
	return nodes
}

func (state linkState) isCurrent(now time.Time) bool {
	return now.Sub(state.currentAt) <= followerStatusTimeout
}
