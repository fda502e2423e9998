package dispatch

import (
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Waking threads for a request costs more CPU time than a point statement, which then also finds the caches cold.
// So while clients mostly wait for commits, the dispatcher polls on a timer, and one worker serves all that has arrived.
const (
	// The poll interval is 1/waitDivisor of the mean time for which a request is parked. A request waits for half of it.
	waitDivisor     = 16
	minPollInterval = 200 * time.Microsecond
	maxPollInterval = time.Millisecond
	// minRequestsPerPoll is the mean below which the timer would wake threads as often as the requests do.
	minRequestsPerPoll = 2
	coalescingPeriod   = 100 * time.Millisecond
	// typicalHandlerDuration gives the number of sockets that one worker serves within a poll interval.
	typicalHandlerDuration = 25 * time.Microsecond
)

// coalescer derives the poll interval from the requests of the last period.
type coalescer struct {
	periodStart    time.Time
	requestCount   int
	parkedDuration time.Duration
	// initialQueueDelay is readyQueue.totalDelay at periodStart.
	initialQueueDelay time.Duration
}

// computeInterval returns a new interval once per period. It is 0 if each request should be served at once.
func (coalescer *coalescer) computeInterval(now time.Time, totalQueueDelay time.Duration) (interval time.Duration, isNew bool) {
	elapsed, requestCount := now.Sub(coalescer.periodStart), time.Duration(max(coalescer.requestCount, 1))
	if elapsed < coalescingPeriod {
		return 0, false
	}
	interval = min(coalescer.parkedDuration/requestCount/waitDivisor, maxPollInterval)
	// Requests that wait for a core form groups anyway, and a timer would only leave threads idle.
	isSaturated := (totalQueueDelay-coalescer.initialQueueDelay)/requestCount > interval
	coalescer.periodStart, coalescer.requestCount, coalescer.parkedDuration, coalescer.initialQueueDelay = now, 0, 0, totalQueueDelay
	if isSaturated || interval < minPollInterval || interval < minRequestsPerPoll*elapsed/requestCount {
		return 0, true
	}
	return interval, true
}

// setPollInterval needs the mutex.
func (dispatcher *Dispatcher) setPollInterval(interval time.Duration) {
	if previous := dispatcher.pollInterval.Swap(int64(interval)); previous == int64(interval) {
		return
	}
	dispatcher.setTimer(interval, interval)
	// Sockets that are queued or have unreported events have relied on the timer.
	if dispatcher.updateNotifications(); interval == 0 {
		dispatcher.requestPoll()
	}
}

// setTimer needs the mutex. A delay of 0 stops the timer.
func (dispatcher *Dispatcher) setTimer(delay, interval time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay)), Interval: unix.NsecToTimespec(int64(interval))}
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(dispatcher.timerDescriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	if errno != 0 {
		panic(fmt.Errorf("set the poll timer: %w", errno)) // Only an invalid argument can cause this.
	}
}
