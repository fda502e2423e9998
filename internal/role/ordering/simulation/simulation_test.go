package simulation

import (
	"flag"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/role/ordering/consensus"
)

var (
	firstSeed = flag.Uint64("seed", 1, "first seed of TestRandomFaults")
	seedCount = flag.Uint64("seeds", 30, "number of seeds of TestRandomFaults; 1 also prints a trace")
)

func newRandomWorld(seed uint64, injected defect) *world {
	logNodeCounts := []int{3, 5, 3, 5, 3, 3, 1}
	return newWorld(seed, logNodeCounts[seed%uint64(len(logNodeCounts))], injected)
}

func (w *world) enableTrace(t *testing.T) {
	w.logger = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Duration(slog.TimeKey, w.now.Round(time.Millisecond))
		}
		return attribute
	}}))
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	totals := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		w := newRandomWorld(seed, noDefect)
		if *seedCount == 1 {
			w.enableTrace(t)
		}
		w.runRandomFaults()
		if w.violation != nil {
			t.Errorf("-seed=%d -seeds=1: %v", seed, w.violation)
		}
		for name, count := range w.counts {
			totals[name] += count
		}
	}
	t.Logf("totals of %d seeds: %v", *seedCount, totals)
}

// TestRemovedNodeDoesNotHoldNewestLog covers a deadlock that the random schedules found.
func TestRemovedNodeDoesNotHoldNewestLog(t *testing.T) {
	t.Parallel()
	w, _, followers := startSchedule(t, 3, noDefect)
	followers[0].proposeReplacement()
	w.checkLiveness()
	require.NoError(t, w.violation)
	require.Equal(t, w.checker.saved.history.Changes()[0].Height, followers[0].log.LastHeader().Height)
}

func TestSeedDeterminesRun(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		expected, actual := newRandomWorld(seed, noDefect), newRandomWorld(seed, noDefect)
		expected.runRandomFaults()
		actual.runRandomFaults()
		require.Equal(t, expected.eventCount, actual.eventCount)
		require.Equal(t, expected.checker.saved.checkpoint, actual.checker.saved.checkpoint)
	}
}

func TestRandomFaultsExposeInjectedDefects(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		injected defect
		expected string
	}{
		{trustsAnyDisk, consensus.ErrInconsistent.Error()},
		{trustsAnyDisk, "lacks saved batches"},
		{skipsSync, "before it was durable"},
		{resendsEarly, "executed twice"},
	} {
		t.Run(string(test.injected), func(t *testing.T) {
			const maxSeedCount = 3000
			for seed := range uint64(maxSeedCount) {
				w := newRandomWorld(seed, test.injected)
				w.runRandomFaults()
				if w.violation != nil && strings.Contains(w.violation.Error(), test.expected) {
					t.Logf("seed %d: %v", seed, w.violation)
					return
				}
			}
			t.Fatalf("none of %d seeds reported %q", maxSeedCount, test.expected)
		})
	}
}

// TestCommitsResume measures simulated time, so the speed of the test machine has no effect.
func TestCommitsResume(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name       string
		limit      time.Duration
		stopLeader func(*host)
	}{
		{"first start", 1500 * time.Millisecond, nil},
		{"power loss", 2 * time.Second, (*host).losePower},
		{"process crash", 2 * time.Second, func(h *host) { h.crashProcess(); h.closeConnections() }},
		{"leader cannot receive", 2 * time.Second, func(h *host) {
			h.world.filterMessage = func(_, receiver *host, _ consensus.Message) verdict {
				if receiver == h {
					return drop
				}
				return deliver
			}
		}},
		{"handover", 300 * time.Millisecond, func(h *host) { h.handleInput(func(core *consensus.Node) { core.PrepareStop() }) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			var durations []time.Duration
			for seed := range *seedCount {
				w := newWorld(seed, 3+2*int(seed%2), noDefect)
				w.maxLatency, w.maxSyncDuration = 20*time.Millisecond, 10*time.Millisecond
				if test.stopLeader != nil {
					require.True(t, w.runUntil(convergenceTimeout, w.checker.isConverged))
					w.runFor(w.drawDuration(time.Second))
					test.stopLeader(w.findLeader())
				}
				start := w.now
				w.origins[0].enqueueTransaction()
				require.True(t, w.runUntil(convergenceTimeout, func() bool { return len(w.checker.isExecuted) > 0 }), w.violation)
				durations = append(durations, w.now-start)
			}
			slices.Sort(durations)
			t.Logf("median %s, p99 %s, maximum %s", durations[len(durations)/2], durations[len(durations)*99/100], slices.Max(durations))
			require.Less(t, slices.Max(durations), test.limit)
		})
	}
}

func TestWrongClockOnLeaderDoesNotReachLedger(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		w, leader, _ := startSchedule(t, 3, noDefect)
		leader.clockOffset = offset
		w.runFor(10 * time.Second)
		w.commitTransaction(t)
		require.Same(t, leader, w.findLeader())
		require.WithinDuration(t, startTime.Add(w.now), leader.log.LastHeader().Timestamp.Time(), time.Second)
	}
}

func TestElectsLeaderOnSlowDisks(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		w := newWorld(seed, 5, noDefect)
		w.maxSyncDuration = 2 * time.Second
		w.origins[0].enqueueTransaction()
		require.True(t, w.runUntil(2*time.Minute, w.checker.isConverged), w.violation)
	}
}
