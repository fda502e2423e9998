package admission

import (
	"cmp"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

const (
	// SampleInterval is the time between two calls of Meter.TakeReport while batches arrive.
	SampleInterval = 50 * time.Millisecond
	// minSampleInterval applies when a node falls behind, and to the leader's updates before it throttles.
	minSampleInterval = 10 * time.Millisecond
	// currentReportInterval is the time between the reports of a node that is not behind.
	currentReportInterval = 500 * time.Millisecond
	// costRetention is the share of a cost's history that remains after each sample with new submissions.
	costRetention = 0.5
	// A sample above spikeFactor times a party's cost is a spike. It may stem from a pause of the node, so it counts at once
	// only if the next sample is one too. Otherwise spikeRepayment of it counts in each later sample, unless the
	// node has had no other spike for spikeMemory.
	spikeFactor    = 3
	spikeRepayment = 0.1
	spikeMemory    = 2 * time.Second
	// costLifetime exceeds the longest wait of a throttled party.
	costLifetime = 2 * maxHoldTime
	// unmeasuredTimePerWeight stands for the stages of replay that are not timed by submission.
	unmeasuredTimePerWeight = 4 * time.Nanosecond
)

// Meter measures a node's replay. It divides the time in which batches were waiting among the parties, so the
// costs include every stage, their overlap, and the competition for the node's cores and disk. It is not safe
// for concurrent use.
type Meter struct {
	policy  policy
	parties map[proof.PartyID]*partyMeter
	// busyTime is the time with a waiting batch since the last sample, up to lastAppliedTime.
	busyTime, lastAppliedTime      time.Duration
	lastSampleTime, nextReportTime time.Duration
	spikeMemoryEnd                 time.Duration
	// hasSpike describes the current sample, and wasBehind the last report.
	hasSpike, wasBehind bool
}

type partyMeter struct {
	// score and weight describe the submissions since the last sample.
	score  time.Duration
	weight int
	// recentTime and recentWeight decay together, so their ratio stays until expiry.
	recentTime, recentWeight float64
	expiry                   time.Duration
	// spikeTime is that of the last sample if it was an unconfirmed spike. unpaidTime remains of earlier ones.
	spikeTime, unpaidTime float64
	isSpikeRepeated       bool
	totalTime             time.Duration
}

// NewMeter returns the Meter of a replica node or verifier.
func NewMeter(role proof.Role) *Meter {
	meter := &Meter{policy: policies[0], parties: map[proof.PartyID]*partyMeter{}}
	if role == proof.RoleVerifier {
		meter.policy = policies[1]
	}
	return meter
}

// AddWork records replayed submissions of party, and the time that is known to have been spent on them.
func (meter *Meter) AddWork(party proof.PartyID, weight int, duration time.Duration) {
	own := meter.parties[party]
	if own == nil {
		own = &partyMeter{}
		meter.parties[party] = own
	}
	own.score += duration + time.Duration(weight)*unmeasuredTimePerWeight
	own.weight += weight
}

// FinishBatch follows the calls of AddWork for a batch. It reports whether the node has just fallen behind, and
// should end the sample at once. The batch could not have started within readLatency of its arrival, however idle the node was.
func (meter *Meter) FinishBatch(arrivalTime, readLatency, now time.Duration) (isReportUrgent bool) {
	meter.busyTime += max(0, now-max(arrivalTime+readLatency, meter.lastAppliedTime))
	meter.lastAppliedTime = now
	return !meter.wasBehind && now-arrivalTime >= meter.policy.behindDelay && now-meter.lastSampleTime >= minSampleInterval
}

// TakeReport ends a sample. It reports false if the leader needs no report yet.
func (meter *Meter) TakeReport(now, delay time.Duration) (Report, bool) {
	meter.divideBusyTime(now)
	meter.lastSampleTime = now
	isBehind := delay >= meter.policy.behindDelay
	if !isBehind && !meter.wasBehind && now < meter.nextReportTime {
		return Report{}, false
	}
	meter.wasBehind, meter.nextReportTime = isBehind, now+currentReportInterval
	report := Report{Delay: delay}
	for party, own := range meter.parties {
		if now < own.expiry && own.recentWeight > 0 {
			report.Costs = append(report.Costs, PartyCost{party, time.Duration(own.recentTime / own.recentWeight * weightPerCost)})
		}
	}
	slices.SortFunc(report.Costs, func(left, right PartyCost) int { return cmp.Compare(left.Party, right.Party) })
	return report, true
}

func (meter *Meter) divideBusyTime(now time.Duration) {
	var totalScore time.Duration
	for _, own := range meter.parties {
		totalScore += own.score
	}
	for _, own := range meter.parties {
		if own.weight == 0 {
			own.score = 0
			continue
		}
		share := float64(meter.busyTime) * float64(own.score) / float64(totalScore)
		own.totalTime += time.Duration(share)
		meter.updateCost(now, own, share)
		own.score, own.weight = 0, 0
	}
	if meter.busyTime = 0; meter.hasSpike {
		meter.hasSpike, meter.spikeMemoryEnd = false, now+spikeMemory
	}
}

// updateCost adds a sample in which own.weight has taken duration.
func (meter *Meter) updateCost(now time.Duration, own *partyMeter, duration float64) {
	if now >= own.expiry {
		own.recentTime, own.recentWeight, own.spikeTime, own.unpaidTime = 0, 0, 0, 0
	}
	own.expiry = now + costLifetime
	weight := float64(own.weight)
	isSpike := duration >= float64(minSampleInterval) && duration*own.recentWeight >= spikeFactor*own.recentTime*weight
	switch {
	case isSpike && own.spikeTime == 0:
		own.spikeTime, own.isSpikeRepeated = duration, now < meter.spikeMemoryEnd
		meter.hasSpike = true
		return
	case isSpike:
		own.recentTime, own.recentWeight = 0, 0
	case own.isSpikeRepeated:
		own.unpaidTime += own.spikeTime
	}
	repaidTime := spikeRepayment * own.unpaidTime
	own.spikeTime, own.unpaidTime = 0, own.unpaidTime-repaidTime
	own.recentTime, own.recentWeight = costRetention*own.recentTime+duration+repaidTime, costRetention*own.recentWeight+weight
}

// GetTotalTime returns the replay time of party up to the last sample.
func (meter *Meter) GetTotalTime(party proof.PartyID) time.Duration {
	if own := meter.parties[party]; own != nil {
		return own.totalTime
	}
	return 0
}
