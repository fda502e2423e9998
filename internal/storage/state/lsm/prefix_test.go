package lsm

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestOnlySeekOverManyRemovedEntriesIsLong(t *testing.T) {
	db := openDB(t, vfs.NewMem(), "index", testFilterBytes)
	require.NoError(t, db.Commit(1, func(writer *Writer) {
		writer.Set(filteredSpace, []byte{2, 0}, nil)
		for number := range uint64(2 * maxShortSeekSteps) {
			writer.Delete(filteredSpace, append([]byte{3}, encodeKey(number)...))
		}
		for number := range uint64(100 * maxShortSeekSteps) { // These keep Pebble from compacting the file for its tombstones.
			writer.Set(filteredSpace, append([]byte{4}, encodeKey(number)...), nil)
		}
	}))
	for prefix := byte(1); prefix <= 3; prefix++ {
		found, err := db.HasPrefix(filteredSpace, []byte{prefix}, 1)
		require.NoError(t, err)
		require.Equal(t, prefix == 2, found)
		require.Equal(t, prefix == 3, db.HadLongSeek(filteredSpace))
		require.Equal(t, !found, db.IsPrefixKnownAbsent(filteredSpace, []byte{prefix}, 1))
	}
}

func TestLookupAfterBulkDeletePassesNoTombstones(t *testing.T) {
	db := openDB(t, vfs.NewMem(), "index", 0)
	require.NoError(t, db.Commit(1, func(writer *Writer) {
		for number := range uint64(20 * minBulkDeleteCount) {
			if number < minBulkDeleteCount {
				writer.Delete(filteredSpace, encodeKey(number))
			} else {
				writer.Set(filteredSpace, encodeKey(number), nil)
			}
		}
	}))
	// Lookups reuse this iterator, which keeps seeing the tombstones after a compaction.
	iterator, err := db.NewIterator(filteredSpace)
	require.NoError(t, err)
	iterator.Close()
	for _, number := range []uint64{1, minBulkDeleteCount} {
		_, found, err := db.AppendValue(nil, filteredSpace, encodeKey(number))
		require.NoError(t, err)
		require.Equal(t, number == minBulkDeleteCount, found)
	}
	statistics := iterator.pebble.Stats()
	require.Positive(t, statistics.ForwardSeekCount[pebble.InterfaceCall])
	require.Less(t, statistics.ForwardStepCount[pebble.InternalIterCall], maxShortSeekSteps)
}
