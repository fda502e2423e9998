package dispatch

import (
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/vinterhall/vinterdb/internal/base/priority"
)

// Waking a sleeping thread takes several times as long as a point statement, above all in a virtual machine, and a request
// that passes through the Go runtime's poller wakes two or three. So up to maxPollerCount workers without a ready socket keep their
// processors and wait for the next request themselves. They spin if the process has threads to spare, and otherwise block.
const (
	maxPollerCount   = 2
	busyPollDuration = 300 * time.Microsecond
	// blockingPollTimeout bounds the time for which a blocked worker keeps other goroutines from its processor.
	blockingPollTimeout = time.Millisecond
	// reservedThreadCount threads never spin, because replay and the messages between nodes need them.
	reservedThreadCount = 4
)

// computeBusyPollerLimit returns how many workers may spin at once in a process with threadCount as its GOMAXPROCS.
func computeBusyPollerLimit(threadCount int) int {
	return min(max(threadCount-reservedThreadCount, 0)/2, maxPollerCount)
}

// pollUntilReady reports whether a socket has become ready. It needs the mutex, and releases it meanwhile.
func (dispatcher *Dispatcher) pollUntilReady(current *worker, allowsBlockingPoll bool) bool {
	for !dispatcher.isClosed && dispatcher.pollInterval.Load() != 0 {
		if dispatcher.pollerCount.Load() > 0 || !hasSpareProcessor() {
			return false
		}
		dispatcher.pollAfterInterval(current)
		if dispatcher.ready.countSockets() > 0 {
			return true
		}
	}
	pollerCount := int(dispatcher.pollerCount.Load())
	canSpin := pollerCount < dispatcher.busyPollerLimit
	if dispatcher.isClosed || pollerCount >= maxPollerCount || !canSpin && (!allowsBlockingPoll || !hasSpareProcessor()) {
		return false
	}
	dispatcher.pollerCount.Add(1)
	dispatcher.mutex.Unlock()
	dispatcher.updateNotifications()
	// Each poller takes one event, so that concurrent requests run on different threads.
	var events [1]unix.EpollEvent
	var eventCount int
	if canSpin {
		eventCount = dispatcher.spinForEvents(current, events[:])
	} else {
		eventCount = waitForEvents(dispatcher.epollDescriptor, events[:], blockingPollTimeout)
		current.timeSliceEnd = time.Now().Add(minTimeSliceDuration) // The spare processor has served the rest of the process.
	}
	dispatcher.pollerCount.Add(-1)
	hasUnreportedEvents := dispatcher.updateNotifications()
	dispatcher.mutex.Lock()
	dispatcher.deliverEvents(events[:eventCount])
	if hasUnreportedEvents {
		dispatcher.requestPoll()
	}
	return dispatcher.ready.countSockets() > 0
}

// hasSpareProcessor reports whether a processor besides the caller's is idle. The runtime polls the network on that one.
func hasSpareProcessor() bool {
	_, idleCount := priority.ReadProcessorCounts()
	return idleCount > 1
}

func (dispatcher *Dispatcher) spinForEvents(current *worker, events []unix.EpollEvent) (eventCount int) {
	eventCount = readEvents(dispatcher.epollDescriptor, events)
	for start := time.Now(); eventCount == 0; eventCount = readEvents(dispatcher.epollDescriptor, events) {
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // It cannot fail.
		now := time.Now()
		if now.Sub(start) > busyPollDuration {
			break
		}
		// The dispatcher is idle, so it does not keep the rest of the process from running.
		current.timeSliceEnd = now.Add(minTimeSliceDuration)
	}
	return eventCount
}

// pollAfterInterval makes the next poll in place of the timer, whose wake-up costs three threads a context switch each. The worker
// keeps its processor meanwhile, and the timer expires only if the worker then blocks or computes for two intervals.
func (dispatcher *Dispatcher) pollAfterInterval(current *worker) {
	interval := time.Duration(dispatcher.pollInterval.Load())
	delay := max(interval-time.Since(dispatcher.pollTime), 0)
	dispatcher.setTimer(delay+2*interval, interval)
	dispatcher.pollerCount.Add(1)
	dispatcher.mutex.Unlock()
	timeout := unix.NsecToTimespec(int64(delay))
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0) // A signal only makes the poll early.
	events := dispatcher.workerEvents[:readEvents(dispatcher.epollDescriptor, dispatcher.workerEvents[:])]
	dispatcher.mutex.Lock()
	dispatcher.pollerCount.Add(-1)
	dispatcher.deliverEvents(events)
	current.timeSliceEnd = dispatcher.pollTime.Add(minTimeSliceDuration)
	// The interval may have become 0 meanwhile.
	if hasUnreportedEvents := dispatcher.updateNotifications(); hasUnreportedEvents {
		dispatcher.requestPoll()
	}
}

// updateNotifications lets events wake the Go runtime's poller only while neither a worker nor the timer polls.
func (dispatcher *Dispatcher) updateNotifications() (hasUnreportedEvents bool) {
	dispatcher.notifierMutex.Lock()
	defer dispatcher.notifierMutex.Unlock()
	hasPollers := dispatcher.pollerCount.Load() > 0 || dispatcher.pollInterval.Load() != 0
	if hasPollers == dispatcher.isNotifierDisabled || dispatcher.notifierDescriptor < 0 {
		return false
	}
	dispatcher.isNotifierDisabled = hasPollers
	var events [1]unix.EpollEvent
	if !hasPollers {
		events[0].Events = unix.EPOLLIN
	}
	if err := unix.EpollCtl(dispatcher.notifierDescriptor, unix.EPOLL_CTL_MOD, dispatcher.epollDescriptor, &events[0]); err != nil {
		panic(fmt.Errorf("modify the notifier's epoll set: %w", err)) // Only an invalid argument can cause this.
	}
	if hasPollers {
		return false
	}
	// The runtime's poller is edge-triggered, and may get no edge for an event that is already pending.
	return readEvents(dispatcher.notifierDescriptor, events[:]) > 0
}
