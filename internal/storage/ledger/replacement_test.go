package ledger_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// newLedgerWithReplacement returns an offline ledger of 1200 batches.
func newLedgerWithReplacement(t *testing.T, changeHeight proof.Height) *completeLedger {
	complete := newCompleteLedger(t, changeHeight-1)
	replacement := &proof.LogNodeReplacement{Removed: 1, Added: prooftest.NewNode(99, "log2", proof.RoleLog, 0)}
	change, err := prooftest.ApproveAction(complete.Membership().Latest(), proof.ConfigAction{ReplaceLogNode: replacement})
	require.NoError(t, err)
	ledgertest.CommitBatch(t, complete.Store, change)
	for complete.Height() < 1200 {
		require.NoError(t, complete.Append(ledgertest.BuildBatch(complete.Store, nil, []byte("body"))))
	}
	complete.isOffline = true
	return complete
}

func (complete *completeLedger) requireReplacementProof(store *ledger.Store, changeHeight proof.Height) {
	for treeHeight := max(store.PrunedHeight(), changeHeight); treeHeight <= store.Height(); treeHeight++ {
		proven, err := store.ProveLogReplacement(changeHeight, treeHeight)
		require.NoError(complete.t, err, "changeHeight=%d treeHeight=%d", changeHeight, treeHeight)
		expectedPath, err := complete.ProveInclusion(changeHeight, treeHeight)
		require.NoError(complete.t, err)
		require.Equal(complete.t, expectedPath, proven.LogPath)
	}
}

func TestPrunedLedgerProvesItsLogReplacementWithoutItsSource(t *testing.T) {
	for _, changeHeight := range []proof.Height{1, 64, 171, 199, 200} {
		complete := newLedgerWithReplacement(t, changeHeight)
		options := complete.getPrunedOptions(vfs.NewMem())
		for _, firstRetained := range []proof.Height{200, 513, 1000} {
			store := complete.openStore(options)
			complete.copyBatches(store, firstRetained+70)
			require.NoError(t, store.Prune(firstRetained))
			require.Equal(t, firstRetained-1, store.PrunedHeight())
			complete.requireReplacementProof(store, changeHeight)
			require.NoError(t, store.Close())
		}
	}
}

func TestJoinedLedgerProvesItsLogReplacementWithoutItsSource(t *testing.T) {
	complete := newLedgerWithReplacement(t, 171)
	for _, height := range []proof.Height{171, 512, 777} {
		point, err := ledger.VerifyJoinPoint(complete.genesis, complete.encodeJoinPoint(height))
		require.NoError(t, err)
		options := complete.getPrunedOptions(vfs.NewMem())
		require.NoError(t, point.CreateLedger(options))
		store := complete.openStore(options)
		complete.copyBatches(store, height+300)
		complete.requireReplacementProof(store, 171)
	}
}

func TestPruneRebuildsTheProofOfALogReplacement(t *testing.T) {
	complete, disk := newLedgerWithReplacement(t, 64), vfs.NewMem()
	store := complete.openStore(complete.getPrunedOptions(disk))
	complete.copyBatches(store, 600)
	require.NoError(t, store.Prune(200))
	require.NoError(t, durable.WriteFile(disk, "/ledger/log-replacement", []byte("damaged")))
	require.NoError(t, store.Prune(500))
	require.EqualValues(t, 499, store.PrunedHeight())

	complete.isOffline = false
	require.NoError(t, store.Prune(500))
	complete.isOffline = true
	complete.requireReplacementProof(store, 64)
}
