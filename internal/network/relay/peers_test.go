package relay

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/relay/fetcher"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func TestFollowersShareTheStreamsOfALargeNetwork(t *testing.T) {
	membership, err := proof.NewMembership(prooftest.NewGenesis(40, 1, 5))
	require.NoError(t, err)
	for _, leader := range membership.LogNodes {
		streamCounts := map[string]int{}
		for _, party := range membership.Parties {
			streamCounts[slices.DeleteFunc(listLogNodesByPreference(membership, party.ID), func(peer proof.Node) bool { return peer == leader })[0].Name]++
		}
		require.Equal(t, []int{10, 10, 10, 10}, slices.Collect(maps.Values(streamCounts)))
	}
}

func TestPartyMovesFromALaggingFollowerToAnotherFollower(t *testing.T) {
	network := newTestNetworkWithGenesis(t, prooftest.NewGenesis(1, 1, 3))
	lagging, leader, current := network.startServer("log1"), network.startServer("log2"), network.startServer("log3")
	commitBatch := func(followers ...*testNode) {
		batch := ledgertest.CommitBatch(t, leader.store, nil)
		for _, follower := range followers {
			require.NoError(t, follower.store.AppendCommitted([]*proof.Batch{batch}, leader.store.Checkpoint()))
		}
	}
	// The node starts with the first batch. A slow delivery of it would count against whichever follower connected first.
	node := network.startServer("party1-replica1")
	commitBatch(lagging, current, node)
	leader.startHeartbeats()
	node.startSubscriber()
	waitUntil(t, "the source is log1", func() bool { return node.getSourceName() == lagging.self.Name && node.isCurrentWith(leader) })
	commitBatch(current)
	waitUntil(t, "the source is log3", func() bool { return node.getSourceName() == current.self.Name && node.isCurrentWith(leader) })
}

func TestSourceFailsInTheStepThatRemovesIt(t *testing.T) {
	network := newTestNetworkWithGenesis(t, prooftest.NewGenesis(2, 1, 1))
	verifier, sources := network.startServer("party2-verifier"), network.startServer("party1-replica1").startSources().sources
	sources.offerFallback(verifier.self)
	var offered *link
	waitUntil(t, "the data connection is open", func() (isOpen bool) {
		sources.update(func() {
			for _, offered = range sources.peers { // The fallback source is last.
				isOpen = offered.kind == fetcher.Fallback && offered.data != nil
			}
		})
		return isOpen
	})
	sources.update(func() {
		sources.addEvents(fetcher.RangeRefused{Source: offered.id})
		clear(sources.fallbacks)
		sources.membership = nil
	})
	sources.update(func() { require.Nil(t, offered.stop, "the source must be unlinked") })
}
