package sqlclient

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// A probe waits for a worker and for replay as a statement does, so its delay shows which node is overloaded.
	// Delays that differ by no more than delayMargin count as equal.
	delayMargin = 3 * time.Millisecond
	// maxMovingCount bounds the connections that are out of service because they move. A busy node gives handshakes a low
	// priority, so a whole pool would wait there for seconds.
	maxMovingCount = 8
)

// BeginDial counts a new connection to the node until endDial is called.
func (n *Node) BeginDial() (endDial func()) {
	n.dialCount.Add(1)
	return func() { n.dialCount.Add(-1) }
}

// countDialsToOthers omits the dials to target, whose slowness must not keep its connections from leaving.
func (m *Monitor) countDialsToOthers(target *Node) (dialCount int32) {
	for _, other := range m.Nodes {
		if other != target {
			dialCount += other.dialCount.Load()
		}
	}
	return dialCount
}

// delayHistory holds the delays of a node's latest probes. The zero value is ready for use.
type delayHistory struct {
	samples [5]time.Duration
	// probeStart is zero between probes.
	probeStart time.Time
}

func (history *delayHistory) beginProbe(now time.Time) { history.probeStart = now }

func (history *delayHistory) endProbe(now time.Time) {
	copy(history.samples[1:], history.samples[:])
	history.samples[0], history.probeStart = now.Sub(history.probeStart), time.Time{}
}

// getDelay returns the median, which ignores a garbage collection, or the age of a probe that is long overdue.
func (history *delayHistory) getDelay(now time.Time) time.Duration {
	sorted := history.samples
	slices.Sort(sorted[:])
	delay := sorted[len(sorted)/2]
	if age := now.Sub(history.probeStart); !history.probeStart.IsZero() && age > probeInterval {
		return max(delay, age)
	}
	return delay
}

// updateExcessDelays compares each node with the fastest current one. It needs the mutex.
func (m *Monitor) updateExcessDelays(now time.Time) {
	for _, target := range m.Nodes {
		var excess time.Duration
		for _, other := range m.Nodes {
			if other.getHealth() == healthCurrent {
				excess = max(excess, target.delays.getDelay(now)-other.delays.getDelay(now)-delayMargin)
			}
		}
		target.excessDelay.Store(int64(excess))
	}
}

// ShouldMoveConnection reports whether an idle connection to target should be replaced. elapsed is the time since the
// previous call for that connection.
//
// All connections leave a node that is less healthy than another. They leave a slower one gradually, because the
// probes show the effect only after a second: a tenth per second at an excess delay of 10 ms, and a third at 100 ms.
// They leave a current node only as fast as the others accept them.
func (m *Monitor) ShouldMoveConnection(target *Node, elapsed time.Duration) bool {
	if target.IsCurrent() && m.countDialsToOthers(target) >= maxMovingCount {
		return false
	}
	if slices.ContainsFunc(m.Nodes, func(other *Node) bool { return other.getHealth() > target.getHealth() }) {
		return true
	}
	sharePerSecond := math.Sqrt(time.Duration(target.excessDelay.Load()).Seconds())
	return rand.Float64() < sharePerSecond*min(elapsed, time.Second).Seconds()
}

// ListUsableNodes returns at least one node: the fastest current ones, which rotate between calls, then the
// slower ones, those that report themselves slow, and then the stale ones.
func (m *Monitor) ListUsableNodes() ([]*Node, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var fast, slow, withdrawn, stale []*Node
	var problems []error
	for _, candidate := range m.Nodes {
		switch probed := candidate.getHealth(); {
		case probed == healthUnusable:
			problems = append(problems, candidate.probeErr)
		case probed == healthStale:
			stale = append(stale, candidate)
		case probed == healthSlow:
			withdrawn = append(withdrawn, candidate)
		case candidate.excessDelay.Load() > 0:
			slow = append(slow, candidate)
		default:
			fast = append(fast, candidate)
		}
	}
	if len(problems) == len(m.Nodes) {
		return nil, fmt.Errorf("no node is usable: %w", errors.Join(problems...))
	}
	m.listingCount++
	var usable []*Node
	for _, equals := range [][]*Node{fast, slow, withdrawn, stale} {
		firstIndex := m.listingCount % max(1, len(equals))
		usable = slices.Concat(usable, equals[firstIndex:], equals[:firstIndex])
	}
	return usable, m.partyErr
}
