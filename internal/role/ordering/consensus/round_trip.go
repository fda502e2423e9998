package consensus

import (
	"cmp"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

const (
	// For frequentSamplingTime after each batch, and while the leader seems slow, clock samples are sent at random
	// intervals below maxFrequentSampleInterval. A fixed interval could stay in phase with a node's pauses.
	frequentSamplingTime      = time.Second
	maxFrequentSampleInterval = 100 * time.Millisecond
	// roundDuration is the time over which round trips are averaged.
	roundDuration     = tickInterval
	smoothingDivisor  = 8
	roundTripLifetime = 2 * ClockInterval
)

// roundTripState measures the links between log nodes with the clock samples. A sample also waits while its
// receiver is paused or busy, so a round trip includes that time. It affects only which node leads, so a wrong
// measurement, such as an echo from before a restart, is harmless.
type roundTripState struct {
	peers        map[proof.NodeID]*peerRoundTrip
	roundEnd     time.Duration
	hasNewSample bool
	// majorityRoundTrip is the time in which a majority answered in the last round, or 0 if that is unknown.
	majorityRoundTrip time.Duration
}

type peerRoundTrip struct {
	sample     clockSample
	receivedAt time.Duration
	// total and count describe the round trips of the current round. mean is that of the last round with any, and
	// smoothed the moving average of those.
	total, count, mean, smoothed time.Duration
	// offerTotal and offerCount describe the values of clockSample.offeredRoundTrip in the current round.
	offerTotal, offerCount time.Duration
}

// findRecentSample returns the state of peer, unless its newest clock sample has expired.
func (node *Node) findRecentSample(peer proof.NodeID) (*peerRoundTrip, bool) {
	newest := node.roundTrips.peers[peer]
	return newest, newest != nil && node.now-newest.receivedAt < roundTripLifetime
}

func (node *Node) recordRoundTrip(sender proof.NodeID, sample clockSample) {
	peer, isRecent := node.findRecentSample(sender)
	switch {
	case !isRecent:
		peer = &peerRoundTrip{}
		node.roundTrips.peers[sender] = peer
	case sample.sentAt <= peer.sample.sentAt:
		return // A copy, which has waited behind batches.
	case sender == node.election.leader && sample.sentAt-peer.sample.sentAt < ClockInterval:
		// The leader compares its links with current measurements of this node's.
		node.sampleClocksFrequently()
	}
	peer.sample, peer.receivedAt = sample, node.now
	if sample.offeredRoundTrip > 0 {
		peer.offerTotal, peer.offerCount = peer.offerTotal+sample.offeredRoundTrip, peer.offerCount+1
	}
	if sample.echo != 0 {
		peer.total, peer.count = peer.total+max(time.Nanosecond, node.now-sample.echo), peer.count+1
		node.roundTrips.hasNewSample = true
	}
}

// getMeans returns the peer's mean round trip in the current round, or else in the last one with a sample, and the
// smoothed value that includes it.
func (peer *peerRoundTrip) getMeans() (mean, smoothed time.Duration) {
	if peer.count == 0 {
		return peer.mean, peer.smoothed
	}
	mean = peer.total / peer.count
	return mean, cmp.Or(peer.smoothed, mean) + (mean-cmp.Or(peer.smoothed, mean))/smoothingDivisor
}

// estimateMajorityRoundTrip returns the current mean of the peer that completes a majority, or 0 if it is unknown.
// Ranking the peers by their current means would select those that happened to miss this node's pauses.
func (node *Node) estimateMajorityRoundTrip() time.Duration {
	type rankedPeer struct{ mean, smoothed time.Duration }
	voters := node.voters.listAll()
	var peers []rankedPeer
	for _, voter := range voters {
		if peer, found := node.findRecentSample(voter.ID); found && (peer.mean > 0 || peer.count > 0) {
			mean, smoothed := peer.getMeans()
			peers = append(peers, rankedPeer{mean, smoothed})
		}
	}
	requiredCount := len(voters) / 2
	if requiredCount == 0 || len(peers) < requiredCount {
		return 0
	}
	slices.SortStableFunc(peers, func(left, right rankedPeer) int { return cmp.Compare(left.smoothed, right.smoothed) })
	return peers[requiredCount-1].mean
}

// finishRoundIfDue needs no timer: without an input there is nothing to measure.
func (node *Node) finishRoundIfDue() {
	state := &node.roundTrips
	if node.now < state.roundEnd {
		return
	}
	state.roundEnd, state.majorityRoundTrip = node.now+roundDuration, node.estimateMajorityRoundTrip()
	if node.acceptsRequests() {
		// While no sample arrives, the unanswered heartbeats are the only sign of a slow link.
		roundTrip := time.Duration(max(0, node.leadership.unconfirmedTickCount-1)) * tickInterval
		if state.hasNewSample {
			roundTrip = max(roundTrip, state.majorityRoundTrip)
		}
		if roundTrip > 0 {
			node.compareWithFollowers(roundTrip)
		}
	}
	state.hasNewSample = false
	for _, peer := range state.peers {
		peer.mean, peer.smoothed = peer.getMeans()
		peer.total, peer.count, peer.offerTotal, peer.offerCount = 0, 0, 0, 0
	}
}
