package governance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// previewAfterAddedNode returns the error of a proposal after party3 has added a node with addedName, as `key add` does.
func previewAfterAddedNode(t *testing.T, version uint32, addedName string, buildAction ActionBuilder, arguments ...string) error {
	genesis := prooftest.NewGenesis(3, 1, 1)
	prooftest.SetFormatVersion(genesis, version)
	membership, err := proof.NewMembership(genesis)
	require.NoError(t, err)
	action, err := buildAction(&MembershipState{Membership: membership}, arguments)
	require.NoError(t, err)
	pending, err := membership.Propose(action)
	require.NoError(t, err)

	nodes := append([]proof.Node{prooftest.NewNode(membership.FindUnusedPartyNodeID(3), addedName, proof.RoleReplica, 3)}, membership.Parties[2].Nodes...)
	addition, err := prooftest.ApproveAction(membership, proof.ConfigAction{SetPartyNodes: &proof.PartyNodes{Party: 3, Nodes: nodes}})
	require.NoError(t, err)
	membership, err = membership.Apply(addition)
	require.NoError(t, err)
	_, err = membership.Preview(pending)
	return err
}

func TestAddedNodeDoesNotTakeTheIDOfAPendingProposal(t *testing.T) {
	initOrganizations(t)
	require.NoError(t, previewAfterAddedNode(t, 3, "party3-replica2", BuildAdmission, "farm/descriptor.json"))
	require.NoError(t, previewAfterAddedNode(t, 3, "party3-replica2", BuildLogNodeReplacement, "log1", "log1/descriptor.json"))
}

func TestPartyCannotVoidAnAdmissionByTakingANodeName(t *testing.T) {
	initOrganizations(t)
	require.NoError(t, previewAfterAddedNode(t, 4, "farm-verifier", BuildAdmission, "farm/descriptor.json"))
}
