package proof_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// testLog is a ledger with invented outcomes. The same calls give the same bytes, so two instances
// that diverge are the branches of a fork.
type testLog struct {
	t                   testing.TB
	history             *proof.MembershipHistory
	term                uint64
	batches             []*proof.Batch
	outcomes            [][]proof.Outcome
	logTree, resultTree merkle.Tree
}

func newTestLog(t testing.TB, batchCount int) *testLog {
	history, err := proof.NewMembershipHistory(prooftest.NewGenesis(3, 1, 3))
	require.NoError(t, err)
	log := &testLog{t: t, history: history, term: 1}
	for range batchCount {
		log.appendBatch(nil, log.newSubmission("common", 3), log.newSubmission("other", 2))
	}
	return log
}

func (log *testLog) getHeight() proof.Height { return proof.Height(len(log.batches)) }

func (log *testLog) getLastHeader() *proof.Header {
	if len(log.batches) == 0 {
		return nil
	}
	return &log.batches[len(log.batches)-1].Header
}

func (log *testLog) getReplica() proof.Node {
	return log.history.Latest().ListNodes(proof.RoleReplica)[0]
}

func (log *testLog) newSubmission(label string, transactionCount int) proof.Submission {
	replica := log.getReplica()
	submission := proof.Submission{Node: replica.ID, Incarnation: 7, Sequence: uint64(log.getHeight()), SignedTime: 5}
	for index := range transactionCount {
		body := fmt.Appendf(nil, "%s at height %d %200d", label, log.getHeight()+1, index)
		submission.Transactions = append(submission.Transactions, proof.Transaction{Party: replica.Party, Nonce: 1 << 60, User: "trader", Expiry: 9, Body: body})
	}
	submission.Sign(log.history.Latest(), prooftest.DeriveKey(replica.Name))
	return submission
}

// appendBatch aborts the second transaction of the batch and commits the others.
func (log *testLog) appendBatch(change *proof.ConfigChange, submissions ...proof.Submission) *proof.Batch {
	batch := proof.NewBatch(log.history.Latest(), log.getLastHeader(), log.term, proof.Timestamp(1000*log.getHeight()), submissions, change)
	outcomes := slices.Repeat([]proof.Outcome{{Code: proof.OutcomeCommitted, AffectedRows: 1}}, len(batch.TransactionHashes))
	if len(outcomes) > 1 {
		outcomes[1] = proof.Outcome{Code: proof.OutcomeConflict, Table: 64, Key: []byte{0x81, 7}, WinningPosition: 1, Detail: "<\"price\">\xff"}
	}
	log.batches, log.outcomes = append(log.batches, batch), append(log.outcomes, outcomes)
	log.logTree.Append(batch.Header.Hash())
	log.resultTree.Append(log.getResult(batch.Header.Height).Hash())
	var err error
	log.history, err = log.history.Apply(batch.Header.Height, change)
	require.NoError(log.t, err)
	return batch
}

func (log *testLog) getResult(height proof.Height) proof.ResultLeaf {
	return proof.ResultLeaf{Height: height, OutcomesRoot: proof.ComputeOutcomesRoot(log.outcomes[height-1]), StateDigest: proof.Hash{byte(height)}}
}

func (log *testLog) approveAction(action proof.ConfigAction) *proof.ConfigChange {
	change, err := prooftest.ApproveAction(log.history.Latest(), action)
	require.NoError(log.t, err)
	return change
}

func (log *testLog) applyAction(action proof.ConfigAction) {
	log.appendBatch(log.approveAction(action))
}

// newRotation gives each node of the party at partyIndex a new name, and with that a new key.
func (log *testLog) newRotation(partyIndex int) proof.ConfigAction {
	party := log.history.Latest().Parties[partyIndex]
	rotation := &proof.PartyNodes{Party: party.ID}
	for _, node := range party.Nodes {
		rotation.Nodes = append(rotation.Nodes, prooftest.NewNode(node.ID, fmt.Sprintf("node%d-since-%d", node.ID, log.getHeight()), node.Role, party.ID))
	}
	return proof.ConfigAction{SetPartyNodes: rotation}
}

func (log *testLog) newLogReplacement(index int) proof.ConfigAction {
	membership := log.history.Latest()
	id := membership.ListUnusedNodeIDs(1)[0]
	return proof.ConfigAction{ReplaceLogNode: &proof.LogNodeReplacement{
		Removed: membership.LogNodes[index].ID, Added: prooftest.NewNode(id, fmt.Sprintf("log%d", id), proof.RoleLog, 0),
	}}
}

func (log *testLog) newAdmission() proof.ConfigAction {
	membership := log.history.Latest()
	return proof.ConfigAction{AdmitParty: new(prooftest.NewParty(membership.NextPartyID(), membership.ListUnusedNodeIDs(1)[0], 1))}
}

func (log *testLog) newRecovery() proof.ConfigAction {
	return log.history.Latest().NewBranchAction(proof.ForkRecovery{
		SurvivingHeight: log.getHeight(), SurvivingRoot: log.logTree.Root(), LogNodes: log.history.Latest().LogNodes,
	})
}

func (log *testLog) signCheckpoint() proof.Checkpoint {
	membership := log.history.At(log.getHeight())
	return prooftest.SignCheckpoint(membership, proof.LogHead{Epoch: membership.Epoch, Term: log.term, Height: log.getHeight(), Root: log.logTree.Root()})
}

func (log *testLog) proveCheckpoint() proof.CheckpointProof {
	return log.history.ProveCheckpoint(log.signCheckpoint())
}

func (log *testLog) signStatement() proof.QuorumStatement {
	membership := log.history.At(log.getHeight())
	return prooftest.SignStatement(membership, proof.Statement{
		Epoch: membership.Epoch, FirstHeight: log.getHeight(), LastHeight: log.getHeight(),
		LogRoot: log.logTree.Root(), ResultRoot: log.resultTree.Root(), KeyIndexRoot: proof.Hash{9}, MembershipHash: membership.Hash,
	})
}

func (log *testLog) newReceiptSource(height proof.Height, isCountersigned bool) proof.ReceiptSource {
	batch, replica := log.batches[height-1], log.getReplica()
	source := proof.ReceiptSource{
		History: log.history, Header: batch.Header, TransactionHashes: batch.TransactionHashes, Outcomes: slices.Clone(log.outcomes[height-1]),
		StateDigest: log.getResult(height).StateDigest, Checkpoint: log.signCheckpoint(), LogTree: &log.logTree, ResultTree: &log.resultTree,
		Node: replica.ID, PrivateKey: prooftest.DeriveKey(replica.Name),
	}
	if isCountersigned {
		source.Statement = new(log.signStatement())
	}
	return source
}

func encodeReceipt(t testing.TB, source proof.ReceiptSource, index int) []byte {
	builder, err := proof.NewReceiptBuilder(source)
	require.NoError(t, err)
	encoded, err := builder.Append(nil, source.Header.FirstPosition+proof.Position(index))
	require.NoError(t, err)
	return encoded
}

func parseDocument[T any](t testing.TB, encoded []byte) *T {
	document, err := proof.ParseDocument[T](encoded)
	require.NoError(t, err)
	return document
}

func encodeJSON(t testing.TB, value any) []byte {
	encoded, err := json.Marshal(value)
	require.NoError(t, err)
	return encoded
}

func requireEveryEditFails(t *testing.T, document []byte, verify func([]byte) error) {
	t.Helper()
	require.NoError(t, verify(document))
	edits, err := prooftest.ListEdits(document)
	require.NoError(t, err)
	require.Greater(t, len(edits), 50)
	delete(edits, ".fork.replacement removed") // Fork evidence is complete without this optional member.
	for description, edited := range edits {
		require.Error(t, verify(edited), description)
	}
}
