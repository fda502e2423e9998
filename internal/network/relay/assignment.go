package relay

import (
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

// In a large network, one stream per party would saturate the leader's link, which Raft shares. So each party
// takes its batches from an assigned log node, and only its heartbeats from the leader. Those show how much
// later the follower delivers, and the party moves to the next one while that exceeds maxFollowerDelay.
const (
	// maxLeaderPartyCount is the largest network whose parties all take their batches from the leader.
	maxLeaderPartyCount = 8
	maxFollowerDelay    = 25 * time.Millisecond
	// maxLateCheckCount consecutive late deliveries, or none within minCheckInterval, make a stream lagging.
	maxLateCheckCount = 5
	minCheckInterval  = 150 * time.Millisecond
	// followerStatusTimeout exceeds maxPollDuration, the interval between a follower's statuses.
	followerStatusTimeout = 1500 * time.Millisecond
)

// listLogNodesByPreference spreads the parties' streams over the followers. The leader, if known, is last.
// A change of the leader moves only the streams that it must.
func listLogNodesByPreference(membership *proof.Membership, party proof.PartyID, leader proof.Node) []proof.Node {
	nodes := membership.LogNodes
	partyIndex := max(0, slices.IndexFunc(membership.Parties, func(member proof.Party) bool { return member.ID == party }))
	first := partyIndex % len(nodes)
	others := slices.Concat(nodes[first+1:], nodes[:first])
	second := partyIndex / len(nodes) % max(1, len(others))
	ordered := slices.Concat(nodes[first:first+1], others[second:], others[:second])
	slices.SortStableFunc(ordered, func(left, right proof.Node) int { return compareBools(left == leader, right == leader) })
	return ordered
}

// findAssignedLogNode returns the log node from which party should take its batches, if there is one.
func findAssignedLogNode(membership *proof.Membership, party proof.PartyID, leader proof.Node) (proof.Node, bool) {
	return listLogNodesByPreference(membership, party, leader)[0], len(membership.Parties) > maxLeaderPartyCount
}

// findLeader returns the log node that has sent heartbeats in the highest term, or the zero Node.
func findLeader(candidates map[proof.Node]candidate) proof.Node {
	var leader candidate
	for _, next := range candidates {
		if next.peer.Role == proof.RoleLog && next.term > leader.term {
			leader = next
		}
	}
	return leader.peer
}

// preferFollower returns the party's first follower that keeps up, or else best.
func preferFollower(membership *proof.Membership, party proof.PartyID, best candidate, leader proof.Node, links map[proof.Node]*link, now time.Time) candidate {
	if _, isAssigned := findAssignedLogNode(membership, party, leader); !isAssigned {
		return best
	}
	for _, follower := range listLogNodesByPreference(membership, party, leader) {
		if links[follower] == nil {
			continue
		}
		if preferred := preferAssignedLogNode(best, links[follower], now); preferred.peer == follower {
			return preferred
		}
	}
	return best
}

// preferAssignedLogNode returns assigned instead of best, if best is another log node and assigned keeps up.
func preferAssignedLogNode(best candidate, assigned *link, now time.Time) candidate {
	if best.peer.Role != proof.RoleLog || best.peer == assigned.peer {
		return best
	}
	state := assigned.getState()
	isStatusOverdue := !state.isCurrent(now)
	if state.isSelected && !now.Before(state.backoff.end) && best.hasRecentHeartbeat(now) && (best.stream.isLagging() || isStatusOverdue) {
		assigned.updateState(func(state *linkState) { state.backoff.recordLag(now) })
	}
	follower := candidate{assigned.getState(), assigned.peer}
	isBehindWithoutLeader := !best.isHealthy(now) && best.checkpointHeight > follower.checkpointHeight
	if follower.hasRecentFailure(now) || isStatusOverdue || isBehindWithoutLeader {
		return best
	}
	return follower
}

// streamCheck compares the node's stream, from whichever source, with the heartbeats on one link.
type streamCheck struct {
	// At startTime, a heartbeat announced expectedHeight and the ledger had ledgerHeight.
	startTime                    time.Time
	expectedHeight, ledgerHeight proof.Height
	lateCount                    int
}

func (check streamCheck) isLagging() bool { return check.lateCount >= maxLateCheckCount }

// resetStreamCheck keeps the lag of one source from being attributed to the next.
func (link *link) resetStreamCheck() {
	link.updateState(func(state *linkState) { state.stream = streamCheck{} })
}

// checkStream completes previous, and starts the check for a heartbeat that announces height.
func (subscriber *Subscriber) checkStream(previous streamCheck, height proof.Height, now time.Time) streamCheck {
	if now.Sub(previous.startTime) < minCheckInterval {
		return previous
	}
	next := streamCheck{startTime: now, expectedHeight: height, ledgerHeight: subscriber.config.Store.Height()}
	arrivalTime, _ := subscriber.FindArrivalTime(previous.expectedHeight)
	switch isMissing := next.ledgerHeight < previous.expectedHeight; {
	case isMissing && next.ledgerHeight == previous.ledgerHeight:
		next.lateCount = maxLateCheckCount
	case next.ledgerHeight < subscriber.ReceivedHeight():
		// The node is catching up, so the delay says nothing about the source.
	case isMissing || arrivalTime.Sub(previous.startTime) > maxFollowerDelay:
		next.lateCount = previous.lateCount + 1
	}
	return next
}

// isCurrent reports whether a source whose checkpoint is at height now trails the ledger by at most maxFollowerDelay.
func (subscriber *Subscriber) isCurrent(height proof.Height, now time.Time) bool {
	if height >= subscriber.config.Store.Height() {
		return true
	}
	arrivalTime, found := subscriber.FindArrivalTime(height + 1)
	return found && now.Sub(arrivalTime) <= maxFollowerDelay
}
