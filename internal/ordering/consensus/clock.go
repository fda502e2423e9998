package consensus

import (
	"fmt"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

// ClockInterval is the time between two KindClock messages to one peer.
const ClockInterval = time.Second

// networkClock tracks the wall clocks of the other voters. Batches get the median, so wrong clocks
// on a minority, the leader included, do not reach the ledger.
type networkClock struct {
	// offsets holds each peer's wall clock at the origin of this node's monotonic clock.
	offsets    map[proof.NodeID]proof.Timestamp
	nextSample time.Duration
}

func (node *Node) advanceClock() time.Duration {
	if node.now >= node.clock.nextSample {
		node.clock.nextSample = node.now + ClockInterval
		node.broadcast(clockSample(node.environment.ReadWallClock()))
	}
	return node.clock.nextSample
}

func (sample clockSample) deliver(node *Node, sender proof.NodeID) {
	node.clock.offsets[sender] = proof.Timestamp(sample).Add(-node.now)
}

// estimateTime returns the median of the voters' clocks. If their number is even, it returns the
// value between the two middle ones that is nearest to the local clock.
func (node *Node) estimateTime() proof.Timestamp {
	local := node.environment.ReadWallClock()
	readings := append(make([]proof.Timestamp, 0, proof.MaxLogNodes+1), local)
	for _, voter := range node.voters.incoming {
		if offset, found := node.clock.offsets[voter.ID]; found {
			readings = append(readings, offset.Add(node.now))
		}
	}
	slices.Sort(readings)
	return min(max(local, readings[(len(readings)-1)/2]), readings[len(readings)/2])
}

// validateTimestamps refuses a batch that moves ledger time into the future. Batches up to
// commitHeight have been accepted by a majority already. A batch may always repeat the timestamp of
// its predecessor, so ordering continues after all clocks have been set back.
func (node *Node) validateTimestamps(previousHeight proof.Height, batches []*proof.Batch, commitHeight proof.Height) error {
	limit := max(node.environment.ReadWallClock(), node.estimateTime()).Add(node.getMembership().Limits.MaxClockSkew())
	previous := readHeader(node.log, previousHeight).Timestamp
	for _, batch := range batches {
		if header := &batch.Header; header.Height > commitHeight && header.Timestamp > max(limit, previous) {
			return fmt.Errorf("batch at height=%d has timestamp=%s, expected at most %s", header.Height, header.Timestamp, limit)
		}
		previous = batch.Header.Timestamp
	}
	return nil
}
