package state_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/durable/crashfs"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/keyrun"
)

const baseLength = 12

func newBaseModel(t *testing.T, seed uint64) *statetest.Model {
	model := statetest.NewModel(t, seed)
	model.BaseLength, model.WindowLength = baseLength, 5
	return model
}

func newBaseOptions(fileSystem vfs.FS, objects *archive.Archive, role state.BaseRunRole) state.Options {
	return state.Options{Directory: statetest.Directory, FS: fileSystem, CacheBytes: 1 << 20, Archive: objects, BaseRunRole: role}
}

func openBuilder(t *testing.T, fileSystem vfs.FS) *state.Store {
	return statetest.OpenWithOptions(t, newBaseOptions(fileSystem, statetest.OpenArchive(t, fileSystem, ""), state.BuildsBaseRuns))
}

func TestBuildersAgreeAndKeepTheirAnswers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		model, random := newBaseModel(t, seed), rand.New(rand.NewPCG(seed, 3))
		first := openBuilder(t, vfs.NewMem())
		for model.Height() < 24*baseLength {
			model.ApplyBatches(first, 1+random.IntN(4))
			require.NoError(t, first.Sync())
			if random.IntN(12) == 0 {
				statetest.BuildBaseRuns(t, first)
				model.RequireStore(first)
			}
		}
		statetest.BuildBaseRuns(t, first)
		model.RequireStore(first)
		require.NoError(t, first.Scrub(state.ScrubHooks{Throttle: func(func() error) error { return nil }}))

		// This one has no sync point between the boundaries, and builds all runs at the end.
		second := openBuilder(t, vfs.NewMem())
		statetest.ImportHeights(t, second, first, first.Height())
		statetest.BuildBaseRuns(t, second)
		require.Equal(t, uint64(24), keyrun.CountBases(first.BaseRuns().ListActive()))
		require.Len(t, first.BaseRuns().ListActive(), 5)
		require.ElementsMatch(t, first.BaseRuns().ListBuilt(), second.BaseRuns().ListBuilt())
		model.RequireStore(second)
	}
}

func TestReadsDuringSwitchesOfBaseRuns(t *testing.T) {
	t.Parallel()
	model, source, store := newBaseModel(t, 4), statetest.Open(t, vfs.NewMem()), openBuilder(t, vfs.NewMem())
	model.ApplyBatches(source, 22*baseLength)
	var work errgroup.Group
	var isDone atomic.Bool
	work.Go(func() error {
		defer isDone.Store(true)
		for store.Height() < source.Height() {
			statetest.ImportHeights(t, store, source, store.Height()+baseLength/2)
			statetest.BuildBaseRuns(t, store)
		}
		return nil
	})
	for !isDone.Load() {
		model.RequireSnapshot(store.Snapshot())
	}
	require.NoError(t, work.Wait())
}

// Each node misses some lists of runs, and syncs at other heights than the boundaries.
func TestAdoptersKeepTheirAnswers(t *testing.T) {
	t.Parallel()
	model, random, objects := newBaseModel(t, 5), rand.New(rand.NewPCG(5, 3)), statetest.OpenArchive(t, vfs.NewMem(), "")
	builder := statetest.OpenWithOptions(t, newBaseOptions(vfs.NewMem(), objects, state.BuildsBaseRuns))
	prunedOptions := newBaseOptions(vfs.NewMem(), objects, state.AdoptsBaseRuns)
	prunedOptions.ChunkBytes, prunedOptions.History = 32<<10, builder.ServeHistory
	nodes := []struct {
		name           string
		options        state.Options
		adoptionPeriod int
		store          *state.Store
	}{
		{"current", newBaseOptions(vfs.NewMem(), objects, state.AdoptsBaseRuns), 1, nil},
		{"behind by more bases than it keeps apart", newBaseOptions(vfs.NewMem(), objects, state.AdoptsBaseRuns), 25, nil},
		{"pruned", prunedOptions, 3, nil},
		{"configured later", newBaseOptions(vfs.NewMem(), objects, state.IgnoresBaseRuns), 2, nil},
	}
	for round := 1; round <= 50; round++ {
		model.ApplyBatches(builder, 1+random.IntN(baseLength))
		statetest.BuildBaseRuns(t, builder)
		model.EffectiveRuns = builder.BaseRuns().ListActive()
		for index := range nodes {
			node := &nodes[index]
			if node.store == nil || random.IntN(10) == 0 || round == 20 {
				if node.store != nil {
					require.NoError(t, node.store.Close())
				}
				if round >= 20 {
					node.options.BaseRunRole = state.AdoptsBaseRuns
				}
				node.store = statetest.OpenWithOptions(t, node.options)
			}
			statetest.ImportHeights(t, node.store, builder, builder.Height())
			if node.name == "pruned" {
				statetest.PruneAll(t, node.store)
			} else if random.IntN(3) > 0 {
				require.NoError(t, node.store.Sync())
			}
			if round%node.adoptionPeriod == 0 {
				require.NoError(t, node.store.BaseRuns().Adopt(t.Context()))
				if round%5 == 0 || node.adoptionPeriod == 3 {
					model.RequireStore(node.store)
				}
			}
		}
	}
	expected := model.EffectiveRuns
	model.BaseLength = 0
	model.ApplyBatches(builder, 1)
	for _, node := range nodes {
		statetest.ImportHeights(t, node.store, builder, builder.Height())
		require.NoError(t, node.store.Sync())
		require.NoError(t, node.store.BaseRuns().Adopt(t.Context()))
		require.Equal(t, expected, node.store.BaseRuns().ListActive(), node.name)
		model.RequireStore(node.store)
	}
}

func TestCrashAtAnyWriteOfABuildOrMerge(t *testing.T) {
	t.Parallel()
	model, source, disk := newBaseModel(t, 6), openBuilder(t, vfs.NewMem()), crashfs.New()
	model.ApplyBatches(source, 11*baseLength+3)
	statetest.BuildBaseRuns(t, source)
	var isArmed atomic.Bool
	clones := make(chan *crashfs.FS, 1000)
	store := openBuilder(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isArmed.Load() && (operation.Kind == errorfs.OpRename || operation.Kind == errorfs.OpRemove || operation.Kind == errorfs.OpRemoveAll) {
			clones <- disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(6, uint64(len(clones))))})
		}
		return nil
	})))
	statetest.ImportHeights(t, store, source, 10*baseLength)
	statetest.BuildBaseRuns(t, store)
	statetest.ImportHeights(t, store, source, source.Height())
	require.NoError(t, store.Sync())
	isArmed.Store(true)
	statetest.BuildBaseRuns(t, store)
	require.NoError(t, store.Close())
	require.Greater(t, len(clones), 12)
	for len(clones) > 0 {
		recovered := openBuilder(t, <-clones)
		model.RequireSnapshot(recovered.Snapshot())
		statetest.BuildBaseRuns(t, recovered)
		require.ElementsMatch(t, source.BaseRuns().ListBuilt(), recovered.BaseRuns().ListBuilt())
		model.RequireSnapshot(recovered.Snapshot())
		require.NoError(t, recovered.Close())
	}
}

func TestReplacedRunsAreDeletedOnceCountersignedAndUnused(t *testing.T) {
	disk, now := vfs.NewMem(), time.Now()
	model, store := newBaseModel(t, 7), openBuilder(t, disk)
	model.ApplyBatches(store, 11*baseLength)
	statetest.BuildBaseRuns(t, store)
	runs := store.BaseRuns()
	countObjects := func(countersigned []keyrun.BaseRun, elapsed time.Duration) int {
		runtime.GC()
		require.NoError(t, runs.RemoveObsolete(t.Context(), countersigned, now.Add(elapsed), time.Hour))
		names, err := disk.List("archive")
		require.NoError(t, err)
		return len(names)
	}
	const objectsPerRun = 4
	merged, bases := runs.ListActive(), runs.ListBuilt()[1:]
	inUse, err := runs.Open(t.Context(), bases[0])
	require.NoError(t, err)
	require.Equal(t, 12*objectsPerRun, countObjects(bases, 0))
	require.Equal(t, 12*objectsPerRun, countObjects(bases, 2*time.Hour))
	require.Equal(t, 12*objectsPerRun, countObjects(merged, 2*time.Hour))
	require.Equal(t, merged, runs.ListBuilt())
	require.Eventually(t, func() bool { return countObjects(merged, 4*time.Hour) == 2*objectsPerRun }, time.Minute, time.Millisecond)
	runtime.KeepAlive(inUse)
	require.NoError(t, store.Close())
	store = openBuilder(t, disk)
	runs = store.BaseRuns()
	require.Equal(t, objectsPerRun, countObjects(merged, 4*time.Hour))
	model.RequireStore(store)
}

func TestAnotherPartySuppliesDamagedObjects(t *testing.T) {
	t.Parallel()
	model, peer, directory := newBaseModel(t, 8), openBuilder(t, vfs.NewMem()), t.TempDir()
	model.ApplyBatches(peer, 3*baseLength)
	statetest.BuildBaseRuns(t, peer)
	objects, err := archive.New(archive.Options{FS: vfs.Default, Directory: t.TempDir(), URL: "file://" + directory})
	require.NoError(t, err)
	defer objects.Close()
	var isPeerLying atomic.Bool
	var alarmCount atomic.Int32
	options := newBaseOptions(vfs.NewMem(), objects, state.BuildsBaseRuns)
	options.OnRunDamage = func(error) { alarmCount.Add(1) }
	options.FetchRunFrames = func(ctx context.Context, request []byte, readResponse func(io.Reader) error) error {
		var response bytes.Buffer
		if err := peer.Export(ctx, &response, state.ExportRunFrames, request); err != nil {
			return err
		} else if isPeerLying.Load() {
			response.Bytes()[response.Len()-1]++
		}
		return readResponse(&response)
	}
	store := statetest.OpenWithOptions(t, options)
	statetest.ImportHeights(t, store, peer, peer.Height())
	statetest.BuildBaseRuns(t, store)
	require.NoError(t, store.Close())
	store = statetest.OpenWithOptions(t, options)
	paths, err := filepath.Glob(filepath.Join(directory, "*.frames"))
	require.NoError(t, err)
	expected := map[string][]byte{}
	for index, path := range paths {
		expected[path], err = os.ReadFile(path)
		require.NoError(t, err)
		if index%2 == 0 {
			require.NoError(t, os.Remove(path))
		} else {
			require.NoError(t, os.WriteFile(path, bytes.ToUpper(expected[path]), 0o600))
		}
	}
	objects.ClearCache()

	isPeerLying.Store(true)
	rows := store.Snapshot().Scan(64, state.Range{})
	require.False(t, rows.Next())
	require.ErrorIs(t, rows.Err(), archive.ErrUnavailable)
	rows.Close()
	isPeerLying.Store(false)
	require.Eventually(t, func() bool {
		_ = store.Scrub(state.ScrubHooks{Throttle: func(func() error) error { return nil }})
		for path, content := range expected {
			if actual, _ := os.ReadFile(path); !bytes.Equal(content, actual) {
				return false
			}
		}
		return true
	}, time.Minute, 100*time.Millisecond)
	require.NoError(t, store.Err())
	require.Positive(t, alarmCount.Load())
	model.RequireStore(store)

	// During an outage the pages come from the peer.
	require.NoError(t, os.Rename(directory, directory+".unmounted"))
	defer os.Rename(directory+".unmounted", directory) //nolint:errcheck // The cleanup of the test reports it.
	objects.ClearCache()
	model.RequireSnapshot(store.Snapshot())
}

func TestStoreWithBaseRunsOpensWhileTheArchiveIsDown(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	objects, err := archive.New(archive.Options{FS: vfs.Default, Directory: t.TempDir(), URL: "file://" + directory})
	require.NoError(t, err)
	defer objects.Close()
	model, builderOptions := newBaseModel(t, 8), newBaseOptions(vfs.NewMem(), objects, state.BuildsBaseRuns)
	builder := statetest.OpenWithOptions(t, builderOptions)
	model.ApplyBatches(builder, 12*baseLength)
	statetest.BuildBaseRuns(t, builder)
	require.NoError(t, builder.Close())

	// A start replaces a damaged file.
	require.NoError(t, durable.WriteFile(builderOptions.FS, statetest.Directory+"/base-runs/0-10.pages", []byte("damaged")))
	require.NoError(t, statetest.OpenWithOptions(t, builderOptions).Close())

	require.NoError(t, os.Rename(directory, directory+".unmounted"))
	defer os.Rename(directory+".unmounted", directory) //nolint:errcheck // The cleanup of the test reports it.
	objects.ClearCache()
	snapshot := statetest.OpenWithOptions(t, builderOptions).Snapshot()
	require.NotNil(t, snapshot.Catalog().GetSchema(catalog.FirstUserTableID))
	_, isFound, err := catalog.ReadBoundary(snapshot.GetData, 11)
	require.NoError(t, err)
	require.True(t, isFound)
	rows := snapshot.Scan(catalog.FirstUserTableID, state.Range{})
	defer rows.Close()
	require.False(t, rows.Next())
	require.ErrorIs(t, rows.Err(), archive.ErrUnavailable, "the pages of user tables stay in the archive")
}

func TestLostLocalObjectWithoutAPeerFailsTheStore(t *testing.T) {
	disk := vfs.NewMem()
	model, store := newBaseModel(t, 9), openBuilder(t, disk)
	model.ApplyBatches(store, baseLength)
	statetest.BuildBaseRuns(t, store)
	require.NoError(t, store.Close())
	names, err := disk.List("archive")
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasPrefix(name, "leaves") {
			require.NoError(t, disk.Remove(fmt.Sprint("archive/", name)))
		}
	}
	_, err = state.Open(newBaseOptions(disk, statetest.OpenArchive(t, disk, ""), state.BuildsBaseRuns))
	require.ErrorIs(t, err, state.ErrCorrupt)
}

func TestStateThatMixedBasesCannotBuild(t *testing.T) {
	disk := vfs.NewMem()
	store := statetest.Open(t, disk)
	newBaseModel(t, 10).ApplyBatches(store, baseLength+1)
	require.NoError(t, store.Close())
	_, err := openBuilder(t, disk).BaseRuns().BuildNext(t.Context(), statetest.ListNoTransactions)
	require.ErrorIs(t, err, state.ErrCorrupt)
}

func TestBaseRunsFindTransactions(t *testing.T) {
	const transactionCount = 3000
	store := openBuilder(t, vfs.NewMem())
	newBaseModel(t, 11).ApplyBatches(store, baseLength)
	require.NoError(t, store.Sync())
	_, err := store.BaseRuns().BuildNext(t.Context(), func(_ context.Context, _, _ proof.Height, visit func(uint64, proof.Position) bool) error {
		for position := proof.Position(0); position < transactionCount && visit(uint64(position/2), position); position++ {
		}
		return nil
	})
	require.NoError(t, err)
	for hash, expected := range map[proof.Hash][]proof.Position{{}: {0, 1}, {6: 5, 7: 219}: {2998, 2999}, {1}: nil} {
		actual, err := store.BaseRuns().FindTransactionCandidates(hash)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
