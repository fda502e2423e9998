package dispatch

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// Waking a sleeping thread takes several times as long as a point statement, above all in a virtual machine.
// So a worker without a ready socket polls for busyPollDuration before it sleeps.
const (
	busyPollDuration = 300 * time.Microsecond
	// reservedThreadCount threads never poll, because replay and the messages between nodes need them.
	reservedThreadCount = 4
	maxBusyPollerCount  = 2
)

// computeBusyPollerLimit returns how many workers may poll at once in a process with threadCount as its GOMAXPROCS.
func computeBusyPollerLimit(threadCount int) int {
	return min(max(threadCount-reservedThreadCount, 0)/2, maxBusyPollerCount)
}

// pollUntilReady reports whether a socket has become ready. It needs the mutex, and releases it meanwhile.
func (dispatcher *Dispatcher) pollUntilReady(current *worker) bool {
	if int(dispatcher.busyPollerCount.Load()) >= dispatcher.busyPollerLimit || dispatcher.isClosed || dispatcher.pollInterval.Load() != 0 {
		return false
	}
	dispatcher.busyPollerCount.Add(1)
	dispatcher.mutex.Unlock()
	dispatcher.updateNotifications()
	// Each poller takes one event, so that concurrent requests run on different threads.
	var events [1]unix.EpollEvent
	eventCount := readEvents(dispatcher.epollDescriptor, events[:])
	for start := time.Now(); eventCount == 0; eventCount = readEvents(dispatcher.epollDescriptor, events[:]) {
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // It cannot fail.
		now := time.Now()
		if now.Sub(start) > busyPollDuration {
			break
		}
		// The dispatcher is idle, so it does not keep the rest of the process from running.
		current.timeSliceEnd = now.Add(minTimeSliceDuration)
	}
	dispatcher.busyPollerCount.Add(-1)
	hasUnreportedEvents := dispatcher.updateNotifications()
	dispatcher.mutex.Lock()
	dispatcher.deliverEvents(events[:eventCount])
	if hasUnreportedEvents {
		dispatcher.requestPoll()
	}
	return dispatcher.ready.countSockets() > 0
}

// updateNotifications lets events wake the Go runtime's poller only while neither a worker nor the timer polls.
func (dispatcher *Dispatcher) updateNotifications() (hasUnreportedEvents bool) {
	dispatcher.notifierMutex.Lock()
	defer dispatcher.notifierMutex.Unlock()
	hasPollers := dispatcher.busyPollerCount.Load() > 0 || dispatcher.pollInterval.Load() != 0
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
