package relay

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// newVersion3Genesis has one log node, which a quorum can replace only below format version 4.
func newVersion3Genesis(replicaCount int) *proof.Genesis {
	genesis := prooftest.NewGenesis(1, replicaCount, 1)
	prooftest.SetFormatVersion(genesis, 3)
	return genesis
}

func approveLogReplacement(t *testing.T, membership *proof.Membership) *proof.ConfigChange {
	replacement := &proof.LogNodeReplacement{Removed: 1, Added: prooftest.NewNode(99, "log2", proof.RoleLog, 0)}
	change, err := prooftest.ApproveAction(membership, proof.ConfigAction{ReplaceLogNode: replacement})
	require.NoError(t, err)
	return change
}

// commitLogReplacement ends with a batch that the new log node signs.
func commitLogReplacement(t *testing.T, store *ledger.Store) {
	ledgertest.CommitBatch(t, store, approveLogReplacement(t, store.Membership().Latest()))
	ledgertest.CommitBatch(t, store, nil, []byte("genuine"))
}

func TestUnrecordedReplacementProvesNoSuccessor(t *testing.T) {
	store := ledgertest.OpenStore(t, newVersion3Genesis(3))
	known := store.Membership().Latest()
	change := approveLogReplacement(t, known)
	ledgertest.CommitBatch(t, store, nil, []byte("genuine"))
	_, err := verifySuccessor(change.Append(canon.AppendCount(store.Checkpoint().Append(nil), 1)), known)
	require.ErrorContains(t, err, "checkpoint at height=1")
}

func TestPrunedSiblingProvesTheSuccessorWithoutItsVerifier(t *testing.T) {
	store, err := ledger.Open(ledger.Options{
		FS: vfs.NewMem(), Directory: "/ledger", Genesis: newVersion3Genesis(3), SegmentBytes: 16 << 10, CacheBytes: 1, IsPrunable: true,
		History: func([]byte) ([]byte, error) { return nil, errors.New("connection refused") },
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	server, quorumHash := &Server{store: store}, store.Membership().Latest().GetQuorumHash()
	commitLogReplacement(t, store)
	for range 300 {
		ledgertest.CommitBatch(t, store, nil, []byte("genuine"))
	}
	require.NoError(t, store.SyncRepairs())
	require.NoError(t, store.Prune(200))
	require.EqualValues(t, 199, store.PrunedHeight())

	_, err = verifySuccessor(server.encodeSuccessor(quorumHash), store.Membership().At(1))
	require.NoError(t, err)
}

func TestUnrecordedSuccessorOfASingleLogNodeHaltsNoNode(t *testing.T) {
	network := newTestNetworkWithGenesis(t, newVersion3Genesis(3))
	forger, restarted := network.startServer("party1-verifier"), network.startServer("party1-replica1")
	commitLogReplacement(t, forger.store) // The proof has only the signature of the approved key.
	logNode := network.startServer("log1")
	require.NoError(t, restarted.store.Append(ledgertest.CommitBatch(t, logNode.store, nil, []byte("before the restart"))))
	ledgertest.CommitBatch(t, logNode.store, nil, []byte("current"))
	waitUntil(t, "the node has the successor's proof", func() bool { return len(restarted.findUnknownLogNodes(t.Context())) == 1 })
	logNode.startHeartbeats()
	restarted.startSubscriber()
	waitUntil(t, "the node is current", func() bool { return restarted.isCurrentWith(logNode) })
	require.Equal(t, logNode.store.LastHeader(), restarted.store.LastHeader())
}

func TestUnrecordedSuccessorOfASingleLogNodeServesNoLedger(t *testing.T) {
	store := ledgertest.OpenStore(t, prooftest.NewGenesis(1, 3, 1))
	membership := store.Membership().Latest()
	change, err := membership.Propose(proof.ConfigAction{SetLimits: new(proof.DefaultLimits())})
	require.NoError(t, err)
	change.Action = proof.ConfigAction{ReplaceLogNode: &proof.LogNodeReplacement{Removed: 1, Added: prooftest.NewNode(99, "log2", proof.RoleLog, 0)}}
	change.Approve(membership.GetSigningID(), membership.Parties[0].ID, prooftest.DeriveKey(membership.Parties[0].Name))
	require.ErrorContains(t, store.Append(ledgertest.BuildBatch(store, change)), "the only log node")

	ledgertest.CommitBatch(t, store, nil, []byte("genuine"))
	_, err = verifySuccessor(change.Append(canon.AppendCount(store.Checkpoint().Append(nil), 1)), membership)
	require.ErrorContains(t, err, "the only log node")
}
