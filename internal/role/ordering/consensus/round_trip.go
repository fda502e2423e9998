package consensus

import (
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

const (
	// A leader is slow if its round trip to a majority exceeds twice a follower's by slowLeaderMargin,
	// in consecutive rounds of heartbeats that add up to slowLeaderTotalRoundTrip. So the slower it is, the
	// sooner it hands over: after 2 s at the margin, and after slowLeaderRoundCount rounds at the earliest, by
	// when the followers have reported whether their links have become slow too.
	slowLeaderMargin         = 40 * time.Millisecond
	slowLeaderRoundCount     = 5
	slowLeaderTotalRoundTrip = 400 * time.Millisecond
	// slowHandoverInterval limits a node's handovers when load makes every leader's links slow.
	slowHandoverInterval = 30 * time.Second
	// maxHandoverAttempts bounds the attempts in that interval, because each failed one pauses commits.
	maxHandoverAttempts = 3
	roundTripLifetime   = 2 * ClockInterval
)

// roundTripState measures the links between log nodes with the clock samples. It affects only which
// node leads, so a wrong measurement, such as an echo from before a restart, is harmless.
type roundTripState struct {
	peers map[proof.NodeID]peerRoundTrip
	// Until nextHandoverTime, a handover may only be repeated in handoverTerm, where it has failed.
	attemptCount     int
	handoverTerm     uint64
	nextHandoverTime time.Duration
}

// slowness describes a leader's consecutive slow rounds of heartbeats.
type slowness struct {
	roundCount     int
	totalRoundTrip time.Duration
	fasterFollower proof.NodeID
}

type peerRoundTrip struct {
	sample     clockSample
	receivedAt time.Duration
}

// findRecentSample returns the newest clock sample from peer, unless it has expired.
func (node *Node) findRecentSample(peer proof.NodeID) (peerRoundTrip, bool) {
	newest, found := node.roundTrips.peers[peer]
	return newest, found && node.now-newest.receivedAt < roundTripLifetime
}

// getMajorityRoundTrip returns the time in which a majority answers this node, or 0 if that is
// unknown or the node cannot lead.
func (node *Node) getMajorityRoundTrip() time.Duration {
	voters := node.voters.listAll()
	var roundTrips []time.Duration
	for _, voter := range voters {
		if peer, found := node.findRecentSample(voter.ID); found && peer.sample.echo != 0 {
			roundTrips = append(roundTrips, max(time.Nanosecond, peer.receivedAt-peer.sample.echo))
		}
	}
	requiredCount := len(voters) / 2
	if requiredCount == 0 || len(roundTrips) < requiredCount || node.raft == nil || node.election.isStopping {
		return 0
	}
	slices.Sort(roundTrips)
	return roundTrips[requiredCount-1]
}

// findFasterFollower returns the best follower that reaches a majority much sooner than in leaderRoundTrip, or 0.
func (node *Node) findFasterFollower(leaderRoundTrip time.Duration) (best proof.NodeID) {
	limit := (leaderRoundTrip - slowLeaderMargin) / 2
	for _, voter := range node.voters.listAll() {
		peer, found := node.findRecentSample(voter.ID)
		if roundTrip := peer.sample.majorityRoundTrip; found && roundTrip > 0 && roundTrip < limit && node.isActive(voter.ID) {
			best, limit = voter.ID, roundTrip
		}
	}
	return best
}

// recordConfirmationRoundTrip takes the time in which a majority has answered a round of heartbeats. A leader that
// gets little CPU time can complete a round between two pauses, so its longest pause counts as a round trip too.
func (node *Node) recordConfirmationRoundTrip(roundTrip time.Duration) {
	previous := node.leadership.slowness
	roundTrip = max(roundTrip, node.leadership.maxLateness)
	node.leadership.slowness, node.leadership.maxLateness = slowness{}, 0
	if follower := node.findFasterFollower(roundTrip); follower != 0 && node.acceptsRequests() {
		node.leadership.slowness = slowness{previous.roundCount + 1, previous.totalRoundTrip + roundTrip, follower}
	}
}

// handOverIfSlow replaces a slow leader. It delays every commit, and its late heartbeats make healthy
// replica nodes stale.
func (node *Node) handOverIfSlow() {
	state, slow := &node.roundTrips, node.leadership.slowness
	if slow.roundCount < slowLeaderRoundCount || slow.totalRoundTrip < slowLeaderTotalRoundTrip || !node.acceptsRequests() {
		return
	}
	node.leadership.slowness = slowness{}
	if node.now >= state.nextHandoverTime {
		state.attemptCount, state.handoverTerm, state.nextHandoverTime = 0, node.hardState.Term, node.now+slowHandoverInterval
	}
	if state.handoverTerm == node.hardState.Term && state.attemptCount < maxHandoverAttempts {
		state.attemptCount++
		node.transferLeadership(slow.fasterFollower)
	}
}
