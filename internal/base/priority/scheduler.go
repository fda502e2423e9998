package priority

import (
	"container/heap"
	"runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// turnDuration bounds the time for which a turn keeps other work from a processor.
	turnDuration = time.Millisecond
	// turnExpiry allows for the task's wake-up and its last step.
	turnExpiry = 2 * turnDuration
	// minShareDivisor guarantees all tasks together a fifth of one processor.
	minShareDivisor = 5
)

// Scheduler gives idle processors to tasks of low priority, one turn at a time. It leaves one processor without a turn,
// because Go polls the network only on an idle one. A turn expires by itself, so a task that blocks or never ends its
// turn delays no other. The zero value is ready, and it is safe for concurrent use.
type Scheduler struct {
	// readProcessorCounts replaces ReadProcessorCounts in tests.
	readProcessorCounts func() (totalCount, idleCount int)

	longJobCount atomic.Int64

	mutex   sync.Mutex
	waiting turnQueue
	running []*turn
	// timer is pending while waiting is not empty.
	timer      *time.Timer
	hasTimeout bool
	// minShareTime is when the next turn starts even without an idle processor. It follows from the duration of latest.
	minShareTime time.Time
	latest       *turn
}

// turn is a task's request for a processor.
type turn struct {
	rank, start time.Time
	granted     chan struct{}
	// index is the turn's index in Scheduler.waiting, or -1.
	index int
}

// CountWaitingTasks returns the number of tasks that wait for a turn.
func (scheduler *Scheduler) CountWaitingTasks() int {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	return len(scheduler.waiting)
}

// replaceTurn ends or withdraws previous, and queues next. Either may be nil.
func (scheduler *Scheduler) replaceTurn(previous, next *turn) {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	now := time.Now()
	if previous != nil && previous.index >= 0 {
		heap.Remove(&scheduler.waiting, previous.index)
	} else if previous != nil && previous == scheduler.latest {
		scheduler.minShareTime = previous.start.Add(minShareDivisor * min(now.Sub(previous.start), turnDuration))
	}
	scheduler.running = slices.DeleteFunc(scheduler.running, func(running *turn) bool { return running == previous })
	if next != nil {
		heap.Push(&scheduler.waiting, next)
	}
	scheduler.grantTurns(now)
}

func (scheduler *Scheduler) handleTimeout() {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	scheduler.hasTimeout = false
	scheduler.grantTurns(time.Now())
}

// grantTurns needs the mutex. The caller is about to block or end, so its processor counts as idle.
func (scheduler *Scheduler) grantTurns(now time.Time) {
	if len(scheduler.waiting) == 0 {
		return
	}
	readCounts := ReadProcessorCounts
	if scheduler.readProcessorCounts != nil {
		readCounts = scheduler.readProcessorCounts
	}
	totalCount, idleCount := readCounts()
	scheduler.running = slices.DeleteFunc(scheduler.running, func(running *turn) bool { return now.Sub(running.start) >= turnExpiry })
	// With two idle processors, some of the running turns belong to tasks that are blocked.
	for ; len(scheduler.waiting) > 0; idleCount-- {
		hasProcessor := idleCount > 1 || idleCount == 1 && len(scheduler.running) < max(totalCount-1, 1)
		if !hasProcessor && now.Before(scheduler.minShareTime) {
			break
		}
		first := heap.Pop(&scheduler.waiting).(*turn)
		first.start, scheduler.latest, scheduler.minShareTime = now, first, now.Add(minShareDivisor*turnDuration)
		scheduler.running = append(scheduler.running, first)
		close(first.granted)
	}
	if len(scheduler.waiting) == 0 || scheduler.hasTimeout {
		return
	}
	scheduler.hasTimeout = true
	if scheduler.timer == nil {
		scheduler.timer = time.AfterFunc(turnDuration, scheduler.handleTimeout)
	} else {
		scheduler.timer.Reset(turnDuration)
	}
}

var samplePool = sync.Pool{New: func() any {
	return &[3]metrics.Sample{{Name: "/sched/gomaxprocs:threads"}, {Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}}
}}

// ReadProcessorCounts counts a processor as idle if no goroutine but the caller uses it or waits for it.
func ReadProcessorCounts() (totalCount, idleCount int) {
	samples := samplePool.Get().(*[3]metrics.Sample)
	defer samplePool.Put(samples)
	metrics.Read(samples[:])
	totalCount = int(samples[0].Value.Uint64())
	return totalCount, totalCount - int(samples[1].Value.Uint64()) - int(samples[2].Value.Uint64()) + 1
}

// turnQueue is a heap with the earliest rank first.
type turnQueue []*turn

func (queue turnQueue) Len() int { return len(queue) }

func (queue turnQueue) Less(left, right int) bool { return queue[left].rank.Before(queue[right].rank) }

func (queue turnQueue) Swap(left, right int) {
	queue[left], queue[right] = queue[right], queue[left]
	queue[left].index, queue[right].index = left, right
}

func (queue *turnQueue) Push(element any) {
	added := element.(*turn)
	added.index, *queue = len(*queue), append(*queue, added)
}

func (queue *turnQueue) Pop() any {
	lastIndex := len(*queue) - 1
	last := (*queue)[lastIndex]
	last.index, (*queue)[lastIndex], *queue = -1, nil, (*queue)[:lastIndex]
	return last
}
