package relay

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func TestEachReplicaHasTwoIndependentSources(t *testing.T) {
	membership, err := proof.NewMembership(prooftest.NewGenesis(1, 3, 3))
	require.NoError(t, err)
	const first, second, third = "party1-replica1", "party1-replica2", "party1-replica3"
	now := time.Now()
	for _, test := range []struct{ self, firstSource, failed, expected string }{
		{first, "log1", "", second}, {second, first, "", "log2"}, {third, first, "", second},
		{first, "log1", second, third}, {third, first, second, "log2"},
		{second, "log1", first, third}, {third, second, first, "log2"},
		{second, first, "log2", "log3"},
	} {
		candidates := map[proof.Node]candidate{}
		for _, peer := range slices.Concat(membership.LogNodes, membership.Parties[0].Nodes) {
			if peer.Name != test.failed {
				candidates[peer] = candidate{linkState{heartbeatAt: now, currentAt: now}, peer}
			}
		}
		leader := candidates[membership.LogNodes[0]]
		leader.term = 1
		candidates[leader.peer] = leader
		self, _ := membership.FindNodeByName(test.self)
		firstSource, _ := membership.FindNodeByName(test.firstSource)
		actual, peers := selectSecondSource(membership, self, firstSource, candidates, now)
		require.Equal(t, test.expected, actual.Name, "%+v", test)
		require.Contains(t, peers, actual)
	}
}

func TestFollowersShareAllStreamsOfALargeNetwork(t *testing.T) {
	membership, err := proof.NewMembership(prooftest.NewGenesis(40, 1, 5))
	require.NoError(t, err)
	for _, leader := range membership.LogNodes {
		streamCounts := map[string]int{}
		for _, party := range membership.Parties {
			first, _ := findAssignedLogNode(membership, party.ID, leader)
			second := listSecondLogNodes(membership, party.ID, leader)[0]
			require.NotEqual(t, first, second)
			streamCounts[first.Name]++
			streamCounts[second.Name]++
		}
		require.NotContains(t, streamCounts, leader.Name)
		require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(streamCounts))), 24, "the mean is 20")
	}
}
