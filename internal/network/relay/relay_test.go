package relay

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// waitForFetcher returns the only one of nodes that follows the log, once the others follow it and all are current.
func waitForFetcher(t *testing.T, log *testNode, nodes ...*testNode) (fetching *testNode) {
	t.Helper()
	waitUntil(t, "one node fetches for all", func() bool {
		index := slices.IndexFunc(nodes, func(node *testNode) bool { return node.getSourceName() == log.self.Name })
		if index < 0 {
			return false
		}
		fetching = nodes[index]
		return !slices.ContainsFunc(nodes, func(node *testNode) bool {
			return node != fetching && node.getSourceName() != fetching.self.Name || !node.isCurrentWith(log)
		})
	})
	return fetching
}

func TestPartyTakesOneStreamAndSurvivesTheLossOfItsFetcher(t *testing.T) {
	network := newTestNetwork(t)
	log := network.startServer("log1")
	log.startHeartbeats()
	var nodes []*testNode
	for _, node := range network.genesis.Parties[0].Nodes {
		nodes = append(nodes, network.startServer(node.Name).startSubscriber())
	}
	removeFetcher := func() *testNode {
		ledgertest.CommitBatch(t, log.store, nil, []byte("trade"))
		fetching := waitForFetcher(t, log, nodes...)
		nodes = slices.DeleteFunc(nodes, func(node *testNode) bool { return node == fetching })
		return fetching
	}
	removeFetcher().stop()
	silent := removeFetcher()
	silent.isOutboundBlocked.Store(true)
	next := removeFetcher()
	silent.isOutboundBlocked.Store(false)
	nodes = append(nodes, silent, next)
	removeFetcher()
}

func TestSiblingTakesOverFromAFetcherWhoseReplayLags(t *testing.T) {
	network := newTestNetwork(t)
	log, lagging := network.startServer("log1"), network.startServer("party1-replica1")
	ledgertest.CommitBatch(t, log.store, nil)
	log.startHeartbeats()
	lagging.config.IsOverloaded = func() bool { return lagging.IsReplayDelayed(1, time.Second) }
	waitForFetcher(t, log, lagging.startSubscriber())
	sibling := network.startServer("party1-replica2").startSubscriber()
	waitForFetcher(t, log, lagging, sibling)
	ledgertest.CommitBatch(t, log.store, nil)
	waitUntil(t, "the lagging node follows its sibling", func() bool { return lagging.getSourceName() == sibling.self.Name && sibling.isCurrentWith(log) })
}

func TestNodeStopsFetchingWhileItsDiskIsFull(t *testing.T) {
	network := newTestNetwork(t)
	log, node := network.startServer("log1"), network.startServer("party1-replica1")
	ledgertest.CommitBatch(t, log.store, nil)
	log.startHeartbeats()
	var isWaiting atomic.Bool
	hasSpace := make(chan struct{})
	node.config.WaitForSpace = func(ctx context.Context, _ int) error {
		isWaiting.Store(true)
		select {
		case <-hasSpace:
		case <-ctx.Done():
		}
		return ctx.Err()
	}
	node.startSubscriber()
	waitUntil(t, "a group waits, and heartbeats arrive", func() bool { return isWaiting.Load() && node.hasHeartbeats() })
	require.Zero(t, node.store.Height())
	close(hasSpace)
	waitForFetcher(t, log, node)
}

func TestCatchUpAcrossLogKeyChangeWithoutLeader(t *testing.T) {
	network := newTestNetworkWithGenesis(t, newVersion3Genesis(3))
	sibling := network.startServer("party1-replica1")
	for height := 1; height <= 3*maxGroupBatches; height++ {
		var change *proof.ConfigChange
		if height == maxGroupBatches+100 {
			replacement := proof.LogNodeReplacement{Removed: 1, Added: prooftest.NewNode(99, "log2", proof.RoleLog, 0)}
			var err error
			change, err = prooftest.ApproveAction(sibling.store.Membership().Latest(), proof.ConfigAction{ReplaceLogNode: &replacement})
			require.NoError(t, err)
		}
		require.NoError(t, sibling.store.Append(ledgertest.BuildBatch(sibling.store, change)))
	}
	expectedHeight := sibling.store.Height() - 5
	require.NoError(t, sibling.store.SetCheckpoint(ledgertest.SignCheckpoint(t, sibling.store, expectedHeight)))

	node := network.startServer("party1-replica2").startSubscriber()
	waitUntil(t, "the checkpoint arrives", func() bool { return node.store.CheckpointHeight() == expectedHeight })
	require.Equal(t, expectedHeight, node.store.Height(), "batches above the checkpoint must not be relayed")
	require.Equal(t, "log2", node.endpoint.Membership().LogNodes[0].Name)
	require.False(t, node.IsFresh(expectedHeight))
}

func TestCutOffNodeBecomesStale(t *testing.T) {
	for _, fault := range []string{"deposed leader", "requests lost", "replies delayed"} {
		t.Run(fault, func(t *testing.T) {
			network := newTestNetwork(t)
			log := network.startServer("log1")
			ledgertest.CommitBatch(t, log.store, nil)
			stopHeartbeats := log.startHeartbeats()
			relay, sibling := network.startServer("party1-replica1").startSubscriber(), network.startServer("party1-replica2").startSubscriber()
			waitUntil(t, "both are fresh", func() bool { return relay.isCurrentWith(log) && sibling.isCurrentWith(log) })
			require.False(t, relay.IsFresh(0), "a node whose replay lags is stale")

			isBlocked := map[string]*atomic.Bool{"requests lost": &log.isInboundBlocked, "replies delayed": &log.isOutboundBlocked}[fault]
			if isBlocked == nil {
				stopHeartbeats()
			} else {
				isBlocked.Store(true)
			}
			isAnyFresh := func() bool { return relay.IsFresh(2) || sibling.IsFresh(2) }
			waitUntil(t, "both are stale", func() bool { return !isAnyFresh() })

			// Heartbeats that were in flight for longer than MaxStaleness must not count on arrival.
			stopHeartbeats()
			waitUntil(t, "the last heartbeat expires", func() bool { return time.Since(log.server.heartbeat.Load().ConfirmedAt) > MaxStaleness })
			log.isInboundBlocked.Store(false)
			log.isOutboundBlocked.Store(false)
			ledgertest.CommitBatch(t, log.store, nil)
			waitUntil(t, "traffic resumes", func() bool { return relay.store.Height() == 2 && sibling.store.Height() == 2 })
			require.False(t, isAnyFresh())
		})
	}
}

func TestConfirmedTimeIsNeverLaterThanTheTruth(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawDelay := func() time.Duration { return time.Duration(random.Int64N(int64(time.Minute)) >> random.IntN(20)) }
	for range 10_000 {
		pollSentAt := time.Unix(1e9, 0)
		pollReceivedAt := pollSentAt.Add(drawDelay())
		repliedAt := pollReceivedAt.Add(drawDelay())
		confirmedAt, serverClockRate := repliedAt.Add(-drawDelay()), 0.995+0.01*random.Float64()
		reply := status{confirmationDelay: time.Duration(serverClockRate * float64(confirmedAt.Sub(pollReceivedAt)))}
		require.LessOrEqual(t, reply.computeConfirmedTime(pollSentAt, repliedAt.Add(drawDelay())), confirmedAt)
	}
}

func TestSourceOnAnotherBranchYieldsEvidence(t *testing.T) {
	for _, logHeight := range []int{3, 5, 9} {
		t.Run(fmt.Sprint("logHeight=", logHeight), func(t *testing.T) {
			network := newTestNetwork(t)
			log, node := network.startServer("log1"), network.startServer("party1-replica1")
			for range 5 {
				ledgertest.CommitBatch(t, node.store, nil, []byte("original"))
			}
			for range logHeight {
				ledgertest.CommitBatch(t, log.store, nil, []byte("altered"))
			}
			log.startHeartbeats()
			node.startSubscriber()
			waitUntil(t, "evidence and a heartbeat", func() bool { return node.evidence.Load() != nil && node.GetNewestConfirmation().Height > 0 })
			finding, err := node.evidence.Load().Verify(node.store.Membership().NewTrust())
			require.NoError(t, err)
			require.Equal(t, proof.EvidenceFork, finding.Kind)
			require.EqualValues(t, 5, node.store.Height())
			require.False(t, node.IsFresh(9))
		})
	}
}

// newOfflineSubscriber returns a subscriber with an empty ledger, and seven batches for it.
func newOfflineSubscriber(t testing.TB) (*Subscriber, []*proof.Batch) {
	genesis := prooftest.NewGenesis(1, 1, 1)
	source, store := ledgertest.OpenStore(t, genesis), ledgertest.OpenStore(t, genesis)
	var batches []*proof.Batch
	for range 7 {
		batches = append(batches, ledgertest.CommitBatch(t, source, nil))
	}
	endpoint, err := transport.NewEndpoint(transport.Options{PrivateKey: prooftest.DeriveKey("party1-replica1"), Membership: store.Membership().Latest()})
	require.NoError(t, err)
	return NewSubscriber(SubscriberConfig{Endpoint: endpoint, Store: store}), batches
}

// encodeCommit returns the commit frame for the first groupLength of batches, under a checkpoint over all.
func encodeCommit(t testing.TB, subscriber *Subscriber, batches []*proof.Batch, groupLength uint64) []byte {
	var tree merkle.Tree
	for _, batch := range batches {
		tree.Append(batch.Header.Hash())
	}
	head := proof.LogHead{Epoch: 1, Term: 1, Height: proof.Height(tree.Size()), Root: tree.Root()}
	checkpoint := prooftest.SignCheckpoint(subscriber.config.Endpoint.Membership(), head)
	hashes, err := merkle.AppendCover(nil, &tree, groupLength, tree.Size())
	require.NoError(t, err)
	return canon.AppendCount(proof.AppendHashes(checkpoint.Append(canon.AppendUvarint(nil, groupLength)), hashes), 0)
}

func TestEveryEditOfAGroupIsRefused(t *testing.T) {
	subscriber, batches := newOfflineSubscriber(t)
	commit := encodeCommit(t, subscriber, batches, 3)
	for index := range commit {
		edited := slices.Clone(commit)
		edited[index] ^= 1
		require.Error(t, subscriber.ingestGroup(batches[:3], edited, false), "index=%d", index)
	}
	forged := *batches[2]
	forged.Header.Timestamp++
	for _, group := range [][]*proof.Batch{batches[:2], {batches[0], batches[2], batches[1]}, {batches[0], batches[1], &forged}} {
		require.Error(t, subscriber.ingestGroup(group, commit, false))
	}
	require.Zero(t, subscriber.ReceivedHeight())

	require.NoError(t, subscriber.ingestGroup(batches[:3], commit, false))
	require.EqualValues(t, 7, subscriber.ReceivedHeight())
	require.EqualValues(t, 7, subscriber.config.Store.NewestCheckpoint().Height)
	require.Nil(t, subscriber.config.Store.Checkpoint())
	require.NoError(t, subscriber.ingestGroup(batches, encodeCommit(t, subscriber, batches, 7), false), "groups may overlap")
	require.EqualValues(t, 7, subscriber.config.Store.CheckpointHeight())
}

func TestBackdatedBatchYieldsEvidence(t *testing.T) {
	subscriber, batches := newOfflineSubscriber(t)
	var evidence *proof.Evidence
	subscriber.config.OnEvidence = func(reported *proof.Evidence) { evidence = reported }
	batches[2].Header.Timestamp = 0
	require.ErrorIs(t, subscriber.ingestGroup(batches[:5], encodeCommit(t, subscriber, batches, 5), false), proof.ErrInvalid)
	require.EqualValues(t, 2, subscriber.config.Store.Height())
	finding, err := evidence.Verify(subscriber.config.Store.Membership().NewTrust())
	require.NoError(t, err)
	require.Contains(t, finding.Description, "height 3 is backdated")
}

func FuzzDecodeFrames(f *testing.F) {
	subscriber, batches := newOfflineSubscriber(f)
	f.Add(encodeCommit(f, subscriber, batches, 3))
	f.Add(status{checkpoint: &proof.Checkpoint{}, heartbeat: &proof.LogHead{Height: 3}, confirmationDelay: -5}.encode())
	f.Add(status{details: &statusDetails{attestation: &attestation{challenge: make(challenge, nonceSize), signatures: make([]proof.NodeSignature, 2)}, deniedCheckpoint: &proof.Checkpoint{}}}.encode())
	f.Add(poll{logPrefix{height: 1 << 40}, make(challenge, 2*nonceSize)}.encode())
	f.Add(rangeRequest{3, 7, 1000}.encode())
	batches[2].Header.Term++
	f.Fuzz(func(t *testing.T, payload []byte) {
		if decoded, err := decodeStatus(payload); err == nil {
			require.Equal(t, payload, decoded.encode())
		}
		if decoded, err := decodeRangeRequest(payload); err == nil {
			require.Equal(t, payload, decoded.encode())
		}
		if decoded, err := decodePoll(payload); err == nil {
			require.Equal(t, payload, decoded.encode())
		}
		// A group that ends at height 0 has nothing new, and is skipped without a check.
		if err := subscriber.ingestGroup(batches[:3], payload, false); len(payload) == 0 || payload[0] != 0 {
			require.Error(t, err, "no checkpoint covers the edited batch")
		}
		require.Zero(t, subscriber.ReceivedHeight())
	})
}

func TestLaggingSubscriberReachesACheckpointWhileTheLogGrows(t *testing.T) {
	const backlogHeight = 32 // one batch per group, and far more bytes than the sockets buffer
	network := newTestNetwork(t)
	source, body := network.startServer("log1"), make([]byte, maxGroupBytes/2)
	for range backlogHeight {
		ledgertest.CommitBatch(t, source.store, nil, body)
	}
	conn, err := network.startServer("party1-replica1").endpoint.Dial(t.Context(), source.self, ServiceName)
	require.NoError(t, err)
	defer conn.Close()
	emptyRoot, err := source.store.RootAt(0)
	require.NoError(t, err)
	require.NoError(t, conn.Send(frameSubscribe, logPrefix{root: emptyRoot}.encode()))
	for {
		kind, payload, err := conn.Receive(time.Minute)
		require.NoError(t, err)
		if kind != frameCommit {
			continue
		}
		if reader := canon.NewReader(payload); reader.ReadUvarint() >= backlogHeight {
			require.Equal(t, proof.Height(backlogHeight), proof.ReadCheckpoint(&reader).Height)
			return
		}
		ledgertest.CommitBatch(t, source.store, nil, body)
	}
}
