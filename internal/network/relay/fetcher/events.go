package fetcher

import (
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

// SourceID identifies a Peer. The caller chooses it, and does not use it again for another peer.
type SourceID uint32

// PeerKind says where a source is.
type PeerKind uint8

const (
	// Sibling is a node of the same party. Its batches do not cross the party's link.
	Sibling PeerKind = iota
	LogNode
	// Fallback is any other node, which the caller offers while the log delivers nothing.
	Fallback
)

// Peer is a possible source.
type Peer struct {
	ID   SourceID
	Kind PeerKind
	// Rank orders the nodes of a party: the lowest one takes over first.
	Rank       int
	IsVerifier bool
}

// Progress is what a source reports about itself.
type Progress struct {
	// Height is that of the last batch that it can send.
	Height proof.Height
	// Claim is 0 unless it is a party node that fetches from the log. Of two such siblings, the one with the lower claim yields.
	Claim uint64
	// ReceivedBytes counts what it has received from outside its party, which shows progress within a large batch.
	ReceivedBytes uint64
	IsOverloaded  bool
	// IsCutOff is set while it reaches neither a log node nor a usable fetcher.
	IsCutOff bool
	// TimerLateness is the mean delay with which the node's timers fire, which shows how long it waits for a core.
	TimerLateness time.Duration
}

// HasUrgentChange reports whether the siblings must learn progress at once, if they know previous.
func (progress Progress) HasUrgentChange(previous Progress) bool {
	return progress.Claim != previous.Claim || progress.IsOverloaded != previous.IsOverloaded || progress.IsCutOff != previous.IsCutOff
}

// Event is an input of Step. One that names an unknown source is ignored.
type Event interface{ apply(*Machine) }

// PeersChanged replaces the possible sources.
type PeersChanged struct {
	Self Peer
	// Peers has the log nodes in the party's order of preference. The machine ranks the leader last, because Raft needs its link.
	Peers []Peer
}

// Connected says that a source's data connection is open. Without IsCurrentRelease it serves only subscriptions.
type Connected struct {
	Source           SourceID
	IsCurrentRelease bool
}

// Disconnected says that a source's data connection has ended.
type Disconnected struct{ Source SourceID }

// Lost says that a source's status connection has ended.
type Lost struct{ Source SourceID }

// Reported carries a source's progress.
type Reported struct {
	Source SourceID
	Progress
	// RoundTrip is 0 unless the report has measured it.
	RoundTrip    time.Duration
	IsProbeReply bool
}

// Heartbeat says that a source has delivered a timely and credible heartbeat.
type Heartbeat struct {
	Source SourceID
	Term   uint64
}

// Confirmed says that a sibling's heartbeat has shown the ledger to be current.
type Confirmed struct{}

// BytesReceived counts what a source's data connection has received since the last such event.
type BytesReceived struct {
	Source    SourceID
	ByteCount uint64
}

// GroupReceived says that a stream has delivered the batches up to LastHeight, which need not have been new.
type GroupReceived struct {
	Source     SourceID
	LastHeight proof.Height
}

// RangeReceived is the reply to a RequestRange. The caller holds its batches until the ledger reaches AfterHeight.
type RangeReceived struct {
	Source                  SourceID
	AfterHeight, LastHeight proof.Height
	// WireBytes is its size as sent, and DecodedBytes that in memory.
	WireBytes, DecodedBytes int
}

// RangeRefused says that a received range has failed its verification.
type RangeRefused struct {
	Source      SourceID
	AfterHeight proof.Height
}

// LocalChange carries the node's own state.
type LocalChange struct {
	LedgerHeight proof.Height
	IsOverloaded bool
}

// Blocked says that the node has been unable to accept batches since the previous Step.
type Blocked struct{}

// ActionKind says what the caller of Step must do.
type ActionKind uint8

const (
	// Link keeps a status and a data connection to the source open, until Unlink.
	Link ActionKind = iota
	Unlink
	// ResetConnection closes the data connection and opens another. No event of the closed one may follow.
	ResetConnection
	// Subscribe starts a stream after the ledger's height.
	Subscribe
	Unsubscribe
	// RequestRange asks for the batches in (AfterHeight, LastHeight]. The reply may end early once it has MaxBytes.
	RequestRange
	// Watch makes the source report each new checkpoint, until Unwatch.
	Watch
	Unwatch
	// Probe makes the source report at once.
	Probe
)

func (kind ActionKind) String() string {
	return [...]string{"link", "unlink", "reset", "subscribe", "unsubscribe", "request", "watch", "unwatch", "probe"}[kind]
}

// Action is an output of Step.
type Action struct {
	Kind                    ActionKind
	Source                  SourceID
	AfterHeight, LastHeight proof.Height
	MaxBytes                int
}

func (event PeersChanged) apply(m *Machine) {
	previous := m.sources
	m.self, m.sources = event.Self, nil
	for _, peer := range event.Peers {
		next := &source{roundTrip: initialRoundTrip, windowBytes: initialWindowBytes}
		if index := slices.IndexFunc(previous, func(known *source) bool { return known.ID == peer.ID }); index >= 0 {
			next = previous[index]
			previous = slices.Delete(previous, index, index+1)
		}
		next.Peer, m.sources = peer, append(m.sources, next)
	}
	for _, removed := range previous {
		m.setLinked(removed, false)
	}
}

// updateSource calls update if the source with id is linked.
func (m *Machine) updateSource(id SourceID, update func(*source)) {
	if found := m.findSource(func(source *source) bool { return source.ID == id && source.isLinked }); found != nil {
		update(found)
	}
}

func (event Connected) apply(m *Machine) {
	m.updateSource(event.Source, func(source *source) { source.isConnected, source.isPreviousRelease = true, !event.IsCurrentRelease })
}

func (event Disconnected) apply(m *Machine) {
	m.updateSource(event.Source, func(source *source) {
		if source.isSubscribed || m.findOldestRequest(source) != nil {
			m.recordFailure(source)
		}
		m.forgetConnection(source)
	})
}

func (event Lost) apply(m *Machine) {
	m.updateSource(event.Source, func(source *source) { source.status = sourceStatus{} })
}

func (event Reported) apply(m *Machine) {
	m.updateSource(event.Source, func(source *source) { m.recordReport(source, event) })
}

func (event Heartbeat) apply(m *Machine) {
	m.updateSource(event.Source, func(source *source) {
		source.status.term, source.status.heartbeatTime = event.Term, m.now
	})
}

func (event BytesReceived) apply(m *Machine) {
	m.updateSource(event.Source, func(source *source) {
		source.receivedBytes, source.receiveTime = source.receivedBytes+event.ByteCount, m.now
		if source.Kind != Sibling {
			m.receivedBytes += event.ByteCount
		}
	})
}

func (event GroupReceived) apply(m *Machine) {
	m.updateSource(event.Source, func(source *source) {
		if m.isFetching(source) && event.LastHeight >= m.ledger.getEarlierHeight(m.now) {
			source.suspicion.endTime = min(source.suspicion.endTime, m.now) // Otherwise the party would keep two fetchers.
		}
		m.decideRace(source, event.LastHeight)
	})
}

func (event RangeReceived) apply(m *Machine) {
	m.updateSource(event.Source, func(source *source) { m.recordRange(source, event) })
}

func (event RangeRefused) apply(m *Machine) {
	m.pull.ranges = slices.DeleteFunc(m.pull.ranges, func(refused heightRange) bool {
		return refused.isReceived && refused.afterHeight == event.AfterHeight
	})
	m.updateSource(event.Source, m.abandonSource)
}

func (event LocalChange) apply(m *Machine) {
	m.ledger.setHeight(event.LedgerHeight, m.now)
	m.stream.delay.observeHeight(event.LedgerHeight, m.now)
	m.isOverloaded = event.IsOverloaded
	for _, source := range m.sources {
		source.status.announcements.removeUpTo(event.LedgerHeight)
	}
}

func (Confirmed) apply(m *Machine) { m.party.confirmationTime = m.now }

func (Blocked) apply(*Machine) {}
