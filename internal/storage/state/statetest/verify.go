package statetest

import (
	"bytes"
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/table"
)

// RequireStore compares store with the model at the store's height and at a sample of earlier ones.
func (model *Model) RequireStore(store *state.Store) {
	newest := store.Height()
	random := rand.New(rand.NewPCG(uint64(newest), 1))
	for _, height := range []proof.Height{newest, newest - min(newest, 1), proof.Height(random.Uint64N(uint64(newest) + 1))} {
		model.RequireHeight(store, height)
	}
}

// RequireHeight compares every kind of read at one height with the model.
func (model *Model) RequireHeight(store *state.Store, height proof.Height) {
	t := model.t
	snapshot, err := store.SnapshotAt(height)
	require.NoError(t, err)
	model.RequireSnapshot(snapshot)

	expectedTables := []proof.TableSummary{}
	for _, id := range slices.Sorted(maps.Keys(model.versions)) {
		if len(model.listVersions(id, height)) > 0 {
			expectedTables = append(expectedTables, model.requireTrees(store, id, height))
			model.requireSuccessors(store, snapshot, id)
		}
	}
	actualTables, err := store.ReadTables(height)
	require.NoError(t, err)
	require.Equal(t, expectedTables, actualTables, "height=%d", height)
	digest, err := store.ReadDigest(height)
	require.NoError(t, err)
	require.Equal(t, proof.ComputeStateDigest(expectedTables), digest, "height=%d", height)
	if height > 0 {
		result, err := store.ReadResult(height)
		require.NoError(t, err)
		require.Equal(t, model.outcomes[height], result.Outcomes)
		require.Equal(t, proof.ResultLeaf{Height: height, OutcomesRoot: proof.ComputeOutcomesRoot(result.Outcomes), StateDigest: digest}, result.ResultLeaf)
	}
}

// RequireSnapshot compares the lookups, scans, counts and schemas of a snapshot with the model.
func (model *Model) RequireSnapshot(snapshot *state.Snapshot) {
	t, height := model.t, snapshot.Height()
	random := rand.New(rand.NewPCG(uint64(height), uint64(model.Height())))
	for id := catalog.FirstUserTableID; id < catalog.FirstUserTableID+tableCount; id++ {
		schema := model.catalogs[height].GetSchema(id)
		require.Equal(t, schema, snapshot.Catalog().GetSchema(id))
		require.Equal(t, uint64(len(model.listVersions(id, height))), snapshot.VersionCount(id))
		if schema == nil {
			continue
		}
		existingRows := map[string]state.Row{}
		var expectedVersions []scannedRow
		for _, row := range model.listNewestRows(id, height) {
			expectedVersions = append(expectedVersions, scannedRow{row.Key, row})
			if row.Data != nil {
				existingRows[string(row.Key)] = row
			}
		}
		require.Equal(t, expectedVersions, model.collectRows(snapshot.ScanVersions(id, state.Range{})), "height=%d", height)
		require.Equal(t, uint64(len(existingRows)), snapshot.RowCount(id))
		model.requireVersionScan(random, snapshot, id, existingRows)
		for rowID := range keyCount {
			key := NewWrite(schema, rowID, 0, nil).Key
			actual, found, err := snapshot.Get(id, key)
			require.NoError(t, err)
			require.Equal(t, existingRows[string(key)], actual, "height=%d table=%d rowID=%d", height, id, rowID)
			require.Equal(t, actual.Data != nil, found)
		}
		for _, index := range schema.ListIndexes() {
			for _, bounds := range []state.Range{{Index: index.ID}, chooseRange(random, schema), chooseRange(random, schema)} {
				model.requireScan(schema, height, bounds, snapshot.Scan(id, bounds))
			}
		}
		model.requireRestartedScans(random, snapshot, schema)
	}
}

// requireVersionScan reads a table in two ranges of versions.
func (model *Model) requireVersionScan(random *rand.Rand, snapshot *state.Snapshot, id table.ID, rows map[string]state.Row) {
	scan, versionCount := snapshot.NewVersionScan(model.t.Context(), id, func(int) error { return nil }), snapshot.VersionCount(id)
	var expected, actual [][2][]byte
	for _, row := range slices.SortedFunc(maps.Values(rows), func(left, right state.Row) int { return cmp.Compare(left.Index, right.Index) }) {
		expected = append(expected, [2][]byte{row.Key, row.Data})
	}
	bounds := []uint64{0, random.Uint64N(versionCount + 1), versionCount + 1}
	for index := 0; index < 2 && versionCount > 0; index++ {
		require.NoError(model.t, scan.VisitRows(bounds[index], bounds[index+1], 1, func(key, row []byte) error {
			actual = append(actual, [2][]byte{key, row})
			return nil
		}))
	}
	require.Equal(model.t, expected, actual, "height=%d table=%d", snapshot.Height(), id)
}

// requireRestartedScans reads only the entries of several ranges of one index, with as few iterators as possible.
func (model *Model) requireRestartedScans(random *rand.Rand, snapshot *state.Snapshot, schema *table.Schema) {
	first := chooseRange(random, schema)
	entries := snapshot.Scan(schema.ID, first)
	defer func() { entries.Close() }()
	entries.Next()
	for range 3 {
		bounds := chooseRange(random, schema)
		bounds.Index, bounds.IsReverse = first.Index, first.IsReverse
		if bounds.Upper != nil && bytes.Compare(bounds.Lower, bounds.Upper) >= 0 {
			continue
		} else if isRestarted := entries.SetRange(bounds.Lower, bounds.Upper); !isRestarted {
			entries.Close()
			entries = snapshot.Scan(schema.ID, bounds)
		}
		for _, expected := range model.listScannedRows(schema, snapshot.Height(), bounds) {
			require.Equal(model.t, expected.entry, entries.NextEntry(), "height=%d table=%d bounds=%+v", snapshot.Height(), schema.ID, bounds)
		}
		require.Nil(model.t, entries.NextEntry())
		require.NoError(model.t, entries.Err())
	}
}

func chooseRange(random *rand.Rand, schema *table.Schema) state.Range {
	indexes := schema.ListIndexes()
	index := indexes[random.IntN(len(indexes))]
	chooseBound := func() []byte {
		value := random.IntN(keyCount)
		if index.ID != table.PrimaryIndex {
			value %= categoryCount
		}
		if random.IntN(3) == 0 {
			return nil
		}
		return schema.AppendIndexKeyValue(nil, index, 0, table.NewInt(int64(value)))
	}
	return state.Range{Index: index.ID, Lower: chooseBound(), Upper: chooseBound(), IsReverse: random.IntN(2) == 0}
}

type scannedRow struct {
	entry []byte
	row   state.Row
}

func (model *Model) collectRows(rows *state.Iterator) (scanned []scannedRow) {
	defer rows.Close()
	for rows.Next() {
		scanned = append(scanned, scannedRow{rows.Key(), rows.Row()})
	}
	require.NoError(model.t, rows.Err())
	return scanned
}

func (model *Model) requireScan(schema *table.Schema, height proof.Height, bounds state.Range, rows *state.Iterator) {
	expected := model.listScannedRows(schema, height, bounds)
	require.Equal(model.t, expected, model.collectRows(rows), "height=%d table=%d bounds=%+v", height, schema.ID, bounds)
}

func (model *Model) listScannedRows(schema *table.Schema, height proof.Height, bounds state.Range) (expected []scannedRow) {
	for _, row := range model.listNewestRows(schema.ID, height) {
		if row.Data == nil {
			continue
		}
		entry := row.Key
		if bounds.Index != table.PrimaryIndex {
			var err error
			entry, err = schema.AppendIndexEntry(nil, schema.GetIndex(bounds.Index), row.Key, row.Data)
			require.NoError(model.t, err)
		}
		if bytes.Compare(entry, bounds.Lower) >= 0 && (bounds.Upper == nil || bytes.Compare(entry, bounds.Upper) < 0) {
			expected = append(expected, scannedRow{entry, row})
		}
	}
	slices.SortFunc(expected, func(left, right scannedRow) int { return bytes.Compare(left.entry, right.entry) })
	if bounds.IsReverse {
		slices.Reverse(expected)
	}
	return expected
}

// requireTrees compares the nodes of a table's two trees with the model and returns their roots.
func (model *Model) requireTrees(store *state.Store, id table.ID, height proof.Height) proof.TableSummary {
	var versionTree, bitmapTree merkle.Tree
	for _, version := range model.listVersions(id, height) {
		versionTree.Append(proof.HashVersion(version.Append(nil)))
	}
	model.requireNodes(&versionTree, store.VersionTree(id))

	leaves := make([]proof.BitmapLeaf, proof.CountBitmapLeaves(versionTree.Size()))
	for _, row := range model.listNewestRows(id, height) {
		leaves[row.Index/proof.BitmapLeafBits].Set(row.Index)
	}
	bitmap, err := store.OpenBitmap(id, height)
	require.NoError(model.t, err)
	defer bitmap.Close()
	for index, expected := range leaves {
		actual, err := bitmap.ReadLeaf(uint64(index))
		require.NoError(model.t, err)
		require.Equal(model.t, expected, actual)
		bitmapTree.Append(expected.Hash())
	}
	model.requireNodes(&bitmapTree, bitmap)
	return proof.TableSummary{Table: id, VersionCount: versionTree.Size(), VersionRoot: versionTree.Root(), BitmapRoot: bitmapTree.Root()}
}

func (model *Model) requireNodes(expectedTree *merkle.Tree, actualTree merkle.NodeReader) {
	size := expectedTree.Size()
	for _, index := range []uint64{0, size / 3, size - 1} {
		expected, err := merkle.ProveInclusion(expectedTree, index, size)
		require.NoError(model.t, err)
		actual, err := merkle.ProveInclusion(actualTree, index, size)
		require.NoError(model.t, err)
		require.Equal(model.t, expected, actual)
	}
}

func (model *Model) requireSuccessors(store *state.Store, snapshot *state.Snapshot, id table.ID) {
	successors := map[proof.VersionIndex]proof.Version{}
	for _, version := range model.listVersions(id, store.Height()) {
		if version.HasPrevious {
			successors[version.Previous] = version
		}
	}
	for _, row := range model.listNewestRows(id, snapshot.Height()) {
		version, _, err := snapshot.GetVersion(id, row.Key)
		require.NoError(model.t, err)
		require.Equal(model.t, model.versions[id][row.Index], version.Version)
		successor, found, err := store.FindSuccessor(id, version)
		require.NoError(model.t, err)
		require.Equal(model.t, successors[row.Index], successor.Version)
		isLive, err := store.IsLive(id, row.Index)
		require.NoError(model.t, err)
		require.Equal(model.t, !found, isLive)
	}
}
