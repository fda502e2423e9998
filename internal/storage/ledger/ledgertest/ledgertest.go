// Package ledgertest fills ledgers with signed batches, for tests. It uses the keys of prooftest.
package ledgertest

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// OpenStore returns an empty in-memory store that is closed when the test ends.
func OpenStore(t testing.TB, genesis *proof.Genesis) *ledger.Store {
	store, err := ledger.Open(ledger.Options{FS: vfs.NewMem(), Directory: "/ledger", Genesis: genesis})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

// BuildBatch returns the batch that follows the last one of store by one millisecond, with one
// transaction for each of bodies.
func BuildBatch(store *ledger.Store, change *proof.ConfigChange, bodies ...[]byte) *proof.Batch {
	transactions := make([]proof.Transaction, len(bodies))
	for index, body := range bodies {
		transactions[index].Body = body
	}
	return buildBatch(store, change, transactions)
}

// BuildBatchWithPayloads is BuildBatch with one transaction for each list of contents.
func BuildBatchWithPayloads(store *ledger.Store, contentLists ...[][]byte) *proof.Batch {
	transactions := make([]proof.Transaction, len(contentLists))
	for index, contents := range contentLists {
		for _, content := range contents {
			transactions[index].Attachments = append(transactions[index].Attachments, proof.NewAttachment(proof.AttachmentPayload, content))
		}
	}
	return buildBatch(store, nil, transactions)
}

// BuildBatchWithAttachments is BuildBatch with one transaction.
func BuildBatchWithAttachments(store *ledger.Store, attachments ...proof.Attachment) *proof.Batch {
	return buildBatch(store, nil, []proof.Transaction{{Attachments: attachments}})
}

func buildBatch(store *ledger.Store, change *proof.ConfigChange, transactions []proof.Transaction) *proof.Batch {
	membership, previous := store.Membership().Latest(), store.LastHeader()
	timestamp := previous.Timestamp.Add(time.Millisecond)
	var submissions []proof.Submission
	if len(transactions) > 0 {
		origin := membership.Parties[0].Nodes[0]
		submission := proof.Submission{Node: origin.ID, Incarnation: 1, Sequence: uint64(previous.Height), SignedTime: timestamp}
		for _, transaction := range transactions {
			transaction.Party, transaction.User, transaction.Expiry = origin.Party, "test", timestamp.Add(time.Minute)
			submission.Transactions = append(submission.Transactions, transaction)
		}
		submission.Sign(membership, prooftest.DeriveKey(origin.Name))
		submissions = append(submissions, submission)
	}
	return proof.NewBatch(membership, &previous, max(previous.Term, 1), timestamp, submissions, change)
}

// SignCheckpoint returns a checkpoint of store at height.
func SignCheckpoint(t testing.TB, store *ledger.Store, height proof.Height) *proof.Checkpoint {
	header, err := store.ReadHeader(height)
	require.NoError(t, err)
	root, err := store.RootAt(height)
	require.NoError(t, err)
	head := proof.LogHead{Epoch: header.Epoch, Term: header.Term, Height: height, Root: root}
	return new(prooftest.SignCheckpoint(store.Membership().At(height), head))
}

// CommitBatch appends the result of BuildBatch and sets a checkpoint at its height.
func CommitBatch(t testing.TB, store *ledger.Store, change *proof.ConfigChange, bodies ...[]byte) *proof.Batch {
	batch := BuildBatch(store, change, bodies...)
	require.NoError(t, store.Append(batch))
	require.NoError(t, store.SetCheckpoint(SignCheckpoint(t, store, batch.Header.Height)))
	return batch
}
