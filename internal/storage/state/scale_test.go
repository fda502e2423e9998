package state_test

import (
	"math/bits"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

func TestReadsOfALongHistoryTouchFewBlocks(t *testing.T) {
	const batchCount, versionsPerBatch, maxReadCount = 200, 1000, 12
	fileSystem := vfs.NewMem()
	store := statetest.Open(t, fileSystem)
	schema := createTable(t, store)
	writes := make([]state.Write, versionsPerBatch)
	for index := range writes {
		writes[index] = statetest.NewWrite(schema, 1, index%3, nil)
	}
	for range batchCount {
		commitWrites(t, store, schema, writes...)
	}
	require.NoError(t, store.Close())

	store = statetest.Open(t, fileSystem)
	for _, height := range []proof.Height{2, 77, batchCount} {
		snapshot, err := store.SnapshotAt(height)
		require.NoError(t, err)
		readCount := store.CountLogReads()
		version, _, err := snapshot.GetVersion(testTableID, writes[0].Key)
		require.NoError(t, err)
		require.Equal(t, proof.VersionIndex((height-1)*versionsPerBatch-1), version.Index)
		successor, _, err := store.FindSuccessor(testTableID, version)
		require.NoError(t, err)
		require.Equal(t, version.Index+1, successor.Index)
		require.Equal(t, []proof.VersionIndex{version.Index}, scanIndexes(t, snapshot, state.Range{Index: 1}))
		require.LessOrEqual(t, store.CountLogReads()-readCount, uint64(maxReadCount))
	}
}

func TestLargeBatchesTellInsertsFromUpdates(t *testing.T) {
	const batchSize = 1200
	store := statetest.Open(t, vfs.NewMem())
	schema, writes := createTable(t, store), make([]state.Write, batchSize)
	for round := range 12 {
		for index := range writes {
			writes[index] = statetest.NewWrite(schema, round*batchSize/4+index, round, nil)
		}
		commitWrites(t, store, schema, writes...)
		require.Equal(t, uint64(round*batchSize/4+batchSize), store.Snapshot().RowCount(testTableID))
		if round%2 == 1 {
			require.NoError(t, store.Sync())
		}
	}
	require.NoError(t, scrubStore(store, nil))
}

func scanIndexes(t testing.TB, snapshot *state.Snapshot, bounds state.Range) (indexes []proof.VersionIndex) {
	rows := snapshot.Scan(testTableID, bounds)
	defer rows.Close()
	for rows.Next() {
		indexes = append(indexes, rows.Row().Index)
	}
	require.NoError(t, rows.Err())
	return indexes
}

// The store starts from manifests that claim almost 2^32 heights and versions. Their data is a hole
// in sparse files, which the test never reads.
func TestCountersPass32Bits(t *testing.T) {
	const start, batchCount = 1<<32 - 4096, 4200
	options := state.Options{Directory: t.TempDir()}
	store, err := state.Open(options)
	require.NoError(t, err)
	frontier, err := merkle.NewFrontier(start, make([]proof.Hash, bits.OnesCount64(start)))
	require.NoError(t, err)
	require.NoError(t, store.SetStoredManifests(1, testTableID, recordlog.Extent{RecordBytes: start, Frontier: frontier}))
	require.NoError(t, store.Close())
	for _, name := range []string{"results.tree", "table-64.tree"} {
		file, err := vfs.Default.Create(options.Directory+"/logs/"+name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte{0}, 2*start)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}

	store, err = state.Open(options)
	require.NoError(t, err)
	schema := createTable(t, store)
	for index := range batchCount {
		write := statetest.NewWrite(schema, index%2, index%3, nil)
		write.Position = proof.Position(1<<40 + index)
		commitWrites(t, store, schema, write)
	}
	require.NoError(t, store.Close())
	store, err = state.Open(options)
	require.NoError(t, err)
	defer store.Close()
	require.Equal(t, proof.Height(start+1+batchCount), store.Height())

	for _, index := range []proof.VersionIndex{1<<32 - 1, 1 << 32, 1<<32 + 40} {
		height := proof.Height(index) + 2
		snapshot, err := store.SnapshotAt(height)
		require.NoError(t, err)
		require.ElementsMatch(t, []proof.VersionIndex{index - 1, index}, scanIndexes(t, snapshot, state.Range{Index: 1}))
		version, _, err := snapshot.GetVersion(testTableID, statetest.NewWrite(schema, int(index%2), 0, nil).Key)
		require.NoError(t, err)
		require.Equal(t, proof.Position(1<<40+index-start), version.Position)
		successor, _, err := store.FindSuccessor(testTableID, version)
		require.NoError(t, err)
		require.Equal(t, index+2, successor.Index)

		summaries, err := store.ReadTables(height)
		require.NoError(t, err)
		summary := summaries[1]
		path, err := merkle.ProveInclusion(store.VersionTree(testTableID), uint64(index), summary.VersionCount)
		require.NoError(t, err)
		require.NoError(t, merkle.VerifyInclusion(proof.HashVersion(version.Encoded), uint64(index), summary.VersionCount, path, summary.VersionRoot))

		bitmap, err := store.OpenBitmap(testTableID, height)
		require.NoError(t, err)
		for _, checked := range []proof.VersionIndex{index - 2, index - 1, index} {
			leaf, err := bitmap.ReadLeaf(uint64(checked) / proof.BitmapLeafBits)
			require.NoError(t, err)
			require.Equal(t, checked > index-2, leaf.IsLive(checked))
		}
		bitmap.Close()
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	fileSystem := vfs.NewMem()
	store := statetest.Open(t, fileSystem)
	require.NoError(t, store.SetStoredManifests(3, testTableID, recordlog.Extent{}))
	require.NoError(t, store.Close())
	_, err := state.Open(state.Options{Directory: statetest.Directory, FS: fileSystem})
	require.ErrorIs(t, err, durable.ErrUnsupportedVersion)
	require.NotErrorIs(t, err, state.ErrCorrupt)
}
