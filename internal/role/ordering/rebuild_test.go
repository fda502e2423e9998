package ordering

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func TestRebuildResumesAndRefusesOtherBranch(t *testing.T) {
	genesis := prooftest.NewGenesis(3, 1, 1)
	surviving, abandoned, destination := ledgertest.OpenStore(t, genesis), ledgertest.OpenStore(t, genesis), ledgertest.OpenStore(t, genesis)
	for range 6 {
		ledgertest.CommitBatch(t, surviving, nil, []byte("surviving"))
		ledgertest.CommitBatch(t, abandoned, nil, []byte("abandoned"))
	}
	change, err := prooftest.ApproveAction(surviving.Membership().Latest(), proof.ConfigAction{ChangeBranch: &proof.ForkRecovery{
		SurvivingHeight: 5, SurvivingRoot: ledgertest.SignCheckpoint(t, surviving, 5).Root,
		LogNodes: []proof.Node{prooftest.NewNode(99, "log99", proof.RoleLog, 0)},
	}})
	require.NoError(t, err)
	ignoreProgress := func(proof.Height) {}
	require.ErrorContains(t, Rebuild(t.Context(), destination, abandoned, change, ignoreProgress), "does not hold the surviving branch")
	require.ErrorContains(t, Rebuild(t.Context(), abandoned, surviving, change, ignoreProgress), "move it aside")
	require.EqualValues(t, 6, abandoned.Height())

	ctx, cancel := context.WithCancel(t.Context())
	require.ErrorIs(t, Rebuild(ctx, destination, surviving, change, func(proof.Height) { cancel() }), context.Canceled)
	for range 2 {
		require.NoError(t, Rebuild(t.Context(), destination, surviving, change, ignoreProgress))
		require.EqualValues(t, 6, destination.SyncedHeight())
		require.EqualValues(t, 2, destination.Membership().Latest().Epoch)
	}
	ledgertest.CommitBatch(t, destination, nil)
	require.NoError(t, Rebuild(t.Context(), destination, surviving, change, ignoreProgress))
	require.EqualValues(t, 7, destination.Height(), "a repetition keeps the batches of the new epoch")
}

func TestRebuildSourceCanHaveBothKindsOfArchive(t *testing.T) {
	source, err := NewSourceConfig("/data", []string{"/old", "file:///new"})
	require.NoError(t, err)
	require.Equal(t, []string{"/old", "file:///new"}, []string{source.Storage.ArchiveDirectory, source.Storage.ArchiveURL})
	_, err = NewSourceConfig("/data", []string{"/old", "/other"})
	require.ErrorContains(t, err, "at most one")
}
