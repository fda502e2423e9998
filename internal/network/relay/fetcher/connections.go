package fetcher

import (
	"slices"
	"time"
)

const (
	// heartbeatDueTimeout without Confirmed links a node to the log.
	heartbeatDueTimeout = 450 * time.Millisecond
	// logLinkDuration is how long the links to the log outlast their reason.
	logLinkDuration = 5 * time.Second
)

// updateConnections derives the links, subscriptions and watches from the state.
func (m *Machine) updateConnections() {
	party := &m.party
	// The standby is the replica node that would take over. It hears from the log itself, and so notices a paused fetcher.
	isStandby := m.state == Following && !m.self.IsVerifier && m.countPredecessors() == 0
	// A sibling can use only the heartbeats that this node has from the log itself.
	hasCutOffSibling := m.findSource(func(source *source) bool {
		return source.Kind == Sibling && source.status.IsCutOff && m.isResponsive(source)
	}) != nil
	if m.state != Following || isStandby || hasCutOffSibling || party.vacancyTime > 0 || m.hasPassed(party.confirmationTime+heartbeatDueTimeout) {
		m.logLinksEndTime = m.now + logLinkDuration
	}
	watched, leader := m.findWatchedSource(isStandby), m.findLeader()
	firstGap, _ := m.findGap()
	for _, source := range m.sources {
		m.setLinked(source, !isLogNode(source) || !m.hasPassed(m.logLinksEndTime))
		m.setSubscribed(source, source == m.stream.source || source == m.stream.race.challenger ||
			m.isFetching(source) && m.findOldestRequest(source) == nil)
		// A source gets requests only for the batches that it has announced.
		isPulled := m.state == Pulling && isLogNode(source) && source != leader
		isWatched := source == watched || isPulled && !m.hasPassed(m.pull.hold.endTime)
		if m.setWatched(source, isWatched); isPulled && !isWatched && source.status.Height <= firstGap {
			m.probeSource(source)
		}
	}
}

func isWatchable(source *source) bool { return isLogNode(source) && servesRanges(source) }

// findWatchedSource returns the log node whose checkpoints show that a batch is late: the best one that does not stream.
func (m *Machine) findWatchedSource(isStandby bool) *source {
	streaming := m.stream.source
	if isStandby {
		streaming = m.findBestSource(isLogNode)
	} else if m.state == Following {
		return nil
	}
	watched := m.findBestSource(func(log *source) bool { return isWatchable(log) && log != streaming })
	if watched == nil && isStandby {
		return streaming
	}
	return watched
}

func (m *Machine) addAction(source *source, isOn bool, on, off ActionKind) {
	if !isOn {
		on = off
	}
	m.actions = append(m.actions, Action{Kind: on, Source: source.ID})
}

func (m *Machine) setLinked(source *source, isLinked bool) {
	if source.isLinked != isLinked {
		source.isLinked, source.status = isLinked, sourceStatus{}
		m.forgetConnection(source)
		m.addAction(source, isLinked, Link, Unlink)
	}
}

func (m *Machine) setSubscribed(source *source, isSubscribed bool) {
	if source.isConnected && source.isSubscribed != isSubscribed {
		source.isSubscribed, source.subscribeTime = isSubscribed, m.now
		m.addAction(source, isSubscribed, Subscribe, Unsubscribe)
	}
}

func (m *Machine) setWatched(source *source, isWatched bool) {
	if status := &source.status; status.reportTime > 0 && !source.isPreviousRelease && status.isWatched != isWatched {
		status.isWatched = isWatched
		m.addAction(source, isWatched, Watch, Unwatch)
	}
}

func (m *Machine) probeSource(source *source) {
	if status := &source.status; status.reportTime > 0 && !source.isPreviousRelease && !status.isProbed && m.hasPassed(status.probeTime+probeInterval) {
		status.isProbed, status.probeTime = true, m.now
		m.actions = append(m.actions, Action{Kind: Probe, Source: source.ID})
	}
}

func (m *Machine) resetConnection(source *source) {
	if source.isConnected {
		m.actions = append(m.actions, Action{Kind: ResetConnection, Source: source.ID})
	}
	m.forgetConnection(source)
}

// forgetConnection ends the stream and the requests of source's data connection.
func (m *Machine) forgetConnection(source *source) {
	source.isConnected, source.isSubscribed = false, false
	switch source {
	case m.stream.source:
		m.stream.source = nil
	case m.stream.race.challenger:
		m.stream.endRace()
	}
	m.pull.ranges = slices.DeleteFunc(m.pull.ranges, func(request heightRange) bool { return request.source == source && !request.isReceived })
}
