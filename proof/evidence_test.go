package proof_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func (log *testLog) verifyEvidence(evidence proof.Evidence) (*proof.Finding, error) {
	evidence.Envelope = proof.NewEnvelope(proof.TypeEvidence, log.history.Latest().NetworkID)
	return evidence.Verify(log.history.NewTrust())
}

// requireFinding also checks that no edit of the evidence verifies.
func requireFinding(t *testing.T, log *testLog, evidence proof.Evidence, expectedKind proof.EvidenceKind, expectedAccused ...string) *proof.Finding {
	t.Helper()
	finding, err := log.verifyEvidence(evidence)
	require.NoError(t, err)
	require.Equal(t, expectedKind, finding.Kind)
	var actualAccused []string
	for _, node := range finding.Accused {
		actualAccused = append(actualAccused, node.Name)
	}
	require.Equal(t, expectedAccused, actualAccused)

	trust := log.history.NewTrust()
	evidence.Envelope = proof.NewEnvelope(proof.TypeEvidence, trust.NetworkID())
	requireEveryEditFails(t, encodeJSON(t, evidence), func(content []byte) error {
		parsed, err := proof.ParseDocument[proof.Evidence](content)
		if err == nil {
			_, err = parsed.Verify(trust)
		}
		return err
	})
	return finding
}

func (log *testLog) proveBranch(height proof.Height) proof.Branch {
	branch, err := proof.ProveBranch(&log.logTree, log.proveCheckpoint(), height)
	require.NoError(log.t, err)
	return branch
}

func (log *testLog) proveHeader(height proof.Height) proof.HeaderProof {
	headerProof, err := proof.ProveHeader(&log.logTree, log.batches[height-1].Header, log.getHeight())
	require.NoError(log.t, err)
	return headerProof
}

func (log *testLog) buildReceipt(height proof.Height) *proof.Receipt {
	return parseDocument[proof.Receipt](log.t, encodeReceipt(log.t, log.newReceiptSource(height, false), 0))
}

func TestForkBlamesKeysOnlyWithinOneTerm(t *testing.T) {
	for term, expectedAccused := range map[uint64][]string{1: {"log1", "log2"}, 2: nil} {
		saved, altered := newTestLog(t, 5), newTestLog(t, 2)
		altered.term = term
		batch := altered.appendBatch(nil, altered.newSubmission("altered", 2))
		altered.appendBatch(nil)
		receipt := saved.buildReceipt(3)
		fork := &proof.ForkEvidence{
			Height: 3, Branches: [2]proof.Branch{receipt.DeriveBranch(), altered.proveBranch(3)}, Receipt: receipt,
			Replacement: &proof.Replacement{
				TransactionHash: batch.TransactionHashes[0], TransactionPath: merkle.NewTree(batch.TransactionHashes).AppendPath(nil, 0),
				HeaderProof: altered.proveHeader(3),
			},
		}
		finding := requireFinding(t, saved, proof.Evidence{Fork: fork}, proof.EvidenceFork, expectedAccused...)
		require.Contains(t, finding.Description, receipt.TransactionHash.String())

		fork.Receipt, fork.Replacement = saved.buildReceipt(2), nil
		_, err := saved.verifyEvidence(proof.Evidence{Fork: fork})
		require.ErrorContains(t, err, "a height of at least 3", "a transaction before the fork is not affected")
	}
}

func TestReceiptYieldsItsBranchAtEveryHeight(t *testing.T) {
	log := newTestLog(t, 13)
	for height := proof.Height(1); height <= log.getHeight(); height++ {
		require.Equal(t, log.proveBranch(height), log.buildReceipt(height).DeriveBranch())
	}
}

func TestHonestLogYieldsNoEvidence(t *testing.T) {
	shorter, longer := newTestLog(t, 4), newTestLog(t, 7)
	var branches []proof.Branch
	for _, log := range []*testLog{shorter, longer} {
		for height := range log.getHeight() + 1 {
			branches = append(branches, log.proveBranch(height))
		}
	}
	for _, first := range branches {
		for _, second := range branches {
			for height := range proof.Height(9) {
				_, err := longer.verifyEvidence(proof.Evidence{Fork: &proof.ForkEvidence{Height: height, Branches: [2]proof.Branch{first, second}}})
				require.ErrorIs(t, err, proof.ErrInvalid)
			}
		}
	}
	for _, first := range longer.batches {
		headerProof := longer.proveHeader(first.Header.Height)
		rollback := proof.NewRollbackEvidence(shorter.proveCheckpoint(), first, 0, headerProof.LogPath, longer.proveCheckpoint())
		_, err := longer.verifyEvidence(proof.Evidence{Rollback: rollback})
		require.ErrorIs(t, err, proof.ErrInvalid)
		for _, second := range longer.batches {
			chain := &proof.BrokenChainEvidence{Previous: headerProof, Next: longer.proveHeader(second.Header.Height), Checkpoint: longer.proveCheckpoint()}
			_, err := longer.verifyEvidence(proof.Evidence{BrokenChain: chain})
			require.ErrorIs(t, err, proof.ErrInvalid)
		}
	}
}

func TestAbandonedBranchDoesNotAccuseRecoveredLog(t *testing.T) {
	abandoned, recovered := newTestLog(t, 4), newTestLog(t, 2)
	recovered.applyAction(recovered.newRecovery())
	recovered.appendBatch(nil)
	_, err := recovered.verifyEvidence(proof.Evidence{Fork: &proof.ForkEvidence{Height: 4, Branches: [2]proof.Branch{abandoned.proveBranch(4), recovered.proveBranch(4)}}})
	require.ErrorContains(t, err, "epochs 1 and 2")
}

func TestOnePartyAndOneLogNodeCannotForgeFork(t *testing.T) {
	log := newTestLog(t, 2)
	networkID, action := log.history.Latest().NetworkID, log.newLogReplacement(1)
	change, added := log.approveAction(action), action.ReplaceLogNode.Added
	change.Approvals = change.Approvals[:1]
	head := proof.LogHead{Epoch: 1, Term: 1, Height: 2, Root: proof.Hash{1}}
	dishonest := head.Sign(networkID, 1, prooftest.DeriveKey("log1"))
	for expectedError, forged := range map[string]proof.CheckpointProof{
		"at least 2 signatures": {Checkpoint: proof.NewCheckpoint(head, []proof.NodeSignature{dishonest})},
		"is repeated":           {Checkpoint: proof.NewCheckpoint(head, []proof.NodeSignature{dishonest, dishonest})},
		"not a current log":     {Checkpoint: proof.NewCheckpoint(head, []proof.NodeSignature{dishonest, head.Sign(networkID, 4, prooftest.DeriveKey("party1-replica1"))})},
		"at least 2 approvals": {
			Checkpoint: proof.NewCheckpoint(head, []proof.NodeSignature{dishonest, head.Sign(networkID, added.ID, prooftest.DeriveKey(added.Name))}),
			KeyChanges: proof.KeyChanges{*change},
		},
	} {
		_, err := log.verifyEvidence(proof.Evidence{Fork: &proof.ForkEvidence{Height: 2, Branches: [2]proof.Branch{log.proveBranch(2), {Checkpoint: forged, Root: head.Root}}}})
		require.ErrorContains(t, err, expectedError)
	}
}

func TestForkUnderRetiredKeysIsDistinguishable(t *testing.T) {
	retired, current := newTestLog(t, 5), newLogWithKeyChanges(t)
	checkpoint, err := current.history.ProveForeignCheckpoint(retired.signCheckpoint())
	require.NoError(t, err)
	finding, err := current.verifyEvidence(proof.Evidence{Fork: &proof.ForkEvidence{
		Height: 5, Branches: [2]proof.Branch{{Checkpoint: checkpoint, Root: checkpoint.Root}, current.proveBranch(5)},
	}})
	require.NoError(t, err)
	require.Error(t, finding.Checkpoints[0].Verify(current.history.Latest()))
	require.NoError(t, finding.Checkpoints[1].Verify(current.history.Latest()))
}

func TestProbeProvesRollbackOnlyAtOrBelowItsCheckpoint(t *testing.T) {
	abandoned := newTestLog(t, 4).proveCheckpoint()
	includeProbe := func(log *testLog) proof.Evidence {
		probe := proof.Submission{Node: 5, Incarnation: 1, Probe: abandoned.Hash()}
		probe.Sign(log.history.Latest(), prooftest.DeriveKey("party1-verifier"))
		batch := log.appendBatch(nil, log.newSubmission("other", 1), probe)
		return proof.Evidence{Rollback: proof.NewRollbackEvidence(abandoned, batch, 1, log.proveHeader(log.getHeight()).LogPath, log.proveCheckpoint())}
	}
	rolledBack, honest := newTestLog(t, 3), newTestLog(t, 4)
	requireFinding(t, rolledBack, includeProbe(rolledBack), proof.EvidenceRollback)
	_, err := honest.verifyEvidence(includeProbe(honest))
	require.ErrorContains(t, err, "follows the checkpoint")
}

func TestBackdatedHeaderIsEvidence(t *testing.T) {
	log := newTestLog(t, 2)
	batch := proof.NewBatch(log.history.Latest(), log.getLastHeader(), 1, 0, nil, nil)
	batch.Header.Timestamp -= 500
	log.batches = append(log.batches, batch)
	log.logTree.Append(batch.Header.Hash())
	chain := &proof.BrokenChainEvidence{Previous: log.proveHeader(2), Next: log.proveHeader(3), Checkpoint: log.proveCheckpoint()}
	require.Contains(t, requireFinding(t, log, proof.Evidence{BrokenChain: chain}, proof.EvidenceBrokenChain).Description, "backdated")
}

func TestWrongStatementNamesOnlyDissentingVerifier(t *testing.T) {
	log := newTestLog(t, 2)
	accuse := func(keyName string, edit func(*proof.Statement)) proof.Evidence {
		agreed := log.signStatement()
		dissent := agreed.Statement
		edit(&dissent)
		return proof.Evidence{WrongStatement: &proof.WrongStatementEvidence{
			Statement: log.history.ProveMembership(agreed), Dissent: dissent.Sign(log.history.Latest().GetSigningID(), 9, prooftest.DeriveKey(keyName)),
		}}
	}
	requireRefused := func(evidence proof.Evidence, expectedError string) {
		_, err := log.verifyEvidence(evidence)
		require.ErrorContains(t, err, expectedError)
	}
	alterResult := func(statement *proof.Statement) { statement.ResultRoot[0]++ }
	requireFinding(t, log, accuse("party3-verifier", alterResult), proof.EvidenceWrongStatement, "party3-verifier")
	requireRefused(accuse("party3-verifier", func(*proof.Statement) {}), "are equal")
	requireRefused(accuse("party3-verifier", func(statement *proof.Statement) { statement.LogRoot[0]++ }), "different logs")
	requireRefused(accuse("party1-verifier", alterResult), "signature does not match")

	// The holder of a revoked key cannot accuse its former owner, even by omitting the revocation.
	log.applyAction(log.newRotation(2))
	log.appendBatch(nil)
	revoked := accuse("party3-verifier", alterResult)
	requireRefused(revoked, "signature does not match")
	revoked.WrongStatement.Statement.KeyChanges = nil
	requireRefused(revoked, "key changes are incomplete")
}

func TestFalseAttestationNamesReplica(t *testing.T) {
	log := newTestLog(t, 3)
	accuse := func(source proof.ReceiptSource) proof.Evidence {
		result, err := proof.ProveResult(&log.resultTree, log.getResult(2), log.getHeight())
		require.NoError(t, err)
		return proof.Evidence{WrongOutcome: &proof.WrongOutcomeEvidence{
			Receipt:   *parseDocument[proof.Receipt](t, encodeReceipt(t, source, 1)),
			Statement: log.history.ProveMembership(log.signStatement()), LogPath: log.proveHeader(2).LogPath, Result: result,
		}}
	}
	source := log.newReceiptSource(2, false)
	_, err := log.verifyEvidence(accuse(source))
	require.ErrorContains(t, err, "no attestation that contradicts")
	source.Outcomes[1] = source.Outcomes[0]
	requireFinding(t, log, accuse(source), proof.EvidenceWrongOutcome, "party1-replica1")

	// A replica that the log put on another branch attested honestly.
	forked := newTestLog(t, 1)
	forked.appendBatch(nil, forked.newSubmission("forked", 2))
	_, err = log.verifyEvidence(accuse(forked.newReceiptSource(2, false)))
	require.ErrorContains(t, err, "header at height=2")

	// The party approves another key for its replica, and never submits that change.
	ledgerHistory, rotation := log.history, log.approveAction(log.newRotation(0))
	log.history, err = ledgerHistory.Apply(log.getHeight()+1, rotation)
	require.NoError(t, err)
	source = log.newReceiptSource(2, false)
	source.Outcomes[1], log.history = source.Outcomes[0], ledgerHistory
	require.Equal(t, "party1", requireFinding(t, log, accuse(source), proof.EvidenceWrongOutcome).AccusedParty)

	// Once the ledger has added and retired that key, it may be a thief's.
	log.appendBatch(rotation)
	log.applyAction(log.newRotation(0))
	log.appendBatch(nil)
	_, err = log.verifyEvidence(accuse(source))
	require.ErrorContains(t, err, "signature")
}
