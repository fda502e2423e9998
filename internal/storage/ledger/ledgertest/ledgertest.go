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
	membership, previous := store.Membership().Latest(), store.LastHeader()
	timestamp := previous.Timestamp.Add(time.Millisecond)
	var submissions []proof.Submission
	if len(bodies) > 0 {
		origin := membership.Parties[0].Nodes[0]
		submission := proof.Submission{Node: origin.ID, Incarnation: 1, Sequence: uint64(previous.Height), SignedTime: timestamp}
		for _, body := range bodies {
			submission.Transactions = append(submission.Transactions,
				proof.Transaction{Party: origin.Party, User: "test", Expiry: timestamp.Add(time.Minute), Body: body})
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
