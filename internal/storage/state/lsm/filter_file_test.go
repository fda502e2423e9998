package lsm

import (
	"encoding/hex"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/durable/crashfs"
)

const (
	testFilterBytes = 8 << 20
	// Height h adds keys that are congruent to h modulo keyStride.
	keyStride, initialKeyCount, keysPerCommit = 64, 4 * minStoredWordCount, 3000
)

var (
	filteredSpace = Space{4}
	filterPath    = "index/filters/" + hex.EncodeToString(filteredSpace[:])
)

func commitKeys(t testing.TB, db *DB, height, keyCount uint64) {
	require.NoError(t, db.Commit(height, func(writer *Writer) {
		for number := range keyCount {
			writer.Set(filteredSpace, encodeKey(number*keyStride+height), nil)
		}
	}))
}

// storeFilter returns a database at height 2 whose filter is in a file.
func storeFilter(t testing.TB) (*DB, *crashfs.FS) {
	disk := crashfs.New()
	require.NoError(t, durable.MakeDirectory(disk, "index"))
	db := openDB(t, disk, "index", testFilterBytes)
	commitKeys(t, db, 1, initialKeyCount)
	require.NoError(t, db.buildFilter(filteredSpace, db.getFilterState(filteredSpace), 0))
	commitKeys(t, db, 2, keysPerCommit)
	return db, disk
}

// reopenAt also checks that no key of the heights up to height is hidden.
func reopenAt(t testing.TB, disk vfs.FS, height uint64, filterBytes int64) (db *DB, hasFilter bool) {
	db = openDB(t, disk, "index", filterBytes)
	require.NoError(t, db.LoadFilters(height))
	state := db.getFilterState(filteredSpace)
	for index := range height * keysPerCommit {
		if number := index/height*keyStride + index%height + 1; state.excludesKey(encodeKey(number), 0) {
			t.Fatalf("the filter at height=%d hides key=%d", height, number)
		}
	}
	return db, state.excludesKey(encodeKey(0), 0)
}

func TestStoredFilterSurvivesPowerLossAndRewrites(t *testing.T) {
	db, disk := storeFilter(t)
	for height := uint64(3); height < 10; height++ {
		before := disk.CrashClone(vfs.CrashCloneCfg{})
		commitKeys(t, db, height, keysPerCommit)
		_, hasFilter := reopenAt(t, disk.CrashClone(vfs.CrashCloneCfg{}), height, testFilterBytes)
		require.True(t, hasFilter)

		// A crash between the filter's write and the manifest leaves the file one commit ahead.
		content, err := durable.ReadFile(disk, filterPath)
		require.NoError(t, err)
		require.Less(t, len(content), 8*len(db.getFilterState(filteredSpace).complete.Load().words)*5/4)
		require.NoError(t, durable.WriteFile(before, filterPath, content))
		recovered, hasFilter := reopenAt(t, before, height-1, testFilterBytes)
		require.True(t, hasFilter)
		commitKeys(t, recovered, height, keysPerCommit+1)
		commitKeys(t, recovered, height+1, keysPerCommit)
		_, hasFilter = reopenAt(t, before.CrashClone(vfs.CrashCloneCfg{}), height+1, testFilterBytes)
		require.True(t, hasFilter)
	}
}

func TestOutdatedOrOversizedFilterIsDeleted(t *testing.T) {
	_, disk := storeFilter(t)
	for height, filterBytes := range map[uint64]int64{2: 1 << 10, 3: testFilterBytes} {
		copied := disk.CrashClone(vfs.CrashCloneCfg{})
		_, hasFilter := reopenAt(t, copied, height, filterBytes)
		require.False(t, hasFilter)
		names, err := copied.List("index/filters")
		require.NoError(t, err)
		require.Empty(t, names)
	}
}

func TestDroppedSpaceFreesItsFilter(t *testing.T) {
	db, disk := storeFilter(t)
	require.NoError(t, db.DropSpaces([]Space{filteredSpace}))
	commitKeys(t, db, 3, 1)
	require.Zero(t, db.filterWordCount)
	require.False(t, db.IsKnownAbsent(filteredSpace, encodeKey(3)))
	names, err := disk.List("index/filters")
	require.NoError(t, err)
	require.Empty(t, names)
}

func TestOldFilterAnswersWhileItsReplacementIsBuilt(t *testing.T) {
	db, _ := storeFilter(t)
	state := db.getFilterState(filteredSpace)
	require.NotNil(t, db.startFilter(state, 2*initialKeyCount, 0))
	commitKeys(t, db, 3, keysPerCommit)
	require.True(t, state.excludesKey(encodeKey(0), 0))
	require.False(t, state.excludesKey(encodeKey(3), 0))
	require.EqualValues(t, keysPerCommit, state.building.keyCount.Load())
}

func FuzzFilterFile(f *testing.F) {
	_, disk := storeFilter(f)
	for _, offset := range []uint{0, 40, 5000, 8*minStoredWordCount + 500} {
		f.Add(offset, byte(1))
	}
	f.Fuzz(func(t *testing.T, offset uint, difference byte) {
		copied := disk.CrashClone(vfs.CrashCloneCfg{})
		content, err := durable.ReadFile(copied, filterPath)
		require.NoError(t, err)
		content[offset%uint(len(content))] ^= difference
		require.NoError(t, durable.WriteFile(copied, filterPath, content))
		_, hasFilter := reopenAt(t, copied, 2, testFilterBytes)
		require.Equal(t, difference == 0, hasFilter)
	})
}
