package lsm

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/pacing"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/state/baserun"
	"github.com/vinterhall/vinterdb/proof/keyrun"
)

// openWithBaseRuns returns an empty DB, and a function that replaces the local runs of a base of filteredSpace with a base run.
func openWithBaseRuns(t *testing.T) (_ *DB, moveToBaseRun func(base uint64)) {
	disk := vfs.NewMem()
	objects, err := archive.New(archive.Options{FS: disk, Directory: "archive"})
	require.NoError(t, err)
	t.Cleanup(objects.Close)
	storage, options := baserun.NewStorage(baserun.Options{FS: disk, Directory: "runs", Archive: objects}), buildOptions(disk, "index")
	t.Cleanup(func() { storage.Close() })
	options.FilterBytes, options.MovesToBase, options.SeparatesBases = testFilterBytes, func(Space) bool { return true }, true
	db, err := Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { db.Close() })

	var runs []*baserun.Run
	return db, func(base uint64) {
		content, err := db.OpenBase(base)
		require.NoError(t, err)
		defer content.Close()
		run, err := storage.Write(t.Context(), keyrun.Span{FirstBase: base, LastBase: base}, 1, &pacing.Pacer{CanPause: db.canPause}, func(writer *baserun.Writer) error {
			return writer.WriteSection(keyrun.BaseSectionID{}, baserun.WholeKeys, new(content.NewMerger(filteredSpace)).Next)
		})
		require.NoError(t, err)
		runs = append(runs, run)
		indexes := map[Space]*baserun.Index{filteredSpace: baserun.ListIndexes(runs)[keyrun.BaseSectionID{}]}
		require.NoError(t, db.LoadBaseFilters(t.Context(), indexes))
		db.SetBase(t.Context(), indexes)
		require.NoError(t, db.DropBases(base+1))
	}
}

func TestLocalFilterHidesNoRemovalOfAKeyInABaseRun(t *testing.T) {
	db, moveToBaseRun := openWithBaseRuns(t)
	commitKeys(t, db, 1, 3)
	db.SetCurrentBase(1)
	commitKeys(t, db, 2, 3)
	moveToBaseRun(0)
	removeKey := func(height, number uint64) {
		require.NoError(t, db.Commit(height, func(writer *Writer) { writer.Delete(filteredSpace, encodeKey(number*keyStride+1)) }))
	}
	removeKey(3, 0)
	require.NoError(t, db.buildFilter(filteredSpace, db.getFilterState(filteredSpace), 0))
	removeKey(4, 1)
	for number, expected := range []bool{false, false, true} {
		_, actual, err := db.GetVersion(filteredSpace, encodeKey(uint64(number)*keyStride+1))
		require.NoError(t, err)
		assert.Equal(t, expected, actual, "number=%d", number)
	}
}

func TestCoveringFilterHidesNoKeyThatMovesToABaseRun(t *testing.T) {
	const keyCount, baseCount = 20_000, 8
	db, moveToBaseRun := openWithBaseRuns(t)
	state, wordCounts := db.getFilterState(filteredSpace), map[int]bool{}
	for base := range uint64(baseCount) {
		db.SetCurrentBase(base)
		commitKeys(t, db, base+1, keyCount) // A build that the last lookups have started may be running.
		if db.background.Wait(); base == 0 {
			require.NoError(t, db.buildFilter(filteredSpace, state, 0))
			continue
		}
		moveToBaseRun(base - 1)
		for number := range (base + 1) * keyCount {
			key := encodeKey(number/(base+1)*keyStride + number%(base+1) + 1)
			require.False(t, db.IsKnownAbsent(filteredSpace, key), "base=%d number=%d", base, number)
		}
		filter, passedCount := state.covering.complete.Load(), 0
		for number := range uint64(keyCount) {
			if key := encodeKey(number * keyStride); db.IsKnownAbsent(filteredSpace, key) && !filter.excludesKey(key, 0) {
				passedCount++
			}
		}
		if base > 1 {
			require.Less(t, passedCount, keyCount/20)
			wordCounts[len(filter.words)] = true
		}
		state.covering.lookupCount.Add(missesBeforeFilter)
		db.getBaseSpace(filteredSpace).excludesFromBase(findPassingKey(filter), 0)
	}
	db.background.Wait()
	require.Greater(t, len(wordCounts), 1, "the filter grows")
	require.NoError(t, db.DropSpaces([]Space{filteredSpace}))
	require.Zero(t, db.filterWordCount)
}

// findPassingKey returns an absent key that filter does not rule out.
func findPassingKey(filter *keyFilter) []byte {
	for number := uint64(0); ; number++ {
		if key := encodeKey(number*keyStride + keyStride/2); !filter.excludesKey(key, 0) {
			return key
		}
	}
}
