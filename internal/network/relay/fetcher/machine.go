// Package fetcher decides from where a party node takes the ledger's batches. It is a state machine without I/O,
// goroutines or a clock; package relay performs its actions and verifies every batch.
//
// One node of a party, its fetcher, takes the batches from the log, and its siblings follow it.
// docs/internals/distribution.md describes the states. The invariants hold after each Step:
//
//  1. A node that is Following takes batches only from its siblings.
//  2. A node that is Streaming has one stream besides those of fetching siblings, and two only during a race.
//  3. A node that is Pulling or Draining has no such stream, and no two of its ranges overlap.
//  4. It requests a range only if that fits into its source's window, is its only one, or starts at the ledger's height.
//
// No decision affects what the ledger accepts, so a false claim of a source costs only time.
package fetcher

import (
	"math"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

// State is what a node does to get batches.
type State uint8

const (
	// Following takes the streams of the siblings that fetch.
	Following State = iota
	// Streaming takes one stream, normally from a log node.
	Streaming
	// Pulling requests disjoint ranges from all sources that have them.
	Pulling
	// Draining has requested every known batch, and waits for them before it subscribes.
	Draining
)

func (state State) String() string {
	return [...]string{"following", "streaming", "pulling", "draining"}[state]
}

// instant is a reading of the machine's clock, which stops while the node itself is delayed. 0 is long ago.
type instant = time.Duration

const (
	startInstant instant = 24 * time.Hour
	never        instant = math.MaxInt64

	// lateDelay is the time after its announcement from which a batch is late.
	lateDelay = 25 * time.Millisecond
	// A Step that comes maxTimerLateness after the deadline shows that the node was paused. It then has resumeDuration
	// to read its sockets before the deadline passes.
	maxTimerLateness = 5 * time.Millisecond
	resumeDuration   = 10 * time.Millisecond
	// maxIdleDuration is the longest time between two deadlines.
	maxIdleDuration = time.Minute
)

// Machine is the state of one node. It is not safe for concurrent use.
type Machine struct {
	state State
	// self has only Rank and IsVerifier.
	self          Peer
	sources       []*source
	isOverloaded  bool
	ledger        ledgerHeights
	receivedBytes uint64 // from all sources but siblings
	party         partyState
	stream        streamState
	pull          pullState
	// linkQueueDelay is the last queueDelay of a source outside the party.
	linkQueueDelay time.Duration
	timers         timerSampler
	hedge          hedgeState
	// trials delays the next raceForDelay.
	trials backoff
	// preferenceTime is the start of the last raceForPreference.
	preferenceTime  instant
	logLinksEndTime instant

	// origin is the caller's time at which the machine's clock would have shown 0, had it never stopped.
	origin          time.Time
	now, deadline   instant
	isAfterOwnPause bool
	actions         []Action
}

// New returns a machine that is Following, without sources.
func New(now time.Time, ledgerHeight proof.Height) *Machine {
	machine := &Machine{origin: now.Add(-startInstant), now: startInstant, deadline: never}
	machine.ledger = ledgerHeights{height: ledgerHeight}
	machine.pull.batchBytes = initialBatchBytes
	return machine
}

// Step applies events, of which there are none when the deadline has passed. The result is valid until the next call.
func (m *Machine) Step(now time.Time, events ...Event) []Action {
	m.timers.recordStep(now)
	m.advanceClock(now, slices.Contains(events, Event(Blocked{})))
	m.actions, m.deadline = m.actions[:0], m.now+maxIdleDuration
	for _, event := range events {
		event.apply(m)
	}
	m.updateRole()
	if m.state == Streaming {
		m.updateStream()
	}
	if m.state == Pulling || m.state == Draining {
		m.updateRanges()
	}
	m.updateConnections()
	m.timers.scheduleSample(now, m.now-m.ledger.growthTime < LatenessSampleInterval && !m.self.IsVerifier)
	return m.actions
}

// State returns the state after the last Step.
func (m *Machine) State() State { return m.state }

// Deadline returns the time at which Step is due without an event.
func (m *Machine) Deadline() time.Time {
	deadline := m.origin.Add(m.deadline)
	if sampleTime := m.timers.sampleTime; !sampleTime.IsZero() && sampleTime.Before(deadline) {
		return sampleTime
	}
	return deadline
}

// FindMainSource returns the source of the node's stream or, while it pulls, that of its lowest range.
func (m *Machine) FindMainSource() (_ SourceID, found bool) {
	main := m.stream.source
	if m.state == Following {
		main = m.findSource(m.isUsableFetcher)
	} else if len(m.pull.ranges) > 0 {
		main = m.pull.ranges[0].source
	}
	if main == nil || !main.isLinked {
		return 0, false
	}
	return main.ID, true
}

// advanceClock leaves out the time for which the node itself was paused or blocked, so that no source is blamed for it.
func (m *Machine) advanceClock(now time.Time, isBlocked bool) {
	reading := max(m.now, now.Sub(m.origin))
	switch isLate := reading-maxTimerLateness > m.deadline; {
	case isBlocked:
		reading = m.now
	case isLate && m.isAfterOwnPause:
		reading, m.isAfterOwnPause = m.deadline, false // Otherwise no deadline would ever pass on a starved machine.
	case isLate:
		reading, m.isAfterOwnPause = max(m.now, m.deadline-resumeDuration), true
	case reading >= m.deadline:
		m.isAfterOwnPause = false
	}
	m.now, m.origin = reading, now.Add(-reading)
}

// hasPassed reports whether the clock has reached deadline, and otherwise makes a Step due then.
func (m *Machine) hasPassed(deadline instant) bool {
	if deadline > m.now {
		m.deadline = min(m.deadline, deadline)
	}
	return deadline <= m.now
}

// enterState ends the streams and forgets the ranges of the previous state.
func (m *Machine) enterState(state State) {
	streaming := m.stream
	for _, source := range m.sources {
		// Only closing a connection discards the backlog that its source has queued.
		if m.findOldestRequest(source) != nil || state == Pulling && (source == streaming.source || source == streaming.race.challenger) {
			m.resetConnection(source)
		}
	}
	m.state, m.stream, m.pull.ranges = state, streamState{}, nil
}

// ledgerHeights is the ledger's height, and approximately what it was lateDelay ago.
type ledgerHeights struct {
	height, recentHeight, olderHeight proof.Height
	recentTime, growthTime            instant
}

func (ledger *ledgerHeights) setHeight(height proof.Height, now instant) {
	ledger.getEarlierHeight(now)
	if height > ledger.height {
		ledger.growthTime = now
	}
	ledger.height = height
}

// getEarlierHeight returns a height that the ledger had between one and two times lateDelay ago.
func (ledger *ledgerHeights) getEarlierHeight(now instant) proof.Height {
	if age := now - ledger.recentTime; age >= 2*lateDelay {
		ledger.olderHeight, ledger.recentHeight, ledger.recentTime = ledger.height, ledger.height, now
	} else if age >= lateDelay {
		ledger.olderHeight, ledger.recentHeight, ledger.recentTime = ledger.recentHeight, ledger.height, now
	}
	return ledger.olderHeight
}
