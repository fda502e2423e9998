package statesync

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/proof/keyrun"
)

func TestRollbackWithoutTheArchiveAsksForARebuild(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	options := statetest.NewPrunedOptions(disk, nil)
	var err error
	options.Archive, err = archive.New(archive.Options{FS: disk, Directory: "/archive", URL: "file:///remote"})
	require.NoError(t, err)
	store, model := statetest.OpenWithOptions(t, options), statetest.NewModel(t, 1)
	model.WindowLength = 20
	for range 17 {
		model.ApplyBatches(store, 100)
		require.NoError(t, store.Sync())
	}
	_, err = store.Seal(t.Context(), store.Height())
	require.NoError(t, errors.Join(err, options.Archive.Upload(t.Context()), store.Close(), disk.Rename("/remote", "/unmounted")))

	require.ErrorIs(t, RollBackState(t.Context(), options, 1699, nil), ErrRollbackPruned)
	_, err = disk.Stat(options.Directory + ".rollback-1699")
	require.Error(t, err, "the partial copy must be removed")
}

func TestRollbackOfAnEvictedStoreReusesItsObjects(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	options := statetest.NewPrunedOptions(disk, nil)
	var err error
	options.MaxLocalBytes = 1 << 20
	options.Archive, err = archive.New(archive.Options{FS: disk, Directory: "/archive", URL: "file:///remote"})
	require.NoError(t, err)
	store, model := statetest.OpenWithOptions(t, options), statetest.NewModel(t, 1)
	model.WindowLength = 20
	model.ApplyBatches(store, 2000)
	require.NoError(t, new(state.Shrinker{Store: store}).AddBytes(t.Context(), 1<<20))
	require.NoError(t, errors.Join(store.Evict(store.Height(), true), store.Close()))

	require.NoError(t, RollBackState(t.Context(), options, 1900, nil))
	store = statetest.OpenWithOptions(t, options)
	require.EqualValues(t, 1900, store.Height())
	model.RequireStore(store)
	_, err = disk.Stat(options.Directory + "/logs/table-64.records")
	require.Error(t, err, "the copy has evicted its first versions")
}

func TestRollbackWithoutTheVerifierAsksForARebuild(t *testing.T) {
	t.Parallel()
	complete := statetest.Open(t, vfs.NewMem())
	options, schema := statetest.NewPrunedOptions(vfs.NewMem(), complete.ServeHistory), statetest.NewSchema(t, catalog.FirstUserTableID)
	store := statetest.OpenWithOptions(t, options)
	commitBatch := func(writes []state.Write, systemRows ...catalog.Row) {
		for _, target := range []*state.Store{complete, store} {
			writer, err := target.Begin()
			require.NoError(t, err)
			for _, write := range writes {
				_, err := writer.Put(schema.ID, schema, write)
				require.NoError(t, err)
			}
			window := catalog.WindowLayout{Generations: []catalog.WindowGeneration{{BaseHeight: writer.Height() - 1}}}
			statetest.PutSystemRows(t, writer, append(systemRows, window.EncodeRow())...)
			_, err = writer.Commit(nil)
			require.NoError(t, errors.Join(err, target.Sync()))
		}
	}
	// The dropped table's last version shares a large value with a pruned one.
	largeValue := make([]byte, 10_000)
	inserts := []state.Write{statetest.NewWrite(schema, 0, 0, largeValue)}
	for id := 1; id < 2500; id++ {
		inserts = append(inserts, statetest.NewWrite(schema, id, id, make([]byte, 150)))
	}
	commitBatch(nil, (&catalog.Table{Schema: schema}).EncodeRow())
	commitBatch(inserts)
	commitBatch([]state.Write{statetest.NewCategoryUpdate(schema, 0, 1, largeValue)})
	commitBatch(nil, (&catalog.Table{Schema: schema}).EncodeDeletion())
	commitBatch(nil)
	statetest.PruneAll(t, store)
	for range 3 {
		commitBatch(nil)
	}
	height := store.Height() - 1
	require.NoError(t, store.Close())

	options.History = nil
	err := RollBackState(t.Context(), options, height, nil)
	require.ErrorContains(t, err, readthrough.ErrUnavailable.Error())
	require.ErrorIs(t, err, ErrRollbackPruned)
}

func TestRollbackOfDamagedVersionsReportsCorruption(t *testing.T) {
	for name, edit := range map[string]func([]byte) []byte{
		"wrong checksum":     statetest.FlipMiddleBit,
		"corrected checksum": statetest.ReplaceInRecords("original", "replaced"),
	} {
		t.Run(name, func(t *testing.T) {
			options := state.Options{Directory: statetest.Directory, FS: vfs.NewMem()}
			store, schema := statetest.Open(t, options.FS), statetest.NewSchema(t, catalog.FirstUserTableID)
			for id := range 10 {
				writer, err := store.Begin()
				require.NoError(t, err)
				if id == 0 {
					statetest.PutSystemRows(t, writer, (&catalog.Table{Schema: schema}).EncodeRow())
				}
				_, putErr := writer.Put(schema.ID, schema, statetest.NewWrite(schema, id, id, []byte("original")))
				_, commitErr := writer.Commit(nil)
				require.NoError(t, errors.Join(putErr, commitErr))
			}
			require.NoError(t, store.Close())
			statetest.EditFile(t, options.FS, options.Directory+"/logs/table-64.records", edit)

			require.ErrorIs(t, RollBackState(t.Context(), options, 9, nil), state.ErrCorrupt)
			_, err := options.FS.Stat(options.Directory + ".rollback-9")
			require.Error(t, err, "the partial copy must be removed")
		})
	}
}

func TestVerifierRollsBackFromABase(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	options := statetest.NewPrunedOptions(disk, nil)
	options.MaxLocalBytes, options.BaseRunRole, options.Archive = 1<<20, state.BuildsBaseRuns, statetest.OpenArchive(t, disk, "file:///remote")
	store, model := statetest.OpenWithOptions(t, options), statetest.NewModel(t, 1)
	model.WindowLength, model.BaseLength = 20, 300
	var commonRuns []keyrun.BaseRun
	for range 2 {
		commonRuns = model.EffectiveRuns
		model.ApplyBatches(store, 1600)
		statetest.BuildBaseRuns(t, store)
		model.EffectiveRuns = store.BaseRuns().ListActive()
		require.NoError(t, new(state.Shrinker{Store: store}).AddBytes(t.Context(), 1<<20))
	}
	require.NoError(t, store.Close())

	require.NoError(t, RollBackState(t.Context(), options, 2500, nil))
	store = statetest.OpenWithOptions(t, options)
	require.EqualValues(t, 2500, store.Height())
	require.Equal(t, commonRuns, store.BaseRuns().ListActive(), "a copy of all heights would have no run")
	statetest.BuildBaseRuns(t, store)
	model.RequireStore(store)
	require.NoError(t, scrubWithoutPauses(store, nil))
}
