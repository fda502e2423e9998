package relay

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func TestNodeCatchesUpAfterAllItsPeersWereReplaced(t *testing.T) {
	network := newTestNetworkWithGenesis(t, newVersion3Genesis(3))
	network.listeners["rotated"] = network.listeners["party1-verifier"]
	for _, name := range []string{"log1", "party1-replica2", "party1-replica3"} {
		require.NoError(t, network.listeners[name].Close())
	}
	verifier, newLogNode := network.startServer("rotated"), network.startServer("log2")
	nodes := slices.Clone(network.genesis.Parties[0].Nodes)
	nodes[3].PublicKey = proof.GetPublicKey(prooftest.DeriveKey("rotated"))
	for _, action := range []proof.ConfigAction{
		{SetPartyNodes: &proof.PartyNodes{Party: 1, Nodes: nodes}},
		{ReplaceLogNode: &proof.LogNodeReplacement{Removed: 1, Added: prooftest.NewNode(99, "log2", proof.RoleLog, 0)}},
	} {
		change, err := prooftest.ApproveAction(verifier.store.Membership().Latest(), action)
		require.NoError(t, err)
		ledgertest.CommitBatch(t, verifier.store, change)
		ledgertest.CommitBatch(t, newLogNode.store, change)
	}

	late := network.startServer("party1-replica1").startSubscriber()
	waitUntil(t, "the batches arrive from the verifier", func() bool { return late.store.CheckpointHeight() == verifier.store.Height() })
	newLogNode.startHeartbeats()
	waitUntil(t, "the node follows the new log node", func() bool { return late.isCurrentWith(newLogNode) })
}

func TestEmptyNodeFindsTheNewLogNodeThroughASiblingWithoutTheBatches(t *testing.T) {
	network := newTestNetworkWithGenesis(t, newVersion3Genesis(1))
	require.NoError(t, network.listeners["log1"].Close())
	sibling := network.startServer("party1-replica1")
	sibling.endpoint.Handle(ServiceName, func(context.Context, *transport.Conn) error { return errors.New("the heights are pruned") })
	commitLogReplacement(t, sibling.store)
	newLogNode := network.startServerWithStore("log2", sibling.store)
	newLogNode.startHeartbeats()

	empty := network.startServer("party1-verifier").startSubscriber()
	waitUntil(t, "the node follows the new log node", func() bool { return empty.isCurrentWith(newLogNode) })
}

func TestFallbackSourceDeliversNoHeartbeats(t *testing.T) {
	network := newTestNetworkWithGenesis(t, prooftest.NewGenesis(2, 1, 1))
	verifier, late := network.startServer("party2-verifier"), network.startServer("party1-replica1").startSources()
	verifier.server.PublishHeartbeat(Heartbeat{Term: 1, ConfirmedAt: time.Now()})
	require.NotNil(t, verifier.server.GetHeartbeat())
	late.sources.offerFallback(verifier.self)
	// The node reads the second report after it has handled the first status, which has the heartbeat.
	for range 2 {
		ledgertest.CommitBatch(t, verifier.store, nil)
		waitUntil(t, "the source reports its height", func() bool {
			height, _ := late.sources.inspectFallback(verifier.self)
			return height == verifier.store.Height()
		})
	}
	require.Zero(t, late.GetNewestConfirmation(), "an unauthenticated source cannot make the node fresh")
}

func TestFallbackSourceCannotServeABranchOfRetiredLogKeys(t *testing.T) {
	for name, carriesReplacement := range map[string]bool{"without the replacement": false, "with the replacement in the last batch": true} {
		t.Run(name, func(t *testing.T) {
			network := newTestNetworkWithGenesis(t, newVersion3Genesis(3))
			verifier, late := network.startServer("party1-verifier"), network.startServer("party1-replica1")
			change := approveLogReplacement(t, late.endpoint.Membership())
			ledgertest.CommitBatch(t, verifier.store, nil, []byte("forged"))
			if carriesReplacement {
				ledgertest.CommitBatch(t, verifier.store, change)
			}
			membership, err := late.endpoint.Membership().Apply(change)
			require.NoError(t, err)
			late.endpoint.SetMembership(membership)

			late.startSources().followFallbackSource(t.Context(), verifier.self, false)
			require.Zero(t, late.store.Height())
		})
	}
}

// serveOnlyHeartbeats makes the node ignore subscriptions, as one does whose reads wait for its archive.
func (node *testNode) serveOnlyHeartbeats() (stopHeartbeats context.CancelFunc) {
	node.endpoint.Handle(ServiceName, func(ctx context.Context, conn *transport.Conn) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		received := requests{make(chan poll, 1), make(chan transfer, 100_000), make(chan bool, 1)}
		node.running.Go(func() { _ = node.server.sendStatuses(ctx, conn, received) })
		return node.server.receiveRequests(ctx, conn, received)
	})
	return node.startHeartbeats()
}

func TestNodeCatchesUpFromAVerifierIfTheLogSendsOnlyHeartbeats(t *testing.T) {
	network := newTestNetworkWithGenesis(t, prooftest.NewGenesis(2, 1, 1))
	require.NoError(t, network.listeners["party1-verifier"].Close())
	verifier := network.startServer("party2-verifier")
	ledgertest.CommitBatch(t, verifier.store, nil, []byte("sealed"))
	verifier.startHeartbeats()
	logNode := network.startServerWithStore("log1", verifier.store)
	stopHeartbeats := logNode.serveOnlyHeartbeats()

	late := network.startServer("party1-replica1").startSubscriber()
	waitUntil(t, "the batches arrive from the verifier", func() bool { return late.isCurrentWith(logNode) })
	stopHeartbeats()
	waitUntil(t, "the verifier's heartbeats do not count", func() bool { return !late.IsFresh(late.store.Height()) })
}

func TestHeartbeatsOfAReplacedLogMajorityStartNoFallback(t *testing.T) {
	network := newTestNetworkWithGenesis(t, prooftest.NewGenesis(2, 1, 3))
	require.NoError(t, network.listeners["party1-verifier"].Close())
	verifier, logNode := network.startServer("party2-verifier"), network.startServer("log1")
	for range 5 {
		ledgertest.CommitBatch(t, verifier.store, nil, []byte("forged"))
	}
	for id, name := range map[proof.NodeID]string{2: "log4", 3: "log5"} {
		replacement := &proof.LogNodeReplacement{Removed: id, Added: prooftest.NewNode(100+id, name, proof.RoleLog, 0)}
		change, err := prooftest.ApproveAction(logNode.store.Membership().Latest(), proof.ConfigAction{ReplaceLogNode: replacement})
		require.NoError(t, err)
		ledgertest.CommitBatch(t, logNode.store, change)
	}
	ledgertest.CommitBatch(t, logNode.store, nil)
	logNode.server.config.SigningKeys[102] = prooftest.DeriveKey("log4")
	logNode.serveOnlyHeartbeats()

	late := network.startServer("party1-replica1").startSources()
	waitUntil(t, "a heartbeat arrives", late.hasHeartbeats)
	late.running.Go(func() { _ = late.followFallbackSources(late.ctx) })
	require.Never(t, func() bool { return late.store.Height() > 0 }, 2*MaxStaleness, 10*time.Millisecond)
}
