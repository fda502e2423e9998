package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/vinterhall/vinterdb/proof"
)

const (
	// A follower's advantage in a round is the time by which the leader's round trip to a majority exceeds its own
	// by more than a margin. That is minLeaderMargin plus a share of its own, which reaches all of it at
	// doubledRoundTrip: when all links become slow, a follower first measures only one direction.
	minLeaderMargin  = 1500 * time.Microsecond
	doubledRoundTrip = 40 * time.Millisecond
	// The leader hands over when the advantages of some run of the newest rounds, without the largest, add up to
	// minTotalAdvantage. The run has at most maxComparedRounds, so a lasting advantage of 2 ms suffices. It spans
	// at least minSlowTime, by when the followers have reported whether their links have become slow too.
	minTotalAdvantage = 100 * time.Millisecond
	maxComparedRounds = 50
	minSlowTime       = 1100 * time.Millisecond
	// Leading may itself make any node slow. So a node that has handed over keeps offering the round trip that it had
	// as the leader, for a time that doubles with each repetition.
	minHandoverMemory = 30 * time.Second
	maxHandoverMemory = 32 * minHandoverMemory
	// A machine that was slow under load seems fast without it. So for maxHandoverMemory more, the node offers that round
	// trip up to maxLastingRoundTrip, which a leader with long pauses still exceeds.
	maxLastingRoundTrip = 10 * time.Millisecond
	// maxHandoverAttempts bounds the attempts of one term in minHandoverMemory, because each failed one pauses commits.
	maxHandoverAttempts = 3
)

// handoverState remembers this node's handovers to faster nodes.
type handoverState struct {
	term uint64
	// attemptCount counts the attempts in term before attemptsEnd.
	attemptCount int
	attemptsEnd  time.Duration
	// leaderRoundTrip is this node's least offer until memoryEnd, which is memory after the last attempt.
	leaderRoundTrip, memory, memoryEnd time.Duration
}

// comparedRound is one round of a leader and one follower.
type comparedRound struct{ endTime, leaderRoundTrip, advantage time.Duration }

// getOfferedRoundTrip returns the time in which a majority would answer this node as the leader, or 0 if that is
// unknown or the node cannot lead.
func (node *Node) getOfferedRoundTrip() time.Duration {
	measured := node.roundTrips.majorityRoundTrip
	if current := node.estimateMajorityRoundTrip(); current > measured+doubledRoundTrip {
		measured = current // The leader must learn of such a change before the round ends.
	}
	switch {
	case node.isDiskFull():
		return offerOfFullNode
	case measured == 0 || node.raft == nil || !node.mayCampaign():
		return 0
	case node.now < node.handovers.memoryEnd:
		return max(measured, node.handovers.leaderRoundTrip)
	case node.now < node.handovers.memoryEnd+maxHandoverMemory:
		return max(measured, min(node.handovers.leaderRoundTrip, maxLastingRoundTrip))
	}
	return measured
}

// compareWithFollowers ends a leader's round, and replaces the leader if it is slow. A slow one delays every commit,
// and its late heartbeats make healthy replica nodes stale.
func (node *Node) compareWithFollowers(roundTrip time.Duration) {
	leadership := node.leadership
	var best proof.NodeID
	var bestAdvantage, meanRoundTrip time.Duration
	for _, id := range node.listSuccessors() {
		peer, follower := node.roundTrips.peers[id], leadership.getFollower(id)
		offered := peer.sample.offeredRoundTrip
		if peer.offerCount > 0 {
			offered = peer.offerTotal / peer.offerCount
		}
		margin := minLeaderMargin + time.Duration(float64(offered)*min(1, float64(offered)/float64(doubledRoundTrip)))
		round := comparedRound{node.now, roundTrip, roundTrip - offered - margin}
		follower.rounds = append(slices.Delete(follower.rounds, 0, max(0, len(follower.rounds)+1-maxComparedRounds)), round)
		if round.advantage > 0 {
			node.sampleClocksFrequently()
		}
		if advantage, mean := sumAdvantages(follower.rounds); advantage >= minTotalAdvantage && advantage > bestAdvantage {
			best, bestAdvantage, meanRoundTrip = id, advantage, mean
		}
	}
	leadership.lastRoundHeight = node.log.CheckpointHeight()
	if best == 0 {
		return
	}
	for _, follower := range leadership.followers {
		follower.rounds = nil
	}
	if node.handovers.addAttempt(node.now, node.hardState.Term, meanRoundTrip) {
		node.logger.Warn("another log node is faster", "round_trip", meanRoundTrip, "offered_round_trip", node.roundTrips.peers[best].sample.offeredRoundTrip)
		node.transferLeadership(best)
	}
}

// listSuccessors returns the followers that offer to lead and whose logs are at most one round behind.
func (node *Node) listSuccessors() (successors []proof.NodeID) {
	node.raft.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		id := proof.NodeID(raftID)
		peer, found := node.findRecentSample(id)
		if found && peer.sample.offeredRoundTrip > 0 && node.isActive(id) && containsNode(node.voters.incoming, id) &&
			proof.Height(progress.Match) >= node.leadership.lastRoundHeight {
			successors = append(successors, id)
		}
	})
	return successors
}

// sumAdvantages returns the highest total of a run that ends with the newest round, and the leader's mean round trip in it.
// The run must end with an advantage, and begin with at least a quarter of its mean one.
func sumAdvantages(rounds []comparedRound) (best, meanRoundTrip time.Duration) {
	newest := rounds[len(rounds)-1]
	if newest.advantage <= 0 {
		return 0, 0
	}
	var total, largest, totalRoundTrip time.Duration
	slowCount := 0
	for index, round := range slices.Backward(rounds) {
		total, largest, totalRoundTrip = total+round.advantage, max(largest, round.advantage), totalRoundTrip+round.leaderRoundTrip
		if round.advantage <= 0 {
			continue
		}
		// Two slow rounds can stem from one pause.
		slowCount++
		length, span := time.Duration(len(rounds)-index), newest.endTime-round.endTime
		if slowCount > 2 && span >= minSlowTime && span <= maxComparedRounds*roundDuration && 4*round.advantage >= total/length && total-largest > best {
			best, meanRoundTrip = total-largest, totalRoundTrip/length
		}
	}
	return best, meanRoundTrip
}

// addAttempt reports false if term has had too many attempts.
func (state *handoverState) addAttempt(now time.Duration, term uint64, leaderRoundTrip time.Duration) bool {
	if term != state.term {
		if now >= state.memoryEnd+maxHandoverMemory {
			state.memory = 0
		}
		state.term, state.attemptsEnd, state.memory = term, 0, min(max(2*state.memory, minHandoverMemory), maxHandoverMemory)
	}
	if now >= state.attemptsEnd {
		state.attemptCount, state.attemptsEnd = 0, now+minHandoverMemory
	}
	state.attemptCount++
	state.leaderRoundTrip, state.memoryEnd = leaderRoundTrip, now+state.memory
	return state.attemptCount <= maxHandoverAttempts
}
