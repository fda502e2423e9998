package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func TestPartiesOfALargeNetworkAreAssignedEvenly(t *testing.T) {
	for partyCount, expected := range map[int]map[proof.NodeID]int{maxLeaderPartyCount: {}, 40: {1: 8, 2: 8, 3: 8, 4: 8, 5: 8}} {
		membership := ledgertest.OpenStore(t, prooftest.NewGenesis(partyCount, 1, 5)).Membership().Latest()
		actual := map[proof.NodeID]int{}
		for _, party := range membership.Parties {
			if assigned, isAssigned := findAssignedLogNode(membership, party.ID, proof.Node{}); isAssigned {
				actual[assigned.ID]++
			}
		}
		require.Equal(t, expected, actual)
	}
}

func TestPartyUsesItsAssignedFollowerOnlyWhileThatKeepsUp(t *testing.T) {
	network := newTestNetworkWithGenesis(t, prooftest.NewGenesis(maxLeaderPartyCount+1, 1, 3))
	follower, leader := network.startServer("log1"), network.startServer("log2")
	replicateBatch := func(batch *proof.Batch) {
		require.NoError(t, follower.store.AppendCommitted([]*proof.Batch{batch}, leader.store.Checkpoint()))
	}
	replicateBatch(ledgertest.CommitBatch(t, leader.store, nil))
	leader.startHeartbeats()
	node := network.startServer("party1-replica1").startSubscriber()
	requireSource := func(expected *testNode) {
		waitUntil(t, "the source is "+expected.self.Name, func() bool { return node.SourceName() == expected.self.Name && node.isCurrentWith(leader) })
	}
	requireSource(follower)
	replicateBatch(ledgertest.CommitBatch(t, leader.store, nil))
	requireSource(follower)

	unreplicated := ledgertest.CommitBatch(t, leader.store, nil)
	requireSource(leader)
	replicateBatch(unreplicated)
	requireSource(follower)

	follower.isOutboundBlocked.Store(true)
	replicateBatch(ledgertest.CommitBatch(t, leader.store, nil))
	requireSource(leader)
}

func TestPartyMovesFromALaggingFollowerToAnotherFollower(t *testing.T) {
	network := newTestNetworkWithGenesis(t, prooftest.NewGenesis(maxLeaderPartyCount+1, 1, 3))
	lagging, leader, current := network.startServer("log1"), network.startServer("log2"), network.startServer("log3")
	commitBatch := func(followers ...*testNode) {
		batch := ledgertest.CommitBatch(t, leader.store, nil)
		for _, follower := range followers {
			require.NoError(t, follower.store.AppendCommitted([]*proof.Batch{batch}, leader.store.Checkpoint()))
		}
	}
	// The node starts with the first batch. A slow delivery of it would count as a lag of whichever follower connected first.
	node := network.startServer("party1-replica1")
	commitBatch(lagging, current, node)
	leader.startHeartbeats()
	node.startSubscriber()
	waitUntil(t, "the source is log1", func() bool { return node.SourceName() == lagging.self.Name && node.isCurrentWith(leader) })
	commitBatch(current)
	// The second stream can deliver the batch before the source changes.
	waitUntil(t, "the node has the batch and has left log1", func() bool { return node.isCurrentWith(leader) && node.SourceName() != lagging.self.Name })
	require.Equal(t, current.self.Name, node.SourceName())
}

func TestStreamLagsIfItStallsOrStaysLate(t *testing.T) {
	subscriber, batches := newOfflineSubscriber(t)
	require.NoError(t, subscriber.ingestGroup(batches[:3], encodeCommit(t, subscriber, batches[:3], 3), false))
	arrivalTime, found := subscriber.FindArrivalTime(3)
	require.True(t, found)
	isLagging := func(previous streamCheck) bool {
		return subscriber.checkStream(previous, 7, previous.startTime.Add(time.Second)).isLagging()
	}
	lateStart := arrivalTime.Add(-2 * maxFollowerDelay)
	require.False(t, isLagging(streamCheck{arrivalTime.Add(-maxFollowerDelay), 3, 0, maxLateCheckCount - 1}), "on time")
	require.False(t, isLagging(streamCheck{lateStart, 3, 0, 0}), "late once")
	require.True(t, isLagging(streamCheck{lateStart, 3, 0, maxLateCheckCount - 1}), "late repeatedly")
	require.True(t, isLagging(streamCheck{lateStart, 7, 3, 0}), "stalled")
	require.True(t, subscriber.isCurrent(2, arrivalTime.Add(maxFollowerDelay)))
	require.False(t, subscriber.isCurrent(2, arrivalTime.Add(2*maxFollowerDelay)))

	require.NoError(t, subscriber.ingestGroup(batches[:5], encodeCommit(t, subscriber, batches, 5), false))
	require.False(t, isLagging(streamCheck{lateStart, 7, 3, maxLateCheckCount - 1}), "catching up")
}

func TestRecurringLagChangesTheSourceLessAndLessOften(t *testing.T) {
	leader := candidate{linkState{stream: streamCheck{lateCount: maxLateCheckCount}}, proof.Node{ID: 1, Role: proof.RoleLog}}
	follower := &link{subscriber: &Subscriber{}, peer: proof.Node{ID: 2, Role: proof.RoleLog}}
	now := time.Unix(1000, 0)
	measureBackoff := func() time.Duration {
		follower.state.isSelected = true
		for start := now; ; now = now.Add(time.Second) {
			leader.heartbeatAt, follower.state.currentAt = now, now
			if preferAssignedLogNode(leader, follower, now).peer == follower.peer {
				return now.Sub(start)
			}
			follower.state.isSelected = false
		}
	}
	for _, expectedSeconds := range []float64{3, 6, 12, 24, 48, 96, 96} {
		require.Equal(t, expectedSeconds, measureBackoff().Seconds())
	}
	now = now.Add(2 * maxBackoffDuration)
	require.Equal(t, minBackoffDuration, measureBackoff())
}
