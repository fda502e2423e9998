package state

import (
	"sync"
	"sync/atomic"
	"time"
)

// runTasks works alone while it has taken at most serialWorkLimit, plus maxCachedTaskTime per task. Waking
// another thread costs about as much CPU as ten cached lookups, so it pays only for tasks that wait for
// the disk.
const (
	serialWorkLimit   = 60 * time.Microsecond
	maxCachedTaskTime = 60 * time.Microsecond
)

// runTasks calls run for each index below taskCount, on up to workerCount goroutines, and returns
// one of the errors. With isLarge, it does not try to finish alone first.
func runTasks(taskCount, workerCount int, isLarge bool, run func(index int) error) error {
	startedCount := 0
	for start := time.Now(); startedCount < taskCount && !isLarge; startedCount++ {
		if err := run(startedCount); err != nil {
			return err
		}
		isLarge = workerCount > 1 && time.Since(start) > serialWorkLimit+time.Duration(startedCount+1)*maxCachedTaskTime
	}
	if startedCount == taskCount {
		return nil
	}
	var nextIndex atomic.Int64
	var failure atomic.Pointer[error]
	nextIndex.Store(int64(startedCount))
	// This counts tasks, not workers: on a busy node a worker may not start before all tasks are done.
	var pendingTasks sync.WaitGroup
	pendingTasks.Add(taskCount - startedCount)
	runWorker := func() {
		claimedCount := 0
		for index := int(nextIndex.Add(1)) - 1; index < taskCount; index = int(nextIndex.Add(1)) - 1 {
			claimedCount++
			if failure.Load() != nil {
				continue
			}
			if err := run(index); err != nil {
				failure.Store(new(err))
			}
		}
		if claimedCount > 0 {
			pendingTasks.Add(-claimedCount)
		}
	}
	for range min(workerCount, taskCount-startedCount) - 1 {
		go runWorker()
	}
	runWorker()
	pendingTasks.Wait()
	if err := failure.Load(); err != nil {
		return *err
	}
	return nil
}
