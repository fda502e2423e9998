package state_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/durable/crashfs"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/table"
)

const testTableID = catalog.FirstUserTableID

func createTable(t testing.TB, store *state.Store) *table.Schema {
	schema := statetest.NewSchema(t, testTableID)
	row := (&catalog.Table{Schema: schema}).EncodeRow()
	changed, err := store.Snapshot().Catalog().WithRow(row.Table, row.Key, row.Data)
	require.NoError(t, err)
	writer, err := store.Begin()
	require.NoError(t, err)
	_, err = writer.Put(row.Table, nil, state.Write{Key: row.Key, Data: row.Data})
	require.NoError(t, err)
	writer.SetCatalog(changed)
	_, err = writer.Commit(nil)
	require.NoError(t, err)
	return schema
}

func commitWrites(t testing.TB, store *state.Store, schema *table.Schema, writes ...state.Write) state.Result {
	writer, err := store.Begin()
	require.NoError(t, err)
	defer writer.Abort(errors.New("test failed"))
	for _, write := range writes {
		writer.Request(schema.ID, write.Key, state.Hint{})
	}
	require.NoError(t, writer.Prefetch())
	for _, write := range writes {
		if _, err := writer.Put(schema.ID, schema, write); err != nil {
			require.NoError(t, err)
		}
	}
	result, err := writer.Commit(nil)
	require.NoError(t, err)
	return result
}

func exportHeight(t testing.TB, store *state.Store, height proof.Height) (exported []byte, leafHash proof.Hash) {
	exported, err := store.ExportHeight(nil, height)
	require.NoError(t, err)
	leaf, err := store.ReadResultLeaf(height)
	require.NoError(t, err)
	return exported, leaf.Hash()
}

func TestStoreMatchesModel(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			fileSystem, random := vfs.NewMem(), rand.New(rand.NewPCG(seed, 2))
			store, model := statetest.Open(t, fileSystem), statetest.NewModel(t, seed)
			retained := store.Snapshot()
			for range 40 {
				model.RequireStore(store)
				model.RequireSnapshot(retained)
				model.ApplyBatches(store, 1+random.IntN(12))
				switch random.IntN(6) {
				case 0, 1, 2:
					require.NoError(t, store.Sync())
				case 3:
					retained = store.Snapshot()
				case 4:
					require.NoError(t, store.Close())
					store = statetest.Open(t, fileSystem)
					require.Equal(t, model.Height(), store.Height())
					retained = store.Snapshot()
				}
			}
		})
	}
}

func TestResultTreeCoversEveryHeight(t *testing.T) {
	store := statetest.Open(t, vfs.NewMem())
	schema := statetest.NewSchema(t, testTableID)
	var expectedTree merkle.Tree
	for rowID := range 150 {
		result := commitWrites(t, store, schema, statetest.NewWrite(schema, rowID, 0, nil))
		expectedTree.Append(result.Hash())
		require.Equal(t, expectedTree.Root(), result.ResultRoot)
	}
	for height := range store.Height() + 1 {
		expected, err := merkle.ReadRoot(&expectedTree, uint64(height))
		require.NoError(t, err)
		actual, err := store.ResultRootAt(height)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestReadsBeyondTheStateFail(t *testing.T) {
	store := statetest.Open(t, vfs.NewMem())
	schema := createTable(t, store)
	commitWrites(t, store, schema, statetest.NewWrite(schema, 1, 0, nil))

	_, err := store.SnapshotAt(3)
	require.ErrorIs(t, err, state.ErrHeightNotApplied)
	_, err = store.ReadResult(3)
	require.ErrorIs(t, err, state.ErrHeightNotApplied)
	_, err = store.ResultRootAt(3)
	require.ErrorIs(t, err, state.ErrHeightNotApplied)
	_, err = store.OpenBitmap(testTableID, 3)
	require.ErrorIs(t, err, state.ErrHeightNotApplied)
	_, err = store.ReadVersion(testTableID, 1)
	require.ErrorContains(t, err, "no version index=1")
	_, err = store.VersionTree(testTableID).ReadNode(1, 0)
	require.ErrorContains(t, err, "incomplete")
	rows := store.Snapshot().Scan(testTableID, state.Range{Index: 9})
	defer rows.Close()
	require.False(t, rows.Next())
	require.ErrorContains(t, rows.Err(), "no index=9")
}

func TestReadChangesReproducesTheRows(t *testing.T) {
	store := statetest.Open(t, vfs.NewMem())
	statetest.NewModel(t, 1).ApplyBatches(store, 60)
	before, err := store.SnapshotAt(19)
	require.NoError(t, err)
	after, err := store.SnapshotAt(50)
	require.NoError(t, err)

	ids := []table.ID{testTableID + 1, testTableID}
	rows := map[string][]byte{}
	var changeCount uint64
	var lastPosition proof.Position
	for change, err := range store.ReadChanges(ids, 20, 50) {
		require.NoError(t, err)
		require.Greater(t, change.Position, lastPosition)
		name := fmt.Sprintf("%d/%x", change.Table, change.Key)
		expectedOldRow, isChanged := rows[name]
		if !isChanged {
			expectedOldRow, err = before.GetData(change.Table, change.Key)
			require.NoError(t, err)
		}
		require.Equal(t, expectedOldRow, change.OldRow)
		rows[name], lastPosition = change.Row, change.Position
		changeCount++
	}
	require.Equal(t, after.VersionCount(ids[0])+after.VersionCount(ids[1])-before.VersionCount(ids[0])-before.VersionCount(ids[1]), changeCount)
}

func TestWaitForHeight(t *testing.T) {
	store := statetest.Open(t, vfs.NewMem())
	var reached, unreached errgroup.Group
	reached.Go(func() error { return store.WaitForHeight(t.Context(), 3) })
	unreached.Go(func() error { return store.WaitForHeight(t.Context(), 4) })
	statetest.NewModel(t, 1).ApplyBatches(store, 3)
	require.NoError(t, reached.Wait())

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, store.WaitForHeight(ctx, 4), context.Canceled)
	require.NoError(t, store.Close())
	require.ErrorIs(t, unreached.Wait(), state.ErrClosed)
}

func TestCloseWaitsForOpenIterators(t *testing.T) {
	store := statetest.Open(t, vfs.NewMem())
	statetest.NewModel(t, 1).ApplyBatches(store, 20)
	require.NoError(t, store.Sync())
	rows := store.Snapshot().Scan(testTableID, state.Range{})
	require.True(t, rows.Next())
	var closing errgroup.Group
	closing.Go(store.Close)
	require.Eventually(t, func() bool {
		laterRows := store.Snapshot().Scan(testTableID, state.Range{})
		defer laterRows.Close()
		return errors.Is(laterRows.Err(), state.ErrClosed)
	}, 5*time.Second, time.Millisecond)
	rows.Close()
	require.NoError(t, closing.Wait())
}

func TestAbortedWritesAreNeverVisibleOrDurable(t *testing.T) {
	fileSystem := vfs.NewMem()
	store, model := statetest.Open(t, fileSystem), statetest.NewModel(t, 1)
	model.ApplyBatches(store, 20)
	require.NoError(t, store.Sync())
	cause, schema := errors.New("replay failed"), store.Snapshot().Catalog().GetSchema(testTableID)

	writer, err := store.Begin()
	require.NoError(t, err)
	writer.Abort(cause)
	writer, err = store.Begin()
	require.NoError(t, err)
	_, err = writer.Put(testTableID, schema, statetest.NewWrite(schema, 0, 99, nil))
	require.NoError(t, err)
	writer.Scan(testTableID, schema, state.Range{}).Close() // Applies the write to the indexes.
	writer.Abort(cause)

	model.RequireSnapshot(store.Snapshot())
	_, err = store.Begin()
	require.ErrorIs(t, err, cause)
	require.ErrorIs(t, store.Close(), cause)
	model.RequireStore(statetest.Open(t, fileSystem))
}

// Each batch moves every row to the category of its height and toggles one row's existence, so a
// snapshot that mixes two heights is detected.
func TestReadersSeeWholeBatchesDuringSyncPoints(t *testing.T) {
	const rowCount, lastHeight = 40, 400
	store, err := state.Open(state.Options{Directory: "state", FS: vfs.NewMem(), CacheBytes: 64 << 10, SyncBytes: 16 << 10})
	require.NoError(t, err)
	schema := createTable(t, store)
	checkSnapshot := func(snapshot *state.Snapshot, bounds state.Range) error {
		height, actualCount := int(snapshot.Height()), 0
		rows := snapshot.Scan(testTableID, bounds)
		defer rows.Close()
		for ; rows.Next(); actualCount++ {
			row, _, err := snapshot.Get(testTableID, rows.Row().Key)
			if err != nil || int(row.Height) != height || row.Index != rows.Row().Index {
				return errors.Join(err, fmt.Errorf("height=%d: scanned %+v, looked up %+v", height, rows.Row(), row))
			}
		}
		if height > 1 && actualCount != rowCount-1 {
			return errors.Join(rows.Err(), fmt.Errorf("height=%d: actual row count %d", height, actualCount))
		}
		return rows.Err()
	}
	var readers errgroup.Group
	for _, bounds := range []state.Range{{}, {Index: 1}, {Index: 1, IsReverse: true}} {
		readers.Go(func() (err error) {
			for older := store.Snapshot(); older.Height() < lastHeight && err == nil; {
				newer := store.Snapshot()
				err = errors.Join(checkSnapshot(newer, bounds), checkSnapshot(older, bounds))
				older = newer
			}
			return err
		})
	}
	for height := 2; height <= lastHeight; height++ {
		writes := make([]state.Write, rowCount)
		for rowID := range writes {
			writes[rowID] = statetest.NewWrite(schema, rowID, height%5, nil)
		}
		writes[height%rowCount].Data = nil
		commitWrites(t, store, schema, writes...)
	}
	require.NoError(t, readers.Wait())
	require.Greater(t, store.SyncedHeight(), proof.Height(lastHeight/2), "SyncBytes must bound the unsynced batches")
	require.NoError(t, store.Close())
}

func TestBatchesAndReadsProceedDuringAStalledSyncPoint(t *testing.T) {
	model := statetest.NewModel(t, 4)
	var store *state.Store
	store, err := state.Open(state.Options{Directory: "state", FS: vfs.NewMem(), SyncInterval: time.Hour, BeforeSync: func(proof.Height) error {
		model.ApplyBatches(store, 10)
		model.RequireStore(store)
		return nil
	}})
	require.NoError(t, err)
	for range 3 {
		model.ApplyBatches(store, 10)
		require.NoError(t, store.Sync())
		require.Equal(t, store.Height()-10, store.SyncedHeight())
	}
	require.NoError(t, store.Close())
}

func TestSyncIntervalSyncsTheLedgerFirst(t *testing.T) {
	var ledgerHeight atomic.Uint64
	errLedger := errors.New("ledger sync failed")
	options := state.Options{Directory: "state", FS: vfs.NewMem(), SyncInterval: time.Millisecond, BeforeSync: func(height proof.Height) error {
		if height > 1 {
			return errLedger
		}
		ledgerHeight.Store(uint64(height))
		return nil
	}}
	store, err := state.Open(options)
	require.NoError(t, err)
	schema := createTable(t, store)
	require.Eventually(t, func() bool { return store.SyncedHeight() == 1 }, 10*time.Second, time.Millisecond)
	require.Equal(t, uint64(1), ledgerHeight.Load())

	commitWrites(t, store, schema)
	require.ErrorIs(t, store.Close(), errLedger)
	require.Equal(t, proof.Height(1), statetest.Open(t, options.FS).Height())
}

// The test captures the disk before every write operation of three sync points, with none or a
// random part of the unsynced data, and continues the history from each image.
func TestRecoveryFromPowerLossAtEveryWrite(t *testing.T) {
	const seed, batchesPerSync, syncCount = 7, 8, 3
	type diskImage struct {
		fileSystem   *crashfs.FS
		syncedHeight proof.Height
	}
	disk, images := crashfs.New(), make(chan diskImage, 10_000)
	var operationCount, syncedHeight atomic.Uint64
	store := statetest.Open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			count, height := operationCount.Add(1), proof.Height(syncedHeight.Load())
			config := vfs.CrashCloneCfg{UnsyncedDataPercent: int(count%2) * 50, RNG: rand.New(rand.NewPCG(count, 0))}
			images <- diskImage{disk.CrashClone(config), height}
		}
		return nil
	})))
	model := statetest.NewModel(t, seed)
	for range syncCount {
		model.ApplyBatches(store, batchesPerSync)
		require.NoError(t, store.Sync())
		syncedHeight.Store(uint64(store.Height()))
	}
	images <- diskImage{disk.CrashClone(vfs.CrashCloneCfg{}), store.Height()}

	require.Greater(t, len(images), 100)
	for range len(images) {
		image := <-images
		recovered := statetest.Open(t, image.fileSystem)
		require.Contains(t, []proof.Height{image.syncedHeight, image.syncedHeight + batchesPerSync}, recovered.Height())
		model.RequireHeight(recovered, recovered.Height())
		for recovered.Height() < store.Height() {
			require.NoError(t, recovered.ImportHeight(exportHeight(t, store, recovered.Height()+1)))
		}
		require.NoError(t, recovered.Close())

		recovered = statetest.Open(t, image.fileSystem)
		model.RequireHeight(recovered, model.Height())
		require.NoError(t, recovered.Close())
	}
}

func TestEveryFailedWriteStopsTheStoreAndLosesNothingSynced(t *testing.T) {
	failureCount := 0
	for failingOperation := int64(1); ; failingOperation++ {
		disk := crashfs.New()
		var countdown atomic.Int64
		store := statetest.Open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && countdown.Add(-1) == 0 {
				return errorfs.ErrInjected
			}
			return nil
		})))
		model := statetest.NewModel(t, 3)
		model.ApplyBatches(store, 4)
		require.NoError(t, store.Sync())
		model.ApplyBatches(store, 4)
		countdown.Store(failingOperation)
		syncErr := store.Sync()
		if countdown.Swap(0) > 0 {
			require.Greater(t, failureCount, 20)
			return
		}

		recovered := statetest.Open(t, disk.CrashClone(vfs.CrashCloneCfg{}))
		if syncErr == nil {
			require.Equal(t, model.Height(), recovered.Height(), "failingOperation=%d", failingOperation)
		} else {
			failureCount++
			_, err := store.Begin()
			require.ErrorContains(t, err, "injected error")
			require.GreaterOrEqual(t, recovered.Height(), proof.Height(4))
		}
		model.RequireHeight(recovered, recovered.Height())
	}
}
