package governance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// previewAfterAddedNode returns the error of a proposal after party3 has added a node with addedName, as `key add` does.
func previewAfterAddedNode(t *testing.T, addedName string, buildAction ActionBuilder, arguments ...string) error {
	membership, err := proof.NewMembership(prooftest.NewGenesis(3, 1, 1))
	require.NoError(t, err)
	action, err := buildAction(&MembershipState{Membership: membership}, arguments)
	require.NoError(t, err)
	pending, err := membership.Propose(action)
	require.NoError(t, err)

	nodes := append([]proof.Node{prooftest.NewNode(membership.ListUnusedNodeIDs(1)[0], addedName, proof.RoleReplica, 3)}, membership.Parties[2].Nodes...)
	addition, err := prooftest.ApproveAction(membership, proof.ConfigAction{SetPartyNodes: &proof.PartyNodes{Party: 3, Nodes: nodes}})
	require.NoError(t, err)
	membership, err = membership.Apply(addition)
	require.NoError(t, err)
	_, err = membership.Preview(pending)
	return err
}

func TestAddedNodeDoesNotTakeTheIDOfAPendingProposal(t *testing.T) {
	initOrganizations(t)
	require.NoError(t, previewAfterAddedNode(t, "party3-replica2", BuildAdmission, "farm/descriptor.json"))
	require.NoError(t, previewAfterAddedNode(t, "party3-replica2", BuildLogNodeReplacement, "log1", "log1/descriptor.json"))
}

func TestPartyCannotVoidAnAdmissionByTakingANodeName(t *testing.T) {
	initOrganizations(t)
	bugtest.ExpectFailure(t, "journal/bugs/key-add-voids-proposal.md", previewAfterAddedNode(t, "farm-verifier", BuildAdmission, "farm/descriptor.json"))
}
