package fetcher

import "time"

// A machine that often waits a few milliseconds for a core never makes a batch late, but delays every commit of the parties
// that depend on it. So each node reports how late its timers fire, which also ranks the sources and the fetchers.
const (
	// LatenessSampleInterval is the time between a node's samples while its ledger grows.
	LatenessSampleInterval = 25 * time.Millisecond
	// The mean covers about meanSampleCount samples. Each counts as at most lateDelay, so that one pause decides nothing.
	meanSampleCount = 100
	// One node is slower than another if its timers are later by minLatenessGain, and twice as late.
	minLatenessGain = 1500 * time.Microsecond
)

// LatenessMeter is the moving average of a timer's lateness. The zero value has no samples.
type LatenessMeter struct {
	mean        time.Duration
	sampleCount int
}

// AddSample takes the time by which a timer has fired late.
func (meter *LatenessMeter) AddSample(lateness time.Duration) {
	meter.mean += (min(max(lateness, 0), lateDelay) - meter.mean) / meanSampleCount
	meter.sampleCount++
}

// GetMean returns the value for Progress.TimerLateness.
func (meter *LatenessMeter) GetMean() time.Duration { return meter.mean }

// compareLateness returns 0 unless the difference is worth a change.
func compareLateness(left, right time.Duration) int {
	isSlower := func(lateness, other time.Duration) bool { return lateness > max(2*other, other+minLatenessGain) }
	return compareBools(isSlower(left, right), isSlower(right, left))
}

// timerSampler measures how late the caller's timer fires, on the caller's clock.
type timerSampler struct {
	LatenessMeter
	// sampleTime is when the next sample is due, or zero.
	sampleTime time.Time
}

func (sampler *timerSampler) recordStep(now time.Time) {
	if !sampler.sampleTime.IsZero() && !now.Before(sampler.sampleTime) {
		sampler.AddSample(now.Sub(sampler.sampleTime))
		sampler.sampleTime = time.Time{}
	}
}

func (sampler *timerSampler) scheduleSample(now time.Time, isActive bool) {
	if isActive && sampler.sampleTime.IsZero() {
		sampler.sampleTime = now.Add(LatenessSampleInterval)
	}
}

func (sampler *timerSampler) isSettled() bool { return sampler.sampleCount >= 2*meanSampleCount }
