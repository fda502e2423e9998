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
	const maxBytes = 4*bodyBytes + bodyBytes/2
	store.RetainBatchesAbove(0, maxBytes)
	for range 6 {
		ledgertest.CommitBatch(t, store, nil, make([]byte, bodyBytes))
	}
	require.Equal(t, []proof.Height{3, 4, 5, 6}, listCachedHeights())
	store.RetainBatchesAbove(4, maxBytes)
	require.Equal(t, []proof.Height{5, 6}, listCachedHeights())
	store.RetainBatchesAbove(6, maxBytes)
	require.Equal(t, []proof.Height{6}, listCachedHeights())
}
