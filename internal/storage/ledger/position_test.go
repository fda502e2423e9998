package ledger_test

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
)

// The headers claim transactions that the batches lack. A search by position reads only the index.
func TestPositionsBeyond32BitsAreFound(t *testing.T) {
	store := openStore(t, newOptions(vfs.NewMem()))
	for range 4 {
		batch := proof.NewBatch(store.Membership().Latest(), new(store.LastHeader()), 1, 1, nil, nil)
		batch.Header.TransactionCount = math.MaxUint32
		require.NoError(t, store.Append(batch))
	}
	for position, expected := range map[proof.Position]proof.Height{1<<32 - 1: 1, 1 << 32: 2, 1<<33 - 2: 2, 1<<33 - 1: 3, 3 << 32: 4} {
		actual, err := store.FindHeightByPosition(position)
		require.NoError(t, err)
		require.Equal(t, expected, actual, "position=%d", position)
	}
}
