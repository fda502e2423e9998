package statetest

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
)

// OpenArchive returns an archive whose local objects are in the directory "archive". url may be empty.
func OpenArchive(t testing.TB, fileSystem vfs.FS, url string) *archive.Archive {
	opened, err := archive.New(archive.Options{FS: fileSystem, Directory: "archive", URL: url, CacheBytes: 1 << 20})
	require.NoError(t, err)
	t.Cleanup(opened.Close)
	return opened
}

// ListNoTransactions is the state.TransactionSource of a store without a ledger.
func ListNoTransactions(context.Context, proof.Height, proof.Height, func(uint64, proof.Position) bool) error {
	return nil
}

// BuildBaseRuns syncs store, and then builds and merges all base runs that are due.
func BuildBaseRuns(t testing.TB, store *state.Store) {
	require.NoError(t, store.Sync())
	for runs, isBuilt := store.BaseRuns(), true; isBuilt || len(runs.ListDueMerges()) > 0; {
		var err error
		isBuilt, err = runs.BuildNext(t.Context(), ListNoTransactions)
		require.NoError(t, err)
		for _, base := range runs.ListDueMerges() {
			require.NoError(t, runs.Merge(t.Context(), base))
		}
	}
}

// ImportHeights brings destination to lastHeight by snapshot transfer.
func ImportHeights(t testing.TB, destination, source *state.Store, lastHeight proof.Height) {
	for height := destination.Height() + 1; height <= lastHeight; height++ {
		leaf, err := source.ReadResultLeaf(height)
		require.NoError(t, err)
		exported, err := source.ExportHeight(nil, height)
		require.NoError(t, err)
		require.NoError(t, destination.ImportHeight(exported, leaf.Hash()))
	}
}
