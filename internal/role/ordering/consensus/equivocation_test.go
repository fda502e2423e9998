package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// buildChain returns batches from height 1 with the given terms.
func (node *testNode) buildChain(timestamp proof.Timestamp, terms ...uint64) (list batchList) {
	var previous *proof.Header
	for _, term := range terms {
		batch := proof.NewBatch(node.getMembership(), previous, term, timestamp, nil, nil)
		list.batches, previous = append(list.batches, batch), &batch.Header
	}
	return list
}

// appendChain sends list as the leader of term and returns the signatures in the replies.
func (node *testNode) appendChain(term uint64, list batchList) (signatures []headSignature) {
	node.sent = nil
	node.receive(2, RaftMessage{Type: raftpb.MsgApp, Term: term, batchList: list})
	for _, message := range node.sent {
		signatures = append(signatures, message.signatures...)
	}
	return signatures
}

func TestFollowerSignsOneChainPerTerm(t *testing.T) {
	for name, test := range map[string]struct {
		firstTerms, secondTerms []uint64
		isAccepted              bool
	}{
		"replaces a batch of its own term":     {[]uint64{3}, []uint64{2, 3}, false},
		"replaces a batch before its own term": {[]uint64{1, 3}, []uint64{2, 2, 3}, false},
		"reuses a term and height":             {[]uint64{3}, []uint64{3, 3}, false},
		"reuses an earlier term and height":    {[]uint64{3}, []uint64{3, 4}, false},
		"replaces an earlier leader's batch":   {[]uint64{3}, []uint64{2, 4}, true},
	} {
		t.Run(name, func(t *testing.T) {
			node := startNode(t, prooftest.NewGenesis(3, 1, 3))
			first, second := node.buildChain(testStartTime, test.firstTerms...), node.buildChain(testStartTime.Add(time.Millisecond), test.secondTerms...)
			require.Len(t, node.appendChain(3, first), 1)
			require.Len(t, node.appendChain(3, first), 1, "a retransmission is acknowledged")
			signatures := node.appendChain(test.secondTerms[len(test.secondTerms)-1], second)
			require.Equal(t, test.isAccepted, len(signatures) > 0)
			require.Equal(t, test.isAccepted, readHeader(node.log, 1) == second.batches[0].Header)
		})
	}
}

func TestRecoveringNodeSignsNoSecondChainInATerm(t *testing.T) {
	node := startNode(t, prooftest.NewGenesis(3, 1, 3))
	require.Len(t, node.appendChain(3, node.buildChain(testStartTime, 3)), 1)
	config := node.config
	config.HighWaterMark, config.HardState = nil, node.hardState
	var err error
	node.Node, err = New(config)
	require.NoError(t, err)

	second := node.buildChain(testStartTime.Add(time.Millisecond), 3, 3)
	require.NoError(t, node.storeFetchedBatches(second.batches[:1]))
	node.handleInput(func() { node.endRecovery("test") })
	require.Empty(t, node.appendChain(3, second))
}

func TestFollowerSignsANewBatchOnlyWithItsPayloads(t *testing.T) {
	for _, content := range [][]byte{nil, []byte("payload")} {
		node := startNode(t, prooftest.NewGenesis(1, 1, 3))
		attachment := proof.NewAttachment(proof.AttachmentPayload, []byte("payload"))
		attachment.Content = content
		submission := proof.Submission{Transactions: []proof.Transaction{{Attachments: []proof.Attachment{attachment, {Kind: proof.AttachmentWitness, Length: 1}}}}}
		submission.Sign(node.getMembership(), prooftest.DeriveKey("party1-replica1"))
		batch := proof.NewBatch(node.getMembership(), nil, 2, testStartTime, []proof.Submission{submission}, nil)
		require.Equal(t, content != nil, len(node.appendChain(2, batchList{batches: []*proof.Batch{batch}})) > 0)
	}
}
