package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vinterhall/vinterdb/internal/role/ordering/consensus"
)

const slowLinkDelay = 300 * time.Millisecond

// delayLinks adds delay to each message from or to one of slowHosts.
func (w *world) delayLinks(delay time.Duration, slowHosts ...*host) {
	w.filterMessage = func(sender, receiver *host, _ consensus.Message) verdict {
		if !slices.Contains(slowHosts, sender) && !slices.Contains(slowHosts, receiver) {
			return deliver
		}
		index := len(w.heldMessages)
		w.schedule(delay, func() { w.heldMessages[index]() })
		return hold
	}
}

func TestOnlyASlowLeaderHandsOver(t *testing.T) {
	t.Parallel()
	for _, logNodeCount := range []int{3, 5} {
		w, leader, followers := startSchedule(t, logNodeCount, noDefect)
		runWithSlowLinks := func(slowHosts ...*host) {
			w.delayLinks(slowLinkDelay, slowHosts...)
			w.runFor(7 * time.Second)
			w.commitTransaction(t)
		}
		expectedTerm := leader.core.Status().Term
		runWithSlowLinks(followers[0])
		runWithSlowLinks(w.hosts...)
		require.Equal(t, expectedTerm, leader.core.Status().Term)

		runWithSlowLinks()
		runWithSlowLinks(leader)
		require.NotEqual(t, leader.ID, w.findLeader().ID)
		require.NoError(t, w.violation)
	}
}

func TestHandoverUsesCurrentMeasurementsAtAnyPhase(t *testing.T) {
	t.Parallel()
	for phase := time.Duration(0); phase < consensus.ClockInterval; phase += 70 * time.Millisecond {
		w, leader, _ := startSchedule(t, 5, noDefect)
		expectedTerm := leader.core.Status().Term
		for _, delay := range []time.Duration{60 * time.Millisecond, 150 * time.Millisecond, slowLinkDelay} {
			w.runFor(3*time.Second + phase)
			w.delayLinks(delay, w.hosts...)
			w.runFor(4 * time.Second)
			require.Equal(t, expectedTerm, leader.core.Status().Term, "phase=%v delay=%v", phase, delay)
			w.delayLinks(0)
		}
		w.runFor(3*time.Second + phase)
		w.delayLinks(slowLinkDelay, leader)
		w.runFor(2 * time.Second)
		require.NotContains(t, []*host{nil, leader}, w.findLeader(), "phase=%v", phase)
		require.NoError(t, w.violation)
	}
}

func TestLeaderWithATenthOfTheCPUTimeHandsOver(t *testing.T) {
	t.Parallel()
	for phase := time.Duration(0); phase < 200*time.Millisecond; phase += 30 * time.Millisecond {
		w, leader, _ := startSchedule(t, 5, noDefect)
		w.runFor(3*time.Second + phase)
		for range 25 {
			leader.pausedUntil = w.now + 90*time.Millisecond
			for range 20 {
				w.origins[0].enqueueTransaction()
				w.runFor(5 * time.Millisecond)
			}
		}
		require.NotContains(t, []*host{nil, leader}, w.findLeader(), "phase=%v", phase)
		require.NoError(t, w.violation)
	}
}

func TestFailedHandoversAreCapped(t *testing.T) {
	t.Parallel()
	w, leader, _ := startSchedule(t, 3, noDefect)
	w.delayLinks(slowLinkDelay, leader)
	delayMessage := w.filterMessage
	w.filterMessage = func(sender, receiver *host, message consensus.Message) verdict {
		if envelope, isRaft := message.(*consensus.RaftMessage); isRaft && envelope.Type == raftpb.MsgTimeoutNow {
			return drop
		}
		return delayMessage(sender, receiver, message)
	}
	countPauses := func(duration time.Duration) (pauseCount int) {
		for end := w.now + duration; w.runUntil(end-w.now, func() bool { return !leader.core.Status().AcceptsRequests }); pauseCount++ {
			require.True(t, w.runUntil(2*consensus.HandoverTimeout, func() bool { return leader.core.Status().AcceptsRequests }))
		}
		return pauseCount
	}
	require.Equal(t, 3, countPauses(30*time.Second))
	w.commitTransaction(t)
	require.Equal(t, 3, countPauses(25*time.Second))
	require.NoError(t, w.violation)
}
