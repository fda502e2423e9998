package proof_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func TestKeyIsImposedUnlessItsPartyApproves(t *testing.T) {
	for _, isImposed := range []bool{false, true} {
		log := newTestLog(t, 1)
		membership := log.history.Latest()
		party := membership.Parties[len(membership.Parties)-1]
		change := log.approveAction(proof.ConfigAction{SetAdminKey: &proof.PartyAdminKey{Party: party.ID, AdminKey: proof.GetPublicKey(prooftest.DeriveKey("replacement"))}})
		if !isImposed {
			change.Approve(membership.GetSigningID(), party.ID, prooftest.DeriveKey(party.Name)) // It is beyond the quorum that proofs keep.
		}
		log.appendBatch(change)
		log.appendBatch(nil)
		trust, statement := log.history.NewTrust(), log.history.ProveMembership(log.signStatement())
		_, err := trust.VerifyStatement(&statement)
		require.NoError(t, err)
		require.Equal(t, map[bool][]string{true: {party.Name}}[isImposed], trust.ListPartiesWithImposedKeys(statement.KeyChanges))
		require.Equal(t, isImposed, len(log.history.ListImposedKeys()) == 1)
	}
}

func TestAdmissionUnderAFormerNameImposesAKey(t *testing.T) {
	log := newTestLog(t, 1)
	log.applyAction(log.newAdmission())
	require.Empty(t, log.history.ListImposedKeys())
	removed := log.history.Latest().Parties[0]
	log.applyAction(proof.ConfigAction{RemoveParty: &removed.ID})
	admission := log.newAdmission()
	admission.AdmitParty.Name = removed.Name
	log.applyAction(admission)
	require.Equal(t, []proof.ImposedKey{{Party: removed.Name, AdminKey: admission.AdmitParty.AdminKey, Height: log.getHeight()}}, log.history.ListImposedKeys())
}
