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

// runBusy runs for duration with a transaction every 100 ms, and returns the number of changes of the leader.
// Every 10 ms it calls injectFault with the leader and the time since the start.
func (w *world) runBusy(duration time.Duration, injectFault func(leader *host, elapsed time.Duration)) (changeCount int) {
	const step = 10 * time.Millisecond
	leader := w.findLeader()
	for elapsed := time.Duration(0); elapsed < duration; elapsed += step {
		if current := w.findLeader(); current != nil && current != leader {
			leader, changeCount = current, changeCount+1
		}
		if injectFault(leader, elapsed); elapsed%(10*step) == 0 {
			w.origins[0].enqueueTransaction()
		}
		w.runFor(step)
	}
	return changeCount
}

func (h *host) pausePeriodically(elapsed, period, pause time.Duration) {
	if elapsed%period == 0 {
		h.pausedUntil = h.world.now + pause
	}
}

func TestALeaderThatPausesHandsOverOnce(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ period, pause, timeout time.Duration }{
		{time.Second, 300 * time.Millisecond, 3500 * time.Millisecond},
		{100 * time.Millisecond, 50 * time.Millisecond, 6 * time.Second},
		{50 * time.Millisecond, 25 * time.Millisecond, 15 * time.Second},
	} {
		for seed := *firstSeed; seed < *firstSeed+max(2, *seedCount/10); seed++ {
			w := newWorld(seed, 3+2*int(seed%2), noDefect)
			w.commitTransaction(t)
			w.runBusy(time.Second+w.drawDuration(time.Second), func(*host, time.Duration) {})
			slow, leadingTime := w.findLeader(), time.Duration(0)
			changeCount := w.runBusy(test.timeout+3*time.Second, func(leader *host, elapsed time.Duration) {
				if slow.pausePeriodically(elapsed, test.period, test.pause); leader == slow {
					leadingTime = elapsed
				}
			})
			t.Logf("pause=%s period=%s seed=%d: handover after %s", test.pause, test.period, seed, leadingTime)
			require.NoError(t, w.violation)
			require.Equal(t, 1, changeCount)
			require.Less(t, leadingTime, test.timeout)
		}
	}
}

// The leader loses its CPU for about half of the time, and the others for 3 to 15%.
func TestALeaderWithMoreStealTimeHandsOver(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(2, *seedCount/10); seed++ {
		w := newWorld(seed, 5, noDefect)
		w.maxLatency = 2 * time.Millisecond
		w.commitTransaction(t)
		slow, leadingTime := w.findLeader(), time.Duration(0)
		changeCount := w.runBusy(30*time.Second, func(leader *host, elapsed time.Duration) {
			for _, h := range w.hosts {
				if h == slow && w.drawBool(0.4) && w.now >= h.pausedUntil {
					h.pausedUntil = w.now + w.drawDuration(40*time.Millisecond)
				} else if w.drawBool(0.03*float64(h.ID)) && w.now >= h.pausedUntil {
					h.pausedUntil = w.now + w.drawDuration(20*time.Millisecond)
				}
			}
			if leader == slow {
				leadingTime = elapsed
			}
		})
		t.Logf("seed=%d: handover after %s", seed, leadingTime)
		require.NoError(t, w.violation)
		require.Equal(t, 1, changeCount)
	}
}

func TestALeaderStaysWithoutALastingDifference(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(leader *host, elapsed time.Duration){
		"rare pauses of the leader": func(leader *host, elapsed time.Duration) {
			leader.pausePeriodically(elapsed, 8*time.Second, 250*time.Millisecond)
		},
		"short pauses of all nodes": func(leader *host, _ time.Duration) {
			for _, h := range leader.world.hosts {
				if h.world.drawBool(0.05) {
					h.pausedUntil = h.world.now + h.world.drawDuration(20*time.Millisecond)
				}
			}
		},
		"slow followers": func(leader *host, elapsed time.Duration) {
			for _, h := range leader.world.hosts {
				if h != leader {
					h.pausePeriodically(elapsed, time.Duration(h.ID+8)*10*time.Millisecond, 50*time.Millisecond)
				}
			}
		},
	} {
		for seed := *firstSeed; seed < *firstSeed+max(2, *seedCount/15); seed++ {
			w := newWorld(seed, 3+2*int(seed%2), noDefect)
			w.commitTransaction(t)
			require.Zero(t, w.runBusy(30*time.Second, injectFault), "%s, seed=%d", name, seed)
			require.NoError(t, w.violation)
		}
	}
}

func TestHandoversBecomeRareWhenLeadingMakesEveryNodeSlow(t *testing.T) {
	t.Parallel()
	w, _, _ := startSchedule(t, 3, noDefect)
	pauseLeader := func(leader *host, elapsed time.Duration) {
		leader.pausePeriodically(elapsed, 100*time.Millisecond, 50*time.Millisecond)
	}
	var changeCounts []int
	for range 4 {
		changeCounts = append(changeCounts, w.runBusy(2*time.Minute, pauseLeader))
	}
	t.Logf("changes of the leader in each two minutes: %v", changeCounts)
	require.NoError(t, w.violation)
	require.LessOrEqual(t, changeCounts[0], 8)
	require.LessOrEqual(t, changeCounts[2]+changeCounts[3], 4)
}

func TestAFormerSlowLeaderReturnsOnlyInPlaceOfAMuchSlowerOne(t *testing.T) {
	t.Parallel()
	w, first, _ := startSchedule(t, 3, noDefect)
	pauseLeader := func(period, pause time.Duration) func(*host, time.Duration) {
		slow := w.findLeader()
		return func(_ *host, elapsed time.Duration) { slow.pausePeriodically(elapsed, period, pause) }
	}
	for range 2 {
		require.Equal(t, 1, w.runBusy(8*time.Second, pauseLeader(100*time.Millisecond, 50*time.Millisecond)))
	}
	require.NotSame(t, first, w.findLeader())
	w.runFor(time.Minute)
	require.Zero(t, w.runBusy(20*time.Second, pauseLeader(50*time.Millisecond, 25*time.Millisecond)))
	require.Equal(t, 1, w.runBusy(8*time.Second, pauseLeader(time.Second, 300*time.Millisecond)))
	require.NoError(t, w.violation)
}
