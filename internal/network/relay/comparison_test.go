package relay

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
)

// prunedReplica has pruned most of the batches of archive. Its history requests wait until resume is closed.
type prunedReplica struct {
	*testNode
	archive      *ledger.Store
	batches      []*proof.Batch
	requestCount atomic.Int64
	resume       chan struct{}
}

func (network *testNetwork) startPrunedReplica() *prunedReplica {
	t := network.t
	replica := &prunedReplica{archive: ledgertest.OpenStore(t, network.genesis), resume: make(chan struct{})}
	store, err := ledger.Open(ledger.Options{
		FS: vfs.NewMem(), Directory: "/ledger", Genesis: network.genesis, SegmentBytes: 16 << 10, CacheBytes: 1, IsPrunable: true,
		History: func(request []byte) ([]byte, error) {
			replica.requestCount.Add(1)
			select {
			case <-replica.resume:
				return replica.archive.ServeHistory(request)
			case <-t.Context().Done():
				return nil, t.Context().Err()
			}
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	for range 1500 {
		batch := ledgertest.CommitBatch(t, store, nil, []byte("transaction"))
		replica.batches = append(replica.batches, batch)
	}
	require.NoError(t, errors.Join(replica.archive.AppendCommitted(replica.batches, store.Checkpoint()), store.SyncRepairs(), store.Prune(1400)))
	replica.testNode = network.startServerWithStore("party1-replica1", store).startSubscriber()
	return replica
}

func TestSourceThatWasAtAPrunedHeightIsFollowedWithoutTheVerifier(t *testing.T) {
	network := newTestNetwork(t)
	replica, source := network.startPrunedReplica(), network.startServer("log1")
	ledgertest.CommitBatch(t, source.store, nil, []byte("transaction"))
	waitUntil(t, "the node requests the pruned root", func() bool { return replica.requestCount.Load() > 0 })

	require.NoError(t, source.store.AppendCommitted(replica.batches[1:], replica.archive.Checkpoint()))
	ledgertest.CommitBatch(t, source.store, nil, []byte("new"))
	source.startHeartbeats()
	waitUntil(t, "the node follows the source", func() bool { return replica.isCurrentWith(source) })
}

func TestForkAtAPrunedHeightYieldsEvidence(t *testing.T) {
	network := newTestNetwork(t)
	replica := network.startPrunedReplica()
	close(replica.resume)
	ledgertest.CommitBatch(t, network.startServer("log1").store, nil, []byte("fork"))
	waitUntil(t, "the node reports the fork", func() bool { return replica.evidence.Load() != nil })
	require.EqualValues(t, 1, replica.evidence.Load().Fork.Height)
}
