package lsm

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
)

func TestOnlySeekOverManyRemovedEntriesIsLong(t *testing.T) {
	db := openDB(t, vfs.NewMem(), "index", testFilterBytes)
	require.NoError(t, db.Commit(1, func(writer *Writer) {
		writer.Set(filteredSpace, []byte{2, 0}, nil)
		for number := range uint64(2 * maxShortSeekSteps) {
			writer.Delete(filteredSpace, append([]byte{3}, encodeKey(number)...))
		}
		for number := range uint64(10 * maxShortSeekSteps) { // These keep a merge from dropping the removed entries.
			writer.Set(filteredSpace, append([]byte{4}, encodeKey(number)...), nil)
		}
	}))
	for prefix := byte(1); prefix <= 3; prefix++ {
		found, err := db.HasPrefix(filteredSpace, []byte{prefix}, 1, nil)
		require.NoError(t, err)
		require.Equal(t, prefix == 2, found)
		require.Equal(t, prefix == 3, db.HadLongSeek(filteredSpace))
		require.Equal(t, prefix == 1, db.IsPrefixKnownAbsent(filteredSpace, []byte{prefix}, 1))
	}
}

func TestLookupAmongRemovedEntriesPassesNone(t *testing.T) {
	const removedCount, maxReadCount = 20_000, 8
	var readCount atomic.Int64
	db := openDB(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			readCount.Add(1)
		}
		return nil
	})), "index", 0)
	require.NoError(t, db.Commit(1, func(writer *Writer) {
		for number := range uint64(5 * removedCount) {
			writer.Put(filteredSpace, &sortedrun.Entry{Key: encodeKey(2 * number), IsRemoved: number < removedCount})
		}
	}))
	for _, number := range []uint64{1, 2, 2 * removedCount} { // An absent, a removed and a present key.
		_, _, found, err := db.Get(filteredSpace, encodeKey(number))
		require.NoError(t, err)
		require.Equal(t, number == 2*removedCount, found)
	}
	require.EqualValues(t, removedCount, db.getSpace(filteredSpace).runs[0].RemovedCount)
	require.Positive(t, readCount.Load())
	require.LessOrEqual(t, readCount.Load(), int64(maxReadCount))
}
