package bench

import (
	"container/heap"
	"iter"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Waking a thread for each reply costs the generator, and a server on the same machine, more CPU than
// the statement itself (journal/load-generator.md). A busy loop with many connections therefore sleeps
// for coalescingDelay between polls, as a network card coalesces interrupts. The delay counts as latency.
const (
	coalescingDelay      = 200 * time.Microsecond
	coalescingTaskCount  = 32
	coalescingEventCount = 200 // per deadlineCheckInterval

	deadlineCheckInterval = 100 * time.Millisecond
)

// task is a coroutine that yields to its event loop while it sleeps or waits for its socket.
type task struct {
	body func()
	// loop is nil before and after body runs.
	loop   *eventLoop
	index  int
	resume func() (struct{}, bool)
	yield  func(struct{}) bool

	isReadable, isWaitingToRead, isBlocking bool
	readDeadline, wakeTime                  time.Time
}

// eventLoop runs one task at a time.
type eventLoop struct {
	epollDescriptor int
	sleepers        sleeperHeap
	unfinishedCount int
}

// runTasks runs all tasks to their end on the calling goroutine's thread.
func runTasks(tasks []*task) error {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	loop := &eventLoop{epollDescriptor: descriptor, unfinishedCount: len(tasks)}
	for index, t := range tasks {
		t.loop, t.index = loop, index
		t.resume, _ = iter.Pull(func(yield func(struct{}) bool) {
			t.yield = yield
			t.body()
			t.loop = nil
		})
		loop.resumeTask(t)
	}
	events := make([]unix.EpollEvent, 256)
	eventCount, isCoalescing, checkTime := 0, false, time.Now()
	for loop.unfinishedCount > 0 {
		readyCount, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(descriptor), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
		if errno == unix.EINTR {
			continue
		} else if errno != 0 {
			return errno
		}
		for _, event := range events[:readyCount] {
			t := tasks[event.Fd]
			t.isReadable = true
			if t.isWaitingToRead {
				loop.resumeTask(t)
			}
		}
		now := time.Now()
		for len(loop.sleepers) > 0 && !loop.sleepers[0].wakeTime.After(now) {
			loop.resumeTask(heap.Pop(&loop.sleepers).(*task))
		}
		eventCount += int(readyCount)
		if now.After(checkTime) {
			isCoalescing = len(tasks) >= coalescingTaskCount && eventCount >= coalescingEventCount
			eventCount, checkTime = 0, now.Add(deadlineCheckInterval)
			for _, t := range tasks {
				if t.isWaitingToRead && !t.readDeadline.IsZero() && now.After(t.readDeadline) {
					loop.resumeTask(t)
				}
			}
		}
		if readyCount == 0 && loop.unfinishedCount > 0 {
			loop.waitForWork(isCoalescing, checkTime)
		}
	}
	return nil
}

func (l *eventLoop) resumeTask(t *task) {
	if _, isUnfinished := t.resume(); !isUnfinished {
		l.unfinishedCount--
	}
}

// waitForWork ignores errors, because the caller tolerates an early return.
func (l *eventLoop) waitForWork(isCoalescing bool, deadline time.Time) {
	if isCoalescing {
		// An ordinary system call would make the runtime's monitor thread poll, at a quarter of the generator's CPU time.
		delay := unix.NsecToTimespec(int64(coalescingDelay))
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&delay)), 0, 0)
		return
	}
	timeout := time.Until(deadline)
	if len(l.sleepers) > 0 {
		timeout = min(timeout, time.Until(l.sleepers[0].wakeTime))
	}
	_, _ = unix.Ppoll([]unix.PollFd{{Fd: int32(l.epollDescriptor), Events: unix.POLLIN}}, new(unix.NsecToTimespec(int64(max(0, timeout)))), nil)
}

func (t *task) sleep(duration time.Duration) {
	t.wakeTime = time.Now().Add(duration)
	heap.Push(&t.loop.sleepers, t)
	t.yield(struct{}{})
}

// runBlocking runs call, which may wait for the network, without stalling the loop's other tasks.
func (t *task) runBlocking(call func()) {
	if t.loop == nil {
		call()
		return
	}
	t.isBlocking = true
	done := make(chan struct{}, 1)
	go func() {
		call()
		done <- struct{}{}
	}()
	for len(done) == 0 {
		t.sleep(2 * time.Millisecond)
	}
	<-done
	t.isBlocking = false
}

// sleeperHeap orders tasks by wakeTime.
type sleeperHeap []*task

func (h sleeperHeap) Len() int           { return len(h) }
func (h sleeperHeap) Less(i, j int) bool { return h[i].wakeTime.Before(h[j].wakeTime) }
func (h sleeperHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *sleeperHeap) Push(t any)        { *h = append(*h, t.(*task)) }

func (h *sleeperHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
