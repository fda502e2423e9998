package partynode

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/proof"
)

func TestStatementAboutAPrunedHeightDoesNotStopANodeWithoutVerifier(t *testing.T) {
	t.Parallel()
	store, model := statetest.OpenWithOptions(t, statetest.NewPrunedOptions(vfs.NewMem(), nil)), statetest.NewModel(t, 1)
	model.WindowLength = 20
	model.ApplyBatches(store, 2200)
	require.NoError(t, store.Sync())
	_, err := store.PruneWithoutSource(t.Context(), store.Height())
	require.NoError(t, err)
	statement := proof.Statement{LastHeight: 100}
	_, err = store.ResultRootAt(statement.LastHeight)
	require.ErrorIs(t, err, readthrough.ErrUnavailable)

	checker := &rootChecker{partyNode: &Node{State: store}}
	_, isComparable, err := checker.compareRoots(t.Context(), statement)
	require.NoError(t, err)
	require.False(t, isComparable)
}
