package sqlclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newProbedMonitor returns a monitor of current nodes, whose probes took the given milliseconds.
func newProbedMonitor(now time.Time, delaysByNode ...[]time.Duration) *Monitor {
	m := &Monitor{}
	for _, delays := range delaysByNode {
		target := &Node{}
		target.health.Store(int32(healthCurrent))
		for _, delay := range delays {
			target.delays.beginProbe(now.Add(-delay * time.Millisecond))
			target.delays.endProbe(now)
		}
		m.Nodes = append(m.Nodes, target)
	}
	m.updateExcessDelays(now)
	return m
}

func measureMovedShare(m *Monitor, nodeIndex int) (share float64) {
	const connectionCount = 20_000
	for range connectionCount {
		if m.ShouldMoveConnection(m.Nodes[nodeIndex], time.Hour) {
			share += 1.0 / connectionCount
		}
	}
	return share
}

func TestConnectionsSpreadFromASlowNodeOverTheOthers(t *testing.T) {
	m := newProbedMonitor(time.Now(), []time.Duration{44, 44, 44}, []time.Duration{1, 1, 1}, []time.Duration{4, 900, 4, 900, 4})
	require.InDelta(t, 0.2, measureMovedShare(m, 0), 0.03)
	require.Zero(t, measureMovedShare(m, 1))
	require.Zero(t, measureMovedShare(m, 2))
	firstCounts := map[*Node]int{}
	for range 10 {
		usable, err := m.ListUsableNodes()
		require.NoError(t, err)
		require.Same(t, m.Nodes[0], usable[2])
		firstCounts[usable[0]]++
	}
	require.Equal(t, map[*Node]int{m.Nodes[1]: 5, m.Nodes[2]: 5}, firstCounts)
}

func TestConnectionsStayIfNoCurrentNodeIsFaster(t *testing.T) {
	now, overloaded := time.Now(), []time.Duration{500, 500, 500}
	m := newProbedMonitor(now, overloaded, overloaded, nil)
	m.Nodes[2].MarkStale()
	m.updateExcessDelays(now)
	require.Zero(t, measureMovedShare(m, 0))
	require.InDelta(t, 1, measureMovedShare(m, 2), 1e-6)
}

func TestConnectionsLeaveANodeWhoseProbeIsOverdue(t *testing.T) {
	now := time.Now()
	m := newProbedMonitor(now, nil, nil)
	m.Nodes[0].delays.beginProbe(now)
	m.updateExcessDelays(now.Add(probeInterval))
	require.Zero(t, measureMovedShare(m, 0))
	m.updateExcessDelays(now.Add(2 * time.Second))
	require.InDelta(t, 1, measureMovedShare(m, 0), 1e-6)
}

func TestNodeThatReportsItselfSlowIsUsedOnlyWithoutABetterOne(t *testing.T) {
	m := newProbedMonitor(time.Now(), nil, []time.Duration{44, 44, 44})
	slow, other := m.Nodes[0], m.Nodes[1]
	slow.health.Store(int32(healthSlow))
	m.updateExcessDelays(time.Now())
	requirePreference := func(preferredIndex int, expected ...*Node) {
		usable, err := m.ListUsableNodes()
		require.NoError(t, err)
		require.Equal(t, expected, usable)
		require.Zero(t, measureMovedShare(m, preferredIndex))
		require.InDelta(t, 1, measureMovedShare(m, 1-preferredIndex), 1e-6)
	}
	requirePreference(1, other, slow)
	other.MarkStale()
	requirePreference(0, slow, other)
	require.True(t, m.HasCurrentNode())
	slow.MarkStale()
	require.False(t, m.HasCurrentNode())
}

func TestConnectionsLeaveACurrentNodeOnlyAsFastAsOthersAcceptThem(t *testing.T) {
	m := newProbedMonitor(time.Now(), nil, nil)
	slow, other := m.Nodes[0], m.Nodes[1]
	slow.health.Store(int32(healthSlow))
	var endDial func()
	for range maxMovingCount {
		slow.BeginDial()
		require.True(t, m.ShouldMoveConnection(slow, 0))
		endDial = other.BeginDial()
	}
	require.False(t, m.ShouldMoveConnection(slow, 0))
	endDial()
	require.True(t, m.ShouldMoveConnection(slow, 0))
	other.BeginDial()
	slow.MarkStale()
	require.True(t, m.ShouldMoveConnection(slow, 0), "a stale node refuses writes")
}
