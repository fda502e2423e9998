package fetcher

import (
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

const (
	// maxStreamLag and four round trips are the time that a stream has for a batch that its own source has announced.
	maxStreamLag = 400 * time.Millisecond
	// maxSubscriptionGap is the most missing batches with which a stream starts.
	maxSubscriptionGap = 512
	// These and two round trips end a race whose challenger does not deliver.
	raceTimeout       = time.Second
	trialStartTimeout = 200 * time.Millisecond
	// A source behind a longer queue than maxRaceQueueDelay starts no race, which would only lengthen that queue.
	maxRaceQueueDelay = 200 * time.Millisecond
	// The delay before a race for a late batch doubles up to maxHedgeDelay while the first stream wins them within minVainInterval
	// of each other, as it does on a link that loses packets. It returns to lateDelay after hedgeResetDuration without such a race.
	maxHedgeDelay      = 200 * time.Millisecond
	hedgeResetDuration = 6 * time.Second
	minVainInterval    = time.Second
	// partyNodeDelay replaces lateDelay if the source that has the batch is no log node.
	partyNodeDelay = 250 * time.Millisecond
)

// streamState is the state of a node that is Streaming.
type streamState struct {
	source *source
	// height is the highest that source has delivered.
	height proof.Height
	race   race
	lag    lagTrend
	delay  delayMeter
	// lateTime is when a batch was last late.
	lateTime instant
}

// hedgeState outlasts the streams. vainTime is the end of the last raceForLateBatch that the first stream won.
type hedgeState struct {
	delay    time.Duration
	vainTime instant
}

// raceKind is the reason for a race, and decides its winner.
type raceKind uint8

const (
	// raceForLateBatch starts when the stream is silent. The first delivery of the late batch wins.
	raceForLateBatch raceKind = iota + 1
	// raceForLead starts when the stream lags persistently. The challenger must deliver what it has announced, and be ahead.
	raceForLead
	// raceForDelay starts when the stream's batches are often a little late. The challenger must be faster in a trial.
	raceForDelay
	// raceForPreference starts when the stream's source is not the preferred one. The challenger must be no slower in a
	// trial, or only current if that source is no follower.
	raceForPreference
)

// race is a second stream, which replaces the first or ends. A slow link delays both alike, so only a slow source loses.
type race struct {
	kind       raceKind
	challenger *source
	startTime  instant
	// height is what the challenger must deliver.
	height proof.Height
	trial  trial
}

func (race race) isTrial() bool { return race.kind == raceForDelay || race.kind == raceForPreference }

func (m *Machine) updateStream() {
	stream := &m.stream
	if stream.source == nil {
		*stream = streamState{source: stream.race.challenger, lateTime: stream.lateTime}
	}
	if stream.source == nil {
		announced, _ := m.findAnnouncementTime(m.ledger.height)
		if m.findRangeSource(m.ledger.height+maxSubscriptionGap) != nil ||
			m.hasElapsed(announced, maxStreamLag+4*m.getLogRoundTrip()) && m.findRangeSource(m.ledger.height) != nil {
			m.startPulling()
			return
		}
		stream.source = m.findBestSource(func(source *source) bool { return isLogNode(source) || source.status.Height > m.ledger.height })
		if stream.source == nil {
			return
		}
	}
	m.setSubscribed(stream.source, true)
	announced := max(stream.source.status.announcements.findFirstAbove(m.ledger.height), stream.source.subscribeTime)
	switch challenger := stream.race.challenger; {
	// Ending a stream would waste the part that waits in a long queue of the link.
	case m.hasElapsed(announced, maxStreamLag+4*stream.source.roundTrip) && stream.source.queueDelay < maxStreamLag && m.findRangeSource(m.ledger.height) != nil:
		m.penalize(stream.source)
		m.startPulling()
	case challenger == nil:
		m.startRace()
	case stream.race.isTrial():
		m.updateTrial()
	case m.hasPassed(stream.race.getDeadline()):
		m.abandonSource(challenger)
	}
}

func (race race) getDeadline() instant {
	switch roundTrips := 2 * race.challenger.roundTrip; race.kind {
	case raceForLateBatch:
		return max(race.startTime, race.challenger.receiveTime) + raceTimeout + roundTrips // The batch may be large.
	case raceForLead:
		return race.startTime + raceTimeout + roundTrips
	default:
		if race.trial.startTime > 0 {
			return race.trial.startTime + trialDuration
		}
		return race.startTime + trialStartTimeout + roundTrips
	}
}

// startRace adds a second stream if there is a reason for one.
func (m *Machine) startRace() {
	stream := &m.stream
	m.updateLagTrend(&stream.lag, m.ledger.height, lateDelay)
	if stream.lag.startTime > 0 {
		stream.lateTime = m.now
		m.probeSource(stream.source) // Its reply shows whether the source or the transfer is slow.
	}
	if next := m.findBestSource(m.isHedgeDue); next != nil {
		stream.race = race{kind: raceForLateBatch, challenger: next, startTime: m.now, height: m.ledger.height + 1}
	} else if next = m.findBestSource(m.isAheadOfStream); next != nil && stream.lag.periodCount > 0 {
		stream.race, stream.lag = race{kind: raceForLead, challenger: next, startTime: m.now, height: next.status.Height}, lagTrend{}
	} else if next = m.findTrialSource(); next != nil && stream.lag.startTime == 0 {
		stream.race = race{kind: raceForDelay, challenger: next, startTime: m.now}
	} else if next = m.findBestSource(isLogNode); next != nil && next != stream.source && m.isResponsive(next) && m.isWorthAMove(next) &&
		(m.hasPassed(stream.lateTime+lagPeriod) || !isLogNode(stream.source)) { // A second stream would slow one that is catching up.
		stream.race = race{kind: raceForPreference, challenger: next, startTime: m.now}
	} else {
		return
	}
	if delay := stream.race.challenger.queueDelay; delay > maxRaceQueueDelay || delay > maxTrialQueueDelay && stream.race.isTrial() && m.isFollower(stream.source) {
		stream.endRace()
		return
	}
	switch stream.race.kind {
	case raceForDelay:
		m.trials.extend(m.now, minTrialInterval, maxTrialInterval)
	case raceForPreference:
		m.preferenceTime = m.now
	}
	m.hasPassed(stream.race.getDeadline())
}

// isWorthAMove keeps a stream on an adequate follower unless preferred is about as fast, so that it does not alternate.
func (m *Machine) isWorthAMove(preferred *source) bool {
	current := m.stream.source
	if m.isPenalized(preferred) { // The leader's streams delay the commits of all parties.
		return current == m.findLeader() && !m.isSuspect(preferred) && m.hasPassed(m.preferenceTime+minPenaltyDuration)
	}
	return !m.isFollower(current) || m.hasPassed(m.preferenceTime+maxTrialInterval) &&
		(m.isPenalized(current) || preferred.status.TimerLateness <= current.status.TimerLateness+minLatenessGain/3)
}

// isFollower reports whether source is a responsive log node of this release that does not lead.
func (m *Machine) isFollower(source *source) bool {
	return isLogNode(source) && !source.isPreviousRelease && source != m.findLeader() && m.isResponsive(source)
}

func (m *Machine) isAheadOfStream(other *source) bool {
	return other != m.stream.source && !m.isSuspect(other) && m.hasElapsed(other.status.announcements.findFirstAbove(m.ledger.height), lateDelay)
}

func (m *Machine) getHedgeDelay() time.Duration {
	if m.now-m.hedge.vainTime > hedgeResetDuration {
		return lateDelay
	}
	return m.hedge.delay
}

// isHedgeDue reports whether the stream's silence explains why a batch that other has is late. If the stream kept delivering
// after the announcement, it has a backlog, and must be silent for as long again.
func (m *Machine) isHedgeDue(other *source) bool {
	announced, current := other.status.announcements.findFirstAbove(m.ledger.height), m.stream.source
	if announced == never || other == current {
		return false
	}
	delay := m.getHedgeDelay()
	if m.isSuspect(other) && !m.isSuspect(current) {
		delay = suspectDelay
	} else if !isLogNode(other) {
		delay = partyNodeDelay
	}
	silenceStart := max(announced, current.receiveTime, current.subscribeTime+current.roundTrip)
	return m.hasPassed(silenceStart + max(delay, current.receiveTime-announced))
}

// decideRace handles a stream's delivery of the batches up to height.
func (m *Machine) decideRace(deliverer *source, height proof.Height) {
	stream := &m.stream
	stream.race.trial.advance(m.now, stream.height)
	switch race := stream.race; {
	case deliverer == stream.source:
		if stream.height = height; race.kind == raceForLateBatch && height >= race.height {
			previousTime := m.hedge.vainTime
			m.hedge = hedgeState{m.getHedgeDelay(), m.now}
			if previousTime > m.now-minVainInterval {
				m.hedge.delay = min(2*m.hedge.delay, maxHedgeDelay)
			}
			stream.endRace()
		}
	case deliverer != race.challenger || height < race.height:
	case race.isTrial():
		if m.recordTrialDelivery(height); stream.race.trial.startTime > 0 && (stream.source == nil || !m.isFollower(stream.source)) {
			*stream = streamState{source: deliverer, height: height}
		}
	case height > stream.height:
		if stream.source != nil {
			m.penalize(stream.source)
		}
		deliverer.penalty.endTime, deliverer.suspicion.endTime = min(deliverer.penalty.endTime, m.now), min(deliverer.suspicion.endTime, m.now)
		*stream = streamState{source: deliverer, height: height}
	}
}

func (stream *streamState) endRace() { stream.race = race{} }
