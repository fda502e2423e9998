package replay_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
	"github.com/vinterhall/vinterdb/proof/table"
)

func TestSubmissionsApplyAtMostOnce(t *testing.T) {
	steps := []struct {
		incarnation, sequence, previous uint64
		expected                        replay.SubmissionStatus
	}{
		{7, 1, 0, replay.RejectedIncarnation},
		{0, 1, 0, replay.RejectedIncarnation},
		{7, 0, 0, replay.Accepted},
		{7, 0, 0, replay.RejectedIncarnation},
		{7, proof.FirstSlotSequence + 2, 0, replay.Accepted},
		{7, 5, 0, replay.Accepted},
		{7, proof.FirstSlotSequence + 2, 0, replay.RejectedSequence},
		{7, 5, 0, replay.RejectedSequence},
		{7, 4, 0, replay.RejectedSequence},
		{7, 0, 7, replay.RejectedIncarnation},
		{8, 0, 6, replay.RejectedIncarnation},
		{8, 0, 7, replay.Accepted},
		{7, proof.FirstSlotSequence + 3, 0, replay.RejectedIncarnation},
		{8, proof.FirstSlotSequence + 1, 0, replay.Accepted},
		{7, 6, 0, replay.RejectedIncarnation},
		{7, 0, 0, replay.RejectedIncarnation},
		{8, 1 << 40, 0, replay.Accepted},
	}
	for _, batchSize := range []int{1, len(steps)} {
		ledger, schema := newPolicyLedger(t, table.Policy{})
		updates, _ := listChangingWrites(schema)
		node, increment := ledger.GetReplica(2), replaytest.NewTransaction(2, ledger.NewBody(schema, updates[1]))
		increment.Expiry = 2 * ledger.Now
		var submissions []proof.Submission
		var expected, actual []replay.SubmissionStatus
		for _, step := range steps {
			submission := proof.Submission{
				Node: node.ID, Incarnation: step.incarnation, Sequence: step.sequence, PreviousIncarnation: step.previous,
				Transactions: []proof.Transaction{increment},
			}
			submission.Sign(ledger.History.Latest(), prooftest.DeriveKey(node.Name))
			submissions, expected = append(submissions, submission), append(expected, step.expected)
			if len(submissions) == batchSize {
				submissions, actual = nil, append(actual, ledger.AppendBatch(submissions...).Submissions...)
				ledger.Restart()
			}
		}
		require.Equal(t, expected, actual)
		require.Equal(t, [][]table.Value{newItem(1, 5+6, "party1")}, readTable(t, ledger, "items"))
	}
}

func TestSequencesOfVersion1StillApplyAfterActivation(t *testing.T) {
	ledger := replaytest.New(t, replaytest.Options{FormatVersion: 1})
	active, idle := ledger.GetReplica(1), ledger.GetReplica(2)
	old := []proof.Submission{ledger.SignSubmission(active), ledger.SignSubmission(active), ledger.SignSubmission(idle), ledger.SignSubmission(idle)}
	ledger.AppendBatch(old...)
	ledger.ActivateFormat(2)
	for range 2 {
		for index := range old {
			old[index].Sign(ledger.History.Latest(), prooftest.DeriveKey([]proof.Node{active, idle}[index/2].Name))
		}
		expected := []replay.SubmissionStatus{replay.RejectedIncarnation, replay.RejectedSequence, replay.RejectedIncarnation, replay.RejectedSequence, replay.Accepted}
		require.Equal(t, expected, ledger.AppendBatch(append(old, ledger.SignSubmission(active))...).Submissions)
		ledger.Restart()
	}
	for node, expected := range map[proof.NodeID]uint64{active.ID: 3, idle.ID: 1} {
		actual, err := catalog.ReadSequence(ledger.Store.Snapshot().GetData, node)
		require.NoError(t, err)
		require.Equal(t, catalog.Sequence{Incarnation: replaytest.Incarnation, Number: expected}, actual)
	}
}

func TestForgedSubmissionsChangeNothing(t *testing.T) {
	ledger := replaytest.New(t, replaytest.Options{EditLimits: func(limits *proof.Limits) { limits.MaxSubmissionTransactions = 1 }})
	membership, impersonated := ledger.History.Latest(), ledger.GetReplica(2)
	verifier, otherEpoch := membership.ListNodes(proof.RoleVerifier)[1], *membership
	otherEpoch.Epoch++
	transaction := replaytest.NewTransaction(2, txbody.NewPartyRecordBody(2, "accounts", []byte("forged")))
	transaction.Expiry = 2 * ledger.Now
	expectedDigest := ledger.AppendBatch().StateDigest
	for _, forgery := range []struct {
		node             proof.NodeID
		signerName       string
		membership       *proof.Membership
		transactionCount int
		expected         replay.SubmissionStatus
	}{
		{impersonated.ID, "party1-replica1", membership, 1, replay.RejectedSignature},
		{impersonated.ID, impersonated.Name, &otherEpoch, 1, replay.RejectedSignature},
		{999, impersonated.Name, membership, 1, replay.RejectedSignature},
		{1, "log1", membership, 1, replay.RejectedSignature},
		{verifier.ID, verifier.Name, membership, 1, replay.RejectedRole},
		{impersonated.ID, impersonated.Name, membership, 2, replay.RejectedSize},
	} {
		submission := proof.Submission{Node: forgery.node, Incarnation: 1, Transactions: []proof.Transaction{transaction, transaction}[:forgery.transactionCount]}
		submission.Sign(forgery.membership, prooftest.DeriveKey(forgery.signerName))
		result := ledger.AppendBatch(submission)
		requireAbort(t, proof.OutcomeSubmissionRejected, forgery.expected.String(), result.Outcomes[0])
		require.Equal(t, expectedDigest, result.StateDigest)
	}
	impersonation := ledger.SignSubmission(ledger.GetReplica(1), transaction)
	requireAbort(t, proof.OutcomePermissionDenied, "party of the submitting node", ledger.AppendBatch(impersonation).Outcomes[0])
}

func TestIdempotencyKeys(t *testing.T) {
	ledger, schema := newPolicyLedger(t, table.Policy{})
	commit := func(party proof.PartyID, idempotencyHeight proof.Height, id int64) replaytest.Ordered {
		body := ledger.NewBody(schema, insertItem(schema, id, 0, ""))
		body.IdempotencyHeight = idempotencyHeight
		transaction := replaytest.NewTransaction(party, body)
		transaction.IdempotencyKey = []byte("order")
		return ledger.CommitTransaction(transaction)
	}
	fence := txbody.FenceIdempotencyKey{Key: []byte("order")}
	requireAbort(t, proof.OutcomeDuplicateKey, "PRIMARY", commit(1, 0, 1).Outcome)
	require.Equal(t, proof.Outcome{Code: proof.OutcomeCommitted}, ledger.RunCommands(1, fence))
	fenceHeight := ledger.Store.Height()
	requireAbort(t, proof.OutcomeExpired, "fenced", commit(1, fenceHeight-1, 2).Outcome)
	ledger.RequireCommitted(commit(2, 0, 3).Outcome)

	first := commit(1, fenceHeight, 2)
	ledger.RequireCommitted(first.Outcome)
	require.EqualValues(t, first.Position, ledger.RunCommands(1, fence).AffectedRows)
	ledger.Restart()
	require.Equal(t, proof.Outcome{Code: proof.OutcomeDuplicateRequest, WinningPosition: first.Position}, commit(1, 0, 4).Outcome)
	position, isFound, err := catalog.LookUpIdempotencyKey(ledger.Store.Snapshot().GetData, 1, fence.Key)
	require.NoError(t, err)
	require.True(t, isFound)
	require.Equal(t, first.Position, position)
}

func TestOutdatedReleaseStopsWhereNewFormatStarts(t *testing.T) {
	ledger := replaytest.New(t, replaytest.Options{})
	ledger.ApplyAction(proof.ConfigAction{ActivateFormat: new(uint32(proof.FormatVersion + 1))})
	membership, height := ledger.History.Latest(), ledger.Store.Height()
	replayer, err := replay.New(ledger.Store, ledger.Genesis, replay.Options{})
	require.NoError(t, err)

	_, err = replayer.Apply(replayer.Prepare(ledger.Batches[0], ledger.History.At(1)))
	require.ErrorContains(t, err, "expected height=3")
	batch := proof.NewBatch(membership, &ledger.Batches[height-1].Header, 1, ledger.Now, nil, nil)
	_, err = replayer.Apply(replayer.Prepare(batch, membership))
	require.ErrorIs(t, err, proof.ErrUnsupportedVersion)
	require.ErrorContains(t, err, "height=3")
	require.Equal(t, height, ledger.Store.Height())
	require.NoError(t, ledger.Store.Err(), "the state stays usable for the next release")
}
