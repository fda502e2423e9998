package fetcher

import (
	"cmp"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

const (
	// statusTimeout exceeds the longest interval between a source's reports.
	statusTimeout = 1500 * time.Millisecond
	// initialRoundTrip applies until a report has measured it, which one of the previous release never does.
	initialRoundTrip = 100 * time.Millisecond

	lagPeriod = time.Second

	minPenaltyDuration = 8 * time.Second
	maxPenaltyDuration = 128 * time.Second
	// suspectDelay is added before the announcement of a suspect source counts, because it may be false.
	suspectDelay = time.Second
)

// source is what the machine knows about a Peer.
type source struct {
	Peer
	isLinked bool
	status   sourceStatus
	// penalty ranks the source last for a stream, after it has failed or was slower than another.
	penalty backoff
	// suspicion follows a failure to deliver what the source has announced.
	suspicion backoff
	// roundTrip follows lower samples at once, and higher ones slowly. queueDelay is by how much the last sample exceeded it.
	roundTrip, queueDelay time.Duration
	hasRoundTripSample    bool
	windowBytes           int

	// The remaining fields describe the data connection.
	isConnected, isPreviousRelease, isSubscribed bool
	subscribeTime, receiveTime                   instant
	receivedBytes                                uint64
}

// sourceStatus is the state of a status connection.
type sourceStatus struct {
	Progress
	reportTime, heartbeatTime instant
	term                      uint64
	announcements             announcements
	isWatched                 bool

	probeTime instant
	// isProbed is set from a probe until its reply, and hasNewReply from that reply until the end of its Step.
	isProbed, hasNewReply bool

	// The remaining fields apply to siblings. These are the times of the last change of ReceivedBytes or Claim, and of Height.
	fetchTime, heightTime instant
	// rejectedClaim is the Claim under which this node has found the sibling too slow.
	rejectedClaim uint64
	lag           lagTrend
}

func (m *Machine) findSource(matches func(*source) bool) *source {
	if index := slices.IndexFunc(m.sources, matches); index >= 0 {
		return m.sources[index]
	}
	return nil
}

func (m *Machine) recordReport(source *source, report Reported) {
	status := &source.status
	if report.ReceivedBytes != status.ReceivedBytes || report.Claim != status.Claim {
		status.fetchTime = m.now
	}
	if report.Height != status.Height {
		status.heightTime = m.now
	}
	if report.Height > status.Height && isLogNode(source) && source != m.stream.source && !m.isSuspect(source) {
		m.stream.delay.addAnnouncement(announcement{report.Height, m.now}, m.ledger.height)
	}
	status.Progress, status.reportTime = report.Progress, m.now
	if report.IsProbeReply && status.isProbed {
		status.isProbed, status.hasNewReply = false, true
	}
	if report.Height > m.ledger.height {
		status.announcements.add(announcement{report.Height, m.now})
	}
	if report.RoundTrip > 0 {
		m.recordRoundTrip(source, report.RoundTrip)
	}
}

func (m *Machine) recordRoundTrip(source *source, sample time.Duration) {
	switch {
	case sample < source.roundTrip || !source.hasRoundTripSample:
		source.roundTrip, source.hasRoundTripSample = sample, true
	case m.state != Pulling: // The node's own requests lengthen the samples, and the window would grow without limit.
		source.roundTrip += min(sample-source.roundTrip, source.roundTrip) / 16
	}
	source.queueDelay = sample - source.roundTrip
	if source.Kind != Sibling {
		m.linkQueueDelay, m.pull.answeredTime = source.queueDelay, max(m.pull.answeredTime, m.now-sample)
	}
}

func (m *Machine) isResponsive(source *source) bool {
	return !m.hasPassed(source.status.reportTime + statusTimeout)
}

func (m *Machine) isPenalized(source *source) bool { return !m.hasPassed(source.penalty.endTime) }

func (m *Machine) penalize(source *source) {
	source.penalty.extend(m.now, minPenaltyDuration, maxPenaltyDuration)
}

// getSuspicion returns the length of source's present suspicion, or 0.
func (m *Machine) getSuspicion(source *source) time.Duration {
	if !m.isSuspect(source) {
		return 0
	}
	return source.suspicion.duration
}

func (m *Machine) isSuspect(source *source) bool { return !m.hasPassed(source.suspicion.endTime) }

// recordFailure also forgets what source has announced. Its next report announces that again. A source whose reports have
// stopped too is unreachable, and must be usable as soon as the outage ends.
func (m *Machine) recordFailure(source *source) {
	if m.isResponsive(source) {
		m.penalize(source)
		source.suspicion.extend(m.now, minPenaltyDuration, maxPenaltyDuration)
	}
	source.status.announcements = nil
}

// abandonSource records a failure of source and discards what it has queued.
func (m *Machine) abandonSource(source *source) {
	m.recordFailure(source)
	m.resetConnection(source)
}

// findLeader returns the log node with the heartbeat of the highest term, or nil.
func (m *Machine) findLeader() (leader *source) {
	for _, source := range m.sources {
		if source.Kind == LogNode && source.status.term > 0 && (leader == nil || source.status.term > leader.status.term) {
			leader = source
		}
	}
	return leader
}

// findBestSource returns the connected source that is best for a stream, among those that match.
func (m *Machine) findBestSource(matches func(*source) bool) (best *source) {
	leader := m.findLeader()
	getPenaltyEnd := func(source *source) instant { return max(m.now, source.penalty.endTime) }
	for _, next := range m.sources {
		if next.isConnected && matches(next) && (best == nil || cmp.Or(
			compareBools(next.Kind == LogNode, best.Kind == LogNode),
			compareBools(m.isResponsive(next), m.isResponsive(best)),
			cmp.Compare(m.getSuspicion(best), m.getSuspicion(next)),
			compareBools(next != leader, best != leader),
			compareBools(!m.isPenalized(next), !m.isPenalized(best)),
			compareLateness(best.status.TimerLateness, next.status.TimerLateness),
			cmp.Compare(getPenaltyEnd(best), getPenaltyEnd(next))) > 0) {
			best = next
		}
	}
	return best
}

func isLogNode(source *source) bool { return source.Kind == LogNode }

// compareBools orders false before true.
func compareBools(left, right bool) int {
	switch {
	case left == right:
		return 0
	case left:
		return 1
	}
	return -1
}

// getLogRoundTrip returns the shortest round trip to a log node that has reported.
func (m *Machine) getLogRoundTrip() time.Duration {
	shortest := never
	for _, source := range m.sources {
		if source.Kind != Sibling && source.status.reportTime > 0 {
			shortest = min(shortest, source.roundTrip)
		}
	}
	if shortest == never {
		return initialRoundTrip
	}
	return shortest
}

// findAnnouncementTime returns when a batch above height was first announced, or never, and the highest height that a
// source has announced which is not suspect.
func (m *Machine) findAnnouncementTime(height proof.Height) (first instant, highest proof.Height) {
	first, highest = never, height
	for _, source := range m.sources {
		announced := source.status.announcements.findFirstAbove(height)
		if announced == never || !m.isResponsive(source) {
			continue
		} else if m.isSuspect(source) {
			announced += suspectDelay
		} else {
			highest = max(highest, source.status.Height)
		}
		first = min(first, announced)
	}
	return first, highest
}

// hasElapsed reports whether duration has passed since start, which may be never.
func (m *Machine) hasElapsed(start instant, duration time.Duration) bool {
	return start != never && m.hasPassed(start+duration)
}

// announcement says that a source had the batches up to height at time.
type announcement struct {
	height proof.Height
	time   instant
}

// announcements ascends in height and time, and has only heights above the ledger's.
type announcements []announcement

func (list *announcements) add(next announcement) {
	const maxCount = 256
	if len(*list) > 0 && (*list)[len(*list)-1].height >= next.height {
		return
	}
	if len(*list) == maxCount {
		// Merging neighbors makes batches seem later than they are, but only those that are already far behind.
		for index := range maxCount / 2 {
			(*list)[index] = announcement{(*list)[2*index+1].height, (*list)[2*index].time}
		}
		*list = (*list)[:maxCount/2]
	}
	*list = append(*list, next)
}

func (list announcements) countUpTo(height proof.Height) (count int) {
	for count < len(list) && list[count].height <= height {
		count++
	}
	return count
}

func (list *announcements) removeUpTo(height proof.Height) {
	*list = slices.Delete(*list, 0, list.countUpTo(height))
}

func (list announcements) findFirstAbove(height proof.Height) instant {
	if index := list.countUpTo(height); index < len(list) {
		return list[index].time
	}
	return never
}

// backoff is a period that doubles while its cause recurs.
type backoff struct {
	endTime  instant
	duration time.Duration
}

func (backoff *backoff) extend(now instant, minDuration, maxDuration time.Duration) {
	if now-backoff.endTime > maxDuration {
		backoff.duration = 0
	}
	backoff.duration = min(max(2*backoff.duration, minDuration), maxDuration)
	backoff.endTime = now + backoff.duration
}

// lagTrend observes a supplier whose batches are late, in periods of lagPeriod. The zero value has seen none.
type lagTrend struct {
	startTime instant
	startGap  proof.Height
	// periodCount counts the consecutive periods in which the gap has not closed.
	periodCount int
}

// updateLagTrend adds an observation of the batches after height, which are late from delay after their announcement.
func (m *Machine) updateLagTrend(trend *lagTrend, height proof.Height, delay time.Duration) {
	const maxTolerance = 16
	announced, highest := m.findAnnouncementTime(height)
	switch gap := highest - height; {
	case gap == 0 || !m.hasElapsed(announced, delay):
		*trend = lagTrend{}
		return
	case !m.hasPassed(trend.startTime + lagPeriod):
	case trend.startTime == 0 || gap < trend.startGap-min(trend.startGap/4, maxTolerance):
		*trend = lagTrend{m.now, gap, 0}
	default:
		*trend = lagTrend{m.now, gap, trend.periodCount + 1}
	}
	m.hasPassed(trend.startTime + lagPeriod)
}
