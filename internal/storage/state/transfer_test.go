package state_test

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
)

func TestImportRejectsEveryEditAndTruncation(t *testing.T) {
	source, destination, model := statetest.Open(t, vfs.NewMem()), statetest.Open(t, vfs.NewMem()), statetest.NewModel(t, 2)
	for range 10 {
		model.ApplyBatches(source, 1)
		exported, leafHash := exportHeight(t, source, source.Height())
		for offset := range exported {
			require.ErrorIs(t, destination.ImportHeight(exported[:offset], leafHash), state.ErrUnauthentic)
			exported[offset] ^= 1
			require.ErrorIs(t, destination.ImportHeight(exported, leafHash), state.ErrUnauthentic)
			exported[offset] ^= 1
		}
		require.NoError(t, destination.ImportHeight(exported, leafHash))
		require.ErrorIs(t, destination.ImportHeight(exported, leafHash), state.ErrUnauthentic)
	}
	model.RequireStore(destination)
}

func FuzzImportHeight(f *testing.F) {
	source, destination := statetest.Open(f, vfs.NewMem()), statetest.Open(f, vfs.NewMem())
	statetest.NewModel(f, 2).ApplyBatches(source, 1)
	original, leafHash := exportHeight(f, source, 1)
	f.Add(original[:len(original)-1])
	f.Fuzz(func(t *testing.T, exported []byte) {
		if !bytes.Equal(exported, original) {
			require.ErrorIs(t, destination.ImportHeight(exported, leafHash), state.ErrUnauthentic)
		}
	})
}

func TestImporterKeepsTheHeightsBeforeAnEditedOne(t *testing.T) {
	const editedHeight = 1500 // The earlier heights fill several groups.
	source, destination, model := statetest.Open(t, vfs.NewMem()), statetest.Open(t, vfs.NewMem()), statetest.NewModel(t, 3)
	model.ApplyBatches(source, editedHeight)
	importer := destination.NewImporter()
	for height := range source.Height() - 1 {
		require.NoError(t, importer.AddHeight(exportHeight(t, source, height+1)))
	}
	require.Positive(t, destination.Height())
	exported, leafHash := exportHeight(t, source, editedHeight)
	require.ErrorIs(t, importer.AddHeight(exported[:len(exported)-1], leafHash), state.ErrUnauthentic)
	require.NoError(t, importer.Finish())
	require.EqualValues(t, editedHeight-1, destination.Height())
	model.RequireStore(destination)
}

func TestStoreWithoutSecondaryIndexesExportsTheWholeState(t *testing.T) {
	source, restored, model := statetest.Open(t, vfs.NewMem()), statetest.Open(t, vfs.NewMem()), statetest.NewModel(t, 4)
	model.ApplyBatches(source, 300)
	backup, err := state.Open(state.Options{Directory: statetest.Directory, FS: vfs.NewMem(), ImportsWithoutSecondaryIndexes: true})
	require.NoError(t, err)
	defer backup.Close()
	for height := range source.Height() {
		require.NoError(t, backup.ImportHeight(exportHeight(t, source, height+1)))
		require.NoError(t, restored.ImportHeight(exportHeight(t, backup, height+1)))
	}
	model.RequireStore(restored)
}
