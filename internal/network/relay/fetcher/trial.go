package fetcher

import (
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

// A source whose machine or link often adds a few milliseconds loses no race for a late batch, but delays every commit of the party.
// Announcements only suggest that, because they are small and take another connection. So a trial compares two real streams.
const (
	// A trial starts when the stream's batches have on average arrived minTrialDelay after another log node's announcement
	// and their transferDelay. The mean covers about delaySampleCount announcements, each of which counts as at most lateDelay.
	minTrialDelay    = 1500 * time.Microsecond
	transferDelay    = 4 * time.Millisecond
	delaySampleCount = 32
	trialDuration    = time.Second
	// Mean delays that differ by up to trialMargin are equal.
	trialMargin = time.Millisecond
	// The time between trials for a delay doubles from minTrialInterval, and from lostTrialInterval once the challenger has lost.
	// The loser of any trial has at least minTrialPenalty.
	minTrialInterval, lostTrialInterval, maxTrialInterval = 2 * time.Second, 16 * time.Second, 32 * time.Second
	minTrialPenalty                                       = 32 * time.Second
	// No trial starts while the party's link has a longer queue.
	maxTrialQueueDelay = 10 * time.Millisecond
)

// delayMeter measures how long after another log node's announcement the stream delivers a batch.
type delayMeter struct {
	mean time.Duration
	// awaited is the announcement that is being measured, or zero.
	awaited announcement
}

func (meter *delayMeter) addAnnouncement(next announcement, ledgerHeight proof.Height) {
	if meter.awaited.time == 0 {
		meter.awaited = next
		meter.observeHeight(ledgerHeight, next.time)
	}
}

// observeHeight also ends the measurement of an announcement that was false.
func (meter *delayMeter) observeHeight(ledgerHeight proof.Height, now instant) {
	if delay := now - meter.awaited.time; meter.awaited.time > 0 && (ledgerHeight >= meter.awaited.height || delay >= lateDelay) {
		meter.mean += (min(max(0, delay-transferDelay), lateDelay) - meter.mean) / delaySampleCount
		meter.awaited = announcement{}
	}
}

// trial compares the challenger with the stream, from the time at which it has caught up. The zero value has not begun.
type trial struct {
	startTime, updateTime         instant
	startHeight, challengerHeight proof.Height
	// totalGain sums, over all batches, how much earlier the challenger has delivered them.
	totalGain time.Duration
}

// advance precedes each change of either height.
func (trial *trial) advance(now instant, streamHeight proof.Height) {
	if trial.startTime > 0 {
		trial.totalGain += (time.Duration(trial.challengerHeight) - time.Duration(streamHeight)) * (now - trial.updateTime)
		trial.updateTime = now
	}
}

func (m *Machine) recordTrialDelivery(height proof.Height) {
	trial := &m.stream.race.trial
	if trial.challengerHeight = height; trial.startTime == 0 && height >= m.ledger.getEarlierHeight(m.now) {
		trial.startTime, trial.updateTime, trial.startHeight = m.now, m.now, m.ledger.height
	}
}

// findTrialSource returns the challenger of a raceForDelay if one is due.
func (m *Machine) findTrialSource() *source {
	if m.stream.delay.mean < minTrialDelay || !m.hasPassed(m.trials.endTime) {
		return nil
	}
	return m.findBestSource(func(other *source) bool {
		return m.isFollower(other) && other != m.stream.source && !m.isSuspect(other)
	})
}

// updateTrial ends a trial that is over. It ends early if both streams are late, because the party's link cannot carry them.
func (m *Machine) updateTrial() {
	stream := &m.stream
	race := stream.race
	announced, _ := m.findAnnouncementTime(m.ledger.height)
	isCongested := race.trial.startTime > 0 && m.hasElapsed(announced, 2*lateDelay)
	if !isCongested && !m.hasPassed(race.getDeadline()) {
		return
	}
	race.trial.advance(m.now, stream.height)
	meanGain := race.trial.totalGain / time.Duration(max(1, m.ledger.height-race.trial.startHeight))
	loser := race.challenger
	switch {
	case race.trial.startTime == 0 || isCongested:
		m.resetConnection(loser) // That discards its backlog.
	case meanGain > trialMargin:
		loser = stream.source
		*stream = streamState{source: race.challenger, height: race.trial.challengerHeight}
	case meanGain >= -trialMargin && race.kind == raceForPreference:
		*stream, m.trials = streamState{source: race.challenger, height: race.trial.challengerHeight}, backoff{}
		return
	default:
		stream.endRace()
	}
	if loser == race.challenger && race.kind == raceForDelay {
		m.trials.extend(m.now, lostTrialInterval, maxTrialInterval)
	}
	loser.penalty.extend(m.now, minTrialPenalty, maxPenaltyDuration)
}
