package verifierclient

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func TestOnlyTheConnectionReadsPrunedHistoryForAStatement(t *testing.T) {
	requestCount := 0
	store, err := ledger.Open(ledger.Options{
		FS: vfs.NewMem(), Directory: "/ledger", Genesis: prooftest.NewGenesis(1, 3, 1), SegmentBytes: 16 << 10, CacheBytes: 1, IsPrunable: true,
		History: func([]byte) ([]byte, error) {
			requestCount++
			return nil, errors.New("connection refused")
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	for range 1500 {
		ledgertest.CommitBatch(t, store, nil, []byte("transaction"))
	}
	require.NoError(t, errors.Join(store.SyncRepairs(), store.Prune(1400)))

	client, statement := New(Config{Ledger: store}), &proof.QuorumStatement{Statement: proof.Statement{FirstHeight: 1, LastHeight: 5}}
	client.unchecked = append(client.unchecked, statement)
	require.Nil(t, client.GetQuorumStatement())
	require.Zero(t, requestCount)
	client.acceptPrunedStatement(statement)
	require.Positive(t, requestCount)
	require.Nil(t, client.GetQuorumStatement(), "the statement's root is unverified")
}
