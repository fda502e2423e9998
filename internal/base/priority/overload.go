// Package priority decides what a node does when it has more work than cores. Goroutines have no priorities, so
// each class of work yields to those before it:
//
//  1. Replay and the messages between nodes run whenever they are runnable.
//  2. Statements of open transactions run in the time slices of package dispatch.
//  3. New transactions follow them, and are refused once an OverloadDetector finds a standing queue.
//  4. Handshakes and long statements take turns on the processors that are left; see Scheduler.
//
// docs/internals/overload.md states the rules, and journal/overload.md the measurements.
package priority

import "time"

const (
	// MaxQueueDelay is the wait after which an overloaded node refuses a new transaction.
	MaxQueueDelay = 50 * time.Millisecond
	// MinOverloadLength is the shortest queue that indicates overload. Fewer clients limit their own latency,
	// because each has one request at a time.
	MinOverloadLength = 256
	// Overload begins if the delay exceeds MaxQueueDelay throughout overloadWindow, ends above minOverloadDelay, and
	// the queue loses less than 1/minDrainDivisor of its length meanwhile. It ends after recoveryDuration without a refusal,
	// which outlasts the pauses in which throttling clients send less than the capacity.
	// minOverloadDelay spares a pool of connections that merely keeps the node busy, whose queue cannot grow.
	minOverloadDelay = 3 * MaxQueueDelay
	overloadWindow   = 200 * time.Millisecond
	recoveryDuration = 500 * time.Millisecond
	minDrainDivisor  = 10
)

// GetHeadStart returns how much older a new transaction must be to run before a statement of an open one. In a long queue that
// covers the delays until shedding begins, which an admitted transaction would otherwise pay for each of its statements.
func GetHeadStart(queueLength int) time.Duration {
	if queueLength >= MinOverloadLength {
		return minOverloadDelay
	}
	return MaxQueueDelay
}

// OverloadDetector tells overload from the backlog after a stall, which drains by itself. The zero value is not
// overloaded. It is not safe for concurrent use.
type OverloadDetector struct {
	// windowStart is zero unless every request since then has had an excessive delay in a long queue.
	windowStart   time.Time
	initialLength int
	overloadEnd   time.Time
}

// ShouldRefuse takes each new request as it leaves the queue, with its wait and the number of requests that remain.
func (detector *OverloadDetector) ShouldRefuse(now time.Time, delay time.Duration, queueLength int) bool {
	if delay <= MaxQueueDelay {
		detector.windowStart = time.Time{}
		return false
	}
	if !now.Before(detector.overloadEnd) && !detector.detectStandingQueue(now, delay, queueLength) {
		return false
	}
	detector.windowStart, detector.overloadEnd = time.Time{}, now.Add(recoveryDuration)
	return true
}

func (detector *OverloadDetector) detectStandingQueue(now time.Time, delay time.Duration, queueLength int) bool {
	switch hasWindow := !detector.windowStart.IsZero(); {
	case queueLength < MinOverloadLength:
		detector.windowStart = time.Time{}
	case hasWindow && queueLength >= 2*detector.initialLength && delay > 2*MaxQueueDelay:
		return true // A burst would exhaust the clients' connections before the window ends.
	case hasWindow && now.Sub(detector.windowStart) < overloadWindow:
	case hasWindow && queueLength > detector.initialLength-detector.initialLength/minDrainDivisor:
		return delay > minOverloadDelay
	default:
		detector.windowStart, detector.initialLength = now, queueLength
	}
	return false
}
