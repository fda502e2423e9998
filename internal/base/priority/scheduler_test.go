package priority

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const stepDuration = 50 * time.Microsecond

// machineModel computes by sleeping in a synctest bubble.
type machineModel struct {
	Scheduler
	runningCount atomic.Int64
}

func newMachineModel(processorCount, foregroundCount int) *machineModel {
	machine := new(machineModel)
	machine.readProcessorCounts = func() (int, int) {
		return processorCount, processorCount - foregroundCount - int(machine.runningCount.Load())
	}
	return machine
}

// compute returns the processor time that one task has got when ctx ends.
func (machine *machineModel) compute(ctx context.Context) (usedTime time.Duration) {
	var task Task
	job := Job{Scheduler: &machine.Scheduler}
	defer job.Finish()
	for ; ctx.Err() == nil; usedTime += stepDuration {
		machine.runningCount.Add(1)
		time.Sleep(stepDuration)
		machine.runningCount.Add(-1)
		job.YieldIfDue(ctx, &task)
	}
	return usedTime
}

func TestTasksShareTheIdleProcessors(t *testing.T) {
	for name, test := range map[string]struct {
		processorCount, foregroundCount, taskCount int
		expectedCores                              float64
	}{
		"one task":        {4, 0, 1, 1},
		"idle node":       {4, 0, 8, 3},
		"one processor":   {1, 0, 8, 1},
		"busy node":       {4, 2, 8, 2},
		"overloaded node": {4, 100, 8, 0.2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				machine, usedTimes := newMachineModel(test.processorCount, test.foregroundCount), make([]time.Duration, test.taskCount)
				const duration = 2 * time.Second
				ctx, cancel := context.WithTimeout(t.Context(), duration)
				defer cancel()
				var tasks sync.WaitGroup
				for index := range usedTimes {
					time.Sleep(time.Microsecond) // No two steps end at the same instant.
					tasks.Go(func() { usedTimes[index] = machine.compute(ctx) })
				}
				tasks.Wait()
				for _, usedTime := range usedTimes {
					require.InEpsilon(t, test.expectedCores/float64(test.taskCount), float64(usedTime)/float64(duration), 0.2)
				}
				require.Zero(t, machine.CountWaitingTasks())
			})
		})
	}
}

func TestShortComputationNeedsNoTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machine := newMachineModel(1, 100)
		ctx, cancel := context.WithTimeout(t.Context(), unscheduledDuration-time.Microsecond)
		defer cancel()
		require.Equal(t, unscheduledDuration, machine.compute(ctx))
	})
}

func TestYoungTaskPassesOldOnesAndAbandonedTurnsExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machine, start, order := newMachineModel(2, 1), time.Now(), make(chan string, 4)
		new(Task).WaitForTurn(t.Context(), &machine.Scheduler)
		queueTask := func(name string, task *Task) {
			go func() {
				task.WaitForTurn(t.Context(), &machine.Scheduler)
				order <- name
			}()
			time.Sleep(time.Microsecond)
		}
		queueTask("first old", &Task{turnCount: maxYoungTurnCount})
		queueTask("first young", new(Task))
		queueTask("second old", &Task{turnCount: maxYoungTurnCount})
		queueTask("second young", new(Task))
		for index, expected := range []string{"first young", "second young", "first old", "second old"} {
			require.Equal(t, expected, <-order)
			require.Equal(t, time.Duration(index+1)*turnExpiry, time.Since(start))
		}
	})
}

func TestBacklogCountsOnlyLongJobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machine := newMachineModel(2, 100)
		ctx, cancel := context.WithCancel(t.Context())
		var tasks sync.WaitGroup
		for range 2 * MinOverloadLength {
			tasks.Go(func() { new(Task).WaitForTurn(ctx, &machine.Scheduler) })
		}
		synctest.Wait()
		require.False(t, machine.IsBacklogged(), "with handshakes")
		for range MinOverloadLength {
			tasks.Go(func() { machine.compute(ctx) })
		}
		time.Sleep(2 * unscheduledDuration)
		require.True(t, machine.IsBacklogged())
		cancel()
		tasks.Wait()
		require.Zero(t, machine.longJobCount.Load())
	})
}
