package proof_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func TestPartyCannotTakeTheIdentityOfAProposedNode(t *testing.T) {
	log := newTestLog(t, 1)
	membership, pending := log.history.Latest(), log.approveAction(log.newAdmission())
	proposed, ownKey := pending.Action.AdmitParty.Nodes[0], prooftest.DeriveKey("added")
	valid := proof.Node{ID: membership.FindUnusedPartyNodeID(1), Name: proposed.Name, Role: proof.RoleReplica, Party: 1, PublicKey: proof.GetPublicKey(ownKey)}
	ownProofs := []proof.Signature{proof.ProvePossession(ownKey, "party1")}
	for name, test := range map[string]struct {
		edit          func(*proof.Node)
		proofs        []proof.Signature
		expectedError string
	}{
		"proposed name":         {func(*proof.Node) {}, ownProofs, ""},
		"sibling's name":        {func(node *proof.Node) { node.Name = "party1-verifier" }, ownProofs, "appears twice"},
		"proposed ID":           {func(node *proof.Node) { node.ID = proposed.ID }, ownProofs, "is outside"},
		"another party's ID":    {func(node *proof.Node) { node.ID = membership.FindUnusedPartyNodeID(2) }, ownProofs, "is outside"},
		"proposed key":          {func(node *proof.Node) { node.PublicKey = proposed.PublicKey }, ownProofs, "possession proof"},
		"no proof":              {func(*proof.Node) {}, []proof.Signature{}, "expected 1 possession_proofs"},
		"another party's proof": {func(*proof.Node) {}, []proof.Signature{proof.ProvePossession(ownKey, "party2")}, "possession proof"},
	} {
		added := valid
		test.edit(&added)
		nodes := append(slices.Clone(membership.Parties[0].Nodes), added)
		change, err := prooftest.ApproveAction(membership, proof.ConfigAction{SetPartyNodes: &proof.PartyNodes{Party: 1, Nodes: nodes, PossessionProofs: test.proofs}})
		if test.expectedError != "" {
			require.ErrorContains(t, err, test.expectedError, name)
			continue
		}
		require.NoError(t, err)
		decoded, err := proof.DecodeConfigChange(change.Append(nil))
		require.NoError(t, err)
		next, err := membership.Apply(decoded)
		require.NoError(t, err)
		_, err = next.Apply(pending)
		require.NoError(t, err)
	}
}

func TestOnlyAPartyOfVersion4UsesItsOwnNodeIDs(t *testing.T) {
	genesis, ownID := prooftest.NewGenesis(3, 1, 3), prooftest.GetPartyNodeID(4, 0)
	membership, err := proof.NewMembership(genesis)
	require.NoError(t, err)
	_, err = membership.Propose(proof.ConfigAction{AdmitParty: new(prooftest.NewParty(4, ownID, 1))})
	require.ErrorContains(t, err, "is outside")

	prooftest.SetFormatVersion(genesis, 3)
	membership, err = proof.NewMembership(genesis)
	require.NoError(t, err)
	for expectedError, change := range map[string]*proof.PartyNodes{
		"is outside":                   {Party: 1, Nodes: []proof.Node{prooftest.NewNode(prooftest.GetPartyNodeID(1, 0), "added", proof.RoleReplica, 1)}},
		"appears twice":                {Party: 1, Nodes: []proof.Node{{ID: 99, Name: "log1", Role: proof.RoleReplica, Party: 1, PublicKey: proof.GetPublicKey(prooftest.DeriveKey("added"))}}},
		"expected 0 possession_proofs": {Party: 1, PossessionProofs: make([]proof.Signature, 1)},
	} {
		_, err = membership.Propose(proof.ConfigAction{SetPartyNodes: change})
		require.ErrorContains(t, err, expectedError)
	}

	genesis.Parties = append(genesis.Parties, prooftest.NewParty(4, ownID, 1))
	_, err = proof.NewMembership(genesis)
	require.ErrorContains(t, err, "is outside")
}
