package ledger_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
)

func TestUnreadBatchesStayDecodedWithinTheirLimit(t *testing.T) {
	const bodyBytes = 10_000
	store := openStore(t, newOptions(vfs.NewMem()))
	listCachedHeights := func() (heights []proof.Height) {
		for height := proof.Height(1); height <= store.Height(); height++ {
			if store.FindCachedBatch(height) != nil {
				heights = append(heights, height)
			}
		}
		return heights
	}
	appendBatches := func(count int) {
		for range count {
			ledgertest.CommitBatch(t, store, nil, make([]byte, bodyBytes))
		}
	}
	const maxBytes = 3*bodyBytes + bodyBytes/2
	store.RetainBatchesAbove(0, maxBytes)
	appendBatches(6)
	require.Equal(t, []proof.Height{1, 2, 3, 6}, listCachedHeights())
	store.RetainBatchesAbove(2, maxBytes)
	appendBatches(3)
	require.Equal(t, []proof.Height{3, 6, 7, 9}, listCachedHeights())
	store.EvictCachedBatches(6)
	require.Equal(t, []proof.Height{7, 9}, listCachedHeights())
	store.RetainBatchesAbove(9, maxBytes)
	appendBatches(1)
	require.Equal(t, []proof.Height{10}, listCachedHeights())
}
