package ledger_test

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// BenchmarkAppendCommitted appends batches of 50 transactions of 300 bytes to a store on disk.
func BenchmarkAppendCommitted(b *testing.B) {
	store, err := ledger.Open(ledger.Options{FS: vfs.Default, Directory: b.TempDir(), Genesis: prooftest.NewGenesis(1, 1, 1)})
	require.NoError(b, err)
	batch := *ledgertest.BuildBatch(store, nil, slices.Repeat([][]byte{make([]byte, 300)}, 50)...)
	b.SetBytes(int64(len(batch.Encoded)))
	b.ReportAllocs()
	for b.Loop() {
		require.NoError(b, store.AppendCommitted([]*proof.Batch{new(batch)}, nil))
		// Only the decoded header advances, which keeps the cost of building batches out of the result.
		header := &batch.Header
		header.PreviousHash = header.Hash()
		header.Height, header.FirstPosition = header.Height+1, header.NextPosition()
	}
	require.NoError(b, store.Close())
}
