package fetcher

import (
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

// A machine that often waits a few milliseconds for a core never makes a batch late, but delays every commit of the parties
// that depend on it. So the source and the fetcher are also chosen by their mean delay.
const (
	// minLead is the mean time by which a watched log node must announce the batches before the stream delivers them.
	minLead = 2 * time.Millisecond
	// A mean covers about meanSampleCount samples, which take 2 s under load. A sample counts as at most maxSample, so that one
	// pause decides nothing.
	meanSampleCount = 100
	maxSample       = lateDelay
	// timerSampleInterval is the time between the samples of a replica node's timers while its ledger grows.
	timerSampleInterval = 25 * time.Millisecond
	// A replica node takes over from a fetcher whose timers are later by minLatenessGain, and twice as late.
	minLatenessGain = 1500 * time.Microsecond
	arrivalCount    = 64
)

// addSample returns the moving average after the sample with index sampleIndex.
func addSample(mean, sample time.Duration, sampleIndex int) time.Duration {
	return mean + (min(max(sample, -maxSample), maxSample)-mean)/time.Duration(min(sampleIndex+1, meanSampleCount))
}

// leadEstimate is the mean time by which a source's announcements precede the deliveries of the stream from against.
type leadEstimate struct {
	against     *source
	mean        time.Duration
	sampleCount int
}

func (m *Machine) addLeadSample(announcer *source, lead time.Duration) {
	estimate := &announcer.status.lead
	if !announcer.status.isWatched || m.stream.source == nil || m.stream.race.challenger != nil {
		return
	} else if estimate.against != m.stream.source {
		*estimate = leadEstimate{against: m.stream.source}
	}
	estimate.mean = addSample(estimate.mean, lead, estimate.sampleCount)
	estimate.sampleCount++
}

// recordArrival takes the ledger's new height, and samples the announcements that have preceded it.
func (m *Machine) recordArrival(height proof.Height) {
	for next := max(m.ledger.height, max(height, arrivalCount)-arrivalCount) + 1; next <= height; next++ {
		m.arrivals[next%arrivalCount] = announcement{next, m.now}
	}
	for _, source := range m.sources {
		for _, reached := range source.status.announcements[:source.status.announcements.countUpTo(height)] {
			m.addLeadSample(source, m.now-reached.time)
		}
	}
}

// sampleEarlierArrival samples an announcement of batches that the ledger already has.
func (m *Machine) sampleEarlierArrival(announcer *source, height proof.Height) {
	if announcer.status.heightTime != m.now || height > m.ledger.height {
		return
	} else if arrival := m.arrivals[height%arrivalCount]; arrival.height == height {
		m.addLeadSample(announcer, arrival.time-m.now)
	} else {
		m.addLeadSample(announcer, -maxSample)
	}
}

// isClearlyEarlier allows for the node's own delay, which affects a delivery more than an announcement.
func (m *Machine) isClearlyEarlier(other *source) bool {
	lead := other.status.lead
	return lead.against == m.stream.source && lead.sampleCount >= meanSampleCount && lead.mean > minLead+m.timers.lateness && !m.isPenalized(other)
}

// mayBeLater reports whether the stream should not yet move to preferred, which has lost it before. Without a measurement it
// moves only while the ledger is idle.
func (m *Machine) mayBeLater(preferred *source) bool {
	lead := preferred.status.lead
	if preferred.penalty.duration == 0 || !preferred.status.isWatched || m.hasPassed(m.ledger.growthTime+lagPeriod) {
		return false
	}
	return lead.against != m.stream.source || lead.sampleCount < meanSampleCount || lead.mean < -minLead/2
}

// timerSampler measures how late the caller's timer fires, on the caller's clock.
type timerSampler struct {
	// sampleTime is when the next sample is due, or zero.
	sampleTime  time.Time
	lateness    time.Duration
	sampleCount int
}

func (sampler *timerSampler) recordStep(now time.Time) {
	if !sampler.sampleTime.IsZero() && !now.Before(sampler.sampleTime) {
		sampler.lateness = addSample(sampler.lateness, now.Sub(sampler.sampleTime), sampler.sampleCount)
		sampler.sampleTime, sampler.sampleCount = time.Time{}, sampler.sampleCount+1
	}
}

func (sampler *timerSampler) scheduleSample(now time.Time, isActive bool) {
	if isActive && sampler.sampleTime.IsZero() {
		sampler.sampleTime = now.Add(timerSampleInterval)
	}
}

func (sampler *timerSampler) isSettled() bool { return sampler.sampleCount >= meanSampleCount }

func isLessDelayed(lateness, other time.Duration) bool {
	return other > max(2*lateness, lateness+minLatenessGain)
}
