package execute

import (
	"runtime"
	"sync"
)

const maxWorkersPerScan = 16

// workerLimiter keeps the workers of all parallel scans below the number of processors, which is as many
// as priority.Scheduler runs at a time.
type workerLimiter struct {
	mutex       sync.Mutex
	activeCount int
}

// scanWorkers is shared by all statements of the process, as its processors are.
var scanWorkers workerLimiter

// acquireWorkers returns 0 unless at least two workers are available. It never waits.
func (limiter *workerLimiter) acquireWorkers() (count int) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	count = min(runtime.GOMAXPROCS(0)-1-limiter.activeCount, maxWorkersPerScan)
	if count < 2 {
		return 0
	}
	limiter.activeCount += count
	return count
}

func (limiter *workerLimiter) releaseWorkers(count int) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	limiter.activeCount -= count
}
