package relay

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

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
	store := ledgertest.OpenStore(t, prooftest.NewGenesis(1, 3, 1))
	known := store.Membership().Latest()
	change := approveLogReplacement(t, known)
	ledgertest.CommitBatch(t, store, nil, []byte("genuine"))
	_, err := verifySuccessor(change.Append(canon.AppendCount(store.Checkpoint().Append(nil), 1)), known)
	require.ErrorContains(t, err, "checkpoint at height=1")
}

func TestPrunedSiblingProvesTheSuccessorWithoutItsVerifier(t *testing.T) {
	store, err := ledger.Open(ledger.Options{
		FS: vfs.NewMem(), Directory: "/ledger", Genesis: prooftest.NewGenesis(1, 3, 1), SegmentBytes: 16 << 10, CacheBytes: 1, IsPrunable: true,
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
	network := newTestNetwork(t)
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
	network := newTestNetwork(t)
	forger, restarted := network.startServer("party1-verifier"), network.startServer("party1-replica1")
	commitLogReplacement(t, forger.store)
	restarted.startSubscriber()
	waitUntil(t, "the node has copied the forged ledger", func() bool { return restarted.store.CheckpointHeight() == forger.store.CheckpointHeight() })
	var violation error
	if logNodes := restarted.store.Membership().Latest().LogNodes; logNodes[0].Name != "log1" {
		violation = fmt.Errorf("the node follows %s, which only that node's own key has confirmed", logNodes[0].Name)
	}
	bugtest.ExpectFailure(t, "journal/bugs/unrecorded-successor-serves-a-ledger.md", violation)
}
