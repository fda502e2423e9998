package consensus

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// archivedLog cannot read the headers up to lastArchivedHeight.
type archivedLog struct {
	Log
	lastArchivedHeight proof.Height
}

func (log archivedLog) ReadHeader(height proof.Height) (proof.Header, error) {
	if height <= log.lastArchivedHeight {
		return proof.Header{}, errors.New("the archive is unavailable")
	}
	return log.Log.ReadHeader(height)
}

func TestNodeStartsAndServesPeersWhileOldHeadersAreUnreadable(t *testing.T) {
	node := &testNode{t: t, store: ledgertest.OpenStore(t, prooftest.NewGenesis(1, 1, 3))}
	replacement := &proof.LogNodeReplacement{Removed: 3, Added: prooftest.NewNode(9, "log9", proof.RoleLog, 0)}
	change, err := prooftest.ApproveAction(node.store.Membership().Latest(), proof.ConfigAction{ReplaceLogNode: replacement})
	require.NoError(t, err)
	ledgertest.CommitBatch(t, node.store, change)
	for range 5 {
		ledgertest.CommitBatch(t, node.store, nil, []byte("body"))
	}
	node.Node, err = New(Config{
		Self: 1, PrivateKey: prooftest.DeriveKey("log1"), Membership: node.store.Membership().Latest(), Log: archivedLog{node.store, 3}, HighWaterMark: &HighWaterMark{},
		Environment: node, Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	require.False(t, node.voters.isJoint())

	node.HandleMessage(2, fetchRequest{verifiedHeight: 1, last: EntryID{Term: 1, Height: 2}})
	_, err = node.Advance()
	require.NoError(t, err)
}
