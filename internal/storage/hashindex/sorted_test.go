package hashindex_test

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/hashindex"
	"github.com/vinterhall/vinterdb/proof"
)

func TestTransactionsAreListedInOrderAndThenDiscarded(t *testing.T) {
	const batchCount, runLength = 50, 4
	var bodies []string
	for index := range batchCount {
		bodies = append(bodies, fmt.Sprint(index%40))
	}
	config := newIndexerConfig(t, vfs.NewMem(), bodies...)
	index, err := hashindex.Open(config.FS, config.Directory, runLength)
	require.NoError(t, err)
	require.NoError(t, errors.Join(index.Sync(), index.Close()))
	indexer, err := hashindex.OpenIndexer(config)
	require.NoError(t, err)
	requireListed := func(afterHeight, lastHeight proof.Height) {
		var expected, actual [][2]uint64
		for height := afterHeight + 1; height <= lastHeight; height++ {
			batch, err := config.Ledger.ReadBatch(height)
			require.NoError(t, err)
			expected = append(expected, [2]uint64{binary.BigEndian.Uint64(batch.TransactionHashes[0][:]), uint64(batch.Header.FirstPosition)})
		}
		slices.SortFunc(expected, func(left, right [2]uint64) int {
			return cmp.Or(cmp.Compare(left[0], right[0]), cmp.Compare(left[1], right[1]))
		})
		require.NoError(t, indexer.ListTransactions(t.Context(), afterHeight, lastHeight, func(hashPrefix uint64, position proof.Position) bool {
			actual = append(actual, [2]uint64{hashPrefix, uint64(position)})
			return true
		}))
		require.Equal(t, expected, actual)
	}
	requireListed(0, batchCount)
	for _, heights := range [][2]proof.Height{{0, 3}, {3, 16}, {16, 33}, {33, batchCount}} {
		requireListed(heights[0], heights[1])
		require.NoError(t, indexer.DiscardArchived(heights[1]))
	}
	first, err := config.Ledger.ReadBatch(20)
	require.NoError(t, err)
	positions, _, err := indexer.FindCandidates(first.TransactionHashes[0], batchCount)
	require.NoError(t, errors.Join(err, indexer.Close()))
	require.Empty(t, positions)

	// A rebuilt state has no base runs, and needs the hashes again.
	indexer, err = hashindex.OpenIndexer(config)
	require.NoError(t, err)
	requireListed(0, 25)
	require.NoError(t, indexer.Close())
}
