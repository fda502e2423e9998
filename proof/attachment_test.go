package proof_test

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// newAttachedSubmission returns three transactions: one without attachments, one with a payload and a witness, and one with a payload.
func (log *testLog) newAttachedSubmission() proof.Submission {
	submission := log.newSubmission("attached", 3)
	submission.Transactions[1].Attachments = []proof.Attachment{
		proof.NewAttachment(proof.AttachmentPayload, []byte("first payload")), proof.NewAttachment(proof.AttachmentWitness, []byte("witness")),
	}
	submission.Transactions[2].Attachments = []proof.Attachment{proof.NewAttachment(proof.AttachmentPayload, []byte("second payload"))}
	submission.TransactionHashes = nil
	submission.Sign(log.history.Latest(), prooftest.DeriveKey(log.getReplica().Name))
	return submission
}

func TestBodyHashCoversAttachments(t *testing.T) {
	transaction := proof.Transaction{Attachments: []proof.Attachment{proof.NewAttachment(proof.AttachmentPayload, []byte("abc"))}, Body: []byte("body")}
	contentHash, plainHash := sha256.Sum256([]byte("abc")), sha256.Sum256([]byte("\x03body"))
	summary := transaction.Summarize()
	require.Equal(t, proof.Hash(sha256.Sum256(slices.Concat([]byte{0x0b, 1, 1, 3}, contentHash[:], plainHash[:]))), summary.BodyHash)
	require.Equal(t, transaction.Hash(), summary.Hash())
}

func TestContentsTravelOutsideTheEncoding(t *testing.T) {
	log := newTestLog(t, 1)
	submission := log.newAttachedSubmission()
	decoded, err := proof.DecodeSubmissionWithContents(submission.EncodeWithContents())
	require.NoError(t, err)
	require.Equal(t, submission, decoded)

	expected := log.appendBatch(nil, log.newSubmission("plain", 2), decoded)
	require.NotContains(t, string(expected.Encoded), "payload")
	actual, err := proof.DecodeBatchWithContents(expected.EncodeWithContents())
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.True(t, actual.HasAllPayloads())
	var ids []proof.AttachmentID
	for id := range actual.AllAttachments() {
		ids = append(ids, id)
	}
	require.Equal(t, []proof.AttachmentID{{Position: 9}, {Position: 9, Index: 1}, {Position: 10}}, ids)

	bare, err := proof.DecodeBatchWithContents(expected.Encoded)
	require.NoError(t, err)
	require.False(t, bare.HasAllPayloads())
	require.Equal(t, len(expected.Encoded)+34, bare.CountBytes())
	_, err = proof.DecodeBatch(expected.EncodeWithContents())
	require.ErrorContains(t, err, "trailing bytes")
}

func TestEveryByteOfBatchWithContentsIsChecked(t *testing.T) {
	log := newTestLog(t, 1)
	expected := log.appendBatch(nil, log.newAttachedSubmission())
	for offset := range expected.EncodeWithContents() {
		edited := bytes.Clone(expected.EncodeWithContents())
		edited[offset] ^= 1
		if actual, err := proof.DecodeBatchWithContents(edited); err == nil {
			require.NotEqual(t, expected.Header.Hash(), actual.Header.Hash(), "offset=%d", offset)
		}
	}
}

func TestAttachmentsNeedFormatVersion4(t *testing.T) {
	log := newTestLog(t, 0)
	membership := *log.history.Latest()
	membership.FormatVersion = 3
	_, err := proof.DecodeBatch(proof.NewBatch(&membership, nil, 1, 0, []proof.Submission{log.newAttachedSubmission()}, nil).Encoded)
	require.ErrorContains(t, err, "tag=2 is not valid in format version 3")
}

func FuzzContentsAreCanonical(f *testing.F) {
	submission := newTestLog(f, 1).newAttachedSubmission()
	f.Add(submission.EncodeWithContents())
	f.Add(append(bytes.Clone(submission.Encoded), 0, 0, 0))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := proof.DecodeSubmissionWithContents(encoded); err == nil {
			require.Equal(t, decoded.Encoded, decoded.Append(nil))
			require.Equal(t, encoded, decoded.EncodeWithContents())
		}
	})
}
