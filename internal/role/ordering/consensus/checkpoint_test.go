package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func TestFollowerIsCatchingUpUntilItReachesARecentCheckpoint(t *testing.T) {
	genesis := prooftest.NewGenesis(1, 1, 3)
	node, leaderLog := startNode(t, genesis), ledgertest.OpenStore(t, genesis)
	batches := []*proof.Batch{ledgertest.CommitBatch(t, leaderLog, nil), ledgertest.CommitBatch(t, leaderLog, nil)}
	heartbeat := RaftMessage{Type: raftpb.MsgHeartbeat, Term: 1, checkpoint: leaderLog.Checkpoint()}
	node.receive(2, heartbeat)
	require.True(t, node.Status().IsCatchingUp)

	node.runFor(maxFollowerLag)
	node.receive(2, RaftMessage{Type: raftpb.MsgApp, Term: 1, batchList: batchList{batches: batches}})
	require.EqualValues(t, 2, node.store.CheckpointHeight())
	require.True(t, node.Status().IsCatchingUp, "the leader may be far ahead of that checkpoint")
	node.receive(2, heartbeat)
	require.False(t, node.Status().IsCatchingUp)
}
