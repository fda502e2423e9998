package lsm

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
)

func buildOptions(fileSystem vfs.FS, directory string) Options {
	return Options{
		Directory: directory, FS: fileSystem, CacheBytes: 96 << 20, Logger: slog.New(slog.DiscardHandler),
		OnFailure: func(error) {}, HasPointLookups: func(space Space) bool { return space[0] <= 1 },
	}
}

func openDB(t testing.TB, fileSystem vfs.FS, directory string, filterBytes int64) *DB {
	options := buildOptions(fileSystem, directory)
	options.FilterBytes, options.OnFailure = filterBytes, func(err error) { t.Error(err) }
	db, err := Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	return db
}

func encodeKey(number uint64) []byte { return binary.BigEndian.AppendUint64(nil, number) }

// The lookups between two commits exhaust the gap cache and start filter builds, which run during
// the following lookups and commits.
func TestGapsAndFiltersNeverHideAKey(t *testing.T) {
	const keyRange = 400_000
	random, db := rand.New(rand.NewPCG(1, 2)), openDB(t, vfs.NewMem(), "index", 1<<20)
	space, nextSpace := Space{0: 1, 15: 0xff}, Space{0: 1, 14: 1}
	exists := make([]bool, keyRange+20)
	for height := range uint64(20) {
		changes := map[uint64]bool{}
		for range 4000 {
			changes[random.Uint64N(keyRange)] = random.IntN(5) > 0
		}
		changedNumbers := slices.Sorted(maps.Keys(changes))
		require.NoError(t, db.Commit(height+1, func(writer *Writer) {
			for _, number := range changedNumbers {
				exists[number] = changes[number]
				if exists[number] {
					writer.Set(space, encodeKey(number), encodeKey(number))
				} else {
					writer.Delete(space, encodeKey(number))
				}
			}
			writer.Set(nextSpace, nil, nil)
		}))
		for range 200 {
			lower := random.Uint64N(keyRange)
			requireRange(t, db, space, exists, lower, lower+random.Uint64N(20))
		}
		for _, changed := range changedNumbers {
			for _, number := range []uint64{random.Uint64N(keyRange), changed, keyRange} {
				_, value, found, err := db.Get(space, encodeKey(number))
				require.True(t, err == nil && found == exists[number] && found == bytes.Equal(value, encodeKey(number)), "number=%d", number)
				require.False(t, found && db.IsKnownAbsent(space, encodeKey(number)))
			}
		}
	}
	db.background.Wait()
	require.Greater(t, len(db.getFilterState(space).complete.Load().words), missesBeforeFilter*filterBitsPerKey/64)
}

func requireRange(t *testing.T, db *DB, space Space, exists []bool, lower, upper uint64) {
	var expected, actual []uint64
	for number := lower; number < upper; number++ {
		if exists[number] {
			expected = append(expected, number)
		}
	}
	iterator, err := db.Scan(space, sortedrun.Selection{Lower: encodeKey(lower), Upper: encodeKey(upper)}, nil)
	require.NoError(t, err)
	if iterator != nil {
		defer iterator.Close()
		for entry := iterator.Next(); entry != nil; entry = iterator.Next() {
			actual = append(actual, binary.BigEndian.Uint64(entry.Key))
		}
	}
	require.Equal(t, expected, actual)
}

func TestGapOfAnEarlierCommitIsNotTakenForThePreviousOne(t *testing.T) {
	db, space := openDB(t, vfs.NewMem(), "index", 0), Space{1}
	commitKey := func(space Space, number uint64) {
		require.NoError(t, db.Commit(0, func(writer *Writer) { writer.Set(space, encodeKey(number), nil) }))
	}
	commitKey(space, 1)
	_, _, _, err := db.Get(space, encodeKey(2))
	require.NoError(t, err)
	commitKey(Space{2}, 3)
	require.True(t, db.IsKnownEmpty(space, encodeKey(2), nil))
	commitKey(space, 3)
	require.False(t, db.IsKnownEmpty(space, encodeKey(2), nil))
	require.True(t, db.WasKnownEmpty(space, encodeKey(2), nil))
	commitKey(Space{2}, 4)
	require.False(t, db.WasKnownEmpty(space, encodeKey(2), nil))
}
