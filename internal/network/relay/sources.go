package relay

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/relay/fetcher"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	// membershipCheckInterval bounds how long a node without any connection takes to notice a new membership.
	membershipCheckInterval = 700 * time.Millisecond
	// A node is blocked while accepting a group or a heartbeat has taken over minBlockedDuration.
	minBlockedDuration = 10 * time.Millisecond
)

// sourceSet runs a fetcher.Machine: it passes it the events of the links, and performs its actions.
type sourceSet struct {
	subscriber *Subscriber
	// timer is that of run.
	timer *time.Timer
	// claimChanges fires when a part of the node's progress changes that its siblings must learn at once.
	claimChanges notify.Signal
	running      sync.WaitGroup

	// mutex guards the remaining fields. It is never held across I/O.
	mutex   sync.Mutex
	machine *fetcher.Machine
	// ctx is nil unless run is running.
	ctx       context.Context
	timerTime time.Time
	// membership and fallbacks are what peers was built from. The values of fallbacks count the offers of a peer.
	membership *proof.Membership
	fallbacks  map[proof.Node]int
	peers      []*link
	lastID     fetcher.SourceID
	// ranges are received, and wait for the ledger to reach them.
	ranges []receivedRange
	// busyCount goroutines are accepting a group or a heartbeat, and none has finished since busyTime.
	busyCount int
	busyTime  time.Time
	state     fetcher.State
	mainName  string
	events    []fetcher.Event
}

func newSourceSet(subscriber *Subscriber) *sourceSet {
	return &sourceSet{
		subscriber: subscriber, timer: time.NewTimer(0), machine: fetcher.New(time.Now(), subscriber.config.Store.Height()), fallbacks: map[proof.Node]int{},
	}
}

// run keeps the links until ctx ends or the ledger activates an unsupported format.
func (sources *sourceSet) run(ctx context.Context) error {
	defer sources.running.Wait()
	ctx, stopLinks := context.WithCancel(ctx)
	defer stopLinks()
	defer sources.update(func() { sources.ctx = nil })
	sources.update(func() {
		sources.ctx, sources.machine = ctx, fetcher.New(time.Now(), sources.subscriber.config.Store.Height())
	})
	for store := sources.subscriber.config.Store; ; {
		if err := proof.CheckVersion("the ledger", store.Membership().Latest().FormatVersion); err != nil {
			return fmt.Errorf("stopped after height=%d: %w", store.Height(), err)
		}
		select {
		case <-sources.timer.C:
			sources.update(func() { sources.timerTime = time.Time{} })
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// step passes events to the machine.
func (sources *sourceSet) step(events ...fetcher.Event) {
	sources.update(func() { sources.addEvents(events...) })
}

// addEvents is for the argument of update.
func (sources *sourceSet) addEvents(events ...fetcher.Event) {
	sources.events = append(sources.events, events...)
}

// update runs change under the mutex, and then one Step with the events that it has added.
func (sources *sourceSet) update(change func()) {
	config := &sources.subscriber.config
	isOverloaded := config.IsOverloaded != nil && config.IsOverloaded()
	sources.mutex.Lock()
	defer sources.mutex.Unlock()
	sources.events = append(sources.events[:0], fetcher.LocalChange{LedgerHeight: config.Store.Height(), IsOverloaded: isOverloaded})
	for _, link := range sources.peers {
		if byteCount := link.takeReceivedBytes(); byteCount > 0 {
			sources.addEvents(fetcher.BytesReceived{Source: link.id, ByteCount: byteCount})
		}
	}
	now, minDelay := time.Now(), time.Duration(0)
	if sources.busyCount > 0 && now.Sub(sources.busyTime) > minBlockedDuration {
		sources.addEvents(fetcher.Blocked{})
		minDelay = minBlockedDuration
	}
	if change(); sources.ctx == nil {
		return
	}
	// The Step that removes a peer can still have actions for it.
	peers := sources.peers
	if membership := config.Endpoint.Membership(); membership != sources.membership {
		sources.listPeers(membership)
		peers = slices.Concat(sources.peers, peers)
	}
	previous := sources.machine.GetProgress()
	for _, action := range sources.machine.Step(now, sources.events...) {
		findLink(peers, action.Source).performAction(action)
	}
	if sources.machine.GetProgress().HasUrgentChange(previous) {
		sources.claimChanges.Broadcast()
	}
	sources.ranges = slices.DeleteFunc(sources.ranges, func(held receivedRange) bool { return !sources.machine.HasRange(held.afterHeight) })
	sources.logSourceChange()
	delay := min(max(sources.machine.Deadline().Sub(now), minDelay), membershipCheckInterval)
	if sources.timerTime.IsZero() || now.Add(delay).Before(sources.timerTime) {
		sources.timerTime = now.Add(delay)
		sources.timer.Reset(delay)
	}
}

func findLink(links []*link, id fetcher.SourceID) *link {
	return links[slices.IndexFunc(links, func(link *link) bool { return link.id == id })]
}

// listPeers replaces peers, and adds the event that says so.
func (sources *sourceSet) listPeers(membership *proof.Membership) {
	self, previous := sources.subscriber.config.Self, sources.peers
	sources.membership, sources.peers = membership, nil
	var event fetcher.PeersChanged
	addPeer := func(peer proof.Node, kind fetcher.PeerKind, rank int) {
		index := slices.IndexFunc(previous, func(link *link) bool { return link.peer == peer && link.kind == kind })
		if index >= 0 {
			sources.peers = append(sources.peers, previous[index])
		} else {
			sources.lastID++
			sources.peers = append(sources.peers, &link{sources: sources, id: sources.lastID, peer: peer, kind: kind})
		}
		event.Peers = append(event.Peers, fetcher.Peer{ID: sources.peers[len(sources.peers)-1].id, Kind: kind, Rank: rank, IsVerifier: peer.Role == proof.RoleVerifier})
	}
	event.Self.IsVerifier = self.Role == proof.RoleVerifier
	for rank, sibling := range listPartyNodesByRank(membership, self.Party) {
		if sibling.ID == self.ID {
			event.Self.Rank = rank
		} else {
			addPeer(sibling, fetcher.Sibling, rank)
		}
	}
	for _, logNode := range listLogNodesByPreference(membership, self.Party) {
		addPeer(logNode, fetcher.LogNode, 0)
	}
	for _, peer := range slices.SortedFunc(maps.Keys(sources.fallbacks), compareRanks) {
		addPeer(peer, fetcher.Fallback, 0)
	}
	sources.addEvents(event)
}

// offerFallback makes peer a source, whatever its key is, until withdraw is called.
func (sources *sourceSet) offerFallback(peer proof.Node) (withdraw func()) {
	sources.update(func() { sources.fallbacks[peer], sources.membership = sources.fallbacks[peer]+1, nil })
	return func() {
		sources.update(func() {
			if sources.fallbacks[peer], sources.membership = sources.fallbacks[peer]-1, nil; sources.fallbacks[peer] == 0 {
				delete(sources.fallbacks, peer)
			}
		})
	}
}

// inspectFallback returns the height that the offered peer has reported, and whether a connection to it has ended.
func (sources *sourceSet) inspectFallback(peer proof.Node) (height proof.Height, hasEnded bool) {
	sources.mutex.Lock()
	defer sources.mutex.Unlock()
	for _, link := range sources.peers {
		if link.peer == peer && link.kind == fetcher.Fallback {
			return link.reportedHeight, link.hasEnded
		}
	}
	return 0, false
}

// runBlocking runs accept, which may wait for the disk. The machine blames no source for that time.
func (sources *sourceSet) runBlocking(accept func() (result fetcher.Event)) {
	sources.mutex.Lock()
	if sources.busyCount++; sources.busyCount == 1 {
		sources.busyTime = time.Now()
	}
	sources.mutex.Unlock()
	result := accept()
	sources.update(func() {
		sources.busyCount, sources.busyTime = sources.busyCount-1, time.Now()
		if result != nil {
			sources.addEvents(result)
		}
	})
}

// logSourceChange omits the changes between the sources of ranges.
func (sources *sourceSet) logSourceChange() {
	state, name := sources.machine.State(), ""
	if id, found := sources.machine.FindMainSource(); found {
		name = findLink(sources.peers, id).peer.Name
	}
	if state == fetcher.Draining {
		state = fetcher.Pulling
	}
	if config := &sources.subscriber.config; state != sources.state || name != sources.mainName && state != fetcher.Pulling {
		config.Logger.Info("ledger source changed", "state", state.String(), "source", name, "height", config.Store.Height())
	}
	sources.state, sources.mainName = state, name
}

func (sources *sourceSet) getProgress() fetcher.Progress {
	sources.mutex.Lock()
	defer sources.mutex.Unlock()
	return sources.machine.GetProgress()
}

// CountFetchedBytes returns what the node's data connections have received from outside its party.
func (subscriber *Subscriber) CountFetchedBytes() uint64 {
	return subscriber.sources.getProgress().ReceivedBytes
}

// GetSource returns what the node does to get batches, and the name of its main source or "".
func (subscriber *Subscriber) GetSource() (fetcher.State, string) {
	subscriber.sources.mutex.Lock()
	defer subscriber.sources.mutex.Unlock()
	return subscriber.sources.state, subscriber.sources.mainName
}
