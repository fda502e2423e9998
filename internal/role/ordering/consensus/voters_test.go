package consensus

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func TestAddedNodeIsJoiningUntilItNeedsNoPredecessor(t *testing.T) {
	genesis := prooftest.NewGenesis(1, 1, 1)
	prooftest.SetFormatVersion(genesis, 3) // Version 4 refuses to replace a single log node.
	node, leaderLog := &testNode{t: t, store: ledgertest.OpenStore(t, genesis)}, ledgertest.OpenStore(t, genesis)
	original := leaderLog.Membership().Latest()
	replacement := &proof.LogNodeReplacement{Removed: 1, Added: prooftest.NewNode(9, "log9", proof.RoleLog, 0)}
	change, err := prooftest.ApproveAction(original, proof.ConfigAction{ReplaceLogNode: replacement})
	require.NoError(t, err)
	batch := ledgertest.CommitBatch(t, leaderLog, change)
	node.Node, err = New(Config{
		Self: 9, PrivateKey: prooftest.DeriveKey("log9"), Membership: leaderLog.Membership().Latest(), Predecessors: original.LogNodes,
		Log: node.store, HighWaterMark: &HighWaterMark{}, Environment: node, Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	require.True(t, node.Status().IsJoining, "the log lacks the replacement")

	node.receive(1, RaftMessage{Type: raftpb.MsgApp, Term: 1, Commit: 1, batchList: batchList{batches: []*proof.Batch{batch}}, checkpoint: leaderLog.Checkpoint()})
	require.Equal(t, Status{Term: 1, Leader: 1, IsJoining: true}, node.Status())

	node.receive(1, RaftMessage{Type: raftpb.MsgTimeoutNow, Term: 1})
	node.receive(1, RaftMessage{Type: raftpb.MsgVoteResp, Term: 2})
	require.Equal(t, Status{Term: 2, Leader: 9, AcceptsRequests: true, IsJoining: true}, node.Status())

	node.HandleMessage(1, &RaftMessage{Type: raftpb.MsgAppResp, Term: 2, Index: 2, epoch: 1})
	_, err = node.Advance()
	require.NoError(t, err)
	require.False(t, node.voters.isJoint())
	require.True(t, node.Status().IsJoining, "a power loss before the sync restores the joint configuration")
	node.runFor(0)
	require.False(t, node.Status().IsJoining)
}
