package state_test

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

func listKeys(t *testing.T, rows *state.Iterator) (keys [][]byte) {
	defer rows.Close()
	for rows.Next() {
		keys = append(keys, rows.Row().Key)
	}
	require.NoError(t, rows.Err())
	return keys
}

func TestBulkWriteIndexesEveryRow(t *testing.T) {
	const rowCount = 3000
	store := statetest.Open(t, vfs.NewMem())
	schema := createTable(t, store)
	writes, expected := make([]state.Write, 2*rowCount), make([][]byte, rowCount)
	for id := range rowCount {
		category := id * 7 % rowCount
		writes[id], writes[rowCount+id] = statetest.NewWrite(schema, id, id, nil), statetest.NewWrite(schema, id, category, nil)
		expected[category] = writes[id].Key
	}
	commitWrites(t, store, schema, writes...)
	require.Equal(t, expected, listKeys(t, store.Snapshot().Scan(schema.ID, state.Range{Index: schema.Indexes[0].ID})))
}

// Keys above the largest one skip the index, so a restart must find that key even if it was deleted.
func TestDeletedLargestKeyKeepsItsHistoryAfterARestart(t *testing.T) {
	fileSystem := vfs.NewMem()
	store := statetest.Open(t, fileSystem)
	schema := createTable(t, store)
	largest := statetest.NewWrite(schema, 9, 0, nil)
	commitWrites(t, store, schema, largest, state.Write{Key: largest.Key})
	require.NoError(t, store.Close())

	store = statetest.Open(t, fileSystem)
	commitWrites(t, store, schema, statetest.NewWrite(schema, 1, 0, nil))
	commitWrites(t, store, schema, largest)
	actual, _, err := store.Snapshot().GetVersion(schema.ID, largest.Key)
	require.NoError(t, err)
	require.Equal(t, []proof.VersionIndex{3, 1}, []proof.VersionIndex{actual.Index, actual.Previous})
}

func TestKeysWithEqualHashesStayDistinct(t *testing.T) {
	store := statetest.Open(t, vfs.NewMem())
	schema := createTable(t, store)
	commitWrites(t, store, schema, statetest.NewWrite(schema, 1<<30, 0, nil))
	var rowIDs [2]int
	for rowID, earlierIDs := 1, map[uint32]int{}; rowIDs[0] == 0; rowID++ {
		hash := store.HashKey(schema.ID, statetest.NewWrite(schema, rowID, 0, nil).Key)
		rowIDs, earlierIDs[hash] = [2]int{earlierIDs[hash], rowID}, rowID
	}
	var expected [2]state.Write
	for index, rowID := range rowIDs {
		expected[index].Key = statetest.NewWrite(schema, rowID, 0, nil).Key
	}
	random := rand.New(rand.NewPCG(1, 2))
	for step := range 200 {
		index := random.IntN(2)
		expected[index] = statetest.NewWrite(schema, rowIDs[index], step, nil)
		if step%7 == 6 {
			commitWrites(t, store, schema, expected[index])
			expected[index].Data = nil
		}
		commitWrites(t, store, schema, expected[index])
		if random.IntN(3) == 0 {
			require.NoError(t, store.Sync())
		}
		expectedRowCount := uint64(1)
		for _, write := range expected {
			actual, err := store.Snapshot().GetData(schema.ID, write.Key)
			require.NoError(t, err)
			require.Equal(t, write.Data, actual, "step=%d", step)
			expectedRowCount += uint64(min(1, len(write.Data)))
		}
		require.Equal(t, expectedRowCount, store.Snapshot().RowCount(schema.ID))
	}
}

func TestReleasedIteratorKeepsItsResultsValid(t *testing.T) {
	const rowCount, categoryCount = 120, 6
	store := statetest.Open(t, vfs.NewMem())
	createTable(t, store)
	schema := store.Snapshot().Catalog().GetSchema(testTableID)
	var writes []state.Write
	for id := range rowCount {
		writes = append(writes, statetest.NewWrite(schema, id, id%categoryCount, []byte{byte(id)}))
	}
	commitWrites(t, store, schema, writes...)
	writer, err := store.Begin()
	require.NoError(t, err)
	defer writer.Abort(state.ErrClosed)

	var expected, actual [][]byte
	for scan := range 4 * categoryCount {
		bounds := state.Range{Index: table.IndexID(scan % 2), Lower: encodeCategory(schema, scan%categoryCount), IsReverse: scan%3 == 0}
		control, reused := store.Snapshot().Scan(testTableID, bounds), writer.Scan(testTableID, schema, bounds)
		for range 1 + scan%5 { // The scan ends within its range.
			require.True(t, control.Next() && reused.Next(), "scan=%d", scan)
			expected, actual = append(expected, control.Key(), control.Row().Data), append(actual, reused.Key(), reused.Row().Data)
		}
		control.Close()
		writer.ReleaseIterator(reused)
	}
	require.Equal(t, expected, actual)
}
