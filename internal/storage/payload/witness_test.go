package payload_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
)

func TestBatchesKeepTheNewestWitnessesBeyondTheLedgersCache(t *testing.T) {
	const batchCount, witnessBytes = 80, 1 << 20
	node := newTestNode(t, 1, false)
	for number := range batchCount {
		absent := proof.NewAttachment(proof.AttachmentWitness, []byte("absent"))
		absent.Content = nil
		attachments := []proof.Attachment{absent, proof.NewAttachment(proof.AttachmentWitness, bytes.Repeat([]byte{byte(number)}, witnessBytes))}
		if number%2 == 0 {
			attachments = append(attachments, proof.NewAttachment(proof.AttachmentPayload, []byte("payload")))
		}
		batch := ledgertest.BuildBatchWithAttachments(node.getLedger(), attachments...)
		node.batches = append(node.batches, batch)
		require.NoError(t, node.getLedger().AppendCommitted([]*proof.Batch{batch}, nil))
		require.NoError(t, node.AppendBatch(batch))
	}
	for number, batch := range node.batches {
		actual, err := node.ReadEncodedBatch(batch.Header.Height)
		require.NoError(t, err)
		if number >= batchCount-50 {
			require.True(t, bytes.Equal(batch.EncodeWithContents(), actual), "height=%d", batch.Header.Height)
		} else if number < batchCount-64 {
			require.Less(t, len(actual), witnessBytes)
		}
	}
}
