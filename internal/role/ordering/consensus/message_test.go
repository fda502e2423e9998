package consensus

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func encodeMessage(message Message) (byte, []byte) {
	kind, parts := message.Encode()
	return kind, bytes.Join(parts, nil)
}

func FuzzDecodeMessage(f *testing.F) {
	genesis := prooftest.NewGenesis(1, 1, 3)
	store := ledgertest.OpenStore(f, genesis)
	batches := batchList{encodedBatches: [][]byte{ledgertest.CommitBatch(f, store, nil, []byte("body")).Encoded}}
	for _, message := range []Message{
		&RaftMessage{Type: raftpb.MsgApp, Term: 2, epoch: 1, checkpoint: store.Checkpoint(), batchList: batches},
		&RaftMessage{Type: raftpb.MsgAppResp, Term: 1, Index: 1, epoch: 1, signatures: []headSignature{{1, proof.Signature{1}}}},
		&RaftMessage{Type: raftpb.MsgPreVote, Term: 2, epoch: 1, unconfirmedTime: testStartTime},
		clockSample{testStartTime, 1, 2, 3},
		&signatureShare{1, 2, 3, []headSignature{{4, proof.Signature{5}}}},
		query{1, 2, true},
		&report{query{1, 2, true}, 3, 1, 4, EntryID{4, 6}, 5, EntryID{4, 7}, genesis.LogNodes},
		fetchRequest{1, EntryID{2, 3}},
		&fetchResponse{store.Checkpoint(), batches},
	} {
		kind, payload := encodeMessage(message)
		decoded, err := DecodeMessage(kind, payload)
		require.NoError(f, err)
		_, actual := encodeMessage(decoded)
		require.Equal(f, payload, actual)
		f.Add(kind, payload)
	}
	f.Fuzz(func(t *testing.T, kind byte, payload []byte) {
		expected, err := DecodeMessage(kind, payload)
		if err != nil {
			return
		}
		actual, err := DecodeMessage(encodeMessage(expected))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}
