package consensus

import (
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

const (
	// A leader is slow if its round trip to a majority exceeds twice a follower's by slowLeaderMargin,
	// in slowLeaderSampleCount consecutive clock intervals.
	slowLeaderMargin      = 100 * time.Millisecond
	slowLeaderSampleCount = 3
	// slowHandoverInterval limits a node's handovers when load makes every leader's links slow.
	slowHandoverInterval = 30 * time.Second
	// maxHandoverAttempts bounds the attempts in that interval, because each failed one pauses commits.
	maxHandoverAttempts = 3
	roundTripLifetime   = 2 * ClockInterval
)

// roundTripState measures the links between log nodes with the clock samples. It affects only which
// node leads, so a wrong measurement, such as an echo from before a restart, is harmless.
type roundTripState struct {
	peers           map[proof.NodeID]peerRoundTrip
	slowSampleCount int
	// Until nextHandoverTime, a handover may only be repeated in handoverTerm, where it has failed.
	attemptCount     int
	handoverTerm     uint64
	nextHandoverTime time.Duration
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

// findFasterFollower returns the best follower that reaches a majority much sooner than this leader, or 0.
func (node *Node) findFasterFollower() (best proof.NodeID) {
	limit := (node.getMajorityRoundTrip() - slowLeaderMargin) / 2
	for _, voter := range node.voters.listAll() {
		peer, found := node.findRecentSample(voter.ID)
		if roundTrip := peer.sample.majorityRoundTrip; found && roundTrip > 0 && roundTrip < limit && node.isActive(voter.ID) {
			best, limit = voter.ID, roundTrip
		}
	}
	return best
}

// handOverIfSlow runs once per ClockInterval. A slow leader delays every commit, and its late
// heartbeats make healthy replica nodes stale.
func (node *Node) handOverIfSlow() {
	state := &node.roundTrips
	var transferee proof.NodeID
	if node.acceptsRequests() {
		transferee = node.findFasterFollower()
	}
	if transferee == 0 {
		state.slowSampleCount = 0
		return
	}
	state.slowSampleCount++
	if state.slowSampleCount < slowLeaderSampleCount {
		return
	}
	if node.now >= state.nextHandoverTime {
		state.attemptCount, state.handoverTerm, state.nextHandoverTime = 0, node.hardState.Term, node.now+slowHandoverInterval
	}
	if state.handoverTerm == node.hardState.Term && state.attemptCount < maxHandoverAttempts {
		state.slowSampleCount = 0
		state.attemptCount++
		node.transferLeadership(transferee)
	}
}
