package state_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/proof/table"
)

func newUniqueSchema(t *testing.T) *table.Schema {
	schema := statetest.NewSchema(t, testTableID).Clone()
	schema.Indexes[0].Unique = true
	require.NoError(t, schema.Finalize())
	return schema
}

func encodeCategory(schema *table.Schema, category int) []byte {
	return schema.AppendIndexKeyValue(nil, &schema.Indexes[0], 0, table.NewInt(int64(category)))
}

func mayHaveCategory(t *testing.T, writer *state.Writer, schema *table.Schema, category int) bool {
	key := encodeCategory(schema, category)
	if location := writer.LocateUniqueKey(schema, &schema.Indexes[0], key, 0); location != state.PossiblyOnDisk {
		return location != state.Absent
	}
	found, err := writer.SeekUniqueKey(schema.ID, &schema.Indexes[0], key)
	require.NoError(t, err)
	return found
}

func TestUniqueKeyIsFoundInEveryLayer(t *testing.T) {
	store, schema := statetest.Open(t, vfs.NewMem()), newUniqueSchema(t)
	beginBatch := func() *state.Writer {
		writer, err := store.Begin()
		require.NoError(t, err)
		t.Cleanup(func() { writer.Abort(state.ErrClosed) })
		return writer
	}
	// A schema job can write rows under a second schema, in which the index is not unique.
	for category, indexingSchema := range []*table.Schema{schema, statetest.NewSchema(t, testTableID)} {
		first := beginBatch()
		_, err := first.Put(testTableID, indexingSchema, statetest.NewWrite(schema, category, category, nil))
		require.NoError(t, err)
		require.True(t, mayHaveCategory(t, first, schema, category), "own batch")
		first.Seal()
		second := beginBatch()
		require.True(t, mayHaveCategory(t, second, schema, category), "uncommitted batch")
		_, err = first.Commit(nil)
		require.NoError(t, err)
		for _, layer := range []string{"committed batch", "active generation", "previous generation", "LSM"} {
			require.True(t, mayHaveCategory(t, second, schema, category), layer)
			require.Equal(t, indexingSchema != schema && layer == "committed batch", mayHaveCategory(t, second, schema, -1), layer)
			_, err = second.Commit(nil)
			require.NoError(t, err)
			if layer != "committed batch" {
				require.NoError(t, store.Sync())
			}
			second = beginBatch()
		}
		second.Abort(state.ErrClosed)
	}
}

func TestEarlierAbsenceHidesNoUniqueKey(t *testing.T) {
	store, schema := statetest.Open(t, vfs.NewMem()), newUniqueSchema(t)
	index, key := &schema.Indexes[0], encodeCategory(schema, 1)
	runBatch := func(run func(*state.Writer)) {
		writer, err := store.Begin()
		require.NoError(t, err)
		defer writer.Abort(state.ErrClosed)
		run(writer)
		_, err = writer.Commit(nil)
		require.NoError(t, err)
	}
	runBatch(func(*state.Writer) {})
	require.NoError(t, store.Sync())
	absenceHeight := store.FindUniqueKeyAbsence(schema.ID, index, key)
	require.EqualValues(t, 1, absenceHeight)
	requirePossible := func(writer *state.Writer) {
		require.NotEqual(t, state.Absent, writer.LocateUniqueKey(schema, index, key, absenceHeight))
	}
	runBatch(func(writer *state.Writer) {
		_, err := writer.Put(testTableID, schema, statetest.NewWrite(schema, 1, 1, nil))
		require.NoError(t, err)
		requirePossible(writer)
		require.Equal(t, state.Absent, writer.LocateUniqueKey(schema, index, encodeCategory(schema, 2), absenceHeight))
	})
	for range 3 {
		runBatch(requirePossible)
		require.NoError(t, store.Sync())
		require.Zero(t, store.FindUniqueKeyAbsence(schema.ID, index, key))
	}
}

func TestStoredFilterHidesNoUniqueKeyUnlessEditedWhichTheScrubDetects(t *testing.T) {
	disk, random, schema := vfs.NewMem(), rand.New(rand.NewPCG(1, 2)), newUniqueSchema(t)
	var categories []int
	store := openStoreWithDefaultCache(t, disk)
	insertRows := func(rowCount int) {
		writer, err := store.Begin()
		require.NoError(t, err)
		statetest.PutSystemRows(t, writer, (&catalog.Table{Schema: schema}).EncodeRow())
		for index := 0; index < rowCount && err == nil; index++ {
			categories = append(categories, random.Int())
			mayHaveCategory(t, writer, schema, random.Int()) // Misses start the filter's build.
			_, err = writer.Put(testTableID, schema, statetest.NewWrite(schema, len(categories), categories[len(categories)-1], nil))
		}
		require.NoError(t, err)
		_, err = writer.Commit(nil)
		require.NoError(t, err)
		require.NoError(t, store.Sync())
	}
	path := fillStoredFilter(t, disk, insertRows)
	require.NoError(t, store.Close())

	store = openStoreWithDefaultCache(t, disk)
	excludedCount := 0
	for _, category := range categories {
		require.False(t, store.Snapshot().ExcludesUniqueKey(testTableID, &schema.Indexes[0], encodeCategory(schema, category)))
		if store.Snapshot().ExcludesUniqueKey(testTableID, &schema.Indexes[0], encodeCategory(schema, -category)) {
			excludedCount++
		}
	}
	key := encodeCategory(schema, categories[0])
	entry, lowerKey := slices.Concat(key, statetest.NewWrite(schema, 1, 0, nil).Key), encodeCategory(schema, categories[0]-1)
	for _, bounds := range [][2][]byte{{key, key}, {entry, entry}, {lowerKey, key}, {nil, nil}} {
		iterator := store.Snapshot().Scan(testTableID, state.Range{Index: schema.Indexes[0].ID, Lower: bounds[0], Upper: table.AppendPrefixEnd(slices.Clip(bounds[1]))})
		require.True(t, iterator.Next(), "bounds=%x", bounds)
		iterator.Close()
	}
	require.Greater(t, excludedCount, len(categories)*9/10)
	require.NoError(t, store.Close())
	requireScrubDetectsClearedFilter(t, disk, path)
}
