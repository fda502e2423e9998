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
	// currentReportInterval is the time between the reports of a node that is not behind.
	currentReportInterval = 500 * time.Millisecond
	// costRetention is the share of a cost's history that remains after each sample with new submissions.
	costRetention = 0.5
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
	busyTime, lastAppliedTime time.Duration
	nextReportTime            time.Duration
	wasBehind                 bool
}

type partyMeter struct {
	// score and weight describe the submissions since the last sample.
	score  time.Duration
	weight int
	// recentTime and recentWeight decay together, so their ratio stays until expiry.
	recentTime, recentWeight float64
	expiry                   time.Duration
	totalTime                time.Duration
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

// FinishBatch follows the calls of AddWork for a batch.
func (meter *Meter) FinishBatch(arrivalTime, now time.Duration) {
	meter.busyTime += max(0, now-max(arrivalTime, meter.lastAppliedTime))
	meter.lastAppliedTime = now
}

// TakeReport ends a sample. It reports false if the leader needs no report yet.
func (meter *Meter) TakeReport(now, delay time.Duration) (Report, bool) {
	meter.divideBusyTime(now)
	isBehind := delay >= meter.policy.behindDelay
	if !isBehind && !meter.wasBehind && now < meter.nextReportTime {
		return Report{}, false
	}
	meter.wasBehind, meter.nextReportTime = isBehind, now+currentReportInterval
	report := Report{Delay: delay}
	for party, own := range meter.parties {
		if now < own.expiry {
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
		*own = partyMeter{
			recentTime: costRetention*own.recentTime + share, recentWeight: costRetention*own.recentWeight + float64(own.weight),
			expiry: now + costLifetime, totalTime: own.totalTime + time.Duration(share),
		}
	}
	meter.busyTime = 0
}

// GetTotalTime returns the replay time of party up to the last sample.
func (meter *Meter) GetTotalTime(party proof.PartyID) time.Duration {
	if own := meter.parties[party]; own != nil {
		return own.totalTime
	}
	return 0
}
