package sibling

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const siblingCost = 10 * time.Microsecond

// machineModel feeds a detector with the samples of a machine that pauses at the start of each second.
type machineModel struct {
	slownessDetector
	pause, replayCost time.Duration
	load              Load
	health            health
}

func (machine *machineModel) runSeconds(count int) {
	for range count {
		for remaining, timerDelay := time.Second, machine.pause; remaining > 0; remaining, timerDelay = remaining-sampleInterval-timerDelay, 0 {
			machine.addReplay(1, machine.replayCost)
			if machine.addSample(sampleInterval+timerDelay, timerDelay, machine.load) {
				machine.health = machine.endPeriod(siblingCost)
			}
		}
	}
}

func TestSlownessNeedsDelayAndASlowMachine(t *testing.T) {
	for name, test := range map[string]struct {
		machine           machineModel
		isSlow, isHealthy bool
	}{
		"healthy":                 {machineModel{replayCost: siblingCost}, false, true},
		"short pauses":            {machineModel{pause: maxDelay}, false, true},
		"noise":                   {machineModel{pause: 2 * maxDelay}, false, false},
		"long pauses":             {machineModel{pause: 300 * time.Millisecond}, true, false},
		"half speed, light load":  {machineModel{replayCost: 2 * siblingCost}, false, true},
		"half speed, heavy load":  {machineModel{replayCost: 2 * siblingCost, load: Load{QueueDelay: 2 * maxDelay}}, true, false},
		"full speed, overloaded":  {machineModel{replayCost: siblingCost, load: Load{QueueDelay: time.Second, ReplayDelay: 2 * maxDelay}}, false, false},
		"replay stays far behind": {machineModel{load: Load{ReplayDelay: time.Second}}, true, false},
	} {
		machine := test.machine
		machine.runSeconds(4)
		require.Equal(t, test.isSlow, machine.isSlow, name)
		require.Equal(t, test.isHealthy, machine.health.isHealthy, name)
	}
}

func TestOnePauseIsNotSlowness(t *testing.T) {
	machine := machineModel{pause: time.Minute}
	machine.runSeconds(1)
	require.True(t, machine.health.isHealthy)
}

func TestOneGoodSecondDoesNotEndSlowness(t *testing.T) {
	var machine machineModel
	for _, step := range []struct {
		pause       time.Duration
		secondCount int
		isSlow      bool
	}{{300, 2, false}, {0, 1, false}, {300, 2, true}, {0, 4, true}, {300, 1, true}, {0, 4, true}, {0, 2, false}} {
		machine.pause = step.pause * time.Millisecond
		machine.runSeconds(step.secondCount)
		require.Equal(t, step.isSlow, machine.isSlow, "%+v", step)
	}
	require.True(t, machine.isSettled())
}

func TestConditionsForMovingClients(t *testing.T) {
	loseSiblings := func(previous Withdrawal, attachedCount, periodCount int) func(*withdrawalInput) {
		return func(input *withdrawalInput) {
			input.previous, input.healthyCount, input.attachedCount, input.unsupportedPeriodCount = previous, 0, attachedCount, periodCount
		}
	}
	for name, test := range map[string]struct {
		edit     func(*withdrawalInput)
		expected Withdrawal
	}{
		"two healthy siblings":    {func(*withdrawalInput) {}, MovingClients},
		"the only sibling":        {func(input *withdrawalInput) { input.healthyCount, input.siblingCount = 1, 1 }, MovingClients},
		"one of two siblings":     {func(input *withdrawalInput) { input.healthyCount = 1 }, LeftCommitPath},
		"few connections":         {func(input *withdrawalInput) { input.connectionCount-- }, LeftCommitPath},
		"recovering":              {func(input *withdrawalInput) { input.wasLastPeriodSlow = false }, LeftCommitPath},
		"already moving":          {func(input *withdrawalInput) { *input = withdrawalInput{MovingClients, true, false, 1, 2, 0, 2, 0} }, MovingClients},
		"no healthy sibling":      {loseSiblings(Serving, 2, 1), Serving},
		"briefly late siblings":   {loseSiblings(MovingClients, 2, maxGracePeriodCount), MovingClients},
		"briefly late sibling":    {loseSiblings(LeftCommitPath, 1, 1), LeftCommitPath},
		"lastingly late siblings": {loseSiblings(MovingClients, 2, maxGracePeriodCount+1), Serving},
		"no attached sibling":     {loseSiblings(MovingClients, 0, 1), Serving},
		"recovered":               {func(input *withdrawalInput) { input.previous, input.isSlow = MovingClients, false }, Serving},
	} {
		input := withdrawalInput{Serving, true, true, 2, 2, MinMovedConnectionCount, 2, 0}
		test.edit(&input)
		require.Equal(t, test.expected, input.chooseWithdrawal(), name)
	}
}
