package proof_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func TestCompetingBranchesShareNoSignature(t *testing.T) {
	first, second := newTestLog(t, 2), newTestLog(t, 3)
	parent := first.history.Latest()
	for _, log := range []*testLog{first, second} {
		log.applyAction(log.newRecovery())
		log.appendBatch(nil, log.newSubmission("after", 1))
	}
	own, other := first.history.Latest(), second.history.Latest()
	require.Equal(t, own.Epoch, other.Epoch)
	require.Equal(t, own.LogNodes, other.LogNodes)
	require.Equal(t, []proof.Hash{own.GetQuorumHash(), parent.NetworkID}, own.ListBranchIDs())
	require.True(t, own.DescendsFrom(parent.GetBranchID()))
	require.False(t, own.DescendsFrom(other.GetBranchID()) || parent.DescendsFrom(own.GetBranchID()))

	checkpoint, statement, submission := first.signCheckpoint(), first.signStatement(), first.batches[3].Submissions[0].Summarize()
	for membership, isValid := range map[*proof.Membership]bool{own: true, other: false} {
		_, submissionErr := submission.Verify(membership)
		for _, err := range []error{checkpoint.Verify(membership), statement.Verify(membership), submissionErr} {
			require.Equal(t, isValid, err == nil, "%v", err)
		}
	}

	evidence := proof.Evidence{Envelope: proof.NewEnvelope(proof.TypeEvidence, own.NetworkID), Fork: &proof.ForkEvidence{Height: 4}}
	for index, log := range []*testLog{first, second} {
		var err error
		evidence.Fork.Branches[index], err = proof.ProveBranch(&log.logTree, log.history.ProveCheckpoint(log.signCheckpoint()), 4)
		require.NoError(t, err)
	}
	_, err := evidence.Verify(first.history.NewTrust())
	require.ErrorContains(t, err, "checkpoints of the branches")
}

func TestEachFormatVersionHasOneActionForANewBranch(t *testing.T) {
	for version, hasBranchIDs := range map[uint32]bool{3: false, 4: true} {
		genesis := prooftest.NewGenesis(3, 1, 3)
		genesis.Version, genesis.Limits = version, genesis.Limits.ConvertToVersion(version)
		membership, err := proof.NewMembership(genesis)
		require.NoError(t, err)
		action := membership.NewBranchAction(proof.ForkRecovery{SurvivingHeight: 1, LogNodes: genesis.LogNodes})
		change, err := prooftest.ApproveAction(membership, action)
		require.NoError(t, err)
		decoded, err := proof.DecodeConfigChange(change.Append(nil))
		require.NoError(t, err)
		next, err := membership.Apply(decoded)
		require.NoError(t, err)
		require.Equal(t, change.ProposalHash(), next.GetBranchID())
		require.Equal(t, hasBranchIDs, next.GetSigningID() != next.NetworkID)

		_, err = membership.Propose(proof.ConfigAction{RecoverFork: action.ChangeBranch, ChangeBranch: action.RecoverFork})
		require.ErrorContains(t, err, "instead of")
	}
}
