package hashindex_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/hashindex"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// newIndexerConfig returns the configuration for a ledger with one batch per body.
func newIndexerConfig(t *testing.T, disk vfs.FS, bodies ...string) hashindex.IndexerConfig {
	store := ledgertest.OpenStore(t, prooftest.NewGenesis(1, 1, 1))
	for _, body := range bodies {
		ledgertest.CommitBatch(t, store, nil, []byte(body))
	}
	return hashindex.IndexerConfig{FS: disk, Directory: "hashes", Ledger: store, OnDamage: func(error) {}}
}

func requireFirstTransactionIsFound(t *testing.T, config hashindex.IndexerConfig) {
	indexer, err := hashindex.OpenIndexer(config)
	require.NoError(t, err)
	batch, err := config.Ledger.ReadBatch(1)
	require.NoError(t, err)
	positions, _, err := indexer.FindCandidates(batch.TransactionHashes[0], config.Ledger.Height())
	require.NoError(t, errors.Join(err, indexer.Close()))
	require.Equal(t, []proof.Position{batch.Header.FirstPosition}, positions)
}

func TestIndexThatIsAheadOfItsLedgerIsRebuilt(t *testing.T) {
	disk := vfs.NewMem()
	requireFirstTransactionIsFound(t, newIndexerConfig(t, disk, "abandoned", "also abandoned"))
	requireFirstTransactionIsFound(t, newIndexerConfig(t, disk, "new"))
}

func TestDamagedIndexIsReportedAndRebuilt(t *testing.T) {
	for _, path := range []string{"hashes/tail", "hashes/runs", "hashes/manifest", "hashes/coverage"} {
		config, damageCount := newIndexerConfig(t, vfs.NewMem(), "body"), 0
		config.OnDamage = func(error) { damageCount++ }
		requireFirstTransactionIsFound(t, config)
		content, err := durable.ReadFile(config.FS, path)
		require.NoError(t, err)
		if path == "hashes/tail" {
			content[len(content)-1] ^= 1 // Only a lookup reads this entry.
		} else {
			content[0] ^= 1
		}
		require.NoError(t, durable.WriteFile(config.FS, path, content))
		requireFirstTransactionIsFound(t, config)
		require.Equal(t, 1, damageCount, path)
	}
}

func TestFailedRunIsNeverSynced(t *testing.T) {
	var failsNextWrite atomic.Bool
	index, err := hashindex.Open(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Path == "hashes/runs" && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && failsNextWrite.Swap(false) {
			return errorfs.ErrInjected
		}
		return nil
	})), "hashes", 16)
	require.NoError(t, err)
	defer index.Close()
	for failsNextWrite.Store(true); err == nil; {
		err = index.AddBatch(newBatch(index.Height() + 1))
	}
	require.ErrorIs(t, index.Sync(), errorfs.ErrInjected)
}

// A verifier of format version 2 indexes only its own party, and refuses bytes after the hash.
func TestPrunedCandidatesComeOnlyFromAnIndexOfAllParties(t *testing.T) {
	genesis := prooftest.NewGenesis(1, 1, 1)
	complete := ledgertest.OpenStore(t, genesis)
	pruned, err := ledger.Open(ledger.Options{
		FS: vfs.NewMem(), Directory: "/ledger", Genesis: genesis, SegmentBytes: 16 << 10, IsPrunable: true, History: complete.ServeHistory,
	})
	require.NoError(t, err)
	defer pruned.Close()
	var batches []*proof.Batch
	for index := range 300 {
		body := fmt.Appendf(nil, "%0200d", index)
		batches = append(batches, ledgertest.CommitBatch(t, complete, nil, body))
		ledgertest.CommitBatch(t, pruned, nil, body)
	}
	require.NoError(t, errors.Join(pruned.SyncRepairs(), pruned.Prune(pruned.Height())))
	require.NotZero(t, pruned.PrunedHeight())
	openIndexer := func(store *ledger.Store, history readthrough.Source) *hashindex.Indexer {
		indexer, err := hashindex.OpenIndexer(hashindex.IndexerConfig{FS: vfs.NewMem(), Directory: "hashes", Ledger: store, History: history})
		require.NoError(t, err)
		return indexer
	}
	positions, err := openIndexer(pruned, openIndexer(complete, nil).ServeHistory).FetchPrunedCandidates(batches[0].TransactionHashes[0])
	require.NoError(t, err)
	require.Equal(t, []proof.Position{batches[0].Header.FirstPosition}, positions)

	_, err = openIndexer(pruned, func(encodedRequest []byte) ([]byte, error) {
		request := canon.NewReader(encodedRequest)
		_, err := readthrough.ReadHeader(&request, complete.RootAt)
		proof.ReadHash(&request)
		return nil, errors.Join(err, request.Finish())
	}).FetchPrunedCandidates(batches[0].TransactionHashes[0])
	require.ErrorIs(t, err, readthrough.ErrUnavailable)
}
