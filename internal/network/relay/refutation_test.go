package relay

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// startWithLyingSource returns a node that follows log2, whose heartbeats claim a high term and stay at height 1.
// A majority has signed them.
func startWithLyingSource(t *testing.T) (leader, replica *testNode) {
	network := newTestNetworkWithGenesis(t, prooftest.NewGenesis(1, 1, 3))
	require.NoError(t, network.listeners["party1-verifier"].Close())
	leader, lying := network.startServer("log1"), network.startServer("log2")
	require.NoError(t, lying.store.Append(ledgertest.CommitBatch(t, leader.store, nil, []byte("first"))))
	require.NoError(t, lying.store.SetCheckpoint(leader.store.Checkpoint()))
	lying.running.Go(func() {
		for notify.Sleep(lying.ctx, 50*time.Millisecond) == nil {
			lying.server.PublishHeartbeat(Heartbeat{Term: 9, ConfirmedAt: time.Now(), Height: 1})
		}
	})
	replica = network.startServer("party1-replica1").startSubscriber()
	waitUntil(t, "the node is fresh", func() bool { return replica.isCurrentWith(lying) })
	leader.startHeartbeats()
	return leader, replica
}

func TestHeartbeatBelowAKnownCheckpointMakesNoNodeFresh(t *testing.T) {
	leader, replica := startWithLyingSource(t)
	ledgertest.CommitBatch(t, leader.store, nil, []byte("second"))
	waitUntil(t, "a replay at height 1 is stale", func() bool { return !replica.IsFresh(1) })
	waitUntil(t, "the node follows the leader", func() bool { return replica.isCurrentWith(leader) })
}

func TestCheckpointFromAnotherPartyMakesTheSiblingsStale(t *testing.T) {
	network := newTestNetwork(t)
	lying, honest := network.startServer("log1"), ledgertest.OpenStore(t, network.genesis)
	require.NoError(t, lying.store.Append(ledgertest.CommitBatch(t, honest, nil, []byte("first"))))
	require.NoError(t, lying.store.SetCheckpoint(honest.Checkpoint()))
	lying.startHeartbeats()
	verifier, replica := network.startServer("party1-verifier").startSources(), network.startServer("party1-replica1").startSources()
	waitUntil(t, "both nodes are fresh", func() bool { return verifier.IsFresh(1) && replica.IsFresh(1) })

	forged := *honest.Checkpoint()
	forged.Height++
	verifier.RecordDeniedCheckpoint(&forged)
	require.Nil(t, verifier.server.getDeniedCheckpoint())

	withheld := ledgertest.CommitBatch(t, honest, nil, []byte("second"))
	verifier.RecordDeniedCheckpoint(honest.Checkpoint())
	for _, node := range []*testNode{verifier, replica} {
		waitUntil(t, "the node refutes the heartbeats", func() bool {
			return node.freshness.checkpoints.isRefuted(node.GetNewestConfirmation()) && !node.IsFresh(1)
		})
	}

	require.NoError(t, lying.store.Append(withheld))
	require.NoError(t, lying.store.SetCheckpoint(honest.Checkpoint()))
	waitUntil(t, "both nodes are fresh again", func() bool { return verifier.IsFresh(2) && replica.IsFresh(2) })
	require.Nil(t, verifier.server.getDeniedCheckpoint())
}

func TestOnlyACheckpointOfCurrentLogKeysRefutesAHeartbeat(t *testing.T) {
	store := ledgertest.OpenStore(t, newVersion3Genesis(3))
	commitLogReplacement(t, store)
	retired, current, head := store.Membership().At(1), store.Membership().Latest(), store.Checkpoint().LogHead
	confirmation := Confirmation{LogHead: head, ConfirmedAt: time.Now().Add(time.Hour)}
	head.Height += 1000
	checkpoint := prooftest.SignCheckpoint(retired, head)

	var observations checkpointObservations
	observations.recordCheckpoints(retired, 0, &checkpoint)
	require.True(t, observations.isRefuted(confirmation))
	require.False(t, observations.isRefuted(Confirmation{LogHead: confirmation.LogHead, ConfirmedAt: time.Now().Add(-time.Hour)}))
	observations.recordCheckpoints(current, confirmation.Height, &checkpoint)
	require.False(t, observations.isRefuted(confirmation))
}

func TestNodeThatReachesOnlyALyingMajorityBecomesStale(t *testing.T) {
	leader, replica := startWithLyingSource(t)
	leader.isOutboundBlocked.Store(true)
	ledgertest.CommitBatch(t, leader.store, nil, []byte("second"))
	savedAt := time.Now()
	var violation error
	for violation == nil && time.Since(savedAt) < 30*time.Second {
		time.Sleep(5 * time.Millisecond)
		if time.Since(savedAt) > MaxStaleness && replica.IsFresh(1) {
			violation = errors.New("the node is fresh without a batch that was saved more than MaxStaleness ago")
		}
	}
	bugtest.ExpectFailure(t, "journal/bugs/false-heartbeat-hides-staleness.md", violation)
}
