package sibling

import (
	"math/bits"
	"time"
)

// A slow machine delays its own clients and the commits of its siblings, but may never reach lateTimeout. Its siblings
// look just as late to it, so acknowledgements cannot tell which node is slow. Each node measures itself instead, and
// compares the result with theirs.
const (
	// maxDelay is the wait for a core or for replay above which a node is late.
	maxDelay = 25 * time.Millisecond
	// maxReplayDelay is more than the node's own clients can cause, because replay has priority over them.
	maxReplayDelay = 250 * time.Millisecond
	// A period is late if the node was for 1/lateShareDivisor of it. It can be slow only at twice that, so that noise on all
	// machines seldom makes one slow and the others healthy. One pause, however long, falls into one period.
	minPeriodDuration = 500 * time.Millisecond
	lateShareDivisor  = 10
	// A node is slow after minSlowPeriodCount of the last windowPeriodCount periods, until recoveryPeriodCount
	// consecutive ones were not. It is healthy with at most maxLatePeriodCount late periods in the window.
	windowPeriodCount, minSlowPeriodCount, maxLatePeriodCount = 10, 4, 2
	recoveryPeriodCount                                       = 10
	// slowCostPercent is the replay cost, relative to a sibling's, that shows a slower machine.
	slowCostPercent = 150
)

// Load is a node's work at one instant.
type Load struct {
	// QueueDelay is the wait of the oldest SQL request for a core, and ReplayDelay that of the oldest batch for replay.
	QueueDelay, ReplayDelay time.Duration
	ConnectionCount         int
}

// health is what a node tells its siblings after each period.
type health struct {
	isHealthy bool
	// replayCost is the mean replay time per transaction, or 0 if that is unknown. All nodes replay the same ones.
	replayCost time.Duration
}

// period sums the samples of at least minPeriodDuration.
type period struct {
	duration, lateDuration time.Duration
	// stalledDuration is the part of lateDuration that no load explains.
	stalledDuration, replayDuration time.Duration
	replayedCount                   int
}

// slownessDetector tells a slow machine from one that has too many clients. It does no I/O. The zero value is healthy.
type slownessDetector struct {
	current period
	// Bit i of latePeriods and slowPeriods describes the period i periods ago.
	latePeriods, slowPeriods uint32
	replayCost               time.Duration
	isSlow                   bool
}

func (detector *slownessDetector) addReplay(transactionCount int, duration time.Duration) {
	detector.current.replayedCount += transactionCount
	detector.current.replayDuration += duration
}

// addSample covers the time since the previous sample, which includes timerDelay.
func (detector *slownessDetector) addSample(elapsed, timerDelay time.Duration, load Load) (endsPeriod bool) {
	current := &detector.current
	current.duration += elapsed
	if timerDelay > maxDelay || load.ReplayDelay > maxReplayDelay {
		current.stalledDuration += elapsed
	}
	if max(timerDelay, load.QueueDelay, load.ReplayDelay) > maxDelay {
		current.lateDuration += elapsed
	}
	return current.duration >= minPeriodDuration
}

// endPeriod takes the highest replayCost of a healthy sibling, or 0.
func (detector *slownessDetector) endPeriod(siblingCost time.Duration) health {
	ended := detector.current
	if ended.replayedCount > 0 {
		detector.replayCost = ended.replayDuration / time.Duration(ended.replayedCount)
	}
	detector.current, detector.latePeriods, detector.slowPeriods = period{}, detector.latePeriods<<1, detector.slowPeriods<<1
	lateThreshold, isCostly := ended.duration/lateShareDivisor, siblingCost > 0 && 100*detector.replayCost >= slowCostPercent*siblingCost
	if ended.lateDuration >= lateThreshold {
		detector.latePeriods |= 1
	}
	if ended.stalledDuration >= 2*lateThreshold || isCostly && ended.lateDuration >= 2*lateThreshold {
		detector.slowPeriods |= 1
	}
	detector.isSlow = countRecent(detector.slowPeriods, windowPeriodCount) >= minSlowPeriodCount ||
		detector.isSlow && countRecent(detector.slowPeriods, recoveryPeriodCount) > 0
	return health{!detector.isSlow && countRecent(detector.latePeriods, windowPeriodCount) <= maxLatePeriodCount, detector.replayCost}
}

func (detector *slownessDetector) wasLastPeriodSlow() bool { return detector.slowPeriods&1 != 0 }

// isSettled reports whether samples can pause until the next batch.
func (detector *slownessDetector) isSettled() bool {
	return !detector.isSlow && detector.current.lateDuration == 0 && countRecent(detector.latePeriods, windowPeriodCount) == 0
}

func countRecent(periods uint32, count int) int { return bits.OnesCount32(periods & (1<<count - 1)) }
