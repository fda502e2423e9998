package priority

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// unscheduledDuration is the time for which a computation runs before it needs turns.
	unscheduledDuration = 3 * time.Millisecond
	// callsPerClockReading keeps short computations from reading the clock at all.
	callsPerClockReading = 4
)

// Job is one computation, such as a statement, on any number of goroutines. Without a Scheduler it never waits.
type Job struct {
	Scheduler *Scheduler
	isLong    atomic.Bool
}

// YieldIfDue is called between the steps of task, which should be much shorter than a millisecond. Once the task is
// long, it waits for its next turn or for the end of ctx.
func (job *Job) YieldIfDue(ctx context.Context, task *Task) {
	task.callCount++
	if task.callCount%callsPerClockReading != 0 || job.Scheduler == nil {
		return
	}
	if task.turnEnd.IsZero() {
		task.turnEnd = time.Now().Add(unscheduledDuration)
	} else if time.Until(task.turnEnd) <= 0 {
		if !job.isLong.Swap(true) {
			job.Scheduler.longJobCount.Add(1)
		}
		task.WaitForTurn(ctx, job.Scheduler)
		task.turnEnd = time.Now().Add(turnDuration)
	}
}

// Finish reports whether the job has needed a turn, and makes it ready for the next computation. Its tasks must have ended.
func (job *Job) Finish() (wasLong bool) {
	if wasLong = job.isLong.Load(); wasLong {
		job.isLong.Store(false)
		job.Scheduler.longJobCount.Add(-1)
	}
	return wasLong
}

// CountLongJobs returns the number of unfinished jobs that have needed a turn.
func (scheduler *Scheduler) CountLongJobs() int { return int(scheduler.longJobCount.Load()) }

// IsBacklogged reports whether so many jobs wait for turns that the node should start no long one.
func (scheduler *Scheduler) IsBacklogged() bool {
	return scheduler.CountLongJobs() >= MinOverloadLength && scheduler.CountWaitingTasks() >= MinOverloadLength
}
