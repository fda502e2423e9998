package fetcher

import (
	"cmp"
	"math"
	"time"
)

const (
	// MaxClaim is the highest valid Progress.Claim.
	MaxClaim = math.MaxInt64

	// startDuration lets a starting node hear from its siblings before it fetches.
	startDuration = 250 * time.Millisecond
	// takeoverDelay is how long a node waits for each sibling that should take over before it.
	takeoverDelay = 50 * time.Millisecond
	probeInterval = 50 * time.Millisecond
	// heartbeatTimeout is how long a heartbeat shows that a sibling of the previous release is current.
	heartbeatTimeout = 700 * time.Millisecond

	// While a batch is late, a node rejects a fetcher that does not answer a probe within probeTimeout, receives nothing for
	// stallTimeout and two round trips, or does not reduce its lag in maxLagPeriodCount periods.
	probeTimeout      = 15 * time.Millisecond
	stallTimeout      = 300 * time.Millisecond
	maxLagPeriodCount = 7
	// The three are multiplied by the length of partyState.rejections in rejectionPeriods, so that slow nodes settle.
	// stallTimeout is multiplied by at most secondChoiceFactor, so that the party does not become stale.
	rejectionPeriod = 2 * time.Second
	// They are at least secondChoiceFactor times as long at a node other than the standby, which should act first.
	secondChoiceFactor = 4
	maxRejectionPeriod = 64 * time.Second
)

// partyState is a node's part in the choice of the party's fetcher.
type partyState struct {
	claim uint64
	// vacancyTime is since when no sibling has been a usable fetcher, or 0.
	vacancyTime   instant
	rejections    backoff
	rejectionTime instant
	// confirmationTime is that of the last Confirmed.
	confirmationTime instant
}

// GetProgress returns what the node reports to its siblings.
func (m *Machine) GetProgress() Progress {
	isCutOff := m.state != Following && m.party.claim == 0
	return Progress{m.ledger.height, m.party.claim, m.receivedBytes, m.isOverloaded, isCutOff, m.timers.GetMean()}
}

// isFetching reports whether sibling takes batches from outside the party. One of the previous release makes no claim. It
// fetches or follows only siblings of a lower rank, and forwards heartbeats while it is current.
func (m *Machine) isFetching(sibling *source) bool {
	if sibling.Kind == Sibling && sibling.isPreviousRelease {
		return sibling.Rank < m.self.Rank && !m.hasPassed(sibling.status.heartbeatTime+heartbeatTimeout)
	}
	return sibling.Kind == Sibling && sibling.status.Claim > 0
}

func (m *Machine) isUsableFetcher(sibling *source) bool {
	return m.isFetching(sibling) && m.isResponsive(sibling) && !m.isSuspect(sibling) &&
		(sibling.isPreviousRelease || sibling.status.Claim != sibling.status.rejectedClaim)
}

// countPredecessors returns the number of siblings that should take over before this node.
func (m *Machine) countPredecessors() (count int) {
	isCandidate := func(sibling *source) bool {
		return sibling.Kind == Sibling && !sibling.isPreviousRelease && !m.isFetching(sibling) && m.isResponsive(sibling)
	}
	// compareLateness is not transitive, so all are compared with the least.
	leastLateness := m.timers.GetMean()
	for _, sibling := range m.sources {
		if isCandidate(sibling) && !sibling.IsVerifier {
			leastLateness = min(leastLateness, sibling.status.TimerLateness)
		}
	}
	for _, sibling := range m.sources {
		if isCandidate(sibling) && cmp.Or(
			compareBools(sibling.status.IsOverloaded, m.isOverloaded),
			compareBools(sibling.IsVerifier, m.self.IsVerifier),
			cmp.Compare(compareLateness(sibling.status.TimerLateness, leastLateness), compareLateness(m.timers.GetMean(), leastLateness)),
			cmp.Compare(sibling.Rank, m.self.Rank)) < 0 {
			count++
		}
	}
	return count
}

// updateRole moves the node between Following and the other states.
func (m *Machine) updateRole() {
	for _, sibling := range m.sources {
		switch {
		case !m.isUsableFetcher(sibling):
			sibling.status.lag = lagTrend{}
		case m.state != Following:
			m.resolveClaims(sibling)
		case m.isTooSlow(sibling) || m.isBetterFetcherThan(sibling):
			m.rejectFetcher(sibling)
		}
		sibling.status.hasNewReply = false
	}
	if m.state == Following && m.isTakeoverDue() {
		m.enterState(Streaming)
	}
	if m.state == Following || m.findSource(m.isReachableLogNode) == nil {
		m.party.claim = 0
	} else if m.party.claim == 0 {
		m.raiseClaim()
	}
}

// isReachableLogNode ignores an open connection, which outlasts a partition. Batches can delay the reports on a slow link.
func (m *Machine) isReachableLogNode(source *source) bool {
	return isLogNode(source) && (m.isResponsive(source) || source.isConnected && !m.hasPassed(source.receiveTime+statusTimeout))
}

// raiseClaim uses the clock as a lower bound, so that a claim never repeats one that a sibling has rejected.
func (m *Machine) raiseClaim() {
	m.party.claim = uint64(m.now / time.Microsecond)
	for _, sibling := range m.sources {
		if m.isFetching(sibling) {
			m.party.claim = max(m.party.claim, min(sibling.status.Claim, MaxClaim-1)+1)
		}
	}
}

func (m *Machine) isTakeoverDue() bool {
	hasSilentSibling := m.findSource(func(source *source) bool { return source.Kind == Sibling && source.status.reportTime == 0 }) != nil
	if m.findSource(m.isUsableFetcher) != nil || hasSilentSibling && !m.hasPassed(startInstant+startDuration) {
		m.party.vacancyTime = 0
		return false
	}
	m.party.vacancyTime = cmp.Or(m.party.vacancyTime, m.now)
	return m.hasPassed(m.party.vacancyTime + time.Duration(m.countPredecessors())*takeoverDelay)
}

// resolveClaims makes this node yield to rival if that has the higher claim and is not behind. Only the reply to a probe
// shows the rival's present height: other reports may have waited while this node was paused. A slower node is often ahead
// only because it delays the rival's batches, so it does not outbid the rival, and yields once that has caught up.
func (m *Machine) resolveClaims(rival *source) {
	isOutbid := cmp.Or(cmp.Compare(rival.status.Claim, m.party.claim), cmp.Compare(m.self.Rank, rival.Rank)) > 0
	switch {
	case rival.isPreviousRelease || isOutbid && rival.status.hasNewReply && rival.status.Height >= m.ledger.getEarlierHeight(m.now):
		m.enterState(Following)
		m.party.vacancyTime, rival.status.fetchTime = 0, m.now
	case isOutbid && rival.status.hasNewReply && m.party.claim > 0 && !m.isSlowerThan(rival):
		m.raiseClaim()
	case isOutbid:
		m.probeSource(rival)
	}
}

func (m *Machine) isSlowerThan(sibling *source) bool {
	return cmp.Or(compareBools(m.isOverloaded, sibling.status.IsOverloaded), compareLateness(m.timers.GetMean(), sibling.status.TimerLateness)) > 0
}

// isTooSlow reports whether this node might get the late batches sooner than fetcher does. A fetcher that answers, receives
// and reduces its lag is limited by the party's link, which a second one would only share.
func (m *Machine) isTooSlow(fetcher *source) bool {
	status, factor := &fetcher.status, time.Duration(1)
	if rejections := m.party.rejections; m.now-rejections.endTime < rejections.duration {
		factor = 2 * rejections.duration / rejectionPeriod
	}
	if m.self.IsVerifier || m.isOverloaded || m.countPredecessors() > 0 {
		factor = max(factor, secondChoiceFactor)
	}
	m.updateLagTrend(&status.lag, max(m.ledger.height, status.Height), lateDelay+2*m.getLogRoundTrip())
	announced, _ := m.findAnnouncementTime(m.ledger.height)
	if !m.hasElapsed(announced, lateDelay) {
		return false
	}
	m.probeSource(fetcher)
	m.setSubscribed(fetcher, true)
	progressTime := max(announced, fetcher.receiveTime, fetcher.subscribeTime)
	if status.isProbed && m.hasPassed(max(status.probeTime, fetcher.receiveTime)+factor*probeTimeout) {
		return true
	} else if status.Height == m.ledger.height {
		progressTime = max(progressTime, status.fetchTime)
	} else if ownAnnouncement := status.announcements.findFirstAbove(m.ledger.height); ownAnnouncement != never {
		progressTime = max(progressTime, ownAnnouncement)
	}
	// A takeover would discard the received part of a large batch.
	if m.now-status.heightTime > 2*lagPeriod {
		status.lag = lagTrend{}
	}
	timeout := min(factor, secondChoiceFactor)*stallTimeout + 2*(m.getLogRoundTrip()+m.linkQueueDelay)
	return status.lag.periodCount >= int(factor)*maxLagPeriodCount || m.hasPassed(progressTime+timeout)
}

// isBetterFetcherThan reports whether this node is a healthy replica node, and fetcher is overloaded. Or this node has
// what fetcher has, and that is a verifier or waits much longer for a core.
func (m *Machine) isBetterFetcherThan(fetcher *source) bool {
	status := &fetcher.status
	switch {
	case m.self.IsVerifier || m.isOverloaded:
		return false
	case status.IsOverloaded && m.ledger.height+maxSubscriptionGap >= status.Height, fetcher.IsVerifier && m.ledger.height >= status.Height:
		return m.hasPassed(m.party.rejectionTime + rejectionPeriod)
	}
	return m.ledger.height >= status.Height && m.hasPassed(m.party.rejections.endTime) &&
		m.timers.isSettled() && compareLateness(m.timers.GetMean(), status.TimerLateness) < 0 && m.countPredecessors() == 0
}

func (m *Machine) rejectFetcher(fetcher *source) {
	fetcher.status.rejectedClaim = fetcher.status.Claim
	// One that answers, but keeps its batches, would stay ahead and outbid this node.
	if fetcher.isPreviousRelease || !fetcher.status.isProbed && !fetcher.status.IsOverloaded && fetcher.status.Height > m.ledger.height {
		m.recordFailure(fetcher)
	}
	m.party.rejectionTime = m.now
	m.party.rejections.extend(m.now, rejectionPeriod, maxRejectionPeriod)
}
