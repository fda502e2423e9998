package state_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/durable/crashfs"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

type sealingStore struct {
	*state.Store
	t       *testing.T
	archive *archive.Archive
}

func openSealingStore(t *testing.T, disk vfs.FS) sealingStore {
	options := statetest.NewPrunedOptions(disk, nil)
	var err error
	options.Archive, err = archive.New(archive.Options{FS: disk, Directory: "/archive", URL: "file:///remote"})
	require.NoError(t, err)
	return sealingStore{statetest.OpenWithOptions(t, options), t, options.Archive}
}

func (store sealingStore) sealAll() {
	require.NoError(store.t, store.Sync())
	for isDone := false; !isDone; {
		var err error
		isDone, err = store.Seal(store.t.Context(), store.Height())
		require.NoError(store.t, err)
	}
	require.NoError(store.t, store.archive.Upload(store.t.Context()))
}

func TestSealedStoreNeedsItsArchiveOnlyForHistoryAndRepairsIt(t *testing.T) {
	t.Parallel()
	complete, disk := newCompleteStore(t, 3300), vfs.NewMem()
	store, prunedDisk := openSealingStore(t, disk), vfs.NewMem()
	pruned := complete.openPruned(prunedDisk)
	complete.copyHeights(pruned, 1700)
	statetest.PruneAll(t, pruned)
	complete.copyHeights(store.Store, 3200)
	store.sealAll()
	require.NoError(t, store.Close())

	require.NoError(t, disk.Rename("/remote", "/unmounted"))
	store = openSealingStore(t, disk)
	complete.copyHeights(store.Store, complete.Height())
	complete.model.RequireSnapshot(store.Snapshot())
	complete.model.RequireSnapshot(complete.joinStore(vfs.NewMem(), statetest.Peer{Store: store.Store}).Snapshot())
	_, err := store.ReadVersion(testTableID, 0)
	require.ErrorIs(t, err, archive.ErrUnavailable)
	require.NotErrorIs(t, err, state.ErrCorrupt)
	require.NoError(t, disk.Rename("/unmounted", "/remote"))
	require.EventuallyWithT(t, func(attempt *assert.CollectT) { // Reads resume after a retry delay.
		_, err := store.ReadVersion(testTableID, 0)
		assert.NoError(attempt, err)
	}, time.Minute, 50*time.Millisecond)
	require.NoError(t, store.Close())
	store = openSealingStore(t, disk) // This empties the caches.

	names, err := disk.List("/remote")
	require.NoError(t, err)
	slices.Sort(names)
	require.NoError(t, disk.Remove("/remote/"+names[0]))
	statetest.EditFile(t, disk, "/remote/"+names[1], statetest.FlipMiddleBit)
	repairCount := 0
	require.NoError(t, scrubStore(store.Store, func(damage *state.DamageError) error {
		repairCount++
		require.Less(t, repairCount, 100)
		return store.Repair(damage, statetest.Peer{Store: complete.Store})
	}))
	require.Greater(t, repairCount, 2)
	complete.model.RequireStore(store.Store)
	complete.model.RequireHeight(store.Store, 500)

	// The segment of the other store has versions that this one has only in its archive.
	paths, _ := listLogFiles(t, prunedDisk, recordlog.SegmentSuffix)
	statetest.EditFile(t, prunedDisk, paths[0], statetest.FlipMiddleBit)
	require.NoError(t, scrubStore(pruned, func(damage *state.DamageError) error {
		return pruned.Repair(damage, statetest.Peer{Store: store.Store})
	}))
}

func TestSealedResultsComeFromAPeerThatCannotForgeThem(t *testing.T) {
	t.Parallel()
	complete, disk := newCompleteStore(t, 2200), vfs.NewMem()
	store := openSealingStore(t, disk)
	complete.copyHeights(store.Store, complete.Height())
	store.sealAll()
	require.NoError(t, errors.Join(store.Close(), disk.Rename("/remote", "/unmounted")))
	store = openSealingStore(t, disk)
	_, err := store.ResultRootAt(100)
	unavailable, isUnavailable := errors.AsType[*state.UnavailableError](err)
	require.True(t, isUnavailable)
	request, _ := store.FindSealedGroup(unavailable.Table, unavailable.Index)
	patch, err := complete.ExportPatch(request)
	require.NoError(t, err)
	for offset := range 400 { // These include the row counts, which the result tree does not cover.
		forged := slices.Clone(patch)
		forged[offset] ^= 1
		require.ErrorIs(t, store.AddFallbackRecords(request, forged), state.ErrUnauthentic)
	}
	require.NoError(t, store.AddFallbackRecords(request, patch))
	expected, expectedErr := complete.ResultRootAt(100)
	actual, err := store.ResultRootAt(100)
	require.NoError(t, errors.Join(expectedErr, err))
	require.Equal(t, expected, actual)

	// The archive returns without any object.
	require.NoError(t, errors.Join(disk.MkdirAll("/remote", 0o700), disk.Rename("/unmounted/vinterdb-archive", "/remote/vinterdb-archive"), store.Close()))
	store = openSealingStore(t, disk)
	_, err = store.ReadResult(700)
	require.ErrorIs(t, err, state.ErrCorrupt)
	repairDamage := func(damage *state.DamageError) error {
		return store.Repair(damage, statetest.Peer{Store: complete.Store})
	}
	damage := <-store.Damage()
	require.False(t, store.IsRepaired(damage))
	require.NoError(t, repairDamage(damage))
	require.True(t, store.IsRepaired(damage))
	require.NoError(t, scrubStore(store.Store, repairDamage))
	complete.model.RequireHeight(store.Store, 1500)
}

func TestSealingSurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	complete, images := newCompleteStore(t, 2200), make(chan vfs.FS, 10_000)
	var isSealing atomic.Bool
	store := openSealingStore(t, captureDiskImages(crashfs.New(), &isSealing, 17, images))
	complete.copyHeights(store.Store, complete.Height())
	require.NoError(t, store.Sync())
	isSealing.Store(true)
	store.sealAll()
	isSealing.Store(false)
	require.Greater(t, len(images), 15)
	for range len(images) {
		recovered := openSealingStore(t, <-images)
		require.NoError(t, recovered.archive.RemoveUnusedObjects(statetest.Directory))
		recovered.sealAll()
		require.NoError(t, scrubStore(recovered.Store, nil))
		require.NoError(t, recovered.Close())
	}
}

func TestLogThatGrewAsOneFileIsSealedInParts(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	store := sealingStore{Store: statetest.Open(t, disk)}
	schema := createTable(t, store.Store)
	for _, payloadBytes := range []int{35_000, 10} {
		commitWithWindow(t, store.Store, schema, slices.Repeat([]state.Write{statetest.NewWrite(schema, 1, 1, bytes.Repeat([]byte{7}, payloadBytes))}, 2048))
		commitWithWindow(t, store.Store, schema, nil)
		require.NoError(t, store.Close())
		store = openSealingStore(t, disk)
	}
	store.sealAll()
	paths, totalBytes := listLogFiles(t, disk, "64.records")
	require.Len(t, slices.DeleteFunc(paths, func(path string) bool { return !strings.HasSuffix(path, durable.SealedSuffix) }), 2)
	require.Less(t, totalBytes, int64(200_000))
	require.NoError(t, scrubStore(store.Store, nil))
}

func TestSealedStoreServesAJoinAtASealedHeight(t *testing.T) {
	t.Parallel()
	const rowCount = recordlog.PrefixAlignment
	for _, dropsTable := range []bool{false, true} {
		complete, sealing := newCompleteStore(t, 0), openSealingStore(t, vfs.NewMem())
		schema, _ := createTable(t, complete.Store), createTable(t, sealing.Store)
		commitBeforeWindow(t, []*state.Store{complete.Store, sealing.Store}, schema, listInserts(schema, rowCount))
		sealing.sealAll()
		if stores := []*state.Store{sealing.Store}; dropsTable {
			commitBeforeWindow(t, stores, schema, nil, (&catalog.Table{Schema: schema}).EncodeDeletion())
		} else {
			commitBeforeWindow(t, stores, schema, listInserts(schema, rowCount))
		}
		sealing.sealAll()
		joined, err := complete.tryJoin(vfs.NewMem(), statetest.Peer{Store: sealing.Store})
		if assert.NoError(t, err, "dropsTable=%t", dropsTable) {
			assert.Equal(t, scanIndexes(t, complete.Snapshot(), state.Range{}), scanIndexes(t, joined.Snapshot(), state.Range{}))
			assert.NoError(t, joined.Close())
		}
	}
}

func TestKeyOfAnExpiredBucketIsNotPrefetchedFromTheArchive(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	store := openSealingStore(t, disk)
	expired, current := statetest.NewSchema(t, catalog.GetKeyBucketID(1)), statetest.NewSchema(t, catalog.GetKeyBucketID(4))
	writes := listInserts(expired, 2*recordlog.PrefixAlignment)
	for _, schema := range []*table.Schema{expired, expired, current} {
		commitBeforeWindow(t, []*state.Store{store.Store}, schema, writes)
		writes = writes[1:]
	}
	store.sealAll()
	require.NoError(t, errors.Join(store.Close(), disk.Rename("/remote", "/unmounted")))
	store = openSealingStore(t, disk)

	prefetcher := store.NewPrefetcher()
	prefetcher.Request(expired.ID, listInserts(expired, 1)[0].Key, state.Hint{})
	prefetcher.LoadRows()
	writer, err := store.Begin()
	require.NoError(t, err)
	defer writer.Abort(state.ErrClosed)
	require.NoError(t, writer.AdoptRows(prefetcher))
}

// commitShuffledRows writes the rows with the IDs [first, first+rowCount) in a random order.
func commitShuffledRows(t *testing.T, store *state.Store, schema *table.Schema, first, rowCount int) {
	var writes []state.Write
	for _, offset := range rand.New(rand.NewPCG(1, uint64(store.Height()))).Perm(rowCount) {
		writes = append(writes, statetest.NewWrite(schema, first+offset, offset, make([]byte, 400)))
	}
	commitBeforeWindow(t, []*state.Store{store}, schema, writes)
}

func TestScanOfASealedHeightReadsNoVersionOfMostLaterKeys(t *testing.T) {
	t.Parallel()
	const rowCount, laterRowCount = 100, 20_000
	store := openSealingStore(t, vfs.NewMem())
	schema := createTable(t, store.Store)
	commitShuffledRows(t, store.Store, schema, laterRowCount/2, rowCount)
	past, indexIDs := store.Snapshot(), []table.IndexID{table.PrimaryIndex, schema.Indexes[0].ID}
	for range 2 {
		commitShuffledRows(t, store.Store, schema, 0, laterRowCount)
	}
	store.sealAll()
	for _, indexID := range indexIDs {
		initialReadCount, actualCount := store.CountLogReads(), 0
		rows := past.Scan(schema.ID, state.Range{Index: indexID})
		for ; rows.Next(); actualCount++ {
			require.LessOrEqual(t, rows.Row().Height, past.Height())
		}
		rows.Close()
		require.NoError(t, rows.Err())
		require.Equal(t, rowCount, actualCount)
		require.Less(t, store.CountLogReads()-initialReadCount, uint64(laterRowCount/10))
	}
}

func TestLiveBitsOfASealedHeightAreReadSequentially(t *testing.T) {
	t.Parallel()
	const rowCount = 6000
	store := openSealingStore(t, vfs.NewMem())
	schema := createTable(t, store.Store)
	var snapshots []*state.Snapshot
	for range 4 {
		commitShuffledRows(t, store.Store, schema, 0, rowCount)
		snapshots = append(snapshots, store.Snapshot())
	}
	store.sealAll()
	initialReadCount, actual := store.CountLogReads(), make([]bool, 2*rowCount)
	require.NoError(t, snapshots[1].RebuildLiveBits(t.Context(), schema.ID, func(index proof.VersionIndex, isLive bool) { actual[index] = isLive }))
	require.Equal(t, append(make([]bool, rowCount), slices.Repeat([]bool{true}, rowCount)...), actual)
	require.Less(t, store.CountLogReads()-initialReadCount, uint64(rowCount/2))
}

func TestRepairOfALostArchiveTakesFewRequestsForMissingObjects(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int64
	complete, disk := newCompleteStore(t, 3300), errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpOpen && strings.HasPrefix(operation.Path, "/remote/") && strings.HasSuffix(operation.Path, ".zst") {
			requestCount.Add(1)
		}
		return nil
	}))
	store := openSealingStore(t, disk)
	complete.copyHeights(store.Store, complete.Height())
	store.sealAll()
	require.NoError(t, store.Close())
	names, err := disk.List("/remote")
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".zst") {
			require.NoError(t, disk.Remove("/remote/"+name))
		}
	}

	store = openSealingStore(t, disk)
	const groupCount = 48
	damage := store.FindSealedDamage(testTableID, groupCount*recordlog.GroupLength)
	require.NotNil(t, damage)
	requestCount.Store(0)
	require.Error(t, store.Repair(damage, statetest.Peer{Store: statetest.Open(t, vfs.NewMem())}), "the peer is empty")
	require.Less(t, requestCount.Load(), int64(groupCount/3))
	require.NoError(t, store.Repair(damage, statetest.Peer{Store: complete.Store}))
	require.True(t, store.IsRepaired(damage))
}
