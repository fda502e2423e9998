package relay

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func TestHeartbeatNeedsNoPrunedHistory(t *testing.T) {
	requestCount, genesis := 0, prooftest.NewGenesis(1, 3, 1)
	prooftest.SetFormatVersion(genesis, 3) // Its heartbeats need no signatures.
	store, err := ledger.Open(ledger.Options{
		FS: vfs.NewMem(), Directory: "/ledger", Genesis: genesis, SegmentBytes: 16 << 10, CacheBytes: 1, IsPrunable: true,
		History: func([]byte) ([]byte, error) {
			requestCount++
			return nil, errors.New("connection refused")
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	var heads []proof.LogHead
	for range 1500 {
		ledgertest.CommitBatch(t, store, nil, []byte("transaction"))
		heads = append(heads, store.Checkpoint().LogHead)
	}
	require.NoError(t, errors.Join(store.SyncRepairs(), store.Prune(1400)))
	require.Positive(t, store.PrunedHeight())

	var matchedHeads []proof.LogHead
	tracker := freshnessTracker{store: store, onMatch: func(matched Confirmation) { matchedHeads = append(matchedHeads, matched.LogHead) }}
	for _, head := range heads {
		tracker.addConfirmation(Confirmation{LogHead: head, ConfirmedAt: time.Unix(int64(head.Height), 0)})
	}
	require.Zero(t, requestCount)
	require.Equal(t, heads[store.PrunedHeight()-1:], matchedHeads)
}
