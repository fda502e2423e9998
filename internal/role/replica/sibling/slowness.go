package sibling

import (
	"cmp"
	"math/bits"
	"time"
)

// A slow machine delays its own clients and the commits of its siblings, but may never reach lateTimeout. Its siblings
// look just as late to it, so acknowledgements cannot tell which node is slow. Each node measures its own delay instead, and
// compares it with theirs. All replay the same batches, so equal machines have equal delays and equal replay costs.
const (
	// One pause, however long, falls into one period, whose delay counts as at most maxPeriodDelay.
	minPeriodDuration = 250 * time.Millisecond
	maxPeriodDelay    = 200 * time.Millisecond
	// The moving averages cover about meanPeriodCount periods, and those of the SQL queue and the replay cost shortMeanPeriodCount.
	meanPeriodCount, shortMeanPeriodCount = 16, 4
	// A delay is excessive if it is over twice a sibling's, plus delayMargin.
	delayMargin = 3 * time.Millisecond
	// A node's own clients explain twice their wait as further delay, up to maxClientDelay, because replay has priority over them.
	// They explain none if replay costs slowCostPercent of a sibling's time. Their wait beyond maxClientDelay then counts too.
	maxClientDelay  = 25 * time.Millisecond
	slowCostPercent = 150
	// A node becomes slow when its mean delay is excessive, and so were minSlowPeriodCount of the last windowPeriodCount periods.
	windowPeriodCount, minSlowPeriodCount = 12, 3
	// It recovers after a number of other periods, of which each excessive one cancels relapsePeriodCount. That number doubles
	// if it had recovered within stablePeriodCount periods, because a node without clients looks better than it is.
	minRecoveryPeriodCount, maxRecoveryPeriodCount = 20, 160
	relapsePeriodCount, stablePeriodCount          = 3, 240
	// urgentPeriodCount periods suffice in which its siblings are late, and no better than itself.
	urgentPeriodCount = 4
)

// Load is a node's work at one instant.
type Load struct {
	// QueueDelay is the wait of the oldest SQL request for a core, and ReplayDelay that of the oldest batch for replay.
	QueueDelay, ReplayDelay time.Duration
	ConnectionCount         int
}

// health is what a node tells its siblings after each period.
type health struct {
	isSlow bool
	// delay is the mean wait for a core and for replay, or that of the last period if it was longer. So a stall of all
	// nodes makes none of them slow.
	delay time.Duration
	// queueDelay is the mean of Load.QueueDelay.
	queueDelay time.Duration
	// replayCost is the mean replay time per transaction, or 0 if that is unknown.
	replayCost time.Duration
}

// period sums the samples of at least minPeriodDuration.
type period struct {
	duration time.Duration
	// These are weighted by the seconds that each sample covers.
	weightedTimerDelay, weightedReplayDelay, weightedQueueDelay float64
	// totalBatchDelay sums the times from arrival to application of batchCount batches.
	totalBatchDelay time.Duration
	batchCount      int
	// replayDuration is the time that replayedCount transactions took in a stage that waits for no other goroutine.
	replayDuration time.Duration
	replayedCount  int
}

// getDelay prefers the batches' delays, which are exact, to the samples, which also see a replay that has stopped.
func (p period) getDelay() time.Duration {
	replayDelay := max(p.totalBatchDelay/time.Duration(max(1, p.batchCount)), p.getMean(p.weightedReplayDelay))
	return min(p.getMean(p.weightedTimerDelay)+replayDelay, maxPeriodDelay)
}

func (p period) getMean(weightedSum float64) time.Duration {
	return time.Duration(weightedSum / p.duration.Seconds())
}

// slownessDetector tells a slow machine from one that has too many clients. It does no I/O. The zero value is healthy.
type slownessDetector struct {
	current                               period
	meanDelay, meanQueueDelay, replayCost time.Duration
	// Bit i of slowPeriods describes the period i periods ago.
	slowPeriods uint32
	isSlow      bool
	// A slow node recovers when creditCount reaches recoveryPeriodCount. Any other has not been slow for creditCount periods.
	creditCount, recoveryPeriodCount int
}

func (detector *slownessDetector) addBatch(transactionCount int, duration, delay time.Duration) {
	detector.current.replayedCount += transactionCount
	detector.current.replayDuration += duration
	detector.current.batchCount++
	detector.current.totalBatchDelay += min(delay, maxPeriodDelay)
}

// addSample covers the time since the previous sample, which includes timerDelay.
func (detector *slownessDetector) addSample(elapsed, timerDelay time.Duration, load Load) (endsPeriod bool) {
	current := &detector.current
	current.duration += elapsed
	// Work that arrives during timerDelay waits for half of it on average.
	current.weightedTimerDelay += float64(timerDelay) * (elapsed - timerDelay/2).Seconds()
	current.weightedReplayDelay += float64(min(load.ReplayDelay, maxPeriodDelay)) * elapsed.Seconds()
	current.weightedQueueDelay += float64(min(max(0, load.QueueDelay-timerDelay), maxPeriodDelay)) * elapsed.Seconds()
	return current.duration >= minPeriodDuration
}

// endPeriod takes the summary of the healthy siblings.
func (detector *slownessDetector) endPeriod(sibling health) health {
	ended := detector.current
	detector.current, detector.slowPeriods = period{}, detector.slowPeriods<<1
	detector.meanQueueDelay += (ended.getMean(ended.weightedQueueDelay) - detector.meanQueueDelay) / shortMeanPeriodCount
	if ended.replayedCount > 0 {
		cost := ended.replayDuration / time.Duration(ended.replayedCount)
		detector.replayCost = cmp.Or(detector.replayCost, cost)
		detector.replayCost += (cost - detector.replayCost) / shortMeanPeriodCount
	}
	delay, limit := ended.getDelay(), 2*sibling.delay+delayMargin
	if sibling.replayCost > 0 && 100*detector.replayCost >= slowCostPercent*sibling.replayCost {
		delay += max(0, detector.meanQueueDelay-sibling.queueDelay-maxClientDelay)
	} else {
		limit += min(2*detector.meanQueueDelay, maxClientDelay)
	}
	detector.meanDelay += (delay - detector.meanDelay) / meanPeriodCount
	if delay > limit {
		detector.slowPeriods |= 1
	}
	switch {
	case detector.isSlow && delay > limit:
		detector.creditCount = max(0, detector.creditCount-relapsePeriodCount)
	case detector.isSlow && sibling.delay >= max(delay, maxClientDelay):
		detector.creditCount += detector.recoveryPeriodCount / urgentPeriodCount
	default:
		detector.creditCount++
	}
	switch {
	case detector.isSlow && detector.creditCount >= detector.recoveryPeriodCount:
		detector.isSlow, detector.creditCount, detector.slowPeriods, detector.meanDelay = false, 0, 0, min(detector.meanDelay, limit/2)
	case !detector.isSlow && detector.meanDelay > limit && detector.countSlowPeriods() >= minSlowPeriodCount:
		if detector.creditCount > stablePeriodCount {
			detector.recoveryPeriodCount = 0
		}
		detector.isSlow, detector.creditCount = true, 0
		detector.recoveryPeriodCount = min(max(2*detector.recoveryPeriodCount, minRecoveryPeriodCount), maxRecoveryPeriodCount)
	}
	return health{detector.isSlow, max(detector.meanDelay, delay), detector.meanQueueDelay, detector.replayCost}
}

func (detector *slownessDetector) countSlowPeriods() int {
	return bits.OnesCount32(detector.slowPeriods & (1<<windowPeriodCount - 1))
}

func (detector *slownessDetector) wasLastPeriodSlow() bool { return detector.slowPeriods&1 != 0 }

// isSettled reports whether samples can pause until the next batch.
func (detector *slownessDetector) isSettled() bool {
	return !detector.isSlow && detector.current.duration == 0 && !detector.wasLastPeriodSlow()
}
