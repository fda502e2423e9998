package relay

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/proof"
)

// A node that was down may know none of the current log nodes, and none of its peers' current keys. Only the
// batches that it lacks can tell it. So while it gets no heartbeats, it asks the other party nodes in turn for
// batches, which it verifies as any others. It takes no heartbeats from them.
// It also asks them while its sources send heartbeats but no batches, as during an outage of the log's archive.
const (
	fallbackCheckInterval = 500 * time.Millisecond
	// fallbackStatusTimeout covers a handshake and maxPollDuration.
	fallbackStatusTimeout = 2500 * time.Millisecond
)

// listFallbackSources returns the other nodes of self's party, and then the other verifiers in random order.
func listFallbackSources(membership *proof.Membership, self proof.Node) []proof.Node {
	others := slices.DeleteFunc(membership.ListNodes(proof.RoleVerifier), func(peer proof.Node) bool { return peer.Party == self.Party })
	rand.Shuffle(len(others), func(left, right int) { others[left], others[right] = others[right], others[left] })
	return slices.Concat(listSiblings(membership, self), others)
}

func listSiblings(membership *proof.Membership, self proof.Node) []proof.Node {
	party, _ := membership.FindParty(self.Party)
	return slices.DeleteFunc(slices.Clone(party.Nodes), func(peer proof.Node) bool { return peer.ID == self.ID })
}

func (subscriber *Subscriber) hasHeartbeats() bool {
	return time.Since(subscriber.GetNewestConfirmation().ConfirmedAt) <= MaxStaleness
}

// isBehindKnownLog reports whether the newest heartbeat is above the ledger, and under a checkpoint of the log keys that
// this node knows. Without such a checkpoint those keys may be retired, and a fallback source could serve their branch.
func (subscriber *Subscriber) isBehindKnownLog() bool {
	height := subscriber.GetNewestConfirmation().Height
	return subscriber.config.Store.Height() < height && height <= subscriber.freshness.checkpoints.getNewestHeight()
}

func (subscriber *Subscriber) followFallbackSources(ctx context.Context) error {
	config := subscriber.config
	for wasStalled := false; ; {
		height, wasBehind := config.Store.Height(), subscriber.isBehindKnownLog()
		if err := notify.Sleep(ctx, MaxStaleness); err != nil {
			return err
		}
		isStalled := wasBehind && config.Store.Height() == height
		if isStalled && !wasStalled {
			config.Logger.Warn("no source delivers the next batch; asking the other party nodes", "height", height+1)
		}
		wasStalled = isStalled
		for _, peer := range slices.Concat(subscriber.findUnknownLogNodes(ctx), listFallbackSources(config.Endpoint.Membership(), config.Self)) {
			if ctx.Err() == nil && subscriber.needsFallback(isStalled) {
				subscriber.followFallbackSource(ctx, peer, isStalled)
			}
		}
	}
}

// findUnknownLogNodes returns the successors of log nodes that the siblings prove, unless heartbeats arrive. They may be the
// only nodes with the next batch: the siblings can have pruned it, and the verifiers can have lost it.
func (subscriber *Subscriber) findUnknownLogNodes(ctx context.Context) []proof.Node {
	if subscriber.hasHeartbeats() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, successorQueryTimeout)
	defer cancel()
	config := &subscriber.config
	known := config.Endpoint.Membership()
	successors := fetchSuccessors(ctx, config.Endpoint, listSiblings(known, config.Self), known, config.Logger)
	if len(successors) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(successors[0].LogNodes), func(peer proof.Node) bool { return slices.Contains(known.LogNodes, peer) })
}

// needsFallback is true until heartbeats resume and, if isStalled, the ledger has reached a recent one.
func (subscriber *Subscriber) needsFallback(isStalled bool) bool {
	return !subscriber.hasHeartbeats() || isStalled && !subscriber.IsFresh(subscriber.config.Store.Height())
}

// followFallbackSource offers peer as a source while needsFallback holds and the ledger grows.
func (subscriber *Subscriber) followFallbackSource(ctx context.Context, peer proof.Node, isStalled bool) {
	config := subscriber.config
	defer subscriber.sources.offerFallback(peer)()
	for height, grownAt := config.Store.Height(), time.Now(); notify.Sleep(ctx, fallbackCheckInterval) == nil && subscriber.needsFallback(isStalled); {
		if current := config.Store.Height(); current > height {
			height, grownAt = current, time.Now()
		}
		timeout := fallbackStatusTimeout
		reportedHeight, hasEnded := subscriber.sources.inspectFallback(peer)
		if reportedHeight > height {
			timeout = receiveTimeout
		}
		if hasEnded || time.Since(grownAt) >= timeout {
			return
		}
	}
}
