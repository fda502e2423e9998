package execute

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"time"
)

const (
	maxWorkersPerScan = 16
	// busyPause is several times as long as the pauseInterval rows between two pauses.
	busyPause = 2 * time.Millisecond
)

// workerLimiter keeps the workers of all parallel scans below the number of processors. Go polls
// the network only on an idle processor, so short statements need one that no scan occupies.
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

// pauseIfBusy gives up the processor if no other one is idle, because goroutines have no priorities.
func pauseIfBusy() {
	samples := []metrics.Sample{
		{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/gomaxprocs:threads"},
	}
	metrics.Read(samples)
	if samples[0].Value.Uint64()+samples[1].Value.Uint64() >= samples[2].Value.Uint64() {
		time.Sleep(busyPause)
	}
}
