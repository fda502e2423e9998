package consensus

import (
	"fmt"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

// ClockInterval is the longest time between two KindClock messages to one peer.
const ClockInterval = time.Second

// networkClock tracks the wall clocks of the other voters. Batches get the median, so wrong clocks
// on a minority, the leader included, do not reach the ledger.
type networkClock struct {
	// offsets holds each peer's wall clock at the origin of this node's monotonic clock.
	offsets map[proof.NodeID]proof.Timestamp
	// partyOffsets holds the same for the node of each party that reported last.
	partyOffsets                    map[proof.PartyID]proof.Timestamp
	nextSample, frequentSamplingEnd time.Duration
}

// ObservePartyClock reports the wall clock of a node of party.
func (node *Node) ObservePartyClock(party proof.PartyID, wallClock proof.Timestamp) {
	node.handleInput(func() { node.clock.partyOffsets[party] = wallClock.Add(-node.now) })
}

// isConfirmedByParties reports whether the clocks of more than half of all parties are within tolerance of reading.
func (node *Node) isConfirmedByParties(reading proof.Timestamp, tolerance time.Duration) bool {
	parties, agreeingCount := node.getMembership().Parties, 0
	for _, party := range parties {
		offset, found := node.clock.partyOffsets[party.ID]
		if partyTime := offset.Add(node.now); found && partyTime >= reading.Add(-tolerance) && partyTime <= reading.Add(tolerance) {
			agreeingCount++
		}
	}
	return 2*agreeingCount > len(parties)
}

func (node *Node) advanceClock() time.Duration {
	clock := &node.clock
	node.finishRoundIfDue()
	if node.now >= clock.nextSample {
		clock.nextSample = node.now + ClockInterval
		if node.now < clock.frequentSamplingEnd && len(node.voters.peers) > 0 {
			clock.nextSample = node.now + node.drawDuration(maxFrequentSampleInterval/3, maxFrequentSampleInterval)
		}
		for _, peer := range node.voters.peers {
			node.sendClockSample(peer.ID)
		}
	}
	return clock.nextSample
}

func (node *Node) sendClockSample(peer proof.NodeID) {
	sample := clockSample{wallClock: node.environment.ReadWallClock(), sentAt: node.now, offeredRoundTrip: node.getOfferedRoundTrip()}
	if received, found := node.findRecentSample(peer); found {
		sample.echo = received.sample.sentAt + node.now - received.receivedAt
	}
	node.environment.Send(peer, sample)
}

func (sample clockSample) deliver(node *Node, sender proof.NodeID) {
	node.clock.offsets[sender] = sample.wallClock.Add(-node.now)
	node.recordRoundTrip(sender, sample)
}

func (node *Node) sampleClocksFrequently() {
	clock := &node.clock
	clock.frequentSamplingEnd = node.now + frequentSamplingTime
	if clock.nextSample > node.now+maxFrequentSampleInterval && len(node.voters.peers) > 0 {
		clock.nextSample, node.roundTrips.roundEnd = node.now, node.now
	}
}

// estimateTime returns the median of the voters' clocks.
func (node *Node) estimateTime() proof.Timestamp {
	local := node.environment.ReadWallClock()
	readings := append(make([]proof.Timestamp, 0, proof.MaxLogNodes+1), local)
	for _, voter := range node.voters.listAll() {
		if offset, found := node.clock.offsets[voter.ID]; found {
			readings = append(readings, offset.Add(node.now))
		}
	}
	slices.Sort(readings)
	lower, upper := readings[(len(readings)-1)/2], readings[len(readings)/2]
	// With an even count, the two middle clocks can contradict each other. A future timestamp cannot be taken
	// back, so the later one then counts only if the earlier one is behind the ledger or most parties confirm it.
	switch tolerance := node.getMembership().Limits.MaxClockSkew() / 2; {
	case upper <= lower.Add(tolerance):
		return min(max(local, lower), upper)
	case lower.Add(tolerance) < node.log.LastHeader().Timestamp || node.isConfirmedByParties(upper, tolerance):
		return upper
	default:
		return lower
	}
}

func (node *Node) getTimestampLimit() proof.Timestamp {
	return max(node.environment.ReadWallClock(), node.estimateTime()).Add(node.getMembership().Limits.MaxClockSkew())
}

// getUnconfirmedTime returns the time to which the batches above the checkpoint move the ledger, or 0.
// Voters refuse a candidate for which it is in the future, because they would refuse those batches.
func (node *Node) getUnconfirmedTime() proof.Timestamp {
	if last := node.log.LastHeader().Timestamp; last > readHeader(node.log, node.log.CheckpointHeight()).Timestamp {
		return last
	}
	return 0
}

// validateTimestamps refuses a batch that moves ledger time into the future. Batches up to
// commitHeight have been accepted by a majority already. A batch may always repeat the timestamp of
// its predecessor, so ordering continues after all clocks have been set back.
func (node *Node) validateTimestamps(previousHeight proof.Height, batches []*proof.Batch, commitHeight proof.Height) error {
	limit := node.getTimestampLimit()
	previous := readHeader(node.log, previousHeight).Timestamp
	for _, batch := range batches {
		if header := &batch.Header; header.Height > commitHeight && header.Timestamp > max(limit, previous) {
			return fmt.Errorf("batch at height=%d has timestamp=%s, expected at most %s", header.Height, header.Timestamp, limit)
		}
		previous = batch.Header.Timestamp
	}
	return nil
}
