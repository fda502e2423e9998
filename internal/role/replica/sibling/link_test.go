package sibling

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/format"
	"github.com/vinterhall/vinterdb/proof/prooftest"
	"github.com/vinterhall/vinterdb/test/simulation/memnet"
)

// startParty connects three groups, with a round trip of 1 to 1.25 ms, inside a synctest bubble.
func startParty(t *testing.T) (groups []*Group) {
	membership, err := proof.NewMembership(prooftest.NewGenesis(1, 3, 1))
	require.NoError(t, err)
	network := memnet.New(rand.New(rand.NewPCG(1, 0)), func(_, _ string) time.Duration { return time.Millisecond / 2 })
	var replicas []proof.Node
	addresses := map[string]string{}
	for _, member := range membership.Parties[0].Nodes {
		if member.Role == proof.RoleReplica {
			replicas, addresses[member.Name] = append(replicas, member), fmt.Sprintf("127.0.0.1:%d", member.ID)
		}
	}
	var workers sync.WaitGroup
	t.Cleanup(workers.Wait)
	for _, self := range replicas {
		stack := network.NewStack(self.Name)
		endpoint, err := transport.NewEndpoint(transport.Options{PrivateKey: prooftest.DeriveKey(self.Name), Membership: membership, PeerAddresses: addresses, Sockets: stack})
		require.NoError(t, err)
		listener, err := stack.Listen(addresses[self.Name])
		require.NoError(t, err)
		group := NewGroup(Config{
			Self: self, Endpoint: endpoint, Logger: slog.New(slog.DiscardHandler), IsCaughtUp: func() bool { return true }, GetLoad: func() Load { return Load{} },
			WriteMark: func(context.Context, proof.NodeID, Mark) error { return nil },
		})
		group.SetMembers(replicas, nil, format.NewRules(format.LatestVersion))
		workers.Go(func() { _ = endpoint.Serve(t.Context(), listener) })
		workers.Go(func() { _ = group.Run(t.Context()) })
		groups = append(groups, group)
	}
	time.Sleep(2 * MaxCommitDelay)
	return groups
}

func TestSiblingsThatDoNotReplayPromiseEachCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		groups := startParty(t)
		for height := proof.Height(1); height <= 5; height++ {
			start, released := time.Now(), make(chan struct{})
			groups[0].ObserveApplied(&proof.Batch{Header: proof.Header{Height: height}}, 0)
			groups[0].Hold(height, 1, func() { close(released) })
			<-released
			require.InDelta(t, reportRequestInterval+skipDelay+time.Millisecond, time.Since(start), float64(time.Millisecond))
			for _, lagging := range groups[1:] {
				_, promisedHeight := lagging.BeginRead()
				require.Equal(t, height, promisedHeight)
			}
		}
	})
}
