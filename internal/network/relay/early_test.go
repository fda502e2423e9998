package relay

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
)

func TestEarlyBatchEntersTheLedgerOnlyUnderACheckpoint(t *testing.T) {
	network := newTestNetwork(t)
	log, node := network.startServer("log1"), network.startServer("party1-replica1")
	ledgertest.CommitBatch(t, log.store, nil)
	log.startHeartbeats()
	received := make(chan *proof.Batch, 10)
	node.config.OnEarlyBatch = func(batch *proof.Batch) { received <- batch }
	node.startSubscriber()
	<-received
	waitUntil(t, "the stream is current", func() bool { return node.isCurrentWith(log) })
	appendBatch := func(text string) *proof.Batch {
		batch := ledgertest.BuildBatch(log.store, nil, bytes.Repeat([]byte(text), minCompressedBatchBytes))
		require.NoError(t, log.store.Append(batch))
		return batch
	}
	requireCheckpoint := func(expected *proof.Batch) *proof.Batch {
		require.NoError(t, log.store.SetCheckpoint(ledgertest.SignCheckpoint(t, log.store, expected.Header.Height)))
		waitUntil(t, "the checkpoint arrives", func() bool { return node.isCurrentWith(log) })
		actual, err := node.store.ReadBatch(node.store.Height())
		require.NoError(t, err)
		require.Equal(t, expected.Header, actual.Header)
		return actual
	}

	kept, replaced := appendBatch("kept"), appendBatch("replaced")
	early := <-received
	require.Equal(t, replaced.Header, (<-received).Header)
	require.EqualValues(t, 1, node.ReceivedHeight())
	require.Same(t, early, requireCheckpoint(kept))

	require.NoError(t, log.store.TruncateAfter(kept.Header.Height))
	requireCheckpoint(appendBatch("replacement"))
	require.Nil(t, node.evidence.Load())
}

func TestPendingBatchesAreBounded(t *testing.T) {
	var pending pendingBatches
	addBatch := func(height proof.Height) error {
		return pending.addBatch(&proof.Batch{Header: proof.Header{Height: height}, Encoded: make([]byte, maxGroupBytes/2)})
	}
	for _, height := range []proof.Height{7, 8, 8, 7, 8} {
		require.NoError(t, addBatch(height))
	}
	require.ErrorContains(t, addBatch(9), "no commit frame after 2 batches")
}
