package lsm

import (
	"testing"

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
		for number := range uint64(10 * maxShortSeekSteps) { // These keep a merge from dropping the removed entries.
			writer.Set(filteredSpace, append([]byte{4}, encodeKey(number)...), nil)
		}
	}))
	for prefix := byte(1); prefix <= 3; prefix++ {
		found, err := db.HasPrefix(filteredSpace, []byte{prefix}, 1)
		require.NoError(t, err)
		require.Equal(t, prefix == 2, found)
		require.Equal(t, prefix == 3, db.HadLongSeek(filteredSpace))
		require.Equal(t, prefix == 1, db.IsPrefixKnownAbsent(filteredSpace, []byte{prefix}, 1))
	}
}
