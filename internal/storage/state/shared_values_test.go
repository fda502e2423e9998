package state_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable/crashfs"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

var attachment = bytes.Repeat([]byte("attachment"), 900)

// listUpdates returns the insert of a row and updateCount updates of its category.
func listUpdates(schema *table.Schema, payload []byte, updateCount int) []state.Write {
	writes := []state.Write{statetest.NewWrite(schema, 1, 0, payload)}
	for category := range updateCount {
		writes = append(writes, statetest.NewCategoryUpdate(schema, 1, category, payload))
	}
	return writes
}

func requireEqualVersions(t *testing.T, intact, store *state.Store) {
	for expected, err := range intact.ReadVersions(testTableID, 0, proof.VersionIndex(intact.Snapshot().VersionCount(testTableID))) {
		require.NoError(t, err)
		actual, err := store.ReadVersion(testTableID, expected.Index)
		require.NoError(t, err)
		require.Equal(t, expected.Encoded, actual.Encoded)
	}
}

// repairNewestVersion repairs the damage that reads of the newest version report.
func repairNewestVersion(t *testing.T, intact, store *state.Store) int {
	for repairCount := 0; ; repairCount++ {
		_, err := store.ReadVersion(testTableID, proof.VersionIndex(store.Snapshot().VersionCount(testTableID)-1))
		if err == nil {
			return repairCount
		}
		var damage *state.DamageError
		require.ErrorAs(t, err, &damage)
		require.NoError(t, store.Repair(damage, statetest.Peer{Store: intact}))
		require.Less(t, repairCount, 20)
	}
}

func TestUnchangedLargeValueIsStoredOnce(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	store := statetest.Open(t, disk)
	schema := createTable(t, store)
	writes := listUpdates(schema, attachment, 5000)
	commitWrites(t, store, schema, writes...)
	require.NoError(t, store.Close())
	_, totalBytes := listLogFiles(t, disk, "64.records")
	require.Less(t, totalBytes, int64(len(attachment)+80*len(writes)))

	store = statetest.Open(t, disk)
	initialReadCount := store.CountLogReads()
	version, err := store.ReadVersion(testTableID, 5000)
	require.NoError(t, err)
	require.Equal(t, writes[5000].Data, version.Row)
	require.Less(t, store.CountLogReads()-initialReadCount, uint64(25), "the chain has 90 blocks")
}

// listWideUpdates returns writes of random columns of two rows, which have more large values than a version can share.
func listWideUpdates(random *rand.Rand, count int) (writes []state.Write) {
	var rows [2][table.MaxSharedValues + 4]table.Value
	for ordinal := range count {
		write := state.Write{Key: []byte{byte(ordinal % len(rows))}}
		for index := range rows[0] {
			id, value := table.ColumnID(index+1), &rows[ordinal%len(rows)][index]
			if ordinal < len(rows) || random.IntN(25) == 0 {
				length := []int{random.IntN(200), table.MinSharedValueBytes - 1, table.MinSharedValueBytes + random.IntN(3)}[min(2, random.IntN(10))]
				*value, write.Columns = table.NewBytes(attachment[random.IntN(100):][:length]), write.Columns.With(id)
			}
			write.Data = table.AppendField(write.Data, id, *value)
		}
		writes = append(writes, write)
	}
	return writes
}

func TestSharedValuesAreRepaired(t *testing.T) {
	t.Parallel()
	// The store starts to share in the middle of a group.
	random, intactDisk := rand.New(rand.NewPCG(1, 2)), crashfs.New()
	intact, writes := statetest.Open(t, intactDisk), listWideUpdates(random, 100)
	intact.UseInitialFormat()
	schema := &table.Schema{ID: testTableID}
	commitWrites(t, intact, schema, writes[:6]...)
	require.NoError(t, intact.Close())
	intact = statetest.OpenWithOptions(t, state.Options{Directory: statetest.Directory, FS: intactDisk, ChunkBytes: 1 << 30})
	commitWrites(t, intact, schema, writes[6:]...)
	require.NoError(t, intact.Sync())
	for index, write := range writes {
		version, err := intact.ReadVersion(testTableID, proof.VersionIndex(index))
		require.NoError(t, err)
		require.Equal(t, write.Data, version.Row)
	}

	edits := []func([]byte) []byte{
		statetest.ReplaceInRecords("attachment", "attachmenT"),
		// These are the lengths in references, and their indexes of version 40.
		statetest.ReplaceInRecords("\x00\x00\x20\x01", "\x00\x00\x20\x00"),
		statetest.ReplaceInRecords("\x00\x00\x00\x00\x00\x00\x00\x28", "\x00\x00\x00\x00\x00\x00\x00\x27"),
		statetest.ReplaceInRecords("\x00\x00\x00\x00\x00\x00\x00\x28", "\x00\x00\x00\x00\x00\x00\x00\x60"),
	}
	for range 6 {
		edits = append(edits, func(content []byte) []byte {
			clear(content[random.IntN(len(content)-50_000):][:50_000])
			return content
		})
	}
	for _, edit := range edits {
		for _, readsFirst := range []bool{true, false} {
			disk := intactDisk.CrashClone(vfs.CrashCloneCfg{})
			statetest.EditFile(t, disk, statetest.GetLogPath(testTableID, "records"), edit)
			store, repairCount := statetest.OpenWithOptions(t, state.Options{Directory: statetest.Directory, FS: disk}), 0
			if readsFirst {
				repairCount = repairNewestVersion(t, intact, store)
			}
			require.NoError(t, scrubStore(store, func(damage *state.DamageError) error {
				repairCount++
				require.Less(t, repairCount, 20)
				return store.Repair(damage, statetest.Peer{Store: intact})
			}))
			require.Positive(t, repairCount)
			requireEqualVersions(t, intact, store)
			require.NoError(t, store.Close())
		}
	}
}

func TestSharedValuesOutliveTheirFirstVersion(t *testing.T) {
	t.Parallel()
	complete, prunedDisk, sealedDisk := newCompleteStore(t, 0), vfs.NewMem(), vfs.NewMem()
	pruned, sealed := complete.openPruned(prunedDisk), openSealingStore(t, sealedDisk)
	schema := createTable(t, complete.Store)
	commitAndPrune := func(writes []state.Write, systemRows ...catalog.Row) {
		commitWithWindow(t, complete.Store, schema, writes, systemRows...)
		commitWithWindow(t, complete.Store, schema, nil)
		require.NoError(t, complete.Sync())
		complete.copyHeights(pruned, complete.Height())
		complete.copyHeights(sealed.Store, complete.Height())
		statetest.PruneAll(t, pruned)
		sealed.sealAll()
	}
	for writes := range slices.Chunk(listUpdates(schema, attachment, 4499), 1500) {
		joined := complete.joinStore(vfs.NewMem(), statetest.Peer{Store: sealed.Store}, statetest.Peer{Store: complete.Store})
		commitAndPrune(writes)
		complete.isOffline.Store(true)
		complete.copyHeights(joined, complete.Height())
		for _, store := range []*state.Store{pruned, sealed.Store, joined} {
			actual, err := store.Snapshot().GetData(testTableID, writes[0].Key)
			require.NoError(t, err)
			require.Equal(t, writes[len(writes)-1].Data, actual)
			require.NoError(t, store.Sync())
			require.NoError(t, scrubStore(store, nil))
		}
		complete.isOffline.Store(false)
	}
	paths, _ := listLogFiles(t, prunedDisk, "64.records")
	require.NotContains(t, paths, statetest.GetLogPath(testTableID, "records"))

	require.NoError(t, pruned.Close())
	paths, _ = listLogFiles(t, prunedDisk, recordlog.SegmentSuffix)
	statetest.EditFile(t, prunedDisk, paths[0], statetest.FlipMiddleBit)
	pruned = complete.openPruned(prunedDisk)
	require.Equal(t, 1, repairNewestVersion(t, complete.Store, pruned))

	commitAndPrune(nil, catalog.Row{Table: catalog.TablesID, Key: catalog.EncodeTableKey(testTableID)})
	for _, store := range []*state.Store{pruned, sealed.Store, complete.joinStore(vfs.NewMem(), statetest.Peer{Store: sealed.Store})} {
		require.NoError(t, scrubStore(store, nil))
		requireEqualVersions(t, complete.Store, store)
	}
}

func TestJoinStoresAnUnchangedLargeValueOnceAndRepairsIt(t *testing.T) {
	t.Parallel()
	for _, updateCount := range []int{500, recordlog.PrefixAlignment + 500} {
		complete, disk := newCompleteStore(t, 0), vfs.NewMem()
		schema, peer := createTable(t, complete.Store), statetest.Peer{Store: complete.Store}
		commitBeforeWindow(t, []*state.Store{complete.Store}, schema, listUpdates(schema, attachment, updateCount))
		require.NoError(t, complete.joinStore(disk, peer).Close())
		paths, totalBytes := listLogFiles(t, disk, "64.records")
		require.Less(t, totalBytes, int64(10*len(attachment)))

		statetest.EditFile(t, disk, paths[0], statetest.FlipMiddleBit)
		store, repairCount := complete.openPruned(disk), 0
		require.NoError(t, scrubStore(store, func(damage *state.DamageError) error {
			repairCount++
			return store.Repair(damage, peer)
		}))
		require.Equal(t, 1, repairCount)
		requireEqualVersions(t, complete.Store, store)

		commitBeforeWindow(t, []*state.Store{complete.Store, store}, schema, listUpdates(schema, attachment, recordlog.PrefixAlignment)[1:])
		statetest.PruneAll(t, store)
		require.NoError(t, scrubStore(store, nil))
		requireEqualVersions(t, complete.Store, store)
	}
}
