package relay

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func TestOnlyTheLogCompressesBatches(t *testing.T) {
	network := newTestNetwork(t)
	log, sibling, subscriber := network.startServer("log1"), network.startServer("party1-replica1"), network.startServer("party1-replica2")
	var batches []*proof.Batch
	for index := range 48 {
		batches = append(batches, ledgertest.CommitBatch(t, log.store, nil, bytes.Repeat([]byte{byte(index)}, minCompressedBatchBytes)))
	}
	require.NoError(t, sibling.store.AppendCommitted(batches, log.store.Checkpoint()))
	emptyRoot, err := log.store.RootAt(0)
	require.NoError(t, err)
	for _, source := range []*testNode{log, sibling, log} {
		expectedKind := map[*testNode]byte{log: frameCompressedBatch, sibling: frameBatch}[source]
		conn, err := subscriber.endpoint.Dial(t.Context(), source.self, ServiceName)
		require.NoError(t, err)
		require.NoError(t, conn.Send(frameUnsubscribe, []byte("zstd")), "the first frame of an earlier release")
		require.NoError(t, conn.Send(frameSubscribe, logPrefix{root: emptyRoot}.encode()))
		for _, expected := range batches {
			kind, payload, err := conn.Receive(time.Minute)
			if kind == frameCommit {
				kind, payload, err = conn.Receive(time.Minute)
			}
			require.NoError(t, err)
			require.Equal(t, expectedKind, kind)
			actual, err := new(frameBuffers).decompressFrame(kind, payload)
			require.NoError(t, err)
			require.Equal(t, expected.Encoded, actual)
		}
		require.NoError(t, conn.Close())
	}
}

func TestStreamsThatLagBySecondsShareOneCompression(t *testing.T) {
	var compressor batchCompressor
	encodeFrame := func(height proof.Height) *byte {
		encoded := append((&proof.Header{Height: height}).Append(nil), make([]byte, minCompressedBatchBytes)...)
		kind, payload := compressor.encodeFrame(encoded)
		decoded, err := new(frameBuffers).decompressFrame(kind, payload)
		require.NoError(t, err)
		require.True(t, bytes.Equal(encoded, decoded))
		return &payload[0]
	}
	first := encodeFrame(1)
	for height := range proof.Height(compressedBatchCount) {
		encodeFrame(height + 1)
	}
	require.Same(t, first, encodeFrame(1))
	encodeFrame(compressedBatchCount + 1)
	require.NotSame(t, first, encodeFrame(1))
	require.Len(t, compressor.recent, compressedBatchCount)
}

func TestOversizedCompressedBatchIsRefused(t *testing.T) {
	store := ledgertest.OpenStore(t, prooftest.NewGenesis(1, 1, 1))
	encoded := ledgertest.BuildBatch(store, nil, make([]byte, maxCompressedBatchBytes)).Encoded
	_, err := new(frameBuffers).decompressFrame(compressBatch(getEncoder, encoded))
	require.ErrorIs(t, err, canon.ErrMalformed)
	_, err = new(frameBuffers).decompressFrame(new(batchCompressor).encodeFrame(encoded))
	require.NoError(t, err)
}

func FuzzDecodeCompressedBatch(f *testing.F) {
	store := ledgertest.OpenStore(f, prooftest.NewGenesis(1, 1, 1))
	_, compressed := compressBatch(getEncoder, ledgertest.BuildBatch(store, nil, make([]byte, 1000)).Encoded)
	f.Add(compressed)
	f.Fuzz(func(t *testing.T, payload []byte) {
		if encoded, err := new(frameBuffers).decompressFrame(frameCompressedBatch, payload); err == nil {
			require.LessOrEqual(t, len(encoded), maxCompressedBatchBytes)
		}
	})
}
