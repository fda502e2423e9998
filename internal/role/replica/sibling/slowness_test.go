package sibling

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
)

const siblingCost = 10 * time.Microsecond

var healthySibling = health{delay: 3 * time.Millisecond, replayCost: siblingCost}

// machineModel feeds a detector with the samples of a machine that pauses at the start of each second.
type machineModel struct {
	slownessDetector
	pause, timerDelay, batchDelay, replayCost time.Duration
	load                                      Load
}

func (machine *machineModel) runSeconds(count int) {
	for range count {
		for remaining, timerDelay := time.Second, machine.pause; remaining > 0; remaining, timerDelay = remaining-sampleInterval-timerDelay, machine.timerDelay {
			machine.addBatch(1, machine.replayCost, machine.batchDelay)
			if machine.addSample(sampleInterval+timerDelay, timerDelay, machine.load) {
				machine.endPeriod(healthySibling)
			}
		}
	}
}

func TestSlownessNeedsDelayThatClientsDoNotExplain(t *testing.T) {
	const millisecond = time.Millisecond
	for name, test := range map[string]struct {
		machine machineModel
		// secondCount is when the node becomes slow, or 0.
		secondCount int
	}{
		"healthy":                 {machineModel{batchDelay: 3 * millisecond, replayCost: siblingCost}, 0},
		"short pauses":            {machineModel{pause: 50 * millisecond}, 0},
		"long pauses":             {machineModel{pause: 300 * millisecond}, 3},
		"steal time":              {machineModel{timerDelay: 5 * millisecond, batchDelay: 15 * millisecond}, 3},
		"half speed, light load":  {machineModel{batchDelay: 6 * millisecond, replayCost: 2 * siblingCost}, 0},
		"half speed, heavy load":  {machineModel{replayCost: 2 * siblingCost, load: Load{QueueDelay: 100 * millisecond}}, 2},
		"full speed, overloaded":  {machineModel{batchDelay: 20 * millisecond, replayCost: siblingCost, load: Load{QueueDelay: time.Second}}, 0},
		"replay 100 ms behind":    {machineModel{batchDelay: 100 * millisecond}, 1},
		"replay that has stopped": {machineModel{load: Load{ReplayDelay: time.Hour}}, 1},
	} {
		machine, actual := test.machine, 0
		for second := 1; second <= 60 && actual == 0; second++ {
			if machine.runSeconds(1); machine.isSlow {
				actual = second
			}
		}
		require.Equal(t, test.secondCount, actual, name)
	}
}

func TestOnePauseIsNotSlowness(t *testing.T) {
	machine := machineModel{pause: time.Minute}
	machine.runSeconds(1)
	machine.pause = 0
	for range 10 {
		require.False(t, machine.isSlow)
		machine.runSeconds(1)
	}
}

func TestEqualNoisyMachinesAreNotSlow(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var detectors [3]slownessDetector
	var reported [3]health
	slowCount, periodCount := 0, 30_000
	for period := range periodCount {
		index := period % 3
		detectors[index].addSample(minPeriodDuration, 0, Load{ReplayDelay: time.Duration(random.ExpFloat64() * float64(10*time.Millisecond))})
		reported[index] = detectors[index].endPeriod(health{delay: min(reported[(index+1)%3].delay, reported[(index+2)%3].delay)})
		if reported[index].isSlow {
			slowCount++
		}
	}
	require.Less(t, slowCount, periodCount/200)
}

func TestRelapseDoublesTheRecovery(t *testing.T) {
	var machine machineModel
	measureRecovery := func() (secondCount int) {
		machine.pause = 300 * time.Millisecond
		machine.runSeconds(6)
		for machine.pause = 0; machine.isSlow; secondCount++ {
			machine.runSeconds(1)
		}
		return secondCount
	}
	for _, expected := range []int{5, 10, 20, 41, 41} {
		require.InDelta(t, expected, measureRecovery(), 1)
	}
	machine.runSeconds(70)
	require.InDelta(t, 5, measureRecovery(), 1)
}

func TestSlowNodeReturnsSoonIfItsSiblingsAreNoBetter(t *testing.T) {
	detector := slownessDetector{isSlow: true, recoveryPeriodCount: maxRecoveryPeriodCount}
	for range urgentPeriodCount {
		require.True(t, detector.isSlow)
		detector.addSample(minPeriodDuration, 0, Load{ReplayDelay: 50 * time.Millisecond})
		detector.endPeriod(health{delay: 60 * time.Millisecond})
	}
	require.False(t, detector.isSlow)
}

func TestOwnPausesDoNotOutdateASiblingsHealth(t *testing.T) {
	group := newUnconnectedGroup(Config{Logger: slog.New(slog.DiscardHandler)})
	sibling := newLink(proof.Node{ID: 1})
	sibling.isConnected, sibling.isCurrentRelease, sibling.health, sibling.remainingPeriodCount = true, true, healthySibling, healthPeriodCount
	group.links[1], group.barrier.siblings[1] = sibling, &progress{}
	runPeriods := func(count int, timerDelay time.Duration) Withdrawal {
		for range count {
			group.slowness.addSample(minPeriodDuration+timerDelay, timerDelay, Load{})
			group.updateWithdrawal(0)
		}
		return group.GetWithdrawal()
	}
	require.Equal(t, LeftCommitPath, runPeriods(healthPeriodCount, time.Minute))
	require.Equal(t, Serving, runPeriods(urgentPeriodCount, 0), "the sibling has stayed silent")
}

func TestConditionsForMovingClients(t *testing.T) {
	healthy := siblingSummary{attachedCount: 2, healthyCount: 1}
	overloaded := siblingSummary{2, 2, health{queueDelay: 100 * time.Millisecond}}
	slow, lagging := health{isSlow: true, delay: 30 * time.Millisecond}, health{isSlow: true, delay: maxPeriodDelay}
	var state withdrawalState
	for index, step := range []struct {
		own                          health
		wasPeriodSlow                bool
		siblings                     siblingSummary
		connectionCount, periodCount int
		expected                     Withdrawal
	}{
		{slow, true, siblingSummary{attachedCount: 2}, MinMovedConnectionCount, 1, Serving},
		{slow, true, healthy, MinMovedConnectionCount - 1, 1, LeftCommitPath},
		{slow, false, healthy, MinMovedConnectionCount, 1, LeftCommitPath},
		{slow, true, overloaded, MinMovedConnectionCount, 1, LeftCommitPath},
		{slow, true, siblingSummary{2, 1, health{queueDelay: 10 * time.Millisecond}}, MinMovedConnectionCount, 1, LeftCommitPath},
		{lagging, true, overloaded, MinMovedConnectionCount, 1, MovingClients},
		{slow, false, healthy, 0, 1, MovingClients},
		{slow, true, overloaded, MinMovedConnectionCount, 1, LeftCommitPath},
		{slow, true, healthy, MinMovedConnectionCount, overloadPeriodCount - 1, LeftCommitPath},
		{slow, true, healthy, MinMovedConnectionCount, 1, MovingClients},
		{slow, true, siblingSummary{attachedCount: 1}, 0, 1, MovingClients},
		{slow, true, siblingSummary{}, 0, 1, Serving},
		{slow, true, healthy, 0, 1, LeftCommitPath},
		{health{}, false, healthy, 0, 1, Serving},
	} {
		for range step.periodCount {
			state.endPeriod(step.own, step.wasPeriodSlow, step.connectionCount, step.siblings)
		}
		require.Equal(t, step.expected, state.withdrawal, "step=%d", index)
	}
}

func TestReadHeightMustBeRequestedAfterTheReadAndApplied(t *testing.T) {
	group := newUnconnectedGroup(Config{})
	applyBatch := func(height proof.Height) {
		group.ObserveApplied(&proof.Batch{Header: proof.Header{Height: height}}, 0, 0)
	}
	readStart := time.Now()
	applyBatch(5)
	group.addReadHeight(readHeight{5, readStart.Add(-1)})
	group.addReadHeight(readHeight{7, readStart.Add(1)})
	group.addReadHeight(readHeight{9, readStart.Add(2)})
	applyBatch(6)
	require.False(t, group.HasReadHeight(readStart))
	applyBatch(7)
	require.True(t, group.HasReadHeight(readStart))
	require.False(t, group.HasReadHeight(readStart.Add(1)))
}
