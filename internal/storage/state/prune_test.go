package state_test

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/durable/crashfs"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

const windowLength = 20

// completeStore has a whole random history, and serves it to pruned stores.
type completeStore struct {
	*state.Store
	t         testing.TB
	model     *statetest.Model
	isOffline atomic.Bool
}

func newCompleteStore(t testing.TB, batchCount int) *completeStore {
	complete := &completeStore{Store: statetest.OpenWithOptions(t, state.Options{Directory: statetest.Directory, FS: vfs.NewMem()}), t: t, model: statetest.NewModel(t, 11)}
	complete.model.WindowLength = windowLength
	complete.applyBatches(batchCount)
	return complete
}

func (complete *completeStore) applyBatches(batchCount int) {
	complete.model.ApplyBatches(complete.Store, batchCount)
	require.NoError(complete.t, complete.Sync())
}

func (complete *completeStore) getPrunedOptions(disk vfs.FS) state.Options {
	return statetest.NewPrunedOptions(disk, func(request []byte) ([]byte, error) {
		if complete.isOffline.Load() {
			return nil, errors.New("connection refused")
		}
		return complete.ServeHistory(request)
	})
}

func (complete *completeStore) openPruned(disk vfs.FS) *state.Store {
	return statetest.OpenWithOptions(complete.t, complete.getPrunedOptions(disk))
}

// copyHeights brings store to lastHeight, with a sync point now and then, so that its logs have several chunks.
func (complete *completeStore) copyHeights(store *state.Store, lastHeight proof.Height) {
	for store.Height() < lastHeight {
		require.NoError(complete.t, store.ImportHeight(exportHeight(complete.t, complete.Store, store.Height()+1)))
		if store.Height()%200 == 0 {
			require.NoError(complete.t, store.Sync())
		}
	}
}

// requireEqualReads requires that store answers from its base height on without the complete store, and before it with it.
func (complete *completeStore) requireEqualReads(store *state.Store) {
	complete.isOffline.Store(true)
	for _, height := range []proof.Height{store.BaseHeight(), store.Height()} {
		snapshot, err := store.SnapshotAt(height)
		require.NoError(complete.t, err)
		complete.model.RequireSnapshot(snapshot)
	}
	require.NoError(complete.t, scrubStore(store, nil))
	complete.isOffline.Store(false)
	complete.model.RequireHeight(store, store.BaseHeight()/3)
}

func listLogFiles(t testing.TB, disk vfs.FS, substring string) (paths []string, totalBytes int64) {
	names, err := disk.List(statetest.Directory + "/logs")
	require.NoError(t, err)
	slices.Sort(names)
	for _, name := range names {
		if path := statetest.Directory + "/logs/" + name; strings.Contains(name, substring) {
			info, err := disk.Stat(path)
			require.NoError(t, err)
			paths, totalBytes = append(paths, path), totalBytes+info.Size()
		}
	}
	return paths, totalBytes
}

func TestPrunedStoreMatchesModel(t *testing.T) {
	t.Parallel()
	complete, disk := newCompleteStore(t, 1500), vfs.NewMem()
	// The store starts without segments, as after an upgrade.
	store := statetest.Open(t, disk)
	complete.copyHeights(store, complete.Height())
	require.NoError(t, store.Close())
	for range 3 {
		store = complete.openPruned(disk)
		retained := store.Snapshot()
		complete.applyBatches(1100)
		complete.copyHeights(store, complete.Height())
		statetest.PruneAll(t, store)
		require.Equal(t, store.Height()-windowLength, store.BaseHeight())
		complete.requireEqualReads(store)
		complete.model.RequireSnapshot(retained)
		complete.model.RequireStore(store)
		require.NoError(t, store.Close())
	}
	_, err := disk.Stat(statetest.GetLogPath(testTableID, "records"))
	require.ErrorIs(t, err, fs.ErrNotExist)

	store = complete.openPruned(disk)
	for _, height := range []proof.Height{1, 2047, 2049} {
		expected, _ := exportHeight(t, complete.Store, height)
		actual, _ := exportHeight(t, store, height)
		require.Equal(t, expected, actual)
	}
	complete.isOffline.Store(true)
	_, err = store.SnapshotAt(1000)
	require.ErrorIs(t, err, readthrough.ErrUnavailable)
}

func TestNothingIsPrunedThatTheSourceCouldLose(t *testing.T) {
	t.Parallel()
	complete := newCompleteStore(t, 100)
	complete.model.ApplyBatches(complete.Store, 100)
	store := complete.openPruned(vfs.NewMem())
	complete.copyHeights(store, 200)
	complete.isOffline.Store(true)
	_, err := store.Prune(t.Context(), 200)
	require.ErrorIs(t, err, readthrough.ErrUnavailable)
	require.Zero(t, store.BaseHeight())
	complete.isOffline.Store(false)
	statetest.PruneAll(t, store)
	require.Equal(t, min(complete.SyncedHeight(), 200-windowLength), store.BaseHeight())

	otherBranch := statetest.Open(t, vfs.NewMem())
	statetest.NewModel(t, 12).ApplyBatches(otherBranch, 200)
	require.NoError(t, otherBranch.Sync())
	store = statetest.OpenWithOptions(t, statetest.NewPrunedOptions(vfs.NewMem(), otherBranch.ServeHistory))
	complete.copyHeights(store, 200)
	_, err = store.Prune(t.Context(), 200)
	require.ErrorContains(t, err, "expected root")
	require.Zero(t, store.BaseHeight())
}

// commitWithWindow applies writes and systemRows as a batch whose conflict window has one height.
func commitWithWindow(t testing.TB, store *state.Store, schema *table.Schema, writes []state.Write, systemRows ...catalog.Row) {
	writer, err := store.Begin()
	require.NoError(t, err)
	for _, write := range writes {
		if _, err := writer.Put(schema.ID, schema, write); err != nil {
			require.NoError(t, err)
		}
	}
	window := catalog.WindowLayout{Generations: []catalog.WindowGeneration{{BaseHeight: writer.Height() - 1}}}
	statetest.PutSystemRows(t, writer, append(systemRows, window.EncodeRow())...)
	_, err = writer.Commit(nil)
	require.NoError(t, err)
}

func TestDiskStaysFlatUnderUpdatesAndIsFreedByADrop(t *testing.T) {
	t.Parallel()
	const rowCount, writesPerRound, roundCount = 5000, 5000, 16
	complete, disk := newCompleteStore(t, 0), vfs.NewMem()
	store := complete.openPruned(disk)
	schema, _ := createTable(t, store), createTable(t, complete.Store)
	commitAndPrune := func(writes []state.Write, systemRows ...catalog.Row) int64 {
		for _, target := range []*state.Store{complete.Store, store} {
			commitWithWindow(t, target, schema, writes, systemRows...)
			commitWithWindow(t, target, schema, nil)
		}
		require.NoError(t, complete.Sync())
		statetest.PruneAll(t, store)
		_, totalBytes := listLogFiles(t, disk, fmt.Sprintf("table-%d.", testTableID))
		return totalBytes
	}
	random := rand.New(rand.NewPCG(1, 1))
	keys := rand.NewZipf(random, 1.01, 10, rowCount-1)
	var loadedBytes int64
	for round := range roundCount {
		writes := make([]state.Write, writesPerRound)
		for index := range writes {
			rowID := index
			if round > 0 {
				rowID = int(keys.Uint64())
			}
			writes[index] = statetest.NewWrite(schema, rowID, random.Int(), make([]byte, 150))
		}
		totalBytes := commitAndPrune(writes)
		loadedBytes = cmp.Or(loadedBytes, totalBytes)
		require.Less(t, totalBytes, 3*loadedBytes, "round=%d", round)
		require.Less(t, store.CountPastEntries(testTableID, 1), writesPerRound, "round=%d", round)
	}
	segments, _ := listLogFiles(t, disk, recordlog.SegmentSuffix)
	require.Less(t, len(segments), 60)
	require.NoError(t, scrubStore(store, nil))

	expected, beforeDrop := scanIndexes(t, store.Snapshot(), state.Range{Index: 1}), store.Snapshot()
	require.Less(t, commitAndPrune(nil, (&catalog.Table{Schema: schema}).EncodeDeletion()), loadedBytes+loadedBytes/10)
	require.Zero(t, store.CountPastEntries(testTableID, 1))
	require.Equal(t, expected, scanIndexes(t, beforeDrop, state.Range{Index: 1}))
	require.NoError(t, scrubStore(store, nil))

	joined := complete.joinStore(vfs.NewMem(), statetest.Peer{Store: store})
	for _, target := range []*state.Store{store, joined} {
		require.Len(t, scanIndexes(t, target.Snapshot(), state.Range{}), rowCount, "the history of a dropped table stays readable")
		require.NoError(t, scrubStore(target, nil))
	}
}

func TestScrubSkipsATableThatIsDiscardedAtAnyStep(t *testing.T) {
	t.Parallel()
	for discardStep, wasDiscarded := 1, true; wasDiscarded; discardStep++ {
		complete := newCompleteStore(t, 0)
		store := complete.openPruned(vfs.NewMem())
		schema, _ := createTable(t, store), createTable(t, complete.Store)
		commitAndSync := func(writes []state.Write, systemRows ...catalog.Row) {
			for _, target := range []*state.Store{complete.Store, store} {
				commitWithWindow(t, target, schema, writes, systemRows...)
				commitWithWindow(t, target, schema, nil)
				require.NoError(t, target.Sync())
			}
		}
		writes := make([]state.Write, recordlog.PrefixAlignment+100)
		for rowID := range writes {
			writes[rowID] = statetest.NewWrite(schema, rowID, rowID, make([]byte, 150))
		}
		commitAndSync(writes)
		commitAndSync(nil, (&catalog.Table{Schema: schema}).EncodeDeletion())
		stepCount := 0
		require.NoError(t, store.Scrub(state.ScrubHooks{
			Throttle: func(func() error) error {
				stepCount++
				if stepCount == discardStep {
					statetest.PruneAll(t, store)
				}
				return nil
			},
			Repair: func(damage *state.DamageError) error { return damage },
		}), "discardStep=%d", discardStep)
		wasDiscarded = stepCount >= discardStep
	}
}

func TestReadsAndScrubsOverlapPruning(t *testing.T) {
	t.Parallel()
	complete := newCompleteStore(t, 4500)
	store := complete.openPruned(vfs.NewMem())
	complete.copyHeights(store, complete.Height())
	require.NoError(t, store.Sync())
	var isFinished atomic.Bool
	var background errgroup.Group
	background.Go(func() (err error) {
		defer isFinished.Store(true)
		for height := proof.Height(0); height < store.Height() && err == nil; height += 50 {
			_, err = store.Prune(t.Context(), height)
			time.Sleep(5 * time.Millisecond)
		}
		return err
	})
	background.Go(func() (err error) {
		for !isFinished.Load() && err == nil {
			err = scrubStore(store, nil)
		}
		return err
	})
	for !isFinished.Load() {
		snapshot, err := store.SnapshotAt(store.BaseHeight() * 9 / 10)
		require.NoError(t, err)
		complete.model.RequireSnapshot(snapshot)
	}
	require.NoError(t, background.Wait())
}

// captureDiskImages returns a file system that appends an image of disk after a power loss to images, before every
// interval-th write operation while isEnabled. The many sequential writes of Pebble do not count.
func captureDiskImages(disk *crashfs.FS, isEnabled *atomic.Bool, interval uint64, images chan<- vfs.FS) vfs.FS {
	var operationCount atomic.Uint64
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileWrite && isEnabled.Load() {
			if count := operationCount.Add(1); count%interval == 0 {
				images <- disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: int(count%2) * 50, RNG: rand.New(rand.NewPCG(count, 0))})
			}
		}
		return nil
	}))
}

func TestPruningSurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	complete, images := newCompleteStore(t, 3200), make(chan vfs.FS, 10_000)
	var isPruning atomic.Bool
	store := complete.openPruned(captureDiskImages(crashfs.New(), &isPruning, 13, images))
	for _, height := range []proof.Height{1700, complete.Height()} {
		complete.copyHeights(store, height)
		isPruning.Store(true)
		statetest.PruneAll(t, store)
		isPruning.Store(false)
	}
	require.Greater(t, len(images), 15)
	for range len(images) {
		recovered := complete.openPruned(<-images)
		complete.isOffline.Store(true)
		complete.model.RequireSnapshot(recovered.Snapshot())
		complete.isOffline.Store(false)
		statetest.PruneAll(t, recovered)
		require.NoError(t, scrubStore(recovered, nil))
		require.NoError(t, recovered.Close())
	}
}

func TestDamagedSegmentIsFoundAndRepaired(t *testing.T) {
	t.Parallel()
	complete, intactDisk := newCompleteStore(t, 1700), crashfs.New()
	store := complete.openPruned(intactDisk)
	complete.copyHeights(store, complete.Height())
	statetest.PruneAll(t, store)
	require.NoError(t, store.Close())
	paths, _ := listLogFiles(t, intactDisk, recordlog.SegmentSuffix)
	for damage := range 24 {
		disk := intactDisk.CrashClone(vfs.CrashCloneCfg{})
		statetest.EditFile(t, disk, paths[0], func(content []byte) []byte {
			if damage == 0 {
				return content[:len(content)/2]
			}
			content[(len(content)-1)*damage/23] ^= 1 << (damage % 8)
			return content
		})
		store, repairCount := complete.openPruned(disk), 0
		require.NoError(t, scrubStore(store, func(damage *state.DamageError) error {
			repairCount++
			require.ErrorIs(t, store.Repair(damage, statetest.Peer{Store: complete.Store, Edit: statetest.FlipMiddleBit}), state.ErrUnauthentic)
			return store.Repair(damage, statetest.Peer{Store: complete.Store})
		}))
		require.Equal(t, 1, repairCount, "damage=%d", damage)
		complete.isOffline.Store(true)
		complete.model.RequireSnapshot(store.Snapshot())
		complete.isOffline.Store(false)
		require.NoError(t, store.Close())
	}
}

func FuzzServeHistory(f *testing.F) {
	complete := newCompleteStore(f, 60)
	root, err := complete.ResultRootAt(50)
	require.NoError(f, err)
	for _, request := range []string{"\x01", "\x02\x00\x03\x09", "\x02\x41\x00\x7f", "\x03\x41\x02\x01", "\x04\x40\x20\x08\x00\x00\x01\x00\x00\x00"} {
		f.Add([]byte(request))
		_, err := complete.ServeHistory(slices.Concat(root[:], []byte{50}, []byte(request)))
		require.NoError(f, err)
	}
	f.Fuzz(func(t *testing.T, request []byte) {
		_, err := complete.ServeHistory(slices.Concat(root[:], []byte{50}, request))
		require.NotErrorIs(t, err, state.ErrCorrupt)
		require.NotErrorIs(t, complete.Export(t.Context(), io.Discard, state.ExportSegment, request), state.ErrCorrupt)
	})
}

func listInserts(schema *table.Schema, rowCount int) []state.Write {
	writes := make([]state.Write, rowCount)
	for rowID := range writes {
		writes[rowID] = statetest.NewWrite(schema, rowID, rowID, make([]byte, 150))
	}
	return writes
}

// commitBeforeWindow applies a batch to each store, moves the conflict window past it, and syncs.
func commitBeforeWindow(t *testing.T, stores []*state.Store, schema *table.Schema, writes []state.Write, systemRows ...catalog.Row) {
	for _, store := range stores {
		commitWithWindow(t, store, schema, writes, systemRows...)
		commitWithWindow(t, store, schema, nil)
		require.NoError(t, store.Sync())
	}
}

func TestIndexOfADiscardedTableStaysReadable(t *testing.T) {
	t.Parallel()
	const rowCount = recordlog.PrefixAlignment
	complete, schema := newCompleteStore(t, 0), newUniqueSchema(t)
	store, indexID := complete.openPruned(vfs.NewMem()), schema.Indexes[0].ID
	stores := []*state.Store{complete.Store, store}
	commitBeforeWindow(t, stores, schema, slices.Repeat(listInserts(schema, rowCount), 2), (&catalog.Table{Schema: schema}).EncodeRow())
	beforeDrop := store.Snapshot()
	openScan := beforeDrop.Scan(testTableID, state.Range{Index: indexID})
	defer openScan.Close()
	commitBeforeWindow(t, stores, schema, nil, (&catalog.Table{Schema: schema}).EncodeDeletion())
	statetest.PruneAll(t, store)

	t.Run("unique lookup", func(t *testing.T) {
		for category := range 10 {
			key := encodeCategory(schema, category)
			require.Len(t, scanIndexes(t, beforeDrop, state.Range{Index: indexID, Lower: key, Upper: table.AppendPrefixEnd(slices.Clip(key))}), 1, "category=%d", category)
		}
	})
	t.Run("scan that began before pruning", func(t *testing.T) {
		for rowID := range rowCount {
			require.True(t, openScan.Next(), openScan.Err())
			require.EqualValues(t, rowCount+rowID, openScan.Row().Index)
		}
	})
}
