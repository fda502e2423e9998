package relay

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/relay/fetcher"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// startLogWithBacklog returns three log nodes that share a ledger too long for a subscription, and its size.
func startLogWithBacklog(t *testing.T) (network *testNetwork, logNodes []*testNode, byteCount int) {
	network = newTestNetworkWithGenesis(t, prooftest.NewGenesis(1, 3, 3))
	store := ledgertest.OpenStore(t, network.genesis)
	for range 3 * fetcher.MaxRangeBatches {
		batch := ledgertest.BuildBatch(store, nil, newIncompressibleBody(t, 4<<10))
		require.NoError(t, store.Append(batch))
		byteCount += len(batch.Encoded)
	}
	require.NoError(t, store.SetCheckpoint(ledgertest.SignCheckpoint(t, store, store.Height())))
	for _, member := range network.genesis.LogNodes {
		logNodes = append(logNodes, network.startServerWithStore(member.Name, store))
	}
	return network, logNodes, byteCount
}

func TestLaggingPartyDownloadsTheLedgerOnce(t *testing.T) {
	network, logNodes, byteCount := startLogWithBacklog(t)
	logNodes[0].startHeartbeats()
	var nodes []*testNode
	for _, member := range network.genesis.Parties[0].Nodes {
		nodes = append(nodes, network.startServer(member.Name))
	}
	for _, node := range nodes {
		node.startSubscriber()
	}
	waitUntil(t, "all are current", func() bool {
		return !slices.ContainsFunc(nodes, func(node *testNode) bool { return !node.isCurrentWith(logNodes[0]) })
	})
	var sentBytes uint64
	for _, logNode := range logNodes {
		sent, _ := logNode.endpoint.ByteCounts()
		sentBytes += sent
	}
	// A takeover on a loaded machine repeats what is in flight, which on loopback can be much.
	require.Less(t, sentBytes, uint64(3*byteCount), "four nodes must not each fetch the %d bytes", byteCount)
}

func TestCatchUpPassesFaultySources(t *testing.T) {
	network, logNodes, _ := startLogWithBacklog(t)
	logNodes[0].serveOnlyHeartbeats()
	forged := ledgertest.OpenStore(t, network.genesis)
	for forged.Height() < logNodes[0].store.Height() {
		require.NoError(t, forged.Append(ledgertest.BuildBatch(forged, nil, []byte("forged"))))
	}
	checkpoint := ledgertest.SignCheckpoint(t, forged, forged.Height())
	checkpoint.Signatures[0].Signature[0] ^= 1
	require.NoError(t, forged.SetCheckpoint(checkpoint))
	logNodes[1].endpoint.Handle(ServiceName, NewServer(ServerConfig{Store: forged, Logger: logNodes[1].server.logger}).ServeConnection)

	node := network.startServer("party1-replica1").startSubscriber()
	waitUntil(t, "the node is current", func() bool { return node.isCurrentWith(logNodes[2]) })
	require.Equal(t, logNodes[2].store.LastHeader(), node.store.LastHeader())
}

func TestNodePassesOnBatchesAboveItsCheckpoint(t *testing.T) {
	offline, batches := newOfflineSubscriber(t)
	network := newTestNetworkWithGenesis(t, prooftest.NewGenesis(1, 1, 1))
	lagging, sibling := network.startServer("party1-replica1"), network.startServer("party1-verifier")
	ingestUpTo := func(height uint64, checkpointHeight int) {
		require.NoError(t, lagging.ingestGroup(batches[:height], encodeCommit(t, offline, batches[:checkpointHeight], height), false))
		waitUntil(t, "the sibling has the batches", func() bool { return sibling.store.Height() == proof.Height(height) })
	}
	sibling.startSubscriber()
	ingestUpTo(3, 4)
	require.Nil(t, lagging.store.Checkpoint())
	ingestUpTo(5, 7)
	require.EqualValues(t, 4, lagging.store.CheckpointHeight(), "the node keeps the checkpoints that it passes")
	waitUntil(t, "the sibling has that checkpoint", func() bool { return sibling.store.CheckpointHeight() == 4 })
	ingestUpTo(7, 7)
	require.EqualValues(t, 7, sibling.store.CheckpointHeight())
}

func TestServerRefusesARangeBeyondItsCheckpoint(t *testing.T) {
	network := newTestNetwork(t)
	log, node := network.startServer("log1"), network.startServer("party1-replica1")
	ledgertest.CommitBatch(t, log.store, nil)
	require.NoError(t, log.store.Append(ledgertest.BuildBatch(log.store, nil)))
	requestRange := func(request rangeRequest) (kind byte, _ error) {
		return kind, node.endpoint.Call(t.Context(), log.self, ServiceName, func(_ context.Context, conn *transport.Conn) (err error) {
			require.NoError(t, conn.Send(frameRange, request.encode()))
			for err == nil && kind != frameRangeEnd {
				kind, _, err = conn.Receive(receiveTimeout)
			}
			return err
		})
	}
	for request, isValid := range map[rangeRequest]bool{{0, 1, 0}: true, {0, 2, 1000}: false, {1, 1, 1000}: false, {0, 1 << 60, 1000}: false} {
		_, err := requestRange(request)
		require.Equal(t, isValid, err == nil, "request=%+v error=%v", request, err)
	}
}
