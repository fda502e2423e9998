package relay

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

const (
	// A source is healthy for heartbeatTimeout after it delivered a heartbeat at most maxHeartbeatAge
	// old. A sibling forwards a heartbeat only once it has the batches, so a healthy source has them.
	heartbeatTimeout = 700 * time.Millisecond
	maxHeartbeatAge  = time.Second
	// maxLateHeartbeatCount ends the connection to a log node.
	maxLateHeartbeatCount = 3
	// maxDuplicateBytes of consecutive batches that the ledger has end the connection to a deselected or fallback source.
	maxDuplicateBytes = 64 << 10
	// After heartbeatDueTimeout, the node already connects to the other sources and prefers one with a recent heartbeat.
	heartbeatDueTimeout = 450 * time.Millisecond
	// stableDuration is how long a sibling must be healthy to replace a source that works.
	stableDuration = time.Second
)

// listUpstreamSiblings returns the nodes of self's party that precede it: replicas by ID, then
// verifiers. A node follows only those and the log, so streams form no cycle and the first healthy
// node of a party is the only one that the log serves.
func listUpstreamSiblings(membership *proof.Membership, self proof.Node) []proof.Node {
	compareNodes := func(left, right proof.Node) int {
		return cmp.Or(compareBools(left.Role == proof.RoleVerifier, right.Role == proof.RoleVerifier), cmp.Compare(left.ID, right.ID))
	}
	party, _ := membership.FindParty(self.Party)
	siblings := slices.DeleteFunc(slices.Clone(party.Nodes), func(node proof.Node) bool { return compareNodes(node, self) >= 0 })
	slices.SortFunc(siblings, compareNodes)
	return siblings
}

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

// candidate is a link's state at one instant.
type candidate struct {
	linkState
	peer proof.Node
}

func (candidate candidate) hasRecentFailure(now time.Time) bool {
	return now.Before(candidate.backoff.end)
}

func (candidate candidate) hasRecentHeartbeat(now time.Time) bool {
	return candidate.isHealthy(now) && now.Sub(candidate.heartbeatAt) < heartbeatDueTimeout
}

func (candidate candidate) isStableSibling(now time.Time) bool {
	return candidate.peer.Role != proof.RoleLog && candidate.hasRecentHeartbeat(now) && !candidate.hasRecentFailure(now) &&
		now.Sub(candidate.healthySince) >= stableDuration
}

// selectSource returns the best of candidates, and the first one among equals. Without any healthy
// source it selects one that is ahead of ledgerHeight, so a node catches up while the log has no leader.
func selectSource(candidates []candidate, ledgerHeight proof.Height, now time.Time) (best candidate, found bool) {
	isUseful := func(source candidate) bool { return source.isHealthy(now) || source.checkpointHeight > ledgerHeight }
	for _, next := range candidates {
		if !isUseful(next) && !next.isSelected {
			continue
		}
		order := cmp.Or(
			compareBools(isUseful(next), isUseful(best)),
			compareBools(!next.hasRecentFailure(now), !best.hasRecentFailure(now)),
			compareBools(next.isHealthy(now), best.isHealthy(now)),
			compareBools(next.hasRecentHeartbeat(now), best.hasRecentHeartbeat(now)),
			compareBools(next.isStableSibling(now), best.isStableSibling(now)))
		if order == 0 && !next.isStableSibling(now) {
			order = cmp.Or(cmp.Compare(next.term, best.term), compareBools(next.isSelected, best.isSelected))
		}
		if !found || order > 0 {
			best, found = next, true
		}
	}
	return best, found
}

// maintainSources subscribes on the best link. It keeps links to all upstream siblings and log nodes
// until a stable sibling is the source, and then only to the siblings that could replace it.
func (subscriber *Subscriber) maintainSources(ctx context.Context) error {
	config := subscriber.config
	links := map[proof.Node]*link{}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stopLinks := context.WithCancel(ctx)
	defer stopLinks()
	for timer := time.NewTimer(heartbeatTimeout); ; {
		if err := proof.CheckVersion("the ledger", config.Store.Membership().Latest().FormatVersion); err != nil {
			return fmt.Errorf("stopped after height=%d: %w", config.Store.Height(), err)
		}
		membership, now := config.Endpoint.Membership(), time.Now()
		siblings := listUpstreamSiblings(membership, config.Self)
		peers := slices.Concat(siblings, membership.LogNodes)
		var candidates []candidate
		for _, peer := range peers {
			if link := links[peer]; link != nil {
				candidates = append(candidates, candidate{link.getState(), peer})
			}
		}
		source, found := selectSource(candidates, config.Store.Height(), now)
		if found && source.isStableSibling(now) {
			// Standby links would double the idle cost, and a new one takes only a few round trips.
			peers = siblings[:slices.Index(siblings, source.peer)+1]
		}
		delay := heartbeatTimeout
		if source.hasRecentHeartbeat(now) {
			delay = heartbeatDueTimeout
		}
		if source.isHealthy(now) {
			delay -= now.Sub(source.heartbeatAt)
		}
		linked := map[proof.Node]candidate{}
		for peer, link := range links {
			linked[peer] = candidate{link.getState(), peer}
		}
		source = preferFollower(membership, config.Self.Party, source, findLeader(linked), links, now)
		if source.peer.Name != subscriber.SourceName() {
			subscriber.sourceName.Store(new(source.peer.Name))
			config.Logger.Info("ledger source changed", "source", source.peer.Name, "height", config.Store.Height())
			for _, link := range links {
				link.resetStreamCheck()
			}
		}
		var second proof.Node
		// A second stream would only slow a catch-up.
		if found && config.Self.Role == proof.RoleReplica && subscriber.IsFresh(config.Store.Height()) {
			var secondPeers []proof.Node
			second, secondPeers = selectSecondSource(membership, config.Self, source.peer, linked, now)
			peers = slices.Concat(peers, secondPeers)
		}
		for peer, link := range links {
			link.setSelected(peer == source.peer, peer == second)
			if !slices.Contains(peers, peer) {
				link.stop()
				delete(links, peer)
			}
		}
		for _, peer := range peers {
			if links[peer] == nil {
				linkContext, stop := context.WithCancel(ctx)
				link := &link{subscriber: subscriber, peer: peer, stop: stop}
				links[peer] = link
				running.Go(func() { config.Endpoint.Maintain(linkContext, peer, ServiceName, link.runConnection) })
			}
		}
		timer.Reset(delay)
		select {
		case <-subscriber.linkChanges:
		case <-timer.C:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
